package independent

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

const (
	// baseNodeCount is the size of the smallest tested cluster, for which the workload's delays are given.
	baseNodeCount         = 5
	defaultFailureTimeout = 6 * time.Second
	shortFailureTimeout   = 2 * time.Second
	// restartFailureTimeout is that of the short form's restarts, in which an overloaded machine must get no node fenced.
	restartFailureTimeout = 12 * time.Second
	// A node without clients may keep buffers of its cap divided by idleMemoryDivisor, and no records.
	idleMemoryDivisor = 32
)

var (
	agentSetup = setup{fenceMethod: "agent", agentAction: actionPowerOff, nodeCount: baseNodeCount, voterCount: 3, memoryCap: "2MiB"}
	leaseSetup = setup{fenceMethod: "lease", nodeCount: baseNodeCount, voterCount: 3, memoryCap: "2MiB"}

	workerSetup = changeSetup(agentSetup, func(s *setup) { s.nodeCount, s.workerCount = 6, 3 })

	restartSetup = changeSetup(agentSetup, func(s *setup) {
		s.hasRestarts, s.memoryCap, s.minimumLinkDelay, s.linkDelay = true, "32MiB", time.Millisecond, 10*time.Millisecond
	})
)

// changeSetup returns a copy of base to which change has been applied.
func changeSetup(base setup, change func(*setup)) setup {
	change(&base)
	return base
}

// scenarios are the subtests of TestPromises. One without shortFaults runs only in the long form.
var scenarios = []struct {
	name                    string
	setup                   setup
	shortFaults, longFaults []fault
}{
	{"agent", agentSetup, selectFaults("migrate,kill-coordinator,restart-quickly,block-outbound,kill-under-pressure,empty-disk,drain"), faults},
	{"lease", leaseSetup, selectFaults("reset-connections,pause-both,isolate,kill-clients,old-disk,restart-cluster"), faults},
	{"large", changeSetup(agentSetup, func(s *setup) { s.memoryCap, s.bulkNameCount = "40MiB", 20_000 }), nil, largeFaults},
	// The local agent finds the clients through the node's disk, so this scenario replaces none.
	{"local-fence", changeSetup(agentSetup, func(s *setup) { s.agentAction = actionLocalAgent }), nil,
		selectFaults("kill-daemon,kill-coordinator,kill-two,pause-daemon,pause-both,isolate,isolate-coordinator,partition-two,block-inbound,restart-quickly,restart-cluster,failing-fence")},
	{"only-voter", changeSetup(leaseSetup, func(s *setup) { s.voterCount = 1 }), nil, slices.Concat(onlyVoterFaults, selectFaults("reset-connections,reboot-cluster"))},
	{"embedded-agent", changeSetup(agentSetup, func(s *setup) { s.hasEmbeddedNodes = true }), nil, selectFaults(embeddedFaultNames)},
	{"embedded-lease", changeSetup(leaseSetup, func(s *setup) { s.hasEmbeddedNodes = true }), nil, selectFaults(embeddedFaultNames)},
	// The recovery's barrier is a tree with a fan-out of the square root of the size, so it has inner nodes here.
	{"twelve-nodes", changeSetup(agentSetup, func(s *setup) { s.nodeCount, s.voterCount, s.memoryCap, s.bulkNameCount = 12, 5, "8MiB", 2000 }), nil,
		slices.Concat(fiveVoterFaults, selectFaults("kill-during-recovery,kill-three-during-recovery,drain-during-recovery,join-during-recovery,kill-during-join,"+
			"reset-during-recovery,kill-during-migrations,pause-daemon,isolate-coordinator,partial-partition,old-disk-voter-down,restart-cluster,overlapping-faults,"+
			"intermittent-load"))},
	// Above 64 nodes, membership has other timeouts and batches its changes (docs/membership.md).
	{"seventy-nodes", changeSetup(agentSetup, func(s *setup) { s.nodeCount, s.voterCount, s.memoryCap, s.hasOnlyGoClients = 70, 5, "8MiB", true }), nil,
		selectFaults("kill-daemon,kill-coordinator,kill-two,pause-daemon,stall-coordinator,isolate,isolate-coordinator,partial-partition,partition-two-voters," +
			"restart-quickly,old-disk,drain,restart-cluster")},
	{"slow-network", changeSetup(agentSetup, func(s *setup) { s.linkDelay = 10 * time.Millisecond }), nil,
		selectFaults("migrate,kill-daemon,kill-coordinator,kill-two,kill-clients,pause-daemon,pause-near-timeout,stall-coordinator,isolate,block-inbound," +
			"partial-partition,reset-connections,restart-quickly,old-disk,restart-cluster,drain,terminate-without-holders,kill-under-pressure,overlapping-faults")},
	{"restarts", restartSetup, selectFaults("restart-sigterm,late-replay-sigkill,overlapping-restarts-sigterm,restart-beside-stall-sigkill," +
		"restart-beside-drain-sigterm,restart-beside-outage-sigkill"), restartFaults},
	{"restarts-without-delay", changeSetup(leaseSetup, func(s *setup) { s.hasRestarts, s.memoryCap = true, "32MiB" }), nil, restartFaults},
	{"workers", workerSetup, selectFaults("isolate-workers,worker-churn"), slices.Concat(workerFaults, faults)},
	{"workers-lease", changeSetup(workerSetup, func(s *setup) { s.fenceMethod, s.agentAction = "lease", "" }), nil, workerFaults},
	{"worker-restarts", changeSetup(restartSetup, func(s *setup) { s.nodeCount, s.workerCount = 8, 4 }), nil, restartFaults},
}

