package membership

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

var (
	seedCount         = flag.Uint64("membership.seeds", 150, "number of seeds for TestRandomFaults and TestRandomFaultsFromOneVoter")
	scenarioSeedCount = flag.Uint64("membership.scenario-seeds", 8, "number of seeds for each scripted scenario")
	firstSeed         = flag.Uint64("membership.first-seed", 1, "first seed for TestRandomFaults")
)

// regressionSeeds have each exposed a bug.
var regressionSeeds = []uint64{35, 42, 48, 50, 53, 79, 120, 169, 198, 206, 228, 234, 271, 283, 317, 478, 763, 885, 1052, 1369, 1541, 2362, 4475}

const (
	faultPhaseDuration = 90 * time.Second
	livenessTimeout    = 90 * time.Second
)

func TestRandomFaults(t *testing.T) {
	runEachSeed(t, regressionSeeds, *seedCount, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, false) })
}

// Every cluster starts with one voter, and about every fourth fault is a stale disk.
func TestRandomFaultsFromOneVoter(t *testing.T) {
	runEachSeed(t, []uint64{1278}, *seedCount, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, true) })
}

func runEachSeed(t *testing.T, fixedSeeds []uint64, count uint64, run func(*testing.T, uint64)) {
	// The live heap is small, so the default collects very often. Time is simulated, so no schedule changes.
	previousPercent := debug.SetGCPercent(800)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	seeds := slices.Clone(fixedSeeds)
	for offset := range count {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(5) {
		first, second := runRandomFaults(t, seed, false), runRandomFaults(t, seed, false)
		if first.eventCount != second.eventCount || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("seed %d ran %d events, then %d", seed, first.eventCount, second.eventCount)
		}
	}
}

// faultInjector draws faults within the assumptions of docs/membership.md.
type faultInjector struct {
	*simulator
	// staleHost has an old or empty disk that has not caught up. staleVoterID was on that disk before.
	staleHost    *simHost
	staleVoterID uint64
	// mayNeedRecovery is set while the stale disk is one that isIrreplaceable.
	mayNeedRecovery bool
	// rollbackRate is the chance that a voter loses a vote or an acknowledgement right after sending it.
	rollbackRate float64
	// restoreKeepsClients leaves a host's clients running when it gets a stale disk.
	restoreKeepsClients bool
}

