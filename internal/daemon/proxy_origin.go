package daemon

import (
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// No process replays the locks that an ended mount has held on behalf of path locks, their origins. So their session passes
// to a proxy (proxy.go), which is saved at once and releases each lock after its origin. Its record names the origins'
// process and no socket. A successor that cannot replay it evicts that process (eviction.go).

// proxyOrigins is the state of such a proxy. Only its watchOrigins changes it, with Daemon.mutex held.
type proxyOrigins struct {
	lockspace string
	// byHandle is indexed as proxy.locks.
	byHandle  map[uint32]*mountlink.Origin
	byteCount int64
}

// newProxyOrigins returns nil if saved is empty.
func newProxyOrigins(lockspace string, saved map[uint32]registry.SavedOrigin) *proxyOrigins {
	if len(saved) == 0 {
		return nil
	}
	origins := &proxyOrigins{lockspace: lockspace, byHandle: make(map[uint32]*mountlink.Origin, len(saved))}
	for handle, origin := range saved {
		origins.byHandle[handle] = new(mountlink.Origin(origin))
		origins.byteCount += mountHolderBytes + countOriginBytes(origins.byHandle[handle])
	}
	return origins
}

// countOriginBytes returns the memory of p.origins. p may be nil.
func (p *proxy) countOriginBytes() int64 {
	if p == nil || p.origins == nil {
		return 0
	}
	return p.origins.byteCount
}

// saveOrigins adds p.origins to saved, and returns the length of their names.
func (p *proxy) saveOrigins(saved *registry.SavedSession) (length int) {
	if p.origins == nil {
		return 0
	}
	saved.OriginLockspace, saved.Origins = p.origins.lockspace, make(map[uint32]registry.SavedOrigin, len(p.origins.byHandle))
	for handle, origin := range p.origins.byHandle {
		saved.Origins[handle], length = registry.SavedOrigin(*origin), length+len(origin.Name)
	}
	return length
}

// canPassToProxy reports whether c, a session of an ended mount, has only locks with an origin, and no unanswered request.
func (c *client) canPassToProxy() bool {
	s := c.mount
	if c.isClosed || c.token == 0 || c.heldCount == 0 || c.heldCount != len(s.handles) || c.releasingCount+c.pending.countUnanswered() > 0 ||
		c.resumption.phase != resumptionNone || s.lacksHolders {
		return false
	}
	for handle := range s.handles {
		if s.holders[mountlink.LockID{Session: s.id, Handle: handle}].Origin == nil {
			return false
		}
	}
	return true
}

// startPassingToProxy records the proxy of c before the record of c is removed.
func (c *client) startPassingToProxy() {
	if c.mount.isPassingToProxy || !c.canPassToProxy() {
		return
	}
	d, pid := c.daemon, c.getDisplayPID()
	c.mount.isPassingToProxy = true
	addRecord := func() error {
		next := &client{
			daemon: d, pid: pid, userID: readProcessOwner(pid), hasHello: true, version: wire.MaxClientVersion,
			token: d.registry.NewToken(), ancestors: listAncestors(pid),
		}
		if next.process, next.command = registry.IdentifyProcess(pid); next.process.PID == pid {
			// After a failure, the next poll of mount.watchOrigins tries again.
			if slot, err := d.registry.AddSession(registry.Session{Process: next.process, Token: next.token}); err == nil {
				next.registration, next.registrySlot, next.idleFlag = registered, slot, d.registry.CreateIdleFlag(slot, next.token)
			}
		}
		_ = d.runInline(func() { // If the daemon has stopped, the record of c remains.
			if c.mount.isPassingToProxy = false; next.registration == registered && c.canPassToProxy() {
				c.passToProxy(next)
			} else {
				next.unregister()
			}
		})
		return nil
	}
	d.updateRegistryQueue(func(queue *registryQueue) { queue.removals = append(queue.removals, addRecord) })
}

// passToProxy gives the engine session of c to next, and closes c.
func (c *client) passToProxy(next *client) {
	d, m := c.daemon, c.mount.mount
	p := &proxy{
		daemon: d, token: c.token, client: next, locks: map[uint32]*proxyLock{}, hasAdoptedLocks: true,
		session: &inheritedSession{Session: registry.Session{Process: next.process}, client: next},
	}
	origins := map[uint32]registry.SavedOrigin{}
	for handle := range c.mount.handles {
		lock := mountlink.LockID{Session: c.mount.id, Handle: handle}
		p.locks[handle], origins[handle] = &proxyLock{grant: wire.Grant{Handle: handle}}, registry.SavedOrigin(*m.holders[lock].Origin)
		m.deleteHolder(lock)
	}
	p.origins = newProxyOrigins(string(m.Lockspace), origins)
	next.proxy, next.receiver, next.displayProcess, next.displayUserID = p, p, next.process, next.userID
	next.takeEngineSession(c)
	d.clients[next] = struct{}{}
	d.insertProxy(p)
	p.requestSave() // It precedes the removal of the record of c.
	d.goroutines.Go(p.watchOrigins)

	c.mount.handles, c.mount.blockingHandles = nil, nil
	c.close()
	m.releaseUnclaimedLocks()
}

// requestSave follows each change of the locks of p, which has origins.
func (p *proxy) requestSave() {
	p.client.updateCharges()
	p.client.unreadLeaseCount, p.daemon.needsSave = stalledLeaseCount, true
	p.daemon.startNeededSave()
}

// watchOrigins runs outside the loop until the client of p is disconnected.
func (p *proxy) watchOrigins() {
	d, origins := p.daemon, p.origins
	var ended []uint32
	for {
		var node uint32
		var isEstablished, isDisconnected bool
		err := d.runInline(func() {
			p.releaseLocks(ended)
			if node, isEstablished, isDisconnected = d.getNode(), p.isEstablished(), p.client.isDisconnected; isEstablished {
				d.startNeededSave()
			}
		})
		if err != nil || isDisconnected || !sleepUnlessDone(d.ctx, originPollInterval) {
			return
		}
		if ended = nil; isEstablished {
			ended = findEndedOrigins(d, node, origins.lockspace, origins.byHandle)
		}
	}
}

// releaseLocks takes keys of p.locks. It closes the client after the last lock.
func (p *proxy) releaseLocks(handles []uint32) {
	if len(handles) == 0 || p.client.isDisconnected {
		return
	}
	for _, handle := range handles {
		if lock := p.locks[handle]; lock != nil {
			p.client.handleRequest(&wire.Request{Type: wire.RequestUnlock, Handle: lock.grant.Handle})
		}
		p.origins.byteCount -= mountHolderBytes + countOriginBytes(p.origins.byHandle[handle])
		delete(p.locks, handle)
		delete(p.origins.byHandle, handle)
	}
	if len(p.locks) == 0 {
		p.client.close()
	} else {
		p.requestSave()
	}
}

// addOriginSessions adds to evicted the other sessions of each process whose record has no socket, as that of a proxy with
// origins does. Under lease fencing they would keep the origins without the locks that are held for them.
func (d *Daemon) addOriginSessions(evicted []*inheritedSession) []*inheritedSession {
	isEvicted, hasOrigins := map[*inheritedSession]bool{}, map[registry.Process]bool{}
	for _, session := range evicted {
		if isEvicted[session] = true; !session.IsMount && session.Socket.Inode == 0 && session.Process.PID > 0 {
			hasOrigins[session.Process] = true
		}
	}
	for _, session := range d.replay.sessions {
		if hasOrigins[session.Process] && !isEvicted[session] && !session.isEvicted && !session.hasExited {
			evicted = append(evicted, session)
		}
	}
	return evicted
}
