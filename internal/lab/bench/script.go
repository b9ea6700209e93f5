package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// heavyFailureStart is the fraction of the measurement after which the heavy master fails.
	heavyFailureStart = 1.0 / 3
	statusTimeout     = 5 * time.Second
	forever           = time.Duration(math.MaxInt64)
)

// FaultRecord describes one injected fault.
type FaultRecord struct {
	Name string `json:"name"`
	// Start is the time of the injection, and End that at which the cluster was whole again.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// InjectionEnd, if it is after Start, is the time by which the fault had reached all its nodes.
	InjectionEnd time.Duration `json:"injection_end_ns,omitempty"`
	// EvictableNodes lists the nodes that the fault may cost their locks.
	EvictableNodes []int `json:"evictable_nodes"`
	// StalledNodes lists the nodes that the fault pauses, which may suspend them.
	StalledNodes []int `json:"stalled_nodes,omitempty"`
}

// runScenario runs the scenario's events, or the faults.
func (r *runner) runScenario(ctx context.Context) error {
	switch {
	case r.HasLosses() || r.losesHeavyMaster():
		return r.runLosses(ctx)
	case r.Scenario == workload.HeavyMaster && r.Failure != FailureNone:
		if err := r.sleepUntil(ctx, r.timeline.GetTime(heavyFailureStart)); err != nil {
			return err
		}
		return r.failNode(ctx, r.GetHeavyNode()+1, r.Failure)
	case r.Scenario == workload.Overload:
		return r.killNodesInTurn(ctx)
	case r.Scenario == workload.Stalls:
		return r.runStalls(ctx)
	case r.AddsNode:
		return r.joinSpareNode(ctx)
	case len(r.Faults) > 0:
		return r.injectFaults(ctx)
	}
	return nil
}

// failNode makes node fail for good, and returns once the others have removed it.
func (r *runner) failNode(ctx context.Context, node int, failure Failure) error {
	r.recordFailure(node, failure)
	injectFailure := r.killDaemon
	if failure == FailureFreeze {
		injectFailure = r.cluster.PauseNode
	}
	if err := injectFailure(node); err != nil {
		return err
	}
	return r.waitForRemoval(ctx, node)
}

func (r *runner) recordFailure(node int, failure Failure) {
	r.Report("Node %d fails (%s)", node, failure)
	r.faultLog.Append(FaultRecord{
		Name: string(failure), Start: boottime.Now(), End: forever, EvictableNodes: []int{node},
	})
}

// waitForRemoval waits until node is no member. It then kills the daemon, which a fence by lease leaves behind.
func (r *runner) waitForRemoval(ctx context.Context, node int) error {
	r.unresponsiveNode = node
	_, err := r.waitForStatus(ctx, fmt.Sprintf("node %d is removed", node), func(status *loftlock.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(member loftlock.NodeStatus) bool {
			return int(member.Node) == node
		})
	})
	r.unresponsiveNode = 0
	return errors.Join(err, r.killDaemon(node))
}

func (r *runner) killDaemon(node int) error {
	r.recordStop(node)
	return r.cluster.KillNode(node)
}

func (r *runner) recordStop(node int) {
	r.events.Append(history.Event{Type: history.EventStopped, Time: r.clock.Now(), Node: uint32(node)})
}

// killNodesInTurn kills nearly half of the nodes, which is more than the recovery reserve covers.
func (r *runner) killNodesInTurn(ctx context.Context) error {
	killCount := r.NodeCount - r.GetOverloadSurvivorCount()
	for index := range killCount {
		fraction := load.OverloadFailureStart +
			(load.OverloadReleaseStart-load.OverloadFailureStart)*float64(index)/float64(killCount)
		if err := r.sleepUntil(ctx, r.timeline.GetTime(fraction)); err != nil {
			return err
		}
		if index == 1 {
			r.events.Append(history.Event{
				Type: history.EventOutage, Time: boottime.Now(), End: r.timeline.GetTime(load.OverloadReleaseStart),
			})
		}
		if err := r.failNode(ctx, r.NodeCount-index, FailureKill); err != nil {
			return err
		}
	}
	return nil
}

// getStatus returns the cluster's status from a random running node.
func (r *runner) getStatus(ctx context.Context) (*loftlock.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// r.random is left alone, because the number of queries differs between runs.
	first := int(boottime.Now() / time.Microsecond)
	for offset := range r.NodeCount {
		if node := (first+offset)%r.NodeCount + 1; r.cluster.IsRunning(node) && node != r.unresponsiveNode {
			status, err := r.cluster.GetClusterStatus(ctx, node)
			if err == nil && len(status.Nodes) == 0 {
				err = fmt.Errorf("node %d knows no members", node)
			}
			return &status, err
		}
	}
	return nil, errors.New("no node runs")
}

