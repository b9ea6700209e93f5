package lockfs

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// A hidden name adds to the link count of its file, and a hidden directory to that of its parent. Each node that waits to delete
// one holds the marker of that inode in CW. A file is deleted only once its marker is free, so a marker never passes to the next
// file with that inode number.

func (h *hiddenFiles) getMarker(inode uint64) loftlock.Resource {
	return h.fs.locks.getResource(removedFamily, &node{identity: identity{inode: inode}}, loftlock.Meta)
}

func (h *hiddenFiles) isMarked(target *node) bool {
	lock, err := h.fs.client.TryLock(h.fs.lifetime, h.getMarker(target.inode), loftlock.PR, notifyDaemonOfBlocking)
	if err == nil {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
	return errors.Is(err, loftlock.ErrWouldBlock)
}

// lockMarker has no effect after a failure, which leaves name in the link count.
func (h *hiddenFiles) lockMarker(name entryName) {
	var stat unix.Statx_t
	if readStat(name.parent.descriptor, name.name, &stat) != nil {
		return
	}
	inode := stat.Ino
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		inode = name.parent.inode
	}
	if lock, err := h.fs.client.Lock(h.fs.lifetime, h.getMarker(inode), loftlock.CW, notifyDaemonOfBlocking); err == nil {
		h.markers.Store(name, lock)
	}
	h.fs.mutex.Lock()
	defer h.fs.mutex.Unlock()
	h.markerCount++
}

func (h *hiddenFiles) unlockMarker(name entryName) {
	value, _ := h.markers.LoadAndDelete(name)
	if lock, isHeld := value.(*loftlock.Lock); isHeld {
		_ = lock.Unlock(h.fs.lifetime) // After any error the lock is released or lost.
	}
}

// countVisibleLinks corrects linkCount for hidden names. It needs the meta lock of target.
func (h *hiddenFiles) countVisibleLinks(target *node, linkCount uint32) uint32 {
	const minDirectoryLinkCount = 2
	fs := h.fs
	if !fs.source.isSharedWithNFS() || linkCount == 0 || target.isDirectory() && linkCount <= minDirectoryLinkCount {
		return linkCount
	}
	fs.mutex.Lock()
	mayBeRemoved := target.wasUnlinked || target.removalTimer != nil || target.cache.conflictDeadlines[metaSlot] != 0
	current := markerCheck{ownMarkerCount: h.markerCount}
	if target.source != nil {
		current.grant = target.source.sequences[metaSlot].Load()
	}
	isKnownUnmarked := current.grant != 0 && target.source.lastMarkerCheck == current
	fs.mutex.Unlock()
	switch {
	case isKnownUnmarked || linkCount == 1 && !mayBeRemoved:
	case !h.isMarked(target):
		if target.source != nil {
			fs.mutex.Lock()
			defer fs.mutex.Unlock()
			target.source.lastMarkerCheck = current
		}
	case target.isDirectory():
		return linkCount - min(h.countHiddenDirectories(target), linkCount-minDirectoryLinkCount)
	default:
		return linkCount - 1
	}
	return linkCount
}

// markerCheck says when a marker was found free. It stays free under that grant of the meta lock, unless this node takes it.
type markerCheck struct{ grant, ownMarkerCount uint64 }

func (h *hiddenFiles) countHiddenDirectories(directory *node) (directoryCount uint32) {
	_ = h.fs.retryAsOwner(directory, func() error { // After a failure the hidden directories count as links.
		names, err := h.fs.source.listAllHiddenEntries(directory)
		directoryCount = uint32(len(slices.DeleteFunc(names, func(name string) bool {
			var stat unix.Statx_t
			return readStat(directory.descriptor, name, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR
		})))
		return err
	})
	return directoryCount
}

// isRemoved reports whether the only name of file is hidden. It needs the meta lock of file.
func (h *hiddenFiles) isRemoved(file *node) bool {
	var stat unix.Statx_t
	return h.fs.source.isSharedWithNFS() && readStat(file.descriptor, "", &stat) == nil && stat.Nlink == 1 && h.isMarked(file)
}
