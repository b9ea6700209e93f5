package membership

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// A cluster's ID derives from the key with which its state was created, and
// stays on the disks when the key changes. The key authenticates a node; the ID
// keeps out a data directory of another cluster. An empty disk adopts the ID of
// the cluster that it meets.

// acceptCluster reports whether message belongs to this node's cluster, and
// adopts the sender's cluster ID where that is due.
func (m *Machine) acceptCluster(message *Message) bool {
	switch {
	case message.ClusterID == m.clusterID || message.ClusterID == "":
		return true
	case m.clusterID == "":
	case !m.hasClusterState() && message.provesCluster():
		m.adoptGeneration(0, 0, 0) // The first ID that it met was that of a left-over data directory.
	case message.ClusterID == m.config.ClusterID && m.compareGeneration(message) > 0:
		// Recover ran on an empty disk after a key change, and named the cluster after the present key.
	default:
		m.clusterMismatch = fmt.Sprintf("the data directory of node %d belongs to cluster %q, and this node's to %q: "+
			"delete %s where it is from another cluster",
			message.From.Node, message.ClusterID, m.clusterID, store.FileName)
		if message.Redirect == nil { // The sender learns of the mismatch or of the recovery.
			m.member.sendRedirect(message)
		}
		return false
	}
	m.clusterID, m.clusterMismatch = message.ClusterID, ""
	return true
}

func (m *Machine) hasClusterState() bool {
	return m.member.savedEpoch != 0 || m.replica != nil || m.idleLog != nil || m.witness != store.WitnessRecord{}
}

// provesCluster reports whether m comes from a voter or names a coordinator.
// Any other message may come from a node whose data directory is left over.
func (m *Message) provesCluster() bool {
	return m.isBetweenVoters() || m.WitnessQuery != nil || m.provesService()
}

// provesService reports whether m comes from a voter that has caught up, or names a coordinator.
func (m *Message) provesService() bool {
	return m.Raft != nil || m.Update != nil || m.JoinReply != nil ||
		m.Redirect != nil && (m.Redirect.Coordinator.Address != "" || m.Redirect.IsQueued)
}
