package directory

import (
	"cmp"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func (d *Directory) sendRetry(id peer.LookupID, reason peer.RetryReason) {
	network.Send(d.Network, id.Requester, peer.Retry{Hash: id.Hash, Token: id.Token, Reason: reason})
}

func (d *Directory) sendUnmastered(id peer.LookupID, generation uint64) {
	reference := peer.Reference{Hash: id.Hash, Generation: generation}
	sendResult(d, id, id.Requester, network.Reply, network.Immediate, peer.Unmastered{Reference: reference, Token: id.Token})
}

func (d *Directory) handleLookup(_ view.MemberID, message peer.Lookup) {
	shard := d.getShard(message.Hash)
	groupCell, entry := d.findEntryByKey(message.Hash, message.Key)
	switch {
	case !d.canChange(message.Hash) && (message.DeclineCount == 0 || d.Network.IsSilent(d.getBarrier(message.Hash).member)):
		d.deferLookup(message.LookupID)
		return
	case shard.isComplete:
	case d.GetDirectory(message.Hash) != d.Self:
		d.sendRetry(message.LookupID, peer.RetryInTransition)
		return
	case !shard.isOpen:
		d.postponeLookup(message.LookupID)
		return
	case shard.wasTooLarge && (entry == nil || !d.isServed(entry)):
		d.sendRetry(message.LookupID, peer.RetryNoMemory)
		return
	}
	if entry == nil && d.needsEntryForReplay(&message) {
		groupCell, entry = d.createEntry(message.Hash, message.Key, entryPending)
	}
	if entry != nil {
		d.dropUnreportedMaster(groupCell)
	}
	if entry != nil && (entry.master != message.Requester || !d.isServed(entry)) {
		d.recoverOnDemand(groupCell)
		entry = d.findEntryByCell(groupCell)
	}
	switch {
	case entry == nil && !shard.mayHide():
		d.createGroupForLookup(&message)
	case entry == nil, d.Network.IsDemoted(entry.master) && entry.master != message.Requester:
		d.postponeLookup(message.LookupID)
	case d.isServed(entry) && d.Network.HasCredit(entry.master, network.Notice):
		d.forwardLookup(groupCell, &message)
	case entry.flags&isUnmastered != 0 && entry.state != entryAssigned:
		d.sendUnmastered(message.LookupID, entry.generation.Load())
	case entry.state == entryAssigned, entry.flags&mayLackUsers != 0 && !d.isServed(entry), !shard.isComplete && !d.isServed(entry), d.Network.IsSilent(entry.master):
		d.postponeLookup(message.LookupID)
	default:
		d.sendRetry(message.LookupID, peer.RetryInTransition) // the window of assignments or a link is full
	}
}

// deferLookup has a lookup repeated for which the shard's backup has no room.
func (d *Directory) deferLookup(id peer.LookupID) {
	if d.Network.IsSilent(d.getBarrier(id.Hash).member) {
		d.postponeLookup(id)
	} else {
		d.sendRetry(id, peer.RetryInTransition)
	}
}

func (d *Directory) forwardLookup(groupCell arena.Cell, lookup *peer.Lookup) {
	entry := d.getEntry(groupCell)
	previousFlags, isEarly := entry.flags, d.canForwardEarly(lookup, entry.master)
	if entry.recordValueUse(lookup); d.addUser(entry, lookup.Requester) || entry.flags != previousFlags {
		d.logUpdate(groupCell, lookup.Requester)
	}
	message := peer.Forward{Lookup: *lookup, Generation: entry.generation.Load()}
	if isEarly {
		d.forwardEarly(entry.master, message)
	} else {
		sendResult(d, lookup.LookupID, entry.master, network.Notice, network.Immediate, message)
	}
}

// needsEntryForReplay reports whether a successor looks up a group that only its predecessor may have had.
func (d *Directory) needsEntryForReplay(lookup *peer.Lookup) bool {
	shard := d.getShard(lookup.Hash)
	return shard.isComplete && shard.mayHide() && d.FindPredecessor(lookup.Requester) != 0 &&
		d.Memory.CanAllocate(store.CountGroupCells(len(lookup.Key)), d.Memory.Rebuild)
}

// recordValueUse saves the master the claim that the lookup's request would need.
func (e *entryRecord) recordValueUse(lookup *peer.Lookup) {
	if lookup.Acquisition.Options&peer.OptionValue != 0 {
		e.flags |= keepsValues
	}
}

func (d *Directory) isServed(entry *entryRecord) bool {
	return entry.state == entryMastered && d.MayBeRunning(entry.master)
}

func (d *Directory) createGroupForLookup(lookup *peer.Lookup) {
	var master view.MemberID
	hasMemory := d.Memory.CanAllocate(store.CountGroupCells(len(lookup.Key)), d.Memory.Rebuild)
	switch {
	case !hasMemory && (lookup.Acquisition.ItemCount > 0 || lookup.Token == peer.ProtectionToken):
		d.sendRetry(lookup.LookupID, peer.RetryNoMemory)
		return
	case !hasMemory: // The lookup may be for releases, which only Unmastered confirms.
	case lookup.DeclineCount >= placement.MaxCreateAttempts:
	case lookup.DeclineCount > 0:
		master = d.chooseNextCandidate()
	case d.IsAlive(lookup.Requester):
		use := placement.FirstUse{
			Directory: d.Self, User: lookup.Requester,
			AcceptsMastership: lookup.AcceptsMastership && !d.Network.IsDemoted(lookup.Requester),
		}
		if d.Network.IsWorker(use.User) {
			use.User = 0
		}
		master = d.Placement.ChooseFirstMaster(use, d.Now)
	}
	if !d.Network.HasCredit(master, network.Notice) && (lookup.DeclineCount == 0 || !d.Network.CanOverdraw(master, network.Notice)) {
		d.sendRetry(lookup.LookupID, peer.RetryInTransition)
	} else if !d.createGroup(lookup, master, network.Notice) {
		d.sendUnmastered(lookup.LookupID, d.allocateGeneration())
	}
}

// chooseNextCandidate returns the node to offer a declined group to, or zero. A Retry would discard the declines so far, so such a
// lookup may overdraw the credits of that node and of the backup. It only replaces the messages of its last attempt, and no new
// lookup starts on an overdrawn link.
func (d *Directory) chooseNextCandidate() view.MemberID {
	candidate := d.Loads.ChooseTarget(placement.GoalFreeMemory, 0, 0, d.Now)
	if d.Network.CanOverdraw(candidate, network.Notice) {
		return candidate
	}
	return cmp.Or(d.Loads.ChooseTarget(placement.GoalFreeMemory, 0, candidate, d.Now), candidate)
}

// createGroup enters a new group with the given master, which may be zero, and
// passes it the lookup. It reports whether it did.
func (d *Directory) createGroup(lookup *peer.Lookup, master view.MemberID, class network.Class) bool {
	cellCount := store.CountGroupCells(len(lookup.Key))
	if !d.MayBeRunning(master) || !d.Memory.CanAllocate(cellCount, d.Memory.Rebuild) {
		return false
	}
	groupCell, entry := d.createEntry(lookup.Hash, lookup.Key, entryMastered)
	entry.flags, entry.users[0] = wasServed, lookup.Requester
	entry.recordValueUse(lookup)
	d.Loads.AddBytes(master, store.ToBytes(cellCount))
	sendResult(d, lookup.LookupID, master, class, network.Immediate, peer.Create{Lookup: *lookup, Generation: d.setMaster(groupCell, master)})
	return true
}

func (d *Directory) handleBounce(_ view.MemberID, message peer.Bounce) {
	d.sendRetry(message.LookupID, peer.RetryInTransition)
}

func (d *Directory) handleDecline(sender view.MemberID, message peer.Decline) {
	d.handleRemove(sender, peer.Remove{Reference: peer.Reference{Hash: message.Hash, Generation: message.Generation}})
	if d.IsAlive(message.Requester) {
		message.DeclineCount++
		d.handleLookup(sender, message.Lookup)
	}
}

func (d *Directory) handleRemove(_ view.MemberID, message peer.Remove) {
	if groupCell, entry := d.findEntry(message.Reference, entryMastered); entry != nil {
		d.deleteEntry(groupCell)
	}
}

// handleCommit is the compare-and-swap that decides a migration. The target
// commits to finish it, and the source commits to abort it.
func (d *Directory) handleCommit(sender view.MemberID, message peer.Commit) {
	result := peer.CommitResult{Reference: message.Reference, ShardEpoch: message.ShardEpoch}
	switch groupCell, entry := d.findEntry(message.Reference, entryMastered); {
	case message.ShardEpoch != d.GetShard(message.Hash).Epoch:
		return
	case !d.canDecideCommit(sender, d.getShard(message.Hash), entry) || !d.canChange(message.Hash):
		result.IsPostponed = true
	case entry == nil:
	case sender != entry.master && !d.completeUsers(groupCell):
		result.IsPostponed = true
	default:
		d.deleteClaim(groupCell)
		result.NextGeneration = d.setMaster(groupCell, sender)
		if message.IsUser && d.addUser(entry, sender) {
			d.logUpdate(groupCell, sender)
		}
	}
	if result.IsPostponed {
		network.Send(d.Network, sender, result)
	} else {
		sendReply(d, message.Hash, sender, result)
	}
}

// canDecideCommit reports false for a group of an incomplete shard whose master may yet report the generation before the commit.
func (d *Directory) canDecideCommit(sender view.MemberID, shard *shardState, entry *entryRecord) bool {
	if shard.isComplete || !shard.isOpen || entry == nil {
		return shard.isComplete
	}
	source := shard.round.findReporter(entry.master)
	return sender == entry.master || source == nil || source.areGroupsKnown
}

// RouteQuery returns the master and generation for an operator's query, with
// peer.QueryDone, or else the query's result. A move of a group that does not exist creates it.
func (d *Directory) RouteQuery(query *peer.Query) (master view.MemberID, generation uint64, result peer.QueryResult) {
	hasResult := query.Target != 0 || query.Action == peer.ActionDump
	if !d.getShard(query.Hash).isOpen || !d.Network.HasCredit(query.Target, network.Reply) || hasResult && !d.canChange(query.Hash) {
		return 0, 0, peer.QueryRetry
	}
	shard := d.getShard(query.Hash)
	if groupCell, entry := d.findEntryByKey(query.Hash, query.Key); entry != nil {
		d.dropUnreportedMaster(groupCell)
		d.recoverOnDemand(groupCell)
	} else if shard.mayHide() {
		if missing := d.findMissingMember(shard.round); d.Network.IsDemoted(missing) || shard.isComplete {
			return missing, 0, peer.QueryDemoted
		}
		return 0, 0, peer.QueryRetry
	} else {
		lookup := peer.Lookup{LookupID: peer.LookupID{Hash: query.Hash}, Key: query.Key}
		lookup.DeclineCount = placement.MaxCreateAttempts
		d.createGroup(&lookup, query.Target, network.Reply)
	}
	switch _, entry := d.findEntryByKey(query.Hash, query.Key); {
	case entry == nil && query.Target != 0:
		return 0, 0, peer.QueryDeclined
	case entry == nil:
		return 0, 0, peer.QueryNoMaster
	case entry.flags&isUnmastered != 0 && query.Action == peer.ActionDump:
		return 0, 0, peer.QueryUnmastered
	case d.Network.IsDemoted(entry.master):
		return entry.master, 0, peer.QueryDemoted
	case !d.isServed(entry):
		return 0, 0, peer.QueryRetry
	default:
		return entry.master, entry.generation.Load(), peer.QueryDone
	}
}
