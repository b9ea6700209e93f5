package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file is what the handlers need of a shard's backup. One that changes an entry checks canChange, logs the change,
// and answers through sendResult. A copy may keep a user or an entry for too long, so a removal delays no result.

// canChange reports whether the backup of a group's shard, if any, has room for another change and its result.
func (d *Directory) canChange(hash uint32) bool {
	awaited, log := d.getBarrier(hash), d.sender.findLog(hash)
	if log != nil && !d.Network.HasCredit(log.receiver, network.Reply) {
		return false
	}
	return d.results.hasCapacity(awaited.member) || !d.Network.IsSilent(awaited.member) && !d.Memory.IsUnderPressure()
}

// getBarrier returns what the next result of a group's shard must wait for. Its earlier results wait for the same member.
func (d *Directory) getBarrier(hash uint32) barrier {
	index := d.GetShardIndex(hash)
	if d.sender.bypassIfSilent(index); d.sender.hasMovedBarrier {
		d.RerouteResults()
	}
	return d.sender.barriers[index]
}

// RerouteResults has each result wait for the member that its shard waits for now. It follows each change of the suspects.
func (d *Directory) RerouteResults() {
	for _, moved := range d.results.take(func(held *result) bool {
		index := d.GetShardIndex(held.lookup.Hash)
		d.sender.bypassIfSilent(index)
		return d.sender.barriers[index].member != held.barrier.member
	}) {
		moved.barrier = d.sender.barriers[d.GetShardIndex(moved.lookup.Hash)]
		d.results.add(moved)
	}
	d.sender.hasMovedBarrier = false
	d.sender.retry()
}

// logUpdate follows a change of an entry that keeps its generation. addedUser may be zero.
func (d *Directory) logUpdate(groupCell arena.Cell, addedUser view.MemberID) {
	d.logChange(groupCell, d.getEntry(groupCell).generation.Load(), addedUser)
}

// logChange is logUpdate for an entry that had previousGeneration, which is zero for a new one.
func (d *Directory) logChange(groupCell arena.Cell, previousGeneration uint64, addedUser view.MemberID) {
	hash := d.Groups.Get(groupCell).Hash
	log := d.sender.findLog(hash)
	switch {
	case log == nil:
		return
	case previousGeneration == 0:
		network.SendAs(d.Network, log.receiver, network.Reply, network.Lazy, d.exportEntry(groupCell, log.token))
	default:
		network.Send(d.Network, log.receiver, peer.EntryUpdate{
			Reference: peer.Reference{Hash: hash, Generation: previousGeneration}, Token: log.token,
			State: d.exportState(groupCell), AddedUser: addedUser,
		})
	}
	d.sender.advanceBarrier(d.GetShardIndex(hash))
}

// logRemoval follows the removal of a user, or precedes that of the entry if user is zero. The latter frees more memory
// than its message takes, so it needs no credit.
func (d *Directory) logRemoval(groupCell arena.Cell, user view.MemberID) {
	reference := peer.Reference{Hash: d.Groups.Get(groupCell).Hash, Generation: d.getEntry(groupCell).generation.Load()}
	if log := d.sender.findLog(reference.Hash); log != nil && (user == 0 || d.Network.HasCredit(log.receiver, network.Bulk)) {
		network.Send(d.Network, log.receiver, peer.EntryRemoval{Reference: reference, Token: log.token, User: user})
	}
}

// sendResult sends message once the backup has the changes of the shard so far. lookup is as in result.
func sendResult[M peer.Message[M]](d *Directory, lookup peer.LookupID, receiver view.MemberID, class network.Class, timing network.Timing, message M) {
	awaited := d.getBarrier(lookup.Hash)
	d.sender.closeEarlyWindow(d.GetShardIndex(lookup.Hash)) // an early forward must not pass this result
	d.results.add(result{lookup, receiver, class, timing, peer.Encode(&d.encoder, message), awaited})
}

// sendReply is sendResult for an answer to something other than a lookup.
func sendReply[M peer.Message[M]](d *Directory, hash uint32, receiver view.MemberID, message M) {
	sendResult(d, peer.LookupID{Hash: hash}, receiver, network.Reply, network.Immediate, message)
}

