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

type parkedState struct {
	lists    map[parkedKey]*parkedList
	byLock   map[parkedLock]*parkedRequest
	byLookup map[parkedLookup]*parkedRequest
	// waiting holds the lists to try again.
	waiting          network.WaitQueue[parkedKey]
	forSilentHolders []parkedKey
	// forPurge is woken by the end of a pass over the locks of dead nodes.
	forPurge []parkedKey
}

func newParkedState(links *network.Network) parkedState {
	return parkedState{
		lists:    make(map[parkedKey]*parkedList),
		byLock:   make(map[parkedLock]*parkedRequest),
		byLookup: make(map[parkedLookup]*parkedRequest),
		waiting:  network.NewWaitQueue[parkedKey](links),
	}
}

func (p *parkedRequest) getLock(index uint8) parkedLock {
	return parkedLock{p.owner, peer.LockAddress{Reference: p.message.Reference, LockID: p.message.Items[index].LockID}}
}

// findParkedPredecessors reports whether a request must join the list of key. A request that would be
// redirected gets the key of the requests for the seal, without which its node would only send it again.
func (m *Master) findParkedPredecessors(cell arena.Cell, message *peer.Acquire, key *parkedKey) bool {
	hasRequests := func(key parkedKey) bool { return m.parked.lists[key] != nil && m.parked.lists[key].Len() > 0 }
	sealKey := parkedKey{Reference: key.Reference, fileIndex: resource.SealFileIndex}
	if hasRequests(sealKey) && !message.HasSeal && m.isRedirected(cell, m.GetCopy(cell), message.File) {
		*key = sealKey
	}
	return hasRequests(*key)
}

// park keeps a request until its wait condition has ended and the requests before it are answered, or refuses it.
func (m *Master) park(key parkedKey, owner view.MemberID, message *peer.Acquire, cause waitCondition) {
	if !m.canPark(owner, message) {
		m.refuseUnparked(key, owner, message)
		return
	}
	m.Cells.ReserveHeap(parkedCells)
	m.Network.Acknowledge(owner)
	request := &parkedRequest{owner: owner, message: *message, key: key, parkedAt: m.Now}
	request.message.File.Leaf = slices.Clone(message.File.Leaf)
	for index := range message.ItemCount {
		m.parked.byLock[request.getLock(index)] = request
	}
	m.appendParked(request, cause)
}

func (m *Master) appendParked(request *parkedRequest, cause waitCondition) {
	key := request.key
	if cause.isSilent {
		key.silentID = m.AllocateToken()
	}
	if m.parked.lists[key] == nil {
		m.parked.lists[key] = new(parkedList)
		m.Cells.ReserveHeap(parkedListCells)
		m.awaitCondition(key, cause)
	}
	request.key, request.element = key, m.parked.lists[key].PushBack(request)
}

// canPark applies the limit of a conversion or of a new lock.
func (m *Master) canPark(owner view.MemberID, message *peer.Acquire) bool {
	if cell, _ := m.FindActiveCopy(message.Reference); m.Table.FindLock(cell, owner, message.Items[0].LockID) != 0 {
		return m.Memory.CanAllocate(parkedCells+parkedListCells, m.Memory.Rebuild)
	}
	return m.canAdmit(owner, &message.Acquisition, parkedCells+parkedListCells)
}

func (m *Master) awaitCondition(key parkedKey, cause waitCondition) {
	m.parked.lists[key].isWaiting = true
	if cause.list != nil {
		if keys := *cause.list; len(keys) > 2*len(m.parked.lists) { // withdrawn requests leave their keys behind
			*cause.list = slices.DeleteFunc(keys, func(listed parkedKey) bool { return m.parked.lists[listed] == nil })
		}
		*cause.list = append(*cause.list, key)
	} else {
		m.parked.waiting.Add(cause.member, network.Notice, key)
	}
}

// wakeParked has the lists that wait for one condition tried again.
func (m *Master) wakeParked(keys *[]parkedKey) {
	for _, key := range *keys {
		m.parked.waiting.Schedule(key)
	}
	*keys = nil
}

// refuseUnparked answers a request that there is no memory to park. It may repeat one
// that has a position in the queue, so it is decided out of turn if it can be.
func (m *Master) refuseUnparked(key parkedKey, owner view.MemberID, message *peer.Acquire) {
	cell, groupCopy := m.FindActiveCopy(message.Reference)
	if key.fileIndex != message.File.Index || m.acquire(cell, groupCopy, owner, message, nil).isPresent {
		refusal := peer.Answer{
			LockAddress: getFirstAddress(message), Outcome: peer.OutcomeRefused, Limit: peer.LimitParking,
		}
		refusal.SetMode(&message.Acquisition, message.Items[0].Mode)
		m.sendAnswer(owner, &refusal)
	}
}

