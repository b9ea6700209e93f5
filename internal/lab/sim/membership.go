package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file runs the real membership machines in place of the stand-in: views,
// leases and fences come from Raft, on clocks that drift.

const (
	// membershipTimeStep is the resolution of membership's timers and deliveries.
	membershipTimeStep = 40 * time.Millisecond
	maxDrift           = 0.04
	clusterID          = "simulation"
)

// host is a machine, which outlives its daemons.
type host struct {
	peer  replicated.Peer
	drift float64
	disk  *store.State
	// stoppedIncarnations lists the host's earlier daemons, whose clients are gone.
	stoppedIncarnations      []uint64
	isolatedUntil, restartAt time.Duration

	// The daemon. machine is nil while it is stopped, and node until it has a view and after its removal.
	machine     *membership.Machine
	incarnation uint64
	runAt       time.Duration
	node        *node
	isRemoved   bool
	inputs      []delayedInput
	// suspects is what the machine has been told of the engine's suspects.
	suspects []view.MemberID
}

type delayedInput struct {
	dueAt time.Duration
	apply func()
}

type hostedCluster struct {
	*simulation
	hosts             []*host
	method            fence.Method
	lastIncarnation   uint64
	lastDemotionEpoch uint32
}

// RunWithMembership is Run with the real membership protocol.
func RunWithMembership(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, func(s *simulation) {
		for s.scenario = drawScenario(s.random); s.scenario.workload.lacksMemory(); {
			s.scenario = drawScenario(s.random)
		}
		s.scenario.maxTimeStep = drawElement(s.random, 100*time.Millisecond, 500*time.Millisecond)
		if s.scenario.allowsDemotion = seed%4 != 0; s.scenario.allowsDemotion {
			// A group is taken over only if it keeps no values, and its master's clients do not write all of it.
			s.scenario.omitsValues = s.random.IntN(4) != 0
			s.scenario.readPercent = drawElement(s.random, s.scenario.readPercent, 75, 92)
			s.scenario.passiveNodeCount = s.random.IntN(max(s.scenario.nodeCount, 3) - 1)
		}
		s.hosted = &hostedCluster{simulation: s, method: drawElement(s.random, fence.MethodAgent, fence.MethodLease)}
		s.hosted.createHosts(max(s.scenario.nodeCount, 3))
		for s.step < s.scenario.stepCount {
			s.takeStep(actionCount)
		}
		s.checkLiveness()
		isStarting := func(h *host) bool { return !s.hosted.isServing(h) }
		deadline := s.now + livenessTimeout
		for ; slices.ContainsFunc(s.hosted.hosts, isStarting); s.takeStep(actionMigrate) {
			if s.now > deadline {
				s.failf("resumption: a host does not serve after %v without faults", livenessTimeout)
			}
		}
	})
}

func (c *hostedCluster) createHosts(count int) {
	var voters []replicated.Peer
	for index := range count {
		peer := replicated.Peer{Node: uint32(index + 1), Address: fmt.Sprint("host-", index+1)}
		c.hosts = append(c.hosts, &host{peer: peer, drift: drawElement(c.random, -maxDrift, 0, maxDrift)})
		if index < 3 {
			voters = append(voters, peer)
		}
	}
	for _, h := range c.hosts {
		var err error
		h.disk, err = membership.NewInitialState(membership.BootstrapConfig{
			ClusterID: clusterID, Node: h.peer.Node, Voters: voters, GroupDigits: resource.DefaultGroupDigits,
			ShardCount: c.scenario.shardCount,
		})
		if err != nil {
			c.failf("bootstrap node %d: %v", h.peer.Node, err)
		}
	}
}

func (c *hostedCluster) readClock(h *host) time.Duration { return applyDrift(c.now, h.drift) }

func (c *hostedCluster) isServing(h *host) bool {
	return h.node != nil && c.readClock(h) < h.node.leaseDeadline
}

