package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// client is one session. It sends random requests and tells the model what it sends and receives.
type client struct {
	simulation *simulation
	node       *node
	session    engine.SessionID
	lastID     uint32
	requests   []*request
	locks      []*heldLock
	// unconfirmed holds the handles whose release or downgrade the engine must confirm.
	unconfirmed []uint32
}

func newClient(s *simulation, home *node) *client {
	c := &client{simulation: s, node: home}
	c.connect()
	return c
}

func (c *client) connect() {
	var err error
	if c.session, err = c.node.engine.OpenSession(0, ""); err != nil {
		c.simulation.failf("open a session: %v", err)
	}
}

func (c *client) reconnect() {
	c.simulation.tracef("%v disconnects", c)
	c.simulation.model.removeClient(c)
	c.node.engine.CloseSession(c.session)
	c.requests, c.locks, c.unconfirmed = nil, nil, nil
	c.connect()
}

func (c *client) String() string { return fmt.Sprintf("client %d/%d", c.node.member.ID, c.session) }

func (c *client) send(message wire.Request) {
	c.simulation.tracef("%v sends type=%d id=%d handle=%d flags=%#x mode=%v modes=%v name=%.30s",
		c, message.Type, message.ID, message.Handle, message.Flags, message.Mode, message.Modes, message.Name)
	c.node.engine.HandleRequest(c.session, &message)
}

func (s *simulation) drawName() string {
	return fmt.Sprintf("/shot/%c.%02d", 'a'+s.random.IntN(s.scenario.groupCount), s.random.IntN(s.scenario.filesInGroup))
}

func (s *simulation) drawFlags(flags ...wire.Flags) (drawn wire.Flags) {
	for _, flag := range flags {
		if s.random.IntN(3) == 0 {
			drawn |= flag
		}
	}
	return drawn
}

func (s *simulation) drawMode() resource.Mode {
	return resource.Mode(s.random.IntN(int(resource.EX) + 1))
}

func (c *client) act() {
	s := c.simulation
	lock := pick(s.random, c.locks, func(lock *heldLock) bool { return !lock.isFiller })
	switch draw := s.random.IntN(100); {
	case s.isFinishing || c.node.member.Draining:
		c.finish()
	case s.scenario.workload == WorkloadDeadlock:
		c.actAsOwner(lock)
	case s.scenario.workload == WorkloadPressure && draw%3 == 0 && (s.scenario.protectedNodeCount == 0 || s.isProtected(c.node)):
		c.changeFillerLocks()
	case draw < 35 && len(c.requests) < 3:
		modes := [resource.KindCount]resource.Mode{resource.NoMode, s.drawMode(), resource.NoMode}
		if draw < 10 {
			modes[0], modes[2] = s.drawMode(), []resource.Mode{resource.NoMode, s.drawMode()}[draw%2]
		}
		c.lock(s.drawName(), modes, s.drawFlags(wire.FlagTry, wire.FlagNotify, wire.FlagValue, wire.FlagValue, wire.FlagReclaimable), 0)
	case draw < 40:
		if pending := pick(s.random, c.requests, func(pending *request) bool { return !pending.isCanceled }); pending != nil {
			pending.isCanceled = true
			c.send(wire.Request{Type: wire.RequestCancel, ID: pending.id})
		}
	case lock == nil:
	case draw < 70 && lock.conversion == nil:
		c.changeMode(lock, s.drawMode())
	case lock.conversion == nil || draw > 95:
		c.unlock(lock)
	}
}

// actAsOwner takes up to three exclusive locks in any order, and does nothing while it waits.
func (c *client) actAsOwner(lock *heldLock) {
	s := c.simulation
	switch {
	case len(c.requests) > 0:
	case len(c.locks) < 3 && s.random.IntN(3) != 0:
		c.lock(s.drawName(), [resource.KindCount]resource.Mode{resource.NoMode, resource.EX, resource.NoMode}, 0, 1)
	case lock != nil:
		c.unlock(lock)
	}
}

