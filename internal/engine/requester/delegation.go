package requester

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A node that holds a group's delegation lock grants NL, CR and PR on the delegated slots by itself; see
// master/delegation.go. Such a lock has lockDelegated until the master knows of it. It is registered when its slot
// is recalled, before it is converted, and when the group gets another master. The node returns a slot right behind
// those registrations, and the whole delegation once the master has confirmed them.
//
// Until then the node reserves the memory that the lock will take at a master, so that the
// cluster admits no more than it could with every lock registered, and its reserve stays free.

const (
	// delegationCells is the memory that is reserved for a delegation.
	delegationCells = 11
	// In a fragment without a seal, whose master must notice that it is full, all members together
	// may have maxFragmentLocks unregistered locks. Each may always have minLockLimit.
	maxFragmentLocks = 4096
	minLockLimit     = 9
)

type delegation struct {
	lock          arena.Cell
	sequence      uint64
	slotSequences peer.SlotSequences
	// epoch is the result of GetOwnVersion when the node asked for the delegation.
	epoch uint32
	// The node may grant on slots. The master believes that it may have locks in reported.
	slots, reported peer.Slots
	// lockCount counts the locks with lockDelegated, and registeringCount those with lockRegistering.
	lockCount, registeringCount int
	// reservedCells is reserved for those locks. They are on at most fileLimit files of at most fileCells cells.
	reservedCells, fileLimit, fileCells int32
	refusalCount                        uint32
	isAtLimit                           bool // the running pass registers every lock
	isDue                               bool // the group is in Requester.dueDelegations
	mustRetry                           bool // the group is in Requester.refusedGroups
}

// findGrantedDelegation returns the delegation of a group if the node holds its lock, or nil.
func (r *Requester) findGrantedDelegation(groupCell arena.Cell) *delegation {
	if held := r.delegations[groupCell]; held != nil && r.getLock(held.lock).isHeld() {
		return held
	}
	return nil
}

// requestDelegation takes up a master's offer, if the node has memory to spare. A client that
// pipelines locks and keeps them would gain nothing, and would make each writer wait for a recall.
func (r *Requester) requestDelegation(groupCell arena.Cell, client *session) {
	if client.getRequestClass() != network.Urgent && !r.getLocation(groupCell).has(hasSentUpdates) {
		return
	}
	if r.delegations[groupCell] != nil || r.Memory.IsUnderPressure() || r.IsDraining ||
		!r.HasServiceLease(r.GetOwnVersion()) {
		return
	}
	request := newInternalRequest(r.AllocateToken(), resource.DelegationFileIndex)
	r.reserveHeapCells(delegationCells)
	fileLimit := cmp.Or(r.GetIndexLimit(r.Groups.Get(groupCell)), peer.MaxSealLength/resource.FilterBytesPerLeaf)
	r.delegations[groupCell] = &delegation{
		lock: r.startRequest(groupCell, &request), epoch: r.GetOwnVersion(), fileLimit: int32(fileLimit),
	}
}

func (r *Requester) handleDelegation(_ view.MemberID, message peer.Delegation) {
	if cell, groupCell := r.findAddressedRequest(message.LockAddress, requestInFlight); cell != 0 {
		held := r.delegations[groupCell]
		held.sequence, held.slots, held.reported = message.Sequence, message.Slots, message.Slots
		r.scheduleReturn(groupCell, held)
	}
}

// handleRedelegation ignores a slot for a delegation that is ending. Its release returns the slot.
func (r *Requester) handleRedelegation(_ view.MemberID, message peer.Redelegation) {
	lock, groupCell := r.findAddressedLock(message.LockAddress)
	if held := r.delegations[groupCell]; lock != nil && lock.isHeld() && held.slots != (peer.Slots{}) {
		held.slotSequences.Set(message.FileIndex, message.Kind, message.Sequence) // the master's are a superset
		held.slots.Add(message.FileIndex, message.Kind)
		held.reported.Add(message.FileIndex, message.Kind)
	}
}

