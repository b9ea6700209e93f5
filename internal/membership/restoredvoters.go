package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// A catch-up tolerates one old disk. This file has the evidence of other nodes that several disks are old.

// noteMemberMessage records what a renewal or a join request shows about its sender.
func (c *catchUp) noteMemberMessage(message *Message) {
	if message.Renewal != nil {
		c.memberVersions[message.From.Node] = message.Renewal.Version
	} else if message.Join != nil {
		delete(c.memberVersions, message.From.Node)
	}
}

// findRestoreWaitCondition returns why the best log of several voters lacks committed changes, or "".
func (c *catchUp) findRestoreWaitCondition() string {
	if c.best == nil || c.diskCheck != nil {
		return ""
	}
	if c.witness.ReservedTerm > c.maxTerm {
		return "the voters' disks are older than the last start of an only voter" + RecoveryHint
	}
	for _, node := range slices.Sorted(maps.Keys(c.memberVersions)) {
		if c.memberVersions[node] > c.headers[len(c.headers)-1].Version && c.mayHaveLostViews() {
			return fmt.Sprintf("the voters' disks are older than what the running member on node %d has seen: "+
				"stop every daemon and lock holder, and start them again"+RecoveryHint, node)
		}
	}
	return ""
}

// hasSeveralCopies reports whether some quorum of several voters may consist of copied or empty disks, this one among them.
func (c *catchUp) hasSeveralCopies() bool {
	isCopy := c.provenance == store.ProvenanceCopied || !c.hasOwnLog()
	return c.diskCheck == nil && isCopy && !c.meetsEveryQuorum(c.originalTerms, 0, false)
}

// awaitOriginalDisks reports whether this voter still waits for a silent one, whose disk may show that
// repeatLostRemovals need not end any member.
func (c *catchUp) awaitOriginalDisks() (isWaiting bool) {
	isSilent := func(v replicated.Voter) bool {
		_, hasAnswered := c.terms[v.ID]
		return v.Node != c.config.Node && !hasAnswered
	}
	if !c.hasSeveralCopies() || !slices.ContainsFunc(c.listVoters(), isSilent) ||
		c.best.State.FindRecord(mayHaveLostRemoval) == nil {
		return false
	}
	c.originalDeadline = cmp.Or(c.originalDeadline, c.now+2*c.config.FailureTimeout)
	return c.now < c.originalDeadline
}

func mayHaveLostRemoval(member *replicated.Record) bool {
	return member.Fence.Method == fence.MethodLease && !member.IsIdle
}

// raiseRestoredEpoch stores epoch. Every message carries it, so that no leader is elected without it.
func (m *Machine) raiseRestoredEpoch(epoch uint32) {
	if epoch > m.restoredEpoch {
		m.restoredEpoch = epoch
		m.disk.requestWrite()
	}
}

// repeatLostRemovals ends the members whose locks a change that the copied disks lack may have released.
// An agent would have stopped such a member, but the expiry of its lease leaves no trace.
func (c *coordinator) repeatLostRemovals() {
	for member := range c.getState().AllRecords() {
		if c.restoredEpoch != 0 && member.JoinEpoch <= c.restoredEpoch && mayHaveLostRemoval(member) {
			c.decideDeath(member, "several voters have started on copied disks, which may lack its removal")
		}
	}
}
