package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// DefaultLockspace is the lockspace of the command unless it is given one.
	DefaultLockspace = "mount"
	// DefaultMaxCachedFiles is the command's default for Options.MaxCachedFiles.
	DefaultMaxCachedFiles = 262144

	// maxIdleDescriptorCount bounds the descriptors of idle nodes.
	maxIdleDescriptorCount = 65536
	// maxBackgroundRequests is far above the kernel's default. A revocation may wait
	// for a background request, which must not queue behind reads that wait for locks.
	maxBackgroundRequests = 4096
	// maxRevokedNodeCount bounds the memory of a shutdown, in which each revocation has a goroutine.
	maxRevokedNodeCount = 1024
	// shutdownTimeout bounds the waits for the kernel's caches and for the requests that change nothing.
	shutdownTimeout      = 10 * time.Second
	connectTimeout       = 30 * time.Second
	shutdownPollInterval = 5 * time.Millisecond
	// restoreTimeout is the time that a shutdown leaves the advisory sessions to resume after the I/O session.
	restoreTimeout = time.Second
	// bindMountTimeout is how long bind mounts are served after a termination, which may be part of a restart.
	bindMountTimeout = 10 * time.Second
	// maxStartAttemptCount bounds the processes that may exit while this one tries to replace them.
	maxStartAttemptCount = 5
)

// Options describes a mount.
type Options struct {
	Source     string
	Mountpoint string
	// MountpointLink, if set, is a link in /proc to a descriptor of Mountpoint. During an automount, a lookup of
	// Mountpoint itself waits until it is mounted.
	MountpointLink string
	// SocketPath is passed to loftlock.ResolveSocketPath.
	SocketPath string
	// Lockspace must be the same for all mounts of one file system.
	Lockspace string
	// AllowOther lets every user access the mount. It needs root.
	AllowOther bool
	// MaxCachedFiles bounds the idle files and directories that keep their locks.
	MaxCachedFiles int
	// MemoryLimit bounds the memory of the process, by evicting such files. Zero selects DefaultMemoryLimit.
	MemoryLimit bytesize.Size
	// AssumeCoherent accepts a source that is not known to be coherent.
	AssumeCoherent bool
	// Passthrough makes reads and mappings use the page cache of the source. All mounts of the source must agree on it.
	Passthrough bool
	// RefuseLocalLocks attaches a lockfilter.Filter if that is possible. ExpectsLockFilter warns if it is not.
	RefuseLocalLocks, ExpectsLockFilter bool
	// RestartSignals makes Serve pass the mount to an interim process, which serves it until the next one starts.
	// TerminationSignals does so for bindMountTimeout if there are bind mounts, and otherwise unmounts.
	RestartSignals, TerminationSignals <-chan os.Signal
	// DumpSignals makes Serve pass its unanswered requests and goroutines to OnWarning.
	DumpSignals <-chan os.Signal
	// NewInterimCommand returns a command that serves with these options and IsInterim, for timeout unless that is zero.
	NewInterimCommand func(timeout time.Duration) *exec.Cmd
	// NewGuardCommand returns a command that calls GuardPages with mountpoint.
	NewGuardCommand func(mountpoint string) *exec.Cmd
	// IsInterim makes Serve fail unless it can take the mount over.
	IsInterim bool
	// OnReady is called once the mount serves.
	OnReady func()
	// OnWarning receives messages for the operator.
	OnWarning func(message string)
}