// changeFillerLocks takes or releases uncontended locks whose only purpose is to use memory.
func (c *client) changeFillerLocks() {
	s := c.simulation
	if s.random.IntN(20) == 0 {
		c.unlockWhere(func(lock *heldLock) bool { return lock.isFiller && s.random.IntN(8) == 0 })
		return
	}
	for range 8 {
		name := fmt.Sprintf("/filler/%s/%d.%02d", strings.Repeat("x", 40*s.random.IntN(8)), s.random.IntN(600), s.random.IntN(4))
		c.lock(name, [resource.KindCount]resource.Mode{resource.CR, resource.CR, resource.CR}, s.drawFlags(wire.FlagValue), 0)
	}
}

// finish releases what the client may release. A lock that takes blocking
// notifications is kept until it gets one, for as long as anybody waits.
func (c *client) finish() {
	s := c.simulation
	if s.scenario.workload == WorkloadDeadlock && len(c.requests) > 0 {
		return
	}
	mustWait := s.isFinishing && s.scenario.workload != WorkloadPressure && slices.ContainsFunc(s.listClients(), func(other *client) bool { return len(other.requests) > 0 })
	c.unlockWhere(func(lock *heldLock) bool {
		return lock.conversion == nil && (!mustWait || lock.flags&wire.FlagNotify == 0 || lock.isBlocking)
	})
}

func (c *client) unlockWhere(matches func(*heldLock) bool) {
	for _, lock := range slices.Clone(c.locks) {
		if matches(lock) {
			c.unlock(lock)
		}
	}
}

func (c *client) lock(name string, modes [resource.KindCount]resource.Mode, flags wire.Flags, owner uint32) {
	pending := c.startRequest(name, modes, flags, nil)
	c.send(wire.Request{Type: wire.RequestLock, ID: pending.id, Name: []byte(name), Modes: modes, Flags: flags | wire.FlagReportQueued, Owner: owner})
}

func (c *client) startRequest(name string, modes [resource.KindCount]resource.Mode, flags wire.Flags, converted *heldLock) *request {
	c.lastID++
	pending := &request{client: c, id: c.lastID, name: name, modes: modes, flags: flags, converted: converted}
	c.requests = append(c.requests, pending)
	c.simulation.model.addRequest(pending)
	return pending
}

func (c *client) changeMode(lock *heldLock, mode resource.Mode) {
	if lock.mode.Covers(mode) {
		c.weaken(lock, wire.Request{Type: wire.RequestDowngrade, Mode: mode})
		lock.mode = mode
		return
	}
	modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.NoMode, resource.NoMode}
	modes[lock.key.kind] = mode
	flags := c.simulation.drawFlags(wire.FlagTry)
	lock.conversion = c.startRequest(lock.key.name, modes, flags, lock)
	c.send(wire.Request{Type: wire.RequestConvert, ID: lock.conversion.id, Handle: lock.handle, Mode: mode, Flags: flags | wire.FlagReportQueued})
}

func (c *client) unlock(lock *heldLock) {
	if lock.conversion != nil {
		lock.conversion.isCanceled = true
	}
	c.locks = slices.DeleteFunc(c.locks, func(held *heldLock) bool { return held == lock })
	c.simulation.model.removeLock(lock)
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(handle uint32) bool { return handle == lock.handle })
	c.weaken(lock, wire.Request{Type: wire.RequestUnlock})
}

// weaken sends a downgrade or an unlock, with a new value block if the mode allows.
func (c *client) weaken(lock *heldLock, message wire.Request) {
	s := c.simulation
	message.Handle, message.Flags = lock.handle, s.drawFlags(wire.FlagAcknowledge)
	if message.Flags != 0 && !slices.Contains(c.unconfirmed, lock.handle) {
		c.unconfirmed = append(c.unconfirmed, lock.handle)
	}
	if lock.mode.CanWriteValue() && s.random.IntN(2) == 0 {
		message.Value = new(resource.Value)
		binary.LittleEndian.PutUint64(message.Value[resource.ValueSize-8:], s.random.Uint64())
		s.model.getResource(lock.key).value = message.Value
	}
	c.send(message)
}

// CloseSession implements engine.Output.
func (n *node) CloseSession(session engine.SessionID, reason error) {
	n.clients[0].simulation.failf("node %d closed session %d: %v", n.member.ID, session, reason)
}

// DeliverEvent implements engine.Output.
func (n *node) DeliverEvent(session engine.SessionID, event *wire.Event) {
	index := slices.IndexFunc(n.clients, func(candidate *client) bool { return candidate.session == session })
	if index < 0 {
		n.clients[0].simulation.failf("node %d delivered event %d to the closed session %d", n.member.ID, event.Type, session)
	}
	n.clients[index].receive(event)
}

