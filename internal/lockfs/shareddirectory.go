package lockfs

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
)

// errNeedsExclusion repeats a change of a shared directory with its lock in EX.
var errNeedsExclusion = errors.New("the change needs the directory's lock in EX")

// claimDirectory returns the meta lock of directory for access. The caller has a reference to directory, and no pin of that lock.
//
// NFS is never shared, since its clients notice a change only if publishDirectoryChange precedes their grant.
func (l *ioLocks) claimDirectory(directory *node, access names.Access) claim {
	fs := l.fs
	fs.mutex.Lock()
	hadConflict := directory.cache.conflictDeadlines[metaSlot] != 0
	fs.mutex.Unlock()
	if !hadConflict || fs.source.isSharedWithNFS() {
		return claimMeta(directory, access.ExclusiveMode())
	}
	entry := l.getLock(lockKey{directory, metaSlot})
	mode, mustRelease := access.SelectMode(entry.Mode(), func() time.Duration {
		var stat unix.Statx_t
		if readStat(directory.descriptor, "", &stat) != nil {
			return math.MaxInt64 // The access reports the failure.
		}
		return time.Since(time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec)))
	})
	if mustRelease {
		entry.Release()
	}
	return claimMeta(directory, mode)
}

// claimMetaForRead is claimDirectory for a node of any type.
func (l *ioLocks) claimMetaForRead(target *node) claim {
	if target.isDirectory() {
		return l.claimDirectory(target, names.Read)
	}
	return claimMeta(target, loftlock.PR)
}

// isShared reports whether other nodes may change the entries of a directory while c, a claim on its meta lock, is pinned.
func (c claim) isShared() bool { return names.IsShared(c.mode) }
