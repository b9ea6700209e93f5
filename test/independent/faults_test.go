package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// targets are distinct machines for one fault, except that the roles may coincide with first and second.
type targets struct {
	first, second     *machine
	coordinator       *machine
	voter, otherVoter *machine
	member            *machine   // no voter
	victims           []*machine // three machines in random order, of which at most one is a voter
}

// fault injects a failure and ends it. restoreCluster then restarts what has stopped.
type fault struct {
	name string
	// isHarmless is set if the fault must revoke no lock under the default failure_timeout.
	isHarmless bool
	inject     func(*cluster, targets)
}

var faults = []fault{
	{"migrate", true, func(c *cluster, _ targets) { time.Sleep(c.failureTimeout) }},
	{"intermittent-load", true, func(c *cluster, _ targets) { c.applyIntermittentLoad() }},
	{"kill-daemon", false, func(c *cluster, t targets) { c.failNode(t.first, t.first.killDaemon) }},
	{"kill-coordinator", false, func(c *cluster, t targets) { c.failNode(t.coordinator, t.coordinator.killDaemon) }},
	{"power-off", false, func(c *cluster, t targets) { c.failNode(t.first, func() { c.powerOff(t.first, "killed") }) }},
	{"kill-two", false, func(c *cluster, t targets) {
		t.first.killDaemon()
		sleepRandomly(c.random, drawElement(c.random, []time.Duration{time.Millisecond, c.failureTimeout * 3 / 2}))
		t.second.killDaemon()
		time.Sleep(c.failureTimeout * 3 / 2)
	}},
	{"kill-clients", false, func(_ *cluster, t targets) {
		for _, client := range listClientProcesses(t.first) {
			client.kill()
		}
	}},
	{"pause-daemon", false, func(c *cluster, t targets) {
		c.failNode(t.first, func() { t.first.signalDaemon(syscall.SIGSTOP, "") })
		t.first.signalDaemon(syscall.SIGCONT, "")
	}},
	{"pause-clients", true, func(c *cluster, t targets) {
		signalClients(t.first, syscall.SIGSTOP)
		time.Sleep(c.failureTimeout * 3 / 2)
		signalClients(t.first, syscall.SIGCONT)
	}},
	{"pause-both", false, func(c *cluster, t targets) {
		c.failNode(t.first, func() {
			signalClients(t.first, syscall.SIGSTOP)
			t.first.signalDaemon(syscall.SIGSTOP, "")
		})
		signalClients(t.first, syscall.SIGCONT)
		time.Sleep(300 * time.Millisecond)
		t.first.signalDaemon(syscall.SIGCONT, "")
	}},
	{"stall-daemon", true, func(c *cluster, t targets) { pauseDaemon(t.first, c.failureTimeout/2) }},
	{"stall-coordinator", true, func(c *cluster, t targets) { pauseDaemon(t.coordinator, c.failureTimeout/2) }},
	{"pause-near-timeout", false, func(c *cluster, t targets) {
		pauseDaemon(t.first, c.failureTimeout*3/4+drawDuration(c.random, c.failureTimeout/2))
	}},
	{"isolate", false, func(c *cluster, t targets) { c.isolateNodes(t.first) }},
	{"isolate-coordinator", false, func(c *cluster, t targets) { c.isolateNodes(t.coordinator) }},
	{"partition-two", false, func(c *cluster, t targets) {
		minority := []int{t.first.number, t.second.number}
		c.holdPartition(2*c.failureTimeout, func(sender, receiver int) bool {
			return slices.Contains(minority, sender) != slices.Contains(minority, receiver)
		})
	}},
	{"block-outbound", false, func(c *cluster, t targets) {
		c.holdPartition(2*c.failureTimeout, func(sender, _ int) bool { return sender == t.first.number })
	}},
	{"block-inbound", false, func(c *cluster, t targets) {
		c.holdPartition(2*c.failureTimeout, func(_, receiver int) bool { return receiver == t.first.number })
	}},
	{"partial-partition", false, func(c *cluster, t targets) {
		pair := []int{t.first.number, t.second.number}
		c.holdPartition(2*c.failureTimeout, func(sender, receiver int) bool {
			return slices.Contains(pair, sender) && slices.Contains(pair, receiver)
		})
	}},
	{"lose-quorum", true, func(c *cluster, _ targets) {
		c.holdPartition(10*c.failureTimeout, func(int, int) bool { return true })
	}},
	{"reset-connections", true, func(c *cluster, _ targets) {
		for range 8 {
			c.network.resetConnections()
			sleepRandomly(c.random, 500*time.Millisecond)
		}
	}},
	{"slow-links", true, func(c *cluster, _ targets) {
		previousDelays := c.network.setDelays(c.drawLinkDelays(c.failureTimeout / 100))
		time.Sleep(2 * c.failureTimeout)
		c.network.setDelays(previousDelays)
	}},
	{"restart-quickly", false, func(_ *cluster, t targets) { t.first.killDaemon() }},
	{"reboot-quickly", false, func(c *cluster, t targets) { c.powerOff(t.first, "killed") }},
	{"old-disk", false, func(c *cluster, t targets) { c.replaceDisk(t.voter, true) }},
	{"empty-disk", false, func(c *cluster, t targets) { c.replaceDisk(t.voter, false) }},
	{"old-disk-voter-down", false, func(c *cluster, t targets) { c.replaceDiskWithoutVoter(t, true) }},
	{"empty-disk-voter-down", false, func(c *cluster, t targets) { c.replaceDiskWithoutVoter(t, false) }},
	{"restart-cluster", false, func(c *cluster, _ targets) {
		for _, m := range c.machines {
			m.killDaemon()
		}
	}},
	{"reboot-cluster", false, func(c *cluster, _ targets) {
		for _, m := range c.machines {
			c.powerOff(m, "killed")
		}
	}},
	{"terminate", false, func(c *cluster, t targets) {
		if !t.first.signalDaemon(syscall.SIGTERM, "terminated").waitForExit(recoveryTimeout) {
			c.t.Fatalf("node %d runs %v after SIGTERM", t.first.number, recoveryTimeout)
		}
	}},
	{"drain", false, func(c *cluster, t targets) { c.drainNode(t.first) }},
	{"terminate-without-holders", false, func(c *cluster, t targets) { c.terminateWithoutHolders(t.first) }},
	{"failing-fence", false, func(c *cluster, t targets) {
		c.isFenceFailing.Store(true)
		t.first.killDaemon()
		time.Sleep(c.failureTimeout * 2)
		c.isFenceFailing.Store(false)
	}},
	{"acknowledge-fence", false, func(c *cluster, t targets) { c.acknowledgeFence(t.first, t.second) }},
	{"recover", false, (*cluster).recoverLostVoters},
	{"overlapping-faults", false, func(c *cluster, _ targets) { c.overlapFaults() }},
	{"memory-pressure", false, func(c *cluster, _ targets) { c.applyPressure(func() { c.recordPressure(c.failureTimeout / 2) }) }},
	{"kill-under-pressure", false, func(c *cluster, t targets) {
		c.applyPressure(func() {
			t.first.killDaemon()
			time.Sleep(c.failureTimeout * 2)
		})
	}},
}

