package membership

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// The seeds of runRandomFaults from firstWorkerSeed on have workers.
const firstWorkerSeed = 1 << 50

var fleetWorkerCount = flag.Int("membership.workers", 300, "number of workers in TestFleet, which has a quarter as many servers")

var workerOptions = simOptions{nodeCount: 25, workerCount: 20, voterCount: 3, allowsSuccession: true}

// checkWorkers checks what the engine expects of the change from previous to applied.
func (c *invariantChecker) checkWorkers(previous, applied *replicated.State) {
	for _, v := range applied.Voters {
		if v.Node >= FirstAutomaticNode || c.hosts[v.Node-1].role == view.RoleWorker {
			c.failf("worker %d is a voter", v.Node)
		}
	}
	if applied.Version != previous.Version+1 {
		return
	}
	if isChanged := !haveSameView(previous.Workers, applied.Workers); isChanged != (applied.WorkerVersion == previous.WorkerVersion+1) {
		c.failf("the worker table went from version %d to %d; it has changed: %t", previous.WorkerVersion, applied.WorkerVersion, isChanged)
	}
	table := view.WorkerTable{}.Apply(view.WorkerDelta{Version: applied.WorkerVersion, ExitCount: applied.WorkerExitCount})
	previousTable := view.WorkerTable{}.Apply(view.WorkerDelta{Version: previous.WorkerVersion, ExitCount: previous.WorkerExitCount})
	hasExit := replicated.FindFirst(previous.Workers, func(worker *replicated.Record) bool {
		current := applied.FindMember(worker.ID)
		return current == nil || worker.HasPredecessor() && !current.HasPredecessor()
	}) != nil
	first, _ := (&view.View{Epoch: applied.Epoch, Workers: table}).GetClockRange()
	previousFirst, previousEnd := (&view.View{Epoch: previous.Epoch, Workers: previousTable}).GetClockRange()
	if first < previousFirst || (hasExit || previous.WorkerVersion == 0 && applied.WorkerVersion != 0) && first < previousEnd {
		c.failf("the clock range went from %d to %d, then to %d; a worker has exited: %t", previousFirst, previousEnd, first, hasExit)
	}
	for index := range applied.Workers {
		worker := &applied.Workers[index]
		if p := c.processes[worker.Incarnation]; worker.DemotedEpoch > previous.WorkerVersion && p.serviceDeadline > c.readClock(p.host) {
			c.failf("worker %d was demoted %v before the end of its service lease", worker.Node, p.serviceDeadline-c.readClock(p.host))
		}
	}
}

// checkWorkerTable requires that the table that p has built from deltas is that of its state.
func (c *invariantChecker) checkWorkerTable(p *simProcess, published *view.View) {
	state := p.machine.member.viewState
	if len(published.Members) == 0 || published.Workers.Version() != state.WorkerVersion {
		c.failf("node %d published %d servers and table version %d", p.host.node, len(published.Members), published.Workers.Version())
	}
	if exitCount := published.Workers.Diff(published.Workers).ExitCount; exitCount != state.WorkerExitCount {
		c.failf("node %d published the exit count %d, expected %d", p.host.node, exitCount, state.WorkerExitCount)
	}
	if len(state.Workers) > smallClusterSize && p.host.node > 1 {
		return
	}
	var actual []view.Member
	for worker := range published.Workers.All() {
		actual = append(actual, *worker)
	}
	if expected := replicated.ListViewMembers(state.Workers); !slices.Equal(actual, expected) {
		c.failf("node %d published the workers %+v, expected %+v", p.host.node, actual, expected)
	}
}

func (s *simulator) listWorkerHosts() []*simHost { return s.hosts[len(s.hosts)-s.workerCount:] }

// requireEpoch fails unless the servers and the shards are still those of epoch.
func (s *simulator) requireEpoch(epoch uint32) {
	s.t.Helper()
	if s.checks.latest.Epoch != epoch {
		s.failf("the epoch went from %d to %d", epoch, s.checks.latest.Epoch)
	}
}

// measureRelease returns the time until the locks of the last daemons of hosts are released.
func (s *simulator) measureRelease(hosts ...*simHost) time.Duration {
	s.t.Helper()
	startTime := s.now
	s.waitUntil(2*time.Minute, "the removal of the lost nodes", func() bool {
		return !slices.ContainsFunc(hosts, func(host *simHost) bool { return s.checks.latest.FindNode(host.node) != nil })
	})
	return s.now - startTime
}

