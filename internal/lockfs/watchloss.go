package lockfs

import (
	"maps"
	"path/filepath"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
)

// A watch gives way to a lack of memory, and the next lookup of its directory starts another. But a working directory
// is used without lookups. So the watches of directories in use are kept, or requested again.

const (
	watchCheckInterval = 250 * time.Millisecond
	// lostWatchTimeout outlasts the cached entries through which a program can enter a directory.
	lostWatchTimeout = 2 * mountlink.MaxCacheTimeout
)

// lostWatch is a watch that the daemon has refused or reclaimed.
type lostWatch struct {
	watch    *directoryWatch
	lossTime time.Time
}

func (t *moveTracker) handleWatchLoss(directory *node, watch *directoryWatch, isHeld bool) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if directory.location.watch != watch {
		return
	}
	if !isHeld {
		directory.location.stopWatch()
	}
	if t.lostWatches == nil {
		t.lostWatches = map[*node]lostWatch{}
		go func() {
			for t.checkLostWatches() && sleepContext(t.fs.lifetime, watchCheckInterval) == nil {
				continue
			}
		}()
	}
	t.lostWatches[directory] = lostWatch{watch, time.Now()}
}

// checkLostWatches reports whether any remain.
func (t *moveTracker) checkLostWatches() (hasRemaining bool) {
	fs := t.fs
	fs.mutex.Lock()
	checked := maps.Clone(t.lostWatches)
	fs.mutex.Unlock()
	isUsed := t.findUsedDirectories()
	for directory, lost := range checked {
		fs.mutex.Lock()
		if !isUsed[directory] && directory.location.watch == lost.watch {
			directory.location.stopWatch()
		}
		isWatched := directory.location.watch != nil
		if t.lostWatches[directory] == lost && (isWatched || time.Since(lost.lossTime) > lostWatchTimeout) {
			delete(t.lostWatches, directory)
		}
		fs.mutex.Unlock()
		if isUsed[directory] && !isWatched {
			<-t.startWatch(directory, lost.watch.user)
			fs.gate.runTask(func() { t.followDirectory(fs.lifetime, directory) })
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(t.lostWatches) == 0 {
		t.lostWatches = nil
	}
	return t.lostWatches != nil
}

// findUsedDirectories returns the open and the working directories, and their ancestors.
func (t *moveTracker) findUsedDirectories() (isUsed map[*node]bool) {
	fs, isUsed := t.fs, map[*node]bool{}
	var inodes []uint64
	paths, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	for _, path := range paths {
		if inode, isOnMount := fs.notifier.readMountInode(path + "/cwd"); isOnMount {
			inodes = append(inodes, inode)
		}
	}
	addAncestors := func(directory *node) {
		for ; directory != nil && directory.isDirectory() && !isUsed[directory]; directory = directory.parent {
			isUsed[directory] = true
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, inode := range inodes {
		addAncestors(fs.nodes.byInode[inode])
	}
	for _, opened := range fs.handles {
		addAncestors(opened.node)
	}
	return isUsed
}
