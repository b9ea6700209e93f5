package daemon

import (
	"context"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A member that asks to leave ends its lease for good. A drained voter is removed only after it has lost its vote, or
// together with all other members. Until one of those is certain it keeps its lease, so that it serves its shards
// and its drain can be canceled.

// canGiveUpVote reports whether the coordinator could remove this member now. It runs outside the loop.
func (d *Daemon) canGiveUpVote() bool {
	status := d.runner.GetLocalStatus()
	if !status.IsVoter {
		return true
	}
	var others []wire.NodeStatus
	for _, node := range status.Nodes {
		switch {
		case node.Node != d.config.Node:
			others = append(others, node)
		case node.State != wire.NodeDraining: // Of two voters that drain together, one must see the other.
			return false
		}
	}
	voterCount, hasRemainingVoter := 0, false
	for _, node := range others {
		if node.IsVoter && node.State != wire.NodeDead {
			voterCount++
			hasRemainingVoter = hasRemainingVoter || node.State != wire.NodeDraining
		}
	}
	hasQuorum := voterCount >= replicated.GetQuorumSize(len(status.Voters)-1)
	switch {
	case hasQuorum && hasRemainingVoter:
		return true
	case voterCount < len(others):
		return false
	}
	return voterCount == len(status.Voters)-1 || !slices.ContainsFunc(others, d.mayHaveJobs)
}

// mayHaveJobs reports false if node is draining and answers that it has no lock or request.
func (d *Daemon) mayHaveJobs(node wire.NodeStatus) bool {
	if node.State != wire.NodeDraining {
		return true
	}
	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
	defer cancel()
	answer, err := d.statusPool.queryNode(ctx, node.Address)
	return err != nil || answer.Engine == nil || answer.Engine.HeldLocks+answer.Engine.PendingRequests > 0
}
