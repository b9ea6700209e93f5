package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// client is one connection, or one LocalSession. It gets an engine session with
// its first lock request; see session.go.
type client struct {
	daemon *Daemon
	// connection is nil for a LocalSession, whose events go to receiver.
	connection *eventloop.Connection
	receiver   LocalReceiver
	pid        int32
	peer       registry.Peer
	userID     uint32
	isOperator bool
	// acceptedInode is that of the daemon's end of the connection.
	acceptedInode uint32
	// hasReservation says that the connection is one of connectionReservations.
	hasReservation bool
	// mount is nil unless the client belongs to a mount.
	mount *mountSession
	// proxy is nil unless the client is one, and then also its receiver.
	proxy *proxy
	// supervisorWatch is nil unless the client is the supervisor of `loftlock run`.
	supervisorWatch *supervisorWatch

	version    uint16
	pathLocks  pathLockHistory
	hasHello   bool
	isWatching bool
	watchStart wire.WatchStart
	// hasRequestedFence says that the client takes a member's removal for the release of its locks.
	hasRequestedFence bool
	// isDisconnected says that no more is read or sent. The session may outlive that.
	isDisconnected  bool
	isOutputClosed  bool
	hasPeerClosed   bool
	isClosed        bool
	hasClaimedProxy bool
	// unreadLeaseCount counts up to stalledLeaseCount.
	unreadLeaseCount uint8
	adminCallCount   int
	// adminWaitDeadline is zero unless the last admin request lacked memory.
	adminWaitDeadline time.Duration

	registration registration
	process      registry.Process
	command      string
	// displayProcess and displayUserID are those of getDisplayPID.
	displayProcess registry.Process
	displayUserID  uint32
	labels         labelTable
	// reportedUntil is the arrival time below which the long waits are logged.
	reportedUntil time.Duration
	ancestors     []int32
	registrySlot  int
	socket        registry.Socket
	idleFlag      registry.IdleFlag
	// mayBeIdle says that the client is in idleClients.
	mayBeIdle bool
	// token is zero if the session ends with this daemon.
	token      uint64
	resumption resumption

	pending  pendingRequests
	deferred frameQueue
	// localInput holds the requests of a LocalSession that are not handled yet.
	localInput []byte
	clientSchedule
	charges clientCharges

	// needsSession is set by the first lock request.
	needsSession bool
	hasSession   bool
	session      engine.SessionID
	// heldCount is the number of locks that the client may consider its own.
	heldCount int
	// releasingCount is the number of releases whose EventReleased the client awaits.
	releasingCount int

	// needsLease and notifications hold events until the socket has room.
	needsLease    bool
	notifications map[uint32]notification
}

func (c *client) handleRequest(request *wire.Request) {
	switch {
	case request.Type == wire.RequestHello || !c.hasHello:
		c.handleHello(request)
	case len(request.Labels) > 0 && wire.Labels(request.Labels).Check() != nil:
		c.failRequest(request.ID, wire.StatusInvalid, wire.Labels(request.Labels).Check())
	case request.Type == wire.RequestAdmin:
		c.handleAdminRequest(request)
	case request.Type == wire.RequestRings:
		c.handleRingRequest()
	case c.resumption.phase != resumptionNone || request.Type == wire.RequestResume || request.Type == wire.RequestEndReplay:
		c.handleResumptionRequest(request)
	case c.isOutdatedPathLock(request):
		c.failRequest(request.ID, wire.StatusInvalid, errOutdatedPathLock)
	case request.Type == wire.RequestLock && c.daemon.drain.isDraining && c.isRefusedByDrain():
		c.refuseLockForDrain(request.ID)
	case request.Type == wire.RequestLock && c.daemon.terminator.startTime != 0 && c.token == 0 && c.heldCount == 0 && c.mount == nil:
		c.failRequest(request.ID, wire.StatusUnavailable, errStopping)
	default:
		c.handleOperation(request)
	}
}

func (c *client) handleHello(request *wire.Request) {
	version := min(request.MaxVersion, wire.MaxClientVersion)
	switch {
	case c.hasHello || request.Type != wire.RequestHello:
		c.closeWithError(errors.New("expected exactly one hello, as the first frame"))
	case version < max(request.MinVersion, wire.MinClientVersion):
		c.closeWithError(fmt.Errorf("the client speaks protocol versions %d to %d, and the daemon %d to %d",
			request.MinVersion, request.MaxVersion, wire.MinClientVersion, wire.MaxClientVersion))
	case version == wire.RetiredClientVersion:
		c.closeWithError(errors.New("clients of release 23c630f (protocol version 3) are refused, because they miss other clients' " +
			"locks on hard links: rebuild the program with this release, or update the Python package"))
	default:
		c.hasHello, c.version = true, version
		if version >= wire.ReplayVersion && c.connection != nil && c.daemon.isRestartable {
			c.token = c.daemon.registry.NewToken()
		}
		c.sendEvent(&wire.Event{
			Type: wire.EventWelcome, Version: version, Node: c.daemon.getNode(), LeaseDeadline: int64(c.daemon.leaseDeadline),
			IsFencedByLease: c.daemon.config.Fence.Method == fence.MethodLease,
			Clock:           boottime.TakeSample(), Token: c.token, RetryMilliseconds: uint32(c.daemon.config.FailureTimeout.Milliseconds()),
		})
	}
}