// Serve mounts options.Source, or takes the mount over from the process that serves it. It serves it until ctx ends,
// it is unmounted, a drain stops it or another process takes it over. It sets the umask of the process to zero.
//
// If the locks are lost, it returns an error. Then and after a drain it leaves the mount in place,
// failing every access, so that no program writes to the directory below it.
// The process must exit after Serve returns, which ends the remaining open files.
func Serve(ctx context.Context, options Options) error {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2) // for loftlock.Client.Freeze
	}
	lifetime, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(errLocksUnavailable)
	fs, err := startFileSystem(ctx, lifetime, &options)
	for attemptCount := 1; errors.Is(err, errPredecessorExited) && attemptCount < maxStartAttemptCount; attemptCount++ {
		fs, err = startFileSystem(ctx, lifetime, &options)
	}
	if err != nil {
		return err
	}
	go fs.nodes.expireDescriptors()
	go fs.expireCalls()
	go fs.lostLocks.expireLostLocks()
	go fs.lostLocks.recordIncarnations()
	go fs.reportDirectoryLocks()
	go fs.lifecycle.renewGuardDeadline()
	go fs.dumpStateOnSignals(options.DumpSignals)
	fs.notifier.probeFileBarrier()
	fs.missing.probeExpiry()
	if fs.handover.listener != nil {
		go fs.handover.acceptSuccessors()
	}
	options.OnReady()

	isHandedOver, err := fs.lifecycle.waitForEnd(ctx, &options, stop)
	if isHandedOver {
		return nil
	}
	if fs.handover.listener != nil {
		_ = fs.handover.listener.Close() // The next mount may need its address.
	}
	defer fs.advisory.removeUnusedRecord()
	// An exit during a restart of the daemon would get the node fenced.
	for lifetime.Err() == nil && fs.isDelayedByRestart(restoreTimeout) {
		time.Sleep(shutdownPollInterval)
	}
	stop(errLocksUnavailable)
	return errors.Join(err, fs.lifecycle.stopServer())
}

// lifecycle starts the mount, passes it to another process and ends it.
type lifecycle struct {
	fs          *fileSystem
	attached    attachment
	armWatchdog armFunction
	// exitPipe ends when this process is killed.
	exitPipe *os.File
	// guardRecord is nil if the page guard has not started.
	guardRecord *os.File
}

// waitForEnd returns when this process is to stop serving. It calls stop if the locks are lost.
func (l *lifecycle) waitForEnd(ctx context.Context, options *Options, stop context.CancelCauseFunc) (isHandedOver bool, err error) {
	fs := l.fs
	isSuccess := func(err error) bool {
		if err != nil {
			fs.warn(fmt.Sprintf("cannot pass %q to another process: %v", fs.mountpoint, err))
		}
		return err == nil
	}
	var retry <-chan time.Time
	for !isHandedOver {
		select {
		case successor := <-fs.handover.successors:
			isHandedOver = isSuccess(l.handOverMount(successor))
		case <-options.RestartSignals:
			retry = time.After(0)
		case <-retry:
			isHandedOver = isSuccess(l.handOverToInterim(options, 0))
			retry = time.After(restartRetryInterval)
		case <-fs.server.Done():
			return false, errors.Join(fs.server.Err(), l.attached.detachStaleMount())
		case <-options.TerminationSignals:
			if fs.hasBindMounts() && isSuccess(l.handOverToInterim(options, bindMountTimeout)) {
				return true, nil
			}
			return false, l.detachMount()
		case <-ctx.Done():
			return false, l.detachMount()
		case <-fs.daemon.drained:
			fs.warn(fmt.Sprintf("the node is draining, and %q fails until it is mounted again or unmounted", fs.mountpoint))
			return false, nil
		case cause := <-fs.daemon.lost:
			stop(errLocksUnavailable)
			return false, fmt.Errorf("the locks are lost, and %q fails until it is mounted again or unmounted: %w",
				fs.mountpoint, cause)
		}
	}
	return true, nil
}

func (l *lifecycle) detachMount() error {
	return errors.Join(fusedev.Detach(l.fs.mountpoint), l.attached.detachStaleMount())
}