// selectFaults returns the faults with the comma-separated names, in that order.
func selectFaults(names string) (selected []fault) {
	allFaults := slices.Concat(faults, largeFaults, onlyVoterFaults, fiveVoterFaults, embeddedFaults, restartFaults, workerFaults)
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(allFaults, func(f fault) bool { return f.name == name })
		if index < 0 {
			panic(fmt.Sprintf("unknown fault %q", name))
		}
		selected = append(selected, allFaults[index])
	}
	return selected
}

func shuffleFaults(random *rand.Rand, schedule []fault) []fault {
	random.Shuffle(len(schedule), func(a, b int) { schedule[a], schedule[b] = schedule[b], schedule[a] })
	return schedule
}

func TestPromises(t *testing.T) {
	// A scenario of the long form loads about two cores.
	semaphore := make(chan struct{}, max(2, runtime.NumCPU()/2))
	for index, scenario := range scenarios {
		if scenario.shortFaults == nil && !*isLong {
			continue
		}
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			semaphore <- struct{}{}
			t.Cleanup(func() { <-semaphore })
			c := &cluster{setup: scenario.setup, t: t, random: rand.New(rand.NewPCG(*seed, uint64(index))), failureTimeout: shortFailureTimeout}
			schedule := shuffleFaults(c.random, slices.Clone(scenario.shortFaults))
			if c.hasRestarts {
				c.failureTimeout = restartFailureTimeout
			}
			if *isLong {
				c.failureTimeout, schedule = defaultFailureTimeout, shuffleFaults(c.random, slices.Clone(scenario.longFaults))
			}
			if *faultNames != "" {
				schedule = selectFaults(*faultNames)
			}
			c.start()
			c.runRound(schedule)
			if *isLong {
				c.requireIdleMemory()
			}
		})
	}
}

// TestUnlockDuringCrashOfMasterKeepsValue shows an open bug: an unlock that is written to its master's connection before
// that connection's end is noticed is confirmed, but its value block reads as invalid.
func TestUnlockDuringCrashOfMasterKeepsValue(t *testing.T) {
	knownissue.AllowFailure(t, "violations of restart-value")
	storeByUnlockAfterCrash(t, 0)
}

func TestUnlockAfterCrashOfMasterKeepsValue(t *testing.T) { storeByUnlockAfterCrash(t, 2*time.Second) }

func storeByUnlockAfterCrash(t *testing.T, delay time.Duration) {
	t.Helper()
	c := &cluster{setup: restartSetup, t: t, random: rand.New(rand.NewPCG(*seed, 0)), failureTimeout: restartFailureTimeout}
	c.storesByUnlock, c.hasOnlyGoClients, c.contentionDelay = true, true, delay
	t.Cleanup(func() { c.requireNoError(os.RemoveAll(c.directory)) })
	c.start()
	c.runRound(selectFaults("restart-sigkill"))
}

