package daemon

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestStatusKeepsTheReasonOfADeferredDrain(t *testing.T) {
	const reason = "its drain waits"
	own := wire.NodeStatus{Node: 1, Incarnation: 10, State: wire.NodeDraining, Process: &wire.ProcessStatus{}}
	summary := wire.ClusterStatus{Nodes: []wire.NodeStatus{{Node: 1, Incarnation: 10, State: wire.NodeActive, Error: reason}}}
	if node := mergeStatus(summary, own, nil).Nodes[0]; node.Error != reason || node.State != wire.NodeDraining {
		t.Errorf("the node is %s with the error %q, expected a draining one with %q", node.State, node.Error, reason)
	}
}
