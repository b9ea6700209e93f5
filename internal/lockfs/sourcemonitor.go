package lockfs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// This file tells the daemon whether the source answers, and whether a change can still reach it
// (journal/mount-hung-source.md).

// asynchronousTypes are those of coherentTypes whose client sends a request on after its caller has been killed.
var asynchronousTypes = []string{"ceph", "gpfs", "lustre"} //nolint:misspell // Lustre is a name.

// sourceMonitor is the mount's record of its calls to the source.
type sourceMonitor struct {
	changes            *mountlink.ChangeCounter
	counterDescriptor  int
	activeRequestCount atomic.Int64
	health             atomic.Pointer[mountlink.SourceHealth]
	// hasAmpleSpace says that the last probe has found ampleFreeBytes and ampleFreeInodeCount.
	hasAmpleSpace atomic.Bool
}

const ampleFreeBytes, ampleFreeInodeCount = 1 << 30, 1 << 16

// getCompletion returns how a change to a file system of fileSystemType ends if its caller is killed.
func getCompletion(fileSystemType string) mountlink.Completion {
	switch {
	case isNFSType(fileSystemType):
		return mountlink.CompletionNFS
	// A killed thread waits for each FUSE request that the server has read.
	case strings.HasPrefix(fileSystemType, "fuse"), fileSystemType == "virtiofs",
		slices.Contains(coherentTypes, fileSystemType) && !slices.Contains(asynchronousTypes, fileSystemType):
		return mountlink.CompletionAtExit
	}
	return mountlink.CompletionUnknown
}

// startSourceMonitor must precede the first request.
func (fs *fileSystem) startSourceMonitor() error {
	keys, err := fs.source.listDirectoryKeys()
	if err != nil {
		return err
	}
	go fs.monitorSourceHealth()
	description := mountlink.Source{ID: keys[len(keys)-1], Completion: getCompletion(fs.source.fileSystemType)}
	return fs.daemon.addDescriber(func(link *linkConnection) error {
		return link.Send(mountlink.Message{Source: &description}, fs.monitor.counterDescriptor, fs.source.descriptor)
	})
}

// monitorSourceHealth probes the source for the life of the process. It counts ticks and not time, so that a stall of
// this process is not attributed to the source.
func (fs *fileSystem) monitorSourceHealth() {
	var health mountlink.SourceHealth
	result := make(chan error, 1)
	probeSource := func() {
		var usage unix.Statfs_t
		err := unix.Fstatfs(fs.source.descriptor, &usage)
		// A file system without a limit of inodes reports none.
		fs.monitor.hasAmpleSpace.Store(int64(usage.Bavail)*usage.Frsize >= ampleFreeBytes &&
			(usage.Files == 0 || usage.Ffree >= ampleFreeInodeCount))
		result <- errors.Join(err, readCurrentStat(fs.source.descriptor, new(unix.Statx_t)))
	}
	go probeSource()
	for {
		time.Sleep(mountlink.StatusInterval)
		select {
		case err := <-result:
			health = mountlink.SourceHealth{HealthyTime: health.HealthyTime + mountlink.StatusInterval}
			if err != nil {
				health.HealthyTime = 0
			}
			go probeSource()
		default:
			health.HangTime += mountlink.StatusInterval
			health.HealthyTime += mountlink.StatusInterval
			if health.HangTime >= mountlink.MinHangTime {
				health.HealthyTime = 0
			}
		}
		fs.monitor.health.Store(new(health))
	}
}

// handleCountedRequest is handleRequest with the counts that keep the locks until the request has ended.
func (fs *fileSystem) handleCountedRequest(request fusedev.Request, buffer []byte) (reply []byte) {
	fs.monitor.activeRequestCount.Add(1)
	defer fs.monitor.activeRequestCount.Add(-1)
	if fs.lostLocks.isRefusedOpen(request) {
		return request.EncodeFailure(unix.EIO)
	}
	if !request.IsChange() {
		return fs.handleRequest(request, buffer)
	}
	if fs.runChange(func() error {
		reply = fs.handleRequest(request, buffer)
		return nil
	}) != nil {
		return request.EncodeFailure(unix.EIO)
	}
	return reply
}

// runChange counts change as in progress, or fails if no change may begin.
func (fs *fileSystem) runChange(change func() error) error {
	if !fs.monitor.changes.Begin() {
		return errLocksUnavailable
	}
	defer fs.monitor.changes.End()
	fs.advisory.record.negatedChangeCount.Add(-1)
	defer fs.advisory.record.negatedChangeCount.Add(1)
	return change()
}

// waitForChanges returns once no change is in progress or can begin. It has no timeout, because a later daemon takes
// the exit of this process as proof that its locks are unused.
func (fs *fileSystem) waitForChanges() {
	warning := time.AfterFunc(mountlink.MinHangTime, func() {
		fs.warn(fmt.Sprintf("waiting for the source to finish %d changes", fs.monitor.changes.GetCount()))
	})
	defer warning.Stop()
	for !fs.monitor.changes.Disable() {
		time.Sleep(shutdownPollInterval)
	}
}