// TestSoak runs checked rounds on one cluster, in which only the last node is ever restarted.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("needs -soak DURATION")
	}
	c := &cluster{setup: agentSetup, t: t, random: rand.New(rand.NewPCG(*seed, 0)), failureTimeout: defaultFailureTimeout, isSoak: true}
	c.start()
	var daemons []*process
	for _, m := range c.machines[:c.nodeCount-1] {
		daemons = append(daemons, m.getDaemon())
	}
	samples := make([][]int64, len(daemons))
	stopSampling := startBackground(func(ctx context.Context) {
		for startTime := time.Now(); ctx.Err() == nil; time.Sleep(time.Second) {
			report := ""
			for index, daemon := range daemons {
				residentBytes := readResidentBytes(daemon.command.Process.Pid)
				samples[index] = append(samples[index], residentBytes)
				report += fmt.Sprintf(" node%d=%d", index+1, residentBytes>>10)
			}
			if len(samples[0])%30 == 0 {
				knownissue.Logf(t, "resident KiB after %v:%s", time.Since(startTime).Round(time.Second), report)
			}
		}
	})
	defer stopSampling()
	schedule := selectFaults("migrate,kill-daemon,kill-clients,reset-connections,memory-pressure,isolate,drain,restart-quickly")
	for endTime := time.Now().Add(*soakDuration); time.Now().Before(endTime) && !t.Failed(); {
		c.runRound(shuffleFaults(c.random, schedule))
		if previous := c.recorder.Load().directory; !t.Failed() {
			c.startRecord()
			c.requireNoError(os.RemoveAll(previous))
		}
	}
	stopSampling()
	c.requireIdleMemory()
	for index, daemon := range daemons {
		growth := computeGrowth(samples[index])
		knownissue.Logf(t, "node %d: resident memory grew by %d KiB from the second quarter to the last", index+1, growth>>10)
		if !daemon.isRunning() || growth > residentGrowthLimit {
			t.Errorf("node %d: running %t, growth %d bytes; expected true and at most %d", index+1, daemon.isRunning(), growth, residentGrowthLimit)
		}
	}
}

