package master

import (
	"container/list"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A request that cannot be decided yet is parked. It has no effect until it is taken up again, as if it
// had been delayed on its way, except that its withdrawal must not overtake it.

// The memory that a parked request, with the longest leaf, and a list of them reserve.
const (
	parkedCells     = 24
	parkedListCells = 4
)

// waitCondition is what keeps a request from being decided.
type waitCondition struct {
	isPresent bool
	// isSilent is set if the request waits for a silent node. Later requests may then pass it.
	isSilent bool
	// lacksMemory is set if the wait cannot end before the node has more memory.
	lacksMemory bool
	// isRevocation is set if the request waits for the revocation of a backup.
	isRevocation bool
	// The request waits until list is woken or, if that is nil, for member to have credit.
	member view.MemberID
	list   *[]parkedKey
}

type parkedRequest struct {
	owner    view.MemberID
	message  peer.Acquire
	key      parkedKey
	element  *list.Element
	parkedAt time.Duration
	// lookupToken is that of the lookup that has carried the request, or zero.
	lookupToken uint32
}

// parkedLookup names one requester's lookups of one copy.
type parkedLookup struct {
	owner view.MemberID
	peer.Reference
}

type parkedLock struct {
	owner view.MemberID
	peer.LockAddress
}

// parkedKey names the files whose requests stay in order.
type parkedKey struct {
	peer.Reference
	fileIndex uint16
	// silentID is zero, or is unique to one request that waits for a silent node, and so is in no order.
	silentID uint32
}

// parkedList holds *parkedRequest, and may be empty.
type parkedList struct {
	list.List
	isWaiting bool
}

// parkingHost is what ParkedRequests needs of the master.
type parkingHost interface {
	findServedCopy(sender view.MemberID, reference peer.Reference) (arena.Cell, *Copy)
	canAdmit(owner view.MemberID, acquisition *peer.Acquisition, cellCount int) bool
	acquire(cell arena.Cell, groupCopy *Copy, owner view.MemberID, message *peer.Acquire, parked *parkedRequest) waitCondition
	sendAnswer(owner view.MemberID, answer *peer.Answer)
}

// ParkedRequests is the part of a master that keeps the requests that it cannot decide yet.
type ParkedRequests struct {
	copyTable
	host  parkingHost
	seals *Seals

	lists    map[parkedKey]*parkedList
	byLock   map[parkedLock]*parkedRequest
	byLookup map[parkedLookup]*parkedRequest
	// waiting holds the lists to try again.
	waiting          network.WaitQueue[parkedKey]
	forSilentHolders []parkedKey
	// forPurge is woken by the end of a pass over the locks of dead nodes.
	forPurge []parkedKey
}

func newParkedRequests(copies copyTable, host parkingHost, seals *Seals) ParkedRequests {
	return ParkedRequests{
		copyTable: copies, host: host, seals: seals,
		lists:    make(map[parkedKey]*parkedList),
		byLock:   make(map[parkedLock]*parkedRequest),
		byLookup: make(map[parkedLookup]*parkedRequest),
		waiting:  network.NewWaitQueue[parkedKey](copies.Network),
	}
}

func (p *parkedRequest) getLock(index uint8) parkedLock {
	return parkedLock{p.owner, peer.LockAddress{Reference: p.message.Reference, LockID: p.message.Items[index].LockID}}
}

// findParkedPredecessors reports whether a request must join the list of key. A request that would be
// redirected gets the key of the requests for the seal, without which its node would only send it again.
func (p *ParkedRequests) findParkedPredecessors(cell arena.Cell, message *peer.Acquire, key *parkedKey) bool {
	hasRequests := func(key parkedKey) bool { return p.lists[key] != nil && p.lists[key].Len() > 0 }
	sealKey := parkedKey{Reference: key.Reference, fileIndex: resource.SealFileIndex}
	if hasRequests(sealKey) && !message.HasSeal && p.seals.isRedirected(cell, p.GetCopy(cell), message.File) {
		*key = sealKey
	}
	return hasRequests(*key)
}

// park keeps a request until its wait condition has ended and the requests before it are answered, or refuses it.
func (p *ParkedRequests) park(key parkedKey, owner view.MemberID, message *peer.Acquire, cause waitCondition) {
	if !p.canPark(owner, message) {
		p.refuseUnparked(key, owner, message)
		return
	}
	p.Cells.ReserveHeap(parkedCells)
	p.Network.Acknowledge(owner)
	request := &parkedRequest{owner: owner, message: *message, key: key, parkedAt: p.Now}
	request.message.File.Leaf = slices.Clone(message.File.Leaf)
	for index := range message.ItemCount {
		p.byLock[request.getLock(index)] = request
	}
	p.appendParked(request, cause)
}

func (p *ParkedRequests) appendParked(request *parkedRequest, cause waitCondition) {
	key := request.key
	if cause.isSilent {
		key.silentID = p.AllocateToken()
	}
	if p.lists[key] == nil {
		p.lists[key] = new(parkedList)
		p.Cells.ReserveHeap(parkedListCells)
		p.awaitCondition(key, cause)
	}
	request.key, request.element = key, p.lists[key].PushBack(request)
}

// canPark applies the limit of a conversion or of a new lock.
func (p *ParkedRequests) canPark(owner view.MemberID, message *peer.Acquire) bool {
	if cell, _ := p.FindActiveCopy(message.Reference); p.Table.FindLock(cell, owner, message.Items[0].LockID) != 0 {
		return p.Memory.CanAllocate(parkedCells+parkedListCells, p.Memory.Rebuild)
	}
	return p.host.canAdmit(owner, &message.Acquisition, parkedCells+parkedListCells)
}

func (p *ParkedRequests) awaitCondition(key parkedKey, cause waitCondition) {
	p.lists[key].isWaiting = true
	if cause.list != nil {
		if keys := *cause.list; len(keys) > 2*len(p.lists) { // withdrawn requests leave their keys behind
			*cause.list = slices.DeleteFunc(keys, func(listed parkedKey) bool { return p.lists[listed] == nil })
		}
		*cause.list = append(*cause.list, key)
	} else {
		p.waiting.Add(cause.member, network.Notice, key)
	}
}

// wakeParked has the lists that wait for one condition tried again.
func (p *ParkedRequests) wakeParked(keys *[]parkedKey) {
	for _, key := range *keys {
		p.waiting.Schedule(key)
	}
	*keys = nil
}

// refuseUnparked answers a request that there is no memory to park. It may repeat one
// that has a position in the queue, so it is decided out of turn if it can be.
func (p *ParkedRequests) refuseUnparked(key parkedKey, owner view.MemberID, message *peer.Acquire) {
	cell, groupCopy := p.FindActiveCopy(message.Reference)
	if key.fileIndex != message.File.Index || p.host.acquire(cell, groupCopy, owner, message, nil).isPresent {
		refusal := peer.Answer{
			LockAddress: getFirstAddress(message), Outcome: peer.OutcomeRefused, Limit: peer.LimitParking,
		}
		refusal.SetMode(&message.Acquisition, message.Items[0].Mode)
		p.host.sendAnswer(owner, &refusal)
	}
}

// dropParked forgets the parked request for a lock, which its requester has withdrawn or sent again.
func (p *ParkedRequests) dropParked(owner view.MemberID, address peer.LockAddress) {
	if len(p.byLock) > 0 {
		p.removeParked(parkedLock{owner, address})
	}
}

// recordParkedLookup notes the lookup that has carried the request for address, if that request is parked.
func (p *ParkedRequests) recordParkedLookup(id *peer.LookupID, address peer.LockAddress) {
	if request := p.byLock[parkedLock{id.Requester, address}]; request != nil {
		request.lookupToken, p.byLookup[parkedLookup{id.Requester, address.Reference}] = id.Token, request
	}
}

// dropParkedLookup forgets the request that an earlier lookup than id has carried. The requester has given up on that
// lookup, and sends the request again after the answer to id. It must not get an answer for each of the two.
func (p *ParkedRequests) dropParkedLookup(id *peer.LookupID, reference peer.Reference) {
	request := p.byLookup[parkedLookup{id.Requester, reference}]
	if request != nil && id.Token != peer.ProtectionToken && int32(id.Token-request.lookupToken) > 0 {
		p.removeParked(request.getLock(0))
	}
}

func (p *ParkedRequests) removeParked(lock parkedLock) {
	if request := p.byLock[lock]; request != nil {
		if key := (parkedLookup{request.owner, request.message.Reference}); p.byLookup[key] == request {
			delete(p.byLookup, key)
		}
		p.lists[request.key].Remove(request.element)
		p.Cells.ReserveHeap(-parkedCells)
		if request.key.silentID != 0 {
			p.deleteParkedList(request.key)
		}
		for index := range request.message.ItemCount {
			delete(p.byLock, request.getLock(index))
		}
	}
}

// shortenParkedList answers two requests for one that has arrived. A busy
// resource would otherwise refill the list as fast as ResumeParked empties it.
func (p *ParkedRequests) shortenParkedList(key parkedKey) {
	requests := p.lists[key]
	for count := 0; count < 2 && !requests.isWaiting; count++ {
		requests.isWaiting = p.answerFirstParked(requests).isPresent
	}
}

// answerFirstParked answers and removes a list's first request, if any, or returns its wait condition.
func (p *ParkedRequests) answerFirstParked(requests *parkedList) (cause waitCondition) {
	if requests.Len() == 0 {
		return cause
	}
	request, _ := requests.Front().Value.(*parkedRequest)
	cell, groupCopy := p.host.findServedCopy(request.owner, request.message.Reference)
	if groupCopy != nil && p.IsAlive(request.owner) {
		cause = p.host.acquire(cell, groupCopy, request.owner, &request.message, request)
	}
	if !cause.isPresent {
		p.dropParked(request.owner, getFirstAddress(&request.message))
	} else if cause.isSilent && request.key.silentID == 0 && p.host.canAdmit(request.owner, &request.message.Acquisition, parkedListCells) {
		requests.Remove(request.element)
		p.appendParked(request, cause)
		return waitCondition{}
	}
	return cause
}

// CanResumeParked reports whether ResumeParked has work.
func (p *ParkedRequests) CanResumeParked() bool { return p.waiting.CanResume() }

// ResumeParked answers parked requests while the work budget lasts.
func (p *ParkedRequests) ResumeParked() { p.waiting.Resume(p.resumeParkedList) }

func (p *ParkedRequests) resumeParkedList(key parkedKey) {
	requests := p.lists[key]
	if requests == nil {
		return
	}
	if cause := p.answerFirstParked(requests); cause.isPresent {
		p.awaitCondition(key, cause)
		return
	}
	requests.isWaiting = false
	if requests.Len() > 0 {
		p.waiting.Schedule(key)
	} else if key.silentID == 0 {
		p.deleteParkedList(key)
	}
}

func (p *ParkedRequests) deleteParkedList(key parkedKey) {
	delete(p.lists, key)
	p.Cells.ReserveHeap(-parkedListCells)
}

// listParkedCopies returns the copy of each list in a deterministic order, or zero for one that is gone.
func (p *ParkedRequests) listParkedCopies() (cells []arena.Cell) {
	for key := range p.lists {
		cell, _ := p.findCopy(key.Reference)
		cells = append(cells, cell)
	}
	slices.Sort(cells)
	return cells
}