// measureJoin starts a daemon on host, and returns the time until it has a lease.
func (s *simulator) measureJoin(host *simHost) time.Duration {
	s.t.Helper()
	startTime, p := s.now, s.startProcess(host)
	s.waitUntil(time.Minute, fmt.Sprint("the join of node ", host.node), func() bool { return s.hasLease(p) })
	return s.now - startTime
}

// requireLostNodes fails unless exactly the nodes of hosts have been removed for a failure.
func (s *simulator) requireLostNodes(hosts ...*simHost) {
	s.t.Helper()
	var actual, expected []uint32
	for _, departed := range slices.Concat(s.checks.latest.Departures, s.checks.latest.WorkerDepartures) {
		if departed.Cause != "" {
			actual = append(actual, departed.Node)
		}
	}
	for _, host := range hosts {
		expected = append(expected, host.node)
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		s.failf("nodes %v were fenced, expected %v", actual, expected)
	}
}

func (s *simulator) powerOffHosts(hosts []*simHost) {
	for _, host := range hosts {
		s.powerOff(host)
	}
}

func TestWorkerLifecycleUsesNoEpoch(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		epoch, workers, firstEvent := s.checks.latest.Epoch, s.listWorkerHosts(), len(s.getLastHost().process.events)
		predecessor := workers[0].process
		s.restartDaemon(workers[0], time.Second)
		s.waitUntil(2*time.Second, "the adoption of the locks", func() bool { return predecessor.isAdopted && predecessor.isReleased })

		drained := workers[1].process
		s.stopDaemon(workers[1])
		if !drained.hasLeft {
			s.failf("the drained worker has not left")
		}
		s.requireBetween("the join", s.measureJoin(workers[1]), 0, time.Second)

		s.powerOff(workers[2])
		s.requireBetween("the removal", s.measureRelease(workers[2]), 5*time.Second, 6200*time.Millisecond)
		s.waitUntilHealthy(2 * time.Second)
		s.requireEpoch(epoch)
		s.requireLostNodes(workers[2])
		s.requireEvents(s.getLastHost().process, firstEvent, "joined 1", "replaced 0", "left 0", "joined 1", "fenced 0")
	})
}

func TestExitsOfWorkersShareAnEpochAndMoveNoShard(t *testing.T) {
	s := startSimulator(t, simOptions{nodeCount: 4, workerCount: 1, voterCount: 3})
	before := s.checks.latest
	for range 2 * view.SegmentCount {
		s.stopDaemon(s.getLastHost())
		s.measureJoin(s.getLastHost())
	}
	if s.requireEpoch(before.Epoch + 2); !slices.Equal(s.checks.latest.Shards, before.Shards) {
		s.failf("shards have moved")
	}
}

func TestSilentWorkersAreDemotedTogetherAndReturn(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		epoch, workers := s.checks.latest.Epoch, s.listWorkerHosts()
		s.keepActive(workers...)
		s.runFor(time.Second)
		for _, host := range workers {
			s.pauseProcess(host, 4*time.Second)
		}
		s.runFor(300 * time.Millisecond)
		s.suspectHost(workers[0], s.hosts[3])
		s.waitUntil(600*time.Millisecond, "the demotion of the reported worker", func() bool { return s.isDemoted(workers[0]) })
		s.waitUntil(1200*time.Millisecond, "the demotion of all workers", func() bool {
			return !slices.ContainsFunc(workers, func(host *simHost) bool { return !s.isDemoted(host) })
		})
		s.runFor(4 * time.Second)
		s.waitUntilHealthy(2 * time.Second)
		s.requireEpoch(epoch)
		s.requireLostNodes()
	})
}

func TestPausedCoordinatorDemotesNoWorker(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		version := s.checks.latest.WorkerVersion
		s.pauseProcess(s.findCoordinator(), 1400*time.Millisecond)
		if s.runFor(5 * time.Second); s.checks.latest.WorkerVersion != version {
			s.failf("the worker table went from version %d to %d", version, s.checks.latest.WorkerVersion)
		}
	})
}

func TestLostWorkersDelayNoServer(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		workers, server := s.listWorkerHosts(), s.hosts[4]
		for _, host := range workers[1:] {
			s.failingAgents[host.node] = true
		}
		s.powerOffHosts(workers)
		s.runFor(2 * time.Second)
		s.stallHost(server, 2*time.Second)
		s.requireBetween("the demotion of a server", s.measureDemotion(server), 0, 1200*time.Millisecond)
		s.runFor(3 * time.Second)
		s.powerOff(server)
		s.requireBetween("the removal of a server", s.measureRelease(server), 5*time.Second, 6200*time.Millisecond)
		s.requireBetween("the join of a server", s.measureJoin(server), 0, 2*time.Second)
		s.requireLostNodes(server, workers[0])
		s.requireBetween("the join of a worker", s.measureJoin(workers[0]), 0, time.Second)
	})
}

