package directory

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// refillDelay is the time after a lack of memory for which the node requests no backup.
	refillDelay = 5 * time.Second
	// shardsPerWorkUnit gives the cost of a loop over all shards.
	shardsPerWorkUnit = 16
)

// copyPhase describes a node's entries of a shard that it does not serve.
type copyPhase uint8

const (
	copyNone      copyPhase = iota // the scan drops them
	copyNeeded                     // the same, and then the node requests a copy
	copyRequested                  // they are a part of the copy
	copyComplete                   // they are the backup of the view's pair
	copyUnchecked                  // they are the backup of the last pair of the previous term, unless its arbiter objects
	copyRetired                    // they are complete, are of the last pair of the previous term, and are kept for the new owner
)

type incomingCopy struct {
	phase copyPhase
	// isQueued is set while the shard waits in the queue for the credit of blocker, which may be zero.
	isQueued bool
	blocker  view.MemberID
	// The previous owner or the previous backup has answered that it has no copy.
	hasOwnerDeclined, hasBackupDeclined bool
	// source has been sent the request with token.
	source view.MemberID
	token  uint32
	// version is that of the last CopyEnd of a backup.
	version uint64
}

// entryStore is the directory as a copyReceiver needs it.
type entryStore interface {
	countShardEntries(shardIndex int) int
	// requireScan has the entries dropped that copyReceiver.keepsEntries does not protect.
	requireScan()
	// endInheritance tells the owner of a shard whether it has got a complete copy.
	endInheritance(shardIndex int, isComplete bool)
	// endCheck says whether the node can pass on the copy that it has kept for the new owner.
	endCheck(shardIndex int, isValid bool)
}

// copyReceiver gets the copies of the shards that the node backs up or inherits, and knows which of them are complete.
// No other node needs to know that, so a node without memory for a copy just drops it.
type copyReceiver struct {
	*node.Node
	store  entryStore
	copies []incomingCopy // by shard
	queue  network.WaitQueue[uint16]
	// isWaiting is set while a copy may be needed or requested.
	isWaiting bool
	refillAt  time.Duration
}

func (r *copyReceiver) isOwner(shardIndex int) bool { return r.View.Shards[shardIndex].Owner == r.Self }

// keepsEntries reports whether the node needs its entries of a shard that is not open.
func (r *copyReceiver) keepsEntries(shardIndex int) bool {
	return r.copies[shardIndex].phase >= copyRequested
}

// isInheriting reports whether the node waits for the copy of a shard that it owns.
func (r *copyReceiver) isInheriting(shardIndex int) bool {
	return r.copies[shardIndex].phase != copyNone && r.isOwner(shardIndex)
}

// isRetired reports whether the node keeps a copy of a shard for its new owner.
func (r *copyReceiver) isRetired(shardIndex int) bool {
	return r.copies[shardIndex].phase >= copyUnchecked && !r.isOwner(shardIndex)
}

// accepts reports whether a message belongs to the present request for a shard.
func (r *copyReceiver) accepts(shardIndex int, sender view.MemberID, token uint32) bool {
	return r.copies[shardIndex].token == token && r.copies[shardIndex].source == sender
}

// startTerm follows a new assignment of a shard. wasComplete says that the node has owned it with all entries.
func (r *copyReceiver) startTerm(shardIndex int, previous view.Backup, wasComplete bool) {
	isLastPair := previous.Epoch != 0 && previous.Epoch == r.View.GetBackup(shardIndex).PreviousEpoch
	last := r.copies[shardIndex]
	switch r.copies[shardIndex] = (incomingCopy{}); {
	case isLastPair && last.phase == copyComplete && previous.Arbiter == 0:
		r.endCheck(shardIndex, true)
	case isLastPair && last.phase == copyComplete:
		r.copies[shardIndex], r.isWaiting = incomingCopy{phase: copyUnchecked, version: last.version}, true
	case isLastPair && wasComplete && !r.isOwner(shardIndex):
		r.copies[shardIndex].phase = copyRetired
	case !r.isOwner(shardIndex) || r.chooseSource(shardIndex) != 0:
		r.resetCopy(shardIndex)
	}
}

// startPair follows a change of a shard's backup within its term.
func (r *copyReceiver) startPair(shardIndex int) {
	if !r.isOwner(shardIndex) && !r.isRetired(shardIndex) {
		r.resetCopy(shardIndex)
	}
}

// resetCopy forgets the node's copy of a shard, and has another requested if the view calls for one.
func (r *copyReceiver) resetCopy(shardIndex int) {
	current := &r.copies[shardIndex]
	if *current = (incomingCopy{}); r.isOwner(shardIndex) || r.View.GetBackup(shardIndex).Member == r.Self {
		current.phase, r.isWaiting = copyNeeded, true
		r.schedule(shardIndex, 0)
	}
	if r.store.countShardEntries(shardIndex) > 0 {
		r.store.requireScan()
	}
}

func (r *copyReceiver) schedule(shardIndex int, blocker view.MemberID) {
	if current := &r.copies[shardIndex]; !current.isQueued || current.blocker != blocker {
		current.isQueued, current.blocker = true, blocker
		r.queue.Add(blocker, network.Bulk, uint16(shardIndex))
	}
}

// retry follows each view, scan and housekeeping interval.
func (r *copyReceiver) retry() {
	if !r.isWaiting {
		return
	}
	r.isWaiting = false
	for index := range r.copies {
		switch current := &r.copies[index]; {
		case r.isInheriting(index) || current.phase == copyUnchecked:
			r.requestCopy(index)
			r.Network.Probe(current.source)
		case current.phase == copyNeeded && !current.isQueued && r.canRefill():
			r.schedule(index, 0)
		}
		r.isWaiting = r.isWaiting || r.copies[index].phase == copyNeeded || r.copies[index].phase == copyUnchecked || r.isInheriting(index)
	}
}

