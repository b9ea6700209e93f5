package lockfs

import (
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// prefetchFrameCount is how many frames ahead of a reader the locks are requested.
const prefetchFrameCount = 2

// prefetchNextFrames requests the read locks of the files that follow name in
// parent, so that playback does not wait for a round trip per frame. It uses
// try-locks, which do not disturb a node that is writing those frames.
func (fs *fileSystem) prefetchNextFrames(parent *node, name string) {
	name, isFrame := getNextFrameName(name)
	if !isFrame || fs.scans.isScanning(parent) || fs.referenceWithDescriptor(parent, 0) != nil {
		return
	}
	defer fs.dropReference(parent)
	var names []string
	for range prefetchFrameCount {
		names = append(names, name)
		name, _ = getNextFrameName(name)
	}
	fs.prefetchFiles(parent, names, true, credentials{})
}

// prefetchFiles sends try-locks for the lookups of names in parent, and if willOpen also for reading the files. It stops at
// a missing name, or if the lock of parent is not cached. The caller has a reference to parent, and acts as user.
func (fs *fileSystem) prefetchFiles(parent *node, names []string, willOpen bool, user credentials) (isComplete bool) {
	pins, isPinned := fs.tryPinLocks(claimMeta(parent, loftlock.CR))
	if !isPinned {
		return false
	}
	defer pins.unpinAll()
	var claims []claim
	isComplete = true
	for _, name := range names {
		if fs.source.isHiddenName(name) {
			continue
		}
		child, err := fs.peekChild(parent, name, new(unix.Statx_t))
		if isComplete = err == nil; !isComplete {
			break
		}
		defer fs.dropReference(child)
		fs.mutex.Lock()
		child.isPrefetched = child.lookupCount == 0
		if child.isPrefetched && !isEntryContended(parent, child) {
			claims = append(claims, claimName(child, loftlock.PR))
		}
		fs.mutex.Unlock()
		if child.isDirectory() && fs.scans.isRemoteSite.Load() && (user.Uid != 0 || !fs.source.isNFS) {
			fs.moves.startWatch(child, user) // Its first lookup would wait for that.
		}
		if claims = append(claims, claimAttributes(child)...); willOpen && child.isRegular() {
			claims = append(claims, claimOpen(child, false))
		}
	}
	fs.requestLocks(claims, (*lockcache.Entry).Prefetch)
	return isComplete
}

// getNextFrameName increments the last run of two or more digits in name.
func getNextFrameName(name string) (nextName string, isFrame bool) {
	isDigit := func(index int) bool { return index >= 0 && name[index] >= '0' && name[index] <= '9' }
	index := len(name) - 1
	for index > 0 && (!isDigit(index) || !isDigit(index-1)) {
		index--
	}
	if index <= 0 {
		return "", false
	}
	next := []byte(name)
	for ; isDigit(index); index-- {
		if next[index] != '9' {
			next[index]++
			return string(next), true
		}
		next[index] = '0'
	}
	return name[:index+1] + "1" + string(next[index+1:]), true
}
