package standby

import (
	"cmp"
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
	// master is zero for a provisional reservation.
	master view.MemberID
	// aliveAt is when master was last seen in the view.
	aliveAt time.Duration
	// index is the position in Reservations.held.
	index int
}

type reservationKey struct {
	master view.MemberID
	token  uint32
}

// Reservations holds the memory that one node keeps free as a standby.
type Reservations struct {
	*node.Node
	held []*reservation
	// byKey lacks the provisional reservations.
	byKey  map[reservationKey]*reservation
	byHash map[uint32][]*reservation
	// provisional holds the requests with provisionalToken that wait for the end of the replay.
	provisional []peer.Reserve
}

// NewReservations returns an empty set, and registers its message handler at host.
func NewReservations(host *node.Node) *Reservations {
	r := &Reservations{Node: host, byKey: make(map[reservationKey]*reservation), byHash: make(map[uint32][]*reservation)}
	peer.Handle(&host.Router, r.handleReserve)
	return r
}

// listReplaced returns the reservations that a request inherits or renews.
func (r *Reservations) listReplaced(sender view.MemberID, message peer.Reserve) (replaced []*reservation) {
	renewed := r.byKey[reservationKey{sender, message.Token}]
	for _, held := range r.byHash[message.Hash] {
		if held != renewed && message.CellCount != 0 && !r.MayBeRunning(held.master) {
			replaced = append(replaced, held)
		}
	}
	if renewed != nil {
		replaced = append(replaced, renewed)
	}
	return replaced
}

// handleReserve stays below the shed watermark, so that a reservation gets none of the node's own clients refused.
func (r *Reservations) handleReserve(sender view.MemberID, message peer.Reserve) {
	if message.Token == provisionalToken {
		r.provisional = append(r.provisional, message)
		r.reserveProvisionally()
		return
	}
	replaced, previous := r.listReplaced(sender, message), &reservation{master: sender}
	if len(replaced) > 0 {
		previous = slices.MaxFunc(replaced, func(a, b *reservation) int { return cmp.Compare(a.CellCount, b.CellCount) })
	}
	growth := int(message.CellCount) - int(previous.CellCount)
	switch isDeclined := growth > 0 && (r.IsDraining || !r.Memory.CanAllocate(growth, r.Memory.Shed)); {
	case previous.master != sender && (isDeclined || growth < 0): // a replay may yet add to the group
		message.CellCount = previous.CellCount
	case isDeclined:
		network.Send(r.Network, sender, peer.Reserved{Token: message.Token})
		return
	}
	for _, held := range replaced {
		r.deleteReservation(held)
	}
	if message.CellCount != 0 {
		r.addReservation(message, sender)
		network.Send(r.Network, sender, peer.Reserved{Token: message.Token, CellCount: message.CellCount})
	}
}

func (r *Reservations) addReservation(request peer.Reserve, master view.MemberID) {
	added := &reservation{request, master, r.Now, len(r.held)}
	r.held, r.byHash[request.Hash] = append(r.held, added), append(r.byHash[request.Hash], added)
	if master != 0 {
		r.byKey[reservationKey{master, request.Token}] = added
	}
	r.Cells.Reserve(int(request.CellCount))
}

func (r *Reservations) deleteReservation(held *reservation) {
	last := r.held[len(r.held)-1]
	r.held[held.index], last.index = last, held.index
	r.held = slices.Delete(r.held, len(r.held)-1, len(r.held))
	delete(r.byKey, reservationKey{held.master, held.Token})
	r.byHash[held.Hash] = slices.DeleteFunc(r.byHash[held.Hash], func(other *reservation) bool { return other == held })
	if len(r.byHash[held.Hash]) == 0 {
		delete(r.byHash, held.Hash)
	}
	r.Cells.Reserve(-int(held.CellCount))
}

// Release frees the reservation for a group that is about to be rebuilt here, and reports whether there was one.
func (r *Reservations) Release(hash uint32) (hasReleased bool) {
	for ; len(r.byHash[hash]) > 0; hasReleased = true {
		r.deleteReservation(r.byHash[hash][0])
	}
	return hasReleased
}

// CountReservations returns the number of groups of running masters for which the node is a standby.
func (r *Reservations) CountReservations() (count int) {
	for _, held := range r.held {
		if r.MayBeRunning(held.master) {
			count++
		}
	}
	return count
}

// RunHousekeeping ends the reservations whose masters have been dead for orphanTimeout.
func (r *Reservations) RunHousekeeping() {
	for index := len(r.held) - 1; index >= 0; index-- {
		if held := r.held[index]; r.IsAlive(held.master) {
			held.aliveAt = r.Now
		} else if r.Now-held.aliveAt > orphanTimeout {
			r.deleteReservation(held)
		}
	}
}
