package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type sendingPhase uint8

const (
	sendingNone      sendingPhase = iota
	sendingRequested              // the shard is not complete yet, or the next pass has not started
	sendingStalled                // the receiver has fallen silent during a pass, and waits for another
	sendingScanned                // the running pass sends the shard's entries
	sendingBypassed               // the receiver has all entries, but is silent, and no result waits for it
	sendingEnded
)

// outgoingCopy is a request for the entries of one shard. From sendingStalled on, the receiver also gets each change.
type outgoingCopy struct {
	phase sendingPhase
	// hasRack is the node's HasRack at the time of the request.
	hasRack  bool
	receiver view.MemberID
	token    uint32
	// version is that of the last CopyEnd.
	version uint64
}

// entrySource is the directory as a copySender needs it.
type entrySource interface {
	// canExport reports whether the node's entries of a shard include each group that may have locks, with all its users.
	canExport(shardIndex int) bool
	countShardEntries(shardIndex int) int
	exportEntry(groupCell arena.Cell, token uint32) peer.EntryCopy
}

// copySender answers the requests for copies. All that are waiting share one pass over the node's groups.
type copySender struct {
	*node.Node
	source entrySource
	copies []outgoingCopy // by shard
	// barriers has, by shard, what a result must wait for: the last change in the link to a complete backup, the Bypass
	// in the link to the arbiter, or nothing. hasMovedBarrier is set once one has another member.
	barriers        []barrier
	hasMovedBarrier bool
	// earlyCounts has, by shard, the number of early forwards since the barrier was last seen passed.
	earlyCounts []uint8
	// isDue is set if a request may be able to start, and isWaiting if one could not.
	isDue, isWaiting bool

	isScanning bool
	position   store.Scan
	// groups holds those that the pass has listed and has yet to send. isLast is set if it will list no more.
	groups []arena.Cell
	isLast bool
	// blockedOn is the receiver for whose credit the pass waits.
	blockedOn view.MemberID
}

// findLog returns the copy that must get the changes of a group's entry, or nil. It gives up one for which no result
// waits, if that is silent and has no credit left.
func (s *copySender) findLog(hash uint32) *outgoingCopy {
	index := s.GetShardIndex(hash)
	switch found := &s.copies[index]; {
	case found.phase < sendingStalled:
	case found.phase == sendingEnded || s.Network.HasCredit(found.receiver, network.Reply) || !s.Network.IsSilent(found.receiver):
		return found
	default:
		s.decline(index)
	}
	return nil
}

// decline ends any request for a shard with the answer that there is no copy.
func (s *copySender) decline(shardIndex int) {
	if declined := s.copies[shardIndex]; declined.phase != sendingNone {
		s.copies[shardIndex] = outgoingCopy{}
		network.Send(s.Network, declined.receiver, peer.CopyEnd{ShardIndex: uint16(shardIndex), Token: declined.token})
	}
}

// reset forgets the request for a shard, whose receiver has no copy that can be inherited any more.
func (s *copySender) reset(shardIndex int) {
	s.copies[shardIndex] = outgoingCopy{}
	s.setBarrier(shardIndex, 0)
}

// addRequest replaces any earlier request for the shard. Token zero only ends that.
func (s *copySender) addRequest(shardIndex int, receiver view.MemberID, token uint32) {
	if s.reset(shardIndex); token != 0 {
		s.copies[shardIndex], s.isDue = outgoingCopy{phase: sendingRequested, hasRack: s.HasRack, receiver: receiver, token: token}, true
	}
}

// setBarrier has the results of a shard wait for all messages so far to member, which may be zero.
func (s *copySender) setBarrier(shardIndex int, member view.MemberID) {
	s.hasMovedBarrier = s.hasMovedBarrier || s.barriers[shardIndex].member != member
	if s.barriers[shardIndex] = (barrier{}); member != 0 {
		s.barriers[shardIndex] = barrier{member, s.Network.GetMessageEndOffset(member)}
	}
}

// advanceBarrier follows each change that has been logged.
func (s *copySender) advanceBarrier(shardIndex int) {
	if current := &s.copies[shardIndex]; current.phase == sendingEnded {
		s.setBarrier(shardIndex, current.receiver)
	}
}

