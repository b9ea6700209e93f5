package test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

var diskFaults = map[string]func(*localcluster.Cluster, context.Context, int) error{
	"OldDisk":   (*localcluster.Cluster).RestoreDisk,
	"EmptyDisk": (*localcluster.Cluster).EraseDisk,
}

// advanceEpoch restarts node 4, so that a disk that was saved before is out of date.
func (c *testCluster) advanceEpoch() {
	c.t.Helper()
	c.require(c.KillNode(4))
	c.require(c.RestartNode(c.newContext(), 4))
}

func TestVoterReturnsOnAnotherDisk(t *testing.T) {
	t.Parallel()
	for name, replaceDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 4})
			load := c.startLoad()
			victim, others := c.findCoordinator()
			target := newResource("/held")
			lock := c.lock(others[0], target, loftlock.EX)
			c.require(c.SaveDisk(c.newContext(), victim))
			c.advanceEpoch()
			c.require(replaceDisk(c.Cluster, c.newContext(), victim))
			c.require(c.RestartNode(c.newContext(), victim))
			c.requireRetained(lock, target, victim)
			load.check(victim, 4)
		})
	}
}

// A voter that has lost its state and the voter that has missed the last
// commits are a majority. They must not act as one.
func TestVoterOnAnotherDiskDoesNotCompleteAQuorum(t *testing.T) {
	t.Parallel()
	for name, replaceDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{UseProxies: true})
			load := c.startLoad()
			informed, others := c.findCoordinator()
			forgetful, lagging := others[0], others[1]
			c.require(c.SaveDisk(c.newContext(), forgetful))
			c.require(c.IsolateNode(lagging))
			c.require(c.dial(informed).PauseRemastering(c.newContext()))
			load.recordOutage(func() {
				c.require(c.PauseNode(informed))
				c.require(replaceDisk(c.Cluster, c.newContext(), forgetful))
				c.require(errors.Join(c.Heal(), c.IsolateNode(informed), c.StartNode(forgetful)))
				ctx, cancel := context.WithTimeout(c.newContext(), 3*shortFailureTimeout)
				defer cancel()
				requireErrorIs(t, c.WaitUntilServing(ctx, forgetful), context.DeadlineExceeded)
				c.require(errors.Join(c.Heal(), c.ResumeNode(informed)))
			})
			c.require(c.WaitUntilServing(c.newContext(), forgetful))
			if !c.getStatus(forgetful).PolicyPaused {
				t.Error("the committed pause of the policy was lost")
			}
			load.check(forgetful)
		})
	}
}

func TestClusterRestartsWithOneVoterOnAnotherDisk(t *testing.T) {
	t.Parallel()
	for name, replaceDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 4})
			target := newResource("/counted")
			c.require(c.SaveDisk(c.newContext(), 1))
			c.advanceEpoch()
			sequence := c.lock(4, target, loftlock.CR).Sequence() // Its client replays it.
			for _, node := range c.listNodes() {
				c.require(c.PauseNode(node))
			}
			c.require(replaceDisk(c.Cluster, c.newContext(), 1))
			c.require(c.RestartCluster(c.newContext()))
			if next := c.lock(1, target, loftlock.PW).Sequence(); next <= sequence {
				t.Errorf("sequence = %d after the restart, expected more than %d", next, sequence)
			}
		})
	}
}

func TestRecoveryCommandRestoresServiceAfterTotalLoss(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target := newResource("/counted")
	sequence := c.lock(1, target, loftlock.EX).Sequence()
	requireHigherSequence := func(event string) {
		t.Helper()
		previous := sequence
		lock := c.lock(2, target, loftlock.EX)
		c.unlock(lock)
		if sequence = lock.Sequence(); sequence <= previous {
			t.Fatalf("sequence = %d after %s, expected more than %d", sequence, event, previous)
		}
	}
	eraseAllDisks := func() {
		for _, node := range c.listNodes() {
			c.require(c.EraseDisk(c.newContext(), node))
		}
	}
	recoverCluster := func(arguments ...string) {
		t.Helper()
		eraseAllDisks()
		requireCommand(t, append([]string{"recover", "--config", c.GetConfigPath(1), "--all-stopped"}, arguments...)...)
		c.require(c.RestartCluster(c.newContext()))
	}

	eraseAllDisks()
	ctx, cancel := context.WithTimeout(c.newContext(), 3*observationTime)
	defer cancel()
	requireErrorIs(t, c.RestartCluster(ctx), context.DeadlineExceeded) // Empty disks never create a cluster.
	recoverCluster()
	requireHigherSequence("a recovery")

	// An epoch far above the wall clock's floor is what a backward jump of the clock leaves.
	const epochJump = 1 << 24
	minEpoch := sequence>>view.CounterBits + epochJump
	recoverCluster("--min-epoch", strconv.FormatUint(minEpoch, 10))
	sequence = minEpoch<<view.CounterBits - 1
	requireHigherSequence("a recovery with --min-epoch")
	c.require(c.RestartCluster(c.newContext()))
	requireHigherSequence("a restart with the wall clock behind the epoch")
}

// checkCoordinatorDiskFault breaks the coordinator's disk and then kills node 5.
// The cluster must recover, and may remove the coordinator but no other node.
func checkCoordinatorDiskFault(c *testCluster, breakDisk func(node int)) {
	load := c.startLoad()
	coordinator, others := c.findCoordinator()
	contended, held := newResource("/contended"), newResource("/held")
	c.lock(5, contended, loftlock.EX)
	next, lock := c.enqueue(4, contended, loftlock.EX), c.lock(others[0], held, loftlock.EX)
	breakDisk(coordinator)
	c.require(c.KillNode(5))
	next.waitForGrant()
	c.requireRetained(lock, held, 4)
	load.check(coordinator, 5)
}

func TestCoordinatorWithFullDisk(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5, FailureTimeout: shortFailureTimeout})
	checkCoordinatorDiskFault(c, func(node int) {
		// With this limit every write to a file fails, even one that would allocate nothing.
		c.require(unix.Prlimit(c.GetPID(node), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	})
}

func TestCoordinatorWithStalledDisk(t *testing.T) {
	directory := t.TempDir()
	disks := make(map[int]*faultydisk.Disk)
	for node := 1; node <= 3; node++ {
		disks[node] = faultydisk.Mount(t, filepath.Join(directory, fmt.Sprint("node-", node), "data"))
	}
	c := startCluster(t, localcluster.Options{Directory: directory, NodeCount: 5, FailureTimeout: shortFailureTimeout})
	checkCoordinatorDiskFault(c, func(node int) { t.Cleanup(disks[node].InjectFault(faultydisk.Stall)) })
}
