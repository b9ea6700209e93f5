package lockfs

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The descriptor of a removed file keeps its space allocated. But a program may still use the file without a handle,
// as a FIFO or through O_PATH. So the mount asks the kernel to forget the file, and keeps the descriptor until then.

const (
	minRemovalCheckInterval, maxRemovalCheckInterval = time.Millisecond, time.Second
	// removedDescriptorTimeout lets a call finish that has looked the file up, if the kernel cannot be asked.
	removedDescriptorTimeout = 250 * time.Millisecond
	// reopenTimeout bounds the delay of a revocation by a source that hangs.
	reopenTimeout = time.Second
	// The wait for the space of a removed file lasts until maxSpaceTimeout after the last removal. For fullSourceTimeout after a
	// wait has failed, minSpaceTimeout replaces that.
	minSpaceTimeout, maxSpaceTimeout, fullSourceTimeout = 100 * time.Millisecond, 2 * time.Second, 30 * time.Second
)

// removalTracker follows the removed files whose inodes or space are still in use.
type removalTracker struct {
	fs *fileSystem

	// fileSystem.mutex guards the fields below.
	// retainedInodes maps each descriptor of retainLockedInode to the flock resource of its file.
	retainedInodes map[int]loftlock.Resource
	// lastRemovalTime is that of the last watchRemoval, and fullSourceTime the end of the last wait for space that failed.
	lastRemovalTime, fullSourceTime time.Time
}

// prepareRemoteRemoval precedes the release of a lock under which another node may remove target. It reopens the
// descriptor of an idle file, without which the source would free the inode.
func (t *removalTracker) prepareRemoteRemoval(target *node) {
	fs := t.fs
	fs.mutex.Lock()
	t.watchRemoval(target)
	isKnown := target.lookupCount > 0
	fs.mutex.Unlock()
	if !isKnown || fs.source.isNFS || target.isDirectory() {
		return
	}
	finished := make(chan struct{})
	go fs.gate.runCounted(true, func() {
		defer close(finished)
		if fs.nodes.referenceWithDescriptor(target, 0) == nil {
			defer fs.nodes.dropReference(target)
			fs.mutex.Lock()
			defer fs.mutex.Unlock()
			t.watchRemoval(target)
		}
	})
	select {
	case <-finished:
	case <-time.After(reopenTimeout):
	}
}

// watchRemoval follows an event that may remove the last name of target, or its last handle. It needs the mutex.
func (t *removalTracker) watchRemoval(target *node) {
	if t.fs.source.isNFS || target.isDirectory() || target.descriptor == noDescriptor {
		return // NFS has hiddenFiles.
	}
	t.lastRemovalTime = time.Now()
	if target.removalTime = t.lastRemovalTime; target.removalTimer == nil {
		target.removalTimer = time.AfterFunc(minRemovalCheckInterval, func() { t.fs.gate.runTask(func() { t.checkRemoval(target) }) })
	}
	target.removalTimer.Reset(minRemovalCheckInterval)
}

// checkRemoval repeats itself at growing intervals for descriptorTimeout, or until a pruned file is forgotten.
func (t *removalTracker) checkRemoval(target *node) {
	fs := t.fs
	fs.mutex.Lock()
	descriptor, err := unix.FcntlInt(uintptr(target.descriptor), unix.F_DUPFD_CLOEXEC, 0) // A reference would count as a use.
	fs.mutex.Unlock()
	if err != nil {
		return
	}
	defer closeDescriptor(descriptor)
	var stat unix.Statx_t
	isRemoved := readStat(descriptor, "", &stat) == nil && stat.Nlink == 0
	fs.mutex.Lock()
	// Without either lock the mount would not learn of a later removal.
	isUnwatched := target.handleCount == 0 && time.Since(target.removalTime) > removedDescriptorTimeout &&
		!target.holdsLock(metaSlot) && !target.holdsLock(nameSlot) && !target.isFIFO()
	fs.mutex.Unlock()
	if isRemoved || isUnwatched {
		fs.notifier.runBlockingCall(func() { err = fs.kernel.PruneInode(target.id) })
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target.isPruned = (isRemoved || isUnwatched) && err == nil
	if isRemoved && target.referenceCount == 0 && !target.keepsDescriptor() && time.Since(target.idleSince) > removedDescriptorTimeout {
		closeDescriptor(fs.nodes.takeDescriptor(target)) // It does not block, since the duplicate is open.
	}
	if elapsed := time.Since(target.removalTime); (isRemoved || target.isPruned || elapsed < descriptorTimeout) && fs.lifetime.Err() == nil {
		target.removalTimer.Reset(min(elapsed, maxRemovalCheckInterval))
	}
}

func (n *node) holdsLock(index slot) bool {
	entry := n.locks[index].Load()
	return entry != nil && entry.Mode() != loftlock.NoMode
}

// keepsDescriptor reports whether descriptorTimeout does not apply. It needs fileSystem.mutex.
//
// A working directory must survive a rename on another node. The kernel opens a FIFO without a request, and it has no
// space to free.
func (n *node) keepsDescriptor() bool {
	return n.isPruned || n.isDirectory() || n.isFIFO()
}

// allocateSpace runs allocate, and repeats it while it may lack only the space of a removed file. The kernel releases a
// file after its close has returned, and each mount that knows it has a descriptor.
func (t *removalTracker) allocateSpace(allocate func() error) error {
	fs := t.fs
	for start := time.Now(); ; {
		err := allocate()
		if !isOutOfSpace(err) || fs.source.isNFS {
			return err
		}
		if fs.pages.trimReserves() {
			continue
		}
		if !t.mayWaitForSpace(start) || sleepContext(fs.lifetime, max(minRemovalCheckInterval, time.Since(start)/4)) != nil || fs.client.Suspended() {
			return err
		}
	}
}

// mayWaitForSpace reports whether an allocation that has failed since start is repeated.
func (t *removalTracker) mayWaitForSpace(start time.Time) bool {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	elapsed := time.Since(start)
	removalAge := max(elapsed, time.Since(t.lastRemovalTime)) // A removal during the wait does not extend it.
	if time.Since(t.fullSourceTime) < fullSourceTimeout {     // The waits of a series of failures add up, under their locks.
		return removalAge < minSpaceTimeout
	}
	// The mount does not learn of each removal by another node.
	if elapsed < minSpaceTimeout || removalAge < maxSpaceTimeout {
		return true
	}
	t.fullSourceTime = time.Now()
	return false
}
