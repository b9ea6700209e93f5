package lockfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
)

// An open file holds the access locks of the directories above it. Those follow the rename of a directory, of which each
// mount learns. A mount does not learn where another node has moved or linked a file. An enforced tree lock has not waited
// for such a writer, so its holder may neither open nor delete that file.

// listAccessEntries implements accesslock.Config.ListEntries. The kernel keeps the directory by which a file is open.
func (fs *fileSystem) listAccessEntries(inodes []uint64) []accesslock.Entry {
	call := accessCall{enforcer: &enforcer{fileSystem: fs}}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, inode := range inodes {
		if directory := fs.nodes.byInode[inode]; directory != nil {
			call.addDirectory(directory)
		}
	}
	return call.access.Directories
}

// treeJobTimeout is how long a process is assumed to keep its enforced tree lock, which only decides whether a file is checked.
const treeJobTimeout = time.Second

// checkRemovedFile is checkUncoveredWriters for the file whose last link the change with flags would remove.
func (c *accessCall) checkRemovedFile(flags uint32) error {
	if flags != 0 || c.hold == nil || !c.hold.IsWithinJob() {
		return nil
	}
	name := c.names[len(c.names)-1]
	if c.nodes.referenceWithDescriptor(name.parent, 0) != nil {
		return nil // The change fails in the same way.
	}
	defer c.nodes.dropReference(name.parent)
	var stat unix.Statx_t
	file, _ := c.nodes.peekChild(name.parent, name.name, &stat) // The name may be missing.
	if file == nil {
		return nil
	}
	defer c.nodes.dropReference(file)
	if stat.Nlink > 1 {
		return nil
	}
	return c.checkUncoveredWriters(file)
}

// checkUncoveredWriters returns EBUSY if the caller's job has an exclusive enforced lock above file, and another program has
// that open for writing.
func (c *accessCall) checkUncoveredWriters(file *node) error {
	if c.hold == nil || !c.hold.IsWithinJob() || !file.isRegular() || c.nodes.referenceWithDescriptor(file, 0) != nil {
		return nil
	}
	defer c.nodes.dropReference(file)
	ctx, cancel := c.from.newContext(c.lifetime, false)
	defer cancel()
	jobPID, err := c.hold.FindTreeJob(ctx, treeJobTimeout)
	if jobPID == 0 {
		return convertAccessError(ctx, err)
	}
	if err = c.checkWriters(ctx, file, jobPID); !errors.Is(err, unix.EBUSY) {
		return err
	}
	if jobPID, err = c.hold.FindTreeJob(ctx, 0); jobPID == 0 {
		return convertAccessError(ctx, err)
	}
	return unix.EBUSY
}

// checkWriters returns EBUSY if a process outside the job of jobPID has file open for writing.
func (c *accessCall) checkWriters(ctx context.Context, file *node, jobPID int32) error {
	if hasWriters, err := c.checkLocalWriters(ctx, file, jobPID); hasWriters {
		return err // The marker of another node's writer could not be told from the job's.
	}
	dump, err := c.queryLocks(ctx, c.locks.getResource(inodeFamily, file, loftlock.Open))
	if err != nil {
		return convertAccessError(ctx, err)
	}
	writerLocks := slices.DeleteFunc(slices.Clone(dump.Granted), func(holder loftlock.LockEntry) bool { return holder.Mode != loftlock.CW })
	isOnlyOwn := len(writerLocks) == 1 && writerLocks[0].Node == c.client.Node() && file.holdsLock(openWriteSlot)
	if linksearch.HasAllHolders(dump) && (len(writerLocks) == 0 || isOnlyOwn) {
		return nil
	}
	// Such a lock may only be cached. An execution's lock ends it, or finds it in use.
	pin, err := c.uses.pinOpenLock(c.from, claimHandle(&handle{node: file, isExecution: true}))
	if c.uses.unpin(pin); !errors.Is(err, unix.ETXTBSY) {
		return err
	}
	if hasWriters, err := c.checkLocalWriters(ctx, file, jobPID); hasWriters {
		return err
	}
	return unix.EBUSY
}

// checkLocalWriters returns EBUSY if a process outside the job of jobPID has opened a writable handle of file on this mount.
func (c *accessCall) checkLocalWriters(ctx context.Context, file *node, jobPID int32) (hasWriters bool, err error) {
	threadIDs := map[uint64]uint32{}
	c.mutex.Lock()
	if file.writableCount > 0 {
		for id, opened := range c.handles {
			if opened.node == file && opened.isWritable() {
				threadIDs[id] = opened.threadID
			}
		}
	}
	c.mutex.Unlock()
	for id, threadID := range threadIDs {
		if c.accessLocks.WasOpenedWithinJob(id) || slices.Contains(listProcesses(threadID), jobPID) {
			continue
		}
		// The kernel reports a close only after it has returned.
		if _ = c.advisory.waitForReleases(ctx, file); c.getHandle(id) != nil {
			return true, unix.EBUSY
		}
		delete(threadIDs, id)
	}
	return len(threadIDs) > 0, nil
}
