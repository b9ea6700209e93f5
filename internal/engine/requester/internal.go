package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A seal and a delegation are each tied to an NL lock of internalSession on one of the group's internal resources.
// They therefore migrate, are rebuilt and end with their node as any lock does.

func newInternalRequest(id uint32, fileIndex uint16) lockRequest {
	return lockRequest{
		id:           id,
		file:         resource.File{Index: fileIndex},
		modes:        [...]resource.Mode{resource.NL, resource.NoMode, resource.NoMode},
		lockCount:    1,
		requestFlags: requestTry,
	}
}

func (r *Requester) hasInternalLocks(groupCell arena.Cell) bool {
	return r.seals[groupCell] != nil || r.Delegate.delegations[groupCell] != nil
}

// finishInternalRequest follows the grant of an internal lock, which may never be used.
func (r *Requester) finishInternalRequest(groupCell arena.Cell) {
	r.listAsIdle(groupCell)
	r.Delegate.scheduleReturn(groupCell, r.Delegate.delegations[groupCell])
}

func (r *Requester) releaseInternalLock(groupCell, cell arena.Cell) {
	lock := r.getLock(cell)
	r.dropInternalLock(groupCell, lock, failure{})
	r.releaseLock(cell, lock)
}

// dropInternalLock frees the state that belongs to an internal lock that has failed or is about to be released.
func (r *Requester) dropInternalLock(groupCell arena.Cell, lock *lockRecord, reason failure) {
	if lock.getFileIndex() == resource.DelegationFileIndex {
		r.Delegate.deleteDelegation(groupCell)
		r.listAsIdle(groupCell) // its seal may be unused too
		return
	}
	if reason.status == wire.StatusMemoryLimit {
		r.refusedSeals[groupCell] = true
	}
	delete(r.seals, groupCell)
	r.reserveHeapCells(-sealCells)
}
