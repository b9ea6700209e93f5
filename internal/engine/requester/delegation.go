package requester

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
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
	isDue                               bool                // the group is in Delegate.dueGroups
	mustRetry                           bool                // the group is in Requester.refusedGroups
}

// Delegate is the part of a requester that holds delegations and grants locks under them.
type Delegate struct {
	*node.Node
	requester *Requester

	delegations map[arena.Cell]*heldDelegation // by group
	// dueGroups holds the groups that may have resources to return.
	dueGroups container.Queue[arena.Cell]
	// cacheCells is the sum over the delegations.
	cacheCells int
	// releasesLazily is set during a release for which nobody can be waiting.
	releasesLazily bool
}

func newDelegate(owner *Requester) Delegate {
	return Delegate{
		Node: owner.Node, requester: owner,
		delegations: make(map[arena.Cell]*heldDelegation), dueGroups: container.NewQueue[arena.Cell](owner.Memory.HeapBytes),
	}
}

// findGrantedDelegation returns the delegation of a group if the node holds its lock, or nil.
func (d *Delegate) findGrantedDelegation(groupCell arena.Cell) *heldDelegation {
	if held := d.delegations[groupCell]; held != nil && d.requester.getLock(held.lock).isHeld() {
		return held
	}
	return nil
}

// prepareDelegationRequest returns what to ask for if the node takes up the offer in the answer to a request, or nil.
// A client that pipelines locks and keeps them would gain nothing, and would make each writer wait for a recall.
func (d *Delegate) prepareDelegationRequest(chain *requestChain) *peer.DelegationRequest {
	if d.requester.getRequestSession(chain).getRequestClass() != network.Urgent && !chain.location.has(hasSentUpdates) {
		return nil
	}
	if d.delegations[chain.binding.group] != nil || !d.canCache() || d.IsDraining || !d.HasServiceLease(d.GetOwnVersion()) {
		return nil
	}
	message := &peer.DelegationRequest{File: d.requester.getFile(chain.group, d.requester.getLock(chain.detail.locks[0]))}
	message.File.Leaf = slices.Clone(message.File.Leaf)
	for _, lockCell := range chain.detail.getLocks() {
		message.Kinds |= 1 << d.requester.getLock(lockCell).getKind()
	}
	return message
}

func (d *Delegate) canCache() bool {
	return !d.Memory.IsUnderPressure() && store.ToBytes(d.cacheCells) < d.CapBytes/capPerCacheBytes
}

// requestDelegation asks for the delegation lock, and then sends message.
func (d *Delegate) requestDelegation(groupCell arena.Cell, message *peer.DelegationRequest) {
	request, group := newInternalRequest(d.AllocateToken(), resource.DelegationFileIndex), d.Groups.Get(groupCell)
	d.requester.reserveHeapCells(delegationCells)
	fileLimit := cmp.Or(d.GetIndexLimit(group), peer.MaxSealLength/resource.FilterBytesPerLeaf)
	held := &heldDelegation{
		lock: d.requester.startRequest(groupCell, &request), epoch: d.GetOwnVersion(), fileLimit: int32(fileLimit),
		periodStartedAt: placement.ToShortTick(d.Now),
	}
	d.delegations[groupCell] = held
	if location := d.requester.getLocation(groupCell); d.requester.isFollowing(location) && d.Network.HasCredit(location.master, network.Urgent) {
		message.LockAddress = peer.LockAddress{Reference: getReference(group, location), LockID: uint32(held.lock)}
		network.Send(d.Network, location.master, *message)
	}
}

// findAddressedDelegation returns the delegation whose lock a message names, or nil.
func (d *Delegate) findAddressedDelegation(address peer.LockAddress) (arena.Cell, *heldDelegation) {
	if lock, groupCell := d.requester.findAddressedLock(address); lock != nil && lock.isHeld() {
		if held := d.delegations[groupCell]; held != nil && held.lock == arena.Cell(address.LockID) {
			return groupCell, held
		}
	}
	return 0, nil
}

// handleDelegation may ignore resources. The master then only recalls them in vain.
func (d *Delegate) handleDelegation(_ view.MemberID, message peer.Delegation) {
	_, held := d.findAddressedDelegation(message.LockAddress)
	if held == nil || held.isEnding || !d.canCache() {
		return
	}
	for file, sequences := range message.Resources.All() {
		held.resources.Add(file, sequences)
		d.Cells.AddWork(1)
	}
	d.chargeCache(held)
}

// chargeCache follows each change of a delegation's resources.
func (d *Delegate) chargeCache(held *heldDelegation) {
	bytes, cellCount := held.resources.CountBytes(), 0
	for _, key := range held.recalled {
		bytes += delegation.CachedBytes + len(key)
	}
	if bytes > 0 {
		cellCount = store.CountHeapCells(bytes)
	}
	d.requester.reserveHeapCells(cellCount - held.cacheCells)
	d.cacheCells, held.cacheCells = d.cacheCells+cellCount-held.cacheCells, cellCount
}

