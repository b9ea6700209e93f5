package independent

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// largeFaults need the bulk clients, whose locks make a recovery long enough to interrupt. Each
// stops at most one voter, and has every lock probed before the stopped nodes return.
var largeFaults = []fault{
	{"kill-during-recovery", false, func(c *cluster, t targets) {
		c.interruptRecovery(t.victims[0].killDaemon, t.victims[1].killDaemon)
		c.auditSurvivors(t.victims[:2]...)
	}},
	{"kill-three-during-recovery", false, func(c *cluster, t targets) {
		c.killSequentially(t.victims)
		c.auditSurvivors(t.victims...)
	}},
	{"drain-during-recovery", false, func(c *cluster, t targets) {
		c.interruptRecovery(t.victims[0].killDaemon, func() { c.drainNode(t.victims[1]) })
		c.auditSurvivors(t.victims[:2]...)
	}},
	{"join-during-recovery", false, func(c *cluster, t targets) {
		c.failNode(t.victims[0], t.victims[0].killDaemon)
		c.interruptRecovery(t.victims[1].killDaemon, func() { c.startDaemon(t.victims[0]) })
		c.auditSurvivors(t.victims[:2]...)
	}},
	{"kill-during-join", false, func(c *cluster, t targets) {
		c.failNode(t.victims[0], t.victims[0].killDaemon)
		c.interruptRecovery(func() { c.startDaemon(t.victims[0]) }, t.victims[1].killDaemon)
		c.auditSurvivors(t.victims[:2]...)
	}},
	{"reset-during-recovery", false, func(c *cluster, t targets) {
		c.interruptRecovery(t.victims[0].killDaemon, func() {
			for range 5 {
				c.network.resetConnections()
				sleepRandomly(c.random, 200*time.Millisecond)
			}
		})
		c.auditSurvivors(t.victims[0])
	}},
	{"kill-during-migrations", false, func(c *cluster, t targets) {
		migrationSeed := c.random.Uint64()
		defer startBackground(func(ctx context.Context) { c.moveBulkGroups(ctx, migrationSeed) })()
		time.Sleep(time.Second + drawDuration(c.random, time.Second))
		c.failNode(t.first, t.first.killDaemon)
	}},
	{"kill-near-cap", false, func(c *cluster, t targets) {
		c.applyPressure(func() {
			t.first.killDaemon()
			c.auditUnderPressure([]string{"bulk", "go"}, t.first)
			for _, node := range c.requireStatus(t.second, len(c.machines)-1).Nodes {
				if node.Engine.UnmasteredCount > 0 {
					c.t.Errorf("node %d has %d unmastered groups, although the reserve covers one death", node.Node, node.Engine.UnmasteredCount)
				}
			}
		}, t.first)
		c.auditSurvivors(t.first)
	}},
	{"kill-three-near-cap", false, func(c *cluster, t targets) {
		c.applyPressure(func() {
			c.killSequentially(t.victims)
			c.auditUnderPressure([]string{"bulk"}, t.victims...) // a waiter in an unmastered group keeps waiting
		}, t.victims...)
		c.auditSurvivors(t.victims...)
	}},
}

func (c *cluster) killSequentially(victims []*machine) {
	interrupts := make([]func(), 0, len(victims))
	for _, m := range victims[1:] {
		interrupts = append(interrupts, m.killDaemon)
	}
	c.interruptRecovery(victims[0].killDaemon, interrupts...)
}

// interruptRecovery calls start, and then each of interrupts while a node reports a recovery
// under a later epoch. It limits the network's rate meanwhile, so that the recovery lasts.
func (c *cluster) interruptRecovery(start func(), interrupts ...func()) {
	byteTime := drawElement(c.random, []time.Duration{0, 500 * time.Nanosecond, 5 * time.Microsecond})
	c.network.byteTime.Store(int64(byteTime))
	defer c.network.byteTime.Store(0)
	epoch, _ := c.getRecoveryProgress(0)
	start()
	for _, interrupt := range interrupts {
		startEpoch, recoveringCount := epoch, int64(0)
		waitUntil(2*c.failureTimeout, time.Millisecond, func() bool {
			epoch, recoveringCount = c.getRecoveryProgress(startEpoch)
			return recoveringCount > 0
		})
		if recoveringCount > 0 {
			sleepRandomly(c.random, 20*time.Millisecond+100_000*byteTime)
			_, recoveringCount = c.getRecoveryProgress(startEpoch)
		}
		knownissue.Logf(c.t, "interrupting with recovering_count %d, at %v for each byte", recoveringCount, byteTime)
		c.recordEvent(event{Type: eventInterrupt, Count: int(recoveringCount)})
		interrupt()
	}
	sleepRandomly(c.random, 2*c.failureTimeout)
}

// getRecoveryProgress returns the highest epoch, and the sum of recovering_count over the nodes above startEpoch.
func (c *cluster) getRecoveryProgress(startEpoch uint32) (epoch uint32, recoveringCount int64) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, m := range c.machines {
		client, err := loftlock.Dial(ctx, m.getSocketPath())
		if err != nil {
			continue
		}
		if status, err := client.GetNodeStatus(ctx); err == nil && status.Engine != nil && status.Engine.Epoch > startEpoch {
			epoch = max(epoch, status.Engine.Epoch)
			recoveringCount += status.Engine.RecoveringCount
		}
		client.Close()
	}
	return max(epoch, startEpoch), recoveringCount
}

// auditSurvivors waits for the answers to the other machines' requests, which include a probe of every bulk lock.
func (c *cluster) auditSurvivors(stopped ...*machine) {
	c.auditClients(c.listSurvivingClients(stopped...))
}

// auditUnderPressure is auditSurvivors for some interfaces. Python, run and the mount repeat a refused request until it is granted.
func (c *cluster) auditUnderPressure(interfaces []string, stopped ...*machine) {
	time.Sleep(c.failureTimeout)
	c.auditClients(slices.DeleteFunc(c.listSurvivingClients(stopped...), func(client *clientProcess) bool {
		return !slices.Contains(interfaces, client.settings.Interface)
	}))
}

func (c *cluster) auditClients(survivors []*clientProcess) {
	if !c.waitWhileAllRunning(survivors, func() bool { return waitForAnswers(survivors, 0) }) {
		if c.areAllRunning(survivors) {
			c.failWithDumps()
		}
		knownissue.Logf(c.t, "a further node failed; the survivors are not audited")
		for _, client := range survivors {
			client.kill()
		}
	}
}

// moveBulkGroups keeps 32 forced migrations through each node in progress until ctx ends.
func (c *cluster) moveBulkGroups(ctx context.Context, migrationSeed uint64) {
	var group sync.WaitGroup
	for _, m := range c.machines {
		client, err := loftlock.Dial(ctx, m.getSocketPath())
		if err != nil {
			continue
		}
		defer client.Close()
		for index := range 32 {
			random := rand.New(rand.NewPCG(migrationSeed, uint64(index*c.nodeCount+m.number)))
			group.Go(func() {
				for ctx.Err() == nil && client.Err() == nil {
					// A move may fail during the fault. The test's summary counts those that succeeded.
					_ = client.MoveGroup(ctx, parseResource(drawBulkResource(random, c.nodeCount, c.bulkNameCount)), uint32(1+random.IntN(c.nodeCount)))
				}
			})
		}
	}
	group.Wait()
}
