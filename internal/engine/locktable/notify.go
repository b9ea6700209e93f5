package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// maxTryNotifications bounds the holders of a whole resource that one failed try-lock examines.
// The next one reaches further once those have released it.
const maxTryNotifications = 256

// scanHolders continues a pass over the locks that hold at least weakest, and reports
// whether it finished. visit returns false if it has deferred the queue.
func (t *Table) scanHolders(q queue, weakest resource.Mode, visit func(*Table, queue, arena.Cell) bool) bool {
	if q.flags&queueIsScanning == 0 {
		q.flags |= queueIsScanning
		q.holderCursor = q.file.locks[q.kind]
	}
	for count := 0; q.holderCursor != 0 && t.GetLock(q.holderCursor).Mode >= weakest; count++ {
		if !t.checkBudget(q, count) || !visit(t, q, q.holderCursor) {
			return false
		}
		q.holderCursor = t.GetNextLock(q.holderCursor)
	}
	q.flags &^= queueIsScanning
	return true
}

// repeatGrants sends the grants again whose acknowledgements an earlier master did not get, and reports whether
// it finished.
func (t *Table) repeatGrants(q queue) bool {
	if q.flags&queueRepeatsGrants == 0 {
		return true
	}
	if q.unacknowledgedGrantCount != 0 && !t.scanHolders(q, resource.CR, (*Table).repeatGrant) {
		return false
	}
	q.flags &^= queueRepeatsGrants | queueIsScanning
	return true
}

func (t *Table) repeatGrant(q queue, cell arena.Cell) bool {
	if lock := t.GetLock(cell); lock.state == lockUnacknowledged {
		if !t.checkCredit(q, lock.Owner) {
			return false
		}
		t.listener.HandleGrant(lock)
	}
	return true
}

func (q queue) restartNotifications() {
	if q.flags&queueRepeatsGrants == 0 { // else the running pass is another one, and notifications follow it
		q.flags &^= queueIsNotified | queueIsScanning
	}
}

// notifyHolders tells the holders that block the first waiter. Later waiters
// cannot be granted before it, so their turn to notify comes when they are first.
func (t *Table) notifyHolders(q queue) {
	weakest := resource.CW
	if t.getWaiter(q.waiters).getMode() == resource.EX {
		weakest = resource.CR
	}
	if q.flags&queueIsNotified == 0 && !q.file.hasRanges() && t.scanHolders(q, weakest, (*Table).notifyHolder) {
		q.flags |= queueIsNotified
	}
}

// notifyHolder notifies the lock if it blocks the first waiter. It reports false if that must wait for credit.
func (t *Table) notifyHolder(q queue, cell arena.Cell) bool {
	if q.file.hasRanges() {
		t.notifyRangeHolder(q, cell)
		return true
	}
	lock, waiter := t.GetLock(cell), t.getWaiter(q.waiters)
	return cell == waiter.Parent || !lock.Mode.ConflictsWith(waiter.getMode()) ||
		t.notifyOnce(q, lock, waiter.getRequestedMode())
}

func (t *Table) notifyOnce(q queue, lock *Lock, mode resource.Mode) bool {
	if lock.Options&peer.OptionNotify == 0 || lock.notifiedModes.Contains(mode) {
		return true
	}
	if !t.checkCredit(q, lock.Owner) {
		return false
	}
	lock.notifiedModes.Add(mode)
	t.listener.HandleBlocking(lock, mode, false)
	return true
}

// clearNotifications lets a lock be told again of the waiters that it blocks.
func (t *Table) clearNotifications(cell arena.Cell, lock *Lock) {
	if lock.notifiedModes != 0 {
		lock.notifiedModes = 0
		t.reindexRange(t.getFile(lock.file), cell)
	}
}

// NotifyFailedTry tells the holders with peer.OptionNotifyTry that they conflict with a request that got WouldBlock.
func (t *Table) NotifyFailedTry(request *Request) {
	if request.Range != nil {
		t.notifyRangesOfFailedTry(request)
		return
	}
	cell := t.GetFirstLock(request.Address)
	for count := 0; cell != 0 && count < maxTryNotifications; count++ {
		lock := t.GetLock(cell)
		if !lock.Mode.ConflictsWith(request.Mode) {
			return
		}
		isRequester := lock.Owner == request.Owner && lock.ID == request.ID
		if lock.Options&peer.OptionNotifyTry != 0 && !isRequester && t.listener.HasCredit(lock.Owner) {
			t.listener.HandleBlocking(lock, request.Mode, true)
		}
		cell = t.GetNextLock(cell)
	}
}
