package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Deadlock detection chases edges. A request that has waited for the deadlock
// timeout sends a probe to its master, which passes it to the nodes of the
// blocking locks, which pass it on through their owners' waiting requests. A
// probe passes only requests older than its initiator, so only the youngest
// request of a cycle gets its probe back.
//
// The edges of that path were seen at different times. The probe therefore goes
// round the same path again. If every lock still has its sequence number and
// every request its ticket, all edges existed at the moment between the two
// rounds, and the initiator fails. A probe that meets a migration or a recovery
// is dropped, and the initiator starts again after another timeout.
//
// In a probe, Member, Stamp and Epoch are the initiator's node, ticket and cell,
// and Token is the search. Count is zero in the first round, and then one more
// than the number of hops confirmed.

const (
	// A hop is a blocking lock (member, lock ID, sequence) and its owner's waiting ticket.
	hopLength     = 2 + 4 + 8 + 8
	hopLockLength = 2 + 4
	maxHopCount   = 1024
)

type ownerKey struct {
	session SessionID
	owner   uint32
}

type searchID struct {
	initiator view.MemberID
	token     uint32
}

// waitingOwner is an owner with a ticketed request.
type waitingOwner struct {
	request arena.Cell
	// recentSearches keeps a search from passing the owner along more than one path.
	recentSearches [4]searchID
}

type deadlockState struct {
	owners map[ownerKey]*waitingOwner
}

func (e *Engine) getOwnerKey(bindingCell arena.Cell) ownerKey {
	return ownerKey{session: e.getBinding(bindingCell).session, owner: e.getOwner(bindingCell)}
}

func (e *Engine) getRequestOwnerKey(requestCell arena.Cell) ownerKey {
	return e.getOwnerKey(e.getDetail(e.getRequest(requestCell).detail).binding)
}

// watchForDeadlock registers a request that has received a ticket.
func (e *Engine) watchForDeadlock(requestCell arena.Cell) {
	if key := e.getRequestOwnerKey(requestCell); key.owner != 0 && e.config.DeadlockTimeout > 0 {
		e.deadlock.owners[key] = &waitingOwner{request: requestCell}
		e.scheduleDeadlockSearch(requestCell)
	}
}

func (e *Engine) stopWatchingForDeadlock(requestCell arena.Cell) {
	if key := e.getRequestOwnerKey(requestCell); key.owner != 0 {
		if waiting := e.deadlock.owners[key]; waiting != nil && waiting.request == requestCell {
			delete(e.deadlock.owners, key)
		}
	}
}

func (e *Engine) scheduleDeadlockSearch(requestCell arena.Cell) {
	e.timers.push(timer{deadline: e.now + e.config.DeadlockTimeout, cell: requestCell, check: uint32(e.getRequest(requestCell).ticket.Load())})
}

func (e *Engine) startDeadlockSearch(requestCell arena.Cell, ticketCheck uint32) {
	request := e.getRequest(requestCell)
	ticket := request.ticket.Load()
	if request.state == requestFailing || ticket == 0 || uint32(ticket) != ticketCheck {
		return
	}
	e.scheduleDeadlockSearch(requestCell)
	e.sendProbe(requestCell, &wire.Message{Member: e.config.Self, Stamp: ticket, Epoch: uint32(requestCell), Token: e.allocateToken()})
}

// sendProbe passes probe to the master at which the request is queued.
func (e *Engine) sendProbe(requestCell arena.Cell, probe *wire.Message) {
	request := e.getRequest(requestCell)
	detail := e.getDetail(request.detail)
	groupCell := e.getBinding(detail.binding).group
	if master := e.findKnownMaster(e.getRequester(groupCell)); master != nil && request.state == requestQueued && e.hasRoom(master) {
		probe.Type, probe.Reference = wire.MessageProbeWaiter, e.getRequesterReference(groupCell)
		probe.LockID = uint32(detail.locks[request.position])
		e.send(master.id, probe)
	}
}

// getExpectedHop returns the next hop of a probe in its second round, or nil.
func getExpectedHop(probe *wire.Message) []byte {
	if end := int(probe.Count) * hopLength; probe.Count > 0 && end <= len(probe.Payload) {
		return probe.Payload[end-hopLength : end]
	}
	return nil
}

func appendHopLock(buffer []byte, member view.MemberID, lockID uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(buffer, uint16(member)), lockID)
}

func (e *Engine) handleProbeWaiter(sender view.MemberID, probe *wire.Message) {
	cell, master := e.findMasterInState(probe.Reference, masterActive)
	if master == nil {
		return
	}
	waiter := e.table.FindLock(cell, sender, probe.LockID)
	if waiter == 0 {
		return
	}
	e.table.FindBlockers(waiter, func(blocker *locktable.Lock) {
		var identity [hopLockLength]byte
		if probe.Count == 0 || bytes.HasPrefix(getExpectedHop(probe), appendHopLock(identity[:0], blocker.Owner, blocker.ID)) {
			if holder := e.findPeer(blocker.Owner); holder != nil && e.hasRoom(holder) {
				probe.Type, probe.LockID, probe.Mode = wire.MessageProbeHolder, blocker.ID, blocker.Mode
				e.send(blocker.Owner, probe)
			}
		}
	})
}

func (e *Engine) handleProbeHolder(_ view.MemberID, probe *wire.Message) {
	lock, _ := e.findAddressedLock(probe)
	if lock == nil || lock.has(lockUnsettled) || lock.getMode() != probe.Mode {
		return
	}
	waiting := e.deadlock.owners[e.getOwnerKey(e.getBindingCell(lock))]
	if waiting == nil {
		return
	}
	ticket := e.getRequest(waiting.request).ticket.Load()
	hop := appendHopLock(make([]byte, 0, hopLength), e.config.Self, probe.LockID)
	hop = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(hop, lock.sequence.Load()), ticket)
	// Tickets of different masters can be equal, so the member and the request's cell break ties.
	order := cmp.Or(cmp.Compare(ticket, probe.Stamp), cmp.Compare(e.config.Self, probe.Member), cmp.Compare(uint32(waiting.request), probe.Epoch))
	switch {
	case probe.Count > 0:
		if !bytes.Equal(hop, getExpectedHop(probe)) {
			return
		}
		if int(probe.Count)*hopLength == len(probe.Payload) {
			e.cancelRequest(waiting.request, wire.StatusDeadlock, 0)
			return
		}
		probe.Count++
	case order == 0:
		probe.Payload, probe.Count = slices.Concat(probe.Payload, hop), 1
	case order < 0 && len(probe.Payload) < maxHopCount*hopLength && waiting.admitSearch(probe):
		probe.Payload = slices.Concat(probe.Payload, hop)
	default:
		return
	}
	e.sendProbe(waiting.request, probe)
}

// admitSearch reports whether the probe's search reaches the owner for the first time.
func (w *waitingOwner) admitSearch(probe *wire.Message) bool {
	search := searchID{initiator: probe.Member, token: probe.Token}
	if slices.Contains(w.recentSearches[:], search) {
		return false
	}
	copy(w.recentSearches[1:], w.recentSearches[:])
	w.recentSearches[0] = search
	return true
}