// dropParked forgets the parked request for a lock, which its requester has withdrawn or sent again.
func (m *Master) dropParked(owner view.MemberID, address peer.LockAddress) {
	if len(m.parked.byLock) > 0 {
		m.removeParked(parkedLock{owner, address})
	}
}

// recordParkedLookup notes the lookup that has carried the request for address, if that request is parked.
func (m *Master) recordParkedLookup(id *peer.LookupID, address peer.LockAddress) {
	if request := m.parked.byLock[parkedLock{id.Requester, address}]; request != nil {
		request.lookupToken, m.parked.byLookup[parkedLookup{id.Requester, address.Reference}] = id.Token, request
	}
}

// dropParkedLookup forgets the request that an earlier lookup than id has carried. The requester has given up on that
// lookup, and sends the request again after the answer to id. It must not get an answer for each of the two.
func (m *Master) dropParkedLookup(id *peer.LookupID, reference peer.Reference) {
	request := m.parked.byLookup[parkedLookup{id.Requester, reference}]
	if request != nil && id.Token != peer.ProtectionToken && int32(id.Token-request.lookupToken) > 0 {
		m.removeParked(request.getLock(0))
	}
}

func (m *Master) removeParked(lock parkedLock) {
	if request := m.parked.byLock[lock]; request != nil {
		if key := (parkedLookup{request.owner, request.message.Reference}); m.parked.byLookup[key] == request {
			delete(m.parked.byLookup, key)
		}
		m.parked.lists[request.key].Remove(request.element)
		m.Cells.ReserveHeap(-parkedCells)
		if request.key.silentID != 0 {
			m.deleteParkedList(request.key)
		}
		for index := range request.message.ItemCount {
			delete(m.parked.byLock, request.getLock(index))
		}
	}
}

// shortenParkedList answers two requests for one that has arrived. A busy
// resource would otherwise refill the list as fast as ResumeParked empties it.
func (m *Master) shortenParkedList(key parkedKey) {
	requests := m.parked.lists[key]
	for count := 0; count < 2 && !requests.isWaiting; count++ {
		requests.isWaiting = m.answerFirstParked(requests).isPresent
	}
}

// answerFirstParked answers and removes a list's first request, if any, or returns its wait condition.
func (m *Master) answerFirstParked(requests *parkedList) (cause waitCondition) {
	if requests.Len() == 0 {
		return cause
	}
	request, _ := requests.Front().Value.(*parkedRequest)
	cell, groupCopy := m.findServedCopy(request.owner, request.message.Reference)
	if groupCopy != nil && m.IsAlive(request.owner) {
		cause = m.acquire(cell, groupCopy, request.owner, &request.message, request)
	}
	if !cause.isPresent {
		m.dropParked(request.owner, getFirstAddress(&request.message))
	} else if cause.isSilent && request.key.silentID == 0 && m.canAdmit(request.owner, &request.message.Acquisition, parkedListCells) {
		requests.Remove(request.element)
		m.appendParked(request, cause)
		return waitCondition{}
	}
	return cause
}

// CanResumeParked reports whether ResumeParked has work.
func (m *Master) CanResumeParked() bool { return m.parked.waiting.CanResume() }

// ResumeParked answers parked requests while the work budget lasts.
func (m *Master) ResumeParked() { m.parked.waiting.Resume(m.resumeParkedList) }

func (m *Master) resumeParkedList(key parkedKey) {
	requests := m.parked.lists[key]
	if requests == nil {
		return
	}
	if cause := m.answerFirstParked(requests); cause.isPresent {
		m.awaitCondition(key, cause)
		return
	}
	requests.isWaiting = false
	if requests.Len() > 0 {
		m.parked.waiting.Schedule(key)
	} else if key.silentID == 0 {
		m.deleteParkedList(key)
	}
}

func (m *Master) deleteParkedList(key parkedKey) {
	delete(m.parked.lists, key)
	m.Cells.ReserveHeap(-parkedListCells)
}

// listParkedCopies returns the copy of each list in a deterministic order, or zero for one that is gone.
func (m *Master) listParkedCopies() (cells []arena.Cell) {
	for key := range m.parked.lists {
		cell, _ := m.findCopy(key.Reference)
		cells = append(cells, cell)
	}
	slices.Sort(cells)
	return cells
}