func (c *cluster) chooseTargets(status clusterStatus) targets {
	order := c.random.Perm(c.nodeCount)
	if c.isSoak {
		order[0] = c.nodeCount - 1 // The other daemons run throughout, so that a leak accumulates.
	}
	for c.hasEmbeddedNodes && !c.machines[order[0]].isEmbedded {
		order = c.random.Perm(c.nodeCount)
	}
	var voters, members []*machine
	for _, index := range c.random.Perm(c.nodeCount) {
		if m := c.machines[status.Nodes[index].Node-1]; status.Nodes[index].Voter {
			voters = append(voters, m)
		} else {
			members = append(members, m)
		}
	}
	victims := slices.Concat(members, voters)[:3]
	c.random.Shuffle(len(victims), func(a, b int) { victims[a], victims[b] = victims[b], victims[a] })
	return targets{
		first: c.machines[order[0]], second: c.machines[order[1]], coordinator: c.machines[status.Coordinator-1],
		voter: voters[0], otherVoter: voters[len(voters)-1], member: members[0], victims: victims,
	}
}

// failNode calls fail, and returns once the survivors have taken over m's resident lock.
func (c *cluster) failNode(m *machine, fail func()) { c.failNodes([]*machine{m}, fail) }

// failNodes is failNode for machines that fail together.
func (c *cluster) failNodes(machines []*machine, fail func()) {
	survivors := c.listSurvivingClients(machines...)
	startTime := readClock()
	fail()
	for _, m := range machines {
		isAnswered := c.waitWhileAllRunning(survivors, func() bool { return waitForAnswers(survivors, m.number) })
		if !c.areAllRunning(survivors) {
			// The promise covers the injected failure. An overloaded machine can cause a second one.
			knownissue.Logf(c.t, "a second node failed after node %d; resumption is not checked", m.number)
			for _, client := range survivors {
				client.kill()
			}
			return
		}
		c.recordEvent(event{Type: eventResumption, Start: startTime, Node: m.number})
		if !isAnswered {
			c.failWithDumps()
		}
	}
	time.Sleep(200 * time.Millisecond) // The probes take the nodes' other resident locks.
}

