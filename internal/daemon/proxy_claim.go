package daemon

import (
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A proxy's owner resumes as any client does, but its replays are answered from the proxy's records. What it has released,
// weakened or canceled without the previous daemon's knowledge is then undone, and it takes over the proxy's engine session.

// maxUnknownBytes bounds proxyClaim.unknownRequests.
const maxUnknownBytes = 1 << 20

var errNotHeld = errors.New("the previous daemon did not hold the replayed lock")

// proxyClaim is the state of one connection of a proxy's owner, from RequestResume to EventResumed.
type proxyClaim struct {
	client *client
	// locks and isRequestClaimed are indexed as proxy.locks and proxy.requests. conversions has the locks that were
	// replayed with Replay.IsConverting, by their new handles.
	locks            map[uint32]claimedLock
	isRequestClaimed map[uint32]bool
	conversions      map[uint32]*proxyLock
	// grants answer the requests that an earlier daemon has granted.
	grants []wire.Event
	// unknownRequests holds the frames of those that have failed unnoticed, and begin anew.
	unknownRequests []byte
}

type claimedLock struct {
	// mode is NoMode if the lock's mode depends on a request.
	mode             resource.Mode
	mayHaveLostStore bool
}

// startClaim reports whether the client may claim the proxy with token.
func (c *client) startClaim(token uint64) bool {
	p := c.daemon.proxies[token]
	if p == nil || p.claim != nil || max(p.session.Process.PID, 0) != c.pid {
		return false
	}
	p.claim = &proxyClaim{
		client: c, locks: map[uint32]claimedLock{}, isRequestClaimed: map[uint32]bool{}, conversions: map[uint32]*proxyLock{},
	}
	c.resumption = resumption{session: p.session, proxy: p, phase: resumptionRequested}
	c.requestSession()
	return true
}

// exemptProxyOwner reports whether the newest client's process has a proxy for which no other connection is exempt.
func (d *Daemon) exemptProxyOwner(newest *client) bool {
	for _, p := range d.proxies {
		if max(p.session.Process.PID, 0) == newest.pid && p.claim == nil && (p.exemptClient == nil || p.exemptClient.isClosed ||
			p.exemptClient.resumption.proxy != nil || p.exemptClient.hasClaimedProxy) {
			p.exemptClient = newest
			return true
		}
	}
	return false
}

// handleClaim takes a replay of the owner.
func (p *proxy) handleClaim(request *wire.Request) {
	claim, known := p.claim, p.requests[request.ID]
	granted := wire.Event{Type: wire.EventGranted, ID: request.ID}
	switch converted := claim.conversions[request.Handle]; {
	case request.Replay.Ticket == 0 && p.claimLocks(request, &granted):
		claim.client.sendEvent(&granted)
	case request.Replay.Ticket == 0:
		claim.client.failRequest(request.ID, wire.StatusLost, errNotHeld)
	case known != nil:
		claim.isRequestClaimed[request.ID] = true
		for _, handle := range known.ownerHandles {
			claim.locks[handle] = claimedLock{mode: resource.NoMode}
		}
	case p.claimLocks(request, &granted):
		claim.grants = append(claim.grants, granted)
	case request.Type == wire.RequestConvert && converted != nil && request.Mode.IsValid() && converted.mode.Covers(request.Mode):
		delete(claim.conversions, request.Handle)
		granted.GrantCount, granted.Grants[0] = 1, converted.grant
		claim.grants = append(claim.grants, granted)
	case len(claim.unknownRequests) > maxUnknownBytes:
		claim.client.closeWithError(fmt.Errorf("the replayed requests that the previous daemon did not have exceed %d bytes", maxUnknownBytes))
	default:
		request.Replay = nil
		claim.unknownRequests = request.Append(claim.unknownRequests)
	}
}

// claimLocks reports whether the proxy holds all that a RequestLock asks for, and then adds the grants to granted.
func (p *proxy) claimLocks(request *wire.Request, granted *wire.Event) bool {
	replay := request.Replay
	var kinds []int
	for kind, mode := range request.Modes {
		if mode == resource.NoMode {
			continue
		}
		lock := p.locks[replay.Handles[kind]]
		if _, isClaimed := p.claim.locks[replay.Handles[kind]]; request.Type != wire.RequestLock || lock == nil || isClaimed ||
			lock.targetHash != hashTarget(request, kind) || !mode.IsValid() || !lock.mode.Covers(mode) {
			return false
		}
		kinds = append(kinds, kind)
	}
	for index, kind := range kinds {
		lock, claimed := p.locks[replay.Handles[kind]], claimedLock{mode: resource.NoMode}
		if replay.IsConverting {
			p.claim.conversions[lock.grant.Handle] = lock
		} else {
			claimed.mode = request.Modes[kind]
			claimed.mayHaveLostStore = replay.Ticket == 0 && !replay.AreValuesConfirmed && request.Range == nil
		}
		p.claim.locks[replay.Handles[kind]], granted.Grants[index] = claimed, lock.grant
	}
	granted.GrantCount = uint8(len(kinds))
	return len(kinds) > 0
}

// advanceClaim takes the next step once the masters have applied the previous one.
func (p *proxy) advanceClaim() {
	if owner := p.claim.client; owner.resumption.phase != resumptionEnded {
		owner.openSession()
		return
	}
	var frames []byte
	for id, request := range p.requests {
		if request.answer == nil && !p.claim.isRequestClaimed[id] {
			frames = (&wire.Request{Type: wire.RequestCancel, ID: id}).Append(frames)
		}
	}
	if len(frames) == 0 && p.unconfirmedCount == 0 { // A lock with a conversion cannot be weakened.
		frames = p.weakenLocks()
	}
	if len(frames) == 0 && p.unconfirmedCount == 0 {
		p.transferSession()
	} else {
		p.client.handleLocalInput(frames)
	}
}

// weakenLocks reduces the proxy's locks to the claimed ones, and returns the requests that do so at the masters.
func (p *proxy) weakenLocks() (frames []byte) {
	for handle, lock := range p.locks {
		request := wire.Request{Type: wire.RequestUnlock, Handle: lock.grant.Handle, Flags: wire.FlagAcknowledge}
		claimed, isClaimed := p.claim.locks[handle]
		if (!isClaimed || claimed.mayHaveLostStore) && lock.mode.CanWriteValue() && !lock.isUnseen {
			request.Flags |= wire.FlagInvalidate
		}
		switch {
		case !isClaimed:
			delete(p.locks, handle)
		case claimed.mode == resource.NoMode || claimed.mode == lock.mode && request.Flags&wire.FlagInvalidate == 0:
			continue
		default:
			request.Type, request.Mode, lock.mode = wire.RequestDowngrade, claimed.mode, claimed.mode
			p.claim.locks[handle] = claimedLock{mode: claimed.mode}
		}
		p.unconfirmedCount++
		frames = request.Append(frames)
	}
	return frames
}

// transferSession gives the owner the proxy's engine session, and the events that it has missed.
func (p *proxy) transferSession() {
	d, claim, previous, c := p.daemon, p.claim, p.client, p.claim.client
	p.claim, c.resumption, c.hasClaimedProxy = nil, resumption{phase: resumptionEnded}, true
	c.takeEngineSession(previous)
	previous.registration = unregistered
	previous.close()
	// A successor that found the proxy's record would wait for its replay in vain, and then evict the owner.
	d.removeRecord(previous.registrySlot, func() { d.post(claim.confirmResumption) })

	for id := range claim.isRequestClaimed {
		for _, event := range []*wire.Event{p.requests[id].queued, p.requests[id].answer} {
			if event != nil {
				c.sendEvent(event)
			}
		}
	}
	for index := range claim.grants {
		c.sendEvent(&claim.grants[index])
	}
}

// takeEngineSession leaves previous without locks.
func (c *client) takeEngineSession(previous *client) {
	c.hasSession, c.session, c.daemon.sessions[previous.session] = true, previous.session, c
	c.heldCount, c.pending, c.inFlight, c.notifications = previous.heldCount, previous.pending, previous.inFlight, previous.notifications
	c.labels = previous.labels
	previous.hasSession, previous.heldCount = false, 0
}

// confirmResumption follows transferSession, once the registry has only the owner's new session.
func (claim *proxyClaim) confirmResumption() {
	c, d := claim.client, claim.client.daemon
	if c.resumption = (resumption{}); c.isDisconnected {
		return
	}
	d.logger.Info("a client has resumed the locks that were kept for it", "pid", c.pid, "lock_count", c.heldCount)
	c.sendEvent(&wire.Event{Type: wire.EventResumed})
	c.beginTurn()
	for frames := claim.unknownRequests; len(frames) > 0 && !c.isDisconnected; frames = frames[d.requestLengths[0]:] {
		requests, _ := d.decodeRequests(frames, 1) // handleClaim has encoded it.
		c.handleRequest(&requests[0])
	}
	c.endTurn()
	c.HandleWritable()
}
