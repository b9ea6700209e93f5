package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/moby/sys/mountinfo"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/principal"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// Nothing refuses a rename or a new symbolic link, so the holder looks for their effects.

// ErrPathChanged is wrapped by the error for a lock whose path leads to a file that it has not protected throughout.
var ErrPathChanged = errors.New("the locked path has changed")

const (
	// holderQueryTimeout bounds the search for another holder, so that only a release waits for a daemon that restarts.
	holderQueryTimeout = time.Second
	// mountCheckTimeout bounds the part of a release that looks inside a Loftlock mount.
	mountCheckTimeout = 500 * time.Millisecond
	// A caller that is between two of its names looks like a holder. One that is still there after holderConfirmationDelay is one.
	holderConfirmationDelay = 100 * time.Millisecond
)

// pathTrace is where a path led at the grant, as far as that is outside skippedMounts.
type pathTrace struct {
	// typedPath is absolute. directoryDestination is where its directory led.
	typedPath, destination, directoryDestination string
	skippedMounts                                []*mountinfo.Info
}

// pathWatch compares a lock's path with its state at the grant.
type pathWatch struct {
	// Lookups on a Loftlock mount can wait for the daemon. So outer skips those mounts, and only the release uses whole.
	outer, whole pathTrace

	mutex sync.Mutex
	// clearedNames had no other holder. Later callers conflict with the lock's own names.
	clearedNames []Name
	// err is final.
	err        error
	isReleased bool
}

// heldLocks has a weak.Pointer to each Lock that is not released.
var heldLocks sync.Map

func (l *Lock) startWatch(ctx context.Context, typedPath string) {
	w, r := &l.watch, l.resolution
	if !path.IsAbs(typedPath) {
		workingDirectory, _, _ := principal.GetWorkingDirectory() // The resolution has just used it.
		typedPath = workingDirectory + "/" + typedPath
	}
	if strings.HasPrefix(typedPath, "/proc/") || strings.HasPrefix(typedPath, "/dev/fd/") { // Such a link ends with its descriptor.
		typedPath = r.Path
	}
	w.whole = pathTrace{typedPath: typedPath, destination: r.Path, directoryDestination: path.Dir(r.Path)}
	w.outer = w.whole
	for _, mount := range r.volume.mounts {
		if mount.FSType == mountType { // Nothing exists below this source.
			w.outer.skippedMounts = append(w.outer.skippedMounts, &mountinfo.Info{Mountpoint: mount.Mountpoint, Source: os.DevNull + "/skipped"})
		}
	}
	if r.Path != path.Clean(typedPath) || strings.Contains(typedPath, "/..") {
		whole, outer := w.whole, w.outer // The call may outlast ctx.
		err := callStorage(ctx, func() error {
			whole.directoryDestination, outer.directoryDestination = whole.followDirectory(), outer.followDirectory()
			if len(outer.skippedMounts) > 0 {
				outer.destination = outer.followPath(typedPath)
			}
			return nil
		})
		if err == nil {
			w.whole, w.outer = whole, outer
		} else {
			w.outer.destination = ""
		}
	}
	heldLocks.Store(weak.Make(l), nil)
	runtime.AddCleanup(l, func(key weak.Pointer[Lock]) { heldLocks.Delete(key) }, weak.Make(l))
}

// followPath returns where filePath leads, or "".
func (w *pathTrace) followPath(filePath string) string {
	walk, err := walkPath(filePath, w.skippedMounts)
	if err != nil {
		return ""
	}
	return joinComponents(walk.components)
}

func (w *pathTrace) followDirectory() string {
	directory, _ := path.Split(strings.TrimRight(w.typedPath, "/"))
	return w.followPath("/" + directory)
}

// CheckPath returns an error that wraps [ErrPathChanged] if a symbolic link in the lock's path leads elsewhere, or if a
// rename has put the file under another holder's lock too. CheckPath calls lstat on each component
// outside Loftlock mounts. After a rename it also asks the daemon, for at most 1 s. If the other holders are then unknown,
// its error wraps [loftlock.ErrUnavailable], and a later call can succeed.
func (l *Lock) CheckPath(ctx context.Context) error { return l.checkPath(ctx, false) }

