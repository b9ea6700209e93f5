package lockfs

import (
	"container/list"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	noDescriptor = -1
	// descriptorTimeout is how long an idle file keeps its descriptor, which
	// keeps its disk space allocated if another node unlinks it.
	descriptorTimeout = 2 * time.Second
	// maxReopenDepth ends a cycle of outdated parent pointers.
	maxReopenDepth = unix.PathMax / 2
	// maxEvictionCount bounds the evictions for one node that becomes idle. It exceeds 1, so that the cache can shrink.
	maxEvictionCount = 2
	// trimTimeout ends trimIdleNodes if its revocations make no progress, as when the source hangs.
	trimTimeout = 5 * time.Second
	// aliasFlag is set in the IDs of addAlias.
	aliasFlag = 1 << 62
	pathFlags = unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC
)

// identity distinguishes the successive files that have one inode number.
type identity struct {
	inode    uint64
	fileType uint16
	// fileHandle and handleType are from name_to_handle_at(2). birthTime replaces them if the source has no handles.
	fileHandle string
	handleType int32
	birthTime  unix.StatxTimestamp
}

// readIdentity returns the identity of name in directory, or of directory itself, whose attributes are stat.
func readIdentity(directory int, name string, stat *unix.Statx_t) identity {
	result := identity{inode: stat.Ino, fileType: stat.Mode & unix.S_IFMT}
	if handle, _, err := unix.NameToHandleAt(directory, name, unix.AT_EMPTY_PATH); err == nil {
		result.fileHandle, result.handleType = string(handle.Bytes()), handle.Type()
	} else {
		result.birthTime = stat.Btime
	}
	return result
}

// node is one inode of the source. It fills the allocator's size class of 1,024 bytes, and the next has 1,152.
type node struct {
	identity
	id uint64
	// descriptor has O_PATH. It is valid and constant for a caller that has a reference.
	descriptor int
	// parent and name are from the last lookup, and serve to reopen descriptor.
	parent *node
	name   string

	lookupCount    uint64 // the kernel's references
	aliasCount     int    // the kernel's references under other IDs
	referenceCount int    // operations and open handles
	// delayedLookupCount is the part of lookupCount whose replies are in delayEntryReply.
	delayedLookupCount uint64
	// idleElement and descriptorElement are in fileSystem.idleNodes and fileSystem.idleDescriptors.
	idleElement, descriptorElement *list.Element
	idleSince                      time.Time
	handleCount                    int
	writableCount                  int // of the handles
	// removalTimer runs checkRemoval after an event at removalTime. isPruned says that it has found the file removed or
	// without locks, and has asked the kernel to forget it.
	removalTimer *time.Timer
	removalTime  time.Time
	isPruned     bool
	isPrefetched bool // kept until the first lookup
	wasOpened    bool
	wasListed    bool
	// wasUnlinked makes the last reference close descriptor.
	wasUnlinked bool
	// pathCheck belongs to pathCheckCache.
	pathCheck  atomic.Uint64
	lastUnlink atomic.Pointer[ownUnlink]

	locks       [slotCount]atomic.Pointer[lockcache.Entry]
	cache       kernelCache
	names       cachedNames
	location    location
	size        kernelSize
	source      *sourceCache // nil unless the source is NFS
	sizeBarrier sizeBarrier
	// lastWrite is set while a write has a pin, and then if its system call may have further requests.
	lastWrite *writeRequest
	// abandonedWrite was lastWrite when a revocation stopped waiting for its call.
	abandonedWrite *writeRequest
	// failedWrite is set if the last write has failed.
	failedWrite atomic.Pointer[threadCall]
}

func (n *node) isRegular() bool   { return n.fileType == unix.S_IFREG }
func (n *node) isDirectory() bool { return n.fileType == unix.S_IFDIR }
func (n *node) isFIFO() bool      { return n.fileType == unix.S_IFIFO }

// getPath returns a path for the system calls that reject an O_PATH descriptor.
func (n *node) getPath() string { return getDescriptorPath(n.descriptor) }

func getDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// readStat reads the attributes of name in directory, or of directory itself if name is empty.
func readStat(directory int, name string, stat *unix.Statx_t) error {
	return readStatWithFlags(directory, name, 0, stat)
}

func readStatWithFlags(directory int, name string, flags int, stat *unix.Statx_t) error {
	flags |= unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT
	return unix.Statx(directory, name, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, stat)
}

