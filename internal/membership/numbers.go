package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// FirstAutomaticNode is the lowest number that the coordinator gives to a worker. Configured numbers should stay below it.
const FirstAutomaticNode = 100_001

// numberPool is the part of a coordinator that numbers the workers with Config.IsNodeAutomatic. It replicates nothing:
// each join request is checked again, so a number that was given twice across an election is replaced before the admission.
type numberPool struct {
	// reservations is indexed by node, and reservedNodes by incarnation.
	reservations  map[uint32]numberReservation
	reservedNodes map[uint64]uint32
	// isUsed has the numbers of the members and departures of state. None below nextNode is free.
	state    *replicated.State
	isUsed   map[uint32]bool
	nextNode uint32
}

type numberReservation struct {
	incarnation uint64
	expiryTime  time.Duration
}

// assignNumber returns the number under which the sender of the join request is to join.
func (p *numberPool) assignNumber(c *coordinator, request *Message) uint32 {
	p.updateState(c)
	node := findOwnNumber(c, request)
	if node == 0 {
		node = p.selectFreeNumber(request)
		p.reservations[node] = numberReservation{incarnation: request.Incarnation, expiryTime: c.now + c.config.FailureTimeout}
		p.reservedNodes[request.Incarnation] = node
	}
	if earlier := c.joins[request.From.Node]; node != request.From.Node && earlier != nil && earlier.Incarnation == request.Incarnation {
		delete(c.joins, request.From.Node)
	}
	return node
}

// findOwnNumber returns the number of the member that is the sender of request or an earlier daemon of its machine, or zero.
// A stored number alone proves nothing, since each machine of one image may have it.
func findOwnNumber(c *coordinator, request *Message) uint32 {
	current, joiner := c.getState(), (&pendingJoin{Message: request}).getFenceTarget()
	if self := replicated.FindFirst(current.Workers, func(worker *replicated.Record) bool {
		return worker.HasIncarnation(request.Incarnation)
	}); self != nil {
		return self.Node
	}
	if departed := replicated.FindFirst(current.WorkerDepartures, func(departed *replicated.Departure) bool {
		return departed.Incarnation == request.Incarnation
	}); departed != nil {
		return departed.Node
	}
	previous := replicated.FindFirst(current.Workers, func(worker *replicated.Record) bool {
		if worker.Address == joiner.Address {
			return worker.Stage == replicated.StageAlive || !c.getFenceScope(worker).Spares(joiner)
		}
		isEarlier := slices.Contains(request.Join.Replaceable, worker.Incarnation) || slices.Contains(request.Join.Stopped, worker.Incarnation)
		return isEarlier && getHost(worker.Address) == getHost(joiner.Address)
	})
	if previous == nil {
		return 0
	}
	return previous.Node
}

// selectFreeNumber prefers the sender's reservation, and then its stored number. Any other has no departure on record,
// so no fence may run against it, and it has no history of failures.
func (p *numberPool) selectFreeNumber(request *Message) uint32 {
	if node := p.reservedNodes[request.Incarnation]; node != 0 && p.reservations[node].incarnation == request.Incarnation &&
		p.state.FindNode(node) == nil {
		return node
	}
	isReserved := func(node uint32) bool { return p.reservations[node].incarnation != 0 }
	if node := request.From.Node; node >= FirstAutomaticNode && !isReserved(node) &&
		(!p.isUsed[node] || p.state.FindNode(node) == nil && p.state.FindLastDeparture(node).Name == request.Join.Name) {
		return node
	}
	for p.isUsed[p.nextNode] || isReserved(p.nextNode) {
		p.nextNode++
	}
	return p.nextNode
}

// updateState follows the coordinator's state, and ends the reservations that have expired or have been used.
func (p *numberPool) updateState(c *coordinator) {
	current := c.getState()
	if p.state == current {
		return
	}
	if p.state == nil {
		p.reservations, p.reservedNodes, p.isUsed = map[uint32]numberReservation{}, map[uint64]uint32{}, map[uint32]bool{}
	}
	p.state, p.nextNode = current, FirstAutomaticNode
	clear(p.isUsed)
	for member := range current.AllRecords() {
		p.isUsed[member.Node] = true
		delete(p.reservations, member.Node)
	}
	for _, departures := range [...][]replicated.Departure{current.Departures, current.WorkerDepartures} {
		for index := range departures {
			p.isUsed[departures[index].Node] = true
		}
	}
	maps.DeleteFunc(p.reservations, func(_ uint32, reservation numberReservation) bool { return c.now >= reservation.expiryTime })
	maps.DeleteFunc(p.reservedNodes, func(incarnation uint64, node uint32) bool { return p.reservations[node].incarnation != incarnation })
}

// GetNode returns the node's number. With Config.IsNodeAutomatic it is zero or provisional until the node has joined.
func (m *Machine) GetNode() uint32 { return m.config.Node }

// adoptNumber takes the number that a coordinator has assigned.
func (m *member) adoptNumber(node uint32) {
	if m.config.IsNodeAutomatic && m.id == 0 && node != m.config.Node {
		m.config.Node, m.predecessor, m.removalEpoch = node, 0, 0
		m.disk.requestWrite()
		m.sendNow()
		if m.state != nil { // It may have this incarnation under that number.
			m.adoptState(m.state)
		}
	}
}