// overlapFaults starts and ends 40 faults without waiting for the recovery from any.
func (c *cluster) overlapFaults() {
	actions := []func(*machine){
		(*machine).killDaemon,
		func(m *machine) { c.powerOff(m, "killed") },
		func(m *machine) { m.signalDaemon(syscall.SIGSTOP, "") },
		func(m *machine) { signalClients(m, syscall.SIGSTOP) },
		func(*machine) { c.network.resetConnections() },
		func(*machine) {
			isBlocked := drawForLinks(c.nodeCount, func() bool { return c.random.IntN(8) == 0 })
			c.network.setPartition(func(sender, receiver int) bool { return isBlocked[link{sender, receiver}] })
		},
	}
	endFaults := func() {
		c.network.setPartition(nil)
		for _, m := range c.machines {
			m.signalDaemon(syscall.SIGCONT, "")
			signalClients(m, syscall.SIGCONT)
			c.startDaemon(m)
		}
	}
	defer endFaults()
	for range 40 {
		if c.random.IntN(3) == 0 {
			endFaults()
			sleepRandomly(c.random, c.failureTimeout/4)
			for _, m := range c.machines {
				c.startClient(m, "go")
			}
		} else {
			drawElement(c.random, actions)(drawElement(c.random, c.machines))
		}
		sleepRandomly(c.random, c.failureTimeout/4)
	}
}

// drawLinkDelays gives each direction of each link a mean delay of up to maximumDelay.
func (c *cluster) drawLinkDelays(maximumDelay time.Duration) map[link]time.Duration {
	return drawForLinks(c.nodeCount, func() time.Duration {
		return c.minimumLinkDelay + drawDuration(c.random, maximumDelay-c.minimumLinkDelay)
	})
}

func pauseDaemon(m *machine, duration time.Duration) {
	daemon := m.signalDaemon(syscall.SIGSTOP, "")
	time.Sleep(duration)
	daemon.sendSignal(syscall.SIGCONT)
}

// isolateNodes cuts machines off from the other nodes until those have taken over their locks.
func (c *cluster) isolateNodes(machines ...*machine) {
	isIsolated := func(number int) bool { return slices.Contains(machines, c.machines[number-1]) }
	c.failNodes(machines, func() {
		c.network.setPartition(func(sender, receiver int) bool { return isIsolated(sender) != isIsolated(receiver) })
	})
	c.network.setPartition(nil)
}

func (c *cluster) holdPartition(duration time.Duration, isBlocked func(sender, receiver int) bool) {
	c.network.setPartition(isBlocked)
	time.Sleep(duration)
	c.network.setPartition(nil)
}

// replaceDisk kills the daemon, and empties its data directory or restores the copy from the cluster's start.
func (c *cluster) replaceDisk(m *machine, isOld bool) {
	m.killDaemon()
	c.requireNoError(os.RemoveAll(m.getDataPath()))
	if isOld {
		c.requireNoError(os.CopyFS(m.getDataPath(), os.DirFS(m.getDataPath()+".old")))
	}
}

func (c *cluster) replaceDiskWithoutVoter(t targets, isOld bool) {
	t.otherVoter.killDaemon()
	c.replaceDisk(t.voter, isOld)
	c.startDaemon(t.voter)
	time.Sleep(2 * c.failureTimeout)
}

func (c *cluster) drainNode(m *machine) {
	daemon := m.signalDaemon(0, causeDrain)
	command := m.buildCommand("drain", "--timeout", recoveryTimeout.String())
	var output []byte
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = command.CombinedOutput()
		result <- err
	}()
	time.Sleep(time.Second) // The resident locks are still held, and must not be released.
	c.stopClients(listClients(m))
	if err := <-result; err != nil || !daemon.waitForExit(recoveryTimeout) {
		c.t.Fatalf("drain of node %d: error %v, daemon running %t: %s", m.number, err, daemon.isRunning(), output)
	}
}

