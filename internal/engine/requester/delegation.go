package requester

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A node that holds a group's delegation lock grants NL, CR and PR on the delegated resources by itself; see
// master/delegation.go. Such a lock has lockDelegated until the master knows of it. It is registered when its resource
// is recalled, before it is converted, and when the group gets another master. The node returns a resource right behind
// those registrations, and the whole delegation once the master has confirmed them.
//
// Until then a server reserves the memory that the lock will take at a master, so that the cluster admits
// no more than it could with every lock registered, and its reserve stays free. The master does that for a worker.

const (
	// delegationCells is the memory that is reserved for a delegation without a resource.
	delegationCells = 11
	// The delegated resources of a node take at most 1/capPerCacheBytes of its cap.
	capPerCacheBytes = 16
	// A delegate may always have minLockLimit unregistered locks.
	minLockLimit = 9
	// A delegation ends if more than maxRecalledCount resources wait for their return.
	maxRecalledCount = 64
)

type heldDelegation struct {
	lock      arena.Cell
	resources delegation.Cache
	// recalled holds the resources that the node no longer grants, and has yet to return.
	recalled []peer.ResourceKey
	// epoch is the result of GetOwnVersion when the node asked for the delegation.
	epoch uint32
	// lockCount counts the locks with lockDelegated, and registeringCount those with lockRegistering.
	lockCount, registeringCount int
	// cacheCells is reserved for resources and recalled.
	cacheCells int
	// reservedCells is reserved for those locks. They are on at most fileLimit files of at most fileCells cells.
	reservedCells, fileLimit, fileCells int32
	refusalCount                        uint32
	periodStartedAt                     placement.ShortTick // for Cache.EndPeriod
	isEnding                            bool                // the node returns everything
	isAtLimit                           bool                // the running pass registers every lock
	isDue                               bool                // the group is in Requester.dueDelegations
	mustRetry                           bool                // the group is in Requester.refusedGroups
}

// findGrantedDelegation returns the delegation of a group if the node holds its lock, or nil.
func (r *Requester) findGrantedDelegation(groupCell arena.Cell) *heldDelegation {
	if held := r.delegations[groupCell]; held != nil && r.getLock(held.lock).isHeld() {
		return held
	}
	return nil
}

// prepareDelegationRequest returns what to ask for if the node takes up the offer in the answer to a request, or nil.
// A client that pipelines locks and keeps them would gain nothing, and would make each writer wait for a recall.
func (r *Requester) prepareDelegationRequest(chain *requestChain) *peer.DelegationRequest {
	if r.getRequestSession(chain).getRequestClass() != network.Urgent && !chain.location.has(hasSentUpdates) {
		return nil
	}
	if r.delegations[chain.binding.group] != nil || !r.canCache() || r.IsDraining || !r.HasServiceLease(r.GetOwnVersion()) {
		return nil
	}
	message := &peer.DelegationRequest{File: r.getFile(chain.group, r.getLock(chain.detail.locks[0]))}
	message.File.Leaf = slices.Clone(message.File.Leaf)
	for _, lockCell := range chain.detail.getLocks() {
		message.Kinds |= 1 << r.getLock(lockCell).getKind()
	}
	return message
}

func (r *Requester) canCache() bool {
	return !r.Memory.IsUnderPressure() && store.ToBytes(r.cacheCells) < r.CapBytes/capPerCacheBytes
}

// requestDelegation asks for the delegation lock, and then sends message.
func (r *Requester) requestDelegation(groupCell arena.Cell, message *peer.DelegationRequest) {
	request, group := newInternalRequest(r.AllocateToken(), resource.DelegationFileIndex), r.Groups.Get(groupCell)
	r.reserveHeapCells(delegationCells)
	fileLimit := cmp.Or(r.GetIndexLimit(group), peer.MaxSealLength/resource.FilterBytesPerLeaf)
	held := &heldDelegation{
		lock: r.startRequest(groupCell, &request), epoch: r.GetOwnVersion(), fileLimit: int32(fileLimit),
		periodStartedAt: placement.ToShortTick(r.Now),
	}
	r.delegations[groupCell] = held
	if location := r.getLocation(groupCell); r.isFollowing(location) && r.Network.HasCredit(location.master, network.Urgent) {
		message.LockAddress = peer.LockAddress{Reference: getReference(group, location), LockID: uint32(held.lock)}
		network.Send(r.Network, location.master, *message)
	}
}