func TestWorkerJoinsWhileAServerIsUnfenced(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		s.stopDaemon(s.getLastHost())
		s.failingAgents[s.hosts[4].node] = true
		s.powerOff(s.hosts[4])
		s.runFor(7 * time.Second)
		s.requireBetween("the join", s.measureJoin(s.getLastHost()), 0, time.Second)
	})
}

func TestOutageOfASiteFencesNoWorker(t *testing.T) {
	for _, outage := range []struct{ downtime, uptime time.Duration }{{3 * time.Second, 2 * time.Second}, {7 * time.Second, 3 * time.Second}} {
		runSeeds(t, workerOptions, func(s *simulator) {
			for range 4 {
				s.isolateHosts(s.listWorkerHosts()...)
				s.runFor(outage.downtime)
				clear(s.cuts)
				s.runFor(outage.uptime)
			}
			s.waitUntilHealthy(5 * time.Second)
			s.requireLostNodes()
		})
	}
}

func TestReturnsExtendTheTimeoutOnlyInTheirSite(t *testing.T) {
	s := newSimulator(t, workerOptions)
	workers := s.listWorkerHosts()
	for _, host := range workers[10:] {
		host.site = "other"
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	s.runFor(2 * time.Second)
	for index, host := range workers[1:10] {
		s.pauseProcess(host, 6*time.Second+time.Duration(index)*500*time.Millisecond)
	}
	s.powerOff(workers[0])
	s.powerOffHosts(workers[10:])
	elapsed := s.measureRelease(workers[10:]...)
	s.requireBetween("the removal of the other site", elapsed, 8*time.Second, 9200*time.Millisecond)
	s.requireBetween("the removal beside returning workers", elapsed+s.measureRelease(workers[0]), 11*time.Second, 12200*time.Millisecond)
	s.requireLostNodes(append([]*simHost{workers[0]}, workers[10:]...)...)
}

func TestBrokenLinkCostsTheWorker(t *testing.T) {
	for _, isCoordinator := range []bool{false, true} {
		runSeeds(t, workerOptions, func(s *simulator) {
			server, worker, term := s.hosts[4], s.getLastHost(), s.findCoordinator().process.machine.coordinator.term
			if isCoordinator {
				server = s.findCoordinator()
			}
			worker.process.report.HeldLocks = 1000 // Between servers, that would decide for it.
			s.cutLink(server, worker)
			s.reportUnreachable(server, worker)
			s.requireBetween("the removal", s.measureRelease(worker), 0, 15*time.Second)
			s.runFor(20 * time.Second)
			if s.requireLostNodes(worker); s.findCoordinator().process.machine.coordinator.term != term {
				s.failf("one worker has caused an election")
			}
		})
	}
}

func TestServerThatFailsManyWorkersLoses(t *testing.T) {
	for _, isCoordinator := range []bool{false, true} {
		runSeeds(t, workerOptions, func(s *simulator) {
			server := s.hosts[4]
			if isCoordinator {
				server = s.findCoordinator()
			}
			for _, worker := range s.listWorkerHosts() {
				s.cutLink(server, worker)
				s.cutLink(worker, server)
				s.reportUnreachable(server, worker)
			}
			s.requireBetween("the removal", s.measureRelease(server), 0, 20*time.Second)
			s.runFor(20 * time.Second)
			s.requireLostNodes(server)
		})
	}
}

// The coordinator answers probes and is answered, but its renewals queue for longer than any timeout.
func TestOverloadOfALargeClusterCausesNoHandoverAndFencesOnlyTheDead(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{nodeCount: 265, workerCount: 260, voterCount: 3})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	before, dead := s.findCoordinator().process.machine.coordinator, s.getLastHost()
	s.holdMessage = func(message *Message) bool {
		return message.Renewal != nil && (message.From.Node > 200 || message.From.Node == 5)
	}
	s.powerOff(dead)
	s.runFor(20 * time.Second)
	s.holdMessage = func(message *Message) bool { return message.Renewal != nil && message.From.Node > 200 }
	s.runFor(15 * time.Second)
	s.requireLostNodes(dead)
	s.holdMessage = nil
	if s.waitUntilHealthy(15 * time.Second); s.findCoordinator().process.machine.coordinator != before {
		s.failf("the coordinator has handed over")
	}
}

