package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	// stallDuration must evict nobody, and partitionDuration is above the default failure timeout.
	stallDuration     = 3 * time.Second
	partitionDuration = 10 * time.Second
	minFaultNodeCount = 3
	allFaults         = "all"
)

// injection is one occurrence of a fault.
type injection struct {
	*runner
	// status is the healthy cluster's. node and peer are two random nodes.
	status         *loftlock.ClusterStatus
	node, peer     int
	evictableNodes []int
	stalledNodes   []int
}

// fault is a kind of fault. After inject, the runner starts any stopped node.
type fault struct {
	inject func(context.Context, *injection) error
	// selectNode, if set, replaces the random node.
	selectNode   func(*injection) int
	needsProxies bool
	// isOutage suspends the resumption promise until inject returns.
	isOutage bool
}

var faults = map[string]fault{
	"kill":             {inject: killAndWait},
	"coordinator":      {inject: killAndWait, selectNode: getCoordinator},
	"crash":            {inject: crashNode},
	"restart":          {inject: func(_ context.Context, i *injection) error { return i.killDaemon(i.allowEviction()) }},
	rollingRestartName: {inject: restartNodesInTurn},
	"freeze":           {inject: freezeNode},
	"freeze-both": {inject: func(ctx context.Context, i *injection) error {
		return i.pauseLoadProcess(ctx, freezeNode)
	}},
	stallName: {inject: func(ctx context.Context, i *injection) error {
		return i.pauseNodes(ctx, stallDuration, i.node)
	}},
	"pause-client":    {inject: pauseClient},
	"quorum-loss":     {inject: pauseMajority, selectNode: getCoordinator, isOutage: true},
	"restart-cluster": {inject: restartCluster, isOutage: true},
	"old-disk":        {inject: restoreOldDisk, selectNode: chooseVoter},
	"empty-disk":      {inject: eraseDisk, selectNode: chooseVoter},
	"fence-failure":   {inject: breakFence(localcluster.FenceFails), isOutage: true},
	"fence-hang":      {inject: breakFence(localcluster.FenceHangs), isOutage: true},
	"reset":           {inject: resetConnections, needsProxies: true},
	"partition":       {inject: isolateNode, needsProxies: true},
	"one-way":         {inject: blockOutput, needsProxies: true},
	"partial":         {inject: blockPair, needsProxies: true},
}

// ListFaults returns the names of the faults in lexical order.
func ListFaults() []string { return slices.Sorted(maps.Keys(faults)) }

func parseFaults(texts []string, nodeCount int) (names []string, err error) {
	for _, text := range texts {
		switch name, err := workload.ParseChoice("fault", text, append(ListFaults(), allFaults)); {
		case err != nil:
			return nil, err
		case nodeCount < minFaultNodeCount:
			return nil, fmt.Errorf("the node count is %d: faults need at least %d", nodeCount, minFaultNodeCount)
		case name == allFaults:
			names = append(names, ListFaults()...)
		default:
			names = append(names, name)
		}
	}
	return names, nil
}

// allowEviction notes that the fault may cost the chosen node its locks, and returns the node.
func (i *injection) allowEviction() int {
	i.evictableNodes = append(i.evictableNodes, i.node)
	return i.node
}

func (i *injection) listVoters() (voters []int) {
	for _, node := range i.status.Nodes {
		if node.IsVoter {
			voters = append(voters, int(node.Node))
		}
	}
	return voters
}

func getCoordinator(i *injection) int { return int(i.status.CoordinatorNode) }

func chooseVoter(i *injection) int {
	voters := i.listVoters()
	return voters[i.node%len(voters)]
}

func killAndWait(ctx context.Context, i *injection) error {
	return errors.Join(i.killDaemon(i.allowEviction()), i.waitForRemoval(ctx, i.node))
}

func crashNode(ctx context.Context, i *injection) error {
	i.recordStop(i.allowEviction())
	return errors.Join(i.cluster.CrashNode(ctx, i.node), i.waitForRemoval(ctx, i.node))
}

func freezeNode(ctx context.Context, i *injection) error {
	return errors.Join(i.cluster.PauseNode(i.allowEviction()), i.waitForRemoval(ctx, i.node))
}