// openPath returns an O_PATH descriptor of name in parent and fills stat, of which NFS keeps only the identity current. Inode
// numbers identify locks, so a file on another device is refused.
func (fs *fileSystem) openPath(parent *node, name string, stat *unix.Statx_t) (int, error) {
	descriptor, err := unix.Openat(parent.descriptor, name, pathFlags, 0)
	if errors.Is(err, unix.ESTALE) {
		// During a rename, the kernel cannot move the source's entry of a directory that another node has moved.
		fs.sourceChangeMutex.Lock()
		descriptor, err = unix.Openat(parent.descriptor, name, pathFlags, 0)
		fs.sourceChangeMutex.Unlock()
	}
	if err != nil {
		return noDescriptor, err
	}
	if err = readStatWithFlags(descriptor, "", fs.source.getStatFlags(), stat); err == nil &&
		unix.Mkdev(stat.Dev_major, stat.Dev_minor) != fs.source.device {
		err = unix.EXDEV
	}
	if err != nil {
		closeDescriptor(descriptor)
		return noDescriptor, err
	}
	return descriptor, nil
}

// findChild returns a reference to the node of name in parent and fills stat.
func (fs *fileSystem) findChild(parent *node, name string, stat *unix.Statx_t) (*node, error) {
	return fs.referenceChild(parent, name, stat, true)
}

// peekChild is findChild for a caller that a local rename can overtake. It keeps the name that a known node has.
func (fs *fileSystem) peekChild(parent *node, name string, stat *unix.Statx_t) (*node, error) {
	return fs.referenceChild(parent, name, stat, false)
}

func (fs *fileSystem) referenceChild(parent *node, name string, stat *unix.Statx_t, replacesName bool) (*node, error) {
	descriptor, err := fs.openPath(parent, name, stat)
	if err != nil {
		return nil, err
	}
	return fs.adoptDescriptor(entryName{parent, name}, descriptor, stat, replacesName), nil
}

// isNameOf reports whether name still leads to child. The lock of the directory does not exclude a local change through its alias.
func (fs *fileSystem) isNameOf(name entryName, child *node) bool {
	var stat unix.Statx_t
	return readStatWithFlags(name.parent.descriptor, name.name, fs.source.getStatFlags(), &stat) == nil && stat.Ino == child.inode
}