// Members get through one by one for a minute, and answer no probe until then.
func TestMembersThatReconnectSlowlyCauseNoHandoverAndNoFence(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{nodeCount: 280, workerCount: 260, voterCount: 3})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	coordinator, dead := s.findCoordinator(), s.getLastHost()
	before, startTime := coordinator.process.machine.coordinator, s.now
	s.holdMessage = func(message *Message) bool { // The other voters reach the servers.
		node := message.From.Node
		returnTime := startTime + 2*time.Second + time.Duration(280-node)*220*time.Millisecond
		return node > 10 && s.now < returnTime && (node > 20 || message.To.Address == coordinator.address)
	}
	s.powerOff(dead)
	s.runFor(65 * time.Second)
	s.requireBetween("the removal of the dead worker after the overload", s.measureRelease(dead), 0, 15*time.Second)
	s.requireLostNodes(dead)
	if s.waitUntilHealthy(15 * time.Second); s.findCoordinator().process.machine.coordinator != before {
		s.failf("the coordinator has handed over")
	}
}

func TestLargeClusterReplacesACoordinatorThatMissesASite(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{nodeCount: 265, workerCount: 260, voterCount: 3})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	coordinator := s.findCoordinator()
	for _, worker := range s.listWorkerHosts() {
		s.cutLink(worker, coordinator)
		s.cutLink(coordinator, worker)
	}
	s.waitUntil(10*time.Second, "a handover", func() bool { return s.findCoordinator() != coordinator })
	if s.runFor(30 * time.Second); len(s.checks.latest.WorkerDepartures) > 0 {
		s.failf("a worker was removed: %+v", s.checks.latest.WorkerDepartures[0])
	}
}

func TestWorkersSurviveRestartOfAllDaemons(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		var predecessors []*simProcess
		for _, host := range s.hosts {
			predecessors = append(predecessors, host.process)
			s.killProcess(host)
		}
		s.startStoppedHosts()
		s.waitUntilHealthy(5 * time.Second)
		if index := slices.IndexFunc(predecessors, func(p *simProcess) bool { return !p.isAdopted }); index >= 0 {
			s.failf("node %d has lost its locks", index+1)
		}
		workers := s.hosts[0].process.view.Workers
		for worker := range workers.All() {
			if worker.ReplayEndVersion == 0 || worker.ReplayEndVersion > workers.Version() {
				s.failf("node %d has ended its replay at version %d, expected 1 to %d", worker.Node, worker.ReplayEndVersion, workers.Version())
			}
		}
	})
}

func TestWorkersOutliveStoppedServersWithoutAFence(t *testing.T) {
	runSeeds(t, workerOptions, func(s *simulator) {
		for _, host := range slices.Backward(s.hosts[:5]) {
			s.stopDaemon(host)
		}
		s.runFor(time.Minute)
		s.startStoppedHosts()
		s.waitUntilHealthy(10 * time.Second)
		s.requireLostNodes()
	})
}

func TestOnlyVoterResumesWithoutVanishedWorkers(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, workerCount: 3, voterCount: 1}, func(s *simulator) {
		s.powerOff(s.hosts[0])
		s.powerOff(s.getLastHost())
		s.startProcess(s.hosts[0])
		s.waitUntil(30*time.Second, "the resumption", func() bool { return s.findCoordinator() != nil })
		if s.measureRelease(s.getLastHost()); !s.isMember(s.hosts[4].process) {
			s.failf("a running worker was removed")
		}
	})
}

func TestVoterCannotBecomeAWorker(t *testing.T) {
	s := startSimulator(t, simOptions{nodeCount: 3, voterCount: 3})
	host := s.hosts[2]
	s.stopDaemon(host)
	config := s.newConfig(host.processes[0])
	config.Role = view.RoleWorker
	if _, err := NewMachine(config, host.disk.state.Load(), 1, 0); err == nil || !strings.Contains(err.Error(), "is a voter") {
		t.Errorf("NewMachine = %v, expected an error that names the vote", err)
	}
	host.disk.state.Store(nil)
	host.role = view.RoleWorker
	p := s.startProcess(host)
	if s.runFor(3 * time.Second); p.machine.replica != nil || p.machine.catchUp != nil {
		s.failf("the worker has taken up the vote")
	}
	s.requireWaitReason(host, "is a voter")
}

// Each handshake takes 10 ms of the new coordinator's time, and a new link carries nothing for up to 3 s.
func TestWorkersOutliveTheirCoordinatorUnderCongestion(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{nodeCount: *fleetWorkerCount + 10, workerCount: *fleetWorkerCount, voterCount: 5})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	s.enableCongestion()
	coordinator := s.findCoordinator()
	for _, host := range s.hosts { // These links exist already.
		for _, server := range s.hosts[:5] {
			if host.role == view.RoleServer || server == coordinator {
				s.congestion.openTimes[[2]uint32{min(host.node, server.node), max(host.node, server.node)}] = 0
			}
		}
	}
	s.powerOff(coordinator)
	s.measureRelease(coordinator)
	s.waitUntilHealthy(time.Minute)
	s.requireLostNodes(coordinator)
}