// findAddressedDelegation returns the delegation whose lock a message names, or nil.
func (r *Requester) findAddressedDelegation(address peer.LockAddress) (arena.Cell, *heldDelegation) {
	if lock, groupCell := r.findAddressedLock(address); lock != nil && lock.isHeld() {
		if held := r.delegations[groupCell]; held != nil && held.lock == arena.Cell(address.LockID) {
			return groupCell, held
		}
	}
	return 0, nil
}

// handleDelegation may ignore resources. The master then only recalls them in vain.
func (r *Requester) handleDelegation(_ view.MemberID, message peer.Delegation) {
	_, held := r.findAddressedDelegation(message.LockAddress)
	if held == nil || held.isEnding || !r.canCache() {
		return
	}
	for file, sequences := range message.Resources.All() {
		held.resources.Add(file, sequences)
		r.Cells.AddWork(1)
	}
	r.chargeCache(held)
}

// chargeCache follows each change of a delegation's resources.
func (r *Requester) chargeCache(held *heldDelegation) {
	bytes, cellCount := held.resources.CountBytes(), 0
	for _, key := range held.recalled {
		bytes += delegation.CachedBytes + len(key)
	}
	if bytes > 0 {
		cellCount = store.CountHeapCells(bytes)
	}
	r.reserveHeapCells(cellCount - held.cacheCells)
	r.cacheCells, held.cacheCells = r.cacheCells+cellCount-held.cacheCells, cellCount
}

func (r *Requester) clearCache(held *heldDelegation) {
	held.resources, held.recalled = delegation.Cache{}, nil
	r.chargeCache(held)
}

// grantAsDelegate grants a request if the node's delegation covers all of it, and reports whether it did.
func (r *Requester) grantAsDelegate(groupCell arena.Cell, request *lockRequest) bool {
	held := r.findGrantedDelegation(groupCell)
	if held == nil || r.Memory.IsUnderPressure() || !r.CanServe() {
		return false
	}
	if !r.HasServiceLease(held.epoch) {
		if held.epoch < r.ServiceEpoch {
			r.endDelegation(groupCell) // the caller flushes the group
		}
		return false
	}
	sequences := held.resources.GetSequences(request.file)
	for kind, mode := range request.modes {
		if mode != resource.NoMode && (sequences[kind] == 0 || !resource.PR.Covers(mode)) {
			return false
		}
	}
	if held.lockCount >= minLockLimit && held.lockCount >= r.computeLockLimit(held) {
		if held.registeringCount == 0 && !held.isAtLimit {
			held.isAtLimit = true
			r.requireUpdates(groupCell, r.getLocation(groupCell))
		}
		return false
	}
	bindingCell, locks := r.prepareBinding(groupCell, request), make([]arena.Cell, 0, resource.KindCount)
	for kind, mode := range request.modes {
		if mode != resource.NoMode {
			cell, lock := r.createLock(bindingCell, request.file.Index, resource.Kind(kind), request.lockFlags|lockDelegated)
			r.recordGrant(lock, mode, sequences[kind])
			locks = append(locks, cell)
		}
	}
	held.resources.RecordGrant()
	held.fileCells = max(held.fileCells, int32(locktable.CountFileCells(request.file)))
	r.countDelegatedLocks(held, len(locks))
	r.Counters.DelegatedGrantCount += uint64(len(locks))
	r.getLocation(groupCell).usedAt = placement.ToShortTick(r.Now)
	r.deliverGrant(request.owner.Session, request.id, request.path, locks)
	return true
}

// countDelegatedLocks changes the number of unregistered locks, and their reservation.
func (r *Requester) countDelegatedLocks(held *heldDelegation, change int) {
	held.lockCount += change
	cellCount := int32(held.lockCount) + min(int32(held.lockCount), held.fileLimit)*held.fileCells
	r.Cells.Reserve(int(cellCount - held.reservedCells))
	held.reservedCells = cellCount
}

// countUnknownLockCapacity returns the number of locks that a group can take beyond those that its master has admitted.
func (r *Requester) countUnknownLockCapacity() int { return int(r.Memory.Group / 2 / store.CellCost) }

