package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

// This file runs the scenarios rack-loss, fleet-loss and worker-churn, and heavy-master on several machines.

const (
	// lossStart is the fraction of the measurement after which a rack or a fleet fails, and churnStart the first worker.
	lossStart, churnStart = 1.0 / 3, 1.0 / 6
	churnInterval         = 2 * time.Second
	// DefaultLostFraction is the part of the workers that fails in fleet-loss.
	DefaultLostFraction = 0.4
)

// loss is the simultaneous failure of nodes.
type loss struct {
	// offset is the time from the start of the measurement.
	offset time.Duration
	nodes  []int
}

// planLosses returns the scenario's losses in order of time. They are the same on each machine of a run.
func (o *Options) planLosses() (losses []loss) {
	topology := o.Cluster.GetTopology()
	getOffset := func(fraction float64) time.Duration { return time.Duration(fraction * float64(o.Duration)) }
	switch {
	case o.Failure == FailureNone:
	case o.losesHeavyMaster():
		losses = []loss{{getOffset(heavyFailureStart), []int{o.GetHeavyNode() + 1}}}
	case o.Scenario == workload.RackLoss:
		losses = []loss{{getOffset(lossStart), slices.Concat(topology.ListRack(o.RackCount), o.listLostWorkers())}}
	case o.Scenario == workload.FleetLoss:
		losses = []loss{{getOffset(lossStart), o.listLostWorkers()}}
	case o.Scenario == workload.WorkerChurn:
		// The first node of each machine stays, and reports the removals to that machine's runner.
		var candidates []int
		for node := topology.CountServers() + 1; node <= o.NodeCount; node++ {
			if o.Cluster.Hosts.GetHost(topology, node) == o.Cluster.Hosts.GetHost(topology, node-1) {
				candidates = append(candidates, node)
			}
		}
		order := rand.New(rand.NewPCG(o.Seed, ^uint64(1))).Perm(len(candidates))
		for offset := getOffset(churnStart); offset < o.Duration && len(order) > 0; offset += churnInterval {
			losses = append(losses, loss{offset, []int{candidates[order[len(losses)%len(order)]]}})
		}
	}
	return losses
}

// losesHeavyMaster reports whether the heavy master fails together with its clients, since no fence agent stops them.
func (o *Options) losesHeavyMaster() bool {
	return o.Scenario == workload.HeavyMaster && o.Schedule != nil
}