// waitForStatus waits until isExpected holds, which description describes.
func (r *runner) waitForStatus(
	ctx context.Context, description string, isExpected func(*loftlock.ClusterStatus) bool,
) (*loftlock.ClusterStatus, error) {
	timeout := clusterTimeout + r.getFenceDuration()
	for deadline := boottime.Now() + timeout; ; {
		status, err := r.getStatus(ctx)
		if err == nil && isExpected(status) {
			return status, nil
		}
		if boottime.Now() > deadline {
			return nil, errors.Join(fmt.Errorf("timeout after %v while waiting until %s", timeout, description), err)
		}
		if err := load.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// injectFaults injects one fault at a time until the traffic ends. Every fault occurs once before any repeats.
func (r *runner) injectFaults(ctx context.Context) error {
	const minInterval, maxInterval = time.Second, 3 * time.Second
	var order []int
	for next := r.timeline.GetTime(0); ; next = boottime.Now() {
		if next += minInterval +
			time.Duration(r.random.Int64N(int64(maxInterval-minInterval))); next >= r.timeline.GetTime(1) {
			return nil
		}
		if len(order) == 0 {
			order = r.random.Perm(len(r.Faults))
		}
		if err := r.sleepUntil(ctx, next); err != nil {
			return err
		}
		if err := r.injectFault(ctx, r.Faults[order[0]]); err != nil {
			return fmt.Errorf("fault %s: %w", r.Faults[order[0]], err)
		}
		order = order[1:]
	}
}

func (r *runner) injectFault(ctx context.Context, name string) error {
	status, err := r.restoreCluster(ctx)
	if err != nil {
		return err
	}
	fault, nodes := faults[name], r.random.Perm(r.NodeCount)
	current := &injection{runner: r, status: status, node: nodes[0] + 1, peer: nodes[1] + 1}
	if fault.selectNode != nil {
		current.node = fault.selectNode(current)
	}
	r.Report("Injecting %s at node %d", name, current.node)
	record := FaultRecord{Name: name, Start: boottime.Now()}
	err = fault.inject(ctx, current)
	if fault.isOutage {
		r.events.Append(history.Event{Type: history.EventOutage, Time: record.Start, End: boottime.Now()})
	}
	if err == nil {
		_, err = r.restoreCluster(ctx)
	}
	record.End, record.EvictableNodes = boottime.Now(), current.evictableNodes
	record.StalledNodes = current.stalledNodes
	r.faultLog.Append(record)
	return errors.Join(err, r.replaceLoadProcesses())
}

// restoreCluster starts the stopped nodes until every node serves and no recovery runs.
func (r *runner) restoreCluster(ctx context.Context) (*loftlock.ClusterStatus, error) {
	startErr := r.startStoppedNodes()
	status, err := r.waitForStatus(ctx, "every node serves", func(status *loftlock.ClusterStatus) bool {
		startErr = errors.Join(startErr, r.startStoppedNodes())
		return startErr != nil || len(status.Nodes) == r.NodeCount && isRecovered(status) &&
			!slices.ContainsFunc(status.Nodes, func(node loftlock.NodeStatus) bool {
				return node.Process.PID != r.cluster.GetPID(int(node.Node))
			})
	})
	r.recordFences()
	return status, errors.Join(err, startErr)
}

// isRecovered reports whether every member serves and no recovery runs.
func isRecovered(status *loftlock.ClusterStatus) bool {
	for _, node := range status.Nodes {
		if node.State != loftlock.NodeActive || node.Engine == nil || node.Process == nil ||
			node.Engine.RecoveringCount > 0 {
			return false
		}
	}
	return len(status.Fences) == 0 && status.CoordinatorNode != 0
}

func (r *runner) startStoppedNodes() (err error) {
	for node := 1; node <= r.NodeCount; node++ {
		if !r.cluster.IsRunning(node) {
			err = errors.Join(err, r.cluster.StartNode(node))
		}
	}
	return err
}

// replaceLoadProcesses gives each node that has lost its load process a new one, which joins the traffic.
func (r *runner) replaceLoadProcesses() error {
	for node := 1; node <= r.NodeCount; node++ {
		if r.getLoadProcess(node).isRunning() {
			continue
		}
		if err := r.addLoadProcess([]int{node}, true); err != nil {
			return err
		}
	}
	return nil
}
