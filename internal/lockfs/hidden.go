package lockfs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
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
	// cachedLockTimeout is how long a removal waits for the open locks that other nodes have only cached, and
	// fullSourceLockTimeout how much longer if the source has no space for a hidden name.
	cachedLockTimeout, fullSourceLockTimeout = 5 * time.Millisecond, 2 * time.Second
	// hiddenDirectoryMode lets only the owner reach the files in a hidden directory, and any user move it to another parent.
	hiddenDirectoryMode = 0o722
)

var hiddenPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(hiddenPrefix) + `[0-9a-f]{16}$`)

func (s *source) isHiddenName(name string) bool {
	return strings.HasPrefix(name, hiddenPrefix) && s.isSharedWithNFS() && hiddenPattern.MatchString(name)
}

func newHiddenName(directory *node) entryName {
	return entryName{directory, fmt.Sprintf("%s%016x", hiddenPrefix, rand.Uint64())}
}

func renameEntry(from, to entryName) error {
	return unix.Renameat(from.parent.descriptor, from.name, to.parent.descriptor, to.name)
}

// hiddenFiles keeps the removed files of a source that is shared with NFS while any node has them open.
type hiddenFiles struct {
	fs *fileSystem
	// pending has the credentials for each entryName for which deleteWhenClosed runs, and markers its *loftlock.Lock.
	pending, markers sync.Map
	// markerCount is the number of markers that this node has taken. fileSystem.mutex guards it.
	markerCount uint64
}

// removal unlinks victim from name or, if isRename, replaces it. The caller has pinned the locks of the change, has one
// reference to victim, and on NFS no longer uses its descriptor.
type removal struct {
	fs       *fileSystem
	user     fuse.Caller
	name     entryName
	victim   *node
	isRename bool
	// change makes the caller's system call, which the source checks as checkedUser.
	change      func() error
	checkedUser credentials
}

func (r removal) run() error {
	if r.victim.isDirectory() {
		if err := r.emptyDirectory(); err != nil {
			return err
		}
		return r.change()
	}
	fs := r.fs
	var stat unix.Statx_t
	if err := readStat(r.victim.descriptor, "", &stat); err != nil {
		return err
	}
	_ = fs.advisory.waitForReleases(fs.lifetime, r.victim) // It fails only if the mount stops.
	if stat.Nlink > 1 {
		return r.removeName(false)
	}
	fs.mutex.Lock()
	isOpenHere := r.victim.handleCount > 0
	fs.mutex.Unlock()
	if isOpenHere {
		return r.removeName(true)
	}
	removeClosedFile := func() error { return r.removeName(false) }
	err := fs.hidden.runIfClosed(r.victim, cachedLockTimeout, removeClosedFile)
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return err
	}
	if err = r.removeName(true); isOutOfSpace(err) {
		if lateErr := fs.hidden.runIfClosed(r.victim, fullSourceLockTimeout, removeClosedFile); !errors.Is(lateErr, loftlock.ErrWouldBlock) {
			return lateErr
		}
	}
	return err
}

// removeName gives the file a hidden name if mustKeep, or if the NFS client would rename it to .nfsXXXX.
func (r removal) removeName(mustKeep bool) error {
	fs, hidden := r.fs, newHiddenName(r.name.parent)
	endExclusion := sync.OnceFunc(fs.excludeDescriptorUse(r.name.parent))
	defer endExclusion()
	isNameInUse := fs.source.isNFS && !fs.hidden.closeIfUnused(r.victim) && isOpenThrough(r.victim, r.name)
	if !mustKeep && !isNameInUse {
		return r.change()
	}
	defer func() {
		endExclusion()
		fs.hidden.scheduleDeletion(r.user, hidden)
	}()
	if !r.isRename {
		return r.checkedUser.run(func() error { return renameEntry(r.name, hidden) })
	}
	// With a link, the name exists throughout, even if this node dies.
	directory := r.name.parent.descriptor
	if unix.Linkat(directory, r.name.name, directory, hidden.name, 0) == nil {
		if !isNameInUse || fs.moveDescriptors(r.victim, hidden) == nil {
			return r.change()
		}
		if err := unix.Unlinkat(directory, hidden.name, 0); err != nil {
			return err
		}
	}
	return r.replaceInSteps(hidden)
}