func (o *Options) listLostWorkers() (nodes []int) {
	if o.LostFraction == 0 {
		return nil
	}
	lostCount := max(1, int(math.Round(o.LostFraction*float64(o.WorkerCount))))
	for node := o.NodeCount - lostCount + 1; node <= o.NodeCount; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// runLosses injects this machine's part of each loss, and waits until the lost nodes are removed.
func (r *runner) runLosses(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher, err := r.watchRemovals(ctx)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	var absentNodes sync.Map
	for _, planned := range r.losses {
		nodes := slices.DeleteFunc(slices.Clone(planned.nodes), func(node int) bool { return !r.cluster.IsLocal(node) })
		if len(nodes) == 0 || r.sleepUntil(ctx, r.timeline.GetTime(0)+planned.offset) != nil {
			continue
		}
		if _, isAbsent := absentNodes.LoadOrStore(nodes[0], true); isAbsent {
			r.Report("Node %d cannot fail again, because it has not returned yet", nodes[0])
			continue
		}
		group.Go(func() {
			hasReturned, err := r.runLoss(ctx, nodes, watcher)
			if err != nil {
				cancel(err)
			} else if hasReturned {
				absentNodes.Delete(nodes[0])
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

// runLoss makes nodes fail. In worker-churn it then replaces them, unless the traffic has ended.
func (r *runner) runLoss(ctx context.Context, nodes []int, watcher *removalWatcher) (hasReturned bool, err error) {
	r.Report("Injecting %s at nodes %s", r.Failure, formatNodeRanges(nodes))
	if r.Failure == FailureStall {
		return true, r.stallNodes(ctx, nodes)
	}
	record := FaultRecord{Name: string(r.Failure), Start: r.clock.Now(), End: forever, EvictableNodes: nodes}
	defer func() { r.faultLog.Append(record) }()
	removals := watcher.expectRemovals(nodes)
	stopDaemon := r.cluster.PauseNode
	if r.Failure == FailureKill {
		stopDaemon = r.killDaemon
	}
	// The clients fail last, or their daemons would release their locks.
	err = errors.Join(forEachNode(nodes, stopDaemon), r.signalLoadProcesses(nodes, syscall.SIGKILL))
	if record.InjectionEnd = r.clock.Now(); err != nil {
		return false, err
	}
	timeout := clusterTimeout + r.getFenceDuration()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, removal := range removals {
		select {
		case <-removal:
		case <-waitContext.Done():
			r.Report("Nodes %s are not all removed after %v", formatNodeRanges(nodes), timeout)
			return false, nil // Analyze counts them.
		}
	}
	r.recordFences()
	if watcher == nil {
		return false, nil // The end of a daemon that is not removed yet would turn its silence into refused connections.
	}
	if err := forEachNode(nodes, r.killDaemon); err != nil || r.Scenario != workload.WorkerChurn ||
		r.clock.Now() >= r.timeline.GetTime(1) {
		return false, err
	}
	if hasReturned, err = r.replaceNode(ctx, nodes[0]); hasReturned {
		record.End = r.clock.Now()
	}
	return hasReturned, err
}

func (r *runner) stallNodes(ctx context.Context, nodes []int) error {
	record := FaultRecord{Name: stallName, Start: r.clock.Now(), StalledNodes: nodes}
	err := errors.Join(forEachNode(nodes, r.cluster.PauseNode), r.signalLoadProcesses(nodes, syscall.SIGSTOP))
	record.InjectionEnd = r.clock.Now()
	err = errors.Join(err, r.sleepUntil(ctx, record.Start+stallDuration), forEachNode(nodes, r.cluster.ResumeNode),
		r.signalLoadProcesses(nodes, syscall.SIGCONT))
	record.End = r.clock.Now()
	r.faultLog.Append(record)
	return err
}

func (r *runner) signalLoadProcesses(nodes []int, signal syscall.Signal) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, r.getLoadProcess(node).sendSignal(signal))
	}
	return err
}

// replaceNode starts a daemon with an empty disk in place of the removed node, and a load process once that serves.
func (r *runner) replaceNode(ctx context.Context, node int) (isServing bool, err error) {
	if err := r.cluster.EraseDisk(ctx, node); err != nil {
		return false, err
	}
	start := r.clock.Now()
	joinContext, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	if err := r.cluster.RestartNode(joinContext, node); err != nil {
		r.Report("The replacement of node %d has not joined: %v", node, err)
		r.joinLog.Append(joinRecord{Node: uint32(node), Start: start, End: forever})
		return false, r.killDaemon(node)
	}
	// A scheduled load process refuses to start after the traffic.
	if r.clock.Now()+startDelay < r.timeline.GetTime(1) {
		err = r.addLoadProcess([]int{node}, true)
	}
	return true, err
}

// removalWatcher tells when the cluster has removed a node. A nil watcher expects no removal.
type removalWatcher struct {
	mutex sync.Mutex
	// removals holds, by node number, a channel that is closed at the next removal.
	removals map[int]chan struct{}
}

// listUnaffectedNodes returns the local nodes that no loss includes.
func (r *runner) listUnaffectedNodes() []int {
	return slices.DeleteFunc(r.cluster.ListLocalNodes(), func(node int) bool {
		return slices.ContainsFunc(r.losses, func(planned loss) bool { return slices.Contains(planned.nodes, node) })
	})
}

// watchRemovals follows the membership on a local node that no loss includes, until ctx ends. Without one it returns nil.
func (r *runner) watchRemovals(ctx context.Context) (*removalWatcher, error) {
	survivors := r.listUnaffectedNodes()
	if len(survivors) == 0 || len(r.losses) == 0 {
		return nil, nil //nolint:nilnil // A nil watcher is valid.
	}
	client, err := loftlock.Dial(ctx, r.cluster.GetSocketPath(survivors[0]))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	events, err := client.WatchMembership(ctx)
	if err != nil {
		return nil, fmt.Errorf("watch the membership on node %d: %w", survivors[0], err)
	}
	watcher := &removalWatcher{removals: make(map[int]chan struct{})}
	go func() {
		for event := range events {
			if event.Type == string(history.EventFenced) {
				watcher.reportRemoval(int(event.Node))
			}
		}
	}()
	return watcher, nil
}

// expectRemovals returns channels that are closed at the next removal of each of nodes.
func (w *removalWatcher) expectRemovals(nodes []int) (removals []chan struct{}) {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, node := range nodes {
		w.removals[node] = make(chan struct{})
		removals = append(removals, w.removals[node])
	}
	return removals
}

func (w *removalWatcher) reportRemoval(node int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if removal := w.removals[node]; removal != nil {
		close(removal)
		delete(w.removals, node)
	}
}
