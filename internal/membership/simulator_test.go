package membership

import (
	"cmp"
	"container/heap"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

var isTracing = flag.Bool("membership.trace", false, "log the faults and the machines' records of each simulation")

const (
	testClusterID        = "test"
	testSecret           = "hunter2-secret"
	simSeedCount         = 3
	maxPendingEventCount = 1 << 20
	simAgentTimeout      = 5 * time.Second
)

var simStartTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

type simOptions struct {
	seed                  uint64
	nodeCount, voterCount int
	// The last workerCount of the nodes are workers, in one site.
	hasAutomaticNodes      bool
	workerCount            int
	method                 fence.Method
	hasPostFence, hasDrift bool
	disablesDemotion       bool
	hasQuorumFile          bool
	// allowsSuccession makes the daemons replaceable, as those that are not embedded are.
	allowsSuccession bool
	// initialVoterCount defaults to voterCount, and shardCount to 64.
	initialVoterCount, shardCount int
	failureTimeout                time.Duration
}

// simulator runs Machines on simulated clocks, disks, fence agents and a simulated network.
type simulator struct {
	simOptions
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	events eventHeap
	hosts  []*simHost
	checks *invariantChecker

	eventCount uint64
	wallOffset time.Duration
	// changeConfig, if set, changes the configuration of each new daemon.
	changeConfig func(*Config)
	// retiredSeedCount further seeds answer nothing.
	retiredSeedCount int
	// keyClusterID is the cluster ID that derives from the present key.
	keyClusterID string
	// lossRate is the fraction of messages that are lost, duplicateRate of those
	// sent twice and slowRate of those delayed by up to maxDelay.
	lossRate, duplicateRate, slowRate float64
	maxDelay                          time.Duration
	cuts                              map[[2]uint32]bool
	jobFailureRate                    float64
	minJobDuration, agentTimeout      time.Duration
	minWriteDuration                  time.Duration
	failingAgents                     map[uint32]bool
	// replayDuration is the time from a successor's join until it releases its predecessor.
	replayDuration time.Duration
	// holdMessage can withhold a message, and observeSend sees each one.
	holdMessage func(*Message) bool
	observeSend func(*simProcess, *Message)
	// congestion, if set, replaces the random delays of messages.
	congestion *congestion
	packets    packetNetwork
	quorumFile simQuorumFile
}

// simHost is a machine. It outlives its daemons.
type simHost struct {
	// originalNode, unless it is zero, replaces node as the host's position in simulator.hosts, from 1.
	originalNode    uint32
	node            uint32
	isNodeAutomatic bool
	machineID       string
	address         string
	role            view.Role
	rack, site      string
	clockRate       float64
	capBytes        int64 // or zero for 1 GiB
	isOff           bool
	process         *simProcess
	// processes lists every incarnation so far.
	processes []*simProcess
	// productUUID is empty on the original hardware.
	productUUID string
	bootCount   int

	disk           memoryStorage
	diskHistory    []*store.State
	diskResumeTime time.Duration
	writeDelay     time.Duration
	isDiskFull     bool
	// maxProvenance models the stamp. isDiskClosed is set from an orderly exit until the next write.
	maxProvenance store.Provenance
	isDiskClosed  bool
	// hasRestoredDisk is set from restoreDisk until the node serves as a voter.
	hasRestoredDisk bool
}

func (h *simHost) getPosition() uint32 { return cmp.Or(h.originalNode, h.node) }

// simProcess is one incarnation and its clients.
type simProcess struct {
	host        *simHost
	incarnation uint64
	machine     *Machine
	resumeTime  time.Duration
	timerTime   time.Duration
	// pendingWrite may or may not reach the disk if the process dies.
	pendingWrite *store.State
	jobs         map[uint64]*simJob

	hasClients, holdsLocks, isAcknowledged, isPostFenceDone bool
	// isReleased is set once a committed change has released the incarnation's locks.
	isReleased bool
	// isAdopted is set once the successor has asked for the incarnation's release, and hasRebooted by a power loss.
	isAdopted, hasRebooted, isSuccessionRefused bool
	// isUnregistered is set if no client registry knows the incarnation.
	isUnregistered bool

	report    view.LoadReport
	suspects  []view.MemberID
	stallTime time.Duration // when the event loop got stuck, or zero

	view                           *view.View
	leaseDeadline, serviceDeadline time.Duration
	load                           view.ClusterLoad
	policyPaused                   bool
	events                         []wire.MembershipEvent
	responses                      map[uint64]Response
	death                          error
	hasLeft                        bool
}

type simJob struct {
	fence.Job
	hasEnded bool
}

type simEvent struct {
	time   time.Duration
	serial uint64
	run    func()
}

type eventHeap []simEvent

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *eventHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare((*h)[i].time, (*h)[j].time), cmp.Compare((*h)[i].serial, (*h)[j].serial)) < 0
}