// startFileSystem returns a mount that answers the kernel.
func startFileSystem(ctx, lifetime context.Context, options *Options) (fs *fileSystem, err error) {
	previous := dialPredecessor(options)
	switch {
	case previous != nil:
		fs, err = newFileSystem(lifetime, *options)
	case options.IsInterim:
		err = fmt.Errorf("no process serves %q", options.Mountpoint)
	default:
		fs, err = openFileSystem(lifetime, options)
	}
	if err != nil {
		return nil, err
	}
	if fs.openNodes, err = fusedev.NewNodeTable(); err != nil {
		return nil, err
	}
	// The private descriptor table of startWatchdog keeps the writer open until the process is killed.
	var exitPipeWriter *os.File
	if fs.lifecycle.exitPipe, exitPipeWriter, err = os.Pipe(); err != nil {
		return nil, err
	}
	fs.lifecycle.armWatchdog, err = startWatchdog(fs.mountpoint, fs.openNodes.File)
	if err := errors.Join(err, exitPipeWriter.Close()); err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	if err := fs.lifecycle.startPageGuard(options.NewGuardCommand(fs.mountpoint)); err != nil {
		fs.warn(fmt.Sprintf("cannot start the page guard, so mappings can show old data if this process is frozen: %v", err))
	}
	unix.Umask(0)
	if previous == nil {
		return fs, fs.lifecycle.createMount(ctx, options)
	}
	if err := fs.lifecycle.takeOverMount(previous); err != nil {
		return nil, fmt.Errorf("cannot replace the process that serves %q: %w", fs.mountpoint, err)
	}
	go fs.reportStatus()
	return fs, nil
}

func (l *lifecycle) createMount(ctx context.Context, options *Options) (err error) {
	fs := l.fs
	if err := l.connectDaemon(ctx, fs.handover.settings.SocketPath); err != nil {
		return err
	}
	if err := fs.passthrough.checkPassthrough(); err != nil {
		return err
	}
	go fs.reportStatus()
	if fs.monitor.changes, fs.monitor.counterDescriptor, err = mountlink.NewChangeCounter(); err != nil {
		return err
	}
	if err := fs.claimLockspace(ctx); err != nil {
		return fmt.Errorf("source %q: %w", options.Source, err)
	}
	if err := fs.startSourceMonitor(); err != nil {
		return fmt.Errorf("source %q: %w", options.Source, err)
	}
	incarnation, err := fs.lostLocks.queryIncarnation(ctx)
	if err == nil {
		err = fs.lostLocks.openLockRecords(incarnation)
	}
	if err != nil {
		return fmt.Errorf("create the record of advisory locks: %w", err)
	}
	defer func() {
		if err != nil {
			fs.advisory.removeUnusedRecord()
		}
	}()
	fs.lastID++
	root := &subdirectoryRoot{RawFileSystem: fuse.NewDefaultRawFileSystem(), nodeID: fs.lastID, inode: fs.root.inode, stackDepth: fs.passthrough.getStackDepth()}
	if fs.kernel, l.attached, err = attachMount(options, fs.String(), root); err != nil {
		return fmt.Errorf("mount on %q, which needs read and write access to /dev/fuse, and root or fusermount3: %w",
			fs.mountpoint, err)
	}
	if root.initRequest != nil {
		fs.changeRootID(root.nodeID)
	}
	if err := l.initializeServer(ctx, root.initRequest); err != nil {
		if l.attached.staleDevice == 0 {
			err = errors.Join(err, fusedev.Detach(fs.mountpoint))
		}
		return fmt.Errorf("mount on %q: %w", fs.mountpoint, err)
	}
	if fs.handover.listener, err = listenForSuccessors(fs.mountpoint, fs.mountDevice); err != nil {
		fs.warn(fmt.Sprintf("no other process will be able to take this mount over: %v", err))
	}
	fs.server.Start()
	return nil
}

func (l *lifecycle) connectDaemon(ctx context.Context, socketPath string) error {
	fs := l.fs
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	fs.daemon = newDaemonLink(socketPath)
	if err := fs.daemon.dialLink(ctx); err != nil {
		return err
	}
	client, err := fs.daemon.openClient(ctx, mountlink.Session{ID: mountlink.IOSession}, fs.handleIOConnection)
	if err != nil {
		return fmt.Errorf("socket %q: %w", socketPath, err)
	}
	l.setClient(client)
	return nil
}

