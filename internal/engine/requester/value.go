package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A lock that reads the value block has reserved the memory for its copy. Any other PW or EX lock needs
// a copy only while the value that it has stored is in flight, and such a request waits for memory.

// spareValueCount is the number of values that may be in flight even on a full node.
const spareValueCount = 16

// reservePerValueBytes gives the share of the memory reserve that further ones may take.
const reservePerValueBytes = 4

const _ = uint(node.SpareCells - spareValueCount*locktable.ValueCells)

// CanHandle reports whether HandleRequest may be called for request now. If not,
// the caller keeps it, with the session's later requests, and asks again after the next step.
func (r *Requester) CanHandle(request *wire.Request) bool {
	if len(r.Network.Replaced) > 0 && r.Replayer.isHeldBack(request) {
		return false
	}
	if request.Value == nil || r.unreservedValueCount < spareValueCount {
		return true
	}
	lock := r.findLock(request.Handle)
	return lock == nil || lock.has(lockReadsValue|lockHasValue) ||
		r.Memory.CanAllocate(locktable.ValueCells, r.Memory.Admission+(r.Memory.Rebuild-r.Memory.Admission)/reservePerValueBytes)
}

// storeValueCopy replaces the lock's copy of the value block, or deletes it if value is nil.
func (r *Requester) storeValueCopy(cell arena.Cell, lock *lockRecord, value *resource.Value) {
	if lock.has(lockHasValue) {
		r.attachments.DeleteBlob(cell, store.TagValueCopy, 0)
		r.countValueCopy(lock, -1)
		r.Protector.dropProtection(lock)
		r.UnsentStores.deleteUnsentStore(lock)
		lock.flags &^= lockHasValue
	}
	if value != nil {
		r.attachments.StoreBlob(cell, store.TagValueCopy, 0, value)
		r.countValueCopy(lock, 1)
		lock.flags |= lockHasValue
	}
}

func (r *Requester) countValueCopy(lock *lockRecord, change int) {
	r.Memory.RequesterCells += change * locktable.ValueCells
	if lock.has(lockReadsValue) {
		r.reserveCells(-change * locktable.ValueCells)
	} else {
		r.unreservedValueCount += change
	}
}

// loadValueCopy returns the lock's copy of the value block in r.values[index], or nil.
func (r *recordTable) loadValueCopy(cell arena.Cell, lock *lockRecord, index int) *resource.Value {
	if !lock.has(lockHasValue) {
		return nil
	}
	r.attachments.LoadBlob(&r.values[index], cell, store.TagValueCopy, 0)
	return &r.values[index]
}

func (r *Requester) handleValue(_ view.MemberID, message peer.Value) {
	const expected = lockHasRequest | lockReadsValue
	if lock, _ := r.findAddressedLock(message.LockAddress); lock != nil &&
		lock.flags&(expected|lockUnconfirmed) == expected {
		r.storeValueCopy(arena.Cell(message.LockID), lock, message.Value)
	}
}
