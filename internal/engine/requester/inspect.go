package requester

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// Inspector is the part of the requester that describes its locks, for listings, dumps, saved sessions and checks. It changes no record.
type Inspector struct {
	*recordTable
	requester *Requester
}

// FindRequestOfLock returns the unanswered request, not withdrawn, that has been sent for a lock.
func (i *Inspector) FindRequestOfLock(lockID uint32) (id SessionID, requestID uint32, isFound bool) {
	lock := i.findLock(lockID)
	if lock == nil || !lock.has(lockHasRequest) || !i.getRequest(lock.parent).has(requestWasSent) {
		return 0, 0, false
	}
	return i.getLockBinding(lock).session, i.getDetail(i.getRequest(lock.parent).detail).id, true
}

// CheckAccounting returns an error if a counter disagrees with the records. It visits every record.
func (i *Inspector) CheckAccounting() error {
	cellCount, heldCount := len(i.requester.seals)*sealCells+len(i.requester.Delegate.delegations)*delegationCells+i.requester.Delegate.cacheCells+i.requester.Replayer.batchedCells, int64(0)
	for cell, tag := range i.Cells.All() {
		switch tag {
		case store.TagGroup:
			if group := i.Groups.Get(cell); group.Location != 0 {
				cellCount += group.CountCells()
			}
		case store.TagLock:
			lock := i.getLock(cell)
			cellCount += 1 + int(selectFlags(lock.has(lockReadsValue|lockHasValue), uint8(locktable.ValueCells)))
			if lock.isHeld() && i.getLockBinding(lock).session != internalSession {
				heldCount++
			}
		case store.TagBackup:
			cellCount += backupCells
		case store.TagLeaf:
			cellCount += arena.CountNameCells(len(i.Cells.AppendName(i.leafBuffer[:0], cell, store.TagLeaf)))
		case store.TagRequest:
			cellCount += countRequestCells(i.getRequest(cell).has(requestHasOwner))
		case store.TagBinding, store.TagOwner, store.TagRange, store.TagFailure, store.TagMember:
			cellCount++
		}
	}
	if cellCount != i.Memory.RequesterCells || heldCount != i.requester.Counters.HeldLocks {
		return fmt.Errorf("the requester has %d cells and %d held locks, but counts %d and %d",
			cellCount, heldCount, i.Memory.RequesterCells, i.requester.Counters.HeldLocks)
	}
	return nil
}

// IsUnconfirmed reports whether a master may still have a stronger mode for a lock ID than its client has.
func (i *Inspector) IsUnconfirmed(lockID uint32) bool {
	lock := i.findLock(lockID)
	return lock != nil && lock.has(lockUnconfirmed|lockReleasing) || lock != nil && lock.has(lockCombined) &&
		i.getLock(i.requester.combiner.rings.getCarrier(arena.Cell(lockID))).has(lockUnconfirmed)
}

// IsSessionEnding reports whether a master may still have a lock of a closed session.
func (i *Inspector) IsSessionEnding(id SessionID) bool {
	return !i.sessions.byID[id].isOpen && i.sessions.byID[id].bindings != 0
}
