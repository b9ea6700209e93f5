package daemon

import (
	"context"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A member that asks to leave ends its lease for good. So a drained voter first waits until the coordinator has taken its
// vote, or until all members are drained voters, which then keep their votes. Meanwhile it serves its shards, and its drain
// can be canceled.

// isClusterDrained reports whether every other member is a drained voter. It runs outside the loop.
func (r *drainer) isClusterDrained() bool {
	nodes := r.daemon.runner.GetLocalStatus().Nodes
	return !slices.ContainsFunc(nodes, func(node wire.NodeStatus) bool { return !node.IsVoter || node.State != wire.NodeDraining }) &&
		!slices.ContainsFunc(nodes, r.mayHaveJobs)
}

// mayHaveJobs reports false for this node, and for one that answers that it has no lock or request.
func (r *drainer) mayHaveJobs(node wire.NodeStatus) bool {
	d := r.daemon
	if node.Node == d.getNode() {
		return false
	}
	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
	defer cancel()
	answer, err := d.statusPool.queryNode(ctx, node.Address)
	return err != nil || answer.Engine == nil || answer.Engine.HeldLocks+answer.Engine.PendingRequests > 0
}
