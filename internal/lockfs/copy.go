package lockfs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// maxCopyBytes bounds how long one copy_file_range pins its locks.
const maxCopyBytes = 64 << 20

// copyCall is a copy_file_range. After the reply the kernel discards whole pages of the destination, even dirty ones. So
// no handle may permit a writable mapping until the call has returned.
type copyCall struct {
	threadCall
	// handled is closed just before the reply.
	handled chan struct{}
	// hasCopied is set before that. Only such a call discards pages, and it advances the counter afterwards.
	hasCopied bool
}

// beginCopy returns nil if target may be mapped for writing, or if the end of the call would not be visible.
func (fs *fileSystem) beginCopy(from caller, opcode fusedev.Opcode, target *node) *copyCall {
	started, counters := &copyCall{threadCall: newThreadCall(from, opcode, target), handled: make(chan struct{})}, callerinfo.ReadIOCounters(from.threadID)
	started.counter, started.count = "syscw", counters.GetCount("syscw")
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if target.cache.readWriteCount > 0 || counters == "" {
		return nil
	}
	target.cache.lastCopy = started // The kernel serializes the calls that change one file.
	return started
}

// waitForCopy returns once the call of last has returned.
func (fs *fileSystem) waitForCopy(from caller, target *node, last *copyCall) error {
	if err := from.waitForChannel(fs.lifetime, last.handled); err != nil {
		return err
	}
	for hasEnded := !last.hasCopied; !hasEnded; {
		hasEnded = fs.writeCalls.waitForCall(last.threadCall, blockedCallTimeout, func() bool { return fs.lifetime.Err() != nil })
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if target.cache.lastCopy == last {
		target.cache.lastCopy = nil
	}
	return nil
}

// CopyFileRange implements fuse.RawFileSystem.
func (fs *fileSystem) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, destination, from := fs.getHandle(in.FhIn), fs.getHandle(in.FhOut), newCaller(cancel, &in.InHeader)
	target := destination.node
	target.size.beginChange()
	started := fs.beginCopy(from, fusedev.Opcode(in.Opcode), target)
	if started == nil {
		return 0, fuse.Status(unix.EOPNOTSUPP) // The kernel now reads and writes instead.
	}
	defer close(started.handled)
	required := claimData(target, loftlock.EX)
	claims := []claim{required}
	if source.node != target {
		claims = append(claims, claimData(source.node, loftlock.PR))
	}
	var pins pinSet
	length := int(min(in.Len, maxCopyBytes))
	pin, err := fs.sizes.pinForGrowth(target, in.OffOut+uint64(length), func() (pin lockcache.Pin, err error) {
		if pins, err = fs.locks.pinLocks(from, claims...); err == nil {
			pin = pins[slices.Index(claims, required)]
		}
		return pin, err
	}, func(lockcache.Pin) { pins.unpinAll() })
	if err != nil {
		return 0, toStatus(err)
	}
	defer pins.unpinAll()
	changed := byteRange{int64(in.OffOut), int64(in.OffOut) + int64(length)}
	err = fs.changeData(from, fusedev.Opcode(in.Opcode), target, pin, changed, func() error {
		if err := fs.clearSetIDBits(in.Caller, target); err != nil {
			return err
		}
		sourceDescriptor, err := fs.getHandleDescriptor(source)
		if err != nil {
			return err
		}
		return fs.removals.allocateSpace(func() (err error) {
			length, err = unix.CopyFileRange(sourceDescriptor, new(int64(in.OffIn)), destination.descriptor,
				new(changed.start), int(changed.end-changed.start), 0)
			return err
		})
	})
	started.hasCopied = err == nil && length > 0
	return uint32(max(length, 0)), toStatus(err)
}
