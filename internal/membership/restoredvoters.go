package membership

import (
	"fmt"
	"maps"
	"slices"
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