// replaceInSteps is for a file that cannot be linked or opened again. A crash leaves it under a name that no mount hides or deletes.
func (r removal) replaceInSteps(hidden entryName) error {
	suffix := fmt.Sprintf(".replaced-%08x", rand.Uint32())
	backup := entryName{r.name.parent, r.name.name[:min(len(r.name.name), unix.NAME_MAX-len(suffix))] + suffix}
	if err := renameEntry(r.name, backup); err != nil {
		return err
	}
	if err := r.change(); err != nil {
		return errors.Join(err, renameEntry(backup, r.name))
	}
	if err := renameEntry(backup, hidden); err != nil { // The caller's rename has succeeded.
		r.fs.warn(fmt.Sprintf("the replaced version of %q remains as %q: %v", r.name.name, backup.name, err))
	}
	return nil
}

// emptyDirectory empties the victim if all its entries are hidden. The files that are still open move to a hidden directory in
// the parent, so that they keep their modes, and users who could not reach them still cannot.
func (r removal) emptyDirectory() (err error) {
	fs, directory, parent := r.fs, r.victim, r.name.parent
	var names []string
	var hasVisible bool
	_ = fs.retryAsOwner(directory, func() (err error) { // After a failure, the removal shows whether it is empty.
		names, hasVisible, err = fs.source.readHiddenEntries(directory)
		return err
	})
	if hasVisible {
		return nil
	}
	names = slices.DeleteFunc(names, func(name string) bool { return fs.hidden.deleteLastLink(entryName{directory, name}) })
	if len(names) == 0 {
		return nil
	}
	hidden := newHiddenName(parent)
	if err := unix.Mkdirat(parent.descriptor, hidden.name, unix.S_IRWXU); err != nil {
		return err
	}
	defer fs.hidden.scheduleDeletion(r.user, hidden)
	destination, err := fs.nodes.findChild(parent, hidden.name, new(unix.Statx_t))
	if err != nil {
		return err
	}
	defer fs.nodes.dropReference(destination)
	// The caller may lack write permission for the directory, whose owner then needs these bits.
	const searchBits = unix.S_IXGRP | unix.S_IXOTH
	if err := unix.Chmod(destination.getPath(), hiddenDirectoryMode|searchBits); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.Chmod(destination.getPath(), hiddenDirectoryMode)) }()
	for _, name := range names {
		moved := newHiddenName(destination)
		err := fs.retryAsOwner(directory, func() error { return renameEntry(entryName{directory, name}, moved) })
		if err != nil && !errors.Is(err, unix.ENOENT) {
			return unix.ENOTEMPTY
		}
		fs.hidden.scheduleDeletion(r.user, moved)
	}
	return nil
}

// closeIfUnused closes the descriptor of target if the caller has the only reference.
func (h *hiddenFiles) closeIfUnused(target *node) (isClosed bool) {
	fs, descriptor := h.fs, noDescriptor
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
// only cached also causes that error, unless it is released within timeout.
func (h *hiddenFiles) runIfClosed(target *node, timeout time.Duration, operation func() error) error {
	fs, start := h.fs, time.Now()
	for _, index := range []slot{openReadSlot, openWriteSlot, executionSlot} {
		own := fs.locks.getLock(lockKey{target, index})
		for own.Release(); own.Mode() != loftlock.NoMode && time.Since(start) < lookupLockTimeout; {
			time.Sleep(replyPollInterval)
		}
	}
	open := fs.locks.getResource(inodeFamily, target, loftlock.Open)
	lock, err := fs.client.TryLock(fs.lifetime, open, loftlock.EX, notifyDaemonOfBlocking)
	if errors.Is(err, loftlock.ErrWouldBlock) && timeout > 0 {
		ctx, cancel := context.WithTimeout(fs.lifetime, timeout)
		defer cancel()
		lock, err = fs.client.Lock(ctx, open, loftlock.EX, notifyDaemonOfBlocking)
	}
	if err != nil {
		if err := fs.waitUntilActive(caller{}); err != nil || fs.lifetime.Err() != nil {
			return errLocksUnavailable
		}
		return loftlock.ErrWouldBlock // After a refusal, too, the file may be open.
	}
	defer lock.UnlockAsync() //nolint:errcheck // It fails only if the lock is lost.
	return operation()
}