func (d *Delegate) clearCache(held *heldDelegation) {
	held.resources, held.recalled = delegation.Cache{}, nil
	d.chargeCache(held)
}

// deleteDelegation follows the failure or precedes the release of a group's delegation lock.
func (d *Delegate) deleteDelegation(groupCell arena.Cell) {
	held := d.delegations[groupCell]
	d.countDelegatedLocks(held, -held.lockCount)
	d.clearCache(held)
	delete(d.delegations, groupCell)
	d.requester.reserveHeapCells(-delegationCells)
}

// grantAsDelegate grants a request if the node's delegation covers all of it, and reports whether it did.
func (d *Delegate) grantAsDelegate(groupCell arena.Cell, request *lockRequest) bool {
	held := d.findGrantedDelegation(groupCell)
	if held == nil || d.Memory.IsUnderPressure() || !d.CanServe() {
		return false
	}
	if !d.HasServiceLease(held.epoch) {
		if held.epoch < d.ServiceEpoch {
			d.endDelegation(groupCell) // the caller flushes the group
		}
		return false
	}
	sequences := held.resources.GetSequences(request.file)
	for kind, mode := range request.modes {
		if mode != resource.NoMode && (sequences[kind] == 0 || !resource.PR.Covers(mode)) {
			return false
		}
	}
	if held.lockCount >= minLockLimit && held.lockCount >= d.computeLockLimit(held) {
		if held.registeringCount == 0 && !held.isAtLimit {
			held.isAtLimit = true
			d.requester.requireUpdates(groupCell, d.requester.getLocation(groupCell))
		}
		return false
	}
	bindingCell, locks := d.requester.prepareBinding(groupCell, request), make([]arena.Cell, 0, resource.KindCount)
	for kind, mode := range request.modes {
		if mode != resource.NoMode {
			cell, lock := d.requester.createLock(bindingCell, request.file.Index, resource.Kind(kind), request.lockFlags|lockDelegated)
			d.requester.recordGrant(lock, mode, sequences[kind])
			locks = append(locks, cell)
		}
	}
	held.resources.RecordGrant()
	held.fileCells = max(held.fileCells, int32(locktable.CountFileCells(request.file)))
	d.countDelegatedLocks(held, len(locks))
	d.requester.Counters.DelegatedGrantCount += uint64(len(locks))
	d.requester.getLocation(groupCell).usedAt = placement.ToShortTick(d.Now)
	d.requester.deliverGrant(request.owner.Session, request.id, request.path, locks)
	return true
}

// countDelegatedLocks changes the number of unregistered locks, and their reservation.
func (d *Delegate) countDelegatedLocks(held *heldDelegation, change int) {
	held.lockCount += change
	cellCount := int32(held.lockCount) + min(int32(held.lockCount), held.fileLimit)*held.fileCells
	d.Cells.Reserve(int(cellCount - held.reservedCells))
	held.reservedCells = cellCount
}

// computeLockLimit returns the node's share of the unregistered locks that the group's master can take.
func (d *Delegate) computeLockLimit(held *heldDelegation) int {
	if d.IsWorker { // The master has reserved these, and the last request may add a lock of each kind.
		return delegation.ComputeWorkerLockLimit(held.resources.CountResources()) - resource.KindCount
	}
	return d.requester.countUnknownLockCapacity() / len(d.View.Members)
}

func (d *Delegate) handleRecall(sender view.MemberID, message peer.Recall) {
	groupCell, held := d.findAddressedDelegation(message.LockAddress)
	switch {
	case held == nil:
		d.Network.Acknowledge(sender) // which carries the lazy release of an evicted delegation
		return
	case len(message.Key) == 0 || held.isEnding || len(held.recalled) == maxRecalledCount:
		d.endDelegation(groupCell)
	default:
		held.resources.Remove(message.Key.Split())
		held.recalled = append(held.recalled, slices.Clone(message.Key))
		d.chargeCache(held)
		d.startReturn(groupCell, held)
	}
	d.requester.flushGroup(groupCell)
}

// endDelegation stops all grants under a group's delegation, if it has one.
func (d *Delegate) endDelegation(groupCell arena.Cell) {
	if held := d.delegations[groupCell]; held != nil && !held.isEnding {
		held.isEnding = true
		d.clearCache(held)
		d.startReturn(groupCell, held)
	}
}

// startReturn has the next flush register the locks that the delegation no longer covers.
func (d *Delegate) startReturn(groupCell arena.Cell, held *heldDelegation) {
	if held.lockCount > held.registeringCount {
		d.requester.requireUpdates(groupCell, d.requester.getLocation(groupCell))
	}
	d.scheduleReturn(groupCell, held)
}

