package lockfs

import (
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// The kernel has one entry for a directory. A lookup that finds it elsewhere moves that entry if two try-locks succeed,
// and otherwise fails with an ESTALE that the mount never sees. So this file records where the kernel has each
// directory. A program's lookup gets the directory's ID only there, and only settleDirectory moves it.

// maxSettleFailureCount is the number of consecutive failures of settleDirectory after which the mount is assumed not to
// reach the directory, for example because another mount covers its path.
const maxSettleFailureCount = 8

// location is where the kernel has a node. fileSystem.mutex guards it.
type location struct {
	// name is from the last lookup or local rename of a file.
	name entryName
	// version counts the replies after which a system call may hold the node under an outdated name. No call holds a
	// file so once settledVersion equals it.
	version, settledVersion uint64
	// isSettling is set while the goroutine of startSettling runs, and mustSettle makes it repeat.
	isSettling, mustSettle bool

	// The other fields are for directories. The kernel has the directory at entry, or will have after the replies in
	// transit, unless isUncertain or pendingMove is set.
	entry       cachedEntry
	isUncertain bool
	// pendingMove has got the directory's ID for another entry, and has not returned yet.
	pendingMove        *ownLookup
	settleFailureCount int
	// moveMutex serializes moveDirectory. It is locked before fileSystem.mutex.
	moveMutex sync.Mutex
	watch     *directoryWatch
	// ownLocation is the last published location, if the kernel has made that move itself.
	ownLocation string
}

func (l *location) isAt(entry cachedEntry) bool {
	return l.entry == entry && !l.isUncertain && l.pendingMove == nil
}

func (l *location) setEntry(entry cachedEntry) {
	l.entry, l.isUncertain, l.pendingMove, l.settleFailureCount = entry, false, nil, 0
}

// recordFileName notes that a lookup has found file at name, and reports whether a call may hold it under another.
func (t *moveTracker) recordFileName(name entryName, file *node) (isMoving bool) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	current := &file.location
	if file.lookupCount > 0 && current.name != name {
		current.name = name
		current.version++
	}
	if isMoving = file.lookupCount > 0 && current.version != current.settledVersion; isMoving {
		t.startSettling(file)
	}
	return isMoving
}

// admitDirectory reports whether a lookup that has found directory at entry may give the kernel its ID. Otherwise it
// starts to move the directory. The caller has pinned the meta lock of the parent.
func (t *moveTracker) admitDirectory(from caller, entry cachedEntry, directory *node) bool {
	own, current := t.findOwnLookup(from.threadID), &directory.location
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	isMover := own != nil && own.directory == directory
	if own != nil {
		own.foundEntry = cachedEntry{}
	}
	if !isMover {
		t.waitForPendingMove(current)
	}
	if directory.lookupCount == 0 {
		current.setEntry(entry)
	}
	switch {
	case isMover && current.isAt(entry):
		own.foundEntry = entry
	case isMover && own.version == current.version:
		own.foundEntry, current.pendingMove = entry, own
	case current.isAt(entry):
		current.version++
	default:
		t.startSettling(directory)
		return false
	}
	return true
}

// waitForPendingMove avoids an alias that would displace an entry that has just been moved. It gives up if the moving
// thread may be waiting for the caller. It releases the mutex, which the caller holds, meanwhile.
func (t *moveTracker) waitForPendingMove(current *location) {
	for start, state := time.Now(), ""; current.pendingMove != nil && state != "D" &&
		time.Since(start) < mountlink.CacheTimeoutMargin; {
		threadID := current.pendingMove.threadID
		t.fs.mutex.Unlock()
		time.Sleep(replyPollInterval)
		state, _ = callerinfo.ReadActivity(threadID)
		t.fs.mutex.Lock()
	}
}

// delegateMove reports whether a program's lookup must move directory, because settleDirectory cannot.
func (t *moveTracker) delegateMove(directory *node) bool {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	isDelegated := directory.location.settleFailureCount >= maxSettleFailureCount
	directory.location.isUncertain = directory.location.isUncertain || isDelegated
	return isDelegated
}

// mayHaveEntry reports whether the kernel may have the child of changed under that name. overlayfs keeps even the entry of
// an alias without a further lookup.
func (t *moveTracker) mayHaveEntry(changed entry) bool {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	child := changed.child
	return child.aliasCount > 0 ||
		child.lookupCount > 0 && (!child.isDirectory() || child.location.entry == changed.getCachedEntry())
}

// recordOwnRename precedes the reply to a rename, upon which the kernel moves whatever it has at from. Unless isExact,
// that need not be target, which may be nil. It needs the mutex.
func (t *moveTracker) recordOwnRename(target *node, from, to cachedEntry, isExact bool) {
	if target == nil || target.location.entry != from {
		return
	}
	current := &target.location
	current.entry, current.isUncertain = to, current.isUncertain || !isExact
	current.version++
	if current.isUncertain {
		t.startSettling(target)
	}
}

// restoreEntry precedes a reply that can make the kernel drop the valid entry of target, which may be nil. In a
// directory, getcwd would then fail until the next lookup.
func (t *moveTracker) restoreEntry(target *node) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if target != nil && target.isDirectory() && target.lookupCount > 0 {
		t.startSettling(target)
	}
}

// startSettling needs the mutex.
func (t *moveTracker) startSettling(target *node) {
	current := &target.location
	if current.mustSettle = true; current.isSettling {
		return
	}
	current.isSettling = true
	go func() {
		t.fs.mutex.Lock()
		defer t.fs.mutex.Unlock()
		for current.mustSettle {
			current.mustSettle = false
			t.fs.mutex.Unlock()
			if target.isDirectory() {
				t.settleDirectory(target, entryName{})
			} else {
				t.settleFile(target)
			}
			t.fs.mutex.Lock()
		}
		current.isSettling = false
	}()
}