// findOpenChild is findChild for the file that openDescriptor has opened under name.
func (fs *fileSystem) findOpenChild(name entryName, openDescriptor int) (*node, error) {
	descriptor, err := unix.Open(getDescriptorPath(openDescriptor), pathFlags&^unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Statx_t
	if err := readStat(descriptor, "", &stat); err != nil {
		closeDescriptor(descriptor)
		return nil, err
	}
	return fs.adoptDescriptor(name, descriptor, &stat, true), nil
}

// adoptDescriptor returns a reference to the node of descriptor, which has O_PATH and the attributes stat. It keeps or closes descriptor.
func (fs *fileSystem) adoptDescriptor(name entryName, descriptor int, stat *unix.Statx_t, replacesName bool) *node {
	found := readIdentity(descriptor, "", stat)
	predecessor := fs.findPredecessor(found)
	fs.mutex.Lock()
	child := fs.nodesByInode[stat.Ino]
	if child != nil && child.descriptor != noDescriptor && fs.source.fileSystemType == "overlay" {
		found = child.identity // A copy-up changes the birth time, and the descriptor keeps the number from being reused.
	}
	if child == nil || child.identity != found || child == predecessor {
		child = fs.addNode(found)
	}
	if child.descriptor == noDescriptor {
		child.descriptor, descriptor = descriptor, noDescriptor
	}
	if replacesName || child.parent == nil && child != fs.root {
		child.parent, child.name = name.parent, name.name
	}
	fs.addReference(child)
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
	return child
}

// findPredecessor returns the node of a removed file whose identity equals found, or nil. That is possible on NFS 4.0,
// where Linux reports neither file handles nor birth times.
func (fs *fileSystem) findPredecessor(found identity) *node {
	if !fs.source.isNFS || found.fileHandle != "" {
		return nil
	}
	fs.mutex.Lock()
	known := fs.nodesByInode[found.inode]
	if known == nil || known.descriptor == noDescriptor {
		defer fs.mutex.Unlock()
		// The locks of the inode number cover all that the kernel caches of a closed file, except a link's content.
		if known != nil && (known.wasUnlinked || known.fileType == unix.S_IFLNK) {
			return known
		}
		return nil
	}
	fs.addReference(known)
	fs.mutex.Unlock()
	defer fs.dropReference(known)
	if errors.Is(readCurrentStat(known.descriptor, new(unix.Statx_t)), unix.ESTALE) {
		return known
	}
	return nil
}

// addNode creates the node of file. The caller holds the mutex.
func (fs *fileSystem) addNode(file identity) *node {
	fs.lastID++
	created := &node{identity: file, id: fs.lastID, descriptor: noDescriptor, source: fs.source.newCache()}
	fs.nodesByID[created.id], fs.nodesByInode[created.inode] = created, created
	return created
}

// addAlias returns a new ID of target for one reply. The kernel makes a separate inode of it.
func (fs *fileSystem) addAlias(target *node) (id uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.lastID++
	id = fs.lastID | aliasFlag
	fs.nodesByID[id] = target
	target.aliasCount++
	return id
}

// addReference needs the mutex.
func (fs *fileSystem) addReference(target *node) {
	target.referenceCount++
	fs.removeFromIdleList(target)
}

func (fs *fileSystem) removeFromIdleList(target *node) {
	if target.idleElement != nil {
		fs.idleNodes.Remove(target.idleElement)
		target.idleElement = nil
	}
	fs.removeFromDescriptorList(target)
}

func (fs *fileSystem) removeFromDescriptorList(target *node) {
	if target.descriptorElement != nil {
		fs.idleDescriptors.Remove(target.descriptorElement)
		target.descriptorElement = nil
	}
}

// takeDescriptor returns the descriptor of target, which may be noDescriptor. The caller holds the mutex and closes it.
func (fs *fileSystem) takeDescriptor(target *node) (descriptor int) {
	fs.removeFromDescriptorList(target)
	descriptor, target.descriptor = target.descriptor, noDescriptor
	return descriptor
}

// referenceNode returns a reference to the node that the kernel knows as id.
func (fs *fileSystem) referenceNode(id uint64) (*node, error) {
	fs.mutex.Lock()
	target := fs.nodesByID[id]
	fs.mutex.Unlock()
	if target == nil {
		return nil, unix.ESTALE
	}
	return target, fs.referenceWithDescriptor(target, 0)
}

// referenceWithDescriptor adds a reference to target and reopens its descriptor
// if necessary. After an error the caller has no reference.
func (fs *fileSystem) referenceWithDescriptor(target *node, depth int) error {
	fs.mutex.Lock()
	parent, name, isOpen := target.parent, target.name, target.descriptor != noDescriptor
	if isOpen {
		fs.addReference(target)
	}
	fs.mutex.Unlock()
	if isOpen {
		return nil
	}
	descriptor, err := fs.reopenByName(target, parent, name, depth)
	if err != nil {
		descriptor, err = fs.source.reopenByHandle(target, err) // A program may hold it with O_PATH, or work in it.
	}
	if err != nil {
		return err
	}
	fs.mutex.Lock()
	fs.addReference(target)
	if target.descriptor == noDescriptor {
		target.descriptor, descriptor = descriptor, noDescriptor
	}
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
	return nil
}

// reopenByName returns ESTALE if name in parent is no longer target. The kernel then repeats its lookups.
func (fs *fileSystem) reopenByName(target, parent *node, name string, depth int) (int, error) {
	if depth == maxReopenDepth {
		return noDescriptor, unix.ESTALE
	}
	if err := fs.referenceWithDescriptor(parent, depth+1); err != nil {
		return noDescriptor, err
	}
	defer fs.dropReference(parent)
	var stat unix.Statx_t
	descriptor, err := fs.openPath(parent, name, &stat)
	if toStatus(err) == fuse.ENOENT || err == nil && readIdentity(descriptor, "", &stat) != target.identity {
		closeDescriptor(descriptor)
		return noDescriptor, unix.ESTALE
	}
	return descriptor, err
}

// withNode runs operation with a reference to the node id.
func (fs *fileSystem) withNode(id uint64, operation func(*node) error) fuse.Status {
	target, err := fs.referenceNode(id)
	if err != nil {
		return toStatus(err)
	}
	defer fs.dropReference(target)
	return toStatus(operation(target))
}

func (fs *fileSystem) dropReference(target *node) {
	descriptor := noDescriptor
	fs.mutex.Lock()
	target.referenceCount--
	switch {
	case target.referenceCount > 0:
	case target.lookupCount == 0 && target.aliasCount == 0 && !target.isPrefetched:
		descriptor = fs.evictNode(target)
	default:
		target.idleElement, target.idleSince = fs.idleNodes.PushFront(target), time.Now()
		descriptor = fs.cacheDescriptor(target)
		maxIdleCount := min(fs.maxIdleCount, fs.memory.getMaxIdleCount(fs.idleNodes.Len()))
		for count := 0; count < maxEvictionCount && fs.idleNodes.Len() > maxIdleCount && !fs.isEvictionPaused; count++ {
			evicted, _ := fs.idleNodes.Back().Value.(*node)
			defer fs.finishEviction(evicted, fs.evictNode(evicted))
		}
	}
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
}

// trimIdleNodes evicts the idle nodes by which their present number exceeds maxCount. It returns once their revocations have
// ended, of which at most maxRevokedNodeCount run at a time.
func (fs *fileSystem) trimIdleNodes(maxCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var revoked []*node
	excessCount := fs.idleNodes.Len() - maxCount
	for deadline := time.Now().Add(trimTimeout); time.Now().Before(deadline); {
		previousCount := len(revoked)
		if revoked = slices.DeleteFunc(revoked, (*node).hasEndedEviction); len(revoked) < previousCount {
			deadline = time.Now().Add(trimTimeout)
		}
		for ; excessCount > 0 && fs.idleNodes.Len() > maxCount && len(revoked) < maxRevokedNodeCount; excessCount-- {
			evicted, _ := fs.idleNodes.Back().Value.(*node)
			descriptor := fs.evictNode(evicted)
			revoked = append(revoked, evicted)
			fs.mutex.Unlock()
			fs.finishEviction(evicted, descriptor)
			fs.mutex.Lock()
		}
		if len(revoked) == 0 {
			return
		}
		fs.mutex.Unlock()
		time.Sleep(shutdownPollInterval)
		fs.mutex.Lock()
	}
}

// hasEndedEviction reports whether the node has no lock, or has been used again. It needs fileSystem.mutex.
func (n *node) hasEndedEviction() bool {
	for index := range slotCount {
		if n.holdsLock(index) {
			return n.referenceCount > 0 || n.idleElement != nil
		}
	}
	return true
}

// finishEviction follows evictNode, which has returned descriptor, without the mutex.
func (fs *fileSystem) finishEviction(evicted *node, descriptor int) {
	closeDescriptor(descriptor)
	// Linux 6.18 and later then forget the node. Earlier ones do so under memory pressure.
	go fs.runBlockingCall(func() { _ = fs.kernel.PruneInode(evicted.id) })
}

// cacheDescriptor keeps the descriptor of target, which has become idle. The caller holds the mutex and closes excess.
func (fs *fileSystem) cacheDescriptor(target *node) (excess int) {
	if target.descriptor == noDescriptor || target.wasUnlinked {
		return fs.takeDescriptor(target)
	}
	target.descriptorElement = fs.idleDescriptors.PushFront(target)
	if fs.idleDescriptors.Len() <= fs.maxDescriptorCount {
		return noDescriptor
	}
	oldest, _ := fs.idleDescriptors.Back().Value.(*node)
	return fs.takeDescriptor(oldest)
}

// evictNode revokes the locks of target, which has no reference, and deletes it
// unless the kernel knows it. The caller holds the mutex and closes descriptor.
func (fs *fileSystem) evictNode(target *node) (descriptor int) {
	fs.removeFromIdleList(target)
	target.revokeLocks()
	target.isPrefetched = false
	if target.lookupCount == 0 && target.aliasCount == 0 {
		target.location.stopWatch()
		delete(fs.nodesByID, target.id)
		if fs.nodesByInode[target.inode] == target {
			delete(fs.nodesByInode, target.inode)
		}
	}
	return fs.takeDescriptor(target)
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(id, lookupCount uint64) {
	fs.mutex.Lock()
	target := fs.nodesByID[id]
	if target == nil {
		fs.mutex.Unlock()
		return
	}
	if id != target.id {
		delete(fs.nodesByID, id)
		target.aliasCount--
	} else if target.lookupCount -= lookupCount; target.lookupCount == 0 {
		target.names.forgetEntries()
	}
	fs.addReference(target)
	fs.mutex.Unlock()
	fs.dropReference(target)
}

// closeIdleDescriptors closes the descriptors of the files that became idle
// between start and end.
func (fs *fileSystem) closeIdleDescriptors(start, end time.Time) {
	var descriptors []int
	fs.mutex.Lock()
	for element := fs.idleDescriptors.Front(); element != nil; {
		target, _ := element.Value.(*node)
		element = element.Next()
		if target.idleSince.Before(start) {
			break
		}
		if target.idleSince.Before(end) && !target.keepsDescriptor() {
			descriptors = append(descriptors, fs.takeDescriptor(target))
		}
	}
	fs.mutex.Unlock()
	for _, descriptor := range descriptors {
		closeDescriptor(descriptor)
	}
}

// expireDescriptors applies descriptorTimeout, and the timeouts of missing names and scans, until the mount stops.
func (fs *fileSystem) expireDescriptors() {
	ticker := time.NewTicker(descriptorTimeout / 2)
	defer ticker.Stop()
	for start := (time.Time{}); ; {
		select {
		case <-fs.lifetime.Done():
			return
		case <-ticker.C:
		}
		end := time.Now().Add(-descriptorTimeout)
		fs.closeIdleDescriptors(start, end)
		start = end
		fs.missing.deleteExpiredRecords()
		fs.scans.deleteIdleScans()
	}
}