// startBackground runs task until the returned function is called, which waits for it.
func startBackground(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// runRound starts the clients, injects the faults, stops the clients and checks the record, also after a fatal error.
func (c *cluster) runRound(schedule []fault) {
	defer c.checkRecord()
	migrationRandom := rand.New(rand.NewPCG(c.random.Uint64(), 0))
	defer startBackground(func(ctx context.Context) { c.moveGroups(ctx, migrationRandom) })()
	status := c.restoreCluster()
	for _, next := range schedule {
		sleepRandomly(c.random, time.Second)
		chosen, startTime := c.chooseTargets(status), readClock()
		// A shorter failure_timeout leaves an overloaded machine too little margin.
		c.recordEvent(event{Type: eventFault, Detail: next.name, KeepsLocks: next.keepsLocks(), Harmless: next.isHarmless && c.failureTimeout == defaultFailureTimeout})
		knownissue.Logf(c.t, "%s at %d, %s: %v", next.name, startTime, time.Now().Format("15:04:05.000"), chosen)
		next.inject(c, chosen)
		status = c.restoreCluster()
	}
	c.stopClients(listClients(c.machines...))
	c.recordLeakedEntries()
}

// recordLeakedEntries records the locks and requests that remain after every client has exited.
func (c *cluster) recordLeakedEntries() {
	var status clusterStatus
	entryCount := 0
	waitUntil(recoveryTimeout, 200*time.Millisecond, func() bool {
		status, entryCount = c.restoreDaemons(), 0
		for _, node := range status.Nodes {
			entryCount += node.Engine.HeldLocks + node.Engine.PendingRequests
		}
		return entryCount == 0
	})
	c.recordEvent(event{Type: eventDump, Resource: "the cluster", Count: entryCount, Detail: fmt.Sprintf("%+v", status.Nodes)})
	for _, resource := range allResources {
		output, err := c.machines[0].buildCommand("locks", resource, "--json").Output()
		c.requireNoError(err)
		var dump struct{ Granted, Waiting []json.RawMessage }
		c.requireNoError(json.Unmarshal(output, &dump))
		c.recordEvent(event{Type: eventDump, Resource: resource, Count: len(dump.Granted) + len(dump.Waiting), Detail: string(output)})
	}
	var usedBytes []int64
	moveCount := 0
	for _, node := range status.Nodes {
		usedBytes = append(usedBytes, node.Engine.UsedBytes)
		moveCount += node.Engine.Migrations["operator"]
	}
	knownissue.Logf(c.t, "lock memory in bytes %v; %d forced migrations by the running daemons", usedBytes, moveCount)
}

// requireIdleMemory waits until the daemons have dropped their unused groups, which takes about 30 s,
// and about 4 minutes for those of the bulk and staged clients.
func (c *cluster) requireIdleMemory() {
	var nodes []nodeStatus
	timeout := recoveryTimeout
	if c.bulkNameCount > 0 || c.hasRestarts {
		timeout = 6 * time.Minute
	}
	if !waitUntil(timeout, time.Second, func() bool {
		nodes = c.restoreDaemons().Nodes
		return !slices.ContainsFunc(nodes, func(node nodeStatus) bool {
			return node.Engine.UsedBytes > min(node.Engine.BufferBytes, node.CapBytes/idleMemoryDivisor, 256<<10)
		})
	}) {
		c.t.Errorf("used_bytes exceeds buffer_bytes or 1/%d of the cap, %v after the last client exited: %+v", idleMemoryDivisor, timeout, nodes)
	}
}

func (c *cluster) loadHistory() *history {
	h := newHistory(c.fenceMethod == "agent")
	c.requireNoError(readEvents(c.recorder.Load().directory, h.addEvent))
	h.buildIndexes()
	return h
}

func (c *cluster) checkRecord() {
	// Clients still run after a fatal error, and files that grow while they are read contradict each other.
	for _, client := range listClients(c.machines...) {
		client.kill()
	}
	h := c.loadHistory()
	for name, violations := range runChecks(h) {
		c.t.Errorf("-seed %d: %d violations of %s:\n%s", *seed, len(violations), name, strings.Join(violations[:min(5, len(violations))], "\n"))
	}
	counts := map[string]int{
		"shared-file writes": len(h.writes), "dumps": len(h.events[eventDump]), "appends": len(h.events[eventAppend]), "reads": len(h.events[eventRead]),
		"membership events": len(h.events[eventMember]), "nodes under pressure": len(h.events[eventPressure]),
	}
	for _, r := range h.requests {
		for name, isCounted := range map[string]bool{
			r.Interface + " grants": r.grantTime != 0, r.Error: r.Error != "", "tickets": r.Ticket != 0,
			"valid values": r.Value != 0, "conversions": r.parent != nil, "owner victims": r.Error == errorDeadlock && r.parent == nil,
			"ring victims": r.Error == errorDeadlock && strings.HasPrefix(r.Resource, "/ring"), "demotions": r.wasDemoted,
			r.Detail + " " + r.Mode: r.Interface == "mount" && r.grantTime != 0,
			"retained values":       r.Retained && r.Value != 0,
			"embedded grants":       r.Embedded && r.grantTime != 0, "python conversions": r.parent != nil && r.Interface == "python",
		} {
			if isCounted {
				counts[name]++
			}
		}
		for _, notification := range r.notifications {
			counts[notification.Type+" notifications"]++
		}
	}
	for _, resource := range assetResources {
		isSeen := map[uint64]bool{}
		for _, r := range selectNewGrants(h.byResource[resource]) {
			if isSeen[r.Sequence] {
				counts["delegated grants"]++
			}
			isSeen[r.Sequence] = true
		}
	}
	for _, probes := range h.events[eventProbes] {
		counts["blocked probes"] += probes.Count
	}
	for _, interrupt := range h.events[eventInterrupt] {
		counts["interrupted recoveries"] += min(1, interrupt.Count)
	}
	for _, sample := range h.events[eventMemory] {
		counts["peak percentage of the cap"] = max(counts["peak percentage of the cap"], int(100*sample.PeakBytes/max(1, sample.CapBytes)))
		counts["peak unmastered groups"] = max(counts["peak unmastered groups"], sample.Count)
	}
	var takeoverDelays []time.Duration
	for _, failure := range h.events[eventResumption] {
		takeoverDelays = append(takeoverDelays, time.Duration(findTakeoverTime(h, failure)-failure.Start).Round(100*time.Millisecond))
	}
	knownissue.Logf(c.t, "checked %d requests: %v; resumption after %v", len(h.requests), counts, takeoverDelays)
	c.requireInput(h, counts)
}

// requireInput fails if counts lacks a kind of event that a check needs in this scenario.
func (c *cluster) requireInput(h *history, counts map[string]int) {
	expectedNames := []string{"tickets", "valid values", "conversions", "dumps", errorWouldBlock, errorCanceled, "blocking notifications"}
	if *isLong && *faultNames == "" {
		expectedNames = append(expectedNames, "demotions", "ring victims", "membership events", "delegated grants")
	}
	if slices.Contains(c.listInterfaces(), "mount") && *faultNames == "" {
		expectedNames = append(expectedNames, "flock PR", "flock EX", "fcntl PR", "fcntl EX", "ofd PR", "ofd EX")
	}
	if c.hasRestarts && *faultNames == "" {
		expectedNames = append(expectedNames, "early grants", "late grants", "blocked probes", "retained values")
		if slices.Contains(c.listInterfaces(), "mount") {
			expectedNames = append(expectedNames, "appends", "reads")
		}
	}
	if c.hasEmbeddedNodes {
		expectedNames = append(expectedNames, "embedded grants")
	}
	for _, clientInterface := range c.listInterfaces() {
		expectedNames = append(expectedNames, clientInterface+" grants")
	}
	if c.bulkNameCount > 0 {
		expectedNames = append(expectedNames, "blocked probes")
	}
	if len(h.events[eventInterrupt]) > 0 {
		expectedNames = append(expectedNames, "interrupted recoveries")
	}
	for _, name := range expectedNames {
		if counts[name] == 0 {
			c.t.Errorf("the record has no %s, so a check had no input", name)
		}
	}
}