func (r *copyReceiver) canRefill() bool {
	return r.Now >= r.refillAt && r.Memory.CanAllocate(0, r.Memory.Admission)
}

// chooseSource returns the node that the owner of a shard must ask for it, or zero if none is left. The entries of two
// sources may be mixed, since each has every change that a result has revealed.
func (r *copyReceiver) chooseSource(shardIndex int) (chosen view.MemberID) {
	current, backup := &r.copies[shardIndex], r.View.GetBackup(shardIndex)
	for _, id := range [...]view.MemberID{current.source, backup.PreviousOwner, backup.Previous.Member} {
		hasDeclined := id == backup.PreviousOwner && current.hasOwnerDeclined || id == backup.Previous.Member && current.hasBackupDeclined
		if backup.PreviousEpoch != 0 && id != r.Self && r.Network.IsInService(id) && !hasDeclined &&
			(chosen == 0 || r.Network.IsSilent(chosen) && !r.Network.IsSilent(id)) {
			chosen = id
		}
	}
	return chosen
}

// request sends the requests that are due, while the work budget lasts.
func (r *copyReceiver) request() {
	r.queue.Resume(func(index uint16) {
		r.copies[index].isQueued = false
		r.requestCopy(int(index))
	})
}

func (r *copyReceiver) requestCopy(shardIndex int) {
	current, shard := &r.copies[shardIndex], r.View.Shards[shardIndex]
	source, epoch := shard.Owner, r.View.GetBackup(shardIndex).Epoch
	if r.isOwner(shardIndex) {
		source, epoch = r.chooseSource(shardIndex), shard.Epoch
	}
	switch {
	case current.phase == copyUnchecked:
		r.requestCheck(shardIndex)
	case current.phase != copyNeeded && current.phase != copyRequested:
	case source == 0:
		r.giveUp(shardIndex)
	case source == current.source, current.phase == copyNeeded && r.store.countShardEntries(shardIndex) > 0:
	case !r.isOwner(shardIndex) && !r.canRefill():
	case !r.Network.HasCredit(source, network.Bulk):
		if r.Network.Probe(source); current.phase == copyNeeded {
			r.schedule(shardIndex, source)
		}
	default:
		current.phase, current.source, current.token = copyRequested, source, r.AllocateToken()
		network.Send(r.Network, source, peer.CopyRequest{ShardIndex: uint16(shardIndex), Epoch: epoch, Token: current.token})
	}
}

func (r *copyReceiver) requestCheck(shardIndex int) {
	switch current, backup := &r.copies[shardIndex], r.View.GetBackup(shardIndex); {
	case !r.Network.IsInService(backup.Previous.Arbiter):
		r.endCheck(shardIndex, false)
	case current.source != 0:
	case !r.Network.HasCredit(backup.Previous.Arbiter, network.Bulk):
		r.schedule(shardIndex, backup.Previous.Arbiter)
	default:
		current.source, current.token = backup.Previous.Arbiter, r.AllocateToken()
		checked := peer.CopyVersion{ShardIndex: uint16(shardIndex), Epoch: backup.PreviousEpoch, Version: current.version}
		network.Send(r.Network, current.source, peer.CopyCheck{CopyVersion: checked, Token: current.token})
	}
}

func (r *copyReceiver) endCheck(shardIndex int, isValid bool) {
	switch {
	case !isValid:
		r.resetCopy(shardIndex)
	case r.isOwner(shardIndex):
		r.endInheritance(shardIndex, true)
	default:
		r.copies[shardIndex] = incomingCopy{phase: copyRetired}
	}
	r.store.endCheck(shardIndex, isValid)
}

// getMemoryLimit returns the usage up to which a shard's copy may grow. A refill leaves the memory reserve to the rebuilds.
func (r *copyReceiver) getMemoryLimit(shardIndex int) int64 {
	switch {
	case r.isOwner(shardIndex):
		return r.Memory.Records
	case r.copies[shardIndex].phase == copyComplete:
		return r.Memory.Rebuild
	}
	return r.Memory.Admission
}

// giveUp drops a copy that lacks memory or a source.
func (r *copyReceiver) giveUp(shardIndex int) {
	if r.isOwner(shardIndex) {
		r.endInheritance(shardIndex, false)
		return
	}
	r.refillAt = r.Now + refillDelay
	network.SendAs(r.Network, r.copies[shardIndex].source, network.Reply, network.Immediate,
		peer.CopyRequest{ShardIndex: uint16(shardIndex), Epoch: r.View.GetBackup(shardIndex).Epoch})
	r.resetCopy(shardIndex)
}

func (r *copyReceiver) endInheritance(shardIndex int, isComplete bool) {
	r.copies[shardIndex] = incomingCopy{}
	r.store.endInheritance(shardIndex, isComplete)
}

func (r *copyReceiver) handleCopyEnd(sender view.MemberID, message peer.CopyEnd) {
	index := int(message.ShardIndex) % len(r.copies)
	switch current, backup := &r.copies[index], r.View.GetBackup(index); {
	case !r.accepts(index, sender, message.Token):
	case current.phase == copyUnchecked:
		r.endCheck(index, message.Version != 0)
	case message.Version == 0 && !r.isOwner(index):
		r.resetCopy(index)
	case message.Version == 0:
		current.hasOwnerDeclined = current.hasOwnerDeclined || sender == backup.PreviousOwner
		current.hasBackupDeclined = current.hasBackupDeclined || sender == backup.Previous.Member
		r.requestCopy(index)
	case r.isOwner(index):
		r.endInheritance(index, true)
	default:
		current.phase, current.version = copyComplete, message.Version
	}
}