// errLinkSwitched is not final. Switching a link under its own exclusive lock is a way to publish.
var errLinkSwitched = fmt.Errorf("%w: its last component is a symbolic link with a new target", ErrPathChanged)

// errHoldersUnknown is not final either.
var errHoldersUnknown = fmt.Errorf("%w: the locked path or file has changed, and a silent node may hide another holder", loftlock.ErrUnavailable)

func (l *Lock) checkPath(ctx context.Context, isRelease bool) error {
	w := &l.watch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A suspension does not end the lock, and no later check follows that of the release.
	if w.err != nil || w.isReleased || l.client.Err() != nil || !isRelease && !l.locks[0].Valid() {
		return w.err
	}
	err := l.findPathChange(ctx, &w.outer)
	for isRelease && errors.Is(err, errHoldersUnknown) && sleepContext(ctx, holderQueryInterval) == nil && l.client.Err() == nil {
		err = cmp.Or(l.findPathChange(ctx, &w.outer), context.Cause(ctx))
	}
	if isOnMount := l.resolution.IsOnMount() || w.outer.destination != w.whole.destination; isRelease && isOnMount && err == nil {
		limited, cancel := context.WithTimeout(ctx, mountCheckTimeout)
		defer cancel()
		if err = l.findPathChange(limited, &w.whole); errors.Is(err, errHoldersUnknown) {
			return nil // A mount refuses the changes that give two holders.
		}
	}
	switch isSwitch := errors.Is(err, errLinkSwitched); {
	case isSwitch && isRelease:
		return nil
	case !isSwitch && errors.Is(err, ErrPathChanged):
		w.err = err
	}
	return err
}

func (l *Lock) findPathChange(ctx context.Context, w *pathTrace) error {
	r := l.resolution
	var components []string
	var inodes []inode
	isSameDirectory := false
	if err := callStorage(ctx, func() error {
		walk, err := walkPath(w.typedPath, w.skippedMounts)
		components, inodes = walk.components, walk.inodes
		isSameDirectory = joinComponents(components) == w.destination || w.followDirectory() == w.directoryDestination
		return err
	}); err != nil || w.destination == "" {
		return nil //nolint:nilerr // The holder cannot use the path either.
	}
	current, exists := joinComponents(components), len(inodes) == len(components) && len(inodes) > 0
	if current != w.destination {
		isHeld := slices.ContainsFunc(r.Names, func(name Name) bool { return name.Name == current })
		if isHeld || !exists && current == path.Clean(w.typedPath) { // The link is only removed.
			return nil
		}
		isSwitch := isSameDirectory && l.isWriter
		if isSwitch && exists && inodes[len(inodes)-1].device == r.deepest.device {
			holder, err := l.findOtherHolder(ctx, r.getInodeName(inodes[len(inodes)-1]))
			if err != nil {
				return errHoldersUnknown
			}
			isSwitch = holder == nil
		}
		if isSwitch {
			return errLinkSwitched
		}
		return fmt.Errorf("%w: %q leads to %q instead of %q", ErrPathChanged, w.typedPath, current, w.destination)
	}
	if current != r.Path || r.IsOnMount() && len(w.skippedMounts) > 0 {
		return nil
	}
	for _, name := range l.listUnheldNames(inodes, exists) {
		if slices.Contains(l.watch.clearedNames, name) {
			continue
		}
		holder, err := l.findOtherHolder(ctx, name)
		if holder != nil {
			return fmt.Errorf("%w: after a rename, process %d on node %d also holds the file of %q, in %v",
				ErrPathChanged, holder.PID, holder.Node, w.typedPath, holder.Mode)
		} else if err != nil {
			return errHoldersUnknown
		}
		l.watch.clearedNames = append(l.watch.clearedNames, name)
	}
	return nil
}

