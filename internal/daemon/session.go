package daemon

import (
	"fmt"
	"slices"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A client's lock requests are deferred until its process is in the registry,
// where a fence finds it, and the node is ready. The registry is written outside
// the loop, so that a stalled disk delays only new clients.

type registration uint8

const (
	unregistered registration = iota
	registering
	registered
	unregistering // The client is closed once its record is removed.
)

// sessionRetryMilliseconds is the retry hint when the engine has no memory for a session.
const sessionRetryMilliseconds = 100

// registryQueue holds the work of the one goroutine that writes the registry.
// Its length is bounded by the number of connections, even if the disk stalls.
type registryQueue struct {
	mutex        sync.Mutex
	addedClients []*client
	removals     []func() error
	hasWriter    bool
	// sockets belongs to the writer.
	sockets registry.SocketFinder
}

func (c *client) requestSession() {
	c.needsSession = true
	c.openSession()
}

// openSession takes the next step toward a session, if a request waits for one.
func (c *client) openSession() {
	d := c.daemon
	if c.hasSession || !c.needsSession || !d.isReady || c.registration == registering || !c.mayOpenSession() {
		return
	}
	if c.registration == unregistered {
		c.register()
		return
	}
	if c.resumption.proxy != nil {
		c.acceptResumption()
		return
	}
	if d.fencing.refusal != nil && c.resumption.phase == resumptionNone {
		c.refuseSession(wire.StatusUnavailable, d.fencing.refusal)
		return
	}
	session, err := d.engine.OpenSession(c.getDisplayPID(), c.command)
	if err != nil {
		c.refuseSession(wire.StatusMemoryLimit, err)
		return
	}
	for len(d.sessions) <= int(session) {
		d.sessions = append(d.sessions, nil)
	}
	c.hasSession, c.session, d.sessions[session] = true, session, c
	if c.mount == nil { // A mount needs its cache for the running jobs, and is stopped after them.
		d.engine.AllowDrainReclaim(session)
	}
	d.scheduler.idleTurnCount = 0
	c.requestTurn()
	c.acceptResumption()
	c.noteLockStateEnd()
}

// register requests a record for the client.
func (c *client) register() {
	c.registration = registering
	c.daemon.updateRegistryQueue(func(queue *registryQueue) { queue.addedClients = append(queue.addedClients, c) })
}

// addRecord runs outside the loop. pendingCount further clients wait for it.
func (c *client) addRecord(pendingCount int) {
	d := c.daemon
	process, command := c.peer.Identify(c.pid)
	displayProcess, displayUserID := process, c.userID
	if displayPID := c.getDisplayPID(); displayPID != c.pid {
		displayProcess, command = registry.IdentifyProcess(displayPID)
		displayUserID = readProcessOwner(displayPID)
	}
	ancestors := listAncestors(c.pid)
	record := registry.Session{Process: process, Socket: c.socket, Token: c.token, IsMount: c.mount != nil}
	if !record.IsMount && c.acceptedInode != 0 {
		record.Socket = d.registryQueue.sockets.FindPeer(c.acceptedInode, c.pid, pendingCount)
	}
	slot, err := d.registry.AddSession(record)
	var idleFlag registry.IdleFlag
	if err == nil && !record.IsMount && c.token != 0 {
		idleFlag = d.registry.CreateIdleFlag(slot, c.token)
	}
	isNeeded := false
	_ = d.runInline(func() { // a stopped daemon grants this client nothing
		if isNeeded = !c.isClosed; !isNeeded {
			return
		}
		if err != nil {
			d.logger.Error("cannot record a client for fencing", "pid", c.pid, "error", err)
			c.registration = unregistered
			c.refuseSession(wire.StatusUnavailable, fmt.Errorf("record the client for fencing: %w", err))
			return
		}
		c.registration, c.process, c.command, c.registrySlot = registered, process, command, slot
		c.socket, c.idleFlag, c.displayProcess, c.displayUserID = record.Socket, idleFlag, displayProcess, displayUserID
		c.watchSupervisor()
		if c.ancestors = ancestors; c.isRefusedByDrain() {
			c.refuseDeferredForDrain()
		}
		c.openSession()
	})
	if !isNeeded && err == nil {
		d.removeRecord(slot, func() {})
	}
}

// unregister removes the client's record, or withdraws the request for one.
func (c *client) unregister() {
	switch c.registration {
	case registered:
		c.daemon.removeRecord(c.registrySlot, func() {})
	case registering:
		c.daemon.updateRegistryQueue(func(queue *registryQueue) {
			queue.addedClients = slices.DeleteFunc(queue.addedClients, func(added *client) bool { return added == c })
		})
	}
}

// removeRecord calls onRemoved outside the loop.
func (d *Daemon) removeRecord(slot int, onRemoved func()) {
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error {
			defer onRemoved()
			return d.registry.Remove(slot)
		})
	})
}

func (d *Daemon) updateRegistryQueue(update func(queue *registryQueue)) {
	queue := &d.registryQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	update(queue)
	if !queue.hasWriter {
		queue.hasWriter = true
		d.goroutines.Go(d.writeRegistry)
	}
}

// takeWork ends the writer's turn if it returns nothing.
func (q *registryQueue) takeWork() (added *client, pendingCount int, removals []func() error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	removals, q.removals = q.removals, nil
	if len(q.addedClients) > 0 {
		added = q.addedClients[0]
		q.addedClients = slices.Delete(q.addedClients, 0, 1)
	}
	q.hasWriter = added != nil || removals != nil
	return added, len(q.addedClients), removals
}

func (d *Daemon) writeRegistry() {
	for {
		added, pendingCount, removals := d.registryQueue.takeWork()
		if added == nil && removals == nil {
			return
		}
		for _, remove := range removals {
			if err := remove(); err != nil {
				d.logger.Warn("cannot remove a client's record", "error", err)
			}
		}
		if added != nil {
			added.addRecord(pendingCount)
		}
	}
}