func runRandomFaults(t *testing.T, seed uint64, isFromOneVoter bool, extraFaults ...func(*faultInjector, *simHost)) *simulator {
	random := rand.New(rand.NewPCG(seed, 0))
	options := simOptions{
		seed: seed, voterCount: []int{1, 3, 3, 3, 5, 5, 5}[random.IntN(7)], hasDrift: true,
		method: []fence.Method{fence.MethodAgent, fence.MethodLease}[random.IntN(2)], hasPostFence: random.IntN(3) == 0,
	}
	options.nodeCount = options.voterCount + random.IntN(4)
	if random.IntN(8) == 0 || isFromOneVoter {
		options.initialVoterCount = 1
	}
	options.allowsSuccession, options.hasQuorumFile = seed >= firstSuccessionSeed, seed >= firstQuorumFileSeed
	if seed >= firstWorkerSeed {
		options.workerCount, options.allowsSuccession = 1+random.IntN(6), random.IntN(4) > 0
		options.hasAutomaticNodes = random.IntN(2) == 0 && options.nodeCount >= simSeedCount
		options.nodeCount, options.hasQuorumFile = options.nodeCount+options.workerCount, random.IntN(4) == 0
	}
	f := &faultInjector{simulator: newSimulator(t, options)}
	f.observeSend = f.injectDiskRollback
	for _, host := range f.hosts {
		if seed >= firstQuorumFileSeed {
			host.rack = fmt.Sprint((host.node - 1) / 3)
		}
	}
	f.startStoppedHosts()

	// Each seed has its own mix of faults, since a uniform mix rarely repeats one fault.
	var faults []func(*simHost)
	for _, fault := range []func(*simHost){
		f.killProcess, f.powerOff, f.restartProcess, f.restartOnStaleDisk, f.restartCluster, f.injectPause, f.injectPartition,
		f.injectNetworkFaults, f.injectDiskFault, f.injectDrain, f.injectRequest, f.injectEpochRequest, f.injectLoopStall,
	} {
		for range random.IntN(3) {
			faults = append(faults, fault)
		}
	}
	faults = append(faults, f.injectPartition)
	if isFromOneVoter {
		faults = append(faults, f.restartOnStaleDisk, f.restartOnStaleDisk, f.restartOnStaleDisk, f.injectDrain)
	}
	for _, fault := range extraFaults {
		faults = append(faults, func(host *simHost) { fault(f, host) })
	}
	f.jobFailureRate, f.rollbackRate = []float64{0, 0.3}[random.IntN(2)], []float64{0, 0.05, 0.5}[random.IntN(3)]
	maxGap := []time.Duration{500 * time.Millisecond, 3 * time.Second, 10 * time.Second}[random.IntN(3)]
	for f.now < faultPhaseDuration {
		f.runFor(f.drawDuration(maxGap) >> (4 * f.random.IntN(2)))
		host := f.hosts[f.random.IntN(len(f.hosts))]
		if coordinator := f.findCoordinator(); coordinator != nil && f.drawChance(0.3) {
			host = coordinator
		}
		faults[f.random.IntN(len(faults))](host)
		for _, stopped := range f.hosts {
			if stopped.process == nil && f.drawChance(0.3) {
				f.startProcess(stopped)
			}
		}
	}
	f.checkLiveness()
	return f.simulator
}

// checkLiveness ends all faults and requires a healthy cluster that stays so. After
// the loss of an irreplaceable disk the cluster may instead stop and ask for a recovery.
func (f *faultInjector) checkLiveness() {
	f.tracef("faults end")
	f.lossRate, f.duplicateRate, f.slowRate, f.jobFailureRate, f.rollbackRate = 0, 0, 0, 0, 0
	clear(f.cuts)
	for _, host := range f.hosts {
		host.isDiskFull = false
		if p := host.process; p != nil {
			p.stallTime = 0
		}
	}
	var epoch uint32
	healthyTime := f.now
	isStable := func() bool {
		f.startStoppedHosts()
		if f.restoreKeepsClients {
			f.stopReportedClients()
		}
		if !f.isHealthy() || f.checks.latest.Epoch != epoch {
			if healthyTime = f.now; f.checks.latest != nil {
				epoch = f.checks.latest.Epoch
			}
		}
		return f.now-healthyTime > 15*time.Second
	}
	if f.runUntil(livenessTimeout, isStable) {
		return
	}
	if f.updateStaleHost(); !f.mayNeedRecovery || f.findCoordinator() != nil {
		f.failf("expected within %v: all nodes serve for 15 s in one view", livenessTimeout)
	}
	if !slices.ContainsFunc(f.hosts, func(host *simHost) bool {
		return strings.Contains(host.process.machine.GetStatus().WaitReason, "loftlock recover")
	}) {
		f.failf("the cluster has stopped, and no node's status names the recover command")
	}
	f.recoverCluster(f.hosts[f.random.IntN(min(len(f.hosts)-f.workerCount, simSeedCount))])
	f.waitUntil(livenessTimeout, "all nodes serve for 15 s in one view after the recovery", isStable)
}

func (f *faultInjector) restartProcess(host *simHost) {
	f.killProcess(host)
	if f.drawChance(0.7) {
		f.stopClients(host)
	}
	f.startProcess(host)
}

