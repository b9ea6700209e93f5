package soak

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// rejoinTimeout allows for the delay of a node that has repeatedly failed soon after joining.
const rejoinTimeout = 10 * time.Minute

type faultKind struct {
	inject func(h *harness, node int) error
	// lastsUntilFence keeps the fault until a survivor has got the node's lock.
	lastsUntilFence bool
	// isHarmless keeps the fault out of the fault log, so that the checks allow it no effect.
	isHarmless bool
}

var faultKinds = map[string]faultKind{
	"kill":       {inject: (*harness).KillNode, lastsUntilFence: true},
	"pause":      {inject: (*harness).PauseNode, lastsUntilFence: true},
	"isolate":    {inject: (*harness).IsolateNode, lastsUntilFence: true},
	"restart":    {inject: (*harness).KillNode},
	"crash":      {inject: (*harness).killNodeAndWorker},
	"old disk":   {inject: (*harness).restoreOldDisk},
	"empty disk": {inject: (*harness).clearDisk},
	"stall":      {inject: (*harness).stallNode, isHarmless: true},
	"reset":      {inject: (*harness).resetLinks, isHarmless: true},
}

// A scenario is one fault of one node, which always holds locks.
type scenario struct {
	kind, role string
	// isMaster moves the contended groups to the node. Otherwise they move to another, and it is their delegate.
	isMaster bool
}

func listScenarios(random *rand.Rand) (scenarios []scenario) {
	for _, kind := range slices.Sorted(maps.Keys(faultKinds)) {
		for _, role := range []string{"coordinator", "voter", "member"} {
			scenarios = append(scenarios, scenario{kind, role, true}, scenario{kind, role, false})
		}
	}
	random.Shuffle(len(scenarios), func(i, j int) { scenarios[i], scenarios[j] = scenarios[j], scenarios[i] })
	return scenarios
}

func (h *harness) runScenario(s scenario) {
	time.Sleep(2 * time.Second) // The load runs without a fault.
	node := h.findNode(s.role)
	survivor, err := loftlock.Dial(clustertest.NewContext(h.t), h.GetSocketPath(node%*nodeCount+1))
	requireSuccess(h.t, err)
	defer survivor.Close()
	master := survivor.Node()
	if s.isMaster {
		master = uint32(node)
	}
	for _, name := range slices.Concat(hotNames, queueNames[:1], valueNames[:1], rangeNames[:1]) {
		// A move fails if it coincides with one of runRemastering.
		_ = survivor.MoveGroup(clustertest.NewContext(h.t), loftlock.Resource{Name: name}, master)
	}
	time.Sleep(rand.N(time.Second))

	kind := faultKinds[s.kind]
	startTime := time.Now()
	defer func() {
		h.t.Logf("%s: node %d, %+v, for %v", startTime.Format(time.TimeOnly), node, s, time.Since(startTime))
		if !kind.isHarmless {
			fmt.Fprintf(h.faultLog, "%d %.3f %.3f\n", node, float64(startTime.UnixNano())/1e9, float64(getTime())/1e9)
		}
	}()
	requireSuccess(h.t, kind.inject(h, node))
	if kind.lastsUntilFence {
		ctx := clustertest.NewContext(h.t)
		h.takeOverLock(ctx, survivor, node)
		// The lock was free before the fence if a memory refusal had delayed its holder.
		clustertest.WaitUntil(h.t, "the node is removed", func() bool {
			status, err := survivor.GetStatus(ctx)
			isFaulty := func(member loftlock.NodeStatus) bool { return int(member.Node) == node }
			return err == nil && !slices.ContainsFunc(status.Nodes, isFaulty)
		})
		time.Sleep(time.Second) // The survivors use the locks while the node's clients still run.
		requireSuccess(h.t, errors.Join(h.Heal(), h.ResumeNode(node), h.WaitForExit(ctx, node)))
	}
	if !kind.isHarmless {
		ctx, cancel := context.WithTimeout(h.t.Context(), rejoinTimeout)
		defer cancel()
		requireSuccess(h.t, h.RestartNode(ctx, node))
		h.waitForWorker(node)
	}
}

// takeOverLock records a wait for the lock of the faulty node, because runProbe may be idle at the fence.
func (h *harness) takeOverLock(ctx context.Context, survivor *loftlock.Client, node int) {
	output, err := newRecorder(h.outputDirectory, int(survivor.Node()))
	requireSuccess(h.t, err)
	s := &session{worker: &worker{recorder: output, node: int(survivor.Node()), ctx: ctx}, client: survivor}
	s.workload = "takeover"
	s.newOperation(getRetainedName(node), loftlock.PR).sendLock().holdAndRelease(0)
	requireSuccess(h.t, errors.Join(output.flushBatch(), output.file.Close()))
}

// findNode returns a random node that has role.
func (h *harness) findNode(role string) int {
	var candidates []int
	clustertest.WaitUntil(h.t, "a node is a "+role, func() bool {
		status, err := h.GetClusterStatus(clustertest.NewContext(h.t), 1)
		requireSuccess(h.t, err)
		for _, member := range status.Nodes {
			memberRole := "member"
			if member.Node == status.CoordinatorNode {
				memberRole = "coordinator"
			} else if member.IsVoter {
				memberRole = "voter"
			}
			if memberRole == role {
				candidates = append(candidates, int(member.Node))
			}
		}
		return len(candidates) > 0
	})
	return chooseElement(candidates...)
}

func (h *harness) killNodeAndWorker(node int) error {
	err := errors.Join(h.KillNode(node), h.workers[node].Process.Kill())
	_ = h.workers[node].Wait() // It reports the signal.
	return errors.Join(err, h.startWorker(node))
}

func (h *harness) getOldDiskPath(node int) string { return h.GetDataDirectory(node) + ".old" }

// clearDisk leaves the node's clients running, unlike Cluster.EraseDisk.
func (h *harness) clearDisk(node int) error {
	path := h.GetDataDirectory(node)
	return errors.Join(h.KillNode(node), os.RemoveAll(path), os.Mkdir(path, 0o700))
}

func (h *harness) restoreOldDisk(node int) error {
	return errors.Join(h.clearDisk(node), os.CopyFS(h.GetDataDirectory(node), os.DirFS(h.getOldDiskPath(node))))
}

// stallNode pauses the daemon for a sixth of the default failure_timeout.
func (h *harness) stallNode(node int) error {
	err := h.PauseNode(node)
	time.Sleep(time.Second)
	return errors.Join(err, h.ResumeNode(node))
}

func (h *harness) resetLinks(node int) error {
	for peer := 1; peer <= *nodeCount; peer++ {
		if peer == node {
			continue
		}
		if _, err := h.ResetConnections(node, peer); err != nil {
			return err
		}
	}
	return nil
}
