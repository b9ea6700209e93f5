package lockfs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// An NFS server frees a file with its last name, even if another client has it open. So a node that removes a name
// first tries the file's open lock in EX. If that fails, the file gets a hidden name until the lock is free.

const (
	hiddenPrefix = ".loftlock-removed-"
	// The intervals between the attempts to delete a hidden file. A waiting request would block later opens.
	minDeletionInterval, maxDeletionInterval = 10 * time.Millisecond, 2 * time.Second
)

var hiddenPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(hiddenPrefix) + `[0-9a-f]{16}$`)

func (s *source) isHiddenName(name string) bool {
	return s.isNFS && strings.HasPrefix(name, hiddenPrefix) && hiddenPattern.MatchString(name)
}

// hiddenFiles keeps the removed files of an NFS source while any node has them open.
type hiddenFiles struct {
	fs *fileSystem
	// pending has the credentials for each entryName for which deleteWhenClosed runs.
	pending sync.Map
	// mutex serializes the changes of hidden names, since the pins of one node do not exclude each other.
	mutex sync.Mutex
}

// getMarker returns the resource that a node holds in CW while it waits to delete file. An inode number is reused, so
// there is none without a file handle.
func (h *hiddenFiles) getMarker(file identity) (marker loftlock.Resource, isAvailable bool) {
	name := fmt.Sprintf("%s/%d/%x", removedFamily, file.inode, file.fileHandle)
	return loftlock.Resource{Lockspace: h.fs.lockspace, Name: name}, file.fileHandle != ""
}

func (h *hiddenFiles) hasHiddenName(file *node) bool {
	marker, isAvailable := h.getMarker(file.identity)
	if !isAvailable {
		return false
	}
	lock, err := h.fs.client.TryLock(h.fs.lifetime, marker, loftlock.PR, notifyDaemonOfBlocking)
	if err == nil {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
	return errors.Is(err, loftlock.ErrWouldBlock)
}

// countVisibleLinks corrects linkCount for a hidden name. It needs the meta lock of file.
func (h *hiddenFiles) countVisibleLinks(file *node, linkCount uint32) uint32 {
	if !h.fs.source.isNFS || linkCount == 0 {
		return linkCount
	}
	h.fs.mutex.Lock()
	mayBeRemoved := file.isRegular() && (file.wasUnlinked || file.cache.conflictDeadlines[metaSlot] != 0)
	h.fs.mutex.Unlock()
	if mayBeRemoved && h.hasHiddenName(file) {
		linkCount--
	}
	return linkCount
}

// isRemoved reports whether the only name of file is hidden. It needs the meta lock of file.
func (h *hiddenFiles) isRemoved(file *node) bool {
	var stat unix.Statx_t
	return h.fs.source.isNFS && readStat(file.descriptor, "", &stat) == nil && stat.Nlink == 1 && h.hasHiddenName(file)
}

// removeFile runs change, which unlinks victim from name or, if isRename, replaces it. The caller has pinned the locks
// of the change, has one reference to victim, and no longer uses its descriptor.
func (h *hiddenFiles) removeFile(
	user fuse.Caller, name entryName, victim *node, isRename bool, change func() error,
) error {
	if victim.isDirectory() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if err := h.moveToParent(user, victim, name.parent); err != nil {
			return err
		}
		return change()
	}
	var stat unix.Statx_t
	if err := readStat(victim.descriptor, "", &stat); err != nil {
		return err
	}
	// The NFS client would rename a file that is open here to .nfsXXXX, which makes rmdir fail.
	isOpenHere := !h.closeIfUnused(victim)
	if !isOpenHere && stat.Nlink > 1 {
		return change()
	}
	if !isOpenHere {
		if err := h.runIfClosed(victim, change); !errors.Is(err, loftlock.ErrWouldBlock) {
			return err
		}
	}
	directory, hiddenName := name.parent.descriptor, fmt.Sprintf("%s%016x", hiddenPrefix, rand.Uint64())
	defer h.scheduleDeletion(user, entryName{name.parent, hiddenName})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// With a link, the name exists throughout, even if this node dies.
	if isRename && !isOpenHere && unix.Linkat(directory, name.name, directory, hiddenName, 0) == nil {
		return change()
	}
	if err := unix.Renameat(directory, name.name, directory, hiddenName); err != nil || !isRename {
		return err
	}
	if err := change(); err != nil {
		return errors.Join(err, unix.Renameat(directory, hiddenName, directory, name.name))
	}
	return nil
}

// closeIfUnused closes the descriptor of target if the caller has the only reference.
func (h *hiddenFiles) closeIfUnused(target *node) (isClosed bool) {
	fs, descriptor := h.fs, noDescriptor
	_ = fs.advisory.waitForReleases(fs.lifetime, target) // It fails only if the mount stops.
	fs.mutex.Lock()
	target.wasUnlinked = true
	if isClosed = target.referenceCount == 1; isClosed {
		descriptor = fs.nodes.takeDescriptor(target)
	}
	fs.mutex.Unlock()
	closeDescriptor(descriptor)
	return isClosed
}

