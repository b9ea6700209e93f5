package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func countRequestCells(hasOwner bool) int {
	const recordCells = 2
	if hasOwner {
		return recordCells + WaitCells
	}
	return recordCells
}

func hashRequest(id SessionID, requestID uint32) uint32 {
	return arena.HashPair(uint32(id), requestID>>4) + requestID&15
}

func (r *recordTable) hashRequestRecord(detailCell arena.Cell) uint32 {
	detail := r.getDetail(detailCell)
	return hashRequest(r.getBinding(detail.binding).session, detail.id)
}

// findRequest returns the request with the given ID that has not failed, or zero.
func (r *recordTable) findRequest(id SessionID, requestID uint32) arena.Cell {
	for cell := r.requests.GetFirst(hashRequest(id, requestID)); cell != 0; cell = r.requests.GetNext(cell) {
		if detail := r.getDetail(cell); detail.id == requestID && r.getBinding(detail.binding).session == id {
			return r.getLock(detail.locks[0]).parent
		}
	}
	return 0
}

// newRequest joins the records of a request that is being built.
type newRequest struct {
	cell arena.Cell
	*requestRecord
	*requestDetail
}

// requestChain holds the records from a request up to its location, so that a message's handler looks each up once.
type requestChain struct {
	cell     arena.Cell
	request  *requestRecord
	detail   *requestDetail
	binding  *bindingRecord
	group    *store.Group
	location *locationRecord
}

// loadChain fills chain for the request in cell, and returns it.
func (r *recordTable) loadChain(chain *requestChain, cell arena.Cell) *requestChain {
	request := r.getRequest(cell)
	detail := r.getDetail(request.detail)
	binding := r.getBinding(detail.binding)
	group := r.Groups.Get(binding.group)
	*chain = requestChain{cell, request, detail, binding, group, r.getLocationOf(group)}
	return chain
}

// createRequest allocates a request. The caller adds its locks.
func (r *Requester) createRequest(bindingCell arena.Cell, id uint32, flags requestFlags) newRequest {
	cell, request := arena.Create[requestRecord](r.Cells, store.TagRequest)
	detailCell, detail := arena.Create[requestDetail](r.Cells, store.TagRequestDetail)
	r.Memory.RequesterCells += countRequestCells(false)
	request.flags, request.detail, detail.id, detail.binding = flags, detailCell, id, bindingCell
	binding := r.getBinding(bindingCell)
	if binding.hasOwner {
		request.flags |= requestHasOwner
		r.reserveHeapCells(WaitCells)
	}
	r.sessions.byID[binding.session].requestCount++
	r.requests.Insert(hashRequest(binding.session, id), detailCell)
	return newRequest{cell, request, detail}
}

func (n newRequest) addLock(index int, lockCell arena.Cell, lock *lockRecord, mode resource.Mode) {
	n.locks[index], n.modes[index] = lockCell, mode
	lock.parent = n.cell
	lock.flags |= lockHasRequest
}

// submitRequest puts a request at the end of its group's list and sends it if it can.
func (r *Requester) submitRequest(groupCell, cell arena.Cell) {
	chain := r.loadChain(new(requestChain), cell)
	request, location := chain.request, chain.location
	request.state = requestUnsent
	location.usedAt = placement.ToShortTick(r.Now)
	requestList.PushBack(r.Cells, &location.requests, cell)
	if location.state != locationKnown {
		request.path |= wire.PathFirstUse
	} else if location.getFirstUnsent() == 0 {
		if !location.has(isBlocked|needsPass) && r.Network.IsInService(location.master) && r.sendRequest(chain) {
			return
		}
		location.setFirstUnsent(cell)
	}
	r.flushGroup(groupCell)
}

func (r *Requester) unlistRequest(location *locationRecord, cell arena.Cell) {
	if location.getFirstUnsent() == cell {
		location.setFirstUnsent(requestList.GetNext(r.Cells, location.requests, cell))
	}
	requestList.Remove(r.Cells, &location.requests, cell)
}

