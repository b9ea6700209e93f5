package lockfs

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// The meta lock of a directory covers its negative entries. Expiring one needs the kernel's lock of the directory, which a
// local call may hold while it waits for the meta lock. So a revocation only starts a flush, and invalidates the directory's
// attributes. Each path walk needs those before it uses an entry, and gets them once the flush has ended.

// These bound the memory of the records, and the duration of a flush.
const (
	maxMissingNamesPerDirectory = 2048
	maxMissingNameCount         = 32768
)

// missingNameTimeout is short, because a creation that has the kernel's lock of the directory can wait that long for a flush.
const missingNameTimeout = 100 * time.Millisecond

// expiryProbeTimeout bounds the delay of a start by probeExpiry, which an automount can block. The probe then ends later.
const expiryProbeTimeout = time.Second

// missingNameCache controls the kernel's negative entries. fileSystem.mutex guards its records.
type missingNameCache struct {
	fs          *fileSystem
	byDirectory map[*node]*missingNames
	nameCount   int
	// canExpire is the result of probeExpiry.
	canExpire atomic.Bool
}

// expiryProbeName is valid for the kernel, and too long for a source.
var expiryProbeName = strings.Repeat("\x02", unix.NAME_MAX+1)

// probeExpiry finds out whether a notification expires a negative entry. Before Linux 6.2 it could only drop an entry, and so
// would detach a file that has since been created. Linux 6.19 to 7.1 reports ENOENT, as if there were no entry.
func (c *missingNameCache) probeExpiry() {
	fs := c.fs
	call := startBackgroundCall(func() {
		fs.sizes.runOwnRequests(nil, func() {
			_ = readCachedStat(unix.AT_FDCWD, path.Join(fs.mountpoint, expiryProbeName), new(unix.Statx_t)) // It always fails.
			c.canExpire.Store(fs.entries.canExpire.Load() && fs.kernel.ExpireEntry(fs.root.id, expiryProbeName) == nil)
		})
	})
	select {
	case <-call.finished:
	case <-time.After(expiryProbeTimeout):
	}
}

// missingNames records the negative entries that the kernel may have in one directory.
type missingNames struct {
	entryExpiry
	names map[string]struct{}
}

// cacheName reports whether it has made out a cacheable negative entry. The caller has pinned the meta lock of the parent.
func (c *missingNameCache) cacheName(header *fuse.InHeader, name entryName, out *fuse.EntryOut) (isCached bool) {
	fs, directory := c.fs, name.parent
	if !c.canExpire.Load() || header.Pid == 0 || fs.moves.isOwnThread(header.Pid) {
		return false
	}
	fs.mutex.Lock()
	isCacheable := c.hasRoom(directory) && !directory.cache.hasRecentConflict(metaSlot) &&
		boottime.Now() > directory.names.changeDeadline
	fs.mutex.Unlock()
	if !isCacheable || mayCreateName(header.Pid) {
		return false
	}
	pin, isPinned := fs.locks.tryPin(claimMeta(directory, loftlock.PR)) // It fails during a revocation.
	if !isPinned {
		return false
	}
	defer pin.Unpin()
	timeout := fs.notifier.getCacheTimeout(missingNameTimeout)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if !c.hasRoom(directory) {
		return false
	}
	fs.entries.addPendingEntry(header, directory).addTimeout(&c.addNames(directory, name.name).entryExpiry, timeout)
	*out = fuse.EntryOut{}
	out.SetEntryTimeout(timeout)
	return true
}

// hasRoom is false during a flush. A full record gets no later deadline, and so expires.
func (c *missingNameCache) hasRoom(directory *node) bool {
	record := c.byDirectory[directory]
	return directory.names.flushEnded.Load() == nil && c.nameCount < maxMissingNameCount &&
		(record == nil || len(record.names) < maxMissingNamesPerDirectory)
}

func (c *missingNameCache) addNames(directory *node, names ...string) *missingNames {
	record := c.byDirectory[directory]
	if record == nil {
		record = &missingNames{names: map[string]struct{}{}}
		c.byDirectory[directory] = record
	}
	c.nameCount -= len(record.names)
	for _, name := range names {
		record.names[name] = struct{}{}
	}
	c.nameCount += len(record.names)
	return record
}

// listNames returns the negative entries of directory, and the time until they expire.
func (c *missingNameCache) listNames(directory *node) (names []string, timeout time.Duration) {
	if record := c.byDirectory[directory]; record != nil && !record.hasExpired() {
		return slices.Collect(maps.Keys(record.names)), max(time.Until(record.deadline), missingNameTimeout)
	}
	return nil, 0
}

func (c *missingNameCache) deleteRecord(directory *node) {
	c.nameCount -= len(c.byDirectory[directory].names)
	delete(c.byDirectory, directory)
}

// deleteExpiredRecords locks the mutex.
func (c *missingNameCache) deleteExpiredRecords() {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	for directory, record := range c.byDirectory {
		if record.hasExpired() {
			c.deleteRecord(directory)
		}
	}
}

// startFlush locks the mutex. If it reports true, the caller must invalidate the attributes of directory.
func (c *missingNameCache) startFlush(directory *node) (hasStarted bool) {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	record := c.byDirectory[directory]
	if record == nil {
		return false
	}
	if c.deleteRecord(directory); record.hasExpired() {
		return false
	}
	ended := make(chan struct{})
	directory.names.flushEnded.Store(&ended)
	go func() {
		defer close(ended)
		defer directory.names.flushEnded.Store(nil)
		c.flushNames(directory, record)
	}()
	return true
}

// flushNames returns once the kernel uses no entry of record. A notification follows each reply in transit, whose receiver has the
// kernel's lock of directory. If the holder of that lock waits for the flush instead, the entries' expiry ends it.
func (c *missingNameCache) flushNames(directory *node, record *missingNames) {
	fs := c.fs
	ctx, cancel := context.WithCancel(fs.lifetime)
	defer cancel()
	go fs.notifier.runBlockingCall(func() {
		for name := range record.names {
			if err := fs.kernel.ExpireEntry(directory.id, name); err != nil && !errors.Is(err, unix.ENOENT) || ctx.Err() != nil {
				return
			}
		}
		cancel()
	})
	fs.mutex.Lock()
	replies := slices.Clone(record.replies)
	fs.mutex.Unlock()
	fs.entries.waitForExpiry(ctx, &record.entryExpiry, replies)
}

// waitForFlush reports whether it has waited. It precedes a reply with the attributes of target, and the caller has no pin.
func (c *missingNameCache) waitForFlush(from caller, target *node) (hasWaited bool, err error) {
	ended := target.names.flushEnded.Load()
	if ended == nil {
		return false, nil
	}
	if err := from.waitForChannel(c.fs.lifetime, *ended); err != nil {
		return false, err
	}
	return true, context.Cause(c.fs.lifetime)
}

// discardMissingNames is for a change of directory that the kernel does not apply to its own inode.
func (fs *fileSystem) discardMissingNames(directory *node) {
	if fs.missing.startFlush(directory) {
		fs.notifier.invalidateInode(directory, attributesOnly, 0)
	}
}