// runIfClosed runs operation while no node can open target, or returns ErrWouldBlock. A lock that another node has
// only cached also causes that error, and is then released.
func (h *hiddenFiles) runIfClosed(target *node, operation func() error) error {
	start := time.Now()
	for _, index := range []slot{openReadSlot, openWriteSlot, executionSlot} {
		own := h.fs.locks.getLock(lockKey{target, index})
		for own.Release(); own.Mode() != loftlock.NoMode && time.Since(start) < lookupLockTimeout; {
			time.Sleep(replyPollInterval)
		}
	}
	lock, err := h.fs.client.TryLock(h.fs.lifetime, h.fs.locks.getResource(inodeFamily, target, loftlock.Open), loftlock.EX,
		notifyDaemonOfBlocking)
	if err != nil {
		if err := h.fs.waitUntilActive(caller{}); err != nil || h.fs.lifetime.Err() != nil {
			return errLocksUnavailable
		}
		return loftlock.ErrWouldBlock // After a refusal, too, the file may be open.
	}
	defer lock.UnlockAsync() //nolint:errcheck // It fails only if the lock is lost.
	return operation()
}

// moveToParent empties directory, if all its entries are hidden.
func (h *hiddenFiles) moveToParent(user fuse.Caller, directory, parent *node) error {
	names, hasVisible := h.fs.source.listHiddenEntries(directory)
	if hasVisible || len(names) == 0 {
		return nil
	}
	var directoryStat, parentStat, stat unix.Statx_t
	if err := errors.Join(readStat(directory.descriptor, "", &directoryStat),
		readStat(parent.descriptor, "", &parentStat)); err != nil {
		return err
	}
	// These are the permissions of the classes of users that can search only the parent.
	exposedBits := (parentStat.Mode &^ directoryStat.Mode & (unix.S_IXGRP | unix.S_IXOTH)) * unix.S_IRWXO
	for _, name := range names {
		err := readStat(directory.descriptor, name, &stat)
		if err == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG && stat.Mode&exposedBits != 0 {
			err = unix.Fchmodat(directory.descriptor, name, uint32(stat.Mode&^exposedBits&^unix.S_IFMT), 0)
		}
		if err != nil || unix.Renameat(directory.descriptor, name, parent.descriptor, name) != nil {
			return unix.ENOTEMPTY
		}
		h.scheduleDeletion(user, entryName{parent, name})
	}
	return nil
}

// scheduleDeletion starts deleteWhenClosed, unless it runs. The caller has a reference to the parent.
func (h *hiddenFiles) scheduleDeletion(user fuse.Caller, name entryName) {
	h.scheduleDeletionAs(h.fs.readCredentials(user), name)
}

func (h *hiddenFiles) scheduleDeletionAs(user credentials, name entryName) {
	if _, isPending := h.pending.LoadOrStore(name, user); isPending {
		return
	}
	h.fs.mutex.Lock()
	h.fs.nodes.addReference(name.parent)
	h.fs.mutex.Unlock()
	go h.deleteWhenClosed(user, name, h.lockMarker(name))
}

// lockMarker returns nil after a failure, which leaves the hidden name in the file's link count.
func (h *hiddenFiles) lockMarker(name entryName) (lock *loftlock.Lock) {
	var stat unix.Statx_t
	if readStat(name.parent.descriptor, name.name, &stat) != nil {
		return nil
	}
	if marker, isAvailable := h.getMarker(readIdentity(name.parent.descriptor, name.name, &stat)); isAvailable {
		lock, _ = h.fs.client.Lock(h.fs.lifetime, marker, loftlock.CW, notifyDaemonOfBlocking)
	}
	return lock
}

// deleteWhenClosed leaves the file to the next listing of its directory after an error, or if the mount stops.
func (h *hiddenFiles) deleteWhenClosed(user credentials, name entryName, marker *loftlock.Lock) {
	if marker != nil {
		defer marker.UnlockAsync() //nolint:errcheck // It fails only if the lock is lost.
	}
	defer h.fs.nodes.dropReference(name.parent)
	defer h.pending.Delete(name)
	for interval := minDeletionInterval; sleepContext(h.fs.lifetime, interval) == nil; {
		var err error
		h.fs.gate.runTask(func() { err = user.run(func() error { return h.tryDelete(name) }) })
		if !errors.Is(err, loftlock.ErrWouldBlock) {
			return
		}
		interval = min(2*interval, maxDeletionInterval)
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
	if err := h.runIfClosed(file, func() error { return nil }); err != nil {
		return err
	}
	return fs.locks.withLocks(caller{}, func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if !h.closeIfUnused(file) {
			return loftlock.ErrWouldBlock
		}
		return h.runIfClosed(file, func() error {
			return errors.Join(unix.Unlinkat(name.parent.descriptor, name.name, 0),
				fs.publishDirectoryChange(name.parent))
		})
	}, claimMeta(name.parent, loftlock.EX), claimMeta(file, loftlock.EX))
}
