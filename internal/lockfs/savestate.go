package lockfs

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// tableSaver fills the mountState of a frozen mount.
type tableSaver struct {
	*frozenMount
	// nodes has each node that the state names. The kernel may have forgotten some.
	nodes    []*node
	isListed map[*node]bool
}

// saveTables keeps the mutex until unlockTables, so that no descriptor expires.
func (f *frozenMount) saveTables() error {
	fs, state, s := f.fs, &f.state, tableSaver{frozenMount: f, isListed: map[*node]bool{}}
	link := fs.daemon.current.Load()
	if link.hasEnded() {
		return errors.New("the daemon has exited")
	}
	state.Link, state.Device = f.addDescriptor(getDescriptor(link)), f.addDescriptor(int(fs.kernel))
	state.ChangeCounter = f.addDescriptor(fs.monitor.counterDescriptor)
	state.SourceDevice, state.FileSystemType = fs.source.device, fs.source.fileSystemType
	state.PathInFileSystem, state.UsesPassthrough = fs.source.pathInFileSystem, fs.passthrough.usesPassthrough()
	state.IsSharedWithNFS = fs.source.isSharedWithNFS()
	state.InitRequest, state.LastSessionID = fs.initRequest, fs.daemon.lastSessionID
	state.CacheTimeout = fs.notifier.getRemainingCacheTime()
	s.saveAdvisoryLocks()

	fs.mutex.Lock()
	f.unlockTables = sync.OnceFunc(fs.mutex.Unlock)
	f.undoSteps = append(f.undoSteps, f.unlockTables)
	s.addNode(fs.root)
	state.LastID, state.Aliases = fs.lastID, map[uint64]uint64{}
	for id, target := range fs.nodes.byID {
		if s.addNode(target) != id {
			state.Aliases[id] = target.id
		}
	}
	for id, opened := range fs.handles {
		state.Handles = append(state.Handles, s.saveHandle(id, opened))
	}
	state.AccessLocks, state.Proxies, state.JobGuards = fs.accessLocks.SaveHandles(), fs.proxies.save(), fs.jobGuards.save()
	state.RetainedInodes = map[descriptorIndex]loftlock.Resource{}
	for descriptor, target := range fs.removals.retainedInodes {
		state.RetainedInodes[f.addDescriptor(descriptor)] = target
	}
	state.SpaceReserves = map[descriptorIndex]uint64{}
	for key := range fs.pages.reserves.Range {
		target, _ := key.(*node)
		state.SpaceReserves[f.addDescriptor(fs.pages.getReserve(target).descriptor)] = s.addNode(target)
	}
	for key, value := range fs.hidden.pending.Range {
		name, _ := key.(entryName)
		user, _ := value.(credentials)
		state.HiddenFiles = append(state.HiddenFiles, savedHiddenFile{s.saveName(name), user.save()})
	}
	for key, value := range fs.calls.byThreadID.Range {
		threadID, _ := key.(uint32)
		call, _ := value.(*systemCall)
		state.Calls = append(state.Calls, s.saveCall(threadID, call))
	}
	for index := 0; index < len(s.nodes); index++ { //nolint:intrange // saveNode appends to s.nodes.
		target := s.nodes[index]
		if target.location.isSettling || target.names.flushEnded.Load() != nil || !target.size.mutex.TryLock() {
			return errors.New("the kernel's tree or a size is being updated")
		}
		state.Nodes = append(state.Nodes, s.saveNode(target))
		target.size.mutex.Unlock()
	}
	return nil
}

// addNode returns the ID of target, which may be nil.
func (s *tableSaver) addNode(target *node) uint64 {
	if target == nil {
		return 0
	}
	if !s.isListed[target] {
		s.nodes, s.isListed[target] = append(s.nodes, target), true
	}
	return target.id
}

func (s *tableSaver) saveName(name entryName) savedName {
	return savedName{s.addNode(name.parent), name.name}
}

func (c credentials) save() savedCredentials { return savedCredentials{c.Owner, c.groupIDs} }

func (c threadCall) save() savedThreadCall {
	return savedThreadCall{c.request, time.Since(c.startTime), c.counter, c.count}
}

func (s *tableSaver) saveHandle(id uint64, opened *handle) savedHandle {
	saved := savedHandle{
		ID: id, NodeID: opened.node.id, Descriptor: s.addDescriptor(opened.descriptor), AccessMode: opened.accessMode,
		ThreadID: opened.threadID, CopiedTime: opened.copiedTime, WritebackStatus: opened.writebackStatus,
		IsExecution: opened.isExecution, BackingID: opened.backingID,
	}
	if open := opened.deferred; open != nil {
		saved.OpenFlags, saved.OpenUser = open.flags, open.user.save()
	} else if s.fs.source.isNFS {
		saved.OpenUser = opened.node.source.opens[opened.descriptor].user.save()
	}
	return saved
}

