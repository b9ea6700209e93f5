package standby

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// After the restart of a large group's master or standby, its successor may be the only node with room for the group. It
// keeps that room as a provisional reservation, which the group's master inherits as it does that of a dead master.

// provisionalToken is no result of AllocateToken.
const provisionalToken = 0

// requestProvisionalReservation does nothing unless exited has a successor. It reports whether it has.
func requestProvisionalReservation(host *node.Node, exited view.MemberID, hash uint32, cellCount int) bool {
	member := host.View.FindMember(exited)
	if member == nil || member.Successor == 0 {
		return false
	}
	network.Send(host.Network, member.Successor, peer.Reserve{Hash: hash, Token: provisionalToken, CellCount: uint32(cellCount)})
	return true
}

// ApplyView replaces the standbys that have restarted, and asks a new member before other groups move there.
func (s *Groups) ApplyView() {
	for _, large := range s.groups {
		for _, current := range large.records {
			if requestProvisionalReservation(s.Node, current.standby, current.hash, current.reservedCells) {
				s.restartSearch(current)
			}
		}
	}
	s.RunHousekeeping()
}

// ApplyView follows each view, and precedes any migration or new lock in it.
func (r *Reservations) ApplyView() {
	for _, held := range r.held {
		requestProvisionalReservation(r.Node, held.master, held.Hash, int(held.CellCount))
	}
	r.reserveProvisionally()
}

// reserveProvisionally waits for the end of the node's replay, which must not lack memory, and takes what that has left.
func (r *Reservations) reserveProvisionally() {
	if r.FindPredecessor(r.Self) != 0 {
		return
	}
	for _, request := range r.provisional {
		cellCount := min(int(request.CellCount), int((r.Memory.Shed-r.GetLoadMetrics().UsedBytes)/store.CellCost))
		if cellCount > 0 && len(r.byHash[request.Hash]) == 0 {
			request.CellCount = uint32(cellCount)
			r.addReservation(request, 0)
		}
	}
	r.provisional = nil
}