// terminateWithoutHolders requires that a node without clients leaves on SIGTERM with status 0, and returns without a fence.
func (c *cluster) terminateWithoutHolders(m *machine) {
	c.stopClients(listClients(m))
	c.isFenceFailing.Store(true)
	defer c.isFenceFailing.Store(false)
	daemon := m.signalDaemon(syscall.SIGTERM, "terminated")
	if !daemon.waitForExit(recoveryTimeout) {
		c.t.Fatalf("node %d runs %v after SIGTERM", m.number, recoveryTimeout)
	}
	if !daemon.command.ProcessState.Success() {
		c.t.Fatalf("node %d has no lock holder, but SIGTERM ended it with %v", m.number, daemon.command.ProcessState)
	}
	c.restoreDaemons()
}

// recordPressure samples the nodes' memory for duration, and records those that stay above the shed watermark.
func (c *cluster) recordPressure(duration time.Duration) {
	startTime, sampleCount, highSampleCounts := readClock(), 0, map[int]int{}
	for ; readClock() < startTime+int64(duration) || sampleCount < 2; sampleCount++ {
		for _, node := range c.getStatus(c.machines[0]).Nodes {
			// The shed watermark is 88% of the admission watermark (docs/remastering.md).
			if node.Engine.UsedBytes > node.Engine.AdmissionBytes*9/10 {
				highSampleCounts[node.Process.PID]++
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	for daemonID, highSampleCount := range highSampleCounts {
		if highSampleCount == sampleCount {
			c.recordEvent(event{Type: eventPressure, Start: startTime, Daemon: daemonID})
		}
	}
}

// applyPressure takes locks on every node except the excluded ones until it refuses requests, and calls during
// before it frees the memory. The excluded nodes fill up as masters, so that their death frees little.
func (c *cluster) applyPressure(during func(), excluded ...*machine) {
	var clients []*clientProcess
	for _, m := range c.machines {
		if !slices.Contains(excluded, m) {
			clients = append(clients, c.startClient(m, "pressure"))
		}
	}
	// No promise bounds the time to fill a cluster, so that of a large one lasts while the locks increase.
	deadline := time.Now().Add(5 * time.Minute)
	for lockCount := c.countHeldLocks(); !waitForAnswers(clients, 0); {
		previousCount := lockCount
		if lockCount = c.countHeldLocks(); c.bulkNameCount == 0 || time.Now().After(deadline) || lockCount < previousCount+c.bulkNameCount {
			c.t.Fatalf("a node refused no request within %v, in which the locks went from %d to %d", recoveryTimeout, previousCount, lockCount)
		}
	}
	during()
	for _, m := range c.machines {
		c.getStatus(m)
	}
	for _, client := range clients {
		client.kill()
	}
}

func (c *cluster) countHeldLocks() (lockCount int) {
	for _, node := range c.requireStatus(c.machines[0], len(c.machines)).Nodes {
		lockCount += node.Engine.HeldLocks
	}
	return lockCount
}

// moveGroups forces migrations of the workload's groups until ctx ends, also during faults.
func (c *cluster) moveGroups(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		c.migrationMutex.Lock()
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		if client, err := loftlock.Dial(attempt, drawElement(random, c.machines).getSocketPath()); err == nil {
			resource := drawElement(random, drawElement(random, [][]string{movedResources, hotResources,
				{formatResidentResource("go", 1+random.IntN(c.nodeCount))}}))
			// A move may fail during a fault. The test's summary counts those that succeeded.
			_ = client.MoveGroup(attempt, parseResource(resource), uint32(1+random.IntN(c.nodeCount)))
			client.Close()
		}
		cancel()
		c.migrationMutex.Unlock()
		sleepRandomly(random, time.Duration(60*c.getDelayFactor())*time.Millisecond)
	}
}

func (t targets) String() string {
	return fmt.Sprintf("first=%d second=%d coordinator=%d voters=%d,%d member=%d victims=%d,%d,%d", t.first.number, t.second.number,
		t.coordinator.number, t.voter.number, t.otherVoter.number, t.member.number, t.victims[0].number, t.victims[1].number, t.victims[2].number)
}
