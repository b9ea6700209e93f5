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
	if !isFrame || fs.referenceWithDescriptor(parent, 0) != nil {
		return
	}
	defer fs.dropReference(parent)
	pins, isPinned := fs.tryPinLocks(claimMeta(parent, loftlock.PR))
	if !isPinned {
		return
	}
	defer pins.unpinAll()
	for range prefetchFrameCount {
		frame, err := fs.findChild(parent, name, new(unix.Statx_t))
		if err != nil {
			return
		}
		if frame.isRegular() {
			fs.mutex.Lock()
			frame.isPrefetched = frame.lookupCount == 0
			fs.mutex.Unlock()
			fs.requestLocks(append(claimAttributes(frame), claimOpen(frame, false)), (*lockcache.Entry).Prefetch)
		}
		fs.dropReference(frame)
		name, _ = getNextFrameName(name)
	}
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
