package lockfs

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The intervals between the attempts to delete a hidden file. A waiting request would block later opens.
const minDeletionInterval, maxDeletionInterval = 10 * time.Millisecond, 2 * time.Second

func (s *source) listAllHiddenEntries(directory *node) (hiddenNames []string, err error) {
	file, err := os.OpenFile(directory.getPath(), unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	return slices.DeleteFunc(names, func(name string) bool { return !s.isHiddenName(name) }), err
}

// scheduleDeletion starts deleteWhenClosed, unless it runs. The caller has a reference to the parent.
func (h *hiddenFiles) scheduleDeletion(user fuse.Caller, name entryName) {
	h.scheduleDeletionAs(h.fs.readNFSCredentials(user), name)
}

func (h *hiddenFiles) scheduleDeletionAs(user credentials, name entryName) {
	if _, isPending := h.pending.LoadOrStore(name, user); isPending {
		return
	}
	h.fs.mutex.Lock()
	h.fs.nodes.addReference(name.parent)
	h.fs.mutex.Unlock()
	_ = user.runOnOwnThread(func() error { // deleteWhenClosed ends after the same failure.
		h.lockMarker(name)
		return nil
	})
	go h.deleteWhenClosed(user, name)
}

// deleteWhenClosed leaves the file to the next listing of its directory after an error, or if the mount stops.
func (h *hiddenFiles) deleteWhenClosed(user credentials, name entryName) {
	for interval := minDeletionInterval; sleepContext(h.fs.lifetime, interval) == nil; interval = min(2*interval, maxDeletionInterval) {
		isFinished := false
		h.fs.gate.runTask(func() {
			if isFinished = !errors.Is(user.run(func() error { return h.tryDelete(name) }), loftlock.ErrWouldBlock); isFinished {
				h.unlockMarker(name)
				h.pending.Delete(name)
				h.fs.nodes.dropReference(name.parent)
			}
		})
		if isFinished {
			return
		}
	}
}

func (h *hiddenFiles) tryDelete(name entryName) error {
	fs := h.fs
	file, err := fs.nodes.findChild(name.parent, name.name, new(unix.Statx_t))
	if err != nil {
		return err
	}
	defer fs.nodes.dropReference(file)
	// The first check spares the directory's lock.
	if file.isDirectory() {
		err = h.scheduleEntries(file)
	} else {
		err = h.runIfClosed(file, 0, func() error { return nil })
	}
	if err != nil {
		return err
	}
	// Unlike pins, separate locks exclude the requests of this node too, whose modification time the deletion would replace.
	ctx := fs.gate.getWaitContext(fs.lifetime)
	for _, target := range slices.SortedFunc(slices.Values([]*node{name.parent, file}), func(a, b *node) int { return cmp.Compare(a.inode, b.inode) }) {
		lock, err := fs.client.Lock(ctx, fs.locks.getResource(inodeFamily, target, loftlock.Meta), loftlock.EX, notifyDaemonOfBlocking)
		if err != nil {
			return loftlock.ErrWouldBlock // deleteWhenClosed ends with the mount.
		}
		defer lock.UnlockAsync() //nolint:errcheck // It fails only if the lock is lost.
	}
	if err := fs.waitUntilActive(caller{}); err != nil {
		return err
	}
	return fs.runChange(func() error {
		return fs.keepModificationTime(name.parent, func() error { return h.deleteEntry(name, file) })
	})
}

// scheduleEntries returns ErrWouldBlock unless directory, which is hidden, is empty or may be.
func (h *hiddenFiles) scheduleEntries(directory *node) error {
	var names []string
	_ = h.fs.retryAsOwner(directory, func() (err error) { // After a failure, the removal shows whether it is empty.
		names, err = h.fs.source.listAllHiddenEntries(directory)
		for _, name := range names {
			h.scheduleDeletionAs(h.fs.readThreadCredentials(), entryName{directory, name})
		}
		return err
	})
	if len(names) > 0 {
		return loftlock.ErrWouldBlock
	}
	return nil
}

// deleteEntry deletes name, which leads to file, or returns ErrWouldBlock. It needs the meta lock of the directory.
func (h *hiddenFiles) deleteEntry(name entryName, file *node) error {
	fs := h.fs
	unlink := func(flags int) error {
		return fs.retryAsOwner(name.parent, func() error { return unix.Unlinkat(name.parent.descriptor, name.name, flags) })
	}
	if file.isDirectory() {
		if err := unlink(unix.AT_REMOVEDIR); !errors.Is(err, unix.ENOTEMPTY) {
			return err
		}
		return loftlock.ErrWouldBlock
	}
	_ = fs.advisory.waitForReleases(fs.lifetime, file) // It fails only if the mount stops.
	return h.runIfClosed(file, 0, func() error {
		if h.unlockMarker(name); h.isMarked(file) {
			return loftlock.ErrWouldBlock
		}
		if !fs.source.isNFS {
			defer fs.removals.retainLockedInode(file)
			fs.mutex.Lock()
			fs.removals.watchRemoval(file)
			fs.mutex.Unlock()
			return unlink(0)
		}
		defer fs.excludeDescriptorUse(name.parent)()
		if !h.closeIfUnused(file) && isOpenThrough(file, name) {
			return loftlock.ErrWouldBlock
		}
		return unlink(0)
	})
}

// deleteLastLink deletes name if its file is closed and has no other, whose link count would need the file's meta lock.
func (h *hiddenFiles) deleteLastLink(name entryName) (isDeleted bool) {
	var stat unix.Statx_t
	file, err := h.fs.nodes.findChild(name.parent, name.name, &stat)
	if err != nil {
		return errors.Is(err, unix.ENOENT)
	}
	defer h.fs.nodes.dropReference(file)
	return (file.isDirectory() || readCurrentStat(file.descriptor, &stat) == nil && stat.Nlink == 1) && h.deleteEntry(name, file) == nil
}

// keepModificationTime runs change, which changes the entries of directory, and then restores its modification time if the
// source permits that. No other request may change directory meanwhile.
func (fs *fileSystem) keepModificationTime(directory *node, change func() error) error {
	var previous unix.Statx_t
	if err := readCurrentStat(directory.descriptor, &previous); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Sec: previous.Mtime.Sec, Nsec: int64(previous.Mtime.Nsec)}}
	setTime := func() error {
		return fs.retryAsOwner(directory, func() error { return unix.UtimesNano(directory.getPath(), times) })
	}
	if setTime() != nil {
		times = nil // The current time needs only write permission.
	}
	return fs.advanceChangeTime(directory, previous.Ctime, func(*unix.Statx_t) error { return setTime() })
}