// resubmitRequest sends the rest of a request of which the master has kept nothing but the granted locks.
func (r *Requester) resubmitRequest(groupCell, cell arena.Cell) {
	r.getRequest(cell).flags &^= requestWasSent
	r.unlistRequest(r.getLocation(groupCell), cell)
	r.submitRequest(groupCell, cell)
}

// postponeRequest has a request with a ticket repeated later. A new master has granted
// it, but lacks the memory to wait for its delegates before it gives the grant a number.
func (r *Requester) postponeRequest(groupCell, cell arena.Cell) {
	r.getLocation(groupCell).flags |= isBlocked
	r.postponedGroups[groupCell] = true
	r.refusedGroups.Push(groupCell)
	r.unlistRequest(r.getLocation(groupCell), cell)
	r.submitRequest(groupCell, cell)
}

// deleteRequest frees a request and copies its second record to detail. The binding becomes its locks' parent.
func (r *Requester) deleteRequest(cell arena.Cell, detail *requestDetail) {
	deleted := r.loadChain(new(requestChain), cell)
	*detail = *deleted.detail
	r.freeRequest(deleted)
}

func (r *Requester) freeRequest(chain *requestChain) {
	if r.clearTicket(chain.cell, chain.request); !r.Replayer.table.IsEmpty() {
		r.Replayer.deleteReplay(chain)
	}
	if chain.request.state < requestDeferred {
		r.unlistRequest(chain.location, chain.cell)
	}
	if chain.request.has(requestHasOwner) {
		r.reserveHeapCells(-WaitCells)
	}
	for _, lockCell := range chain.detail.getLocks() {
		lock := r.getLock(lockCell)
		lock.parent = chain.detail.binding
		lock.flags &^= lockHasRequest
	}
	r.sessions.byID[chain.binding.session].requestCount--
	r.requests.Remove(hashRequest(chain.binding.session, chain.detail.id), chain.request.detail)
	r.freeCell(chain.request.detail)
	r.freeCell(chain.cell)
}

// completeRequest gives the client the locks of a request that is granted in full.
func (r *Requester) completeRequest(chain *requestChain) {
	request, detail := *chain.request, *chain.detail
	r.freeRequest(chain)
	id, locks := chain.binding.session, detail.getLocks()
	r.deliverGrant(id, detail.id, request.path, locks)
	if id == internalSession && r.getLock(locks[0]).isCarrier(chain.binding) {
		r.combiner.grantMembers(&request, &detail)
		return
	}
	if id == internalSession {
		r.finishInternalRequest(chain.binding.group)
	}
	if first := r.getLock(locks[0]); first.getMode() != request.modes[0] && first.getMode() != request.modes[keptModeIndex] {
		first.setMode(request.modes[0]) // a conversion between PR and CW has been granted as PW
		r.markDirty(locks[0], first)
	}
	for index, mode := range detail.blockedModes[:len(locks)] {
		if mode != resource.NL {
			r.event = wire.Event{Type: wire.EventBlocking, Handle: uint32(locks[index]), Mode: mode}
			r.deliver(id)
		}
	}
}

func (r *Requester) deliverGrant(id SessionID, requestID uint32, path wire.Path, locks []arena.Cell) {
	r.event = wire.Event{Type: wire.EventGranted, ID: requestID, Path: path, GrantCount: uint8(len(locks))}
	for index, cell := range locks {
		lock := r.getLock(cell)
		if !lock.has(lockHasHandle) && id != internalSession {
			r.Counters.HeldLocks++
		}
		lock.flags |= lockHasHandle
		grant := &r.event.Grants[index]
		grant.Handle, grant.Sequence = uint32(cell), lock.sequence.Load()
		if lock.has(lockHasValue) {
			grant.Value = r.loadValueCopy(cell, lock, index)
		}
	}
	r.deliver(id)
}