// needsRegistration reports whether a lock is unknown to the master, and must not stay so.
func (d *Delegate) needsRegistration(groupCell arena.Cell, lock *lockRecord) bool {
	if !lock.isOnlyLocal() || !lock.has(lockDelegated) {
		return false
	}
	held := d.delegations[groupCell]
	return held != nil && (held.isAtLimit || held.resources.GetSequences(d.requester.getFile(d.Groups.Get(groupCell), lock))[lock.getKind()] == 0)
}

// clearDelegated notes that a lock needs no delegation any more: a master has it, will collect it, or it has ended.
func (d *Delegate) clearDelegated(lock *lockRecord) {
	if !lock.has(lockDelegated) {
		return
	}
	groupCell := d.requester.getLockBinding(lock).group
	if held := d.delegations[groupCell]; held != nil {
		d.countDelegatedLocks(held, -1)
		if lock.has(lockRegistering) {
			held.registeringCount--
			d.scheduleReturn(groupCell, held)
		}
	}
	lock.flags &^= lockDelegated | lockRegistering
}

// scheduleReturn has ReturnResources look at a delegation, which may be nil.
func (d *Delegate) scheduleReturn(groupCell arena.Cell, held *heldDelegation) {
	if held != nil && !held.isDue {
		held.isDue = true
		d.dueGroups.Push(groupCell)
	}
}

// CanReturnResources reports whether ReturnResources has work.
func (d *Delegate) CanReturnResources() bool { return d.dueGroups.Len() > 0 }

// ReturnResources answers the recalls whose registrations are confirmed, while the work budget lasts.
func (d *Delegate) ReturnResources() {
	for d.CanReturnResources() && d.Cells.HasWorkBudget() {
		groupCell := d.dueGroups.Pop()
		held := d.delegations[groupCell]
		if held == nil {
			continue
		}
		held.isDue = false
		location := d.requester.getLocation(groupCell)
		held.isAtLimit = held.isAtLimit && location.has(needsUpdates)
		switch {
		case !d.requester.getLock(held.lock).isHeld(), held.mustRetry, held.lockCount > 0 && location.has(needsUpdates):
		case held.isEnding:
			if held.lockCount == 0 {
				d.requester.releaseInternalLock(groupCell, held.lock)
			}
		case d.requester.isFollowing(location):
			address := peer.LockAddress{Reference: getReference(d.Groups.Get(groupCell), location), LockID: uint32(held.lock)}
			for _, key := range held.recalled {
				network.Send(d.Network, location.master, peer.Recalled{LockAddress: address, Key: key, RefusalCount: held.refusalCount})
			}
			held.recalled = nil
			d.chargeCache(held)
		}
	}
}

// evictDelegation returns a delegation that has been idle for long enough.
func (d *Delegate) evictDelegation(groupCell arena.Cell, isExpired bool) {
	switch held := d.findGrantedDelegation(groupCell); {
	case held == nil:
	case isExpired && held.lockCount == 0:
		d.releasesLazily = len(held.recalled) == 0 && !held.isEnding
		d.requester.releaseInternalLock(groupCell, held.lock)
		d.releasesLazily = false
	case d.isStale(groupCell, held) && d.claimMasterMemory(groupCell, held):
		d.endDelegation(groupCell)
		d.requester.flushGroup(groupCell)
	case isExpired: // the end of a delegation with locks would free no memory
	default:
		d.requester.listAsIdle(groupCell)
	}
}

// isStale reports whether a delegation, or most of its resources, have been unused for the idle timeout.
func (d *Delegate) isStale(groupCell arena.Cell, held *heldDelegation) bool {
	if d.GetElapsed(d.requester.getLocation(groupCell).usedAt) > node.IdleTimeout {
		return true
	}
	if d.GetElapsed(held.periodStartedAt) < node.IdleTimeout {
		return false
	}
	held.periodStartedAt = placement.ToShortTick(d.Now)
	return held.resources.EndPeriod() && held.lockCount <= minLockLimit
}

// claimMasterMemory reports whether the group's master stays below maxIdleReturnUsage if every member registers
// as much as this node, and then counts those bytes against it. A job's delegations become idle on all nodes together.
func (d *Delegate) claimMasterMemory(groupCell arena.Cell, held *heldDelegation) bool {
	const maxIdleReturnUsage = 0.3
	master := d.requester.getLocation(groupCell).master
	if d.Loads.GetUsage(master) > maxIdleReturnUsage {
		return false
	}
	d.Loads.AddBytes(master, store.ToBytes(int(held.reservedCells)*d.CountRequesters()))
	return true
}
