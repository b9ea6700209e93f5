package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// client is one session. It tells the model what it sends and receives.
type client struct {
	simulation *simulation
	node       *node
	session    engine.SessionID
	lastID     uint32
	requests   []*request
	locks      []*heldLock
	// unconfirmed holds the handles whose release or downgrade the engine must confirm.
	unconfirmed []uint32
	// joinedLocks holds the locks that the daemon keeps in PW until the client has acknowledged their conversion.
	joinedLocks []*heldLock
	// onEvent, if not nil, sees each event before the model does.
	onEvent func(*wire.Event)
	// missesEvents is set once the daemon, which is about to exit, writes nothing more to the client.
	missesEvents bool
	replay       *clientReplay
	// The client sends no replay before replayStartStep, unless the faults have ended.
	replayStartStep int
}

func newClient(s *simulation, home *node) *client {
	c := &client{simulation: s, node: home}
	c.connect()
	return c
}

func (c *client) connect() {
	var err error
	c.session, err = c.node.engine.OpenSession(0, "")
	if err != nil {
		c.simulation.failf("open a session: %v", err)
	}
}

func (c *client) reconnect() {
	c.simulation.tracef("%v disconnects", c)
	c.simulation.model.removeClient(c)
	c.node.engine.CloseSession(c.session)
	c.requests, c.locks, c.unconfirmed, c.joinedLocks, c.replay = nil, nil, nil, nil, nil
	c.connect()
}

func (c *client) String() string { return fmt.Sprintf("client %d/%d", c.node.member.ID, c.session) }

func (c *client) send(message wire.Request) {
	c.acknowledgeConversions()
	if c.simulation.trace != nil {
		c.simulation.tracef("%v sends type=%d id=%d handle=%d flags=%#x mode=%v modes=%v name=%.130s",
			c, message.Type, message.ID, message.Handle, message.Flags, message.Mode, message.Modes, message.Name)
	}
	if !c.node.hasExited {
		c.simulation.takeEngineStep(c.node, func() { c.node.engine.HandleRequest(c.session, &message) })
	}
}

// sendRequest sends a lock or conversion. replay may be nil.
func (c *client) sendRequest(pending *request, replay *wire.Replay) {
	message := wire.Request{
		Type: wire.RequestLock, ID: pending.id, Name: []byte(pending.name), Modes: pending.modes,
		Flags: pending.flags | wire.FlagReportQueued, Owner: pending.owner, Replay: replay,
	}
	if lock := pending.converted; lock != nil {
		message.Type, message.Handle, message.Mode = wire.RequestConvert, lock.handle, pending.modes[lock.key.kind]
		if c.simulation.hasRestarts {
			message.Flags |= wire.FlagAcknowledge
		}
	} else if pending.byteRange != nil {
		message.Range = new(pending.byteRange.Range)
	}
	c.send(message)
}

func (c *client) lock(name string, modes [resource.KindCount]resource.Mode, flags wire.Flags, owner uint32) {
	c.sendRequest(c.startRequest(&request{name: name, modes: modes, flags: flags, owner: owner}), nil)
}
func (c *client) startRequest(pending *request) *request {
	c.lastID++
	pending.client, pending.id = c, c.lastID
	c.requests = append(c.requests, pending)
	c.simulation.model.addRequest(pending)
	return pending
}

func (c *client) cancel(pending *request) {
	if pending.isCanceled = true; c.node.hasExited {
		c.simulation.model.recordExit(c.node)
	}
	c.send(wire.Request{Type: wire.RequestCancel, ID: pending.id})
}

func (c *client) downgrade(lock *heldLock, mode resource.Mode, options releaseOptions) {
	if !c.canWeaken(lock, options) {
		return
	}
	c.weaken(lock, wire.Request{Type: wire.RequestDowngrade, Mode: mode}, options)
	lock.mode = mode
}

func (c *client) convert(lock *heldLock, mode resource.Mode, flags wire.Flags) {
	modes := selectKind(lock.key.kind, mode)
	lock.conversion = c.startRequest(&request{name: lock.key.name, modes: modes, flags: flags, converted: lock})
	c.sendRequest(lock.conversion, nil)
}

// releaseOptions holds the optional parts of a downgrade or an unlock.
type releaseOptions struct {
	flags wire.Flags
	value *resource.Value
}

// canWeaken reports whether the daemon would read a downgrade or an unlock now.
func (c *client) canWeaken(lock *heldLock, options releaseOptions) bool {
	return c.node.engine.CanHandle(&wire.Request{Handle: lock.handle, Value: options.value})
}

