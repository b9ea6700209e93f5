package engine

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// collectJob holds the groups whose records one new master has asked for. They
// are sent in the background, so that a large holder keeps serving its clients.
type collectJob struct {
	groups []collectedGroup
	keys   []byte // the groups' keys, concatenated
	// The first doneCount groups, with doneKeyLength bytes of keys, have been sent.
	doneCount, doneKeyLength int
}

type collectedGroup struct {
	wire.Reference
	keyLength int
}

// collectedGroupCost is the memory that a collectedGroup is charged, apart from its key.
const collectedGroupCost = 24

func (j *collectJob) countBytes() int { return cap(j.groups)*collectedGroupCost + cap(j.keys) }

func (j *collectJob) hasWork() bool { return j.doneCount < len(j.groups) }

func (e *Engine) handleCollect(sender view.MemberID, message *wire.Message) {
	master := e.findPeer(sender)
	job := &master.collect
	e.peers.jobBytes -= job.countBytes()
	if job.doneCount > len(job.groups)/2 {
		job.groups, job.keys = slices.Delete(job.groups, 0, job.doneCount), slices.Delete(job.keys, 0, job.doneKeyLength)
		job.doneCount, job.doneKeyLength = 0, 0
	}
	job.groups = append(job.groups, collectedGroup{message.Reference, len(message.Key)})
	job.keys = append(job.keys, message.Key...)
	e.peers.jobBytes += job.countBytes()
	e.scheduleCollection(master)
}

func (e *Engine) scheduleCollection(master *peer) {
	if !master.isScheduled {
		master.isScheduled = true
		e.peers.scheduled = append(e.peers.scheduled, master)
	}
}

func (e *Engine) clearCollectJob(master *peer) {
	e.peers.jobBytes -= master.collect.countBytes()
	master.collect = collectJob{}
}

func (e *Engine) hasCollectionRoom(master *peer) bool {
	return e.hasBulkRoom(master, collectionWindowBytes)
}

func (e *Engine) canContinueCollections() bool {
	return slices.ContainsFunc(e.peers.scheduled, e.hasCollectionRoom)
}

// continueCollections does one slice of work for the first masters that have room on their links, which then go last.
func (e *Engine) continueCollections() {
	peers := &e.peers
	budget := e.config.SliceLength
	for remaining := len(peers.scheduled); remaining > 0 && budget > 0; remaining-- {
		master := peers.scheduled[0]
		for budget > 0 && master.collect.hasWork() && e.hasCollectionRoom(master) {
			budget -= e.collectNextGroups(master)
		}
		peers.scheduled, master.isScheduled = slices.Delete(peers.scheduled, 0, 1), false
		if master.collect.hasWork() {
			e.scheduleCollection(master)
		}
	}
}

// collectNextGroups sends the records of a few groups and returns the cost in budget units.
func (e *Engine) collectNextGroups(master *peer) (cost int) {
	job := &master.collect
	var hashes [backgroundBatchLength]uint32
	groups := job.groups[job.doneCount:min(job.doneCount+len(hashes), len(job.groups))]
	for index, group := range groups {
		hashes[index] = group.Hash
	}
	e.prefetchGroups(hashes[:len(groups)], partKey|partLocks)
	for index := 0; index < len(groups) && cost < e.config.SliceLength; index++ {
		key := job.keys[job.doneKeyLength:][:groups[index].keyLength]
		lockCount := e.collectGroup(master.id, groups[index].Reference, key)
		master.chargeBulkWindow(lockCount * collectedLockBytes)
		cost += 2 + lockCount/4
		job.doneCount, job.doneKeyLength = job.doneCount+1, job.doneKeyLength+len(key)
	}
	return cost
}

// collectGroup sends a group's records to its new master, and returns the number
// of locks that it examined. From here on no message of an earlier master changes them.
func (e *Engine) collectGroup(master view.MemberID, reference wire.Reference, key []byte) (lockCount int) {
	if groupCell, requester := e.findRequesterByKey(reference.Hash, key); requester != nil {
		if !e.supersede(requester, reference.Generation) {
			return 0 // this rebuild has been replaced, and its copy must not be activated
		}
		entries := wire.Message{Type: wire.MessageEntries, Reference: reference}
		lockCount = e.sendRecords(master, &entries, requester)
		e.flushEntries(master, &entries)
		if requester.state == locationUnknown {
			e.backOff(groupCell, maxBackoff) // in case this rebuild fails; else its announcement comes first
		}
	}
	e.send(master, &wire.Message{Type: wire.MessageCollectEnd, Reference: reference})
	return lockCount
}

// sendRecords passes the requester's granted locks and ticketed waiters to
// sendEntry, and returns the number of locks that it examined.
func (e *Engine) sendRecords(receiver view.MemberID, message *wire.Message, requester *requesterRecord) (lockCount int) {
	e.eachLock(requester, func(cell arena.Cell, lock *lockRecord) {
		lockCount++
		if entry, isDurable := e.describeLock(cell, lock); isDurable {
			e.sendEntry(receiver, message, &entry)
		}
	})
	return lockCount
}

// describeLock returns a requester lock as a rebuild's entry, and whether it has
// a grant or a ticket. Any other lock is asked for again, behind all of these.
func (e *Engine) describeLock(cell arena.Cell, lock *lockRecord) (locktable.Entry, bool) {
	entry := locktable.Entry{
		Holder: locktable.Holder{Owner: e.config.Self, ID: uint32(cell), Options: getLockOptions(lock.getPeerFlags())},
		File:   lock.getFile(), Kind: lock.getKind(), Mode: lock.getMode(), RequestedMode: resource.NoMode,
	}
	if lock.has(lockReleasing) {
		return entry, false
	}
	if e.isAwaited(lock, requestUnsent) {
		if request := e.getRequest(lock.parent); request.ticket.Load() != 0 {
			entry.RequestedMode, entry.Ticket = request.modes[request.position], request.ticket.Load()
		}
	}
	if entry.Mode == resource.NoMode {
		entry.Mode = resource.NL
		return entry, entry.Ticket != 0
	}
	// Only a mode that excludes writers proves its copy of the value block current.
	if entry.Mode.ConflictsWith(resource.PW) {
		entry.Value = e.loadValueCopy(cell, 0)
	}
	return entry, true
}