// grantAsDelegate grants a request if the node's delegation covers all of it, and reports whether it did.
func (r *Requester) grantAsDelegate(groupCell arena.Cell, request *lockRequest) bool {
	held := r.findGrantedDelegation(groupCell)
	if held == nil || r.Memory.IsUnderPressure() || !r.CanServe() {
		return false
	}
	if !r.HasServiceLease(held.epoch) {
		if held.epoch < r.ServiceEpoch {
			r.restrictDelegation(groupCell, &peer.Slots{}) // the caller flushes the group
		}
		return false
	}
	if held.lockCount >= minLockLimit && held.lockCount >= r.computeLockLimit(groupCell, request.file) {
		if held.registeringCount == 0 && !held.isAtLimit {
			held.isAtLimit = true
			r.requireUpdates(groupCell, r.getLocation(groupCell))
		}
		return false
	}
	for kind, mode := range request.modes {
		isCovered := resource.PR.Covers(mode) && held.slots.Contains(request.file.Index, resource.Kind(kind))
		if mode != resource.NoMode && !isCovered {
			return false
		}
	}
	bindingCell, locks := r.prepareBinding(groupCell, request), make([]arena.Cell, 0, resource.KindCount)
	for kind, mode := range request.modes {
		if mode != resource.NoMode {
			cell, lock := r.createLock(bindingCell, request.file.Index, resource.Kind(kind), request.lockFlags|lockDelegated)
			r.recordGrant(lock, mode, cmp.Or(held.slotSequences.Get(request.file.Index, resource.Kind(kind)), held.sequence))
			locks = append(locks, cell)
		}
	}
	held.fileCells = max(held.fileCells, int32(locktable.CountFileCells(request.file)))
	r.countDelegatedLocks(held, len(locks))
	r.Counters.DelegatedGrantCount += uint64(len(locks))
	r.getLocation(groupCell).usedAt = placement.ToShortTick(r.Now)
	r.deliverGrant(request.owner.Session, request.id, request.path, locks)
	return true
}

// countDelegatedLocks changes the number of unregistered locks, and their reservation.
func (r *Requester) countDelegatedLocks(held *delegation, change int) {
	held.lockCount += change
	cellCount := int32(held.lockCount) + min(int32(held.lockCount), held.fileLimit)*held.fileCells
	r.Cells.Reserve(int(cellCount - held.reservedCells))
	held.reservedCells = cellCount
}

// countUnknownLockCapacity returns the number of locks that a group can take beyond those that its master has admitted.
func (r *Requester) countUnknownLockCapacity() int { return int(r.Memory.Group / 2 / store.CellCost) }

// computeLockLimit returns the node's share of the unregistered locks that the group's master can take.
func (r *Requester) computeLockLimit(groupCell arena.Cell, file resource.File) int {
	limit := r.countUnknownLockCapacity()
	if len(file.Leaf) > 0 && r.findGrantedSeal(groupCell) == nil {
		limit = min(limit, maxFragmentLocks)
	}
	return limit / r.CountRequesters()
}

func (r *Requester) handleRecall(sender view.MemberID, message peer.Recall) {
	if lock, groupCell := r.findAddressedLock(message.LockAddress); lock != nil && lock.isHeld() {
		r.restrictDelegation(groupCell, &message.Kept)
		r.flushGroup(groupCell)
	} else {
		r.Network.Acknowledge(sender) // which carries the lazy release of an evicted delegation
	}
}

// restrictDelegation stops the grants outside kept, and has the next flush register the locks there.
func (r *Requester) restrictDelegation(groupCell arena.Cell, kept *peer.Slots) {
	held := r.delegations[groupCell]
	if held == nil || !held.slots.Intersect(kept) {
		return
	}
	if held.lockCount > held.registeringCount {
		r.requireUpdates(groupCell, r.getLocation(groupCell))
	}
	r.scheduleReturn(groupCell, held)
}

// needsRegistration reports whether a lock is unknown to the master, and must not stay so.
func (r *Requester) needsRegistration(groupCell arena.Cell, lock *lockRecord) bool {
	if !lock.isOnlyLocal() || !lock.has(lockDelegated) {
		return false
	}
	held := r.delegations[groupCell]
	return held != nil && (held.isAtLimit || !held.slots.Contains(lock.getFileIndex(), lock.getKind()))
}

// startRegistration makes the next update of a delegated lock register it.
func (r *Requester) startRegistration(groupCell arena.Cell, lock *lockRecord) {
	lock.flags |= lockRegistering | lockDirty
	if held := r.delegations[groupCell]; held != nil && lock.has(lockDelegated) {
		held.registeringCount++
	}
}

// clearDelegated notes that a lock needs no delegation any more: a master has it, will collect it, or it has ended.
func (r *Requester) clearDelegated(lock *lockRecord) {
	if !lock.has(lockDelegated) {
		return
	}
	groupCell := r.getLockBinding(lock).group
	if held := r.delegations[groupCell]; held != nil {
		r.countDelegatedLocks(held, -1)
		if lock.has(lockRegistering) {
			held.registeringCount--
			r.scheduleReturn(groupCell, held)
		}
	}
	lock.flags &^= lockDelegated | lockRegistering
}

