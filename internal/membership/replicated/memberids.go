package replicated

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// isNear reports whether the cycle of IDs reaches id within view.MinIDReuseDistance.
func (h *Header) isNear(id view.MemberID) bool {
	return id != h.LastMemberID && id-h.LastMemberID < view.MinIDReuseDistance
}

// updateRetiredIDs follows the assignment of the header of c. It modifies no slice.
func (s *State) updateRetiredIDs(c *Change) {
	if isPassed := func(id view.MemberID) bool { return !s.isNear(id) }; slices.ContainsFunc(s.RetiredIDs, isPassed) {
		s.RetiredIDs = slices.DeleteFunc(slices.Clone(s.RetiredIDs), isPassed)
	}
	s.RetiredIDs = slices.Clip(s.RetiredIDs)
	for index := range c.Departures {
		if id := c.Departures[index].ID; s.isNear(id) {
			s.RetiredIDs = append(s.RetiredIDs, id)
		}
	}
}

// FindFreeID returns the first ID after lastID that is neither retired nor that of a member or a predecessor.
func (s *State) FindFreeID(lastID view.MemberID) view.MemberID {
	var usedIDs [1 << 16 / 8]byte
	markID := func(id view.MemberID) { usedIDs[id/8] |= 1 << (id % 8) }
	markID(0)
	for member := range s.AllRecords() {
		markID(member.ID)
		markID(member.Predecessor.ID)
	}
	for _, id := range s.RetiredIDs {
		markID(id)
	}
	id := lastID + 1
	for usedIDs[id/8]&(1<<(id%8)) != 0 {
		id++
	}
	return id
}
