package lockfs

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/lockfilter"
)

// Linux grants a lock on a directory or a FIFO, and a file lease, without a FUSE request. So the mount cannot extend them to other
// nodes, and only a security module can refuse them.

// localLocks refuses those locks, or else reports them.
type localLocks struct {
	mustRefuse, expectsFilter bool
	filter                    *lockfilter.Filter
	// hasFIFO is set once the mount has found a FIFO, which the kernel opens without a request.
	hasFIFO atomic.Bool
}

func (l *localLocks) observeNode(added *node) {
	if added.isFIFO() {
		l.hasFIFO.Store(true)
	}
}

// refuseLocalLocks precedes the first reply of this process.
func (fs *fileSystem) refuseLocalLocks() {
	if !fs.localLocks.mustRefuse {
		return
	}
	var err error
	if fs.localLocks.filter, err = lockfilter.Attach(fs.mountDevice); err != nil && fs.localLocks.expectsFilter {
		fs.warn(fmt.Sprintf("cannot refuse locks on directories and FIFOs, and file leases, which Linux keeps local to this node: %v", err))
	}
}

// directoryLockCheckInterval separates the searches of /proc/locks.
const directoryLockCheckInterval = time.Second

// reportDirectoryLocks warns of each lock on a directory or a FIFO that it finds, until the mount stops.
func (fs *fileSystem) reportDirectoryLocks() {
	devicePrefix := fmt.Sprintf("%02x:%02x:", unix.Major(fs.mountDevice), unix.Minor(fs.mountDevice))
	var reported map[string]bool
	for fs.localLocks.filter == nil && sleepContext(fs.lifetime, directoryLockCheckInterval) == nil {
		var table []byte
		if fs.localLocks.hasFIFO.Load() || fs.hasOpenDirectory() {
			table, _ = os.ReadFile("/proc/locks") // Without it there is nothing to report.
		}
		current := map[string]bool{}
		for line := range strings.Lines(string(table)) {
			// The kernel lists only the locks that it manages itself, as in "1: FLOCK ADVISORY WRITE 123 00:2f:456 0
			// EOF".
			fields := strings.Fields(line)
			if len(fields) < 6 || !strings.HasPrefix(fields[5], devicePrefix) {
				continue
			}
			message := fmt.Sprintf("process %s has locked the directory or FIFO with inode %s, "+
				"and Linux keeps that lock local to this node: lock a file, or use `loftlock run`",
				fields[4], strings.TrimPrefix(fields[5], devicePrefix))
			if !reported[message] && !current[message] {
				fs.warn(message)
			}
			current[message] = true
		}
		reported = current
	}
}

func (fs *fileSystem) hasOpenDirectory() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, opened := range fs.handles {
		if opened.node.isDirectory() {
			return true
		}
	}
	return false
}
