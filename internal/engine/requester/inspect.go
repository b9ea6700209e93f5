package requester

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// FindRequestOfLock returns the unanswered request, not withdrawn, that has been sent for a lock.
func (r *Requester) FindRequestOfLock(lockID uint32) (id SessionID, requestID uint32, isFound bool) {
	lock := r.findLock(lockID)
	if lock == nil || !lock.has(lockHasRequest) || !r.getRequest(lock.parent).has(requestWasSent) {
		return 0, 0, false
	}
	return r.getLockBinding(lock).session, r.getDetail(r.getRequest(lock.parent).detail).id, true
}

// CheckAccounting returns an error if a counter disagrees with the records. It visits every record.
func (r *Requester) CheckAccounting() error {
	cellCount, heldCount := len(r.seals)*sealCells+len(r.Delegate.delegations)*delegationCells+r.Delegate.cacheCells+r.Replayer.batchedCells, int64(0)
	for cell, tag := range r.Cells.All() {
		switch tag {
		case store.TagGroup:
			if group := r.Groups.Get(cell); group.Location != 0 {
				cellCount += group.CountCells()
			}
		case store.TagLock:
			lock := r.getLock(cell)
			cellCount += 1 + int(selectFlags(lock.has(lockReadsValue|lockHasValue), uint8(locktable.ValueCells)))
			if lock.isHeld() && r.getLockBinding(lock).session != internalSession {
				heldCount++
			}
		case store.TagBackup:
			cellCount += backupCells
		case store.TagLeaf:
			cellCount += arena.CountNameCells(len(r.Cells.AppendName(r.leafBuffer[:0], cell, store.TagLeaf)))
		case store.TagRequest:
			cellCount += countRequestCells(r.getRequest(cell).has(requestHasOwner))
		case store.TagBinding, store.TagOwner, store.TagRange, store.TagFailure, store.TagMember:
			cellCount++
		}
	}
	if cellCount != r.Memory.RequesterCells || heldCount != r.Counters.HeldLocks {
		return fmt.Errorf("the requester has %d cells and %d held locks, but counts %d and %d",
			cellCount, heldCount, r.Memory.RequesterCells, r.Counters.HeldLocks)
	}
	return nil
}

// IsUnconfirmed reports whether a master may still have a stronger mode for a lock ID than its client has.
func (r *Requester) IsUnconfirmed(lockID uint32) bool {
	lock := r.findLock(lockID)
	return lock != nil && lock.has(lockUnconfirmed|lockReleasing) || lock != nil && lock.has(lockCombined) &&
		r.getLock(r.combiner.rings.getCarrier(arena.Cell(lockID))).has(lockUnconfirmed)
}

// IsSessionEnding reports whether a master may still have a lock of a closed session.
func (r *Requester) IsSessionEnding(id SessionID) bool {
	return !r.sessions.byID[id].isOpen && r.sessions.byID[id].bindings != 0
}