// listUnheldNames returns the name of another file that is now at the path, and that of the locked file's new path.
func (l *Lock) listUnheldNames(inodes []inode, exists bool) (names []Name) {
	r := l.resolution
	if exists {
		file := inodes[len(inodes)-1]
		if r.exists && file.device == r.file.device && file.number == r.file.number {
			return nil
		}
		names = append(names, r.getInodeName(file))
	}
	if moved := l.pin.readPath(); r.exists && moved != r.Path && moved != "" && containsPath(r.volume.mount, moved) {
		names = append(names, Name{Lockspace: r.volume.lockspace, Name: r.volume.getPathName(r.volume.trees[0], moved)})
	}
	return names
}

func (r *Resolution) getInodeName(file inode) Name {
	return Name{Lockspace: r.volume.lockspace, Name: fmt.Sprintf("%sflock/%d", r.volume.prefix, file.number)}
}

// findOtherHolder returns a conflicting holder of name that is neither this client nor an enclosing `loftlock run`, or nil.
func (l *Lock) findOtherHolder(ctx context.Context, name Name) (*loftlock.LockEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, holderQueryTimeout)
	defer cancel()
	candidates, err := l.listOtherHolders(ctx, name)
	if len(candidates) == 0 {
		return nil, err
	}
	time.Sleep(holderConfirmationDelay)
	holders, err := l.listOtherHolders(ctx, name)
	for _, holder := range holders {
		if slices.ContainsFunc(candidates, func(other loftlock.LockEntry) bool { return other.Sequence == holder.Sequence }) {
			return &holder, nil
		}
	}
	return nil, err
}

func (l *Lock) listOtherHolders(ctx context.Context, name Name) ([]loftlock.LockEntry, error) {
	last := l.locks[len(l.locks)-1]
	dump, err := l.client.GetLocks(ctx, name.Resource(last.Kind()))
	if err != nil {
		return nil, err
	}
	if !linksearch.HasAllHolders(dump) || !linksearch.HasLocalHolders(dump, l.client.Node()) {
		// A request has a silent master replaced, and the next one can grant what the silent node cannot conflict with.
		probe, err := l.client.TryLock(ctx, name.Resource(last.Kind()), last.Mode(), loftlock.IgnoreWaiters())
		if err == nil {
			return nil, probe.Unlock(ctx)
		}
		return nil, err
	}
	holders := slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return !holder.Mode.ConflictsWith(last.Mode()) || l.isOwnGrant(name, holder.Sequence) ||
			linksearch.IsEnclosingHolder(name.Name, holder.Sequence, holder.Node, holder.PID) ||
			l.resolution.IsOnMount() && holder.Node == l.client.Node() && int(holder.PID) == principal.GetPID() // its own flock(2)
	})
	// A caller that came after the rename holds the new path while it waits for this lock's entry or inode.
	for _, held := range l.resolution.Names {
		isEntry := strings.HasPrefix(held.Name, l.resolution.volume.prefix+"entry/")
		if len(holders) == 0 || !l.resolution.exists || !isEntry && held != l.resolution.inodeName {
			continue
		}
		own, err := l.client.GetLocks(ctx, held.Resource(last.Kind()))
		if err != nil || own.DemotedNode != 0 && own.DemotedNode == own.MasterNode {
			return nil, cmp.Or(err, errHoldersUnknown)
		}
		holders = slices.DeleteFunc(holders, func(holder loftlock.LockEntry) bool {
			return slices.ContainsFunc(own.Waiting, func(waiter loftlock.LockEntry) bool { return waiter.Node == holder.Node && waiter.PID == holder.PID })
		})
	}
	return holders, nil
}

func (l *Lock) isOwnGrant(name Name, sequence uint64) bool {
	for key := range heldLocks.Range {
		pointer, _ := key.(weak.Pointer[Lock])
		if other := pointer.Value(); other != nil && other.client == l.client && other.Sequences()[name] == sequence && sequence != 0 {
			return true
		}
	}
	return false
}
