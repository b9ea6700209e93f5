package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// DefaultLockspace is the lockspace of the command unless it is given one.
	DefaultLockspace = "mount"
	// DefaultMaxCachedFiles is the command's default for Options.MaxCachedFiles.
	DefaultMaxCachedFiles = 65536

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
	// AssumeCoherent accepts a source that is not known to be coherent.
	AssumeCoherent bool
	// OnReady is called once the mount serves.
	OnReady func()
	// OnWarning receives messages for the operator.
	OnWarning func(message string)
}

// Serve mounts options.Source and serves it until ctx ends, it is unmounted or a drain stops it.
// It sets the umask of the process to zero.
//
// If the locks are lost, it returns an error. Then and after a drain it leaves the mount in place,
// failing every access, so that no program writes to the directory below it.
// The process must exit after Serve returns, which ends the remaining open files.
func Serve(ctx context.Context, options Options) error {
	lifetime, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(errLocksUnavailable)
	fs, err := openFileSystem(lifetime, &options)
	if err != nil {
		return err
	}
	if fs.openNodes, err = fusedev.NewNodeTable(); err != nil {
		return err
	}
	// The private descriptor table of startWatchdog keeps the writer open until the process is killed.
	exitPipe, exitPipeWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer exitPipe.Close()
	armWatchdog, err := startWatchdog(options.Mountpoint, fs.openNodes.File)
	if err := errors.Join(err, exitPipeWriter.Close()); err != nil {
		return fmt.Errorf("start the watchdog: %w", err)
	}
	if err := fs.connectDaemon(ctx, loftlock.ResolveSocketPath(options.SocketPath)); err != nil {
		return err
	}
	if err := fs.claimLockspace(ctx); err != nil {
		return fmt.Errorf("source %q: %w", options.Source, err)
	}
	if err := fs.startSourceMonitor(); err != nil {
		return fmt.Errorf("source %q: %w", options.Source, err)
	}
	if err := fs.openLockRecords(ctx, options.Mountpoint); err != nil {
		return fmt.Errorf("create the record of advisory locks: %w", err)
	}
	defer fs.advisory.removeUnusedRecord()
	unix.Umask(0)
	var attached attachment
	if fs.kernel, attached, err = attachMount(&options, fs.String()); err != nil {
		return fmt.Errorf("mount on %q, which needs read and write access to /dev/fuse, and root or fusermount3: %w",
			options.Mountpoint, err)
	}
	if err := fs.startServer(options.Mountpoint, armWatchdog, exitPipe); err != nil {
		if attached.staleDevice == 0 {
			err = errors.Join(err, fusedev.Detach(options.Mountpoint))
		}
		return fmt.Errorf("mount on %q: %w", options.Mountpoint, err)
	}
	go fs.expireDescriptors()
	go fs.expireCalls()
	go fs.expireLostLocks()
	go fs.recordIncarnations()
	go fs.reportDirectoryLocks()
	options.OnReady()

	select {
	case <-fs.server.Done():
		err = errors.Join(fs.server.Err(), attached.detachStaleMount())
	case <-ctx.Done():
		err = errors.Join(fusedev.Detach(options.Mountpoint), attached.detachStaleMount())
	case <-fs.daemon.drained:
		options.OnWarning(fmt.Sprintf("the node is draining, and %q fails until it is mounted again or unmounted",
			options.Mountpoint))
	case cause := <-fs.daemon.lost:
		err = fmt.Errorf("the locks are lost, and %q fails until it is mounted again or unmounted: %w",
			options.Mountpoint, cause)
		stop(errLocksUnavailable)
	}
	// An exit during a restart of the daemon would get the node fenced.
	for lifetime.Err() == nil && fs.isDelayedByRestart(restoreTimeout) {
		time.Sleep(shutdownPollInterval)
	}
	stop(errLocksUnavailable)
	return errors.Join(err, fs.stopServer())
}

func (fs *fileSystem) connectDaemon(ctx context.Context, socketPath string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	fs.daemon, err = dialDaemon(ctx, socketPath)
	if err != nil {
		return err
	}
	fs.client, err = fs.daemon.openClient(ctx, mountlink.Session{ID: mountlink.IOSession}, fs.handleIOConnection)
	if err != nil {
		return fmt.Errorf("socket %q: %w", socketPath, err)
	}
	fs.locks = lockcache.New(fs.client, lockcache.Config{
		MaxLockCount:         -1, // dropReference evicts whole nodes.
		Options:              []loftlock.Option{loftlock.AllowDelegation()},
		AllowConflictingPins: true,
		OnRevoke:             fs.handleRevocation,
	})
	go fs.reportStatus()
	go fs.daemon.watchSession(&session{client: fs.client, referenceCount: 1})
	return nil
}