// scheduleReturn has ReturnSlots look at a delegation, which may be nil.
func (r *Requester) scheduleReturn(groupCell arena.Cell, held *delegation) {
	if held != nil && !held.isDue {
		held.isDue = true
		r.dueDelegations.Push(groupCell)
	}
}

// CanReturnSlots reports whether ReturnSlots has work.
func (r *Requester) CanReturnSlots() bool { return r.dueDelegations.Len() > 0 }

// ReturnSlots answers the recalls whose registrations are confirmed, while the work budget lasts.
func (r *Requester) ReturnSlots() {
	for r.CanReturnSlots() && r.Cells.HasWorkBudget() {
		groupCell := r.dueDelegations.Pop()
		held := r.delegations[groupCell]
		if held == nil {
			continue
		}
		held.isDue = false
		location := r.getLocation(groupCell)
		held.isAtLimit = held.isAtLimit && location.has(needsUpdates)
		switch {
		case !r.getLock(held.lock).isHeld(), held.mustRetry, held.lockCount > 0 && location.has(needsUpdates):
		case held.slots == peer.Slots{}:
			if held.lockCount == 0 {
				r.releaseInternalLock(groupCell, held.lock)
			}
		case held.slots != held.reported && r.isFollowing(location):
			held.reported = held.slots
			address := peer.LockAddress{
				Reference: getReference(r.Groups.Get(groupCell), location), LockID: uint32(held.lock),
			}
			recalled := peer.Recalled{LockAddress: address, Kept: held.slots, RefusalCount: held.refusalCount}
			network.Send(r.Network, location.master, recalled)
		}
	}
}

func (r *Requester) handleRegistrationRefused(sender view.MemberID, message peer.RegistrationRefused) {
	lock, groupCell := r.findAddressedLock(message.LockAddress)
	if lock == nil {
		return
	}
	if held := r.delegations[groupCell]; !lock.has(lockCombined) {
		held.refusalCount++
		held.reported, held.mustRetry = peer.AllSlots(), true
	}
	if r.refusedGroups.Len() == 0 || *r.refusedGroups.GetLast() != groupCell {
		r.refusedGroups.Push(groupCell)
	}
	if lock.flags&(lockUpdating|lockReleasing) == lockUpdating {
		lock.flags = lock.flags&^lockUpdating | lockDirty
		if lock.has(lockHasRequest) {
			r.failRequest(lock.parent, r.recordRefusal(peer.LimitAdmission, sender, 0))
		}
	}
}

// RetryRefused has the registrations and requests repeated for which a master had no memory.
func (r *Requester) RetryRefused() {
	clear(r.refusedSeals)
	clear(r.postponedGroups)
	for r.refusedGroups.Len() > 0 {
		groupCell := r.refusedGroups.Pop()
		location := r.findLocationByCell(groupCell)
		if location == nil {
			continue
		}
		if held := r.delegations[groupCell]; held != nil {
			held.mustRetry = false
		}
		r.requireUpdates(groupCell, location)
		r.blockGroup(groupCell, 0, network.Urgent)
	}
}

// evictDelegation returns a delegation that has been idle for long enough.
func (r *Requester) evictDelegation(groupCell arena.Cell, isExpired bool) {
	switch held := r.findGrantedDelegation(groupCell); {
	case held == nil:
	case isExpired && held.lockCount == 0:
		r.releasesLazily = held.slots == held.reported && held.slots != peer.Slots{}
		r.releaseInternalLock(groupCell, held.lock)
		r.releasesLazily = false
	case r.GetElapsed(r.getLocation(groupCell).usedAt) > node.IdleTimeout && r.claimMasterMemory(groupCell, held):
		r.restrictDelegation(groupCell, &peer.Slots{})
		r.flushGroup(groupCell)
	case isExpired: // the end of a delegation with locks would free no memory
	default:
		r.listAsIdle(groupCell)
	}
}

// claimMasterMemory reports whether the group's master stays below maxIdleReturnUsage if every member registers
// as much as this node, and then counts those bytes against it. A job's delegations become idle on all nodes together.
func (r *Requester) claimMasterMemory(groupCell arena.Cell, held *delegation) bool {
	const maxIdleReturnUsage = 0.3
	master := r.getLocation(groupCell).master
	if r.Loads.GetUsage(master) > maxIdleReturnUsage {
		return false
	}
	r.Loads.AddBytes(master, store.ToBytes(int(held.reservedCells)*r.CountRequesters()))
	return true
}
