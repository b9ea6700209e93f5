package daemon

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// An advisory lock lasts as long as its holder. When a mount process ends, the daemon's descriptor of the FUSE device keeps
// the connection alive, so the kernel still reports each close and unlock. Only if the connection was aborted does
// the daemon look for the holders' descriptors in /proc.

// openFileScanInterval separates the searches of /proc after an abort.
const openFileScanInterval = 500 * time.Millisecond

// originPollInterval separates the queries for the path locks on whose behalf an ended mount holds locks.
const originPollInterval = 100 * time.Millisecond

// checkEnd takes the mount's locks over once the daemon has read all that its process has sent.
func (m *mount) checkEnd() {
	if m.hasEnded || !m.isLinkClosed || m.daemon.ctx.Err() != nil { // A daemon that stops closes the link itself.
		return
	}
	for _, session := range m.sessions {
		if !session.isDisconnected {
			return
		}
	}
	d := m.daemon
	m.hasEnded = true
	m.adoptChanges()
	m.startWatchingUnknownHolders()
	d.endedMountCounters.AddCounters(&m.status)
	for _, session := range m.sessions {
		for id := range session.mount.pendingIDs {
			session.handleRequest(&wire.Request{Type: wire.RequestCancel, ID: id})
		}
	}
	if !m.isCacheEmpty {
		go func(record mountlink.ChangeRecord) {
			time.Sleep(record.ReadCacheTimeout()) // Until then the kernel answers from its caches.
			if m.device != nil {
				<-m.device.pagesDropped
			}
			_ = d.runInline(func() { // A stopped daemon has no locks.
				m.isCacheEmpty = true
				m.releaseUnclaimedLocks()
			})
		}(m.changeRecord)
	}
	if m.device != nil {
		m.device.takeOver()
		m.startWatchingHolders()
	}
	m.releaseUnclaimedLocks()
}

// releaseUnclaimedLocks releases the locks of an ended mount on which nothing relies.
func (m *mount) releaseUnclaimedLocks() {
	needsIOLocks := !m.isCacheEmpty || m.source.hasOrphanedChanges
	for id, session := range m.sessions {
		if session.isUsedByMount() {
			continue
		}
		for handle := range session.mount.handles {
			if _, isClaimed := m.holders[mountlink.LockID{Session: id, Handle: handle}]; !isClaimed {
				session.handleRequest(&wire.Request{Type: wire.RequestUnlock, Handle: handle})
			}
		}
		if len(session.mount.handles) == 0 && (id != mountlink.IOSession || !needsIOLocks) {
			session.close()
		}
	}
	if len(m.sessions) == 0 {
		delete(m.daemon.mounts, m)
		if m.device != nil {
			_ = m.daemon.recordDevices() // A device that stays recorded can only delay a proof.
		}
	}
}

func (m *mount) startWatchingHolders() {
	d := m.daemon
	watcher := &holderWatcher{mount: m, byNodeID: map[uint64][]mountlink.Holder{}, pids: m.listHolderPIDs()}
	origins := map[mountlink.LockID]*mountlink.Origin{}
	for lock, holder := range m.holders {
		if holder.Origin != nil {
			origins[lock] = holder.Origin
		} else {
			watcher.byNodeID[holder.Owner.NodeID] = append(watcher.byNodeID[holder.Owner.NodeID], holder)
		}
	}
	if lockspace, node := string(m.Lockspace), d.getNode(); len(origins) > 0 {
		d.goroutines.Go(func() { m.watchOrigins(node, lockspace, origins) })
	}
	if len(watcher.byNodeID) == 0 {
		m.device.release()
		return
	}
	d.logger.Warn("a mount has ended; its advisory locks stay until their files are closed",
		"mountpoint", m.Mountpoint, "lock_count", len(m.holders), "pids", watcher.pids)
	// Not in d.goroutines: a search of /proc can block on an unrelated file system.
	go func() {
		defer m.device.release()
		m.device.watchUnlocks(watcher.handleUnlock)
		watcher.scanOpenFiles(d.ctx)
	}()
}

