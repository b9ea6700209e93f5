package requester

import (
	"iter"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Equal shared requests that would travel in one write are combined, so that a master's work for a hot resource grows
// with the nodes and not with their requests. The master sees one lock of internalSession, the carrier. Each of its
// members is a client's lock that has lockCombined and is known only here. The members get the carrier's ticket,
// its notifications and one each of its sequence numbers. The carrier has the strongest mode of its members, and ends with the last.
//
// A member that is converted first leaves, by being registered at the master as a delegated lock is.

// twinSearchLength is the number of a group's latest requests among which an equal one is sought.
const twinSearchLength = 4

// memberRecord is attached to a carrier and to each of its members. They form a ring.
type memberRecord struct {
	arena.AttachmentHeader // Data[0] counts the members that have joined a carrier, or that did before a member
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

func (s rings) getJoinCount(lock arena.Cell) uint8 { return s.get(s.find(lock)).Data[0] }

func (s rings) isFull(carrier arena.Cell) bool {
	return s.getJoinCount(carrier) == peer.MaxCombinedCount
}

func (s rings) add(carrier, member arena.Cell) {
	head, cell := s.find(carrier), s.attachments.Attach(member, store.TagMember, 0)
	s.get(cell).head, s.get(cell).Data[0] = head, s.get(head).Data[0]
	s.get(head).Data[0]++
	memberList.InsertBefore(s.cells, head, cell)
}

func (s rings) remove(lock arena.Cell) {
	cell := s.find(lock)
	memberList.Remove(s.cells, new(cell), cell)
	s.attachments.Detach(cell)
}

func (s rings) getCarrier(member arena.Cell) arena.Cell {
	return s.get(s.get(s.find(member)).head).Parent
}

// eachMember yields the members of a carrier in the order in which they joined. The loop may remove the current one.
func (s rings) eachMember(carrier arena.Cell) iter.Seq[arena.Cell] {
	return func(yield func(arena.Cell) bool) {
		head := s.find(carrier)
		for cell := s.get(head).links.Next; cell != head; {
			record := *s.get(cell)
			if cell = record.links.Next; !yield(record.Parent) {
				return
			}
		}
	}
}

// combiner is the part of a requester that keeps the carriers and their members.
type combiner struct {
	*node.Node
	requester *Requester

	rings         rings
	formerMembers formerMemberLog
	// memberCount counts the locks with lockCombined.
	memberCount int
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
func (c *combiner) findTwin(group *store.Group, location *locationRecord, request *lockRequest) arena.Cell {
	cell := location.requests
	for range twinSearchLength {
		cell = requestList.GetLinks(c.Cells, cell).Previous
		other := c.requester.getRequest(cell)
		detail := c.requester.getDetail(other.detail)
		if lock := c.requester.getLock(detail.locks[0]); lock.getFileIndex() == request.file.Index {
			isEqual := detail.locks[1] == 0 && other.modes[0] == request.modes[lock.getKind()] &&
				(other.flags^request.requestFlags)&sharedRequestFlags == 0 && (lock.flags^request.lockFlags)&sharedLockFlags == 0
			if isEqual && c.requester.getFile(group, lock).IsEqual(request.file) {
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
func (c *combiner) combineRequest(groupCell arena.Cell, request *lockRequest) bool {
	group := c.Groups.Get(groupCell)
	location := c.requester.getLocationOf(group)
	if location.requests == 0 || location.master == c.Self {
		return false
	}
	twin := c.findTwin(group, location, request)
	if twin == 0 || c.memberCount >= c.computeMemberLimit() || c.Memory.IsUnderPressure() { // the admission has not counted a carrier
		return false
	}
	if location.state == locationKnown && !location.has(isBlocked) {
		c.requester.blockGroup(groupCell, location.master, network.Window)
	}
	twinLock := c.requester.getLock(twin)
	if twinRequest := c.requester.getRequest(twinLock.parent); twinRequest.has(requestWasSent) || twinRequest.state != requestUnsent {
		return false
	}
	if !twinLock.isCarrier(c.requester.getLockBinding(twinLock)) || c.rings.isFull(twin) {
		twin = c.createCarrier(groupCell, *request)
		defer c.requester.submitRequest(groupCell, c.requester.getLock(twin).parent)
	}
	member := c.requester.storeRequest(groupCell, request)
	member.state = requestCombined
	c.requester.getLock(member.locks[0]).flags |= lockCombined
	c.rings.add(twin, member.locks[0])
	c.memberCount++
	c.Memory.RequesterCells++
	return true
}

// computeMemberLimit bounds the members, since a replay makes each a lock at its master, which has admitted only the carrier.
func (c *combiner) computeMemberLimit() int {
	return max(c.requester.countUnknownLockCapacity()/c.CountRequesters(), peer.MaxCombinedCount)
}

func (c *combiner) createCarrier(groupCell arena.Cell, request lockRequest) arena.Cell {
	request.id, request.owner = c.AllocateToken(), Owner{Session: internalSession}
	request.lockFlags &= sharedLockFlags
	request.requestFlags &= sharedRequestFlags
	carrier := c.requester.storeRequest(groupCell, &request).locks[0]
	c.rings.create(carrier)
	c.Memory.RequesterCells++
	return carrier
}

// visitMembers calls visit for each member of a carrier. visit may delete that member.
func (c *combiner) visitMembers(carrier arena.Cell, visit func(cell arena.Cell, lock *lockRecord)) {
	for cell := range c.rings.eachMember(carrier) {
		visit(cell, c.requester.getLock(cell))
	}
}

// grantMembers follows the grant of a carrier, whose request and detail are given.
func (c *combiner) grantMembers(granted *requestRecord, detail *requestDetail) {
	sequence := c.requester.getLock(detail.locks[0]).sequence.Load()
	c.visitMembers(detail.locks[0], func(_ arena.Cell, lock *lockRecord) {
		request := c.requester.getRequest(lock.parent)
		request.path |= granted.path | wire.PathRemote
		c.requester.getDetail(request.detail).blockedModes = detail.blockedModes
		c.requester.recordGrant(lock, granted.modes[0], sequence)
		if !granted.has(requestAllowsDelegation) { // else the number may be that of a delegation
			sequence++
		}
		c.requester.Counters.RemoteGrantCount++
		c.requester.Counters.CombinedGrantCount++
		c.requester.completeRequest(c.requester.loadChain(new(requestChain), lock.parent))
	})
}

// failMembers precedes the failure of a carrier's request.
func (c *combiner) failMembers(carrier arena.Cell, reason failure) {
	c.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		if lock.has(lockHasRequest) {
			c.detachMember(cell, lock)
			c.requester.failRequest(lock.parent, reason)
		}
	})
}

// dissolveCarrier sends the members of a carrier that no master has as requests of their own.
func (c *combiner) dissolveCarrier(groupCell, carrier arena.Cell) {
	c.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		c.detachMember(cell, lock)
		c.requester.submitRequest(groupCell, lock.parent)
	})
	c.updateCarrier(carrier)
}

func (c *combiner) detachMember(cell arena.Cell, lock *lockRecord) {
	c.rings.remove(cell)
	c.memberCount--
	c.Memory.RequesterCells--
	lock.flags &^= lockCombined | lockRegistering
}

// updateCarrier downgrades a carrier to what its members need, or ends it. It reports whether it did either.
func (c *combiner) updateCarrier(cell arena.Cell) bool {
	carrier, needed := c.requester.getLock(cell), resource.NoMode
	for memberCell := range c.rings.eachMember(cell) {
		switch member := c.requester.getLock(memberCell); {
		case member.has(lockReleasing):
		case member.getMode() == carrier.getMode():
			return false
		case needed == resource.NoMode || member.getMode().Covers(needed):
			needed = member.getMode()
		}
	}
	switch {
	case carrier.has(lockReleasing):
		return false
	case carrier.has(lockHasRequest):
		c.requester.failRequest(carrier.parent, failure{status: wire.StatusCanceled})
	case needed == resource.NoMode:
		c.visitMembers(cell, func(_ arena.Cell, member *lockRecord) {
			carrier.flags |= selectFlags(member.has(lockConfirm|lockHasFailure), lockConfirm)
		})
		c.requester.releaseLock(cell, carrier)
	default:
		carrier.setMode(needed)
		c.requester.markDirty(cell, carrier)
	}
	return true
}

// finishMemberUpdate is finishUpdate for a member of which no master has a record. Its
// client's confirmation waits for that of any change that it has caused to the carrier.
func (c *combiner) finishMemberUpdate(cell arena.Cell, lock *lockRecord) {
	if lock.flags&(lockRegistering|lockReleasing) == lockRegistering { // the group is unmastered
		c.leaveCarrier(cell, lock)
		c.requester.confirmUpdate(cell, lock)
		return
	}
	lock.flags &^= lockUnconfirmed | lockRegistering
	c.requester.Inquirer.inquireIfDemoted(c.requester.getLockBinding(lock).group)
	if carrier := c.rings.getCarrier(cell); !c.updateCarrier(carrier) && !c.requester.getLock(carrier).has(lockUnconfirmed) {
		c.requester.confirmUpdate(cell, lock)
	}
}

// confirmMembers follows the confirmation of a carrier's downgrade or release.
func (c *combiner) confirmMembers(carrier arena.Cell) {
	c.visitMembers(carrier, func(cell arena.Cell, lock *lockRecord) {
		if lock.has(lockConfirm|lockReleasing) && !lock.has(lockRegistering) {
			c.requester.confirmUpdate(cell, lock)
		}
	})
}

// leaveCarrier follows the registration of a member.
func (c *combiner) leaveCarrier(cell arena.Cell, lock *lockRecord) {
	carrier := c.rings.getCarrier(cell)
	c.recordFormerMember(carrier, cell, lock)
	c.detachMember(cell, lock)
	c.updateCarrier(carrier)
}

// deleteRing precedes the deletion of a carrier. A member whose own release is unconfirmed outlasts it.
func (c *combiner) deleteRing(carrier arena.Cell) {
	c.confirmMembers(carrier)
	c.visitMembers(carrier, c.detachMember)
	c.rings.remove(carrier)
	c.Memory.RequesterCells--
}
