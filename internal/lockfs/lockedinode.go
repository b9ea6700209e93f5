package lockfs

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// maxRetainedInodeCount bounds the descriptors of retainLockedInode.
	maxRetainedInodeCount = 256
	// The intervals between the queries for the end of a removed file's locks.
	minRetentionInterval, maxRetentionInterval = 10 * time.Millisecond, time.Second
)

// retainLockedInode follows the removal of a name of victim, which may be nil. If that was the last, it keeps the inode
// allocated while its flock resource has a holder. A path lock has no open file, and would otherwise also lock the next
// file that gets the number.
func (fs *fileSystem) retainLockedInode(victim *node) {
	var stat unix.Statx_t
	if victim == nil || fs.source.isNFS || readStat(victim.descriptor, "", &stat) != nil || stat.Nlink > 0 ||
		fs.advisory.retainedInodeCount.Load() >= maxRetainedInodeCount {
		return
	}
	descriptor, err := unix.FcntlInt(uintptr(victim.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	fs.advisory.retainedInodeCount.Add(1)
	go func() {
		defer fs.advisory.retainedInodeCount.Add(-1)
		defer closeDescriptor(descriptor)
		for interval := minRetentionInterval; ; interval = min(2*interval, maxRetentionInterval) {
			holders, _ := fs.listHolders(fs.lifetime, fs.getResource(flockFamily, victim, loftlock.Write)) // It fails if the mount stops.
			if len(holders) == 0 || sleepContext(fs.lifetime, interval) != nil {
				return
			}
		}
	}()
}
