// Package standby keeps room for the rebuild of large groups.
//
// A group is rebuilt on one node. Each node's memory reserve holds a group of up to placement.Watermarks.Group.
// The master of a larger one has other nodes, the standbys, reserve the group's size: one for each death that the reserve covers.
// The first of them is in another rack.
package standby

import (
	"math"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// A reservation exceeds its group by 1/cellsPerGrowthCell, and is renewed when half of that margin is used.
	cellsPerGrowthCell = 4
	// answerTimeout is how long a master waits for a node before it asks another.
	answerTimeout = time.Second
	// maxVisitCount bounds the groups that one housekeeping visits.
	maxVisitCount = 256
)

// group is the master's record of one standby of a large group.
type group struct {
	cell        arena.Cell
	hash, token uint32
	cellCount   int
	// isFirst is set on the one record of the group whose standby must be in another rack.
	isFirst bool
	// standby, unless it is zero, has reserved reservedCells.
	standby       view.MemberID
	reservedCells int
	// isStandbyDraining is set while the standby keeps its reservation only until another node has taken it over.
	isStandbyDraining bool
	// candidate, unless it is zero, was asked at askedAt, and declineCount nodes have declined before it.
	candidate    view.MemberID
	askedAt      time.Duration
	declineCount int
	// pollBound, unless it is zero, is the last member of a poll of all members, which runs from the newest down.
	pollBound view.MemberID
}

func (g *group) needsReservation() bool {
	return g.isStandbyDraining || g.reservedCells < g.cellCount+g.cellCount/(2*cellsPerGrowthCell)
}

// largeGroup holds the records of one group, which is at index in Groups.groups.
type largeGroup struct {
	records []*group
	index   int
}

// Groups finds standbys for the large groups of one master. A cap holds about twenty of them, or
// any number after the cluster has lost memory.
type Groups struct {
	*node.Node
	groups  []*largeGroup
	byCell  map[arena.Cell]*largeGroup
	byToken map[uint32]*group
	// nextIndex is the position in groups at which the next housekeeping starts.
	nextIndex int
}

// NewGroups returns an empty set, and registers its message handler at host.
func NewGroups(host *node.Node) *Groups {
	s := &Groups{Node: host, byCell: make(map[arena.Cell]*largeGroup), byToken: make(map[uint32]*group)}
	peer.Handle(&host.Router, s.handleReserved)
	return s
}

func (s *Groups) getRecords(cell arena.Cell) []*group {
	if large := s.byCell[cell]; large != nil {
		return large.records
	}
	return nil
}

// SetSize records the size of the large group with the given hash, whose copy is in cell.
func (s *Groups) SetSize(cell arena.Cell, hash uint32, cellCount int) {
	large := s.byCell[cell]
	if large == nil {
		large = &largeGroup{index: len(s.groups)}
		s.groups, s.byCell[cell] = append(s.groups, large), large
	}
	for _, current := range large.records {
		current.cellCount = cellCount
		s.continueSearch(current)
	}
	for len(large.records) < max(s.Memory.FailureCount, 1) {
		added := &group{cell: cell, hash: hash, token: s.AllocateToken(), cellCount: cellCount, isFirst: len(large.records) == 0}
		large.records, s.byToken[added.token] = append(large.records, added), added
		s.continueSearch(added)
	}
}

// Remove ends the reservations of a group that is no longer large or no longer on this node.
func (s *Groups) Remove(cell arena.Cell) {
	large := s.byCell[cell]
	if large == nil {
		return
	}
	for _, removed := range large.records {
		s.endSearch(removed)
	}
	last := s.groups[len(s.groups)-1]
	s.groups[large.index], last.index = last, large.index
	s.groups = slices.Delete(s.groups, len(s.groups)-1, len(s.groups))
	delete(s.byCell, cell)
}

// GetLimit reports whether too few nodes have room for a larger reservation for a group, and returns the size that
// enough have reserved. A cluster that has shrunk may have more records of a group than it needs.
func (s *Groups) GetLimit(cell arena.Cell) (reservedCells int, isLimited bool) {
	limits := make([]int, 0, 2)
	for _, current := range s.getRecords(cell) {
		if current.declineCount >= placement.MaxCreateAttempts {
			limits = append(limits, current.reservedCells)
		} else {
			limits = append(limits, math.MaxInt)
		}
	}
	if len(limits) == 0 || len(s.View.Members) == 1 {
		return 0, false
	}
	slices.Sort(limits)
	reservedCells = limits[max(len(limits)-max(s.Memory.FailureCount, 1), 0)]
	return reservedCells, reservedCells != math.MaxInt
}

// chooseCandidate returns an eligible node, or zero.
func (s *Groups) chooseCandidate(current *group, cellCount int) view.MemberID {
	for range placement.MaxCreateAttempts {
		id := s.Loads.ChooseTarget(placement.GoalFreeMemory, store.ToBytes(cellCount), s.Self, s.Now)
		if id == 0 || s.isEligible(current, id) {
			return id
		}
	}
	return 0
}

// choosePolledMember returns the next member of a poll, or zero at its end. Load reports cannot show a reservation that is
// free to inherit.
func (s *Groups) choosePolledMember(current *group) view.MemberID {
	for index := len(s.View.Members) - 1; index >= 0; index-- {
		id := s.View.Members[index].ID
		if (current.pollBound == 0 || id < current.pollBound) && s.mayBecomeStandby(current, &s.View.Members[index]) &&
			!s.Network.IsSilent(id) && s.FindPredecessor(id) == 0 {
			return id
		}
	}
	return 0
}