func (l *lifecycle) setClient(client *loftlock.Client) {
	fs := l.fs
	fs.client = client
	fs.accessLocks, fs.jobGuards.fs = fs.newAccessTable(), fs
	fs.locks.cache = lockcache.New(fs.client, lockcache.Config{
		MaxLockCount:         -1, // dropReference evicts whole nodes.
		Options:              []loftlock.Option{loftlock.AllowDelegation()},
		AllowConflictingPins: true,
		OnPinsBlock: func(entry *lockcache.Entry) {
			key, _ := entry.Data().(lockKey)
			fs.uses.updateMarker(key)
		},
		OnRevoke: func(entry *lockcache.Entry, reason lockcache.Reason) {
			fs.gate.runTask(func() { fs.locks.handleRevocation(entry, reason) })
		},
	})
	go fs.daemon.watchSession(&session{client: fs.client, referenceCount: 1})
}

// withDeviceDescriptors calls send with the descriptors of a mountlink.Device.
func (l *lifecycle) withDeviceDescriptors(send func(descriptors ...int) error) error {
	shared, err := l.fs.kernel.ShareConnection()
	if err != nil {
		return err
	}
	defer closeDescriptor(int(shared))
	return send(int(shared), int(l.fs.openNodes.File.Fd()), int(l.exitPipe.Fd()))
}

func (l *lifecycle) updateWatchdog(link *linkConnection) {
	if err := l.armWatchdog(unix.Minor(l.fs.mountDevice), link.GetPeerPID()); err != nil {
		l.fs.warn(fmt.Sprintf("cannot reach the watchdog, so SIGKILL may not end this process: %v", err))
	}
}

// initializeServer creates the server, and gives it initRequest, which has had its reply. Only passthrough cannot leave a new one to the server.
func (l *lifecycle) initializeServer(ctx context.Context, initRequest fusedev.Request) error {
	fs := l.fs
	if err := l.createServer(); err != nil {
		return err
	}
	if initRequest != nil {
		fs.handleRequest(initRequest, make([]byte, pageBytes))
	} else if fs.passthrough.usesPassthrough() {
		if err := fs.answerInit(ctx); err != nil {
			return err
		}
	}
	return fs.passthrough.createBackingTable()
}

// createServer also gives the daemon and the watchdog what they need after a crash.
func (l *lifecycle) createServer() (err error) {
	fs := l.fs
	if fs.mountDevice, err = readDevice(fs.mountpoint); err != nil {
		return err
	}
	fs.refuseLocalLocks()
	fs.notifier.hadBackingDevice = unix.Access(fs.notifier.getBackingDevicePath(), unix.F_OK) == nil
	if err := fs.advisory.record.writeNumber(deviceIndex, fs.mountDevice); err != nil {
		return err
	}
	device := mountlink.Message{
		Device: &mountlink.Device{
			Mountpoint: fs.mountpoint, Number: fs.mountDevice, Lockspace: []byte(fs.lockspace),
		},
		ChangeRecord: fs.advisory.record.changes,
	}
	err = fs.daemon.addDescriber(func(link *linkConnection) error {
		l.updateWatchdog(link)
		return l.withDeviceDescriptors(func(descriptors ...int) error { return link.Send(device, descriptors...) })
	})
	if err := errors.Join(err, fs.pages.dropPagesOnSuspension()); err != nil {
		return err
	}
	fs.protocol = newProtocolServer(&enforcer{fileSystem: fs}, fs.passthrough.getStackDepth())
	fs.server, err = fusedev.NewServer(fs.kernel, fs.handleGatedRequest)
	return err
}

