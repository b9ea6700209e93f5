package sim

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// connection is the transport between two nodes. Direction d carries bytes from ends[d] to ends[1-d].
type connection struct {
	ends         [2]*node
	isOpen       bool
	inTransit    [2][]byte
	stalledUntil [2]time.Duration
	hasDelivered [2]bool
}

func (s *simulation) knowsPeer(observer, other *node) bool {
	known := observer.view.FindMember(other.member.ID)
	return known != nil && known.Incarnation == other.member.Incarnation
}

func (s *simulation) sendOutput(sender *node, receiver view.MemberID) {
	for _, pair := range s.connections {
		direction := slices.Index(pair.ends[:], sender)
		if direction < 0 || pair.ends[1-direction].member.ID != receiver || !pair.isOpen || pair.ends[1-direction].hasClosedSockets {
			continue
		}
		var buffer [700]byte
		for length := 1; length > 0; {
			length = sender.engine.ReadOutput(receiver, buffer[:])
			pair.inTransit[direction] = append(pair.inTransit[direction], buffer[:length]...)
		}
	}
}

// canDeliver also holds for the bytes of a sender that has since crashed or been fenced.
func (s *simulation) canDeliver(pair *connection, direction int) bool {
	receiver := pair.ends[1-direction]
	return len(pair.inTransit[direction]) > 0 && s.now >= pair.stalledUntil[direction] &&
		s.isRunning(receiver) && s.knowsPeer(receiver, pair.ends[direction])
}

func (s *simulation) canOpen(pair *connection) bool {
	first, second := pair.ends[0], pair.ends[1]
	return !pair.isOpen && s.isRunning(first) && s.isRunning(second) && s.knowsPeer(first, second) &&
		s.knowsPeer(second, first)
}

// deliverBytes opens a connection or delivers some of the bytes of one direction.
func (s *simulation) deliverBytes() {
	s.connections = slices.DeleteFunc(s.connections, func(pair *connection) bool {
		return pair.ends[0].isCrashed && len(pair.inTransit[0]) == 0 ||
			pair.ends[1].isCrashed && len(pair.inTransit[1]) == 0
	})
	direction := s.random.IntN(2)
	pair := pick(s.random, s.connections, func(pair *connection) bool {
		return s.canOpen(pair) || s.canDeliver(pair, direction)
	})
	switch {
	case pair == nil:
	case !pair.isOpen:
		s.openConnection(pair)
	case s.random.IntN(3) == 0:
		s.deliver(pair, direction, 1+s.random.IntN(len(pair.inTransit[direction])))
	default:
		s.deliver(pair, direction, len(pair.inTransit[direction]))
	}
}

func (s *simulation) openConnection(pair *connection) {
	pair.isOpen = true
	for index, end := range pair.ends {
		s.enter(end)
		end.engine.ResetConnection(pair.ends[1-index].member.ID)
		s.runEngine(end)
	}
}

// deliver passes the next length bytes of one direction to their receiver.
func (s *simulation) deliver(pair *connection, direction, length int) {
	data := pair.inTransit[direction][:length]
	pair.inTransit[direction], pair.hasDelivered[direction] = pair.inTransit[direction][length:], true
	sender, receiver := pair.ends[direction], pair.ends[1-direction]
	s.tracef("%d bytes from node %d to %d", length, sender.member.ID, receiver.member.ID)
	s.enter(receiver)
	s.takeEngineStep(receiver, func() {
		if err := receiver.engine.Receive(sender.member.ID, data); err != nil {
			s.failf("node %d rejected the bytes of node %d: %v", receiver.member.ID, sender.member.ID, err)
		}
	})
	s.runEngine(receiver)
}

// listEnabledSteps returns a function for each connection that can be opened,
// each direction that can be delivered and each node that lacks the last view.
func (s *simulation) listEnabledSteps() (steps []func()) {
	for _, member := range s.nodes {
		if last := s.views[len(s.views)-1]; s.isRunning(member) && !member.isLagging && member.view != last {
			steps = append(steps, func() {
				s.enter(member)
				s.setView(member, last)
				s.runEngine(member)
			})
		}
	}
	for _, pair := range s.connections {
		if s.canOpen(pair) {
			steps = append(steps, func() { s.openConnection(pair) })
		}
		for direction := range pair.ends {
			if s.canDeliver(pair, direction) {
				steps = append(steps, func() { s.deliver(pair, direction, len(pair.inTransit[direction])) })
			}
		}
	}
	return steps
}

// settle takes enabled steps, in a fixed order, until there is none. No time passes.
func (s *simulation) settle() {
	for steps := s.listEnabledSteps(); len(steps) > 0; steps = s.listEnabledSteps() {
		s.step++
		if s.step > maxScriptedStepCount {
			s.failf("messages are still in transit after %d steps", s.step)
		}
		steps[0]()
		s.checkEngines()
	}
}

const maxScriptedStepCount = 100_000

// disturbConnection breaks a connection, which loses the bytes in transit, or stalls one direction.
func (s *simulation) disturbConnection(kind action) {
	pair := pick(s.random, s.connections, func(pair *connection) bool { return pair.isOpen })
	if pair == nil {
		return
	}
	if kind == actionBreakConnection {
		pair.isOpen, pair.inTransit = false, [2][]byte{}
	} else {
		pair.stalledUntil[s.random.IntN(2)] = s.now + s.drawDuration(30*s.scenario.maxTimeStep)
	}
}
