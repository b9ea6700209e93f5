package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A member that asks to leave ends its lease for good. So a drained voter first waits until the coordinator has taken its
// vote, or until all members are drained voters, which then keep their votes. Meanwhile it serves its shards, and its drain
// can be canceled.

// canLeaveVoters reports whether the member has no vote, or need not keep it. A coordinator of release 23c630f ignores
// the offer that was made at offerTime, and takes a vote only from a member that asks to leave.
func (r *drainer) canLeaveVoters(offerTime time.Time) bool {
	d := r.daemon
	status := d.runner.GetLocalStatus()
	isOfferIgnored := !offerTime.IsZero() && time.Since(offerTime) >= 2*d.config.FailureTimeout
	return !status.IsVoter || isOfferIgnored && areOtherVotersActive(&status.ClusterStatus, d.getNode()) && d.waitForRenewal()
}

// areOtherVotersActive reports whether there are voters besides node, and each is an active member.
func areOtherVotersActive(status *wire.ClusterStatus, node uint32) bool {
	activeCount := 0
	for _, other := range status.Nodes {
		if other.Node != node && other.IsVoter && other.State == wire.NodeActive {
			activeCount++
		}
	}
	return activeCount > 0 && activeCount == len(status.Voters)-1
}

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
