package daemon

import (
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A proxy replays the saved locks (save.go) of a client that does not, for example because it is stopped. It is a client
// without a connection, which keeps those locks and requests until their owner claims them (proxy_claim.go) or exits.

const (
	proxyPollInterval = 100 * time.Millisecond
	// proxyWindowCount bounds a proxy's unanswered replays of held locks.
	proxyWindowCount = 256
	// A process that has closed its old socket has failure_timeout divided by exitTimeoutDivisor to exit.
	exitTimeoutDivisor = 3
)

// proxyState is a part of loopState.
type proxyState struct {
	// proxies is indexed by proxy.token.
	proxies map[uint64]*proxy
	// readyProxies are advanced after the engine's call has returned.
	readyProxies       []*proxy
	hasProxySupervisor bool
	needsSave          bool
	mayHaveLeaseFile   bool
}

type proxy struct {
	daemon *Daemon
	// token is the one that the owner knows.
	token   uint64
	session *inheritedSession
	// client is nil until the proxy has started, and saved from then on.
	client *client
	saved  *registry.SavedSession
	// origins is nil unless the locks are those of an ended mount (proxy_origin.go).
	origins *proxyOrigins
	// locks is indexed by the owner's handles, and requests by its IDs.
	locks    map[uint32]*proxyLock
	requests map[uint32]*proxyRequest
	// unsent and refused hold the owner's handles of the locks that are to be replayed now, and after the next poll.
	unsent, refused []uint32
	hasAdoptedLocks bool
	// unconfirmedCount is the number of releases and downgrades that the masters have yet to apply.
	unconfirmedCount int
	isReady          bool
	claim            *proxyClaim
	// exemptClient is the owner's connection that has been accepted beyond the limits, or nil.
	exemptClient *client
	// renewalTime is not before the last lease that the owner can have got, unless it has a claim.
	renewalTime time.Duration
	// abandonTime is when the owner was first seen without its old socket or a claim, or zero.
	abandonTime time.Duration
}

type proxyLock struct {
	// replay is the body of the frame, until the lock is adopted.
	replay     []byte
	grant      wire.Grant
	targetHash uint64
	mode       resource.Mode
	// isUnseen says that the owner has never had the lock in a mode that can store a value block.
	isUnseen bool
}

// proxyRequest is a request with a ticket.
type proxyRequest struct {
	replay *wire.Request
	// ownerHandles is Replay.Handles as the owner knows them.
	ownerHandles [resource.KindCount]uint32
	// queued is the last EventQueued. Both are nil until they arrive.
	queued, answer *wire.Event
}

var targetHashSeed = maphash.MakeSeed()

// hashTarget identifies the resource and the range of one kind of a RequestLock.
func hashTarget(request *wire.Request, kind int) uint64 {
	target := wire.Request{Type: wire.RequestLock, ID: uint32(kind), Name: request.Name, Range: request.Range}
	if string(request.Lockspace) != resource.DefaultLockspace {
		target.Lockspace = request.Lockspace
	}
	return maphash.Bytes(targetHashSeed, target.Append(nil))
}

// addProxy takes the saved locks of session. Its owner can resume only by a claim from then on.
func (d *Daemon) addProxy(session *inheritedSession) {
	saved := session.saved
	p := &proxy{daemon: d, token: saved.ClientToken, session: session, saved: saved, origins: newProxyOrigins(saved.OriginLockspace, saved.Origins)}
	session.proxy, session.saved = p, nil
	d.insertProxy(p)
}

func (d *Daemon) insertProxy(p *proxy) {
	if d.proxies == nil {
		d.proxies = map[uint64]*proxy{}
	}
	d.proxies[p.token] = p
}

func (p *proxy) startReplay() {
	d, session := p.daemon, p.session
	d.logger.Warn("keeping the locks of a client that does not replay them", "pid", session.Process.PID)
	c := &client{
		daemon: d, receiver: p, proxy: p, pid: max(session.Process.PID, 0), socket: session.Socket, hasHello: true,
		userID:  readProcessOwner(session.Process.PID),
		version: wire.MaxClientVersion, token: d.registry.NewToken(), resumption: resumption{session: session, phase: resumptionRequested},
	}
	p.client, session.client, session.progressTime, d.replay.progressTime = c, c, d.now, d.now
	d.clients[c], p.renewalTime = struct{}{}, d.replay.startTime
	if err := p.decodeReplays(); err != nil {
		c.closeWithError(err)
		return
	}
	if p.origins != nil {
		d.goroutines.Go(p.watchOrigins)
	}
	if c.requestSession(); !d.hasProxySupervisor {
		d.hasProxySupervisor = true
		d.goroutines.Go(d.superviseProxies)
	}
}

func (p *proxy) decodeReplays() error {
	saved := p.saved
	p.saved, p.locks, p.requests = nil, map[uint32]*proxyLock{}, map[uint32]*proxyRequest{}
	for frames := saved.Replays; len(frames) > 0; {
		body, rest, err := wire.SplitFrame(frames, wire.MaxRequestFrameLength)
		request := new(wire.Request)
		if frames = rest; err != nil || request.Decode(body) != nil || request.Replay == nil {
			return errors.New("the saved locks are malformed")
		}
		handles := request.Replay.Handles
		for kind := 0; kind < len(handles) && saved.ClientToken != saved.Token; kind++ {
			handles[kind] = saved.ClientHandles[handles[kind]]
		}
		if request.Replay.Ticket != 0 {
			p.requests[request.ID] = &proxyRequest{replay: request, ownerHandles: handles}
			continue
		}
		for kind, mode := range request.Modes { // There is one.
			if mode != resource.NoMode {
				p.locks[handles[kind]] = &proxyLock{replay: body, targetHash: hashTarget(request, kind), mode: mode}
				p.unsent = append(p.unsent, handles[kind])
			}
		}
	}
	return nil
}

// mapClientHandles returns registry.SavedSession.ClientHandles.
func (p *proxy) mapClientHandles() map[uint32]uint32 {
	handles := make(map[uint32]uint32, len(p.locks))
	for ownerHandle, lock := range p.locks {
		handles[lock.grant.Handle] = ownerHandle
	}
	for _, request := range p.requests {
		for kind := 0; kind < resource.KindCount && request.queued != nil && request.answer == nil; kind++ {
			handles[request.queued.Grants[kind].Handle] = request.ownerHandles[kind]
		}
	}
	return handles
}

// isEstablished reports whether the node's replay has ended, and the proxy still serves its owner.
func (p *proxy) isEstablished() bool {
	return p.client != nil && !p.client.isDisconnected && p.client.resumption.phase == resumptionNone
}

func (p *proxy) markReady() {
	if !p.isReady {
		p.isReady, p.daemon.readyProxies = true, append(p.daemon.readyProxies, p)
	}
}

// advanceProxies must not run during an engine call.
func (d *Daemon) advanceProxies() {
	ready := d.readyProxies
	d.readyProxies = nil
	for _, p := range ready {
		switch p.isReady = false; {
		case p.client == nil || p.client.isDisconnected:
		case p.client.resumption.phase == resumptionReplaying:
			p.sendReplays()
		case p.claim != nil && p.isEstablished():
			p.advanceClaim()
		}
	}
}

func (p *proxy) sendReplays() {
	var frames []byte
	count := min(len(p.unsent), max(proxyWindowCount-p.client.pending.countUnanswered(), 0))
	for _, handle := range p.unsent[:count] {
		var request wire.Request
		_ = request.Decode(p.locks[handle].replay) // decodeReplays has checked it.
		request.ID = handle
		frames = request.Append(frames)
	}
	if p.unsent = p.unsent[count:]; count+len(p.refused)+p.client.pending.countUnanswered() == 0 {
		p.hasAdoptedLocks = true
		for _, request := range p.requests {
			if lock := p.findConvertedLock(request); lock != nil {
				request.replay.Handle = lock.grant.Handle
			}
			frames = request.replay.Append(frames)
		}
		frames = (&wire.Request{Type: wire.RequestEndReplay}).Append(frames)
	}
	p.client.handleLocalInput(frames)
}

func (p *proxy) findConvertedLock(request *proxyRequest) *proxyLock {
	if request.replay.Type != wire.RequestConvert {
		return nil
	}
	return p.locks[request.ownerHandles[request.replay.Replay.Kind]]
}

// BeginSubmit implements LocalReceiver.
func (*proxy) BeginSubmit() {}

// EndSubmit implements LocalReceiver.
func (*proxy) EndSubmit() {}

// DeliverEvent implements LocalReceiver.
func (p *proxy) DeliverEvent(event *wire.Event) {
	switch event.Type {
	case wire.EventGranted, wire.EventFailed, wire.EventQueued:
		if p.hasAdoptedLocks {
			p.recordEvent(p.requests[event.ID], event)
		} else if lock := p.locks[event.ID]; event.Type == wire.EventGranted {
			lock.replay, lock.grant = nil, copyEvent(event).Grants[0]
		} else { // A lasting failure ends with the owner's eviction.
			p.refused = append(p.refused, event.ID)
		}
	case wire.EventReleased, wire.EventDowngraded:
		p.unconfirmedCount--
	case wire.EventResuming, wire.EventResumed:
	default:
		p.client.deferEvent(event)
		return
	}
	p.markReady()
}

// copyEvent also copies the values and the payload.
func copyEvent(event *wire.Event) *wire.Event {
	copied := new(wire.Event)
	_ = copied.Decode(event.Append(nil)[wire.FrameHeaderLength:]) // The frame is well-formed.
	return copied
}

// recordEvent keeps the ticket or the answer of request for the owner.
func (p *proxy) recordEvent(request *proxyRequest, event *wire.Event) {
	kept := copyEvent(event)
	if event.Type == wire.EventQueued {
		request.queued = kept
		return
	}
	if request.answer = kept; event.Type == wire.EventFailed {
		return
	}
	replay, grants := request.replay, kept.Grants[:]
	if lock := p.findConvertedLock(request); lock != nil {
		lock.isUnseen = !lock.mode.CanWriteValue()
		if lock.mode, lock.grant = lock.mode.Join(replay.Mode), grants[0]; replay.Flags&wire.FlagAcknowledge == 0 {
			lock.mode = replay.Mode
		}
		return
	}
	for kind, mode := range replay.Modes {
		if mode != resource.NoMode {
			p.locks[request.ownerHandles[kind]] = &proxyLock{
				grant: grants[0], targetHash: hashTarget(replay, kind), mode: mode, isUnseen: true,
			}
			grants = grants[1:]
		}
	}
}

// refuseClaims ends the proxy's service. Its owner tries the next daemon if reason is nil.
func (p *proxy) refuseClaims(reason error) {
	delete(p.daemon.proxies, p.token)
	if p.claim != nil { // The caller may be in an engine call.
		p.claim.client.disconnect(reason)
		p.daemon.failedClients, p.claim = append(p.daemon.failedClients, p.claim.client), nil
	}
}

// superviseProxies runs outside the loop while there is a proxy.
func (d *Daemon) superviseProxies() {
	// isOwnerRunning has the proxies whose owner's old socket is closed.
	isOwnerRunning := map[*proxy]bool{}
	for {
		var proxies []*proxy
		err := d.runInline(func() {
			proxies = slices.Collect(maps.Values(d.proxies))
			d.hasProxySupervisor = len(proxies) > 0
			for _, p := range proxies {
				if len(p.refused) > 0 {
					p.unsent, p.refused = append(p.unsent, p.refused...), nil
					p.markReady()
				}
			}
			d.endAbandonedProxies(isOwnerRunning)
		})
		if err != nil || len(proxies) == 0 {
			return
		}
		time.Sleep(proxyPollInterval)
		clear(isOwnerRunning)
		for _, p := range proxies {
			if d.ctx.Err() != nil {
				return
			}
			if time.Sleep(time.Millisecond); p.origins == nil && !p.session.Socket.IsOpen() { // The kernel searches all sockets.
				isOwnerRunning[p] = p.session.Process.IsRunning()
			}
		}
	}
}

// endAbandonedProxies evicts an owner that runs on after it has given up: it may not have noticed the loss.
func (d *Daemon) endAbandonedProxies(isOwnerRunning map[*proxy]bool) {
	var overdue []*inheritedSession
	for p, isRunning := range isOwnerRunning {
		switch {
		case !p.isEstablished() || p.claim != nil:
			p.abandonTime = 0
		case !isRunning:
			p.client.HandleClose(nil)
		case p.abandonTime == 0:
			p.abandonTime = d.now
		case d.now-p.abandonTime >= d.config.FailureTimeout/exitTimeoutDivisor:
			overdue = append(overdue, p.session)
		}
	}
	if len(overdue) > 0 {
		d.startEviction(overdue)
	}
}