// The phases share one cluster, since its start is the most expensive part.
func TestFleet(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, simOptions{
		seed: *firstSeed, nodeCount: *fleetWorkerCount * 5 / 4, workerCount: *fleetWorkerCount, voterCount: 5, allowsSuccession: true,
		hasAutomaticNodes: true, method: fence.MethodAgent, shardCount: view.DefaultShardCount,
	})
	workers := s.listWorkerHosts()
	for _, host := range s.hosts[:len(s.hosts)-len(workers)] {
		s.startProcess(host)
	}
	s.waitUntilHealthy(time.Minute)
	s.runFor(2 * DefaultFailureTimeout)
	epoch, startTime := s.checks.latest.Epoch+1, s.now // The first worker needs an epoch.
	s.startStoppedHosts()
	s.waitUntilHealthy(15 * time.Second)
	t.Logf("%d workers joined in %v and %d changes", len(workers), s.now-startTime, s.checks.latest.WorkerVersion)

	var maxJoinTime time.Duration
	for index := range 8 {
		s.powerOff(workers[index])
		if s.runFor(2 * time.Second); index >= 5 {
			maxJoinTime = max(maxJoinTime, s.measureJoin(workers[index-5]))
		}
	}
	s.requireBetween("the longest join in churn", maxJoinTime, 0, 1500*time.Millisecond)
	s.waitUntilHealthy(15 * time.Second)

	lost := workers[len(workers)*6/10:]
	s.powerOffHosts(lost)
	elapsed := s.measureRelease(lost...)
	s.requireBetween("the removal of 40% of the workers", elapsed, 0, 7500*time.Millisecond)
	t.Logf("the longest join in churn took %v, and the removal of %d workers %v", maxJoinTime, len(lost), elapsed)
	s.requireEpoch(epoch)
	s.startStoppedHosts()
	s.waitUntilHealthy(15 * time.Second)

	coordinator := s.findCoordinator()
	s.powerOffHosts(workers[1:])
	s.powerOff(coordinator)
	elapsed = s.measureRelease(append([]*simHost{coordinator}, workers[1:]...)...)
	t.Logf("the removal of all workers but one and of the coordinator took %v", elapsed)
	s.requireBetween("the removal of the workers and the coordinator", elapsed, 0, 15*time.Second)
	if s.waitUntilHealthy(15 * time.Second); workers[0].process == nil || len(s.checks.latest.Departures) != 1 {
		s.failf("a healthy node was fenced")
	}

	s.runFor(departureRetentionFactor*DefaultFailureTimeout + 2*simAgentTimeout)
	if count := len(s.checks.latest.WorkerDepartures); count >= 2*replicated.MinDepartureCount {
		s.failf("%d departures are kept", count)
	}
}

func TestRandomFaultsWithWorkers(t *testing.T) {
	loseWorkers := func(f *faultInjector, _ *simHost) {
		stop := []func(*simHost){f.powerOff, f.killProcess, f.injectPause, f.injectDrain, f.restartProcess}[f.random.IntN(5)]
		for _, host := range f.listWorkerHosts() {
			if f.drawChance(0.8) {
				stop(host)
			}
		}
	}
	cutSite := func(f *faultInjector, _ *simHost) { f.isolateHosts(f.listWorkerHosts()...) }
	injectStall := func(f *faultInjector, host *simHost) {
		f.keepActive(host)
		f.stallHost(host, f.drawDuration(3*time.Second))
	}
	replaceWorker := func(f *faultInjector, host *simHost) {
		if host.role == view.RoleWorker && host.getPosition() > simSeedCount { // A seed can be an only voter's witness.
			replacement := f.replaceMachine(host)
			if f.drawChance(0.5) {
				replacement.machineID = fmt.Sprint("machine-", f.eventCount)
			}
			if f.drawChance(0.5) { // Its image has another machine's data directory.
				replacement.disk.state.Store(f.getLastHost().disk.state.Load())
			}
			f.startProcess(replacement)
		}
	}
	// In this seed, one change promotes a worker and admits its successor.
	runEachSeed(t, []uint64{6660125}, *seedCount/2, func(t *testing.T, seed uint64) {
		runRandomFaults(t, firstWorkerSeed+seed, seed%8 == 0, replaceWorker, replaceWorker, loseWorkers, loseWorkers, cutSite, injectStall, injectStall, (*faultInjector).injectStop)
	})
}
