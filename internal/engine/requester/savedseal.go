package requester

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// No client can replay a seal. So a daemon saves its seals, and its successor offers each to a master that lacks it.

type savedSeal struct {
	filter resource.Filter
	// offeredTo identifies the last copy whose master has been sent filter.
	offeredTo peer.Reference
}

// CountSeals returns the number of seal locks that the node holds.
func (r *Requester) CountSeals() (count int) {
	for groupCell := range r.seals {
		if r.findGrantedSeal(groupCell) != nil {
			count++
		}
	}
	return count
}

// ListSeals returns the filters of the seal locks that the node holds, by group key. The caller must not modify them.
func (r *Requester) ListSeals() map[string]resource.Filter {
	filters := make(map[string]resource.Filter, len(r.seals))
	for groupCell := range r.seals {
		if held := r.findGrantedSeal(groupCell); held != nil {
			filters[string(r.Groups.LoadKey(r.Groups.Get(groupCell)))] = held.filter
		}
	}
	return filters
}

// ReplayedMembers describes the members that will send no further replay.
type ReplayedMembers struct {
	Servers []view.MemberID
	// WorkerVersion stands for the workers whose view.Member.ReplayEndVersion is not above it.
	WorkerVersion uint32
}

// ListReplayedMembers returns the members that will send no further replay.
func (p *Replayer) ListReplayedMembers() ReplayedMembers {
	members := ReplayedMembers{WorkerVersion: p.Network.WorkerVersion}
	for index := range p.View.Members {
		if id := p.View.Members[index].ID; p.FindPredecessor(id) == 0 {
			members.Servers = append(members.Servers, id)
		}
	}
	return members
}

// RestoreSeals takes seals that the predecessor held at its exit, and any result of its ListReplayedMembers.
// It is called at most once, before the first replay.
func (p *Replayer) RestoreSeals(filters map[string]resource.Filter, replayedMembers ReplayedMembers) {
	p.replayedMembers = replayedMembers
	p.savedSeals = make(map[string]*savedSeal, len(filters))
	for key, filter := range filters {
		if len(filter) > 0 && len(filter) <= peer.MaxSealLength {
			p.savedSeals[key] = &savedSeal{filter: slices.Clone(filter)}
			*p.Memory.HeapBytes += len(key) + len(filter)
		}
	}
}

func (p *Replayer) deleteSavedSeals() {
	for key, saved := range p.savedSeals {
		*p.Memory.HeapBytes -= len(key) + len(saved.filter)
	}
	p.savedSeals = nil
}

// findUnofferedSeal returns the saved seal of a group if the copy with the given reference may need it, or nil.
func (p *Replayer) findUnofferedSeal(groupCell arena.Cell, reference peer.Reference) *savedSeal {
	if len(p.savedSeals) == 0 || p.requester.findGrantedSeal(groupCell) != nil {
		return nil
	}
	saved := p.savedSeals[string(p.Groups.LoadKey(p.Groups.Get(groupCell)))]
	// Any other member may have replayed a child's file into a copy without the seal. After its exit, no copy shows that.
	mayHaveIgnoredSeal := func(id view.MemberID) bool {
		return !p.Network.IsWorker(id) && !slices.Contains(p.replayedMembers.Servers, id) // the master checks the workers
	}
	if saved == nil || saved.offeredTo == reference || slices.ContainsFunc(p.Network.Replaced, mayHaveIgnoredSeal) {
		return nil
	}
	return saved
}

func (p *Replayer) offerSavedSeal(groupCell arena.Cell, reference peer.Reference) {
	if saved := p.findUnofferedSeal(groupCell, reference); saved != nil {
		saved.offeredTo = reference
		network.Send(p.Network, p.getLocation(groupCell).master, peer.SavedSeal{
			Reference: reference, Filter: saved.filter, WorkerVersion: p.replayedMembers.WorkerVersion,
		})
	}
}
