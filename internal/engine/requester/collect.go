package requester

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file gives a group's new master the node's records, in as many steps as that takes.

// collectionCost is the memory that a waiting collection is charged, apart from its key.
const collectionCost = 160

// prefetchDistance, in cells, guesses where a group's later locks are. Most were allocated together.
const prefetchDistance = 48

type collection struct {
	master view.MemberID
	peer.Collect
	class  network.Class
	timing network.Timing
	// group is zero until the collection has superseded the group's earlier generations.
	group  arena.Cell
	cursor arena.Cursor
	isDone bool
	// supersededGeneration is the latest that the node knew before the collection.
	supersededGeneration uint64
}

// Collector is the part of the requester that answers the collections.
type Collector struct {
	*recordTable
	requester *Requester
	// A collection is in background, and also in expedited once a request waits for it.
	background, expedited network.WaitQueue[*collection]
	byReference           map[peer.Reference]*collection
	entryWriter           peer.EntryWriter
}

func newCollector(owner *Requester) Collector {
	c := Collector{
		recordTable: &owner.recordTable, requester: owner, byReference: make(map[peer.Reference]*collection),
		background: network.NewWaitQueue[*collection](owner.Network), expedited: network.NewWaitQueue[*collection](owner.Network),
	}
	c.background.FinishesLists = true
	return c
}

// handleCollect leaves the work to a background task, which serves one master at a time and so fills large writes.
func (c *Collector) handleCollect(sender view.MemberID, message peer.Collect) {
	message.Key = slices.Clone(message.Key)
	added := &collection{master: sender, Collect: message, class: network.Bulk, timing: network.Batched}
	*c.Memory.HeapBytes += collectionCost + len(added.Key)
	c.byReference[message.Reference] = added
	c.background.Add(sender, network.Bulk, added)
}

// handleExpediteCollection gives a collection that a request waits for its own queue and credit.
func (c *Collector) handleExpediteCollection(sender view.MemberID, message peer.ExpediteCollection) {
	if job := c.byReference[message.Reference]; job != nil && job.class == network.Bulk {
		job.class, job.timing = network.Notice, network.Immediate
		c.expedited.Add(sender, job.class, job)
	}
}

// CanResumeExpedited reports whether ResumeExpedited has work.
func (c *Collector) CanResumeExpedited() bool { return c.expedited.CanResume() }

// ResumeExpedited is ResumeCollections for the groups that a request waits for.
func (c *Collector) ResumeExpedited() {
	c.expedited.Resume(func(job *collection) {
		if c.continueCollection(job); !job.isDone {
			c.expedited.Add(job.master, job.class, job)
		}
	})
}

// CanResumeCollections reports whether ResumeCollections has work.
func (c *Collector) CanResumeCollections() bool { return c.background.CanResume() }

// ResumeCollections sends records to new masters while the work budget lasts.
func (c *Collector) ResumeCollections() {
	c.background.Resume(func(job *collection) {
		if job.class != network.Bulk {
			return
		}
		if c.continueCollection(job); !job.isDone {
			c.background.Add(job.master, job.class, job)
		}
	})
	if c.background.Len()+c.expedited.Len() == 0 {
		c.byReference = make(map[peer.Reference]*collection) // a map never shrinks
	}
}

func (c *Collector) continueCollection(job *collection) {
	next := c.inGroup.Take(&job.cursor)
	if job.group == 0 {
		next = c.startCollection(job)
	} else if groupCell, _ := c.findLocation(job.Reference); groupCell != job.group && next != 0 {
		next = 0 // this rebuild has been replaced
	} else {
		next = c.sendRecords(job, next)
	}
	c.inGroup.Set(&job.cursor, next)
	if next == 0 {
		job.isDone = true
		*c.Memory.HeapBytes -= collectionCost + len(job.Key)
		delete(c.byReference, job.Reference)
	}
}

