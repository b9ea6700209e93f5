package membership

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lofthouse-pictures/loftlock/internal/fence"
)

var (
	seedCount = flag.Uint64("membership.seeds", 150, "number of seeds for TestRandomFaults")
	firstSeed = flag.Uint64("membership.first-seed", 1, "first seed for TestRandomFaults")
)

// regressionSeeds have each exposed a bug.
var regressionSeeds = []uint64{35, 42, 48, 50, 53, 79, 120, 169, 228, 271, 283, 317, 478, 763, 885, 1052, 1369, 1541, 2362, 4475}

const (
	faultPhaseDuration = 90 * time.Second
	livenessTimeout    = 90 * time.Second
)

func TestRandomFaults(t *testing.T) {
	// The live heap is small, so the default collects very often. Time is simulated, so no schedule changes.
	previousPercent := debug.SetGCPercent(800)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(5) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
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
	// amnesiaRate is the chance that a voter loses a vote or an acknowledgement right after sending it.
	amnesiaRate float64
}

func runRandomFaults(t *testing.T, seed uint64) *simulator {
	random := rand.New(rand.NewPCG(seed, 0))
	options := simOptions{
		seed: seed, voterCount: []int{1, 3, 3, 3, 5, 5, 5}[random.IntN(7)], hasDrift: true,
		method: []fence.Method{fence.MethodAgent, fence.MethodLease}[random.IntN(2)], hasPostFence: random.IntN(3) == 0,
	}
	options.nodeCount = options.voterCount + random.IntN(4)
	if random.IntN(8) == 0 {
		options.initialVoterCount = 1
	}
	f := &faultInjector{simulator: newSimulator(t, options)}
	f.observeSend = f.injectAmnesia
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
	f.jobFailureRate, f.amnesiaRate = []float64{0, 0.3}[random.IntN(2)], []float64{0, 0.05, 0.5}[random.IntN(3)]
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

// checkLiveness ends all faults and requires a healthy cluster that stays so.
func (f *faultInjector) checkLiveness() {
	f.tracef("faults end")
	f.lossRate, f.duplicateRate, f.slowRate, f.jobFailureRate, f.amnesiaRate = 0, 0, 0, 0, 0
	clear(f.cuts)
	for _, host := range f.hosts {
		host.isDiskFull = false
		if p := host.process; p != nil {
			p.stallTime = 0
		}
	}
	var epoch uint32
	healthyTime := f.now
	f.waitUntil(livenessTimeout, "all nodes serve for 15 s in one view", func() bool {
		f.startStoppedHosts()
		if !f.isHealthy() || f.checks.latest.Epoch != epoch {
			if healthyTime = f.now; f.checks.latest != nil {
				epoch = f.checks.latest.Epoch
			}
		}
		return f.now-healthyTime > 15*time.Second
	})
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
			if host.process == nil {
				f.startProcess(host)
			}
		})
	}
}

// canLoseDisk reports whether no other disk is stale and host is not the only voter.
func (f *faultInjector) canLoseDisk(host *simHost) bool {
	latest := f.checks.latest
	if stale := f.staleHost; stale != nil {
		p := stale.process
		hasCaughtUp := p != nil && p.machine.replica != nil && p.machine.replica.id >= f.staleVoterID && p.machine.disk.isClean()
		stored := stale.disk.state.Load()
		if hasCaughtUp || stored != nil && stored.Log == nil && stored.RetiredVersion >= getAppointmentVersion(f.staleVoterID) {
			f.staleHost = nil
		}
	}
	if latest == nil || f.staleHost != nil && f.staleHost != host {
		return false
	}
	// A new voter that has stored nothing yet counts as one with an empty disk.
	hasEmptyDisk := func(v voter) bool {
		stored := f.hosts[v.Node-1].disk.state.Load()
		return v.Node != host.node && (stored == nil || stored.Log == nil || stored.Log.VoterID != v.ID)
	}
	return !slices.ContainsFunc(f.listLiveHeaders(), func(h header) bool {
		isTakingOver := f.voterCount == 1 && findVoterOfNode(h.Voters, host.node) != nil
		return isTakingOver || isOnlyVoter(&h, host.node) || slices.ContainsFunc(h.Voters, hasEmptyDisk)
	})
}

