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
	source      *sourceCache // nil for a file unless the source is NFS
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

// nodeTable finds, references and evicts the nodes.
type nodeTable struct {
	fs                 *fileSystem
	maxIdleCount       int
	maxDescriptorCount int

	// fileSystem.mutex guards the fields below.
	byID    map[uint64]*node
	byInode map[uint64]*node
	// idleNodes holds each *node that has no reference and may have locks, the most recently used first.
	// idleDescriptors holds those of them that have a descriptor.
	idleNodes, idleDescriptors list.List
	memory                     *memoryBudget
	// isEvictionPaused is set during a handover.
	isEvictionPaused bool
}

// openPath returns an O_PATH descriptor of name in parent and fills stat, of which NFS keeps only the identity current. Inode
// numbers identify locks, so a file on another device is refused.
func (t *nodeTable) openPath(parent *node, name string, stat *unix.Statx_t) (int, error) {
	fs := t.fs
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
func (t *nodeTable) findChild(parent *node, name string, stat *unix.Statx_t) (*node, error) {
	return t.referenceChild(parent, name, stat, true)
}

// peekChild is findChild for a caller that a local rename can overtake. It keeps the name that a known node has.
func (t *nodeTable) peekChild(parent *node, name string, stat *unix.Statx_t) (*node, error) {
	return t.referenceChild(parent, name, stat, false)
}

func (t *nodeTable) referenceChild(parent *node, name string, stat *unix.Statx_t, replacesName bool) (*node, error) {
	defer t.fs.useDescriptors(parent)()
	descriptor, err := t.openPath(parent, name, stat)
	if err != nil {
		return nil, err
	}
	return t.adoptDescriptor(entryName{parent, name}, descriptor, stat, replacesName), nil
}

// isNameOf reports whether name still leads to child. The lock of the directory does not exclude a local change through its alias.
func (t *nodeTable) isNameOf(name entryName, child *node) bool {
	defer t.fs.useDescriptors(name.parent)()
	var stat unix.Statx_t
	return readStatWithFlags(name.parent.descriptor, name.name, t.fs.source.getStatFlags(), &stat) == nil && stat.Ino == child.inode
}

// findOpenChild is findChild for the file that openDescriptor has opened under name.
func (t *nodeTable) findOpenChild(name entryName, openDescriptor int) (*node, error) {
	descriptor, err := unix.Open(getDescriptorPath(openDescriptor), pathFlags&^unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Statx_t
	if err := readStat(descriptor, "", &stat); err != nil {
		closeDescriptor(descriptor)
		return nil, err
	}
	return t.adoptDescriptor(name, descriptor, &stat, true), nil
}

// adoptDescriptor returns a reference to the node of descriptor, which has O_PATH and the attributes stat. It keeps or closes descriptor.
func (t *nodeTable) adoptDescriptor(name entryName, descriptor int, stat *unix.Statx_t, replacesName bool) *node {
	fs := t.fs
	found := readIdentity(descriptor, "", stat)
	predecessor := t.findPredecessor(found)
	fs.mutex.Lock()
	child := t.byInode[stat.Ino]
	if child != nil && child.descriptor != noDescriptor && fs.source.fileSystemType == "overlay" {
		found = child.identity // A copy-up changes the birth time, and the descriptor keeps the number from being reused.
	}
	if child == nil || child.identity != found || child == predecessor {
		child = t.addNode(found)
	}
	if child.descriptor == noDescriptor {
		child.descriptor, descriptor = descriptor, noDescriptor
	}
	if replacesName || child.parent == nil && child != fs.root {
		child.parent, child.name = name.parent, name.name
	}
	t.addReference(child)
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
	return child
}

// findPredecessor returns the node of a removed file whose identity equals found, or nil. That is possible on NFS 4.0,
// where Linux reports neither file handles nor birth times.
func (t *nodeTable) findPredecessor(found identity) *node {
	fs := t.fs
	if !fs.source.isNFS || found.fileHandle != "" {
		return nil
	}
	fs.mutex.Lock()
	known := t.byInode[found.inode]
	if known == nil || known.descriptor == noDescriptor {
		defer fs.mutex.Unlock()
		// The locks of the inode number cover all that the kernel caches of a closed file, except a link's content.
		if known != nil && (known.wasUnlinked || known.fileType == unix.S_IFLNK) {
			return known
		}
		return nil
	}
	t.addReference(known)
	fs.mutex.Unlock()
	defer t.dropReference(known)
	if errors.Is(readCurrentStat(known.descriptor, new(unix.Statx_t)), unix.ESTALE) {
		return known
	}
	return nil
}

// addNode creates the node of file. The caller holds the mutex.
func (t *nodeTable) addNode(file identity) *node {
	fs := t.fs
	fs.lastID++
	created := &node{identity: file, id: fs.lastID, descriptor: noDescriptor, source: fs.source.newCache(file.fileType)}
	fs.localLocks.observeNode(created)
	t.byID[created.id], t.byInode[created.inode] = created, created
	return created
}

// addAlias returns a new ID of target for one reply. The kernel makes a separate inode of it.
func (t *nodeTable) addAlias(target *node) (id uint64) {
	fs := t.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.lastID++
	id = fs.lastID | aliasFlag
	t.byID[id] = target
	target.aliasCount++
	return id
}

// addReference needs the mutex.
func (t *nodeTable) addReference(target *node) {
	target.referenceCount++
	t.removeFromIdleList(target)
}

func (t *nodeTable) removeFromIdleList(target *node) {
	if target.idleElement != nil {
		t.idleNodes.Remove(target.idleElement)
		target.idleElement = nil
	}
	t.removeFromDescriptorList(target)
}

func (t *nodeTable) removeFromDescriptorList(target *node) {
	if target.descriptorElement != nil {
		t.idleDescriptors.Remove(target.descriptorElement)
		target.descriptorElement = nil
	}
}

// takeDescriptor returns the descriptor of target, which may be noDescriptor. The caller holds the mutex and closes it.
func (t *nodeTable) takeDescriptor(target *node) (descriptor int) {
	t.removeFromDescriptorList(target)
	descriptor, target.descriptor = target.descriptor, noDescriptor
	return descriptor
}

// referenceNode returns a reference to the node that the kernel knows as id.
func (t *nodeTable) referenceNode(id uint64) (*node, error) {
	t.fs.mutex.Lock()
	target := t.byID[id]
	t.fs.mutex.Unlock()
	if target == nil {
		return nil, unix.ESTALE
	}
	return target, t.referenceWithDescriptor(target, 0)
}

// referenceWithDescriptor adds a reference to target and reopens its descriptor
// if necessary. After an error the caller has no reference.
func (t *nodeTable) referenceWithDescriptor(target *node, depth int) error {
	fs := t.fs
	fs.mutex.Lock()
	parent, name, isOpen := target.parent, target.name, target.descriptor != noDescriptor
	if isOpen {
		t.addReference(target)
	}
	fs.mutex.Unlock()
	if isOpen {
		return nil
	}
	if !target.isDirectory() && parent != nil {
		defer fs.useDescriptors(parent)()
	}
	descriptor, err := t.reopenByName(target, parent, name, depth)
	if err != nil {
		descriptor, err = fs.source.reopenByHandle(target, err) // A program may hold it with O_PATH, or work in it.
	}
	if err != nil {
		return err
	}
	fs.mutex.Lock()
	t.addReference(target)
	if target.descriptor == noDescriptor {
		target.descriptor, descriptor = descriptor, noDescriptor
	}
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
	return nil
}

// reopenByName returns ESTALE if name in parent is no longer target. The kernel then repeats its lookups.
func (t *nodeTable) reopenByName(target, parent *node, name string, depth int) (int, error) {
	if depth == maxReopenDepth {
		return noDescriptor, unix.ESTALE
	}
	if err := t.referenceWithDescriptor(parent, depth+1); err != nil {
		return noDescriptor, err
	}
	defer t.dropReference(parent)
	var stat unix.Statx_t
	descriptor, err := t.openPath(parent, name, &stat)
	if toStatus(err) == fuse.ENOENT || err == nil && readIdentity(descriptor, "", &stat) != target.identity {
		closeDescriptor(descriptor)
		return noDescriptor, unix.ESTALE
	}
	return descriptor, err
}

// withNode runs operation with a reference to the node id.
func (t *nodeTable) withNode(id uint64, operation func(*node) error) fuse.Status {
	target, err := t.referenceNode(id)
	if err != nil {
		return toStatus(err)
	}
	defer t.dropReference(target)
	return toStatus(operation(target))
}

func (t *nodeTable) dropReference(target *node) {
	descriptor := noDescriptor
	t.fs.mutex.Lock()
	target.referenceCount--
	switch {
	case target.referenceCount > 0:
	case target.lookupCount == 0 && target.aliasCount == 0 && !target.isPrefetched:
		descriptor = t.evictNode(target)
	default:
		target.idleElement, target.idleSince = t.idleNodes.PushFront(target), time.Now()
		descriptor = t.cacheDescriptor(target)
		maxIdleCount := min(t.maxIdleCount, t.memory.getMaxIdleCount(t.idleNodes.Len()))
		for count := 0; count < maxEvictionCount && t.idleNodes.Len() > maxIdleCount && !t.isEvictionPaused; count++ {
			evicted, _ := t.idleNodes.Back().Value.(*node)
			defer t.finishEviction(evicted, t.evictNode(evicted))
		}
	}
	t.fs.mutex.Unlock()
	closeDescriptor(descriptor)
}

// trimIdleNodes evicts the idle nodes by which their present number exceeds maxCount. It returns once their revocations have
// ended, of which at most maxRevokedNodeCount run at a time.
func (t *nodeTable) trimIdleNodes(maxCount int) {
	fs := t.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var revoked []*node
	excessCount := t.idleNodes.Len() - maxCount
	for deadline := time.Now().Add(trimTimeout); time.Now().Before(deadline); {
		previousCount := len(revoked)
		if revoked = slices.DeleteFunc(revoked, (*node).hasEndedEviction); len(revoked) < previousCount {
			deadline = time.Now().Add(trimTimeout)
		}
		for ; excessCount > 0 && t.idleNodes.Len() > maxCount && len(revoked) < maxRevokedNodeCount; excessCount-- {
			evicted, _ := t.idleNodes.Back().Value.(*node)
			descriptor := t.evictNode(evicted)
			revoked = append(revoked, evicted)
			fs.mutex.Unlock()
			t.finishEviction(evicted, descriptor)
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
func (t *nodeTable) finishEviction(evicted *node, descriptor int) {
	closeDescriptor(descriptor)
	// Linux 6.18 and later then forget the node. Earlier ones do so under memory pressure.
	go t.fs.notifier.runBlockingCall(func() { _ = t.fs.kernel.PruneInode(evicted.id) })
}

// cacheDescriptor keeps the descriptor of target, which has become idle. The caller holds the mutex and closes excess.
func (t *nodeTable) cacheDescriptor(target *node) (excess int) {
	if target.descriptor == noDescriptor || target.wasUnlinked {
		return t.takeDescriptor(target)
	}
	target.descriptorElement = t.idleDescriptors.PushFront(target)
	if t.idleDescriptors.Len() <= t.maxDescriptorCount {
		return noDescriptor
	}
	oldest, _ := t.idleDescriptors.Back().Value.(*node)
	return t.takeDescriptor(oldest)
}

// evictNode revokes the locks of target, which has no reference, and deletes it
// unless the kernel knows it. The caller holds the mutex and closes descriptor.
func (t *nodeTable) evictNode(target *node) (descriptor int) {
	t.removeFromIdleList(target)
	target.revokeLocks()
	target.isPrefetched = false
	if target.lookupCount == 0 && target.aliasCount == 0 {
		target.location.stopWatch()
		delete(t.byID, target.id)
		if t.byInode[target.inode] == target {
			delete(t.byInode, target.inode)
		}
	}
	return t.takeDescriptor(target)
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(id, lookupCount uint64) {
	fs.mutex.Lock()
	target := fs.nodes.byID[id]
	if target == nil {
		fs.mutex.Unlock()
		return
	}
	if id != target.id {
		delete(fs.nodes.byID, id)
		target.aliasCount--
	} else if target.lookupCount -= lookupCount; target.lookupCount == 0 {
		target.names.forgetEntries()
	}
	fs.nodes.addReference(target)
	fs.mutex.Unlock()
	fs.nodes.dropReference(target)
}

// closeIdleDescriptors closes the descriptors of the files that became idle
// between start and end.
func (t *nodeTable) closeIdleDescriptors(start, end time.Time) {
	var descriptors []int
	t.fs.mutex.Lock()
	for element := t.idleDescriptors.Front(); element != nil; {
		target, _ := element.Value.(*node)
		element = element.Next()
		if target.idleSince.Before(start) {
			break
		}
		if target.idleSince.Before(end) && !target.keepsDescriptor() {
			descriptors = append(descriptors, t.takeDescriptor(target))
		}
	}
	t.fs.mutex.Unlock()
	for _, descriptor := range descriptors {
		closeDescriptor(descriptor)
	}
}

// expireDescriptors applies descriptorTimeout, and the timeouts of missing names and scans, until the mount stops.
func (t *nodeTable) expireDescriptors() {
	fs := t.fs
	ticker := time.NewTicker(descriptorTimeout / 2)
	defer ticker.Stop()
	for start := (time.Time{}); ; {
		select {
		case <-fs.lifetime.Done():
			return
		case <-ticker.C:
		}
		end := time.Now().Add(-descriptorTimeout)
		t.closeIdleDescriptors(start, end)
		start = end
		fs.missing.deleteExpiredRecords()
		fs.scans.deleteIdleScans()
	}
}