func (c *client) unlock(lock *heldLock, options releaseOptions) {
	if !c.canWeaken(lock, options) {
		return
	}
	if lock.conversion != nil {
		lock.conversion.isCanceled = true
		c.simulation.model.recordWeakening(lock, lock.conversion.getQueuedMode(lock.key.kind))
	}
	c.locks = slices.DeleteFunc(c.locks, func(held *heldLock) bool { return held == lock })
	c.simulation.model.removeLock(lock)
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(handle uint32) bool { return handle == lock.handle })
	c.weaken(lock, wire.Request{Type: wire.RequestUnlock}, options)
}

// weaken sends a downgrade or an unlock.
func (c *client) weaken(lock *heldLock, message wire.Request, options releaseOptions) {
	message.Handle, message.Flags, message.Value = lock.handle, options.flags, options.value
	if options.flags&wire.FlagAcknowledge != 0 && !slices.Contains(c.unconfirmed, lock.handle) {
		c.unconfirmed = append(c.unconfirmed, lock.handle)
	}
	if options.value != nil || options.flags&wire.FlagInvalidate != 0 {
		c.simulation.model.storeValue(lock.key, options.value)
		lock.hasUnconfirmedValue = true
	}
	c.simulation.model.recordWeakening(lock, lock.mode)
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
		n.clients[0].simulation.failf("node %d delivered event %d to the closed session %d",
			n.member.ID, event.Type, session)
	}
	n.clients[index].receive(event)
}

func (c *client) receive(event *wire.Event) {
	s := c.simulation
	if s.trace != nil {
		s.tracef("%v receives type=%d id=%d handle=%d status=%d ticket=%#x grants=%v",
			c, event.Type, event.ID, event.Handle, event.Status, event.Ticket, event.Grants[:event.GrantCount])
	}
	eventHash := uint64(event.Type)<<56 + uint64(s.step)<<24 + uint64(event.ID) + event.Grants[0].Sequence
	s.result.Digest = s.result.Digest*1099511628211 ^ eventHash
	if c.missesEvents && event.Type == wire.EventFailed {
		clear(c.findRequest(event.ID).tickets[:]) // its replay is a new request
	}
	if c.missesEvents && event.Type == wire.EventQueued {
		queued := *c.findRequest(event.ID)
		queued.tickets[event.Kind] = event.Ticket
		s.model.recordAbandonedWaiter(queued)
		s.model.markMixedCycles()
	}
	if c.missesEvents || c.receiveReplayAnswer(event) {
		return
	}
	if c.onEvent != nil {
		c.onEvent(event)
	}
	switch event.Type {
	case wire.EventGranted:
		c.receiveGrant(c.takeRequest(event.ID), event)
	case wire.EventFailed:
		s.model.checkFailure(c.takeRequest(event.ID), event)
	case wire.EventQueued:
		queued := c.findRequest(event.ID)
		s.model.recordTicket(queued, event.Kind, event.Ticket)
		queued.position = wire.Replay{Ticket: event.Ticket, Kind: event.Kind}
		for kind, grant := range event.Grants {
			queued.position.Handles[kind] = grant.Handle
		}
	case wire.EventReleased, wire.EventDowngraded:
		if !slices.Contains(c.unconfirmed, event.Handle) {
			s.failf("%v got a confirmation for handle %d that it did not ask for", c, event.Handle)
		}
		c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(handle uint32) bool { return handle == event.Handle })
		for _, lock := range c.locks {
			lock.hasUnconfirmedValue = lock.hasUnconfirmedValue && lock.handle != event.Handle
		}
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
		if answered.converted.conversion = nil; answered.converted.mode == resource.NL {
			answered.converted.nullConversionStep = c.simulation.step
		}
	}
	c.simulation.model.removeRequest(answered)
	return answered
}

func (c *client) receiveGrant(granted *request, event *wire.Event) {
	if c.simulation.getLocalTime(c.node) >= c.node.leaseDeadline {
		c.simulation.failf("%v got a grant while its node is suspended", c)
	}
	if c.simulation.hasRestarts && granted.isLateralConversion() {
		c.joinedLocks = append(c.joinedLocks, granted.converted)
	}
	grants := event.Grants[:event.GrantCount]
	for kind, mode := range granted.modes {
		if mode == resource.NoMode {
			continue
		}
		lock := granted.converted
		if lock == nil {
			lock = &heldLock{
				client: c, key: granted.getKey(resource.Kind(kind)), handle: grants[0].Handle, flags: granted.flags,
				isFiller: strings.HasPrefix(granted.name, "/filler"), byteRange: granted.byteRange, owner: granted.owner,
			}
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
	for _, member := range s.nodes {
		fmt.Fprintf(&text, "\nnode %d: %+v", member.member.ID, member.engine.GetStatistics())
	}
	return text.String()
}
