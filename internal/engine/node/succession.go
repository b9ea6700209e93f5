package node

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// IsReplaced reports whether a member has exited and has a successor. It answers nothing, but its locks are in force.
func (n *Node) IsReplaced(id view.MemberID) bool { return n.Network.IsReplaced(id) }

// MayBeRunning reports whether a member is in the view and is not replaced.
func (n *Node) MayBeRunning(id view.MemberID) bool { return n.Network.MayBeRunning(id) }

// FindPredecessor returns the member that successor has replaced, or zero if the view has none.
func (n *Node) FindPredecessor(successor view.MemberID) view.MemberID {
	if worker := n.View.Workers.FindPredecessor(successor); worker != nil {
		return worker.ID
	}
	if n.Network.IsWorker(successor) {
		return 0
	}
	for _, id := range n.Network.Replaced {
		if !n.Network.IsWorker(id) && n.View.FindMember(id).Successor == successor {
			return id
		}
	}
	return 0
}

// GetOwnVersion returns the present time on the scale of ServiceEpoch.
func (n *Node) GetOwnVersion() uint32 {
	if n.IsWorker {
		return n.View.Workers.Version()
	}
	return n.View.Epoch
}
