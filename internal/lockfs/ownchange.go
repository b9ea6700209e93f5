package lockfs

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// ownChange is an unlink, rmdir or rename of this node that has reached the source. The kernel uses the old entries
// until it has processed the reply. If another node can see the change before that, path walks through its directories
// must wait. Each asks for a directory's attributes first, unless they are cached.
type ownChange struct {
	fs       *fileSystem
	threadID uint32
	parents  [2]*node
	// handled is closed just before the reply, and handledTime is set before that.
	handled     chan struct{}
	handledTime time.Time

	isVisible, isProcessed atomic.Bool
}

func (c *ownChange) markHandled() {
	c.handledTime = time.Now()
	close(c.handled)
}

func (c *ownChange) isComplete() bool {
	select {
	case <-c.handled:
		return c.isProcessed.Load() || time.Since(c.handledTime) > mountlink.LongCacheTimeout
	default:
		return false
	}
}

// blocksWalks reports whether the attributes of target must not be cached. c may be nil.
func (c *ownChange) blocksWalks(target *node) bool {
	return c != nil && c.isVisible.Load() && (target == c.parents[0] || target == c.parents[1]) && !c.isComplete()
}

// prepareRelease precedes the release of the meta lock of any node of the change. c may be nil.
func (c *ownChange) prepareRelease() {
	if c == nil || c.isComplete() {
		return
	}
	c.isVisible.Store(true)
	for _, parent := range c.parents {
		c.fs.notifier.invalidateInode(parent, attributesOnly, 0)
	}
}

// waitForKernel precedes a GETATTR of target. c may be nil.
func (c *ownChange) waitForKernel(from caller, target *node) error {
	if !c.blocksWalks(target) {
		return nil
	}
	if from.threadID != c.threadID {
		if err := from.waitForChannel(c.fs.lifetime, c.handled); err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(c.fs.lifetime, c.handledTime.Add(mountlink.LongCacheTimeout))
		defer cancel()
		c.fs.entries.waitForReplies(ctx, []entryReply{{threadID: c.threadID}},
			fusedev.OpcodeUnlink, fusedev.OpcodeRmdir, fusedev.OpcodeRename, fusedev.OpcodeRename2)
	}
	c.isProcessed.Store(true)
	return nil
}

// ownUnlink removes one of several names of a file. After its reply the kernel subtracts 1 from its link count, even if
// another reply has already given it the new count.
type ownUnlink struct {
	threadCall
	// handled is closed just before the reply.
	handled chan struct{}
}

// waitForUnlink separates reading the attributes of target from the reply to from.
func (fs *fileSystem) waitForUnlink(from caller, target *node) {
	last := target.lastUnlink.Load()
	if last == nil {
		return
	}
	if from.threadID == 0 || from.threadID != last.request.ThreadID {
		<-last.handled
		fs.writeCalls.waitForCall(last.threadCall, blockedCallTimeout, func() bool { return target.lastUnlink.Load() != last })
	}
	target.lastUnlink.CompareAndSwap(last, nil)
}

// delayEntryReply is waitForUnlink for a reply of reportEntry. The unlink's notification must not wait for that reply, so
// the kernel may not cache its attributes.
func (fs *fileSystem) delayEntryReply(from caller, target *node, out *fuse.EntryOut) {
	if target.lastUnlink.Load() == nil {
		return
	}
	out.SetAttrTimeout(0)
	fs.mutex.Lock()
	target.delayedLookupCount++
	fs.mutex.Unlock()
	fs.waitForUnlink(from, target)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target.delayedLookupCount--
}

// discardOvertakenAttributes precedes the reply to a change of target. For most changes the kernel only marks its
// attributes invalid, and would then cache those of an earlier reply that is still in transit.
func (fs *fileSystem) discardOvertakenAttributes(target *node) {
	if target.isDirectory() { // A series of changes would also discard each reply of synchronizePermissions.
		fs.mutex.Lock()
		target.names.changeDeadline = boottime.Now() + conflictTimeout
		fs.mutex.Unlock()
		if fs.locks.getLock(lockKey{target, metaSlot}).Mode() == loftlock.CW {
			return // No reply under this grant has been cacheable.
		}
		target.size.mutex.Lock()
		defer target.size.mutex.Unlock()
		defer fs.refreshSharedDirectory(target)
	}
	fs.notifier.invalidateInode(target, attributesOnly, 0)
}

// attributeReaders tells whether several threads request the attributes of a node.
type attributeReaders struct {
	lastThreadID atomic.Uint32
	isShared     atomic.Bool
}

func (r *attributeReaders) observeRequest(from caller) {
	if previousID := r.lastThreadID.Swap(from.threadID); previousID != 0 && previousID != from.threadID {
		r.isShared.Store(true)
	}
}

// refreshSharedDirectory gives the kernel the attributes of directory after their invalidation. The kernel marks
// attributes valid before it stores them, so a stat beside the reply to another thread would get the previous ones.
// It needs the size's mutex.
func (fs *fileSystem) refreshSharedDirectory(directory *node) {
	if fs.owner.Uid != 0 || !directory.cache.readers.isShared.Load() {
		return
	}
	fs.notifier.runBlockingCall(func() {
		size, err := readSize(directory.descriptor)
		if err != nil || fs.lifetime.Err() != nil { // A server that has stopped would never answer.
			return
		}
		if descriptor := fs.notifier.openKernelFileAsRoot(directory); descriptor != noDescriptor {
			defer closeDescriptor(descriptor)
			fs.sizes.runOwnRequests(&sizeRefresh{target: directory, size: size}, func() {
				_ = readCurrentStat(descriptor, new(unix.Statx_t)) // After a failure the attributes stay invalid.
			})
		}
	})
}
