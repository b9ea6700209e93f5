package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// An early forward passes a lookup that only adds a user to a master outside the owner's rack, without waiting for the backup.
// That master keeps the user while the backup may lack it, and reports it to the shard's next owner. See missingusers.go.

// earlyWindowLength is the most early forwards of one shard that its backup may lack, and so the most users that a master keeps for it.
const earlyWindowLength = 8

// isWitness reports whether master may get early forwards for a shard. The result is constant for one copy of the shard.
func (s *copySender) isWitness(shardIndex int, master view.MemberID) bool {
	member := s.View.FindMember(master)
	return member != nil && master != s.Self && (!s.copies[shardIndex].hasRack || !member.SharesRack(s.View.FindMember(s.Self)))
}

// closeEarlyWindow allows no early forward until the shard's barrier has been passed.
func (s *copySender) closeEarlyWindow(shardIndex int) { s.earlyCounts[shardIndex] = earlyWindowLength }

// canForwardEarly precedes the change that lookup makes.
func (d *Directory) canForwardEarly(lookup *peer.Lookup, master view.MemberID) bool {
	index := d.GetShardIndex(lookup.Hash)
	if d.results.hasPassed(d.getBarrier(lookup.Hash)) {
		d.sender.earlyCounts[index] = 0
	}
	switch {
	case lookup.Acquisition.Options&peer.OptionValue != 0: // The master relies on the flag keepsValues.
		return false
	case lookup.Requester == d.Self, lookup.Requester == master: // If both fail, the next owner needs the report of neither.
		return false
	case d.shards[index].round != nil: // The forward would displace users that the master has yet to report.
		return false
	}
	return d.sender.copies[index].phase == sendingEnded && d.sender.earlyCounts[index] < earlyWindowLength && d.sender.isWitness(index, master)
}

func (d *Directory) forwardEarly(master view.MemberID, message peer.Forward) {
	if d.results.canRelease() {
		d.results.release() // one of them may give master its copy
	}
	index := d.GetShardIndex(message.Hash)
	if awaited := d.sender.barriers[index]; !d.results.hasPassed(awaited) {
		d.sender.earlyCounts[index]++
		if message.EarlyCount = d.sender.earlyCounts[index]; message.EarlyCount == earlyWindowLength {
			d.Network.RequestAcknowledgement(awaited.member)
		}
	}
	network.Send(d.Network, master, message)
}
