package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group that someone waits for is taken from a demoted master as from a dead one: it is rebuilt from its users, each
// of which then ignores the old generation. The rebuild omits the demoted users that the master's claim bounds; see package
// intent. A claim describes the generation of an entry in entryMastered. In any other state it is that of the last
// master that has served the group, and ends when the next one does.

// The memory that a claim is charged, with and without a record of its own.
const claimCost, readOnlyClaimCost = 192, 40

func getClaimCost(claim *peer.Intents) int {
	if claim == intent.ReadOnly {
		return readOnlyClaimCost
	}
	return claimCost
}

// handleClaim is a compare-and-swap on the generation. Without memory for the bound, the entry claims everything.
func (d *Directory) handleClaim(sender view.MemberID, message peer.Claim) {
	groupCell, entry := d.findEntry(message.Reference, entryMastered)
	if entry == nil || !d.canChange(message.Hash) || message.ShardEpoch != d.GetShard(message.Hash).Epoch {
		return
	}
	d.deleteClaim(groupCell)
	if message.KeepsValues {
		entry.flags |= keepsValues
	} else if intent.IsBounded(&message.Intents, intent.OfDomain) {
		d.storeClaim(groupCell, message.Intents)
	}
	if d.logUpdate(groupCell, 0); message.Token == 0 {
		return
	}
	timing := network.Lazy
	if message.IsAwaited {
		timing = network.Immediate
	}
	sendResult(d, peer.LookupID{Hash: message.Hash}, sender, network.Reply, timing, peer.Claimed{Reference: message.Reference, Token: message.Token})
}

// storeClaim takes a group without a claim, and does nothing above the admission watermark.
func (d *Directory) storeClaim(groupCell arena.Cell, claim peer.Intents) {
	if !d.Memory.CanAllocate(store.CountHeapCells(claimCost), d.Memory.Admission) {
		return
	}
	stored := intent.ReadOnly
	if claim != *stored {
		stored = new(claim)
	}
	d.claims[groupCell] = stored
	*d.Memory.HeapBytes += getClaimCost(stored)
}

func (d *Directory) deleteClaim(groupCell arena.Cell) {
	if deleted := d.claims[groupCell]; deleted != nil {
		delete(d.claims, groupCell)
		*d.Memory.HeapBytes -= getClaimCost(deleted)
	}
}

// canOmit reports whether the next master can serve a group without user.
func (d *Directory) canOmit(groupCell arena.Cell, user view.MemberID) bool {
	return intent.CanOmit(d.claims[groupCell], d.View, user)
}

// recoverOnDemand has a group that someone waits for rebuilt ahead of others, if it needs that. It may delete the entry.
func (d *Directory) recoverOnDemand(groupCell arena.Cell) {
	if d.takeOver(groupCell); !d.isServed(d.getEntry(groupCell)) {
		d.prioritizePlacement(groupCell)
	}
}

// takeOver makes a group an orphan if its master is demoted, and a rebuild would put it into service.
func (d *Directory) takeOver(groupCell arena.Cell) {
	entry, hash := d.getEntry(groupCell), d.Groups.Get(groupCell).Hash
	if !d.Network.IsDemoted(entry.master) || d.IsReplaced(entry.master) || entry.state != entryMastered || entry.flags&keepsValues != 0 ||
		!d.getShard(hash).isComplete || !d.Network.HasCredit(entry.master, network.Reply) {
		return
	}
	// Superseded is not held, since the master takes any later frame as a sign that it knows all takeovers. It must not pass a Create.
	if d.results.hasResult(d.getBarrier(hash).member, entry.master, hash) {
		return
	}
	if !d.completeUsers(groupCell) {
		return
	}
	users := d.listUsers(groupCell)
	for index := range users.Len() {
		if user := users.Get(index); d.Network.IsDemoted(user) && !d.canOmit(groupCell, user) {
			return
		}
	}
	d.TakeoverCount++
	reference := peer.Reference{Hash: hash, Generation: entry.generation.Load()}
	network.Send(d.Network, entry.master, peer.Superseded{Reference: reference})
	entry.master = 0
	d.setState(groupCell, entryOrphaned)
	d.queueOrphan(groupCell, 0)
}

// handleInquiry needs no answer in doubt, since the requester repeats it.
func (d *Directory) handleInquiry(sender view.MemberID, message peer.Inquiry) {
	shard := d.getShard(message.Hash)
	switch groupCell, entry := d.findGeneration(message.Reference); {
	case !shard.isOpen || !d.canChange(message.Hash):
	case entry != nil:
		d.recoverOnDemand(groupCell)
	case !shard.mayHide():
		sendReply(d, message.Hash, sender, peer.NotMaster(message))
	}
}
