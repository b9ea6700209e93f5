package daemon

import (
	"bytes"
	"fmt"
	"slices"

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
)

const (
	// deferredRequestBytes is the memory of a deferred request without its name.
	deferredRequestBytes = 192
	// maxDeferredLength is the memory of deferred requests above which a socket is not read.
	maxDeferredLength = 64 << 10
	// sessionRetryMilliseconds is the retry hint when the engine has no memory for a session.
	sessionRetryMilliseconds = 100
)

func (c *client) deferRequest(request *wire.Request) {
	switch request.Type {
	case wire.RequestLock:
		deferred := *request
		deferred.Lockspace, deferred.Name = bytes.Clone(request.Lockspace), bytes.Clone(request.Name)
		c.deferredRequests = append(c.deferredRequests, deferred)
		c.addDeferredLength(getDeferredLength(request))
		c.openSession()
	case wire.RequestCancel:
		index := slices.IndexFunc(c.deferredRequests, func(deferred wire.Request) bool { return deferred.ID == request.ID })
		if index >= 0 {
			c.addDeferredLength(-getDeferredLength(&c.deferredRequests[index]))
			c.deferredRequests = slices.Delete(c.deferredRequests, index, index+1)
			c.sendEvent(&wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusCanceled})
		}
	default:
		c.closeWithError(fmt.Errorf("handle %d names no lock of this connection", request.Handle))
	}
}

func getDeferredLength(request *wire.Request) int {
	return deferredRequestBytes + len(request.Lockspace) + len(request.Name)
}

func (c *client) addDeferredLength(length int) {
	c.deferredLength += length
	c.daemon.deferredBytes += int64(length)
	if c.connection != nil {
		c.updatePause()
	}
}

func (c *client) takeDeferredRequests() []wire.Request {
	requests := c.deferredRequests
	c.deferredRequests = nil
	c.addDeferredLength(-c.deferredLength)
	return requests
}

// failDeferredRequests answers each deferred request with status.
func (c *client) failDeferredRequests(status wire.Status, reason error) {
	failure := wire.Event{Type: wire.EventFailed, Status: status, Payload: []byte(reason.Error())}
	if status == wire.StatusMemoryLimit {
		failure.RetryMilliseconds = sessionRetryMilliseconds
	}
	for _, request := range c.takeDeferredRequests() {
		failure.ID = request.ID
		c.sendEvent(&failure)
	}
}

// openSession takes the next step toward a session, if a request waits for one.
func (c *client) openSession() {
	d := c.daemon
	if len(c.deferredRequests) == 0 || !d.isReady || c.registration == registering {
		return
	}
	if c.registration == unregistered {
		c.registration = registering
		d.goroutines.Go(c.addRecord)
		return
	}
	session, err := d.engine.OpenSession(c.getDisplayPID(), c.command)
	if err != nil {
		c.failDeferredRequests(wire.StatusMemoryLimit, err)
		return
	}
	for len(d.sessions) <= int(session) {
		d.sessions = append(d.sessions, nil)
	}
	c.hasSession, c.session, d.sessions[session] = true, session, c
	requests := c.takeDeferredRequests()
	for index := 0; index < len(requests) && !c.isDisconnected; index++ {
		c.handleRequest(&requests[index])
	}
}

// addRecord runs outside the loop.
func (c *client) addRecord() {
	d := c.daemon
	process, command := registry.IdentifyProcess(c.pid)
	if displayPID := c.getDisplayPID(); displayPID != c.pid {
		_, command = registry.IdentifyProcess(displayPID)
	}
	d.registryMutex.Lock()
	slot, err := d.registry.Add(process)
	d.registryMutex.Unlock()
	isNeeded := false
	_ = d.runInline(func() { // a stopped daemon grants this client nothing
		if isNeeded = !c.isClosed; !isNeeded {
			return
		}
		if err != nil {
			d.logger.Error("cannot record a client for fencing", "pid", c.pid, "error", err)
			c.registration = unregistered
			c.failDeferredRequests(wire.StatusUnavailable, fmt.Errorf("record the client for fencing: %w", err))
			return
		}
		c.registration, c.process, c.command, c.registrySlot = registered, process, command, slot
		c.openSession()
	})
	if !isNeeded && err == nil {
		d.removeRecord(slot)
	}
}

func (d *Daemon) removeRecord(slot int) {
	d.goroutines.Go(func() {
		d.registryMutex.Lock()
		defer d.registryMutex.Unlock()
		if err := d.registry.Remove(slot); err != nil {
			d.logger.Warn("cannot remove a client's record", "error", err)
		}
	})
}
