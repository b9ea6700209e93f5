package lockfs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// errLocksUnavailable fails the operations of a mount that stops or has lost its locks.
var errLocksUnavailable error = unix.EIO

// fileSystem implements fuse.RawFileSystem. The raw interface is necessary
// because only it passes the lock owner on close.
type fileSystem struct {
	fuse.RawFileSystem // answers ENOSYS

	nodes       nodeTable
	pathHolders pathHolderFinder
	lostLocks   lostLockTable
	pages       pageCache
	sizes       sizeSynchronizer
	notifier    kernelNotifier
	writeCalls  writeCallTracker
	locks       ioLocks
	passthrough passthroughFiles
	removals    removalTracker
	lifecycle   lifecycle

	daemon     *daemonLink
	client     *loftlock.Client // takes the I/O locks
	lockspace  string
	advisory   advisoryTable
	counters   counters
	monitor    sourceMonitor
	calls      callTable
	entries    entryCache
	missing    missingNameCache
	scans      scanPrefetcher
	moves      moveTracker
	hidden     hiddenFiles
	uses       useTable
	gate       gate
	handover   handoverListener
	localLocks localLocks
	proxies    proxyTable
	jobGuards  jobGuardTable
	// accessLocks is used by enforcer.
	accessLocks *accesslock.Table
	warn        func(message string)

	kernel      fusedev.Device
	server      *fusedev.Server
	protocol    *fuse.ProtocolServer
	initRequest fusedev.Request
	// canMapDirectFiles is set on Linux 6.6 and later.
	canMapDirectFiles atomic.Bool
	// lacksNoReplace is set once the source has refused RENAME_NOREPLACE, as CephFS does.
	lacksNoReplace atomic.Bool
	// mountDevice is st_dev of the files on the mount.
	mountDevice uint64
	mountpoint  string
	// sourceChangeMutex is held shared during the system call that renames or removes an entry of the source.
	sourceChangeMutex sync.RWMutex

	source source
	root   *node
	owner  fuse.Owner
	// lifetime ends when the mount stops serving.
	lifetime context.Context

	// mutex guards the fields below and the mutable fields of every node.
	// It is not held while waiting for the source or for the cluster.
	mutex     sync.Mutex
	handles   map[uint64]*handle
	openNodes *fusedev.NodeTable
	lastID    uint64 // of a node or a handle
}

// connectComponents gives the components their pointer to fs, and returns fs.
func (fs *fileSystem) connectComponents() *fileSystem {
	fs.nodes.fs, fs.locks.fs, fs.notifier.fs, fs.lifecycle.fs, fs.removals.fs, fs.scans.fs = fs, fs, fs, fs, fs, fs
	fs.pages.fs, fs.sizes.fs, fs.writeCalls.fs, fs.passthrough.fs = fs, fs, fs, fs
	fs.advisory.fs, fs.pathHolders.fs, fs.lostLocks.fs = fs, fs, fs
	fs.entries.fs, fs.hidden.fs, fs.moves.fs, fs.missing.fs, fs.uses.fs = fs, fs, fs, fs, fs
	return fs
}

func (fs *fileSystem) String() string { return "loftlock" }