// listLiveHeaders returns the latest committed header, and those of the changes that may yet commit.
func (f *faultInjector) listLiveHeaders() []header {
	live := []header{f.checks.latest.header}
	for _, host := range f.hosts {
		var log *raftLog
		if p := host.process; p != nil {
			log = p.machine.exportLog()
		} else if stored := host.disk.state.Load(); stored != nil {
			log = stored.Log
		}
		if log != nil {
			headers, err := log.listHeaders()
			f.requireSuccess(err)
			live = append(live, slices.DeleteFunc(headers, func(h header) bool { return h.Version <= live[0].Version })...)
		}
	}
	return live
}

// wasOnlyVoterSince reports whether node has been the only voter in version or a later one.
func (f *faultInjector) wasOnlyVoterSince(node uint32, version uint64) bool {
	for _, s := range f.checks.states {
		if s.Version >= version && isOnlyVoter(&s.header, node) {
			return true
		}
	}
	return false
}

func getVersion(log *raftLog) uint64 {
	if log.State == nil {
		return 0
	}
	return log.State.Version
}

func isOnlyVoter(h *header, node uint32) bool {
	return len(h.Voters) == 1 && h.Voters[0].Node == node || len(h.PreviousVoters) == 1 && h.PreviousVoters[0].Node == node
}

func (f *faultInjector) restartOnStaleDisk(host *simHost) {
	var stored *StoredState
	if f.drawChance(0.7) {
		stored = host.diskHistory[f.random.IntN(len(host.diskHistory))]
	}
	f.restartOnDisk(host, stored)
}

func (f *faultInjector) restartOnDisk(host *simHost, stored *StoredState) {
	if !f.canLoseDisk(host) {
		return
	}
	isEmpty := stored == nil || stored.Log == nil
	if !isEmpty && f.wasOnlyVoterSince(host.node, getVersion(stored.Log)) {
		return
	}
	f.killProcess(host)
	f.stopClients(host)
	if f.staleHost == nil {
		f.staleVoterID = 0
	}
	for _, earlier := range host.diskHistory {
		if earlier != nil && earlier.Log != nil {
			f.staleVoterID = max(f.staleVoterID, earlier.Log.VoterID)
		}
	}
	if f.staleVoterID != 0 {
		f.staleHost = host
	}
	f.tracef("node %d gets a stale disk, empty %t", host.node, isEmpty)
	f.writeDisk(host, stored)
	f.startProcess(host)
}

// injectAmnesia restarts a voter on a disk from just before the vote or acknowledgement in message.
func (f *faultInjector) injectAmnesia(p *simProcess, message *Message) {
	if message.Raft == nil || !f.drawChance(f.amnesiaRate) {
		return
	}
	decoded, err := decodeRaftMessage(message.Raft.Data)
	f.requireSuccess(err)
	if history := p.host.diskHistory; decoded.GetType() == raftpb.MsgVoteResp || decoded.GetType() == raftpb.MsgAppResp && f.drawChance(0.2) {
		stored := history[max(0, len(history)-2-f.random.IntN(3))]
		f.schedule(0, func() { f.restartOnDisk(p.host, stored) })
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
		if dead := findFirst(known.Members, func(r *record) bool { return r.Stage == stageDead }); dead != nil {
			request = Request{Kind: RequestFenceAck, Node: dead.Node}
			f.checks.processes[dead.Incarnation].isAcknowledged = true
		}
	}
	f.step(p, func(m *Machine) { m.Submit(request) })
}

func (f *faultInjector) injectEpochRequest(host *simHost) {
	if p := host.process; p != nil && p.view != nil {
		p.report.NeedsEpoch, p.report.Epoch = true, p.view.Epoch
	}
}

func (f *faultInjector) injectLoopStall(host *simHost) {
	if p := host.process; p != nil && p.stallTime == 0 {
		p.stallTime = f.now
		f.schedule(f.drawDuration(15*time.Second), func() { p.stallTime = 0 })
	}
}
