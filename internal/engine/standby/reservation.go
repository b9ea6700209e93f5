package standby

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// orphanTimeout is how long a dead master's reservation waits for the group, which may be rebuilt elsewhere.
const orphanTimeout = 30 * time.Second

type reservation struct {
	peer.Reserve
	master view.MemberID
	// aliveAt is when master was last seen in the view.
	aliveAt time.Duration
}

// Reservations holds the memory that one node keeps free as a standby.
type Reservations struct {
	*node.Node
	held []reservation
	// provisional holds the requests with provisionalToken that wait for the end of the replay.
	provisional []peer.Reserve
}

// NewReservations returns an empty set, and registers its message handler at host.
func NewReservations(host *node.Node) *Reservations {
	r := &Reservations{Node: host}
	peer.Handle(&host.Router, r.handleReserve)
	return r
}

// handleReserve stays below the shed watermark, so that a reservation gets none of the node's own clients refused.
func (r *Reservations) handleReserve(sender view.MemberID, message peer.Reserve) {
	if message.Token == provisionalToken {
		r.provisional = append(r.provisional, message)
		r.reserveProvisionally()
		return
	}
	isReplaced := func(held reservation) bool {
		isInherited := message.CellCount != 0 && held.Hash == message.Hash && !r.MayBeRunning(held.master)
		return held.master == sender && held.Token == message.Token || isInherited
	}
	previous := reservation{master: sender}
	if index := slices.IndexFunc(r.held, isReplaced); index >= 0 {
		previous = r.held[index]
	}
	growth := int(message.CellCount) - int(previous.CellCount)
	switch isDeclined := growth > 0 && (r.IsDraining || !r.Memory.CanAllocate(growth, r.Memory.Shed)); {
	case previous.master != sender && (isDeclined || growth < 0): // a replay may yet add to the group
		message.CellCount = previous.CellCount
	case isDeclined:
		network.Send(r.Network, sender, peer.Reserved{Token: message.Token})
		return
	}
	r.releaseWhere(isReplaced)
	if message.CellCount != 0 {
		r.addReservation(message, sender)
		network.Send(r.Network, sender, peer.Reserved{Token: message.Token, CellCount: message.CellCount})
	}
}

func (r *Reservations) addReservation(request peer.Reserve, master view.MemberID) {
	r.held = append(r.held, reservation{request, master, r.Now})
	r.Cells.Reserve(int(request.CellCount))
}

func (r *Reservations) releaseWhere(matches func(reservation) bool) (hasReleased bool) {
	r.held = slices.DeleteFunc(r.held, func(held reservation) bool {
		if !matches(held) {
			return false
		}
		r.Cells.Reserve(-int(held.CellCount))
		hasReleased = true
		return true
	})
	return hasReleased
}

// Release frees the reservation for a group that is about to be rebuilt here, and reports whether there was one.
func (r *Reservations) Release(hash uint32) bool {
	return r.releaseWhere(func(held reservation) bool { return held.Hash == hash })
}

// RunHousekeeping ends the reservations whose masters have been dead for orphanTimeout.
func (r *Reservations) RunHousekeeping() {
	for index := range r.held {
		if r.IsAlive(r.held[index].master) {
			r.held[index].aliveAt = r.Now
		}
	}
	r.releaseWhere(func(held reservation) bool { return r.Now-held.aliveAt > orphanTimeout })
}
