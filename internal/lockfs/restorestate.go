package lockfs

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// tableRestorer rebuilds a mount from a mountState. Its lock requests are answered by loftlock.Inheritance, and it
// changes nothing that the predecessor could not continue with.
type tableRestorer struct {
	*predecessor
	fs       *fileSystem
	nodes    map[uint64]*node
	sessions map[uint64]*session
}

func (s *savedNode) getIdentity() identity {
	return identity{s.Inode, s.FileType, s.FileHandle, s.HandleType, s.BirthTime}
}

func (s savedCredentials) restore() credentials { return credentials{s.Owner, s.GroupIDs} }

func (s savedThreadCall) restore() threadCall {
	return threadCall{s.Request, time.Now().Add(-s.Age), s.Counter, s.Count}
}

func (r *tableRestorer) restoreName(saved savedName) entryName {
	return entryName{r.nodes[saved.ParentID], saved.Name}
}

func (r *tableRestorer) restoreTables() error {
	fs, state := r.fs, &r.state
	for index := range state.Nodes {
		saved := &state.Nodes[index]
		r.nodes[saved.ID] = &node{identity: saved.getIdentity(), id: saved.ID, referenceCount: 1, source: fs.source.newCache(saved.FileType)}
	}
	for index := range state.Nodes {
		r.restoreNode(&state.Nodes[index])
	}
	fs.root, fs.lastID = r.nodes[state.Nodes[0].ID], state.LastID
	for aliasID, id := range state.Aliases {
		fs.nodes.byID[aliasID] = r.nodes[id]
		r.nodes[id].aliasCount++
	}
	for _, saved := range state.Calls {
		r.restoreCall(saved)
	}
	for index := range state.Nodes {
		r.restoreIOLocks(&state.Nodes[index])
	}
	for _, saved := range state.Handles {
		if err := r.restoreHandle(saved); err != nil {
			return fmt.Errorf("the open lock of inode %d: %w", r.nodes[saved.NodeID].inode, err)
		}
	}
	if err := fs.accessLocks.RestoreHandles(fs.lifetime, state.AccessLocks); err != nil {
		return err
	}
	if err := fs.restoreProxies(state.Proxies); err != nil {
		return err
	}
	if err := fs.jobGuards.restore(state.JobGuards); err != nil {
		return err
	}
	for _, saved := range state.AdvisoryLocks {
		if err := r.restoreAdvisoryLock(saved); err != nil {
			return fmt.Errorf("an advisory lock of inode %d: %w", r.nodes[saved.NodeID].inode, err)
		}
	}
	for index, id := range state.SpaceReserves {
		sizeBytes, err := readSize(r.getDescriptor(index))
		if err != nil {
			return fmt.Errorf("the reserved space of inode %d: %w", r.nodes[id].inode, err)
		}
		fs.pages.reserves.Store(r.nodes[id], &spaceReserve{descriptor: r.getDescriptor(index), sizeBytes: int64(sizeBytes)})
	}
	for _, saved := range state.HiddenFiles {
		fs.hidden.scheduleDeletionAs(saved.User.restore(), r.restoreName(saved.Name))
	}
	return nil
}

// dropReferences follows the commit, since it can evict nodes. The root keeps its reference.
func (r *tableRestorer) dropReferences() {
	for index := 1; index < len(r.state.Nodes); index++ {
		target := r.nodes[r.state.Nodes[index].ID]
		r.fs.mutex.Lock()
		r.fs.removals.watchRemoval(target)
		r.fs.mutex.Unlock()
		r.fs.nodes.dropReference(target)
	}
}

func (r *tableRestorer) restoreNode(saved *savedNode) {
	target := r.nodes[saved.ID]
	r.fs.localLocks.observeNode(target)
	if saved.HasID {
		r.fs.nodes.byID[target.id] = target
	}
	if saved.HasInode {
		r.fs.nodes.byInode[target.inode] = target
	}
	target.descriptor, target.lookupCount = r.getDescriptor(saved.Descriptor), saved.LookupCount
	target.parent, target.name = r.nodes[saved.Name.ParentID], saved.Name.Name
	target.wasOpened, target.wasUnlinked = saved.WasOpened, saved.WasUnlinked
	if target.location.name = r.restoreName(saved.Location); saved.IsMoving {
		target.location.version++
	}
	target.location.entry, target.location.isUncertain = cachedEntry{saved.Entry.ParentID, saved.Entry.Name}, saved.IsUncertain
	cache := &target.cache
	cache.hasAttributes, cache.hasPages = saved.HasAttributes, saved.HasPages
	copy(cache.conflictDeadlines[:], saved.ConflictDeadlines[:])
	cache.holeBytes.Store(saved.HoleBytes)
	for _, read := range saved.RecentReads {
		cache.recentReads = append(cache.recentReads, byteRange{read[0], read[1]})
	}
	for _, entry := range saved.Entries {
		target.names.entries = append(target.names.entries, cachedEntry{entry.ParentID, entry.Name})
		target.names.deadline = time.Now().Add(saved.EntryTimeout)
	}
	if len(saved.MissingNames) > 0 {
		r.fs.missing.addNames(target, saved.MissingNames...).extendDeadline(saved.MissingNameTimeout)
	}
	if write := saved.LastWrite; write != nil {
		target.lastWrite = &writeRequest{
			threadCall: write.Call.restore(), accountedBytes: write.AccountedBytes, mayContinue: true,
			isCached: write.IsCached, isAppend: write.IsAppend, isLarge: write.IsLarge, hasEnded: true,
		}
	}
	saved.Size.restore(&target.size)
}

