package requester

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file gives package deadlock the requester's edges of the wait-for graph.

// WaitCells is the memory that a request with an owner reserves for its WaitObserver.
const WaitCells = 12

// Owner names a thread of control. An ID of zero opts out of deadlock detection.
type Owner struct {
	Session SessionID
	ID      uint32
}

// WaitObserver is told of the requests that have an owner and a ticket.
type WaitObserver interface {
	StartWait(request arena.Cell, owner Owner, ticket uint64)
	EndWait(request arena.Cell)
	// RecordGrant notes that owner has just been granted a lock.
	RecordGrant(owner Owner)
}

// LocateWaiter returns where a request with a ticket is queued. The master is zero while the group is moving.
func (r *Requester) LocateWaiter(cell arena.Cell) (master view.MemberID, address peer.LockAddress) {
	request := r.getRequest(cell)
	detail := r.getDetail(request.detail)
	group := r.Groups.Get(r.getBinding(detail.binding).group)
	location := r.getLocationOf(group)
	if !r.isFollowing(location) || request.state != requestQueued {
		return 0, address
	}
	address = peer.LockAddress{
		Reference: getReference(group, location), LockID: uint32(detail.locks[request.grantedCount]),
	}
	return location.master, address
}

// FindHolder returns the owner of the addressed lock if that is held in mode, and a lower bound of its grant's age.
func (r *Requester) FindHolder(address peer.LockAddress, mode resource.Mode) (owner Owner, age time.Duration) {
	lock, _ := r.findAddressedLock(address)
	if lock == nil || lock.has(lockUnconfirmed) || lock.getMode() != mode {
		return Owner{}, 0
	}
	return r.getOwner(r.getBindingCell(lock)), time.Duration(r.getAgeSeconds(lock))*time.Second - time.Second
}

// FailDeadlocked fails a request as the victim of a deadlock.
func (r *Requester) FailDeadlocked(cell arena.Cell) {
	r.failRequest(cell, failure{status: wire.StatusDeadlock})
}