// ForwardQuery passes a query to the master that RouteQuery has returned. A move may have created the group, and follows that.
func (d *Directory) ForwardQuery(master view.MemberID, message peer.QueryMaster) {
	isCopyCurrent := master == d.Self && d.HasServiceLease(d.View.Epoch) // a takeover needs the master's demotion
	switch {
	case message.Action == peer.ActionDump && !isCopyCurrent:
		sendDumpResult(d, message.Hash, master, network.Notice, message)
	case message.Target == 0:
		network.Send(d.Network, master, message)
	default:
		sendResult(d, peer.LookupID{Hash: message.Hash}, master, network.Notice, network.Immediate, message)
	}
}

// SendEmptyDump answers a dump for which RouteQuery has returned peer.QueryNoMaster.
func (d *Directory) SendEmptyDump(query *peer.Query) {
	sendDumpResult(d, query.Hash, query.Origin, network.Reply, peer.QueryEnd{Token: query.Token, Result: peer.QueryNoMaster})
}

// sendDumpResult is sendResult with a new round trip to the backup, which shows that no later owner had inherited the shard
// when the dump arrived. The service lease cannot show that, since a shard also moves without a demotion. Without a copy
// that it can inherit, the next owner creates or takes over no group before this node has reported or is fenced.
func sendDumpResult[M peer.Message[M]](d *Directory, hash uint32, receiver view.MemberID, class network.Class, message M) {
	d.sender.renewBarrier(d.GetShardIndex(hash))
	sendResult(d, peer.LookupID{Hash: hash}, receiver, class, network.Immediate, message)
}

// dropResults drops the results of the terms that have ended since the previous view.
func (d *Directory) dropResults(previous *view.View) {
	for _, dropped := range d.results.take(func(held *result) bool {
		return d.GetShard(held.lookup.Hash) != previous.Shards[d.GetShardIndex(held.lookup.Hash)]
	}) {
		if peer.Type(dropped.message[0]) == peer.TypeQueryMaster { // the master answers it in any case
			d.results.send(&dropped)
		} else {
			d.sendRetry(dropped.lookup, peer.RetryPostponed)
		}
	}
}

// CanReleaseResults reports whether ReleaseResults has work.
func (d *Directory) CanReleaseResults() bool { return d.results.canRelease() }

// ReleaseResults sends the results whose changes the backups have processed.
func (d *Directory) ReleaseResults() { d.results.release() }

// CanRequestCopies reports whether RequestCopies has work.
func (d *Directory) CanRequestCopies() bool { return d.receiver.queue.CanResume() }

// RequestCopies asks for the copies of shards that the node needs, while the work budget lasts.
func (d *Directory) RequestCopies() { d.receiver.request() }

// CanSendCopies reports whether SendCopies has work.
func (d *Directory) CanSendCopies() bool {
	return (d.sender.isDue || d.sender.isScanning) && d.sender.canContinue()
}

// SendCopies sends the entries of the requested shards, while the work budget lasts.
func (d *Directory) SendCopies() { d.sender.continueCopies() }

// CanApplyCopies reports whether ApplyCopies has work.
func (d *Directory) CanApplyCopies() bool { return d.mustUpdateRounds || d.sender.hasMovedBarrier }

// ApplyCopies has the rounds, the scan and the held results follow the copies that have ended.
func (d *Directory) ApplyCopies() {
	if d.mustUpdateRounds {
		d.mustUpdateRounds = false
		d.requireRecoveryScan()
		d.UpdateRounds()
		d.resumeAllLookups()
	}
	if d.sender.hasMovedBarrier {
		d.RerouteResults()
	}
}

// CountBackups returns the number of shards of which the node has a complete backup, and the entries in all its copies.
func (d *Directory) CountBackups() (shardCount, entryCount int) {
	for index := range d.shards {
		if d.receiver.copies[index].phase == copyComplete {
			shardCount++
		}
		if !d.shards[index].isOpen {
			entryCount += int(d.shards[index].entryCount)
		}
	}
	return shardCount, entryCount
}
