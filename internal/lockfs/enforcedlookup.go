package lockfs

import (
	"errors"
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// A name can be missing because the holder of an enforced lock is replacing it. Its lookup cannot wait, since the kernel
// has locked the directory, and ESTALE does not restart a revalidation. So it reports a link to the name itself, and the
// caller waits while it reads that link.

// repeatedLookupTimeout is how long the next enforced lock waits for a caller that has read a retry link. No request ends
// a stat, and a slower caller only waits again.
const repeatedLookupTimeout = 20 * time.Millisecond

// retryLink is a lookup that must wait.
type retryLink struct {
	call     *accessCall
	conflict *accesslock.ConflictError
}

// followingCalls follow a symbolic link in their last component, unless the argument at flagsIndex has one of flags.
var followingCalls = map[int]struct {
	flagsIndex int
	flags      uint64
}{
	unix.SYS_OPENAT:     {2, unix.O_NOFOLLOW | unix.O_CREAT},
	unix.SYS_NEWFSTATAT: {3, unix.AT_SYMLINK_NOFOLLOW},
	unix.SYS_STATX:      {2, unix.AT_SYMLINK_NOFOLLOW},
	unix.SYS_FACCESSAT2: {3, unix.AT_SYMLINK_NOFOLLOW},
	unix.SYS_FACCESSAT:  {}, unix.SYS_EXECVE: {}, unix.SYS_CHDIR: {},
}

// followsLinks reports whether the thread's call is known to follow each symbolic link of its path, and creates nothing.
func followsLinks(threadID uint32) bool {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	call, isListed := followingCalls[number]
	if runtime.GOARCH == "amd64" && !isListed {
		call.flagsIndex, isListed = 1, number == legacyOpen || number == legacyStat || number == legacyAccess
		if number == legacyOpen {
			call.flags = unix.O_NOFOLLOW | unix.O_CREAT
		}
	}
	return isKnown && isListed && arguments[call.flagsIndex]&call.flags == 0
}

// The numbers of x86-64. The 32-bit calls with these numbers are write, and mount, which follows links.
const legacyStat, legacyAccess = 4, 21

// Lookup implements fuse.RawFileSystem.
func (e *enforcer) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	c := e.newCall(cancel, header, false).addChangedName(header.NodeId, name)
	access := c.access
	for _, access.IsWrite = range []bool{false, true} { // The locks of a writer exclude more.
		if hold := e.accessLocks.HoldCached(access); hold != nil {
			defer hold.Release()
			return e.fileSystem.Lookup(cancel, header, name, out)
		}
	}
	lookUp := func() (status fuse.Status, isMissing bool) {
		status = e.fileSystem.Lookup(cancel, header, name, out)
		return status, status == fuse.ENOENT || status.Ok() && out.NodeId == 0
	}
	if status, isMissing := lookUp(); !isMissing || c.isExempt() {
		return status
	}
	// The kernel does not cache ENOENT. A missing name that it had cached for the holder would not make others wait.
	mayWait := followsLinks(header.Pid)
	if !mayWait && mayCreateName(header.Pid) { // A change waits in its own request.
		return fuse.ENOENT
	}
	c.access.PassesWaiters, *out = true, fuse.EntryOut{}
	hold, err := c.tryHold()
	switch conflict, isConflict := errors.AsType[*accesslock.ConflictError](err); {
	case isConflict && mayWait:
		return e.nodes.withNode(header.NodeId, func(parent *node) error {
			e.reportRetryLink(header.Caller, parent, out)
			e.retryLinks.Store(out.NodeId, &retryLink{c, conflict})
			return nil
		})
	case isConflict:
		return fuse.ENOENT
	case err != nil:
		return toStatus(err)
	}
	defer hold.Release()
	status, isMissing := lookUp() // An enforced lock may have ended since the first.
	if isMissing && hold.IsWithinJob() {
		return fuse.ENOENT
	}
	return status
}

// Readlink implements fuse.RawFileSystem.
func (e *enforcer) Readlink(cancel <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	value, _ := e.retryLinks.Load(header.NodeId)
	link, isRetry := value.(*retryLink)
	if !isRetry {
		return e.fileSystem.Readlink(cancel, header)
	}
	hold, err := link.call.waitAndHold(e.lifetime, newCaller(cancel, header), link.conflict)
	if err != nil {
		return nil, toStatus(err)
	}
	e.calls.getCall(header.Pid).retainUntilFinish(hold.Release, repeatedLookupTimeout)
	return []byte(link.call.names[0].name), fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (e *enforcer) Forget(nodeID, count uint64) {
	if nodeID&aliasFlag != 0 {
		e.retryLinks.Delete(nodeID)
	}
	e.fileSystem.Forget(nodeID, count)
}