func (h *eventHeap) Push(value any) {
	event, _ := value.(simEvent)
	*h = append(*h, event)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// newSimulator bootstraps the voters' disks and starts no daemon.
func newSimulator(t testing.TB, options simOptions) *simulator {
	options.method = cmp.Or(options.method, fence.MethodAgent)
	s := &simulator{
		simOptions: options, t: t, random: rand.New(rand.NewPCG(options.seed, 1)), now: time.Second,
		cuts: map[[2]uint32]bool{}, failingAgents: map[uint32]bool{}, keyClusterID: testClusterID,
	}
	s.packets = packetNetwork{simulator: s, arrivalTimes: map[[2]*simHost]time.Duration{}}
	s.checks = newInvariantChecker(s)
	var voters []replicated.Peer
	for index := range options.nodeCount {
		host := &simHost{node: uint32(index + 1), address: fmt.Sprint("host-", index+1), clockRate: 1}
		if index >= options.nodeCount-options.workerCount {
			host.role, host.site = view.RoleWorker, "cloud"
			host.isNodeAutomatic, host.originalNode = options.hasAutomaticNodes, host.node
		}
		if options.hasDrift {
			host.clockRate = 0.95 + 0.1*float64(s.random.IntN(2))
		}
		s.hosts = append(s.hosts, host)
		if index < cmp.Or(options.initialVoterCount, options.voterCount) {
			voters = append(voters, replicated.Peer{Node: host.node, Address: host.address})
		}
	}
	for _, host := range s.hosts {
		initial, err := NewInitialState(BootstrapConfig{
			ClusterID: testClusterID, Node: host.node, Voters: voters, VoterCount: options.voterCount,
			GroupDigits: 2, ShardCount: cmp.Or(options.shardCount, 64),
		})
		s.requireSuccess(err)
		s.saveState(host, initial)
	}
	return s
}

// startSimulator returns a cluster in which every node serves.
func startSimulator(t testing.TB, options simOptions) *simulator {
	s := newSimulator(t, options)
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	return s
}

func (s *simulator) failf(format string, arguments ...any) {
	s.t.Helper()
	for _, host := range s.hosts[:min(len(s.hosts), 10)] {
		if p := host.process; p != nil {
			status := p.machine.GetStatus()
			_, _ = fmt.Fprintf(s.t.Output(), "node %d: incarnation %d, epoch %d, coordinator %d, voters %v, replica %t, catch-up %t, fences %v, %s\n", host.node, p.incarnation,
				status.Epoch, status.CoordinatorNode, status.Voters, p.machine.replica != nil, p.machine.catchUp != nil, status.Fences, status.WaitReason)
		}
	}
	s.t.Fatalf("%+v at %v: %s", s.simOptions, s.now, fmt.Sprintf(format, arguments...))
}

func (s *simulator) tracef(format string, arguments ...any) {
	if *isTracing {
		s.t.Logf("%12v %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulator) requireSuccess(err error) {
	s.t.Helper()
	if err != nil {
		s.failf("%v", err)
	}
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulator) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulator) schedule(delay time.Duration, run func()) {
	if s.eventCount++; len(s.events) > maxPendingEventCount {
		s.failf("%d events are pending, so messages multiply", len(s.events))
	}
	heap.Push(&s.events, simEvent{time: s.now + delay, serial: s.eventCount, run: run})
}

// runUntil reports whether isDone, which is polled, became true within timeout.
func (s *simulator) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.runFor(min(10*time.Millisecond, deadline-s.now)) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *simulator) runFor(duration time.Duration) {
	deadline := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= deadline {
		event, _ := heap.Pop(&s.events).(simEvent)
		s.now = event.time
		event.run()
	}
	s.now = deadline
}

func (s *simulator) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	s.t.Helper()
	if !s.runUntil(timeout, isDone) {
		s.failf("expected within %v: %s", timeout, description)
	}
}

