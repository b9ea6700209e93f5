package membership

import (
	"slices"
	"testing"
	"time"
)

// turnQueue models a coordinator with little CPU time as package transport serves it: the senders other than
// voters take turns, each with all of its messages.
type turnQueue struct {
	*simulator
	coordinator *simProcess
	// senders has those with waiting messages, in the order of their turns.
	senders []*waitingSender
}

type waitingSender struct {
	address     string
	arrivalTime time.Duration
	messages    []*Message
}

// slowCoordinator gives the coordinator one turn in each turnDuration, for a minute.
func (s *simulator) slowCoordinator(turnDuration time.Duration) {
	const duration = time.Minute
	q := &turnQueue{simulator: s, coordinator: s.findCoordinator().process}
	s.holdMessage = q.addMessage
	s.repeatAction(turnDuration, duration, q.runTurn)
	s.schedule(duration, func() { s.holdMessage = nil })
}

func (q *turnQueue) addMessage(message *Message) (isHeld bool) {
	if message.To.Address != q.coordinator.host.address || q.isVoterHost(q.findHost(message.From.Address)) {
		return false
	}
	index := slices.IndexFunc(q.senders, func(sender *waitingSender) bool { return sender.address == message.From.Address })
	if index < 0 {
		index, q.senders = len(q.senders), append(q.senders, &waitingSender{address: message.From.Address, arrivalTime: q.now})
	}
	q.senders[index].messages = append(q.senders[index].messages, message)
	return true
}

func (q *turnQueue) runTurn() {
	if len(q.senders) > 0 {
		sender := q.senders[0]
		q.senders = q.senders[1:]
		q.step(q.coordinator, func(m *Machine) { m.ReceiveBacklog(sender.messages, q.now-sender.arrivalTime) })
	}
}

// starveVoters makes the voters wait for a processor from now on. It returns once they have noticed, and it lasts for another duration.
func (s *simulator) starveVoters(duration time.Duration) {
	const noticeDuration = 5 * time.Second
	for _, host := range s.hosts[:s.voterCount] {
		s.repeatAction(170*time.Millisecond, noticeDuration+duration, func() { s.pauseProcess(host, 120*time.Millisecond) })
	}
	s.runFor(noticeDuration)
}

func (s *simulator) requireLeasesFor(duration time.Duration) {
	lacksLease := func(host *simHost) bool { return !s.hasLease(host.process) }
	if s.runUntil(duration, func() bool { return slices.ContainsFunc(s.hosts, lacksLease) }) {
		s.failf("node %d is suspended", s.hosts[slices.IndexFunc(s.hosts, lacksLease)].node)
	}
}

func startBacklogSimulator(t *testing.T) *simulator {
	s := newSimulator(t, simOptions{nodeCount: 100, workerCount: 80, voterCount: 3})
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(3 * DefaultFailureTimeout)
	return s
}

// The members send 100 renewals a second, and the coordinator has time for 40.
func TestCoordinatorWithABacklogKeepsAllLeasesAndFindsTheDead(t *testing.T) {
	t.Parallel()
	s := startBacklogSimulator(t)
	before, version, dead := s.findCoordinator().process.machine.coordinator, s.checks.latest.Version, s.getLastHost()
	s.slowCoordinator(25 * time.Millisecond)
	s.requireLeasesFor(30 * time.Second)
	if s.findCoordinator().process.machine.coordinator != before || s.checks.latest.Version != version {
		s.failf("the backlog has caused a handover or %d changes", s.checks.latest.Version-version)
	}
	s.powerOff(dead)
	s.requireBetween("the removal of the dead worker", s.measureRelease(dead), 0, 15*time.Second)
	s.requireLostNodes(dead)
}

// One round of turns outlasts a lease. The other voters are no faster, so a handover would only add connections.
func TestStarvedVotersCauseNoHandoverAndNoFence(t *testing.T) {
	t.Parallel()
	s := startBacklogSimulator(t)
	before := s.findCoordinator().process.machine.coordinator
	s.starveVoters(65 * time.Second)
	s.slowCoordinator(100 * time.Millisecond)
	s.runFor(65 * time.Second)
	s.waitUntilHealthy(5 * time.Second)
	if s.requireLostNodes(); s.findCoordinator().process.machine.coordinator != before {
		s.failf("the coordinator has handed over")
	}
}

func TestCoordinatorThatAloneCannotKeepUpHandsOver(t *testing.T) {
	t.Parallel()
	s := startBacklogSimulator(t)
	before := s.findCoordinator()
	s.slowCoordinator(100 * time.Millisecond)
	s.waitUntil(2*DefaultFailureTimeout, "another coordinator", func() bool { return s.findCoordinator() != before })
	s.runFor(2 * DefaultFailureTimeout)
	s.waitUntilHealthy(DefaultFailureTimeout)
	s.requireLostNodes()
}

func TestMembersDoNotSearchWhileTheirSlowCoordinatorIsConnected(t *testing.T) {
	t.Parallel()
	s := startBacklogSimulator(t)
	coordinator, worker := s.findCoordinator(), s.getLastHost().process
	worker.machine.config.IsConnected = func(address string, _ uint64) bool { return address == coordinator.address }
	s.holdMessage = func(message *Message) bool {
		if message.From.Node == worker.host.node && message.Renewal != nil && message.To.Address != coordinator.address {
			s.failf("the worker has asked %s", message.To.Address)
		}
		return message.To.Address == worker.host.address && message.Update != nil
	}
	s.runFor(DefaultFailureTimeout)
}

// Its renewals arrive, and no backlog explains why it alone has no lease.
func TestMemberThatReceivesNothingIsRemovedBesideStarvedVoters(t *testing.T) {
	t.Parallel()
	for _, index := range []int{10, 90} {
		s := startBacklogSimulator(t)
		s.starveVoters(time.Minute)
		unreachable := s.hosts[index].process
		for _, host := range s.hosts {
			s.cutLink(host, unreachable.host)
		}
		s.waitUntil(2*DefaultFailureTimeout, "the release of the locks", func() bool { return unreachable.isReleased })
		s.requireLostNodes(unreachable.host)
	}
}