func (fs *fileSystem) handleRequest(request fusedev.Request, buffer []byte) (reply []byte) {
	dispatch := func() error {
		length, status := fs.protocol.HandleRequest([][]byte{request}, [][]byte{buffer})
		reply = buffer[:length]
		return toError(status)
	}
	if request.GetOpcode() == fusedev.OpcodeInit {
		fs.initRequest = slices.Clone(request)
		fs.canMapDirectFiles.Store(request.GetCapabilities()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0)
		fs.writeCalls.accountsWriteCalls.Store(request.GetCapabilities()&fuse.CAP_HAS_RESEND != 0)
		fs.entries.canExpire.Store(request.GetCapabilities()&fuse.CAP_HAS_EXPIRE_ONLY != 0)
	}
	fs.counters.countRequest(request, fs.sizes.isOwnRequest(request.GetCaller().Pid))
	if request.GetOpcode() == fusedev.OpcodeSyncFs { // go-fuse has no handler for it.
		return request.EncodeFailure(unix.Errno(toStatus(fs.source.flush())))
	}
	if isLookupOfReservedName(request) {
		return request.EncodeFailure(unix.EINVAL)
	}
	var err error
	if fs.source.isNFS && needsCallerCredentials(request.GetOpcode()) {
		err = fs.runAsCaller(request.GetCaller(), dispatch)
	} else {
		err = dispatch()
	}
	if request.GetOpcode() == fusedev.OpcodeInterrupt {
		interrupts.runWatches()
	}
	if err == nil {
		err = fs.finishRequest(request, fusedev.GetReplyError(reply))
	}
	if err != nil {
		return request.EncodeFailure(unix.Errno(toStatus(err)))
	}
	return reply
}

// reservedName is a file in the root that go-fuse would answer for itself, with a node and a handle that the mount does not know.
const reservedName = ".go-fuse-epoll-hack"

func isLookupOfReservedName(request fusedev.Request) bool {
	return request.GetOpcode() == fusedev.OpcodeLookup && request.GetNodeID() == fuse.FUSE_ROOT_ID &&
		string(request[unsafe.Sizeof(fuse.InHeader{}):]) == reservedName+"\x00"
}

// finishRequest precedes the reply to request, which has errno. It returns an error that replaces the reply, or nil.
func (fs *fileSystem) finishRequest(request fusedev.Request, errno unix.Errno) error {
	isChangeOfAlias := request.GetNodeID()&aliasFlag != 0 && request.IsChange()
	// A creation can fail after the source has added the name.
	isFailedCreation := errno != 0 && request.GetOpcode() == fusedev.OpcodeCreate
	if errno != unix.ESTALE && !isChangeOfAlias && !isFailedCreation {
		return nil
	}
	fs.mutex.Lock()
	target := fs.nodes.byID[request.GetNodeID()]
	fs.mutex.Unlock()
	if target == nil {
		return nil
	}
	if (isChangeOfAlias || isFailedCreation) && target.isDirectory() {
		fs.discardMissingNames(target)
	}
	if isChangeOfAlias {
		fs.notifier.invalidateInode(target, attributesOnly, 0)
	}
	if request.GetOpcode() == fusedev.OpcodeGetXAttr && isCheckOfRemovedDirectory(request.GetCaller().Pid, target, errno) {
		return unix.ENODATA
	}
	if errno == unix.ESTALE && fs.calls.getCall(request.GetCaller().Pid).recordStaleReply() &&
		fs.source.isNFS && target.isDirectory() {
		return unix.ENOENT // Unlike a file, a removed directory is not kept for a restarted call.
	}
	return nil
}

// expireCalls deletes the records of idle threads until the mount stops.
func (fs *fileSystem) expireCalls() {
	for sleepContext(fs.lifetime, callRetention) == nil {
		isWaiting := map[uint32]bool{}
		fs.server.ListUnanswered(func(request fusedev.Summary) bool {
			isWaiting[request.ThreadID] = true
			return false
		})
		fs.calls.deleteIdleCalls(isWaiting)
	}
}

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.nodes.withNode(header.NodeId, func(target *node) error {
		var usage syscall.Statfs_t
		err := syscall.Fstatfs(target.descriptor, &usage)
		out.FromStatfsT(&usage)
		return err
	})
}

// toStatus returns the errno in err, and EIO for any other error.
func toStatus(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		return fuse.Status(errno)
	}
	return fuse.EIO
}

// toError is the inverse of toStatus.
func toError(status fuse.Status) error {
	if status.Ok() {
		return nil
	}
	return unix.Errno(status)
}

func closeDescriptor(descriptor int) {
	if descriptor != noDescriptor {
		_ = unix.Close(descriptor) // Flush has reported any write error.
	}
}