func (s *simulator) waitUntilHealthy(timeout time.Duration) {
	s.t.Helper()
	s.waitUntil(timeout, "every running node serves in one view, with all voters", s.isHealthy)
}

// isHealthy reports whether exactly the running nodes are members, in service, with leases and the latest view.
func (s *simulator) isHealthy() bool {
	latest, runningCount, workerCount := s.checks.latest, 0, 0
	for _, host := range s.hosts {
		if p := host.process; p != nil {
			if host.role == view.RoleWorker {
				workerCount++
			} else {
				runningCount++
			}
			if !s.hasLease(p) || p.view.Epoch != latest.Epoch || p.view.Workers.Version() != latest.WorkerVersion || p.machine.member.isDemoted() {
				return false
			}
		}
	}
	if latest == nil || len(latest.Members) != runningCount || len(latest.Workers) != workerCount ||
		latest.FindRecord((*replicated.Record).HasPredecessor) != nil ||
		len(latest.PreviousVoters) > 0 {
		return false
	}
	for _, v := range latest.Voters {
		if p := s.hosts[v.Node-1].process; p == nil || p.machine.replica == nil || p.machine.replica.id != v.ID || !p.machine.disk.isClean() {
			return false
		}
	}
	return len(latest.Voters) == min(s.voterCount, runningCount) || runningCount == 2 && len(latest.Voters) == 1
}

func (s *simulator) readClock(host *simHost) time.Duration {
	return time.Duration(host.getPosition())*time.Hour + time.Duration(float64(s.now)*host.clockRate)
}

func (s *simulator) getWallTime() time.Time { return simStartTime.Add(s.now + s.wallOffset) }

func (s *simulator) hasLease(p *simProcess) bool { return p.leaseDeadline > s.readClock(p.host) }

func (s *simulator) findCoordinator() *simHost {
	var found *simHost
	for _, host := range s.hosts {
		if p := host.process; p != nil && p.machine.coordinator != nil &&
			(found == nil || p.machine.coordinator.term > found.process.machine.coordinator.term) {
			found = host
		}
	}
	return found
}

func (s *simulator) startStoppedHosts() {
	for _, host := range s.hosts {
		if host.process == nil {
			s.startProcess(host)
		}
	}
}

// traceWriter passes a machine's log records to the trace.
type traceWriter struct{ *simulator }

func (w traceWriter) Write(line []byte) (int, error) {
	w.tracef("%s", line)
	return len(line), nil
}

