package lockfs

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/backing"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// With Options.Passthrough, all mappings and the reads of read-only files use the source's page cache, without a request
// or a lock. FUSE then caches no data. Writes stay requests under the write lock (journal/mount-passthrough.md).

// errUncachedFile answers a read into FUSE's page cache, which would miss later stores to mappings. Its callers are
// readahead, which ignores it, and a splice from a writable file, after which programs use read(2).
const errUncachedFile = unix.EINVAL

var errLeaseFencing = errors.New(`--passthrough needs the fence method "agent": under "lease", nothing would stop the ` +
	"stores to mappings of a node that has lost its locks")

// passthroughFiles gives the kernel the backing files of handles.
type passthroughFiles struct {
	fs *fileSystem
	// backingFiles is nil without passthrough.
	backingFiles *backing.Table
}

func (p *passthroughFiles) usesPassthrough() bool { return p.fs.handover.settings.Passthrough }

// checkPassthrough precedes a new mount.
func (p *passthroughFiles) checkPassthrough() error {
	switch {
	case !p.usesPassthrough():
		return nil
	case p.fs.source.isNFS:
		return errors.New("--passthrough needs a source that keeps its own caches coherent, and NFS does not")
	case p.fs.client.IsFencedByLease():
		return errLeaseFencing
	}
	return nil
}

// getStackDepth returns the max_stack_depth to negotiate, or zero without passthrough. Linux permits two levels, so a
// depth of two leaves none for an overlay on the mount.
func (p *passthroughFiles) getStackDepth() int {
	switch sourceType := p.fs.source.fileSystemType; {
	case !p.usesPassthrough():
		return 0
	case sourceType == "overlay", sourceType == "ecryptfs", strings.HasPrefix(sourceType, "fuse"):
		return 2
	}
	return 1
}

// createBackingTable follows the reply to INIT, and precedes the first open.
func (p *passthroughFiles) createBackingTable() (err error) {
	if !p.usesPassthrough() {
		return nil
	}
	if p.backingFiles, err = backing.NewTable(int(p.fs.kernel)); err != nil {
		return fmt.Errorf("--passthrough needs root, and Linux 6.9 or later with CONFIG_FUSE_PASSTHROUGH: %w", err)
	}
	return nil
}

// startPassthrough completes the reply to the open of opened. releaseHandle undoes it.
func (p *passthroughFiles) startPassthrough(opened *handle, out *fuse.OpenOut) (err error) {
	if opened.accessMode == unix.O_RDWR && p.fs.client.IsFencedByLease() { // The daemon has restarted with that method.
		err = errLeaseFencing
	} else {
		opened.backingID, err = p.backingFiles.Acquire(opened.node.id, opened.descriptor)
	}
	if err != nil {
		p.fs.warn(fmt.Sprintf("cannot open inode %d: %v", opened.node.inode, err))
		return err
	}
	out.OpenFlags, out.BackingID = fuse.FOPEN_PASSTHROUGH, int32(opened.backingID)
	if opened.isWritable() {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO // It overrides the passthrough for all calls but mmap.
	}
	if opened.accessMode == unix.O_RDWR {
		opened.updateChangeTime()
	}
	return nil
}

// updateChangeTime reports whether the source's change time differs from that of the previous call.
func (h *handle) updateChangeTime() (hasChanged bool) {
	var stat unix.Statx_t
	if readStat(h.descriptor, "", &stat) != nil {
		return true
	}
	changeTime := stat.Ctime.Sec*1e9 + int64(stat.Ctime.Nsec)
	return h.changeTime.Swap(changeTime) != changeTime
}

// publishMappedStores ends the cached attributes on all nodes, if a store to a mapping of opened may have outdated them.
func (p *passthroughFiles) publishMappedStores(from caller, opened *handle) error {
	if opened.backingID == 0 || opened.accessMode != unix.O_RDWR || !opened.updateChangeTime() {
		return nil
	}
	return p.fs.locks.withLocks(from, func() error {
		p.fs.notifier.invalidateInode(opened.node, attributesOnly, 0)
		return nil
	}, claimData(opened.node, loftlock.EX))
}

// answerInit answers the first request of a new connection, before the server starts.
func (fs *fileSystem) answerInit(ctx context.Context) error {
	buffer := make([]byte, 2*fusedev.MaxRequestBytes)
	length, err := unix.Read(int(fs.kernel), buffer)
	for ; errors.Is(err, unix.EAGAIN); length, err = unix.Read(int(fs.kernel), buffer) {
		if err := sleepContext(ctx, stagingPollInterval); err != nil {
			return err
		}
	}
	if err == nil {
		_, err = unix.Write(int(fs.kernel), fs.handleRequest(buffer[:length], make([]byte, pageBytes)))
	}
	return err
}
