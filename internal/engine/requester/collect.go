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

// handleCollect leaves the work to a background task, which serves one master at a time and so fills large writes.
func (r *Requester) handleCollect(sender view.MemberID, message peer.Collect) {
	message.Key = slices.Clone(message.Key)
	added := &collection{master: sender, Collect: message, class: network.Bulk, timing: network.Batched}
	*r.Memory.HeapBytes += collectionCost + len(added.Key)
	r.collectionsByReference[message.Reference] = added
	r.collections.Add(sender, network.Bulk, added)
}

// handleExpediteCollection gives a collection that a request waits for its own queue and credit.
func (r *Requester) handleExpediteCollection(sender view.MemberID, message peer.ExpediteCollection) {
	if job := r.collectionsByReference[message.Reference]; job != nil && job.class == network.Bulk {
		job.class, job.timing = network.Notice, network.Immediate
		r.expedited.Add(sender, job.class, job)
	}
}

// CanResumeExpedited reports whether ResumeExpedited has work.
func (r *Requester) CanResumeExpedited() bool { return r.expedited.CanResume() }

// ResumeExpedited is ResumeCollections for the groups that a request waits for.
func (r *Requester) ResumeExpedited() {
	r.expedited.Resume(func(job *collection) {
		if r.continueCollection(job); !job.isDone {
			r.expedited.Add(job.master, job.class, job)
		}
	})
}

// CanResumeCollections reports whether ResumeCollections has work.
func (r *Requester) CanResumeCollections() bool { return r.collections.CanResume() }

// ResumeCollections sends records to new masters while the work budget lasts.
func (r *Requester) ResumeCollections() {
	r.collections.Resume(func(job *collection) {
		if job.class != network.Bulk {
			return
		}
		if r.continueCollection(job); !job.isDone {
			r.collections.Add(job.master, job.class, job)
		}
	})
	if r.collections.Len()+r.expedited.Len() == 0 {
		r.collectionsByReference = make(map[peer.Reference]*collection) // a map never shrinks
	}
}

func (r *Requester) continueCollection(job *collection) {
	next := r.inGroup.Take(&job.cursor)
	if job.group == 0 {
		next = r.startCollection(job)
	} else if groupCell, _ := r.findLocation(job.Reference); groupCell != job.group && next != 0 {
		next = 0 // this rebuild has been replaced
	} else {
		next = r.sendRecords(job, next)
	}
	r.inGroup.Set(&job.cursor, next)
	if next == 0 {
		job.isDone = true
		*r.Memory.HeapBytes -= collectionCost + len(job.Key)
		delete(r.collectionsByReference, job.Reference)
	}
}

// startCollection returns the next lock to send, or zero if the collection has ended.
// From here on no message of an earlier master changes the group's records.
func (r *Requester) startCollection(started *collection) arena.Cell {
	var location *locationRecord
	if started.PreviousGeneration == 0 {
		started.group, location = r.findLocationByKey(started.Hash, started.Key)
	} else {
		started.group, location = r.findLocation(peer.Reference{
			Hash: started.Hash, Generation: started.PreviousGeneration,
		})
		if location == nil && r.hasLocationWithHash(started.Hash) {
			request := peer.KeyRequest{Reference: started.Reference}
			network.SendAs(r.Network, started.master, started.class, started.timing, request)
			return 0
		}
	}
	if location == nil {
		return r.sendRecords(started, 0)
	}
	started.supersededGeneration = location.generation.Load()
	if !r.supersede(started.group, started.Generation) {
		return 0 // this rebuild has been replaced, and its copy must not be activated
	}
	if location.state == locationUnknown {
		r.backOff(started.group, maxBackoffLevel) // in case this rebuild fails; else its announcement comes first
	}
	if held := r.Delegate.findGrantedDelegation(started.group); held != nil {
		r.releaseInternalLock(started.group, held.lock) // every later master collects the delegated locks too
	}
	return r.sendRecords(started, r.getFirstLock(location.bindings))
}

func (r *Requester) hasLocationWithHash(hash uint32) bool {
	_, location := r.findLocationWhere(hash, func(*locationRecord) bool { return true })
	return location != nil
}

// sendRecords sends the durable locks from next on, and returns the first that is left, or zero.
func (r *Requester) sendRecords(job *collection, next arena.Cell) arena.Cell {
	next = r.visitLocks(&r.inGroup, next, func(cell arena.Cell, lock *lockRecord) bool {
		r.Cells.Prefetch(cell+prefetchDistance, 1)
		if r.entryWriter.IsFull() {
			r.sendEntries(job)
			if !r.Network.HasCredit(job.master, job.class) {
				return false
			}
		}
		r.Delegate.clearDelegated(lock)
		if r.isDurable(lock) {
			r.addRecord(job, cell, lock)
		}
		return true
	})
	if next != 0 {
		r.sendEntries(job)
		return next
	}
	end := peer.CollectEnd{Reference: job.Reference, Payload: r.entryWriter.TakePayload()}
	network.SendAs(r.Network, job.master, job.class, job.timing, end)
	return 0
}

func (r *Requester) sendEntries(job *collection) {
	if payload := r.entryWriter.TakePayload(); len(payload) > 0 {
		network.SendAs(r.Network, job.master, job.class, job.timing, peer.Entries{Reference: job.Reference, Payload: payload})
	}
}

// isDurable reports whether a lock has a grant or a ticket. Any other lock is asked for again, behind all of those.
func (r *Requester) isDurable(lock *lockRecord) bool {
	if lock.has(lockReleasing|lockCombined) || lock.getMode() != resource.NoMode {
		return !lock.has(lockReleasing|lockCombined) || r.hasUnsentStore(lock)
	}
	request := r.findPendingRequest(lock)
	return request != nil && request.ticket.Load() != 0
}

func (r *Requester) addRecord(job *collection, cell arena.Cell, lock *lockRecord) {
	group := r.Groups.Get(job.group)
	entry := peer.Entry{
		Owner: r.Self, LockID: uint32(cell), Options: lock.getOptions(r.getLockBinding(lock)),
		File: r.getFile(group, lock), Kind: lock.getKind(), Mode: lock.getMode(), RequestedMode: resource.NoMode,
		Range: r.loadRange(cell, lock),
	}
	if entry.Mode == resource.NoMode {
		entry.Mode = resource.NL
	} else if r.hasUnsentStore(lock) {
		entry.Mode = entry.Mode.Join(resource.PW)
	}
	if request := r.findPendingRequest(lock); request != nil && request.ticket.Load() != 0 {
		entry.RequestedMode, entry.Ticket = request.modes[request.grantedCount], request.ticket.Load()
	}
	// Only a mode that excludes writers proves its copy of the value block current.
	if entry.Mode.ConflictsWith(resource.PW) {
		entry.Value = r.loadValueCopy(cell, lock, 0)
	}
	if r.backupCount > 0 && entry.Value == nil {
		entry.Value = r.takeBackup(job, cell)
	}
	if entry.File.Index == resource.SealFileIndex {
		network.SendAs(r.Network, job.master, job.class, job.timing, peer.SealCopy{
			Reference: job.Reference, Filter: r.seals[job.group].filter,
		})
	}
	r.entryWriter.Append(&entry)
}
