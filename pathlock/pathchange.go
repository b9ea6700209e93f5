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
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// Outside a Loftlock mount nothing can refuse a rename or a new symbolic link, so the holder looks for their effects.

// ErrPathChanged is wrapped by the error for a lock whose path leads to a file that it has not protected throughout.
var ErrPathChanged = errors.New("the locked path has changed")

const (
	// holderQueryTimeout bounds the search for another holder, so that no check waits for a daemon that restarts.
	holderQueryTimeout = time.Second
	// A caller that is between two of its names looks like a holder. One that is still there after holderConfirmationDelay is one.
	holderConfirmationDelay = 100 * time.Millisecond
)

// pathWatch compares a lock's path with its state at the grant.
type pathWatch struct {
	// typedPath is absolute, and destination is where it led, as far as that is outside skippedMounts.
	typedPath, destination string
	// directoryDestination is the same for the directory of typedPath.
	directoryDestination string
	skippedMounts        []*mountinfo.Info

	mutex sync.Mutex
	// clearedNames had no other holder. Later callers conflict with the lock's own names.
	clearedNames []Name
	// err is final.
	err error
}

// heldLocks has a weak.Pointer to each Lock that is not released.
var heldLocks sync.Map

func (l *Lock) startWatch(typedPath string) {
	w, r := &l.watch, l.resolution
	w.typedPath, w.destination = typedPath, r.Path
	if !path.IsAbs(typedPath) {
		workingDirectory, _ := unix.Getwd() // The resolution has just used it.
		w.typedPath = workingDirectory + "/" + typedPath
	}
	if strings.HasPrefix(w.typedPath, "/proc/") || strings.HasPrefix(w.typedPath, "/dev/fd/") { // Such a link ends with its descriptor.
		w.typedPath = r.Path
	}
	for _, mount := range r.volume.mounts {
		if strings.HasSuffix(mount.FSType, ".loftlock") { // Its lookups can wait for the daemon. Nothing exists below this source.
			w.skippedMounts = append(w.skippedMounts, &mountinfo.Info{Mountpoint: mount.Mountpoint, Source: os.DevNull + "/skipped"})
		}
	}
	if len(w.skippedMounts) > 0 {
		w.destination = cmp.Or(w.followPath(w.typedPath), w.destination)
	}
	if w.directoryDestination = path.Dir(w.destination); w.destination != path.Clean(w.typedPath) {
		w.directoryDestination = w.followDirectory()
	}
	heldLocks.Store(weak.Make(l), nil)
	runtime.AddCleanup(l, func(key weak.Pointer[Lock]) { heldLocks.Delete(key) }, weak.Make(l))
}

// followPath returns where filePath leads, or "".
func (w *pathWatch) followPath(filePath string) string {
	components, _, err := walkPath(filePath, w.skippedMounts)
	if err != nil {
		return ""
	}
	return joinComponents(components)
}

func (w *pathWatch) followDirectory() string {
	directory, _ := path.Split(strings.TrimRight(w.typedPath, "/"))
	return w.followPath("/" + directory)
}

// CheckPath returns an error that wraps [ErrPathChanged] if a symbolic link in the lock's path leads elsewhere, or if a
// rename has put the file under another holder's lock too. CheckPath calls lstat on each component
// outside Loftlock mounts. After a rename it also asks the daemon, for at most 1 s.
func (l *Lock) CheckPath(ctx context.Context) error { return l.checkPath(ctx, false) }

// errLinkSwitched is the only result that is not final. Switching a link under its own exclusive lock is a way to publish.
var errLinkSwitched = fmt.Errorf("%w: its last component is a symbolic link with a new target", ErrPathChanged)

func (l *Lock) checkPath(ctx context.Context, isRelease bool) error {
	w := &l.watch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil || !l.locks[0].Valid() {
		return w.err
	}
	err := l.findPathChange(ctx)
	if !errors.Is(err, errLinkSwitched) {
		w.err = err
	} else if isRelease {
		return nil
	}
	return err
}

func (l *Lock) findPathChange(ctx context.Context) error {
	w, r := &l.watch, l.resolution
	var components []string
	var inodes []inode
	isSameDirectory := false
	if err := callStorage(ctx, func() (err error) {
		components, inodes, err = walkPath(w.typedPath, w.skippedMounts)
		isSameDirectory = joinComponents(components) == w.destination || w.followDirectory() == w.directoryDestination
		return err
	}); err != nil {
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
			holder, _ := l.findOtherHolder(ctx, r.getInodeName(inodes[len(inodes)-1])) // A silent daemon shows none.
			isSwitch = holder == nil
		}
		if isSwitch {
			return errLinkSwitched
		}
		return fmt.Errorf("%w: %q leads to %q instead of %q", ErrPathChanged, w.typedPath, current, w.destination)
	}
	for _, name := range l.listUnheldNames(inodes, exists) {
		if slices.Contains(w.clearedNames, name) {
			continue
		}
		holder, err := l.findOtherHolder(ctx, name)
		if holder != nil {
			return fmt.Errorf("%w: after a rename, process %d on node %d also holds the file of %q, in %v",
				ErrPathChanged, holder.PID, holder.Node, w.typedPath, holder.Mode)
		} else if err == nil {
			w.clearedNames = append(w.clearedNames, name)
		}
	}
	return nil
}

// listUnheldNames returns the name of another file that is now at the path, and that of the locked file's new path.
func (l *Lock) listUnheldNames(inodes []inode, exists bool) (names []Name) {
	r := l.resolution
	if r.IsOnMount() || r.Path != l.watch.destination {
		return nil
	}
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
	holders := slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return !holder.Mode.ConflictsWith(last.Mode()) || l.isOwnGrant(name, holder.Sequence)
	})
	if len(holders) == 0 || !l.resolution.exists {
		return holders, err
	}
	// A caller that came after the rename holds the new path while it waits for this lock's inode.
	own, err := l.client.GetLocks(ctx, l.resolution.inodeName.Resource(last.Kind()))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(holders, func(holder loftlock.LockEntry) bool {
		return slices.ContainsFunc(own.Waiting, func(waiter loftlock.LockEntry) bool { return waiter.Node == holder.Node && waiter.PID == holder.PID })
	}), nil
}

func (l *Lock) isOwnGrant(name Name, sequence uint64) bool {
	for key := range heldLocks.Range {
		pointer, _ := key.(weak.Pointer[Lock])
		if other := pointer.Value(); other != nil && other.client == l.client && other.Sequences()[name] == sequence && sequence != 0 {
			return true
		}
	}
	return linksearch.IsEnclosingGrant(name.Name, sequence)
}
