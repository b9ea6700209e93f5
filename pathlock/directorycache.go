package pathlock

import (
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// directoryCache lets the files of one directory share its lookups during one pass over a set. nil caches nothing.
type directoryCache struct {
	walks   map[string]pathWalk
	volumes map[volumeKey]volume
	// mountpoints has those of the mount tables in volumes.
	mountpoints map[string]bool
	// revalidatedDirectory is the last one of revalidateDirectory.
	revalidatedDirectory string
	// listings serves the directories on listedDevice, which is zero or that of the last volume.
	listings     *listingCache
	listedDevice uint64
	// recordLocks is set in a pass that revalidates files.
	recordLocks *recordLockIndex
}

type volumeKey struct {
	device                uint64
	mountpoint, lockspace string
}

func newDirectoryCache(listings *listingCache) *directoryCache {
	return &directoryCache{listings: listings, walks: map[string]pathWalk{}, volumes: map[volumeKey]volume{}, mountpoints: map[string]bool{}}
}

func (c *directoryCache) walkPath(filePath string, bypassedMounts []*mountinfo.Info) (pathWalk, error) {
	if c == nil {
		return walkPath(filePath, bypassedMounts)
	}
	directory, leaf := path.Split(filePath)
	walk, isCached := c.walks[directory]
	if !isCached {
		var err error
		if walk, err = walkPath(directory, bypassedMounts); err != nil {
			return walk, err
		}
		for index := range walk.symlinks {
			walk.symlinks[index].isLast = false
		}
		c.walks[directory] = walk
	}
	walk = pathWalk{cloneWithRoom(walk.components), cloneWithRoom(walk.inodes), walk.symlinks}
	depth := len(walk.components)
	if depth == 0 || len(walk.inodes) < depth || walk.inodes[depth-1].device != c.listedDevice {
		return continueWalk(walk, leaf, bypassedMounts)
	}
	directory = joinComponents(walk.components)
	listing := c.listings.getListing(directory)
	if c.listings.isUnlisted(listing, directory, leaf) {
		walk.components = append(walk.components, leaf)
		return walk, nil
	}
	walk, err := continueWalk(walk, leaf, bypassedMounts)
	if len(walk.inodes) < len(walk.components) {
		listing.missCount.Add(1)
	}
	return walk, err
}

// noteVolume enables the listings for the following paths if a lookup on found is a request to another process.
func (c *directoryCache) noteVolume(found *volume) {
	if c.listedDevice = 0; found.mount.FSType == mountType || isNFS(found.mount) {
		c.listedDevice = getDevice(found.mount)
	}
}

// revalidateDirectory calls Revalidate once for consecutive files of directory.
func (c *directoryCache) revalidateDirectory(directory string) error {
	if directory == c.revalidatedDirectory {
		return nil
	}
	c.revalidatedDirectory = directory
	clear(c.walks) // They may have used its stale entries.
	return Revalidate(directory)
}

func cloneWithRoom[Element any](elements []Element) []Element {
	return append(slices.Grow([]Element(nil), len(elements)+1), elements...)
}

// findVolume identifies each volume once. Paths on one device have the same volume if they have the same innermost mount point.
func (c *directoryCache) findVolume(device uint64, filePath, lockspace, bootID string) (found volume, err error) {
	if c == nil {
		return findVolume(device, filePath, lockspace, bootID)
	}
	key := volumeKey{device, c.findMountpoint(filePath), lockspace}
	found, isCached := c.volumes[key]
	if !isCached {
		if found, err = findVolume(device, filePath, lockspace, bootID); err != nil {
			return found, err
		}
		for _, mount := range found.mounts {
			c.mountpoints[mount.Mountpoint] = true
		}
		key.mountpoint = c.findMountpoint(filePath)
		c.volumes[key] = found
	}
	if c.noteVolume(&found); found.proxyName != "" {
		found.proxyName = getProxyName(found.mount, filePath)
	}
	return found, nil
}

// findMountpoint returns the innermost known mount point that contains the resolved filePath, or "".
func (c *directoryCache) findMountpoint(filePath string) string {
	for filePath != "" && !c.mountpoints[filePath] {
		filePath = filePath[:strings.LastIndexByte(filePath, '/')]
	}
	return filePath
}
