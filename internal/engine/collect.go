package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// collectJob holds the groups whose records one new master has asked for. They
// are sent in the background, so that a large holder keeps serving its clients.
type collectJob struct {
	groups []collectedGroup
	keys   []byte // the groups' keys, concatenated
}

type collectedGroup struct {
	wire.Reference
	keyLength int
}

// collectedGroupCost is the memory that a collectedGroup is charged, apart from its key.
const collectedGroupCost = 24

func (j *collectJob) countBytes() int { return len(j.groups)*collectedGroupCost + len(j.keys) }

func (e *Engine) handleCollect(sender view.MemberID, message *wire.Message) {
	master := e.findPeer(sender)
	master.collect.groups = append(master.collect.groups, collectedGroup{message.Reference, len(message.Key)})
	master.collect.keys = append(master.collect.keys, message.Key...)
	e.peers.jobBytes += collectedGroupCost + len(message.Key)
	e.scheduleJobs(master)
}

// collectNextGroups sends the records of a few groups and returns the cost in budget units.
func (e *Engine) collectNextGroups(master *peer) (cost int) {
	job := &master.collect
	var hashes [prefetchCount]uint32
	count := min(len(job.groups), len(hashes))
	for index := range count {
		hashes[index] = job.groups[index].Hash
	}
	e.groups.Prefetch(hashes[:count])
	e.peers.jobBytes -= job.countBytes()
	for ; count > 0 && cost < backgroundSlice; count-- {
		group := job.groups[0]
		cost += 2 + e.collectGroup(master.id, group.Reference, job.keys[:group.keyLength])/4
		job.groups, job.keys = job.groups[1:], job.keys[group.keyLength:]
	}
	if e.peers.jobBytes += job.countBytes(); len(job.groups) == 0 {
		*job = collectJob{}
	}
	return cost
}

// collectGroup sends the requester's granted locks and ticketed waiters to the
// new master, and returns the number of locks that it examined. From here on no
// message of an earlier master changes them.
func (e *Engine) collectGroup(master view.MemberID, reference wire.Reference, key []byte) (lockCount int) {
	if groupCell, requester := e.findRequesterByKey(reference.Hash, key); requester != nil {
		if !e.supersede(requester, reference.Generation) {
			return 0 // this rebuild has been replaced, and its copy must not be activated
		}
		e.eachLock(requester, func(cell arena.Cell, lock *lockRecord) {
			lockCount++
			if entry, isDurable := e.describeLock(cell, lock); isDurable {
				e.sendEntry(master, reference, &entry)
			}
		})
		e.flushEntries(master, reference)
		if requester.state == locationUnknown {
			e.backOff(groupCell, maxBackoff) // in case this rebuild fails; else its announcement comes first
		}
	}
	e.send(master, &wire.Message{Type: wire.MessageCollectEnd, Reference: reference})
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
