package membership

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// retainedChangeCount changes are kept for members that lag; others get the whole state.
const retainedChangeCount = 64

// updateSource makes the updates of one term. They have no secrets. The zero value is ready for use.
type updateSource struct {
	changes []*replicated.Change
	// deltas is indexed by the number of changes that a delta has, which is zero for the whole state.
	deltas map[uint64]*sharedDelta
}

// addChange must follow each change of the state.
func (s *updateSource) addChange(applied *replicated.Change) {
	public := *applied
	public.Members = replicated.RemoveSecrets(applied.Members)
	s.changes, s.deltas = append(s.changes[max(0, len(s.changes)-retainedChangeCount):], &public), nil
}

// newUpdate returns the update of term that brings a node from version to current.
func (s *updateSource) newUpdate(term, version uint64, current *replicated.State) *update {
	changeCount := current.Version - version
	if changeCount == 0 {
		return &update{Term: term}
	}
	if version == 0 || changeCount > uint64(len(s.changes)) {
		changeCount = 0
	}
	if s.deltas == nil {
		s.deltas = map[uint64]*sharedDelta{}
	}
	delta := s.deltas[changeCount]
	if delta == nil {
		delta = &sharedDelta{update: update{Changes: slices.Clip(s.changes[len(s.changes)-int(changeCount):])}}
		if changeCount == 0 {
			delta.update = update{State: new(*current)}
			delta.update.State.Members = replicated.RemoveSecrets(current.Members)
			delta.update.State.Workers = replicated.RemoveSecrets(current.Workers)
		}
		s.deltas[changeCount] = delta
	}
	u := &update{Term: term, State: delta.update.State, Changes: delta.update.Changes}
	if current.CountMembers() > smallClusterSize {
		u.shared = delta
	}
	return u
}