func (c *client) receive(event *wire.Event) {
	s := c.simulation
	s.tracef("%v receives type=%d id=%d handle=%d status=%d ticket=%#x grants=%v", c, event.Type, event.ID, event.Handle, event.Status, event.Ticket, event.Grants[:event.GrantCount])
	s.result.Digest = s.result.Digest*1099511628211 ^ (uint64(event.Type)<<56 + uint64(s.step)<<24 + uint64(event.ID) + event.Grants[0].Sequence)
	switch event.Type {
	case wire.EventGranted:
		c.receiveGrant(c.takeRequest(event.ID), event)
	case wire.EventFailed:
		s.model.checkFailure(c.takeRequest(event.ID), event)
	case wire.EventQueued:
		s.model.recordTicket(c.findRequest(event.ID), event.Kind, event.Ticket)
	case wire.EventReleased, wire.EventDowngraded:
		if !slices.Contains(c.unconfirmed, event.Handle) {
			s.failf("%v got a confirmation for handle %d that it did not ask for", c, event.Handle)
		}
		c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(handle uint32) bool { return handle == event.Handle })
	default:
		index := slices.IndexFunc(c.locks, func(lock *heldLock) bool { return lock.handle == event.Handle })
		if index < 0 {
			s.failf("%v got event %d for handle %d, which it does not hold", c, event.Type, event.Handle)
		}
		c.locks[index].isBlocking = c.locks[index].isBlocking || event.Type == wire.EventBlocking
	}
}

func (c *client) findRequest(id uint32) *request {
	index := slices.IndexFunc(c.requests, func(pending *request) bool { return pending.id == id })
	if index < 0 {
		c.simulation.failf("%v got an event for request %d, which is already answered", c, id)
	}
	return c.requests[index]
}

func (c *client) takeRequest(id uint32) *request {
	answered := c.findRequest(id)
	c.requests = slices.DeleteFunc(c.requests, func(pending *request) bool { return pending == answered })
	if answered.converted != nil {
		answered.converted.conversion = nil
	}
	c.simulation.model.removeRequest(answered)
	return answered
}

func (c *client) receiveGrant(granted *request, event *wire.Event) {
	if c.node.leasedAt != c.simulation.now {
		c.simulation.failf("%v got a grant while its node is suspended", c)
	}
	grants := event.Grants[:event.GrantCount]
	for kind, mode := range granted.modes {
		if mode == resource.NoMode {
			continue
		}
		lock := granted.converted
		if lock == nil {
			key := resourceKey{granted.name, resource.Kind(kind)}
			lock = &heldLock{client: c, key: key, handle: grants[0].Handle, flags: granted.flags, isFiller: strings.HasPrefix(granted.name, "/filler")}
			c.locks = append(c.locks, lock)
		}
		lock.isBlocking = false
		c.simulation.model.checkGrant(granted, lock, mode, grants[0])
		grants = grants[1:]
	}
}

func (s *simulation) listClients() (clients []*client) {
	for _, member := range s.nodes {
		clients = append(clients, member.clients...)
	}
	return clients
}

func (c *client) isDone() bool { return len(c.requests)+len(c.locks)+len(c.unconfirmed) == 0 }

func (s *simulation) areClientsDone() bool {
	return !slices.ContainsFunc(s.listClients(), func(c *client) bool { return !c.isDone() })
}

func (s *simulation) describeUnfinished() string {
	var text strings.Builder
	for _, c := range s.listClients() {
		for _, pending := range c.requests[:min(len(c.requests), 3)] {
			fmt.Fprintf(&text, "%v waits for request %d on %.30s %v; ", c, pending.id, pending.name, pending.modes)
		}
		for _, lock := range c.locks[:min(len(c.locks), 3)] {
			fmt.Fprintf(&text, "%v holds %v on %.30s %v; ", c, lock.mode, lock.key.name, lock.key.kind)
		}
		if len(c.unconfirmed) > 0 {
			fmt.Fprintf(&text, "%v waits for %d confirmations; ", c, len(c.unconfirmed))
		}
	}
	return text.String()
}
