package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group that someone waits for is taken from a demoted master as from a dead one: it is rebuilt from its users, each
// of which then ignores the old generation. That needs no help from the master, unless it is a user itself. In that
// case its claim, if it has made one, bounds its locks until it answers; see master/claim.go.

// claimCost is the memory that a claim is charged.
const claimCost = 96

type claim struct {
	slots peer.Slots
	// absentNode is the master that has made the claim, once the group is being taken from it.
	absentNode view.MemberID
}

// handleClaim is a compare-and-swap on the generation. Without memory for the bound, the entry claims everything.
func (d *Directory) handleClaim(sender view.MemberID, message peer.Claim) {
	groupCell, entry := d.findEntry(message.Reference, entryMastered)
	if entry == nil || !d.canChange(message.Hash) {
		return
	}
	d.deleteClaim(groupCell)
	if message.KeepsValues {
		entry.flags |= keepsValues
	} else if message.Slots != peer.AllSlots() {
		d.storeClaim(groupCell, message.Slots)
	}
	d.logUpdate(groupCell, 0)
	timing := network.Lazy
	if message.IsAwaited {
		timing = network.Immediate
	}
	sendResult(d, peer.LookupID{Hash: message.Hash}, sender, network.Reply, timing, peer.Claimed{Reference: message.Reference, Token: message.Token})
}

// storeClaim takes a group without a claim, and does nothing while memory is short.
func (d *Directory) storeClaim(groupCell arena.Cell, slots peer.Slots) {
	if !d.Memory.IsUnderPressure() {
		d.claims[groupCell] = &claim{slots: slots}
		*d.Memory.HeapBytes += claimCost
	}
}

func (d *Directory) deleteClaim(groupCell arena.Cell) {
	if d.claims[groupCell] != nil {
		delete(d.claims, groupCell)
		*d.Memory.HeapBytes -= claimCost
	}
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
	bound, users := d.claims[groupCell], d.listUsers(groupCell)
	for index := range users.Len() {
		if user := users.Get(index); d.Network.IsDemoted(user) && (user != entry.master || bound == nil) {
			return
		}
	}
	if bound != nil {
		bound.absentNode = entry.master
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