// computeLockLimit returns the node's share of the unregistered locks that the group's master can take.
func (r *Requester) computeLockLimit(held *heldDelegation) int {
	if r.IsWorker { // The master has reserved these, and the last request may add a lock of each kind.
		return delegation.ComputeWorkerLockLimit(held.resources.CountResources()) - resource.KindCount
	}
	return r.countUnknownLockCapacity() / len(r.View.Members)
}

func (r *Requester) handleRecall(sender view.MemberID, message peer.Recall) {
	groupCell, held := r.findAddressedDelegation(message.LockAddress)
	switch {
	case held == nil:
		r.Network.Acknowledge(sender) // which carries the lazy release of an evicted delegation
		return
	case len(message.Key) == 0 || held.isEnding || len(held.recalled) == maxRecalledCount:
		r.endDelegation(groupCell)
	default:
		held.resources.Remove(message.Key.Split())
		held.recalled = append(held.recalled, slices.Clone(message.Key))
		r.chargeCache(held)
		r.startReturn(groupCell, held)
	}
	r.flushGroup(groupCell)
}

// endDelegation stops all grants under a group's delegation, if it has one.
func (r *Requester) endDelegation(groupCell arena.Cell) {
	if held := r.delegations[groupCell]; held != nil && !held.isEnding {
		held.isEnding = true
		r.clearCache(held)
		r.startReturn(groupCell, held)
	}
}

// startReturn has the next flush register the locks that the delegation no longer covers.
func (r *Requester) startReturn(groupCell arena.Cell, held *heldDelegation) {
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
	return held != nil && (held.isAtLimit || held.resources.GetSequences(r.getFile(r.Groups.Get(groupCell), lock))[lock.getKind()] == 0)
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

// scheduleReturn has ReturnResources look at a delegation, which may be nil.
func (r *Requester) scheduleReturn(groupCell arena.Cell, held *heldDelegation) {
	if held != nil && !held.isDue {
		held.isDue = true
		r.dueDelegations.Push(groupCell)
	}
}

// CanReturnResources reports whether ReturnResources has work.
func (r *Requester) CanReturnResources() bool { return r.dueDelegations.Len() > 0 }

// ReturnResources answers the recalls whose registrations are confirmed, while the work budget lasts.
func (r *Requester) ReturnResources() {
	for r.CanReturnResources() && r.Cells.HasWorkBudget() {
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
		case held.isEnding:
			if held.lockCount == 0 {
				r.releaseInternalLock(groupCell, held.lock)
			}
		case r.isFollowing(location):
			address := peer.LockAddress{Reference: getReference(r.Groups.Get(groupCell), location), LockID: uint32(held.lock)}
			for _, key := range held.recalled {
				network.Send(r.Network, location.master, peer.Recalled{LockAddress: address, Key: key, RefusalCount: held.refusalCount})
			}
			held.recalled = nil
			r.chargeCache(held)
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
		held.mustRetry = true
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
		r.releasesLazily = len(held.recalled) == 0 && !held.isEnding
		r.releaseInternalLock(groupCell, held.lock)
		r.releasesLazily = false
	case r.isStale(groupCell, held) && r.claimMasterMemory(groupCell, held):
		r.endDelegation(groupCell)
		r.flushGroup(groupCell)
	case isExpired: // the end of a delegation with locks would free no memory
	default:
		r.listAsIdle(groupCell)
	}
}

// isStale reports whether a delegation, or most of its resources, have been unused for the idle timeout.
func (r *Requester) isStale(groupCell arena.Cell, held *heldDelegation) bool {
	if r.GetElapsed(r.getLocation(groupCell).usedAt) > node.IdleTimeout {
		return true
	}
	if r.GetElapsed(held.periodStartedAt) < node.IdleTimeout {
		return false
	}
	held.periodStartedAt = placement.ToShortTick(r.Now)
	return held.resources.EndPeriod() && held.lockCount <= minLockLimit
}

// claimMasterMemory reports whether the group's master stays below maxIdleReturnUsage if every member registers
// as much as this node, and then counts those bytes against it. A job's delegations become idle on all nodes together.
func (r *Requester) claimMasterMemory(groupCell arena.Cell, held *heldDelegation) bool {
	const maxIdleReturnUsage = 0.3
	master := r.getLocation(groupCell).master
	if r.Loads.GetUsage(master) > maxIdleReturnUsage {
		return false
	}
	r.Loads.AddBytes(master, store.ToBytes(int(held.reservedCells)*r.CountRequesters()))
	return true
}
