package directory

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// An inherited entry with the flag mayLackUsers may lack the requesters of early forwards. Its group is served, but gets no other
// master, and its shard's round does not end. The master names those users before its reports. If it has failed too, the round is
// repeated with all members and their uses, and each member that cannot report counts as a user.

func (d *Directory) setMayLackUsers(groupCell arena.Cell, mustSet bool) {
	entry, shard := d.getEntry(groupCell), d.getShard(d.Groups.Get(groupCell).Hash)
	if entry.flags&mayLackUsers != 0 {
		entry.flags &^= mayLackUsers
		shard.incompleteEntryCount--
	}
	if mustSet {
		entry.flags |= mayLackUsers
		shard.incompleteEntryCount++
	}
}

func (d *Directory) countIncompleteEntries(current *round) (count int) {
	for _, index := range current.shardIndexes {
		count += int(d.shards[index].incompleteEntryCount)
	}
	return count
}

func (d *Directory) handleEarlyUser(sender view.MemberID, message peer.EarlyUser) {
	if d.GetShard(message.Hash) != (view.Shard{Owner: d.Self, Epoch: message.ShardEpoch}) || !d.getShard(message.Hash).isInherited {
		return
	}
	for cell, entry := range d.eachEntryWithHash(message.Hash) {
		if entry.master == sender && d.IsAlive(message.User) {
			d.addMissingUser(cell, message.User)
		}
	}
}

// addMissingUser needs no credit for its log, since earlyWindowLength bounds the users that a shard lacks.
func (d *Directory) addMissingUser(groupCell arena.Cell, user view.MemberID) {
	if entry := d.getEntry(groupCell); entry.flags&mayLackUsers != 0 && d.addUser(entry, user) {
		d.logUpdate(groupCell, user)
		d.sender.closeEarlyWindow(d.GetShardIndex(d.Groups.Get(groupCell).Hash))
	}
}

// completeUsers reports whether an entry of an open shard has all its users. If its master cannot report them, it has the
// round ask all members.
func (d *Directory) completeUsers(groupCell arena.Cell) bool {
	entry, hash := d.getEntry(groupCell), d.Groups.Get(groupCell).Hash
	if entry.flags&mayLackUsers == 0 {
		return true
	}
	current := d.getShard(hash).round
	switch master := current.findReporter(entry.master); {
	case master != nil && master.hasSentEarlyUsers:
		// Without this log, the loss of the owner's rack would need the reports of all members.
		if d.setMayLackUsers(groupCell, false); !d.sender.isWitness(d.GetShardIndex(hash), entry.master) && d.canChange(hash) {
			d.logUpdate(groupCell, 0)
		}
		return true
	case d.MayBeRunning(entry.master) && !d.Network.IsDemoted(entry.master):
	case !current.needsUsers:
		current.needsUsers, d.mustUpdateRounds = true, true
	case current.hasUsers && d.canChange(hash):
		d.addAbsentUsers(groupCell, current.absentUsers)
		return true
	}
	return false
}

// addAbsentUsers omits the master and the previous owner, which a copy lists if they use the group.
func (d *Directory) addAbsentUsers(groupCell arena.Cell, absentUsers []view.MemberID) {
	entry, index := d.getEntry(groupCell), d.GetShardIndex(d.Groups.Get(groupCell).Hash)
	for _, id := range absentUsers {
		if id != entry.master && id != d.View.GetBackup(index).PreviousOwner {
			d.addUser(entry, id)
		}
	}
	d.Cells.AddWork(len(absentUsers))
	d.setMayLackUsers(groupCell, false)
	d.logChange(groupCell, 0, 0)
	d.sender.closeEarlyWindow(index)
}

// restartWithUsers ends an attempt that has omitted the users. The next one asks all present members.
func (d *Directory) restartWithUsers(current *round) {
	reporters := d.newRound(current.shardEpoch).reporters
	for index := range reporters {
		if earlier := current.findReporter(reporters[index].id); earlier != nil {
			reporters[index] = *earlier
		}
	}
	current.reporters, current.token, current.omitsUsers, current.hasEnded = reporters, 0, false, false
	current.resetReporters()
}

// updateAbsentUsers follows each change of a round's reporters.
func (d *Directory) updateAbsentUsers(current *round) {
	hadUsers := current.hasUsers
	current.hasUsers = current.needsUsers && !current.omitsUsers && current.token != 0 &&
		!slices.ContainsFunc(current.reporters, func(listed reporter) bool { return !listed.isFinished && !d.Network.IsDemoted(listed.id) })
	if !current.hasUsers {
		return
	}
	current.absentUsers = append(current.absentUsers[:0], current.predecessors...)
	for _, listed := range current.reporters {
		if !listed.isFinished {
			current.absentUsers = append(current.absentUsers, listed.id)
		}
	}
	if !hadUsers {
		d.requireRecoveryScan()
		d.resumeAllLookups()
	}
}