// watchOrigins releases each lock of origins once its process has given up that name, until a proxy has its session.
// It runs outside the loop.
func (m *mount) watchOrigins(node uint32, lockspace string, origins map[mountlink.LockID]*mountlink.Origin) {
	d := m.daemon
	for len(origins) > 0 {
		isOpen := map[uint64]bool{}
		err := d.runInline(func() {
			for id, session := range m.sessions {
				isOpen[id] = true
				session.startPassingToProxy()
			}
		})
		if err != nil {
			return
		}
		maps.DeleteFunc(origins, func(lock mountlink.LockID, _ *mountlink.Origin) bool { return !isOpen[lock.Session] })
		for _, lock := range findEndedOrigins(d, node, lockspace, origins) {
			delete(origins, lock)
			_ = d.runInline(func() { m.releaseHolder(lock) }) // A stopped daemon has no locks.
		}
		if !sleepUnlessDone(d.ctx, originPollInterval) {
			return
		}
	}
}

// findEndedOrigins returns keys of origins whose process has given up that name. It runs outside the loop.
func findEndedOrigins[Key comparable](d *Daemon, node uint32, lockspace string, origins map[Key]*mountlink.Origin) (ended []Key) {
	isHolding := map[int32]bool{} // One query for each such process suffices, since the order is random.
	for key, origin := range origins {
		if isHolding[origin.PID] {
			continue
		}
		dump, err := d.lister.waitForDump(d.ctx, blockerQuery{lockspace: lockspace, name: string(origin.Name), kind: origin.Kind})
		isHolding[origin.PID] = err != nil || dump.OmittedCount > 0 || slices.ContainsFunc(dump.Granted, func(holder wire.LockEntry) bool {
			return holder.Node == node && (holder.PID == origin.PID || holder.Sequence == 0)
		})
		if !isHolding[origin.PID] {
			ended = append(ended, key)
		}
	}
	return ended
}

// listHolderPIDs returns the processes that took the advisory locks.
func (m *mount) listHolderPIDs() []int32 {
	pids := map[int32]struct{}{}
	for lock := range m.holders {
		if session := m.sessions[lock.Session]; session != nil {
			pids[session.getDisplayPID()] = struct{}{}
		}
	}
	return slices.Sorted(maps.Keys(pids))
}

// holderWatcher follows the holders of an ended mount, outside the loop.
type holderWatcher struct {
	mount    *mount
	byNodeID map[uint64][]mountlink.Holder
	pids     []int32
}

func (w *holderWatcher) handleUnlock(unlock fusedev.Unlock) {
	m := w.mount
	w.byNodeID[unlock.NodeID] = slices.DeleteFunc(w.byNodeID[unlock.NodeID], func(holder mountlink.Holder) bool {
		if !unlock.Releases(holder.Owner) {
			return false
		}
		_ = m.daemon.runInline(func() { m.releaseHolder(holder.Lock) }) // A stopped daemon has no locks.
		return true
	})
	if len(w.byNodeID[unlock.NodeID]) == 0 {
		delete(w.byNodeID, unlock.NodeID)
	}
	if len(w.byNodeID) == 0 && m.device != nil {
		m.device.release()
	}
}

func (m *mount) releaseHolder(lock mountlink.LockID) {
	m.deleteHolder(lock)
	if session := m.sessions[lock.Session]; session != nil {
		session.handleRequest(&wire.Request{Type: wire.RequestUnlock, Handle: lock.Handle})
	}
	if len(m.holders) == 0 {
		m.releaseUnclaimedLocks()
	}
}

// scanOpenFiles releases the locks of each file once no process has it open, until ctx ends.
func (w *holderWatcher) scanOpenFiles(ctx context.Context) {
	for ctx.Err() == nil && len(w.byNodeID) > 0 {
		isOpen := fusedev.FindOpenFiles(w.mount.Number, w.pids)
		for nodeID, holders := range w.byNodeID {
			if !isOpen(holders[0].Inode) {
				w.handleUnlock(fusedev.Unlock{NodeID: nodeID, Releases: func(fusedev.LockOwner) bool { return true }})
			}
		}
		time.Sleep(openFileScanInterval)
	}
}