// newProtocolServer negotiates passthrough unless stackDepth is zero.
func newProtocolServer(handler fuse.RawFileSystem, stackDepth int) *fuse.ProtocolServer {
	var disabled uint64
	if stackDepth == 0 {
		disabled = fuse.CAP_PASSTHROUGH
	}
	// Without ExplicitDataCacheControl the kernel checks the attributes before each cached read, and so the lease.
	return fuse.NewProtocolServer(handler, &fuse.MountOptions{
		MaxWrite: fusedev.MaxRequestBytes, MaxBackground: maxBackgroundRequests,
		EnableAcl: true, EnableLocks: true, EnableSymlinkCaching: true,
		ExtraCapabilities:    fuse.CAP_DONT_MASK | fuse.CAP_READDIRPLUS_AUTO | fuse.CAP_DIRECT_IO_ALLOW_MMAP | syncfsCapability,
		DisabledCapabilities: disabled, MaxStackDepth: stackDepth,
		Logger:       log.New(io.Discard, "", 0), // It reports each optional request that it lacks.
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
}

// resolveOptions checks options and makes its paths canonical.
func resolveOptions(options *Options) (err error) {
	switch {
	case options.MaxCachedFiles < 1:
		return fmt.Errorf("the limit of cached files is %d: expected at least 1", options.MaxCachedFiles)
	case options.MemoryLimit != 0 && options.MemoryLimit < minMemoryLimit:
		return fmt.Errorf("the memory limit is %v: expected at least %v", options.MemoryLimit, bytesize.Size(minMemoryLimit))
	case len(options.Lockspace) > loftlock.MaxLockspaceLength:
		return fmt.Errorf("the lockspace has %d bytes: expected at most %d", len(options.Lockspace),
			loftlock.MaxLockspaceLength)
	case options.AllowOther && os.Geteuid() != 0:
		return errors.New("a mount for other users needs root, to create files in their name")
	}
	if options.Mountpoint, _, err = inspectDirectory(options.getMountTarget()); err != nil {
		return fmt.Errorf("mountpoint: %w", err)
	}
	source, isStale, err := inspectDirectory(options.Source)
	if isStale {
		err = &os.PathError{Op: "open", Path: options.Source, Err: unix.ENOTCONN}
	}
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	options.Source = source
	if options.Mountpoint != options.Source &&
		strings.HasPrefix(options.Mountpoint, strings.TrimSuffix(options.Source, "/")+"/") {
		return fmt.Errorf("mountpoint %q is inside source %q", options.Mountpoint, options.Source)
	}
	return nil
}

// openFileSystem resolves options and opens the source, which a stale mount on the mountpoint may cover.
func openFileSystem(lifetime context.Context, options *Options) (fs *fileSystem, err error) {
	open := func() error {
		if err := resolveOptions(options); err != nil {
			return err
		}
		if fs, err = newFileSystem(lifetime, *options); err != nil {
			return err
		}
		if fs.source, err = openSource(options.Source, options.AssumeCoherent); err != nil {
			return fmt.Errorf("source %q: %w", options.Source, err)
		}
		fs.root = fs.nodes.addNode(fs.source.root) // The first ID is fuse.FUSE_ROOT_ID.
		fs.root.descriptor, fs.root.referenceCount, fs.root.lookupCount = fs.source.descriptor, 1, 1
		// A file handle has only the ID, so one from an earlier mount must match no node of this one.
		fs.lastID += rand.Uint64N(aliasFlag / 2)
		return nil
	}
	if err := open(); !errors.Is(err, unix.ENOTCONN) || !isStaleMount(options.Mountpoint) {
		return fs, err
	}
	if os.Geteuid() == 0 {
		err = runBelowStaleMount(options.Mountpoint, open)
		return fs, err
	}
	// Another user must uncover the source, and does so only if a daemon runs.
	ctx, cancel := context.WithTimeout(lifetime, connectTimeout)
	defer cancel()
	client, err := loftlock.Dial(ctx, options.SocketPath)
	if err == nil {
		err = errors.Join(client.Close(), fusedev.Detach(options.Mountpoint), open())
	}
	return fs, err
}

func newFileSystem(lifetime context.Context, options Options) (*fileSystem, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	socketPath, err := filepath.Abs(loftlock.ResolveSocketPath(options.SocketPath))
	if err != nil {
		return nil, err
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		lockspace:     cmp.Or(options.Lockspace, resource.DefaultLockspace),
		advisory:      advisoryTable{files: map[*node]*advisoryFile{}},
		warn:          options.OnWarning,
		mountpoint:    options.Mountpoint,
		owner:         fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		lifetime:      lifetime,
		handles:       map[uint64]*handle{},
		nodes: nodeTable{
			maxIdleCount: options.MaxCachedFiles,
			memory:       newMemoryBudget(int64(cmp.Or(options.MemoryLimit, DefaultMemoryLimit))),
			// The other half is for open files.
			maxDescriptorCount: int(min(limit.Cur/2, maxIdleDescriptorCount)),
			byID:               map[uint64]*node{},
			byInode:            map[uint64]*node{},
		},
		removals: removalTracker{retainedInodes: map[int]loftlock.Resource{}},
		scans:    scanPrefetcher{fetchSemaphore: make(chan struct{}, maxFetchCount), byDirectory: map[*node]*directoryScan{}},
		missing:  missingNameCache{byDirectory: map[*node]*missingNames{}},
	}
	fs.connectComponents()
	fs.moves.mountpoint = options.Mountpoint
	fs.handover.settings = mountSettings{handoverVersion, options.Source, fs.lockspace, socketPath, options.AllowOther, options.Passthrough}
	fs.advisory.interrupted = interruptedCalls{byKey: map[callKey]*interruptedCall{}, reservations: map[*reservation]*node{}}
	fs.uses.uses = map[lockKey]*fileUse{}
	fs.localLocks.mustRefuse, fs.localLocks.expectsFilter = options.RefuseLocalLocks, options.ExpectsLockFilter
	fs.handover.successors = make(chan handoverSocket)
	return fs, nil
}

// stopServer writes the dirty pages, empties the kernel's caches and leaves further requests to the daemon. The locks
// that remain end with the process, except the advisory locks of open files.
func (l *lifecycle) stopServer() error {
	fs := l.fs
	defer fs.waitForChanges()
	deadline := time.Now().Add(shutdownTimeout)
	nodes := l.revokeCachedNodes(nil)
	for minCount := len(nodes); len(nodes) > 0 || fs.notifier.blockingCallCount.Load() > 0; nodes = l.revokeCachedNodes(nodes) {
		if len(nodes) < minCount { // A large cache may take longer than the timeout.
			minCount, deadline = len(nodes), time.Now().Add(shutdownTimeout)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the kernel still caches %d files after %v without progress", len(nodes), shutdownTimeout)
		}
		time.Sleep(shutdownPollInterval)
		// The time that the source takes does not count, or a slow one would lose the dirty pages.
		waitStartTime := time.Now()
		for fs.monitor.changes.GetCount() > 0 {
			time.Sleep(shutdownPollInterval)
		}
		deadline = deadline.Add(time.Since(waitStartTime))
	}
	fs.server.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	// The daemon must learn of each close that this process has read.
	if err := l.waitForRequests(ctx, func(fusedev.Summary) bool { return true }); err != nil {
		return fmt.Errorf("requests are unanswered after %v", shutdownTimeout)
	}
	_ = fs.daemon.current.Load().Send(mountlink.Message{IsCacheEmpty: true}) // It fails if the locks are lost.
	return nil
}

// isCachedByKernel reports whether the kernel may have attributes or pages of the node. It needs fileSystem.mutex.
func (n *node) isCachedByKernel() bool { return n.cache.hasPages || n.cache.hasAttributes[metaSlot] }

// revokeCachedNodes revokes the locks of the last maxRevokedNodeCount of nodes, and returns nodes without those of them that the kernel
// no longer caches. If none is left, it returns all nodes that the kernel caches now.
func (l *lifecycle) revokeCachedNodes(nodes []*node) (remaining []*node) {
	fs := l.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	isUncached := func(target *node) bool { return !target.isCachedByKernel() }
	startIndex := max(len(nodes)-maxRevokedNodeCount, 0)
	if remaining = nodes[:startIndex+len(slices.DeleteFunc(nodes[startIndex:], isUncached))]; len(remaining) == 0 {
		remaining = slices.DeleteFunc(slices.Collect(maps.Values(fs.nodes.byID)), isUncached)
	}
	for _, target := range remaining[max(len(remaining)-maxRevokedNodeCount, 0):] {
		target.revokeLocks()
	}
	return remaining
}

// waitForRequests waits for the replies to the selected requests that the kernel has queued before the call.
func (l *lifecycle) waitForRequests(ctx context.Context, isSelected func(fusedev.Summary) bool) error {
	for _, answered := range l.fs.server.ListUnanswered(isSelected) {
		select {
		case <-answered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
