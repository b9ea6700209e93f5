package test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// TestNodeFailure fails one node, which holds a contended lock and masters a
// resource with a holder and waiters on other nodes.
func TestNodeFailure(t *testing.T) {
	t.Parallel()
	kill := func(c *testCluster, node int, _ *holderProcess) { c.require(c.KillNode(node)) }
	pause := func(c *testCluster, node int, _ *holderProcess) { c.require(c.PauseNode(node)) }
	isolate := func(c *testCluster, node int, _ *holderProcess) { c.require(c.IsolateNode(node)) }
	for name, test := range map[string]struct {
		isCoordinator bool
		fail          func(c *testCluster, node int, holder *holderProcess)
	}{
		"Kill":               {false, kill},
		"KillCoordinator":    {true, kill},
		"PauseDaemon":        {false, pause},
		"PauseCoordinator":   {true, pause},
		"Isolate":            {false, isolate},
		"IsolateCoordinator": {true, isolate},
		"PauseDaemonAndClient": {false, func(c *testCluster, node int, holder *holderProcess) {
			holder.pause()
			c.require(c.PauseNode(node))
		}},
		"BlockOutgoingTraffic": {false, func(c *testCluster, node int, _ *holderProcess) {
			for _, other := range c.listNodes(node) {
				c.require(c.BlockLink(node, other))
			}
		}},
		"BlockIncomingTraffic": {false, func(c *testCluster, node int, _ *holderProcess) {
			for _, other := range c.listNodes(node) {
				c.require(c.BlockLink(other, node))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, UseProxies: true})
			load := c.startLoad()
			victim, others := c.findCoordinator()
			if !test.isCoordinator {
				victim = others[0]
			}
			survivors := c.listNodes(victim)
			heldByVictim, masteredByVictim := newResource("/held"), newResource("/mastered")
			holder := c.startHolder(victim, heldByVictim)
			sequence := holder.waitForGrant()
			successor := c.enqueue(survivors[0], heldByVictim, loftlock.EX)
			retained := c.lock(survivors[0], masteredByVictim, loftlock.EX)
			c.pin(masteredByVictim, victim)
			waiters := c.enqueueAlternating(masteredByVictim, survivors[1], survivors[0], survivors[0], survivors[1])

			start := time.Now()
			test.fail(c, victim, holder)
			lock := successor.waitForGrant()
			if holder.isRunning() {
				t.Fatal("the lock was regranted while its holder's process exists")
			}
			if elapsed := time.Since(start); elapsed > history.ResumptionLimit || lock.Sequence() <= sequence {
				t.Errorf("regranted after %v with sequence %d, expected at most %v and more than %d", elapsed, lock.Sequence(), history.ResumptionLimit, sequence)
			}
			c.requireRetained(retained, masteredByVictim, survivors[1])
			c.requireGrantOrder(retained, waiters)

			c.require(c.WaitForExit(c.newContext(), victim))
			c.require(c.Heal())
			c.require(c.RestartNode(c.newContext(), victim))
			c.requireBlocked(victim, heldByVictim)
			load.check(victim)
		})
	}
}

func TestPausedClientKeepsItsLock(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout})
	load, target := c.startLoad(), newResource("/held")
	holder := c.startHolder(1, target)
	defer holder.logStateOnFailure()
	holder.waitForGrant()
	next := c.enqueue(2, target, loftlock.EX)
	holder.pause()
	next.requireWaiting(shortFailureTimeout + observationTime)
	holder.sendSignal(syscall.SIGCONT)
	c.waitUntil("the resumed client's lock is valid", holder.isLockValid)
	holder.sendSignal(syscall.SIGKILL)
	next.waitForGrant()
	load.check()
}

