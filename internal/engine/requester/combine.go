package requester

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Equal shared requests that would travel in one write are combined, so that a master's work for a hot resource grows
// with the nodes and not with their requests. The master sees one lock of internalSession, the carrier. Each of its
// members is a client's lock that has lockCombined and is known only here. The members get the carrier's ticket,
// its notifications and one each of its sequence numbers. The carrier ends with its last member.
//
// A member that is converted or downgraded first leaves, by being registered at the master as a delegated lock is.

// twinSearchLength is the number of a group's latest requests among which an equal one is sought.
const twinSearchLength = 4

// memberRecord is attached to a carrier and to each of its members. They form a ring.
type memberRecord struct {
	arena.AttachmentHeader // Data[0] counts the members that have joined a carrier
	// head is the record of the carrier.
	head  arena.Cell
	links arena.Links
}

const memberList = arena.List(unsafe.Offsetof(memberRecord{}.links))

// rings holds the memberRecords. Its arguments and results are locks.
type rings struct {
	cells       *arena.Arena
	attachments arena.Attachments
}

func (s rings) get(cell arena.Cell) *memberRecord {
	return arena.Get[memberRecord](s.cells, cell, store.TagMember)
}

func (s rings) find(lock arena.Cell) arena.Cell { return s.attachments.Find(lock, store.TagMember, 0) }

func (s rings) create(carrier arena.Cell) {
	cell := s.attachments.Attach(carrier, store.TagMember, 0)
	s.get(cell).head, s.get(cell).links = cell, arena.Links{Next: cell, Previous: cell}
}

func (s rings) isFull(carrier arena.Cell) bool {
	return s.get(s.find(carrier)).Data[0] == peer.MaxCombinedCount
}

func (s rings) add(carrier, member arena.Cell) {
	head, cell := s.find(carrier), s.attachments.Attach(member, store.TagMember, 0)
	s.get(cell).head = head
	s.get(head).Data[0]++
	memberList.InsertBefore(s.cells, head, cell)
}

func (s rings) remove(lock arena.Cell) {
	cell := s.find(lock)
	memberList.Remove(s.cells, new(cell), cell)
	s.attachments.Detach(cell)
}

func (s rings) getCarrier(member arena.Cell) (carrier arena.Cell, isOnlyMember bool) {
	record := s.get(s.find(member))
	return s.get(record.head).Parent, record.links.Next == record.links.Previous
}

// listMembers returns the members of a carrier in the order in which they joined.
func (s rings) listMembers(buffer *[peer.MaxCombinedCount]arena.Cell, carrier arena.Cell) []arena.Cell {
	head, members := s.find(carrier), buffer[:0]
	for cell := s.get(head).links.Next; cell != head; cell = s.get(cell).links.Next {
		members = append(members, s.get(cell).Parent)
	}
	return members
}

func (l *lockRecord) isCarrier(binding *bindingRecord) bool {
	return binding.session == internalSession && l.getFileIndex() < resource.MaxFileCount
}

// canCombine holds for a request whose outcome no master needs to tell apart from that of an equal one.
func (l *lockRequest) canCombine() bool {
	return l.lockCount == 1 && l.owner.ID == 0 && l.byteRange == nil && l.lockFlags&lockReadsValue == 0 &&
		resource.PR.Covers(min(l.modes[0], l.modes[1], l.modes[2]))
}

const (
	// A carrier has these flags in common with its members.
	sharedLockFlags    = lockNotify | lockNotifyTry
	sharedRequestFlags = requestTry | requestIgnoresWaiters | requestAllowsDelegation
)

// findTwin returns the lock of the group's latest request for the same file if that request is equal, or zero.
func (r *Requester) findTwin(group *store.Group, location *locationRecord, request *lockRequest) arena.Cell {
	cell := location.requests
	for range twinSearchLength {
		cell = requestList.GetLinks(r.Cells, cell).Previous
		other := r.getRequest(cell)
		detail := r.getDetail(other.detail)
		if lock := r.getLock(detail.locks[0]); lock.getFileIndex() == request.file.Index {
			isEqual := detail.locks[1] == 0 && other.modes[0] == request.modes[lock.getKind()] &&
				(other.flags^request.requestFlags)&sharedRequestFlags == 0 && (lock.flags^request.lockFlags)&sharedLockFlags == 0
			if isEqual && r.getFile(group, lock).IsEqual(request.file) {
				return detail.locks[0]
			}
			break
		}
		if cell == location.requests {
			break
		}
	}
	return 0
}