func (s *tableSaver) saveNode(target *node) savedNode {
	saved := savedNode{
		ID: target.id, Descriptor: s.addDescriptor(target.descriptor), Inode: target.inode, FileType: target.fileType,
		FileHandle: target.fileHandle, HandleType: target.handleType, BirthTime: target.birthTime,
		HasID: s.fs.nodes.byID[target.id] == target, HasInode: s.fs.nodes.byInode[target.inode] == target,
		Name: s.saveName(entryName{target.parent, target.name}), Location: s.saveName(target.location.name),
		LookupCount: target.lookupCount, WasOpened: target.wasOpened, WasUnlinked: target.wasUnlinked,
		IsMoving:          target.location.version != target.location.settledVersion,
		IsUncertain:       target.location.isUncertain || target.location.pendingMove != nil,
		Entry:             savedName{target.location.entry.parentID, target.location.entry.name},
		ConflictDeadlines: [savedSlotCount]time.Duration(target.cache.conflictDeadlines[:]), HasAttributes: target.cache.hasAttributes,
		HasPages: target.cache.hasPages, HoleBytes: target.cache.holeBytes.Load(), Size: saveSize(target),
	}
	for index := range saved.Modes {
		if entry := target.locks[index].Load(); entry != nil {
			saved.Modes[index] = entry.Mode()
		}
	}
	for _, read := range target.cache.recentReads {
		saved.RecentReads = append(saved.RecentReads, [2]int64{read.start, read.end})
	}
	if target.names.hasEntries() {
		saved.EntryTimeout = time.Until(target.names.deadline)
		for _, entry := range target.names.entries {
			saved.Entries = append(saved.Entries, savedName{entry.parentID, entry.name})
		}
	}
	saved.MissingNames, saved.MissingNameTimeout = s.fs.missing.listNames(target)
	if watch := target.location.watch; watch != nil {
		saved.Watcher = new(watch.user.save())
	}
	if write := target.lastWrite; write != nil {
		saved.LastWrite = &savedWrite{write.save(), write.accountedBytes, write.isCached, write.isAppend, write.isLarge}
	}
	return saved
}

func saveSize(target *node) savedSize {
	size := &target.size
	saved := savedSize{
		Minimum: size.minimum, Maximum: size.maximum, IsReported: size.isReported,
		IsSubscribed: target.sizeBarrier.unsubscribe != nil, Mode: size.permissions.mode, Owner: size.permissions.owner,
	}
	if reply := size.lastReply.Load(); reply != nil {
		saved.LastReply = &savedSizeReply{reply.save(), reply.size, reply.isExtension, reply.isLatest, reply.isApplied.Load()}
	}
	if read := size.lastShortRead.Load(); read != nil {
		saved.LastShortRead = new(read.save())
	}
	return saved
}

func (s *tableSaver) saveCall(threadID uint32, call *systemCall) savedCall {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	saved := savedCall{
		ThreadID: threadID, StaleAge: min(time.Since(call.staleTime), callRetention),
		RemainingLookupCount: call.remainingLookupCount,
	}
	for index, lookup := range call.lookups {
		saved.Lookups[index] = savedLookup{s.saveName(lookup.entryName), s.addNode(lookup.child), lookup.isAlias}
	}
	if started := call.restart; started != nil {
		saved.Restart = &savedRestart{
			IsCreation: started.isCreation, RemovesLast: started.removesLast, HidesLast: started.hidesLast,
			IsGuessed: started.isGuessed, LookupCount: started.lookupCount,
		}
		for _, name := range started.names {
			saved.Restart.Names = append(saved.Restart.Names, s.saveName(name))
		}
	}
	return saved
}

func (s *tableSaver) saveAdvisoryLocks() {
	table := &s.fs.advisory
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for target, file := range table.files {
		for _, state := range file.locks {
			saved := savedAdvisoryLock{
				NodeID: target.id, OwnerID: state.owner.id, SessionID: state.session.ID, HandleID: state.handleID,
				RangeOwnerID: state.rangeOwnerID, UsesWALIndex: state.usesWALIndex, IsCloseAnnounced: file.closeAnnounced != nil,
			}
			if state.lock != nil {
				saved.FlockMode, saved.FlockHandle, saved.FlockLockspace = state.lock.Mode(), state.lock.Handle(), state.lockspace
			} else {
				for _, held := range state.ranges.ListRanges() {
					saved.Ranges = append(saved.Ranges, savedRange{held.Range, held.Mode})
				}
			}
			s.state.AdvisoryLocks = append(s.state.AdvisoryLocks, saved)
		}
	}
	slices.SortFunc(s.state.AdvisoryLocks,
		func(a, b savedAdvisoryLock) int { return cmp.Compare(a.FlockHandle, b.FlockHandle) })
}