func TestRestartWithinFailureTimeout(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	load, target := c.startLoad(), newResource("/held")
	load.startMigrations(1)
	for _, victim := range []int{2, 3, 2} {
		holder := c.startHolder(victim, target)
		holder.waitForGrant()
		next := c.enqueue(1, target, loftlock.EX)
		c.restartDaemon(victim, true)
		c.waitUntil("the replayed lock is valid", holder.isLockValid)
		next.requireWaiting(0)

		holder.pause() // It cannot replay, so the next daemon kills it.
		c.require(c.KillNode(victim))
		c.require(c.StartNode(victim))
		lock := next.waitForGrant()
		if holder.isRunning() {
			t.Fatal("the lock was regranted while the earlier incarnation's client exists")
		}
		c.unlock(lock)
		c.require(c.WaitUntilServing(c.newContext(), victim))
		load.waitForProgress()
	}
	c.requireNoFence()
	load.check()
}

func TestMinorityPartitionIsFenced(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 7, FailureTimeout: shortFailureTimeout, UseProxies: true})
	load := c.startLoad()
	coordinator, others := c.findCoordinator()
	minority := []int{coordinator, others[0], 7}
	c.require(c.Partition(minority, c.listNodes(minority...)))
	c.waitUntilMembers(c.listNodes(minority...)...)
	load.check(minority...)
}

func TestPartialPartitionRemovesOneNode(t *testing.T) {
	t.Parallel()
	for name, isOneWay := range map[string]bool{"BothWays": false, "OneWay": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: 5, FailureTimeout: shortFailureTimeout, UseProxies: true})
			load := c.startLoad()
			// All nodes reach the coordinator. Removing node 5 alone restores connectivity.
			_, others := c.findCoordinator()
			for _, other := range others[:2] {
				c.require(c.BlockLink(5, other))
				if !isOneWay {
					c.require(c.BlockLink(other, 5))
				}
			}
			c.waitUntilMembers(c.listNodes(5)...)
			load.check(5)
		})
	}
}

func TestConnectionResetsLoseNothing(t *testing.T) {
	c := startCluster(t, localcluster.Options{UseProxies: true})
	load := c.startLoad()
	load.startMigrations(1)
	for round := range 12 {
		resetCount, err := c.ResetConnections(round%3+1, (round+1)%3+1)
		c.require(err)
		if round == 0 && resetCount == 0 {
			t.Fatal("nodes 1 and 2 had no connection")
		}
		load.waitForProgress()
	}
	load.check()
}

// lockOnEveryNode takes one lock per node, and returns a function that checks that all are retained.
func (c *testCluster) lockOnEveryNode() (requireAllRetained func()) {
	getResource := func(node int) loftlock.Resource { return newResource(fmt.Sprint("/retained/", node)) }
	locks := make(map[int]*loftlock.Lock)
	for _, node := range c.listNodes() {
		locks[node] = c.lock(node, getResource(node), loftlock.EX)
	}
	return func() {
		c.t.Helper()
		for node, lock := range locks {
			c.requireRetained(lock, getResource(node), node%len(locks)+1)
		}
	}
}

func TestStallOfThreeSecondsRevokesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	load, requireAllRetained := c.startLoad(), c.lockOnEveryNode()
	coordinator, others := c.findCoordinator()
	for _, node := range []int{others[0], coordinator} {
		c.require(c.PauseNode(node))
		time.Sleep(3 * time.Second)
		c.require(c.ResumeNode(node))
		load.waitForProgress()
	}
	requireAllRetained()
	load.check()
}

func TestElectionRevokesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Options{UseProxies: true})
	load, requireAllRetained := c.startLoad(), c.lockOnEveryNode()
	coordinator, others := c.findCoordinator()
	c.require(c.IsolateNode(coordinator))
	c.waitUntil("another node is the coordinator", func() bool {
		return slices.ContainsFunc(others, c.isCoordinator)
	})
	c.require(c.Heal())
	load.waitForProgress()
	time.Sleep(config.Default().FailureTimeout)
	requireAllRetained()
	load.check()
}

func (c *testCluster) isCoordinator(node int) bool {
	return int(c.getStatus(node).CoordinatorNode) == node
}

func TestLossOfQuorumRevokesNothing(t *testing.T) {
	checkLossOfQuorum(t, shortFailureTimeout, 2*shortFailureTimeout)
}

