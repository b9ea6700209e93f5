package requester

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A pass visits all locks of a group, in as many steps as that takes. The group sends no request meanwhile.
//
//	needsReset    marks what an earlier master has not answered as unsent
//	needsRefusal  refuses the requests without a ticket, since no master can take them for now
//	needsUpdates  sends the downgrades and releases that had no master or no credit, and registrations

// passCost is the memory that an unfinished pass is charged.
const passCost = 128

type pass struct {
	kind   locationFlags
	cursor arena.Cursor
	// isRepeated is set if a lock before the cursor may need another visit.
	isRepeated bool
}

// runPasses makes the passes that a group needs, and reports whether it has finished. If not, the group is blocked
// or awaits a protection.
func (r *Requester) runPasses(groupCell arena.Cell, location *locationRecord) bool {
	for location.has(needsReset|needsRefusal) || location.has(needsUpdates) && location.state == locationKnown {
		if !location.has(needsReset|needsRefusal) && (r.Protector.requestProtection(groupCell, location) || r.UnsentStores.awaitsSuspect(groupCell, location)) {
			return false
		}
		kind, cell, isRepeated := r.takePass(groupCell)
		if kind == 0 {
			kind, cell = location.flags&-location.flags, r.getFirstLock(location.bindings) // the lowest flag
			if kind == needsUpdates && r.blockWithoutCredit(groupCell, location.master, network.Urgent) {
				return false // without the memory of a paused pass
			}
		}
		location.flags |= isBlocked // so that a visit does not flush the group
		cell = r.visitLocks(&r.inGroup, cell, func(cell arena.Cell, lock *lockRecord) bool {
			return r.visitInPass(kind, groupCell, cell, lock)
		})
		location.flags &^= isBlocked
		if cell != 0 {
			r.pausePass(groupCell, &pass{kind: kind, isRepeated: isRepeated}, cell)
			return false
		}
		if !isRepeated {
			location.flags &^= kind
			r.Delegate.scheduleReturn(groupCell, r.Delegate.delegations[groupCell])
		}
	}
	return true
}

func (r *Requester) pausePass(groupCell arena.Cell, paused *pass, next arena.Cell) {
	r.passes[groupCell] = paused
	r.inGroup.Set(&paused.cursor, next)
	*r.Memory.HeapBytes += passCost
	r.blockGroup(groupCell, selectFlags(paused.kind == needsUpdates, r.getLocation(groupCell).master), network.Urgent)
}

// takePass removes a group's unfinished pass and returns its state, or zeros.
func (r *Requester) takePass(groupCell arena.Cell) (kind locationFlags, next arena.Cell, isRepeated bool) {
	paused := r.passes[groupCell]
	if paused == nil {
		return 0, 0, false
	}
	delete(r.passes, groupCell)
	*r.Memory.HeapBytes -= passCost
	return paused.kind, r.inGroup.Take(&paused.cursor), paused.isRepeated
}

// requireUpdates calls for a pass that starts after now.
func (r *Requester) requireUpdates(groupCell arena.Cell, location *locationRecord) {
	location.flags |= needsUpdates
	if paused := r.passes[groupCell]; paused != nil && paused.kind == needsUpdates {
		paused.isRepeated = true
	}
}

// cancelRefusal ends a refusal pass, since the group has a later generation.
func (r *Requester) cancelRefusal(groupCell arena.Cell, location *locationRecord) {
	if !location.has(needsRefusal) {
		return
	}
	if !location.has(needsReset) {
		r.takePass(groupCell)
	}
	location.flags = location.flags&^needsRefusal | needsUpdates
}

// visitInPass reports false if the lock must wait for credit.
func (r *Requester) visitInPass(kind locationFlags, groupCell, cell arena.Cell, lock *lockRecord) bool {
	location := r.getLocation(groupCell)
	if r.Delegate.needsRegistration(groupCell, lock) {
		r.startRegistration(groupCell, lock)
	}
	switch {
	case kind == needsReset:
		if lock.has(lockUnconfirmed) {
			lock.flags = lock.flags&^lockUpdating | lockDirty
			location.flags |= needsUpdates
		} else if lock.has(lockHasRequest) && r.getRequest(lock.parent).state < requestDeferred {
			r.getRequest(lock.parent).state = requestUnsent
		}
	case kind == needsRefusal:
		r.refuseUnticketed(groupCell, cell, lock)
	case lock.flags&lockUnconfirmed == lockDirty:
		if !r.Network.HasCredit(location.master, network.Urgent) {
			return false
		}
		r.sendUpdate(r.Groups.Get(groupCell), location, cell, lock)
	}
	return true
}

// refuseUnticketed also completes the releases and downgrades of an unmastered
// group: no master has a copy of it, and a rebuild starts from these records.
func (r *Requester) refuseUnticketed(groupCell, cell arena.Cell, lock *lockRecord) {
	hasNoCopy := r.getLocation(groupCell).has(isUnmastered)
	r.UnsentStores.deleteUnsentStore(lock) // a release must free the memory that the group or its shard lacks
	if lock.has(lockHasRequest) {
		if request := r.getRequest(lock.parent); request.ticket.Load() == 0 && request.state != requestDeferred &&
			!r.Replayer.isReplay(lock.parent) {
			limit := cmp.Or(selectFlags(hasNoCopy, peer.LimitCluster), peer.LimitDirectory)
			directory := r.GetDirectory(r.Groups.Get(groupCell).Hash)
			reason := r.recordRefusal(limit, directory, 0)
			reason.retryMilliseconds += uint16(backoffDelays[unmasteredLevel].Milliseconds())
			r.failRequest(lock.parent, reason)
		}
	}
	if r.findLock(uint32(cell)) == nil {
		return
	}
	if hasNoCopy && lock.has(lockDirty) {
		r.finishUpdate(cell, lock)
	} else if lock.flags&(lockHasFailure|lockHasHandle) == lockHasFailure {
		r.reportFailureOnce(r.getFailure(lock.parent)) // nobody may be able to confirm the withdrawal for a long time
	}
}