func (s *simulator) newConfig(p *simProcess) Config {
	host := p.host
	config := Config{
		ClusterID: s.keyClusterID, Node: host.node, Name: fmt.Sprint("name-", host.getPosition()), Incarnation: p.incarnation,
		Address: host.address, CapBytes: cmp.Or(host.capBytes, 1<<30), Fence: fence.Config{Method: s.method},
		Role: host.role, Rack: host.rack, Site: host.site,
		GetLoadReport: func() view.LoadReport { return p.report },
		GetWallTime:   s.getWallTime,
		GetSuspects:   func() []view.MemberID { return p.suspects },
		IsIdle:        func() bool { return p.leaseDeadline == 0 && !p.holdsLocks },
		GetStallDuration: func() time.Duration {
			if p.stallTime == 0 {
				return 0
			}
			return s.now - p.stallTime
		},
		ListStoppedIncarnations: func() (stopped []uint64) {
			for _, earlier := range slices.Backward(host.processes) {
				if earlier != p && !earlier.hasClients && !earlier.isUnregistered {
					stopped = append(stopped, earlier.incarnation)
				}
			}
			return stopped
		},
		ExamineHandshakes: func(address string) (isUnsent, isUnanswered bool) {
			peer := s.findHost(address)
			if peer == nil || peer.process == nil {
				return false, false
			}
			action := s.packets.filterPacket(host, peer)
			return false, s.packets.filterPacket(peer, host) == filterAccept && (action == filterDrop || action == filterReject)
		},
		ListSurvivingClients: p.listSurvivingClients,
	}
	if s.allowsSuccession {
		config.ListReplaceableIncarnations = p.listReplaceableIncarnations
	}
	config.HasRebooted = len(host.processes) > 0 && host.processes[len(host.processes)-1].hasRebooted
	config.Host = store.Host{BootID: fmt.Sprint(host.bootCount), ProductUUID: cmp.Or(host.productUUID, "original")}
	config.HasQuorumFile = s.hasQuorumFile
	config.DisablesDemotion, config.FailureTimeout = s.disablesDemotion, s.failureTimeout
	for _, seed := range s.hosts[:min(len(s.hosts), simSeedCount)] {
		config.Seeds = append(config.Seeds, seed.address)
	}
	for index := range s.retiredSeedCount {
		config.Seeds = append(config.Seeds, fmt.Sprint("retired-", index))
	}
	if s.method == fence.MethodAgent {
		config.Fence.Devices = []fence.Device{{Agent: "agent", Timeout: cmp.Or(s.agentTimeout, simAgentTimeout), Parameters: map[string]string{"passwd": testSecret}}}
	}
	if config.IsNodeAutomatic = host.isNodeAutomatic; host.isNodeAutomatic {
		config.Node = 0
	}
	if config.Fence.MachineID = host.machineID; host.machineID != "" && s.method == fence.MethodAgent {
		config.Fence.Devices[0].Arguments = []string{"{machine_id}"}
	}
	if s.hasPostFence {
		config.Fence.PostFenceCommand = []string{"replay"}
	}
	if s.changeConfig != nil {
		s.changeConfig(&config)
	}
	if *isTracing {
		config.Logger = slog.New(slog.NewTextHandler(traceWriter{s}, nil)).With("node", host.node)
	}
	return config
}

func (s *simulator) startProcess(host *simHost) *simProcess {
	p := &simProcess{host: host, incarnation: s.random.Uint64() | 1, hasClients: true, jobs: map[uint64]*simJob{}, responses: map[uint64]Response{}}
	s.tracef("start node %d, incarnation %d", host.node, p.incarnation)
	stored, err := host.disk.Load()
	s.requireSuccess(err)
	if stored != nil { // The stored format must preserve everything.
		written := stored.Provenance
		stored, err = codec.DecodeJSON[store.State](codec.EncodeJSON(stored))
		s.requireSuccess(err)
		stored.Provenance = min(written, host.maxProvenance)
	}
	p.machine, err = NewMachine(s.newConfig(p), stored, s.random.Uint64(), s.readClock(host))
	s.requireSuccess(err)
	host.process, host.processes, host.isOff = p, append(host.processes, p), false
	s.checks.processes[p.incarnation] = p
	s.step(p, func(*Machine) {})
	return p
}

// killProcess stops the daemon and leaves its clients running. The peers' connections are reset.
func (s *simulator) killProcess(host *simHost) {
	p := host.process
	if p == nil {
		return
	}
	s.tracef("stop node %d, power off %t", host.node, host.isOff)
	if p.pendingWrite != nil && s.drawChance(0.5) {
		s.saveState(host, p.pendingWrite)
	}
	host.process = nil
	for _, job := range p.jobs {
		job.hasEnded = true
	}
	for _, other := range s.hosts {
		if peer, address := other.process, host.address; peer != nil && !host.isOff && !s.isCut(host, other) {
			s.schedule(s.drawDuration(time.Millisecond), func() { s.step(peer, func(m *Machine) { m.HandleDisconnect(address) }) })
		}
	}
}

// powerOff stops the daemon and all clients silently.
func (s *simulator) powerOff(host *simHost) {
	host.isOff = true
	host.bootCount++
	for _, p := range host.processes {
		p.hasRebooted = true
	}
	s.killProcess(host)
	s.stopClients(host)
	host.maxProvenance = min(host.maxProvenance, store.ProvenanceClosed)
	if !host.isDiskClosed {
		host.maxProvenance = min(host.maxProvenance, store.ProvenanceUnknown)
	}
}

func (s *simulator) stopClients(host *simHost) {
	for _, p := range host.processes {
		p.hasClients = p == host.process
	}
}

