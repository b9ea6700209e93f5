package lockfs

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// An NFS client caches data, attributes and directory entries, and knows nothing of Loftlock's locks. The functions
// of this file make each lock a coherency point for it, and do nothing on a source that is not shared with NFS (journal/mount-sources.md).

// changeTimePollInterval separates the attempts to advance a change time.
const changeTimePollInterval = time.Millisecond

// sourceCache records what is known about the NFS client's cache of a node.
type sourceCache struct {
	// sequences has, for each lock, the grant under which the attributes were last fetched.
	// Two grants have the same number only if no conflicting grant lies between them.
	sequences [writeSlot + 1]atomic.Uint64
	trust     atomic.Pointer[sourceTrust]
	// mutex serializes those fetches, and guards the fields below.
	mutex sync.Mutex
	// changeTimeAtGrant is what other nodes may have cached, unless isChangePublished.
	changeTimeAtGrant unix.StatxTimestamp
	isChangePublished bool

	// useMutex belongs to useDescriptors.
	useMutex sync.RWMutex
	// fileSystem.mutex guards the fields below. opens has the descriptors of openDescriptor.
	opens           map[int]sourceOpen
	lastMarkerCheck markerCheck
}

// newCache returns nil unless the source is NFS, or fileType is that of a directory, which NFS clients may cache.
func (s *source) newCache(fileType uint16) *sourceCache {
	if !s.isNFS && fileType != unix.S_IFDIR {
		return nil
	}
	return new(sourceCache)
}

// getOpenFlags returns the flags for every open of a file. With O_DIRECT an NFS client caches no data, and returns
// from a write once the server has it. It needs no alignment there.
func (s *source) getOpenFlags() int {
	if s.isNFS {
		return unix.O_CLOEXEC | unix.O_DIRECT
	}
	return unix.O_CLOEXEC
}

// readCurrentStat is readStat, but asks the server of a network file system.
func readCurrentStat(descriptor int, stat *unix.Statx_t) error {
	return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, stat)
}

// revalidateSource fetches the attributes once after each grant of a meta or write lock, which the caller has pinned for
// required. One fetch serves both locks of a file. If a directory has changed, the client then also drops its entries.
func (fs *fileSystem) revalidateSource(required claim, sequence uint64) error {
	target, cache := required.node, required.node.source
	if cache == nil || !fs.source.isSharedWithNFS() || required.slot > writeSlot {
		return nil
	}
	if required.mode == loftlock.EX {
		fs.endTrust(target)
	}
	isValidated := func() bool { return cache.sequences[required.slot].Load() == sequence }
	if isValidated() && (target.getTrust() != nil || !canTrust(target)) {
		return nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var sequences [writeSlot + 1]uint64
	sequences[required.slot] = sequence
	hasAllPins := true
	if otherSlot := metaSlot + writeSlot - required.slot; target.isRegular() {
		var pin lockcache.Pin
		if pin, hasAllPins = fs.locks.getLock(lockKey{target, otherSlot}).PinCached(loftlock.PR); hasAllPins {
			defer pin.Unpin()
			sequences[otherSlot] = pin.Sequence()
		}
	}
	if isValidated() && (target.getTrust() != nil || !hasAllPins) {
		return nil
	}
	var stat unix.Statx_t
	if err := readCurrentStat(target.descriptor, &stat); err != nil {
		return err
	}
	cache.changeTimeAtGrant, cache.isChangePublished = stat.Ctime, false
	for index, validated := range sequences {
		if validated != 0 {
			cache.sequences[index].Store(validated)
		}
	}
	if hasAllPins {
		fs.startTrust(target)
	}
	return nil
}

// acceptNewAttributes spares revalidateSource the fetch for the locks that have arrived for file. The caller has created it, and
// still has the pin of its directory, so no other node has changed it.
func (fs *fileSystem) acceptNewAttributes(file *node) {
	for _, required := range claimAttributes(file) {
		if pin, isPinned := fs.locks.getLock(required.lockKey).PinCached(loftlock.EX); isPinned {
			file.source.sequences[required.slot].Store(pin.Sequence())
			pin.Unpin()
		}
	}
}

// readSizeForWrite is readSize under pin, which has the write lock of target in EX. After a write, an NFS client would fetch
// all attributes again, although it has the size. That suffices if the mount's own record of the last change agrees.
func (fs *fileSystem) readSizeForWrite(target *node, pin lockcache.Pin) (uint64, error) {
	if fs.source.isNFS && target.size.exactGrant.Load() == pin.Sequence() {
		var stat unix.Statx_t
		err := unix.Statx(target.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
		if err == nil && target.size.hasMaximum(stat.Size) {
			return stat.Size, nil
		}
	}
	return readSize(target.descriptor)
}

// publishDirectoryChange makes sure that other clients will notice a change to the entries of directory. The caller has pinned
// the meta lock.
func (fs *fileSystem) publishDirectoryChange(directory *node) error {
	return fs.publishChange(directory, directory.source, func(*unix.Statx_t) error { return unix.UtimesNano(directory.getPath(), nil) })
}

// changeCachedAttribute runs change, which sets or removes an extended attribute of target, and makes sure that other clients
// will notice that. The caller has pinned the meta lock.
func (fs *fileSystem) changeCachedAttribute(target *node, change func() error) error {
	cache := target.source
	if cache == nil && fs.source.isSharedWithNFS() {
		var stat unix.Statx_t
		if err := readStat(target.descriptor, "", &stat); err != nil {
			return err
		}
		cache = &sourceCache{changeTimeAtGrant: stat.Ctime}
	}
	defer fs.resumeDirectIO(target)
	if err := change(); err != nil || cache == nil {
		return err
	}
	err := fs.publishChange(target, cache, func(current *unix.Statx_t) error {
		times := []unix.Timespec{{Sec: current.Atime.Sec, Nsec: int64(current.Atime.Nsec)}, {Nsec: unix.UTIME_OMIT}}
		return fs.retryAsOwner(target, func() error { return unix.UtimesNano(target.getPath(), times) })
	})
	if isDenial(err) { // Only the owner sets an ACL. Other attributes need NFS 4.2, whose clients compare a counter.
		return nil
	}
	return err
}

// publishChange is advanceChangeTime once for each grant of the meta lock of target, which cache describes.
func (fs *fileSystem) publishChange(target *node, cache *sourceCache, touch func(current *unix.Statx_t) error) (err error) {
	if !fs.source.isSharedWithNFS() {
		return nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !cache.isChangePublished {
		err = fs.advanceChangeTime(target, cache.changeTimeAtGrant, touch)
		cache.isChangePublished = err == nil
	}
	return err
}

// advanceChangeTime repeats touch until the change time of target differs from previous. NFS clients compare that time, which
// stays the same within one tick of the server's clock.
func (fs *fileSystem) advanceChangeTime(target *node, previous unix.StatxTimestamp, touch func(current *unix.Statx_t) error) error {
	for fs.lifetime.Err() == nil {
		var stat unix.Statx_t
		if err := readCurrentStat(target.descriptor, &stat); err != nil || stat.Ctime != previous {
			return err
		}
		time.Sleep(changeTimePollInterval)
		if err := touch(&stat); err != nil {
			return err
		}
	}
	return nil
}