// renewBarrier has the results of a shard wait for a new acknowledgement of its backup, even if nothing has changed.
func (s *copySender) renewBarrier(shardIndex int) {
	if current := &s.copies[shardIndex]; current.phase == sendingEnded {
		s.Network.RequestAcknowledgement(current.receiver)
		s.advanceBarrier(shardIndex)
	}
}

// bypassIfSilent has a shard wait for its arbiter in place of a silent backup.
func (s *copySender) bypassIfSilent(shardIndex int) {
	current := &s.copies[shardIndex]
	if current.phase != sendingEnded || !s.Network.IsSilent(current.receiver) || s.View.Shards[shardIndex].Owner != s.Self {
		return
	}
	if backup := s.View.GetBackup(shardIndex); backup.Arbiter != 0 && !s.Network.IsSilent(backup.Arbiter) {
		current.phase, s.isWaiting = sendingBypassed, true
		network.Send(s.Network, backup.Arbiter, peer.Bypass{CopyVersion: peer.CopyVersion{ShardIndex: uint16(shardIndex), Epoch: backup.Epoch, Version: current.version}})
		s.setBarrier(shardIndex, backup.Arbiter)
	}
}

// retry follows anything that may let a waiting request start.
func (s *copySender) retry() { s.isDue = s.isDue || s.isWaiting }

func (s *copySender) canContinue() bool {
	if !s.isScanning {
		return s.isDue
	}
	return s.Network.HasCredit(s.blockedOn, network.Bulk) || s.Network.IsSilent(s.blockedOn)
}

// continueCopies works while the work budget lasts.
func (s *copySender) continueCopies() {
	for s.canContinue() && s.Cells.HasWorkBudget() {
		switch {
		case !s.isScanning:
			s.startPass()
		case len(s.groups) > 0:
			s.sendNextEntry()
		case s.isLast:
			s.endPass()
		default:
			groups, isLast := s.Groups.ListNext(&s.position, store.PartEntry)
			s.groups, s.isLast = append(s.groups, groups...), isLast
		}
	}
}

func (s *copySender) startPass() {
	s.isDue, s.isWaiting = false, false
	s.Cells.AddWork(len(s.copies) / shardsPerWorkUnit)
	for index := range s.copies {
		switch current := &s.copies[index]; {
		case current.phase == sendingNone || current.phase == sendingEnded:
		case !s.source.canExport(index) || s.Network.IsSilent(current.receiver):
			s.isWaiting = true
		case current.phase == sendingBypassed || s.source.countShardEntries(index) == 0:
			s.endCopy(index)
		default:
			current.phase, s.isScanning = sendingScanned, true
		}
	}
}

// sendNextEntry takes a cell that may have been freed or reused.
func (s *copySender) sendNextEntry() {
	cell := s.groups[len(s.groups)-1]
	group := s.Groups.Check(cell)
	current := &s.copies[s.GetShardIndex(group.Hash)]
	switch s.blockedOn = 0; {
	case group.Entry == 0 || current.phase != sendingScanned:
	case s.Network.HasCredit(current.receiver, network.Bulk):
		network.Send(s.Network, current.receiver, s.source.exportEntry(cell, current.token))
	case s.Network.IsSilent(current.receiver):
		current.phase, s.isWaiting = sendingStalled, true
	default:
		s.blockedOn = current.receiver
		return
	}
	s.groups = s.groups[:len(s.groups)-1]
}

func (s *copySender) endPass() {
	s.isScanning, s.isLast, s.groups = false, false, nil
	s.Cells.AddWork(len(s.copies) / shardsPerWorkUnit)
	for index := range s.copies {
		if s.copies[index].phase == sendingScanned {
			s.endCopy(index)
		}
	}
}

func (s *copySender) endCopy(shardIndex int) {
	ended := &s.copies[shardIndex]
	ended.phase, ended.version = sendingEnded, s.AdvanceClock(1)
	network.Send(s.Network, ended.receiver, peer.CopyEnd{ShardIndex: uint16(shardIndex), Token: ended.token, Version: ended.version})
	s.advanceBarrier(shardIndex)
}