// restartWithoutClients replaces the daemon of host with one that has a restart proof from the same boot.
func (s *simulator) restartWithoutClients(host *simHost) *simProcess {
	s.killProcess(host)
	s.stopClients(host)
	return s.startProcess(host)
}

func (s *simulator) pauseProcess(host *simHost, duration time.Duration) {
	if p := host.process; p != nil {
		s.tracef("pause node %d for %v", host.node, duration)
		p.resumeTime = max(p.resumeTime, s.now+duration)
	}
}

func getLinkKey(from, to *simHost) [2]uint32 {
	return [2]uint32{from.getPosition(), to.getPosition()}
}

func (s *simulator) isCut(from, to *simHost) bool { return s.cuts[getLinkKey(from, to)] }

func (s *simulator) cutLink(from, to *simHost) { s.cuts[getLinkKey(from, to)] = true }

// isolateHosts cuts both directions between side and all other hosts.
func (s *simulator) isolateHosts(side ...*simHost) {
	for _, inside := range side {
		for _, outside := range s.hosts {
			if !slices.Contains(side, outside) {
				s.cutLink(inside, outside)
				s.cutLink(outside, inside)
			}
		}
	}
}

// step gives p one input, once it is not paused, and carries out the output.
func (s *simulator) step(p *simProcess, input func(*Machine)) {
	if p.host.process != p {
		return
	}
	if s.now < p.resumeTime {
		s.schedule(p.resumeTime-s.now, func() { s.step(p, input) })
		return
	}
	clock := s.readClock(p.host)
	p.machine.SetTime(clock)
	input(p.machine)
	output := p.machine.Run()
	if p.host.isNodeAutomatic {
		p.host.node = p.machine.GetNode()
	}
	s.checks.checkStep(p, &output)
	if p.view == nil && output.View != nil {
		s.startReplay(p, output.View)
	}
	p.recordOutput(&output)

	if output.Write != nil {
		s.startWrite(p, output.Write)
	}
	s.accessQuorumFile(p, &output)
	for _, job := range output.StartedJobs {
		s.startJob(p, job)
	}
	for _, incarnation := range output.CanceledJobs {
		s.finishJob(p, p.jobs[incarnation], errors.New("canceled"))
	}
	for _, message := range output.Messages {
		s.sendMessage(p, message)
	}
	if output.Death != nil || output.HasLeft {
		s.tracef("node %d ends: %v", p.host.node, output.Death)
		s.schedule(time.Millisecond, func() { s.step(p, func(*Machine) { s.schedule(0, func() { s.exitProcess(p) }) }) })
	}
	timerTime := s.now + time.Duration(float64(min(output.Deadline-clock, time.Minute))/p.host.clockRate) + time.Microsecond
	if p.timerTime <= s.now || timerTime < p.timerTime-time.Microsecond {
		p.timerTime = timerTime
		s.schedule(timerTime-s.now, func() {
			if p.timerTime == timerTime {
				s.step(p, func(*Machine) {})
			}
		})
	}
}

func (s *simulator) exitProcess(p *simProcess) {
	if p.host.process != p {
		return
	}
	s.killProcess(p.host)
	p.host.isDiskClosed = true
}

func (p *simProcess) recordOutput(output *Output) {
	p.view = cmp.Or(output.View, p.view)
	p.events = append(p.events, output.Events...)
	p.leaseDeadline = *cmp.Or(output.Lease, &p.leaseDeadline)
	p.serviceDeadline = *cmp.Or(output.ServiceLease, &p.serviceDeadline)
	p.isSuccessionRefused = p.isSuccessionRefused || output.IsSuccessionRefused
	p.load = *cmp.Or(output.Load, &p.load)
	p.policyPaused = *cmp.Or(output.PolicyPaused, &p.policyPaused)
	for _, response := range output.Responses {
		p.responses[response.ID] = response
	}
	p.death, p.hasLeft = cmp.Or(p.death, output.Death), p.hasLeft || output.HasLeft
}

// submitRequest returns the response to request, which p sends.
func (s *simulator) submitRequest(p *simProcess, request Request) Response {
	s.t.Helper()
	var id uint64
	s.step(p, func(m *Machine) { id = m.Submit(request) })
	s.waitUntil(5*time.Second, "a response", func() bool { return p.responses[id].ID != 0 })
	return p.responses[id]
}