func (f *faultInjector) restartCluster(*simHost) {
	stop := []func(*simHost){f.killProcess, f.powerOff}[f.random.IntN(2)]
	for _, host := range f.hosts {
		stop(host)
		f.schedule(f.drawDuration(3*time.Second), func() {
			if host.process == nil && slices.Contains(f.hosts, host) { // Its machine may have been replaced.
				f.startProcess(host)
			}
		})
	}
}

func (f *faultInjector) injectPause(host *simHost) {
	f.pauseProcess(host, f.drawDuration(12*time.Second))
}

func (f *faultInjector) injectPartition(host *simHost) {
	clear(f.cuts)
	switch f.random.IntN(6) {
	case 0:
		f.isolateHosts(host)
	case 1:
		f.isolateHosts(host, f.hosts[f.random.IntN(len(f.hosts))])
	case 2:
		isInbound := f.drawChance(0.5)
		for _, other := range f.hosts {
			if isInbound {
				f.cutLink(other, host)
			} else {
				f.cutLink(host, other)
			}
		}
	case 3:
		for range len(f.hosts) * len(f.hosts) / 3 {
			f.cutLink(f.hosts[f.random.IntN(len(f.hosts))], f.hosts[f.random.IntN(len(f.hosts))])
		}
	}
	f.tracef("cuts %v", f.cuts)
}

func (f *faultInjector) injectNetworkFaults(*simHost) {
	rates := []float64{0, 0, 0.05, 0.3}
	f.lossRate, f.duplicateRate, f.slowRate = rates[f.random.IntN(4)], rates[f.random.IntN(4)], 2*rates[f.random.IntN(4)]
	f.maxDelay = []time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second}[f.random.IntN(3)]
	f.tracef("loss %v, duplicates %v, slow %v up to %v", f.lossRate, f.duplicateRate, f.slowRate, f.maxDelay)
}

func (f *faultInjector) injectDiskFault(host *simHost) {
	duration := f.drawDuration(15 * time.Second)
	f.tracef("disk fault on node %d for %v", host.node, duration)
	if f.drawChance(0.5) {
		host.diskResumeTime = f.now + duration
		return
	}
	host.isDiskFull = true
	f.schedule(duration, func() { host.isDiskFull = false })
}

func (f *faultInjector) injectDrain(host *simHost) {
	if p := host.process; p != nil {
		f.tracef("drain node %d", host.node)
		f.step(p, (*Machine).Drain)
		f.schedule(f.drawDuration(time.Second), func() { f.step(p, (*Machine).Leave) })
		// The last voter cannot leave while it has no replacement. The daemon then exits after a timeout.
		f.schedule(20*time.Second, func() { f.exitProcess(p) })
	}
}

func (f *faultInjector) injectRequest(host *simHost) {
	p := host.process
	if p == nil {
		return
	}
	request := Request{Kind: []RequestKind{RequestStatus, RequestPausePolicy, RequestResumePolicy}[f.random.IntN(3)]}
	if known := p.machine.member.state; known != nil && f.now >= p.resumeTime {
		if dead := known.FindRecord(func(r *replicated.Record) bool { return r.Stage == replicated.StageDead }); dead != nil {
			request = Request{Kind: RequestFenceAck, Node: dead.Node}
			f.checks.processes[dead.Incarnation].isAcknowledged = true
		}
	}
	f.step(p, func(m *Machine) { m.Submit(request) })
}

func (f *faultInjector) injectEpochRequest(host *simHost) {
	if p := host.process; p != nil && p.view != nil {
		p.report.NeedsEpoch, p.report.Epoch = true, p.view.Epoch
		// An engine that stayed in that epoch would keep every later recovery from finishing.
		f.schedule(5*time.Second, func() { p.report.NeedsEpoch, p.report.Epoch = false, 0 })
	}
}

func (f *faultInjector) injectLoopStall(host *simHost) {
	if p := host.process; p != nil && p.stallTime == 0 {
		p.stallTime = f.now
		f.schedule(f.drawDuration(15*time.Second), func() { p.stallTime = 0 })
	}
}