func (c *hostedCluster) startDaemon(h *host) {
	c.lastIncarnation++
	config := membership.Config{
		ClusterID: clusterID, Node: h.peer.Node, Incarnation: c.lastIncarnation, Address: h.peer.Address,
		CapBytes: c.scenario.capBytes, FailureTimeout: failureTimeout, Fence: fence.Config{Method: c.method},
		ListStoppedIncarnations: func() []uint64 { return h.stoppedIncarnations },
		GetWallTime: func() time.Time {
			return time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC).Add(c.now)
		},
		DisablesDemotion: !c.scenario.allowsDemotion,
		GetSuspects:      func() []view.MemberID { return h.suspects },
		GetLoadReport: func() view.LoadReport {
			if h.node == nil {
				return view.LoadReport{}
			}
			return h.node.engine.GetLoadReport()
		},
	}
	for _, seed := range c.hosts {
		config.Seeds = append(config.Seeds, seed.peer.Address)
	}
	if c.method == fence.MethodAgent {
		config.Fence.Devices = []fence.Device{{Agent: "agent", Timeout: 5 * time.Second}}
	}
	var err error
	h.machine, err = membership.NewMachine(config, h.disk, c.random.Uint64(), c.readClock(h))
	if err != nil {
		c.failf("start node %d: %v", h.peer.Node, err)
	}
	h.incarnation, h.runAt, h.isRemoved, h.suspects = c.lastIncarnation, 0, false, nil
}

// stopDaemon cuts the host's power for a while.
func (c *hostedCluster) stopDaemon(h *host) {
	c.stopLockService(h)
	h.stoppedIncarnations = append(h.stoppedIncarnations, h.incarnation)
	h.machine, h.inputs, h.restartAt = nil, nil, c.now+c.drawDuration(2*failureTimeout)
}

func (c *hostedCluster) stopLockService(h *host) {
	h.isRemoved = true
	if h.node != nil {
		c.stopNode(h.node)
		h.node = nil
	}
}

// runHosts starts the daemons and delivers the inputs that are due.
func (c *hostedCluster) runHosts() {
	for _, h := range c.hosts {
		if h.machine == nil && c.now >= h.restartAt {
			c.startDaemon(h)
		}
		if h.machine == nil || h.node != nil && !c.isRunning(h.node) {
			continue
		}
		h.machine.SetTime(c.readClock(h))
		if h.node != nil && h.node.member.Draining && h.node.engine.IsDrained() {
			c.stopLockService(h)
			h.machine.Leave()
			h.runAt = 0
		}
		c.reportEngineState(h)
		for h.machine != nil {
			isDue := func(next delayedInput) bool { return next.dueAt <= c.now }
			if index := slices.IndexFunc(h.inputs, isDue); index >= 0 {
				apply := h.inputs[index].apply
				h.inputs = slices.Delete(h.inputs, index, index+1)
				apply()
			} else if h.runAt > c.readClock(h) {
				break
			}
			if h.machine != nil {
				c.handleOutput(h, h.machine.Run())
			}
		}
	}
}

// reportEngineState reports no activity for every third daemon, whose service lease therefore has gaps.
func (c *hostedCluster) reportEngineState(h *host) {
	if h.node == nil {
		return
	}
	if h.incarnation%3 != 0 {
		h.machine.ReportActivity()
	}
	if suspects := h.node.engine.GetSuspects(); !slices.Equal(suspects, h.suspects) {
		h.suspects, h.runAt = suspects, 0
		h.machine.ReportSuspects()
	}
}

func (c *hostedCluster) schedule(h *host, maxDelay time.Duration, apply func()) {
	h.inputs = append(h.inputs, delayedInput{c.now + 1 + c.drawDuration(maxDelay), apply})
}

func (c *hostedCluster) handleOutput(h *host, output membership.Output) {
	h.runAt = max(output.Deadline, c.readClock(h)+1)
	for _, message := range output.Messages {
		c.sendMessage(h, message)
	}
	if output.Write != nil {
		c.schedule(h, membershipTimeStep, func() {
			h.disk = output.Write
			h.machine.FinishWrite(nil)
		})
	}
	for _, job := range output.StartedJobs {
		c.schedule(h, 2*time.Second, func() {
			if target := c.hosts[job.Target.Node-1]; target.machine != nil {
				c.stopDaemon(target)
			}
			if h.machine != nil {
				h.machine.FinishJob(job, nil)
			}
		})
	}
	if output.View != nil {
		c.checkRemovals(output.View)
		c.recordDemotions(output.View)
	}
	switch {
	case output.Death != nil || output.HasLeft:
		c.stopDaemon(h)
	case !h.isRemoved:
		c.updateEngine(h, &output)
	case output.Lease != nil && *output.Lease > c.readClock(h):
		c.failf("retention: node %d got a lease after its removal", h.peer.Node)
	}
}