func (s *savedSize) restore(size *kernelSize) {
	size.minimum, size.maximum, size.isReported = s.Minimum, s.Maximum, s.IsReported
	size.history.addSize(s.Minimum)
	size.history.addSize(s.Maximum)
	size.permissions = permissions{s.Mode, s.Owner}
	if saved := s.LastReply; saved != nil {
		reply := &sizeReply{
			threadCall: saved.Call.restore(), size: saved.Size, isExtension: saved.IsExtension, isLatest: saved.IsLatest,
		}
		reply.isApplied.Store(saved.IsApplied)
		size.lastReply.Store(reply)
	}
	if s.LastShortRead != nil {
		size.lastShortRead.Store(new(s.LastShortRead.restore()))
	}
}

func (r *tableRestorer) restoreCall(saved savedCall) {
	call := r.fs.calls.getCall(saved.ThreadID)
	call.staleTime, call.remainingLookupCount = time.Now().Add(-saved.StaleAge), saved.RemainingLookupCount
	for index, lookup := range saved.Lookups {
		call.lookups[index] = lookupResult{r.restoreName(lookup.Name), r.nodes[lookup.ChildID], lookup.IsAlias}
	}
	if started := saved.Restart; started != nil {
		call.restart = &restart{
			isCreation: started.IsCreation, removesLast: started.RemovesLast, hidesLast: started.HidesLast,
			isGuessed: started.IsGuessed, lookupCount: started.LookupCount,
		}
		for _, name := range started.Names {
			call.restart.names = append(call.restart.names, r.restoreName(name))
		}
	}
}

func (r *tableRestorer) restoreIOLocks(saved *savedNode) {
	fs, target := r.fs, r.nodes[saved.ID]
	for index, mode := range saved.Modes {
		if mode == loftlock.NoMode {
			continue
		}
		// It fails if the revocation had ended, and the entry was about to forget the lock.
		if pin, err := fs.locks.getLock(lockKey{target, slot(index)}).Pin(fs.lifetime, mode); err == nil {
			pin.Unpin()
		}
	}
	if saved.Watcher != nil {
		<-fs.moves.startWatch(target, saved.Watcher.restore())
	}
	if saved.Size.IsSubscribed {
		fs.mutex.Lock()
		isQueued := fs.sizes.startSubscription(target)
		fs.mutex.Unlock()
		<-isQueued
	}
}

func (r *tableRestorer) restoreHandle(saved savedHandle) error {
	fs, target := r.fs, r.nodes[saved.NodeID]
	opened := &handle{
		node: target, descriptor: r.getDescriptor(saved.Descriptor), accessMode: saved.AccessMode, threadID: saved.ThreadID,
		isExecution: saved.IsExecution, copiedTime: saved.CopiedTime, writebackStatus: saved.WritebackStatus,
	}
	if opened.backingID = saved.BackingID; opened.backingID != 0 {
		fs.passthrough.backingFiles.Restore(target.id, opened.backingID)
	}
	if opened.descriptor == noDescriptor {
		opened.deferred = &deferredOpen{flags: saved.OpenFlags, user: saved.OpenUser.restore()}
		target.addDeferredHandle(opened)
	} else if fs.source.isNFS && !target.isDirectory() && opened.copiedTime == nil {
		fs.addOpenDescriptor(target, opened.descriptor, sourceOpen{saved.OpenUser.restore(), opened.isWritable()})
	}
	fs.insertHandle(saved.ID, opened)
	if target.isDirectory() {
		return nil
	}
	required := claimHandle(opened)
	pin, err := fs.locks.getLock(required.lockKey).Pin(fs.lifetime, required.mode)
	if err != nil {
		return err
	}
	opened.pin = fs.uses.addPin(pin, required.lockKey)
	return fs.registerData(opened)
}

func (r *tableRestorer) restoreAdvisoryLock(saved savedAdvisoryLock) error {
	fs, target, holder := r.fs, r.nodes[saved.NodeID], r.sessions[saved.SessionID]
	request := advisoryRequest{
		pid: holder.PID, node: target, owner: advisoryOwner{saved.OwnerID, saved.FlockMode != loftlock.NoMode},
		resource: fs.locks.getResource(fcntlFamily, target, loftlock.Write), handleID: saved.HandleID,
	}
	state, err := fs.advisory.referenceAdvisoryLock(request)
	defer fs.advisory.dropAdvisoryLock(state)
	if err != nil {
		return err
	}
	state.rangeOwnerID, state.usesWALIndex = saved.RangeOwnerID, saved.UsesWALIndex
	slices.SortFunc(fs.advisory.files[target].locks,
		func(a, b *advisoryLock) int { return cmp.Compare(a.rangeOwnerID, b.rangeOwnerID) })
	if saved.IsCloseAnnounced {
		fs.advisory.announceClose(caller{}, target, saved.HandleID)
	}
	if request.owner.isFlock {
		flock := fs.locks.getResource(flockFamily, target, loftlock.Write)
		flock.Lockspace = cmp.Or(saved.FlockLockspace, flock.Lockspace)
		lock, err := holder.client.Lock(fs.lifetime, flock, saved.FlockMode, notifyDaemonOfBlocking, loftlock.InlineNotifications())
		if err != nil {
			return err
		}
		return fs.advisory.recordFlock(state, lock, flock.Lockspace)
	}
	state.ranges = fs.advisory.newRangeOwner(request, state)
	for _, held := range saved.Ranges {
		if err := state.ranges.Lock(fs.lifetime, held.Bytes, held.Mode); err != nil {
			return err
		}
	}
	return nil
}