// startServer begins to answer the kernel, and gives the daemon and the watchdog what they need after a crash.
func (fs *fileSystem) startServer(mountpoint string, armWatchdog armFunction, exitPipe *os.File) (err error) {
	if fs.mountDevice, err = readDevice(mountpoint); err != nil {
		return err
	}
	if err := fs.advisory.record.writeNumber(deviceIndex, fs.mountDevice); err != nil {
		return err
	}
	err = fs.daemon.addDescriber(func(link *linkConnection) error {
		if err := armWatchdog(unix.Minor(fs.mountDevice), link.GetPeerPID()); err != nil {
			fs.warn(fmt.Sprintf("cannot reach the watchdog, so SIGKILL may not end this process: %v", err))
		}
		clone, err := fs.kernel.Clone()
		if err != nil {
			return err
		}
		defer closeDescriptor(int(clone))
		device := mountlink.Message{Device: &mountlink.Device{Mountpoint: mountpoint, Number: fs.mountDevice}}
		return link.Send(device, int(clone), int(fs.openNodes.File.Fd()), int(exitPipe.Fd()))
	})
	if err := errors.Join(err, fs.dropPagesOnSuspension()); err != nil {
		return err
	}
	// Without ExplicitDataCacheControl the kernel checks the attributes before each cached read, and so the lease.
	fs.protocol = fuse.NewProtocolServer(fs, &fuse.MountOptions{
		MaxWrite: fusedev.MaxRequestBytes, MaxBackground: maxBackgroundRequests,
		EnableAcl: true, EnableLocks: true, EnableSymlinkCaching: true, DisableReadDirPlus: true,
		ExtraCapabilities:    fuse.CAP_DONT_MASK | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		Logger:               log.New(io.Discard, "", 0), // It reports each optional request that it lacks.
		PanicHandler:         func(cause any) fuse.Status { panic(cause) },
	})
	fs.server, err = fusedev.NewServer(fs.kernel, fs.handleCountedRequest)
	if err == nil {
		fs.server.Start()
	}
	return err
}

// resolveOptions checks options and makes its paths canonical.
func resolveOptions(options *Options) (err error) {
	switch {
	case options.MaxCachedFiles < 1:
		return fmt.Errorf("the limit of cached files is %d: expected at least 1", options.MaxCachedFiles)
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
			return fmt.Errorf("source %q: %w", options.Source, err)
		}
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
	opened, err := openSource(options.Source, options.AssumeCoherent)
	if err != nil {
		return nil, err
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		lockspace:     cmp.Or(options.Lockspace, resource.DefaultLockspace),
		advisory:      advisoryTable{files: map[*node]*advisoryFile{}},
		warn:          options.OnWarning,
		source:        opened,
		mountpoint:    options.Mountpoint,
		owner:         fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		maxIdleCount:  options.MaxCachedFiles,
		// The other half is for open files.
		maxDescriptorCount: int(min(limit.Cur/2, DefaultMaxCachedFiles)),
		lifetime:           lifetime,
		nodesByID:          map[uint64]*node{},
		nodesByInode:       map[uint64]*node{},
		handles:            map[uint64]*handle{},
	}
	fs.entries.fs, fs.hidden.fs, fs.moves.fs, fs.moves.mountpoint = fs, fs, fs, options.Mountpoint
	root := fs.addNode(opened.root) // The first ID is fuse.FUSE_ROOT_ID.
	root.descriptor, root.referenceCount, root.lookupCount = opened.descriptor, 1, 1
	return fs, nil
}

// stopServer writes the dirty pages, empties the kernel's caches and leaves further requests to the daemon. The locks
// that remain end with the process, except the advisory locks of open files.
func (fs *fileSystem) stopServer() error {
	defer fs.waitForChanges()
	deadline := time.Now().Add(shutdownTimeout)
	for count := fs.revokeCachedNodes(); count > 0 || fs.blockingCallCount.Load() > 0; count = fs.revokeCachedNodes() {
		if time.Now().After(deadline) {
			return fmt.Errorf("the kernel still caches at least %d files after %v", count, shutdownTimeout)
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
	if err := fs.waitForRequests(ctx, func(fusedev.Summary) bool { return true }); err != nil {
		return fmt.Errorf("requests are unanswered after %v", shutdownTimeout)
	}
	_ = fs.daemon.current.Load().Send(mountlink.Message{IsCacheEmpty: true}) // It fails if the locks are lost.
	return nil
}

// revokeCachedNodes revokes the locks of up to maxRevokedNodeCount nodes of which the kernel may still have attributes
// or pages, and returns their number.
func (fs *fileSystem) revokeCachedNodes() (cachedCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, target := range fs.nodesByID {
		if target.cache.hasPages || target.cache.hasAttributes[metaSlot] {
			cachedCount++
			target.revokeLocks()
		}
		if cachedCount == maxRevokedNodeCount {
			break
		}
	}
	return cachedCount
}

// waitForRequests waits for the replies to the selected requests that the kernel has queued before the call.
func (fs *fileSystem) waitForRequests(ctx context.Context, isSelected func(fusedev.Summary) bool) error {
	for _, answered := range fs.server.ListUnanswered(isSelected) {
		select {
		case <-answered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