func (c *hostedCluster) sendMessage(sender *host, message *membership.Message) {
	receiver := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.peer.Address == message.To.Address })]
	switch dialTime := c.readClock(sender); {
	case c.now < max(sender.isolatedUntil, receiver.isolatedUntil):
	case receiver.machine != nil:
		c.schedule(receiver, membershipTimeStep, func() { receiver.machine.Receive(message) })
	case receiver.incarnation%2 == 0: // the other half of the stopped hosts are silent
		c.schedule(sender, membershipTimeStep, func() {
			sender.machine.HandleDisconnect(message.To.Address)
			sender.machine.HandleRefusal(message.To.Address, dialTime)
		})
	}
}

// checkRemovals requires each node that next omits to be stopped or, under the
// lease method, to be past its lease, at which its clients stop using their locks.
func (c *hostedCluster) checkRemovals(next *view.View) {
	for _, h := range c.hosts {
		if h.node == nil || h.node.view.Epoch >= next.Epoch || next.FindMember(h.node.member.ID) != nil {
			continue
		}
		if c.method == fence.MethodAgent || c.isServing(h) {
			c.failf("retention: the view of epoch %d omits node %d, which is not fenced", next.Epoch, h.peer.Node)
		}
		c.stopLockService(h)
	}
}

// recordDemotions shows the checks a node's demotion before the node learns of it, since its groups may be taken over by then.
func (c *hostedCluster) recordDemotions(next *view.View) {
	for _, known := range c.nodes {
		if member := next.FindMember(known.member.ID); member != nil {
			known.member.DemotedEpoch = max(known.member.DemotedEpoch, member.DemotedEpoch)
			known.member.PromotedEpoch = max(known.member.PromotedEpoch, member.PromotedEpoch)
		}
	}
	isNew := func(member view.Member) bool { return member.DemotedEpoch > c.lastDemotionEpoch }
	if slices.ContainsFunc(next.Members, isNew) {
		c.lastDemotionEpoch = next.Epoch
		c.result.DemotionCount++
	}
}

func (c *hostedCluster) updateEngine(h *host, output *membership.Output) {
	if output.View != nil && h.node == nil {
		h.node = &node{member: *output.View.FindNode(h.peer.Node), drift: h.drift}
		c.addNode(h.node)
		c.startEngine(h.node, output.View)
	} else if output.View == nil && output.Lease == nil && output.Load == nil || h.node == nil {
		return
	}
	c.enter(h.node)
	if output.View != nil && output.View != h.node.view {
		h.node.member.Draining = output.View.FindNode(h.peer.Node).Draining
		c.setView(h.node, output.View)
	}
	if output.Lease != nil {
		h.node.leaseDeadline = *output.Lease
		h.node.engine.SetLease(*output.Lease)
	}
	if output.ServiceLease != nil {
		h.node.engine.SetServiceLease(*output.ServiceLease)
	}
	if output.Load != nil {
		h.node.engine.SetClusterLoad(*output.Load)
	}
	c.runEngine(h.node)
}

// takeAction replaces the stand-in's actions, and reports whether kind is one of them.
func (c *hostedCluster) takeAction(kind action) bool {
	h := drawElement(c.random, c.hosts...)
	switch kind {
	case actionApplyView, actionFence, actionJoin, actionNewEpoch:
	case actionCrash:
		if h.machine != nil && c.random.IntN(3) == 0 {
			c.stopDaemon(h)
		}
	case actionIsolate, actionSuspendNode:
		h.isolatedUntil = c.now + c.drawDuration(3*failureTimeout)
		for _, pair := range c.connections {
			if kind == actionIsolate && slices.Contains(pair.ends[:], h.node) {
				pair.stalledUntil = [2]time.Duration{h.isolatedUntil, h.isolatedUntil}
			}
		}
	case actionDrain:
		if h.node != nil && c.isRunning(h.node) {
			c.schedule(h, membershipTimeStep, h.machine.Drain)
		}
	default:
		return false
	}
	return true
}