func (s *Groups) mayBecomeStandby(current *group, member *view.Member) bool {
	return member.ID != s.Self && !member.Draining && s.isEligible(current, member.ID)
}

// isEligible reports whether a node has no other reservation for the group, and is in a suitable rack.
func (s *Groups) isEligible(current *group, id view.MemberID) bool {
	return (!current.isFirst || !s.IsInOwnRack(id)) && !slices.ContainsFunc(s.getRecords(current.cell), func(other *group) bool {
		return other != current && (other.standby == id || other.candidate == id)
	})
}

func (s *Groups) cancelReservation(current *group, member view.MemberID) {
	network.Send(s.Network, member, peer.Reserve{Token: current.token})
}

// continueSearch asks the next node at once. After several have declined, only RunHousekeeping asks another, or
// starts a poll for a group without a standby.
func (s *Groups) continueSearch(current *group) {
	if current.candidate == 0 && (current.declineCount < placement.MaxCreateAttempts || current.pollBound != 0) && current.needsReservation() {
		s.requestReservation(current)
	}
}

func (s *Groups) requestReservation(current *group) {
	cellCount := current.cellCount + current.cellCount/cellsPerGrowthCell
	current.candidate, current.askedAt = current.standby, s.Now
	needsStandby := current.standby == 0 || current.isStandbyDraining
	if current.declineCount >= placement.MaxCreateAttempts && needsStandby {
		current.pollBound = s.choosePolledMember(current)
		cellCount, current.candidate = current.cellCount, current.pollBound
	} else if needsStandby || current.declineCount > 0 {
		current.candidate = s.chooseCandidate(current, cellCount)
	}
	if current.candidate == 0 {
		current.declineCount = placement.MaxCreateAttempts
	}
	request := peer.Reserve{Hash: current.hash, Token: current.token, CellCount: uint32(cellCount)}
	network.Send(s.Network, current.candidate, request)
}

func (s *Groups) handleReserved(sender view.MemberID, message peer.Reserved) {
	switch current := s.byToken[message.Token]; {
	case current == nil: // Remove has canceled the reservation
	case current.candidate != sender: // RunHousekeeping has canceled the reservation
	case message.CellCount == 0, sender != current.standby && int(message.CellCount) < min(current.reservedCells, current.cellCount):
		if message.CellCount != 0 { // an inherited reservation is smaller than the present one
			s.cancelReservation(current, sender)
		}
		current.candidate = 0
		current.declineCount++
		s.Loads.MarkFull(sender, store.ToBytes(current.cellCount), s.Now)
		s.continueSearch(current)
	default:
		if current.standby != sender {
			s.cancelReservation(current, current.standby)
		}
		current.standby, current.reservedCells, current.isStandbyDraining = sender, int(message.CellCount), false
		current.candidate, current.declineCount, current.pollBound = 0, 0, 0
		s.continueSearch(current)
	}
}

func (s *Groups) endSearch(current *group) {
	s.cancelReservation(current, current.standby)
	s.cancelReservation(current, current.candidate)
	delete(s.byToken, current.token)
}

func (s *Groups) restartSearch(current *group) {
	s.endSearch(current)
	// A new token makes a late answer void.
	*current = group{cell: current.cell, hash: current.hash, token: s.AllocateToken(), cellCount: current.cellCount, isFirst: current.isFirst}
	s.byToken[current.token] = current
}

// RunHousekeeping replaces the nodes that are dead, draining or silent, and shrinks oversized reservations.
func (s *Groups) RunHousekeeping() {
	if len(s.groups) <= maxVisitCount {
		s.nextIndex = 0
	}
	for range min(len(s.groups), maxVisitCount) {
		s.nextIndex %= len(s.groups)
		records := s.groups[s.nextIndex].records
		first := records[0]
		if store.ToBytes(first.cellCount) < s.Memory.Group { // The watermark has risen.
			s.Remove(first.cell)
			continue
		}
		for _, current := range records {
			s.renewReservation(current)
		}
		s.SetSize(first.cell, first.hash, first.cellCount) // A cluster that has grown needs another standby.
		s.nextIndex++
	}
}

func (s *Groups) renewReservation(current *group) {
	member := s.View.FindMember(current.standby)
	current.isStandbyDraining = member != nil && member.Draining
	isLost := current.standby != 0 && (member == nil || current.isFirst && s.IsInOwnRack(member.ID) ||
		member.Draining && !slices.ContainsFunc(s.View.Members, func(other view.Member) bool { return s.mayBecomeStandby(current, &other) }))
	isSilent := current.candidate != 0 && s.Now-current.askedAt > answerTimeout
	if isSilent && !isLost && current.standby != 0 { // Its reservation may be the only one that fits.
		if current.candidate != current.standby {
			s.cancelReservation(current, current.candidate)
			s.Loads.MarkFullFor(current.candidate, store.ToBytes(current.cellCount+current.cellCount/cellsPerGrowthCell), s.Now, orphanTimeout)
		}
		current.candidate = 0
		current.declineCount++
	} else if isLost || isSilent {
		s.restartSearch(current)
	}
	if current.candidate == 0 && (current.needsReservation() || current.reservedCells > 2*current.cellCount) {
		s.requestReservation(current)
	}
}