// combineRequest reports whether it has started a request as a member. The first request behind an equal
// one only holds its group back until the next write, so that further ones can join it.
func (r *Requester) combineRequest(groupCell arena.Cell, request *lockRequest) bool {
	group := r.Groups.Get(groupCell)
	location := r.getLocationOf(group)
	if location.requests == 0 || location.master == r.Self {
		return false
	}
	twin := r.findTwin(group, location, request)
	if twin == 0 || r.Memory.IsUnderPressure() { // the admission has not counted a carrier
		return false
	}
	if location.state == locationKnown && !location.has(isBlocked) {
		r.blockGroup(groupCell, location.master, network.Window)
	}
	twinLock := r.getLock(twin)
	if twinRequest := r.getRequest(twinLock.parent); twinRequest.has(requestWasSent) || twinRequest.state != requestUnsent {
		return false
	}
	if !twinLock.isCarrier(r.getLockBinding(twinLock)) || r.rings.isFull(twin) {
		twin = r.createCarrier(groupCell, *request)
		defer r.submitRequest(groupCell, r.getLock(twin).parent)
	}
	member := r.storeRequest(groupCell, request)
	member.state = requestCombined
	r.getLock(member.locks[0]).flags |= lockCombined
	r.rings.add(twin, member.locks[0])
	r.Memory.RequesterCells++
	return true
}

func (r *Requester) createCarrier(groupCell arena.Cell, request lockRequest) arena.Cell {
	request.id, request.owner = r.AllocateToken(), Owner{Session: internalSession}
	request.lockFlags &= sharedLockFlags
	request.requestFlags &= sharedRequestFlags
	carrier := r.storeRequest(groupCell, &request).locks[0]
	r.rings.create(carrier)
	r.Memory.RequesterCells++
	return carrier
}

// visitMembers calls visit for each member of a carrier. visit may delete that member, and the carrier with the last.
func (r *Requester) visitMembers(carrier arena.Cell, visit func(cell arena.Cell, lock *lockRecord)) {
	var buffer [peer.MaxCombinedCount]arena.Cell
	for _, cell := range r.rings.listMembers(&buffer, carrier) {
		visit(cell, r.getLock(cell))
	}
}

// grantMembers follows the grant of a carrier, whose request and detail are given.
func (r *Requester) grantMembers(granted *requestRecord, detail *requestDetail) {
	sequence := r.getLock(detail.locks[0]).sequence.Load()
	r.visitMembers(detail.locks[0], func(_ arena.Cell, lock *lockRecord) {
		request := r.getRequest(lock.parent)
		request.path |= granted.path | wire.PathRemote
		r.getDetail(request.detail).blockedModes = detail.blockedModes
		r.recordGrant(lock, granted.modes[0], sequence)
		if !granted.has(requestAllowsDelegation) { // else the number may be that of a delegation
			sequence++
		}
		r.Counters.RemoteGrantCount++
		r.Counters.CombinedGrantCount++
		r.completeRequest(lock.parent)
	})
}

// failMembers precedes the failure of a carrier's request.
func (r *Requester) failMembers(carrier arena.Cell, reason failure) {
	r.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		if lock.has(lockHasRequest) {
			r.detachMember(cell, lock)
			r.failRequest(lock.parent, reason)
		}
	})
}

// dissolveCarrier sends the members of a carrier that no master has as requests of their own.
func (r *Requester) dissolveCarrier(groupCell, carrier arena.Cell) {
	r.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		r.detachMember(cell, lock)
		r.submitRequest(groupCell, lock.parent)
	})
	r.endCarrier(carrier)
}

func (r *Requester) detachMember(cell arena.Cell, lock *lockRecord) {
	r.rings.remove(cell)
	r.Memory.RequesterCells--
	lock.flags &^= lockCombined | lockRegistering
}

func (r *Requester) endCarrier(cell arena.Cell) {
	if lock := r.getLock(cell); lock.has(lockHasRequest) {
		r.failRequest(lock.parent, failure{status: wire.StatusCanceled})
	} else {
		r.releaseLock(cell, lock)
	}
}

// deleteMember ends a member of which no master has a record. The last
// one stays until its carrier is gone, so that its client's confirmation covers the carrier too.
func (r *Requester) deleteMember(cell arena.Cell, lock *lockRecord) {
	lock.flags = lock.flags&^(lockUnconfirmed|lockRegistering) | lockReleasing
	if carrier, isOnlyMember := r.rings.getCarrier(cell); isOnlyMember {
		r.getLock(carrier).flags |= lock.flags & lockConfirm
		r.endCarrier(carrier)
	} else {
		r.detachMember(cell, lock)
		r.finishUpdate(cell, lock)
	}
}

// leaveCarrier follows the registration of a member.
func (r *Requester) leaveCarrier(cell arena.Cell, lock *lockRecord) {
	carrier, isOnlyMember := r.rings.getCarrier(cell)
	if r.detachMember(cell, lock); isOnlyMember {
		r.endCarrier(carrier)
	}
}

// deleteRing precedes the deletion of a carrier. It returns the member that has waited for that, or zero.
func (r *Requester) deleteRing(carrier arena.Cell) (member arena.Cell) {
	r.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		member = cell
		r.detachMember(cell, lock)
	})
	r.rings.remove(carrier)
	r.Memory.RequesterCells--
	return member
}
