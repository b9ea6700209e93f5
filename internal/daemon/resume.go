package daemon

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// replayReadLength gives an iteration of the loop over a thousand replays, for which it writes once to each peer.
const replayReadLength = 128 << 10

type resumptionPhase uint8

const (
	resumptionNone      resumptionPhase = iota
	resumptionRequested                 // RequestResume is unanswered.
	resumptionReplaying                 // EventResuming is sent.
	resumptionEnded                     // RequestEndReplay has arrived.
)

// resumption is a client's state from RequestResume to EventResumed.
type resumption struct {
	session *inheritedSession
	// proxy has the session's locks, or is nil if the client replays them to the engine.
	proxy *proxy
	// ticketCount is the number of replayed requests that wait for a holder.
	ticketCount int
	phase       resumptionPhase
}

// handleResumptionRequest takes RequestResume, RequestEndReplay and each request for the engine between them.
func (c *client) handleResumptionRequest(request *wire.Request) {
	switch state := &c.resumption; {
	case request.Type == wire.RequestResume && c.token != 0 && !c.needsSession:
		c.requestResumption(request.Token)
	case state.phase == resumptionReplaying && request.Type == wire.RequestEndReplay:
		if state.phase = resumptionEnded; state.proxy != nil {
			state.proxy.markReady()
		} else if c.connection != nil {
			c.connection.SetReadLength(eventloop.ClientOptions.ReadLength)
		}
	case state.phase == resumptionReplaying && request.Replay != nil && state.proxy != nil:
		state.proxy.handleClaim(request)
	case state.phase == resumptionReplaying && request.Replay != nil && state.session.isInventedLock(request):
		c.failRequest(request.ID, wire.StatusLost, errNotHeld)
	case c.isHeldReplay(request):
		c.submitHeldReplay(request)
	case state.phase == resumptionReplaying && request.Replay != nil:
		if request.Replay.Ticket != 0 {
			state.ticketCount++
		}
		c.handleOperation(request)
	default:
		c.closeWithError(fmt.Errorf("request type %d is out of order in a resumption", request.Type))
	}
}

// isHeldReplay reports whether request replays held locks to the engine. It is then neither deferred nor recorded.
func (c *client) isHeldReplay(request *wire.Request) bool {
	return request.Replay != nil && request.Replay.Ticket == 0 && request.Type == wire.RequestLock &&
		c.resumption.phase == resumptionReplaying && c.resumption.proxy == nil
}

func (c *client) submitHeldReplay(request *wire.Request) {
	if c.hasHungUp() {
		return
	}
	c.pending.heldReplayCount++
	c.daemon.scheduler.heldReplayCount++
	c.pending.maxAnswerLength = max(c.pending.maxAnswerLength, computeAnswerLength(request))
	c.daemon.scheduler.turn.startedCount++
	c.submitRequest(request)
}

// trackHeldReplayAnswer is trackAnswer for a request that is not in the table. If a client has used one ID for a held
// lock and for a waiter, their events are exchanged, and the counts still end at zero.
func (c *client) trackHeldReplayAnswer(event *wire.Event) {
	if event.Type == wire.EventQueued {
		return
	}
	if event.Type == wire.EventGranted {
		c.heldCount += int(event.GrantCount)
	}
	c.daemon.scheduler.idleTurnCount = 0
	c.daemon.scheduler.heldReplayCount--
	if c.pending.heldReplayCount--; c.pending.heldReplayCount == 0 {
		c.updateCharges()
	}
}

func (c *client) requestResumption(token uint64) {
	if c.startClaim(token) {
		return
	}
	sessions := c.daemon.replay.sessions
	index := slices.IndexFunc(sessions, func(session *inheritedSession) bool {
		return token != 0 && session.Token == token && session.client == nil && !session.hasExited &&
			max(session.Process.PID, 0) == c.pid
	})
	if index < 0 { // A client without locks asks as a precaution, so this is not logged.
		c.disconnect(errors.New("the previous daemon has left no session of this process with that token"))
		c.close()
		return
	}
	sessions[index].client, c.resumption = c, resumption{session: sessions[index], phase: resumptionRequested}
	c.requestSession()
}

// mayOpenSession makes new clients wait for the end of the replay, or for the next daemon.
func (c *client) mayOpenSession() bool {
	if c.resumption.proxy != nil {
		return c.resumption.proxy.isEstablished() && c.daemon.terminator.startTime == 0
	}
	return !c.daemon.replay.isActive() && !c.willReconnect() || c.resumption.phase == resumptionRequested
}

// acceptResumption is called when the client's session has been opened.
func (c *client) acceptResumption() {
	if c.resumption.phase != resumptionRequested {
		return
	}
	if c.process != c.resumption.session.Process {
		c.closeWithError(fmt.Errorf("the session belongs to an earlier process with the ID %d", c.pid))
		return
	}
	if c.resumption.phase = resumptionReplaying; c.connection != nil && c.resumption.proxy == nil {
		c.connection.SetReadLength(replayReadLength)
	}
	if c.mount != nil {
		c.mount.lacksHolders = c.mount.id != mountlink.IOSession
	}
	c.sendEvent(&wire.Event{Type: wire.EventResuming})
	c.sendLease()
}

// refuseSession fails whatever waits for the client's session.
func (c *client) refuseSession(status wire.Status, reason error) {
	if c.resumption.phase == resumptionRequested {
		c.closeWithError(reason)
		return
	}
	c.failDeferredRequests(status, reason)
}

// postponeClose reports whether the client's locks must outlast its connection for now. close is then called again.
func (c *client) postponeClose() bool {
	switch state := &c.resumption; {
	case state.proxy != nil:
		state.proxy.claim, state.proxy.renewalTime = nil, c.daemon.now
		*state = resumption{}
	case state.phase == resumptionRequested:
		state.session.client, *state = nil, resumption{}
	case state.phase == resumptionReplaying && !state.session.hasExited: // The process may still use them.
		return true
	}
	// A client that misses EventFatal would replay its released locks to the next daemon, if that found the token.
	if c.token != 0 && c.registration == registered && !c.hasPeerClosed && c.hasLockState() {
		c.registration = unregistering
		c.daemon.removeRecord(c.registrySlot, func() {
			c.daemon.post(func() { c.registration = unregistered; c.close() })
		})
	}
	return c.registration == unregistering
}

// PrepareClose implements eventloop.SocketHandler. It sends wire.CloseConfirmation once the client's record is removed.
func (c *client) PrepareClose(descriptor int) {
	if c.token == 0 || c.registration != registered || c.resumption.phase != resumptionNone || c.isUsedByMount() {
		return
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return // The client then tries to resume, which this daemon refuses.
	}
	c.registration = unregistered
	c.daemon.removeRecord(c.registrySlot, func() {
		confirmation := wire.Event{Type: wire.EventFatal, Payload: []byte(wire.CloseConfirmation)}
		_ = unix.Sendto(duplicate, confirmation.Append(nil), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil) // It may have exited.
		_ = unix.Close(duplicate)
	})
}

// hasLockState reports whether the client holds a lock, or awaits one or the confirmation of a release.
func (c *client) hasLockState() bool {
	return c.heldCount+c.releasingCount > 0 || c.hasSession && c.pending.countUnanswered() > 0
}

// expectsResumptions reports whether the daemon may become the successor of one whose clients still run.
func (d *Daemon) expectsResumptions() bool {
	replaceable := d.registry.ListReplaceableIncarnations()
	return d.isRestartable && slices.ContainsFunc(d.registry.ListInheritedSessions(), func(session registry.Session) bool {
		return slices.Contains(replaceable, session.Incarnation)
	})
}
