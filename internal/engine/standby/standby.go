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
	// candidate, unless it is zero, was asked at askedAt, and declineCount nodes have declined before it.
	candidate    view.MemberID
	askedAt      time.Duration
	declineCount int
	// pollBound, unless it is zero, is the last member of a poll of all members, which runs from the newest down.
	pollBound view.MemberID
}

func (g *group) isTooSmall() bool {
	return g.reservedCells < g.cellCount+g.cellCount/(2*cellsPerGrowthCell)
}

// Groups finds standbys for the large groups of one master. A cap holds about twenty of them.
type Groups struct {
	*node.Node
	groups []*group
}

// NewGroups returns an empty set, and registers its message handler at host.
func NewGroups(host *node.Node) *Groups {
	s := &Groups{Node: host}
	peer.Handle(&host.Router, s.handleReserved)
	return s
}

func (s *Groups) findIndex(cell arena.Cell) int {
	return slices.IndexFunc(s.groups, func(candidate *group) bool { return candidate.cell == cell })
}

// SetSize records the size of the large group with the given hash, whose copy is in cell.
func (s *Groups) SetSize(cell arena.Cell, hash uint32, cellCount int) {
	recordCount := 0
	for _, current := range s.groups {
		if current.cell == cell {
			recordCount++
			current.cellCount = cellCount
			s.continueSearch(current)
		}
	}
	for ; recordCount < max(s.Memory.FailureCount, 1); recordCount++ {
		s.groups = append(s.groups, &group{cell: cell, hash: hash, token: s.AllocateToken(), cellCount: cellCount, isFirst: recordCount == 0})
		s.continueSearch(s.groups[len(s.groups)-1])
	}
}

// Remove ends the reservations of a group that is no longer large or no longer on this node.
func (s *Groups) Remove(cell arena.Cell) {
	for index := s.findIndex(cell); index >= 0; index = s.findIndex(cell) {
		removed := s.groups[index]
		s.cancelReservation(removed, removed.standby)
		s.cancelReservation(removed, removed.candidate)
		s.groups = slices.Delete(s.groups, index, index+1)
	}
}

// GetLimit reports whether too few nodes have room for a larger reservation for a group, and returns the size that
// enough have reserved. A cluster that has shrunk may have more records of a group than it needs.
func (s *Groups) GetLimit(cell arena.Cell) (reservedCells int, isLimited bool) {
	limits := make([]int, 0, 2)
	for _, current := range s.groups {
		if current.cell == cell && current.declineCount >= placement.MaxCreateAttempts {
			limits = append(limits, current.reservedCells)
		} else if current.cell == cell {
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
		if (current.pollBound == 0 || id < current.pollBound) && id != s.Self && !s.View.Members[index].Draining &&
			!s.Network.IsSilent(id) && s.FindPredecessor(id) == 0 && s.isEligible(current, id) {
			return id
		}
	}
	return 0
}

// isEligible reports whether a node has no other reservation for the group, and is in a suitable rack.
func (s *Groups) isEligible(current *group, id view.MemberID) bool {
	return (!current.isFirst || !s.IsInOwnRack(id)) && !slices.ContainsFunc(s.groups, func(other *group) bool {
		return other != current && other.cell == current.cell && (other.standby == id || other.candidate == id)
	})
}

func (s *Groups) cancelReservation(current *group, member view.MemberID) {
	network.Send(s.Network, member, peer.Reserve{Token: current.token})
}

// continueSearch asks the next node at once. After several have declined, only RunHousekeeping asks another, or
// starts a poll for a group without a standby.
func (s *Groups) continueSearch(current *group) {
	if current.candidate == 0 && (current.declineCount < placement.MaxCreateAttempts || current.pollBound != 0) && current.isTooSmall() {
		s.requestReservation(current)
	}
}

func (s *Groups) requestReservation(current *group) {
	cellCount := current.cellCount + current.cellCount/cellsPerGrowthCell
	current.candidate, current.askedAt = current.standby, s.Now
	if current.declineCount >= placement.MaxCreateAttempts && current.standby == 0 {
		current.pollBound = s.choosePolledMember(current)
		cellCount, current.candidate = current.cellCount, current.pollBound
	} else if current.standby == 0 || current.declineCount > 0 {
		current.candidate = s.chooseCandidate(current, cellCount)
	}
	if current.candidate == 0 {
		current.declineCount = placement.MaxCreateAttempts
	}
	request := peer.Reserve{Hash: current.hash, Token: current.token, CellCount: uint32(cellCount)}
	network.Send(s.Network, current.candidate, request)
}

func (s *Groups) handleReserved(sender view.MemberID, message peer.Reserved) {
	if message.Token == provisionalToken { // Only an earlier release answers, and it would keep the reservation for ever.
		network.Send(s.Network, sender, peer.Reserve{Token: provisionalToken})
	}
	index := slices.IndexFunc(s.groups, func(asking *group) bool { return asking.token == message.Token })
	if index < 0 {
		return // Remove has canceled the reservation
	}
	switch current := s.groups[index]; {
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
		current.standby, current.reservedCells = sender, int(message.CellCount)
		current.candidate, current.declineCount, current.pollBound = 0, 0, 0
		s.continueSearch(current)
	}
}

func (s *Groups) restartSearch(current *group) {
	s.cancelReservation(current, current.standby)
	s.cancelReservation(current, current.candidate)
	// A new token makes a late answer void.
	*current = group{cell: current.cell, hash: current.hash, token: s.AllocateToken(), cellCount: current.cellCount, isFirst: current.isFirst}
}

// RunHousekeeping replaces the nodes that are dead, draining or silent, and shrinks oversized reservations.
func (s *Groups) RunHousekeeping() {
	for _, current := range s.groups {
		member := s.View.FindMember(current.standby)
		isLost := current.standby != 0 && (member == nil || member.Draining || current.isFirst && s.IsInOwnRack(member.ID))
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
		if current.candidate == 0 && (current.isTooSmall() || current.reservedCells > 2*current.cellCount) {
			s.requestReservation(current)
		}
		s.SetSize(current.cell, current.hash, current.cellCount) // A cluster that has grown needs another standby.
	}
}