func TestMinuteWithoutQuorumRevokesNothing(t *testing.T) {
	if os.Getenv(longTestsVariable) == "" {
		t.Skipf("set %s=1 to run it", longTestsVariable)
	}
	checkLossOfQuorum(t, config.Default().FailureTimeout, time.Minute)
}

func checkLossOfQuorum(t *testing.T, failureTimeout, duration time.Duration) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, FailureTimeout: failureTimeout, UseProxies: true})
	load, requireAllRetained := c.startLoad(), c.lockOnEveryNode()
	target := newResource("/contended")
	lock := c.lock(1, target, loftlock.EX)
	c.pin(target, 1)
	next := c.enqueue(1, target, loftlock.EX)
	load.recordOutage(func() {
		c.require(c.Partition([]int{1, 4}, []int{2}, []int{3}))
		end := time.Now().Add(duration)
		c.waitUntil("node 1 is suspended", func() bool { return !lock.Valid() })
		c.require(lock.UnlockAsync())
		next.requireWaiting(time.Until(end))
		c.require(c.Heal())
	})
	next.waitForGrant()
	load.waitForProgress()
	time.Sleep(failureTimeout)
	requireAllRetained()
	load.check()
}

func TestLeaseFencingRegrantsOnlyAfterTheLeaseExpired(t *testing.T) {
	c := startCluster(t, localcluster.Options{FailureTimeout: shortFailureTimeout, FenceMethod: string(fence.MethodLease)})
	load, target := c.startLoad(), newResource("/held")
	_, others := c.findCoordinator()
	stale := c.lock(others[0], target, loftlock.EX)
	next := c.enqueue(others[1], target, loftlock.EX)
	c.require(c.PauseNode(others[0]))
	lock := next.waitForGrant()
	if stale.Valid() || lock.Sequence() <= stale.Sequence() {
		t.Fatalf("old lock: valid = %v, sequence %d; new lock: sequence %d", stale.Valid(), stale.Sequence(), lock.Sequence())
	}
	c.require(c.ResumeNode(others[0]))
	c.waitUntil("the resumed daemon has exited", func() bool {
		if stale.Valid() {
			t.Fatal("the old lock became valid again")
		}
		return !c.IsRunning(others[0])
	})
	load.check(others[0])
}

func TestWholeClusterRestart(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(nodeCount, "Nodes"), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{NodeCount: nodeCount})
			load, target := c.startLoad(), newResource("/held")
			for range 2 {
				holder := c.startHolder(nodeCount, target)
				sequence := holder.waitForGrant()
				load.recordOutage(func() { c.require(c.RestartCluster(c.newContext())) })
				next := c.enqueue(1, target, loftlock.EX)
				c.waitUntil("the holder's lock is valid", holder.isLockValid)
				next.requireWaiting(0)
				holder.sendSignal(syscall.SIGKILL)
				lock := next.waitForGrant()
				if lock.Sequence() <= sequence {
					t.Fatalf("sequence %d after %d", lock.Sequence(), sequence)
				}
				c.unlock(lock)
				load.waitForProgress()
			}
			load.check()
			c.requireNoFence()
		})
	}
}

func TestEachMasterLeavesAndRejoins(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5})
	load, target := c.startLoad(), newResource("/held")
	lock := c.lock(5, target, loftlock.EX)
	for _, node := range c.listNodes(5) {
		c.pin(target, node)
		c.require(c.StopNode(node))
		c.require(c.RestartNode(c.newContext(), node))
		c.requireRetained(lock, target, node)
	}
	load.check(c.listNodes(5)...)
}

func TestJoinAndRollingRestart(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5, SpareNodeCount: 1})
	load, target := c.startLoad(), newResource("/held")
	c.require(c.RestartNode(c.newContext(), 5))
	lock := c.lock(5, target, loftlock.EX)
	for _, node := range c.listNodes(5) {
		c.pin(target, node)
		c.restartDaemon(node, false)
		c.requireRetained(lock, target, node)
	}
	load.check()
	c.requireNoFence()
}
