package lockfs

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/names"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// A listing can give the kernel the entries and attributes of its files, which saves their lookups and costs their locks. So it does
// that only for a thread that has looked up the files of its previous listing (journal/mount-speed.md).
//
// The receiver of the reply waits for each concurrent lookup of a listed name, and a revocation waits for the receiver. So such a
// lookup must not wait for the directory's lock, without which only a coherent source can answer it.

// listingLockTimeout is how long a listing waits for the results of its try-locks.
const listingLockTimeout = 50 * time.Millisecond

// listedFile is an entry in the reply to a READDIRPLUS. The kernel ignores out while that is zero.
type listedFile struct {
	name  string
	out   *fuse.EntryOut
	child *node
}

// ReadDirPlus implements fuse.RawFileSystem. The kernel sends it for the first part of a listing, and after lookups in the directory.
func (fs *fileSystem) ReadDirPlus(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	const sizeRatio = 4 // An entry of the reply is at least that many times as large as the source's, unless its name is long.
	opened, from, call := fs.getHandle(in.Fh), newCaller(cancel, &in.InHeader), fs.calls.getCall(in.Pid)
	fs.entries.observeRequest(from)
	required := fs.locks.claimDirectory(opened.node, names.Read)
	return toStatus(fs.locks.withLocks(from, func() error {
		var files []listedFile
		err := fs.readEntries(opened, in, in.Size/sizeRatio, func(next fuse.DirEntry) bool {
			entryOut := out.AddDirLookupEntry(next)
			if entryOut != nil && (next.Mode == unix.S_IFREG || next.Mode == unix.S_IFLNK) {
				files = append(files, listedFile{name: next.Name, out: entryOut})
			}
			return entryOut != nil
		})
		if err != nil || len(files) == 0 || fs.source.isNFS || required.isShared() || in.NodeId != opened.node.id {
			return err
		}
		expectedCount := len(files)
		if call.isScanning() { // The lookup of the first file shows whether the scan continues.
			expectedCount -= fs.reportListedFiles(&in.InHeader, opened.node, files[1:min(len(files), fs.nodes.maxIdleCount/scanCacheDivisor+1)])
		}
		call.observeListing(opened.node, expectedCount)
		return nil
	}, required))
}

// reportListedFiles fills the entries of those files whose locks no other node needs. The caller has pinned the lock of directory.
func (fs *fileSystem) reportListedFiles(header *fuse.InHeader, directory *node, files []listedFile) (reportedCount int) {
	var claims []claim
	for index := range files {
		file := &files[index]
		if file.child, _ = fs.nodes.peekChild(directory, file.name, new(unix.Statx_t)); file.child != nil { // Its lookup reports a failure.
			defer fs.nodes.dropReference(file.child)
			claims = fs.scans.appendLookupClaims(claims, directory, file.child)
		}
	}
	fs.locks.requestLocks(claims, (*lockcache.Entry).Prefetch)
	ctx, cancel := context.WithTimeout(fs.lifetime, listingLockTimeout)
	defer cancel()
	for _, required := range claims {
		fs.locks.getLock(required.lockKey).WaitForRequest(ctx)
	}
	files = slices.DeleteFunc(files, func(file listedFile) bool { return file.child == nil })
	pending := fs.entries.addPendingListing(header, directory, files)
	reportedNames := make([]string, 0, len(files))
	if !fs.hasLookups(directory.id) {
		for _, file := range files {
			if fs.reportListedFile(pending, entryName{directory, file.name}, file) {
				reportedNames = append(reportedNames, file.name)
			}
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	pending.listedNames = reportedNames
	return len(reportedNames)
}

// reportListedFile leaves each file to its lookup that may need an alias, or whose receiver may have to drop pages.
func (fs *fileSystem) reportListedFile(pending *pendingEntry, name entryName, file listedFile) (isReported bool) {
	child := file.child
	pins, isPinned := fs.locks.tryPinLocks(append(claimAttributes(child), claimName(child, loftlock.PR))...)
	defer pins.unpinAll()
	fs.mutex.Lock()
	isIdle := child.handleCount == 0 && child.lastUnlink.Load() == nil && !isEntryContended(name.parent, child) &&
		child.parent == name.parent && child.name == name.name
	fs.mutex.Unlock()
	if !isPinned || !isIdle || !child.isRegular() && child.fileType != unix.S_IFLNK || !fs.nodes.isNameOf(name, child) ||
		fs.moves.recordFileName(name, child) {
		return false
	}
	if fs.reportEntry(name, child, true, file.out) != nil {
		*file.out = fuse.EntryOut{}
		return false
	}
	file.out.SetEntryTimeout(fs.entries.cacheEntry(name, child, file.out.AttrTimeout(), func() *pendingEntry { return pending }))
	return true
}

// hasLookups reports whether a lookup in the directory nodeID is unanswered.
func (fs *fileSystem) hasLookups(nodeID uint64) bool {
	return len(fs.server.ListUnanswered(func(request fusedev.Summary) bool {
		return request.Opcode == fusedev.OpcodeLookup && request.NodeID == nodeID
	})) > 0
}

// addPendingListing precedes the reply to header that may have the entries of files.
func (c *entryCache) addPendingListing(header *fuse.InHeader, directory *node, files []listedFile) *pendingEntry {
	listedNames := make([]string, len(files))
	for index, file := range files {
		listedNames[index] = file.name
	}
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	pending := c.addPendingEntry(header, directory)
	pending.listedNames, c.pendingListings = listedNames, append(c.pendingListings, pending)
	return pending
}

// isListed reports whether name is in a listing whose receiver may wait for the caller's lookup.
func (c *entryCache) isListed(name entryName) bool {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	return slices.ContainsFunc(c.pendingListings, func(pending *pendingEntry) bool {
		return pending.child == name.parent && slices.Contains(pending.listedNames, name.name)
	})
}

func (c *systemCall) isScanning() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.detector.IsScanning()
}

func (c *systemCall) observeListing(directory *node, expectedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detector.ObserveListing(directory.id, expectedCount)
}