// pauseLoadProcess keeps the node's load process stopped while inject runs.
func (i *injection) pauseLoadProcess(ctx context.Context, inject func(context.Context, *injection) error) error {
	i.stalledNodes = append(i.stalledNodes, i.node)
	process := i.getLoadProcess(i.node)
	return errors.Join(process.sendSignal(syscall.SIGSTOP), inject(ctx, i), process.sendSignal(syscall.SIGCONT))
}

// pauseClient also makes a client that does not read its socket.
func pauseClient(ctx context.Context, i *injection) error {
	return i.pauseLoadProcess(ctx, func(ctx context.Context, _ *injection) error {
		return load.Sleep(ctx, partitionDuration)
	})
}

func (i *injection) pauseNodes(ctx context.Context, duration time.Duration, nodes ...int) (err error) {
	i.stalledNodes = append(i.stalledNodes, nodes...)
	for _, node := range nodes {
		err = errors.Join(err, i.cluster.PauseNode(node))
	}
	err = errors.Join(err, load.Sleep(ctx, duration))
	for _, node := range nodes {
		err = errors.Join(err, i.cluster.ResumeNode(node))
	}
	return err
}

// pauseMajority pauses the coordinator and enough other voters to end the quorum. No node may be evicted.
func pauseMajority(ctx context.Context, i *injection) error {
	voters := i.listVoters()
	otherCount := len(voters) / 2
	others := slices.DeleteFunc(voters, func(node int) bool { return node == i.node })
	return i.pauseNodes(ctx, partitionDuration, append(others[:otherCount], i.node)...)
}

func restartCluster(ctx context.Context, i *injection) error {
	for i.node = 1; i.node <= i.NodeCount; i.node++ {
		i.recordStop(i.allowEviction())
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	return i.cluster.RestartCluster(ctx)
}

// restoreOldDisk restarts a voter on a copy of its disk that lacks the last changes of membership.
func restoreOldDisk(ctx context.Context, i *injection) error {
	if err := errors.Join(i.cluster.SaveDisk(ctx, i.node), killAndWait(ctx, i)); err != nil {
		return err
	}
	if _, err := i.restoreCluster(ctx); err != nil {
		return err
	}
	return i.cluster.RestoreDisk(ctx, i.node)
}

func eraseDisk(ctx context.Context, i *injection) error {
	i.recordStop(i.allowEviction())
	return i.cluster.EraseDisk(ctx, i.node)
}

// breakFence freezes a node whose fence does not work at first. Its load process keeps its locks meanwhile.
func breakFence(fenceFault localcluster.FenceFault) func(context.Context, *injection) error {
	return func(ctx context.Context, i *injection) error {
		return errors.Join(
			i.cluster.SetFenceFault(i.allowEviction(), fenceFault), i.cluster.PauseNode(i.node),
			load.Sleep(ctx, partitionDuration), i.cluster.SetFenceFault(i.node, localcluster.FenceWorks),
			i.waitForRemoval(ctx, i.node))
	}
}

func resetConnections(ctx context.Context, i *injection) (err error) {
	for peer := 1; peer <= i.NodeCount; peer++ {
		if peer != i.node {
			_, resetErr := i.cluster.ResetConnections(i.node, peer)
			err = errors.Join(err, resetErr, load.Sleep(ctx, pollInterval))
		}
	}
	return err
}

func isolateNode(ctx context.Context, i *injection) error {
	return errors.Join(i.cluster.IsolateNode(i.allowEviction()), i.waitForRemoval(ctx, i.node), i.cluster.Heal())
}

func blockOutput(ctx context.Context, i *injection) (err error) {
	for peer := 1; peer <= i.NodeCount; peer++ {
		if peer != i.node {
			err = errors.Join(err, i.cluster.BlockLink(i.node, peer))
		}
	}
	return errors.Join(err, i.waitForRemoval(ctx, i.allowEviction()), i.cluster.Heal())
}

// blockPair separates two nodes that both reach all others. Either may be evicted.
func blockPair(ctx context.Context, i *injection) error {
	i.evictableNodes = []int{i.node, i.peer}
	return errors.Join(i.cluster.Partition([]int{i.node}, []int{i.peer}), load.Sleep(ctx, 2*partitionDuration),
		i.cluster.Heal())
}