func (c *client) trackRequest(request *wire.Request) {
	if c.mount != nil {
		c.mount.trackRequest(request)
	}
	if request.Type == wire.RequestLock {
		c.labels.addRequest(request.ID, request.Labels)
	}
	if request.Type == wire.RequestUnlock {
		c.labels.removeLock(request.Handle)
		c.heldCount--
		if request.Flags&wire.FlagAcknowledge != 0 {
			c.releasingCount++
		}
		c.dropNotification(request.Handle)
	}
}

// deliverEvent takes an event of the engine.
func (c *client) deliverEvent(event *wire.Event) {
	if c.mount != nil {
		c.mount.trackEvent(event)
	}
	c.labels.applyAnswer(event)
	if event.Type == wire.EventReleased {
		c.releasingCount--
	}
	if c.resumption.session != nil && event.Type == wire.EventFailed && event.Status == wire.StatusMemoryLimit {
		c.resumption.session.refusalTime = c.daemon.now
	}
	if c.trackAnswer(event) {
		if event.Type == wire.EventQueued {
			event.Version = c.version
		}
		c.sendEvent(event)
	}
	c.noteLockStateEnd()
	if c.connection != nil && c.connection.IsBlocked() {
		c.compactRequests() // No further burst is read from it.
	}
}

// sendLease sends at once, so that one buffer serves all clients in turn.
func (c *client) sendLease() {
	if !c.hasHello {
		return
	}
	c.sendEvent(&wire.Event{Type: wire.EventLease, LeaseDeadline: int64(c.daemon.leaseDeadline)})
	if c.connection != nil {
		c.connection.Flush()
	}
}

func (c *client) failRequest(id uint32, status wire.Status, reason error) {
	c.sendEvent(&wire.Event{Type: wire.EventFailed, ID: id, Status: status, Payload: []byte(reason.Error())})
}

// disconnect sends reason, if there is one, and closes the socket. The client's
// locks and its registry record stay.
func (c *client) disconnect(reason error) {
	if reason != nil {
		c.sendEvent(&wire.Event{Type: wire.EventFatal, Payload: []byte(reason.Error())})
	}
	if c.discardSavedLocks(); c.proxy != nil {
		c.proxy.refuseClaims(reason)
	}
	if !c.isDisconnected && c.mount != nil && c.mount.isLinkClosed { // The peer's close is no longer reported.
		c.daemon.post(c.mount.checkEnd)
	}
	c.isDisconnected = true
	c.deferred, c.notifications = frameQueue{}, nil
	c.updateCharges()
	if c.connection != nil {
		c.connection.Close()
	}
}

func (c *client) closeWithError(reason error) {
	c.daemon.logger.Warn("closing a client's connection", "pid", c.pid, "command", c.command, "error", reason)
	c.disconnect(reason)
	c.close()
}

// close releases the client's locks. It must not run during an engine call.
func (c *client) close() {
	if c.isClosed {
		return
	}
	// A mount stops, and releaseUnclaimedLocks then closes the client.
	if c.isUsedByMount() || c.postponeClose() || c.awaitsOrphans() {
		c.disconnect(nil)
		return
	}
	d := c.daemon
	c.isClosed = true
	c.disconnect(nil)
	d.scheduler.heldReplayCount -= c.pending.heldReplayCount
	c.pending, c.labels = pendingRequests{}, labelTable{}
	c.updateCharges()
	delete(d.clients, c)
	d.numberGate.removeClient(c)
	if c.hasReservation {
		d.replay.reservations.addCount(c.pid, 1)
	}
	if c.mount != nil {
		delete(c.mount.sessions, c.mount.id)
	}
	if c.hasSession {
		d.sessions[c.session] = nil
		d.engine.CloseSession(c.session)
	}
	c.unregister()
}

func (d *Daemon) closeFailedClients() {
	for len(d.failedClients) > 0 {
		failed := d.failedClients[0]
		d.failedClients = slices.Delete(d.failedClients, 0, 1)
		failed.close()
	}
}

// disconnectClients runs when the daemon stops. Records stay for the fence.
func (d *Daemon) disconnectClients() {
	cause := context.Cause(d.ctx)
	d.expectsRestart = d.expectsRestart && errors.Is(cause, ErrStopped)
	for client := range d.clients {
		client.disconnectForStop(cause)
		if d.isRestartable && client.registration == registered && !client.willReconnect() && !d.leavesLocks {
			client.revokeSession()
		}
	}
}

// engineOutput is the Daemon as an engine.Output.
type engineOutput Daemon

func (o *engineOutput) DeliverEvent(session engine.SessionID, event *wire.Event) {
	// A node that is leaving must not create a holder from a grant that was in transit.
	if client := o.sessions[session]; client != nil && !o.drain.isLeaving {
		client.deliverEvent(event)
	}
}

func (o *engineOutput) CloseSession(session engine.SessionID, reason error) {
	if client := o.sessions[session]; client != nil {
		o.logger.Warn("closing a client's connection", "pid", client.pid, "command", client.command, "error", reason)
		client.disconnect(reason)
		o.failedClients = append(o.failedClients, client)
	}
}