// startCollection returns the next lock to send, or zero if the collection has ended.
// From here on no message of an earlier master changes the group's records.
func (c *Collector) startCollection(started *collection) arena.Cell {
	var location *locationRecord
	if started.PreviousGeneration == 0 {
		started.group, location = c.findLocationByKey(started.Hash, started.Key)
	} else {
		started.group, location = c.findLocation(peer.Reference{
			Hash: started.Hash, Generation: started.PreviousGeneration,
		})
		if location == nil && c.hasLocationWithHash(started.Hash) {
			request := peer.KeyRequest{Reference: started.Reference}
			network.SendAs(c.Network, started.master, started.class, started.timing, request)
			return 0
		}
	}
	if location == nil {
		return c.sendRecords(started, 0)
	}
	started.supersededGeneration = location.generation.Load()
	if !c.requester.supersede(started.group, started.Generation) {
		return 0 // this rebuild has been replaced, and its copy must not be activated
	}
	if location.state == locationUnknown {
		c.requester.backOff(started.group, maxBackoffLevel) // in case this rebuild fails; else its announcement comes first
	}
	if held := c.requester.Delegate.findGrantedDelegation(started.group); held != nil {
		c.requester.releaseInternalLock(started.group, held.lock) // every later master collects the delegated locks too
	}
	return c.sendRecords(started, c.getFirstLock(location.bindings))
}

// sendRecords sends the durable locks from next on, and returns the first that is left, or zero.
func (c *Collector) sendRecords(job *collection, next arena.Cell) arena.Cell {
	next = c.visitLocks(&c.inGroup, next, func(cell arena.Cell, lock *lockRecord) bool {
		c.Cells.Prefetch(cell+prefetchDistance, 1)
		if c.entryWriter.IsFull() {
			c.sendEntries(job)
			if !c.Network.HasCredit(job.master, job.class) {
				return false
			}
		}
		c.requester.Delegate.clearDelegated(lock)
		if c.requester.isDurable(lock) {
			c.addRecord(job, cell, lock)
		}
		return true
	})
	if next != 0 {
		c.sendEntries(job)
		return next
	}
	end := peer.CollectEnd{Reference: job.Reference, Payload: c.entryWriter.TakePayload()}
	network.SendAs(c.Network, job.master, job.class, job.timing, end)
	return 0
}

func (c *Collector) sendEntries(job *collection) {
	if payload := c.entryWriter.TakePayload(); len(payload) > 0 {
		network.SendAs(c.Network, job.master, job.class, job.timing, peer.Entries{Reference: job.Reference, Payload: payload})
	}
}

// isDurable reports whether a lock has a grant or a ticket. Any other lock is asked for again, behind all of those.
func (r *Requester) isDurable(lock *lockRecord) bool {
	if lock.has(lockReleasing|lockCombined) || lock.getMode() != resource.NoMode {
		return !lock.has(lockReleasing|lockCombined) || r.UnsentStores.hasUnsentStore(lock)
	}
	request := r.findPendingRequest(lock)
	return request != nil && request.ticket.Load() != 0
}

func (c *Collector) addRecord(job *collection, cell arena.Cell, lock *lockRecord) {
	group := c.Groups.Get(job.group)
	entry := peer.Entry{
		Owner: c.Self, LockID: uint32(cell), Options: lock.getOptions(c.getLockBinding(lock)),
		File: c.getFile(group, lock), Kind: lock.getKind(), Mode: lock.getMode(), RequestedMode: resource.NoMode,
		Range: c.loadRange(cell, lock),
	}
	if entry.Mode == resource.NoMode {
		entry.Mode = resource.NL
	} else if c.requester.UnsentStores.hasUnsentStore(lock) {
		entry.Mode = entry.Mode.Join(resource.PW)
	}
	if request := c.findPendingRequest(lock); request != nil && request.ticket.Load() != 0 {
		entry.RequestedMode, entry.Ticket = request.modes[request.grantedCount], request.ticket.Load()
	}
	// Only a mode that excludes writers proves its copy of the value block current.
	if entry.Mode.ConflictsWith(resource.PW) {
		entry.Value = c.loadValueCopy(cell, lock, 0)
	}
	if c.requester.backups.count > 0 && entry.Value == nil {
		entry.Value = c.requester.backups.takeBackup(job, cell)
	}
	if entry.File.Index == resource.SealFileIndex {
		network.SendAs(c.Network, job.master, job.class, job.timing, peer.SealCopy{
			Reference: job.Reference, Filter: c.requester.seals[job.group].filter,
		})
	}
	c.entryWriter.Append(&entry)
}
