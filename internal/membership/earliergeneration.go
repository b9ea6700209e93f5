package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// After a needless `recover`, the other voters still are a quorum, and serve if they start before the recovered one.
// No voter of the new generation would fence their members. So these members keep their generation for as long as the
// new one has no coordinator, and the recovered voter waits until they have stopped.

// compareGeneration returns a positive number if the generation of message is later than this node's, and a negative one
// if it is earlier. Of two recoveries with equal generations, that of the lower node counts as later.
func (m *Machine) compareGeneration(message *Message) int {
	if message.Generation != m.generation || message.RecoveredNode == 0 || m.recoveredNode == 0 {
		return cmp.Compare(message.Generation, m.generation)
	}
	return cmp.Compare(m.recoveredNode, message.RecoveredNode)
}

// refuseGeneration reports whether this member or witness ignores the later generation of message.
func (m *Machine) refuseGeneration(message *Message) (isRefused bool) {
	if m.compareGeneration(message) <= 0 || !m.HasJoined() && m.now >= m.witnessDeadline || message.provesService() ||
		!slices.Contains([]string{"", m.clusterID, m.config.ClusterID}, message.ClusterID) {
		return false
	}
	if message.WitnessQuery != nil {
		m.reply(message, &Message{WitnessReport: &witnessReport{Address: message.To.Address}})
	}
	return true
}

// noteEarlierGeneration records whether the sender of message is a member of an earlier generation.
func (c *catchUp) noteEarlierGeneration(message *Message) {
	if c.compareGeneration(message) >= 0 {
		delete(c.earlierMemberTimes, message.From.Node)
	} else if message.WitnessReport != nil || message.Renewal != nil && message.Renewal.LeaseLeft > 0 {
		c.earlierMemberTimes[message.From.Node] = c.now
	}
}

// findGenerationWaitCondition names the members of an earlier generation that this only voter has recently heard, or returns "".
func (c *catchUp) findGenerationWaitCondition() string {
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(c.earlierMemberTimes)), func(node uint32) bool {
		return c.now-c.earlierMemberTimes[node] >= c.config.FailureTimeout
	})
	if c.diskCheck == nil || len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("nodes %v are members of the cluster from before `loftlock recover`: "+
		"stop every other daemon and lock holder, and then start the daemons again", nodes)
}
