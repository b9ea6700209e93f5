package lockfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// DefaultLockspace is the lockspace of the command unless it is given one.
	DefaultLockspace = "mount"
	// DefaultMaxCachedFiles is the command's default for Options.MaxCachedFiles.
	DefaultMaxCachedFiles = 65536

	// maxBackgroundRequests is far above the kernel's default. A revocation may wait
	// for a background request, which must not queue behind reads that wait for locks.
	maxBackgroundRequests = 4096
	// shutdownTimeout bounds the wait for writeback and for operations in progress.
	shutdownTimeout      = 10 * time.Second
	shutdownPollInterval = 5 * time.Millisecond
)

// Options describes a mount.
type Options struct {
	Source     string
	Mountpoint string
	// Client takes the locks. If it is nil, the mount takes none and is not
	// coherent, which serves only as the baseline of a measurement.
	Client *loftlock.Client
	// Lockspace must be the same for all mounts of one file system.
	Lockspace string
	// AllowOther lets every user access the mount. It needs root.
	AllowOther bool
	// MaxCachedFiles bounds the idle files and directories that keep their locks.
	// Half the descriptor limit of the process also bounds them.
	MaxCachedFiles int
	// OnReady is called once the mount serves.
	OnReady func()
}

// Serve mounts options.Source and serves it until ctx ends or it is unmounted.
// It sets the umask of the process to zero.
//
// If the locks are lost, it returns an error and leaves the mount in place,
// failing every access, so that no program writes to the directory below it.
// The process must exit after Serve returns, which ends the remaining open files.
func Serve(ctx context.Context, options Options) error {
	if err := resolveOptions(&options); err != nil {
		return err
	}
	lifetime, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(unix.EIO)
	fs, err := newFileSystem(lifetime, options)
	if err != nil {
		return fmt.Errorf("source %q: %w", options.Source, err)
	}
	watchdog, err := startWatchdog(options.Mountpoint)
	if err != nil {
		return fmt.Errorf("start the watchdog: %w", err)
	}
	unix.Umask(0)
	server, err := fuse.NewServer(fs, options.Mountpoint, &fuse.MountOptions{
		Name: "loftlock", FsName: options.Source, DirectMount: true,
		Options: []string{"default_permissions"}, AllowOther: options.AllowOther, EnableAcl: true,
		MaxWrite: maxRequestBytes, MaxBackground: maxBackgroundRequests,
		EnableLocks: true, ExplicitDataCacheControl: true, DisableReadDirPlus: true, DisableSplice: true,
		ExtraCapabilities: fuse.CAP_DONT_MASK | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	})
	if err != nil {
		return fmt.Errorf("mount on %q, which needs read and write access to /dev/fuse, and root or fusermount3: %s",
			options.Mountpoint, strings.TrimSpace(err.Error()))
	}
	unmounted := make(chan struct{})
	go func() {
		server.Serve()
		close(unmounted)
	}()
	go fs.expireDescriptors()
	if err := errors.Join(server.WaitMount(), armWatchdog(watchdog, options.Mountpoint)); err != nil {
		return errors.Join(fmt.Errorf("mount on %q: %w", options.Mountpoint, err), detachMount(options.Mountpoint))
	}
	options.OnReady()

	var lost <-chan struct{}
	if fs.client != nil {
		lost = fs.client.Done()
	}
	select {
	case <-unmounted:
	case <-ctx.Done():
		err = detachMount(options.Mountpoint)
	case <-lost:
		err = fmt.Errorf("the locks are lost, and %q fails until it is mounted again or unmounted: %w", options.Mountpoint, fs.client.Err())
	}
	stop(unix.EIO)
	return errors.Join(err, fs.releaseAllLocks())
}

// resolveOptions checks options and makes its paths canonical. It detaches a
// mount that a previous process has left on the mountpoint.
func resolveOptions(options *Options) (err error) {
	switch {
	case options.MaxCachedFiles < 1:
		return fmt.Errorf("the limit of cached files is %d: expected at least 1", options.MaxCachedFiles)
	case len(options.Lockspace) > loftlock.MaxLockspaceLength:
		return fmt.Errorf("the lockspace has %d bytes: expected at most %d", len(options.Lockspace), loftlock.MaxLockspaceLength)
	case options.AllowOther && os.Geteuid() != 0:
		return errors.New("a mount for other users needs root, to create files in their name")
	}
	if options.Source, err = resolveDirectory(options.Source); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if errors.Is(unix.Statfs(options.Mountpoint, new(unix.Statfs_t)), unix.ENOTCONN) {
		if err := detachMount(options.Mountpoint); err != nil {
			return err
		}
	}
	if options.Mountpoint, err = resolveDirectory(options.Mountpoint); err != nil {
		return fmt.Errorf("mountpoint: %w", err)
	}
	if options.Mountpoint != options.Source && strings.HasPrefix(options.Mountpoint, strings.TrimSuffix(options.Source, "/")+"/") {
		return fmt.Errorf("mountpoint %q is inside source %q", options.Mountpoint, options.Source)
	}
	return nil
}

func resolveDirectory(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if !info.IsDir() {
		return "", fmt.Errorf("%q is not a directory", path)
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func newFileSystem(lifetime context.Context, options Options) (*fileSystem, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(options.Source, pathFlags, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Statx_t
	if err := readStat(descriptor, "", &stat); err != nil {
		closeDescriptor(descriptor)
		return nil, err
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		client:        options.Client,
		lockspace:     options.Lockspace,
		device:        unix.Mkdev(stat.Dev_major, stat.Dev_minor),
		owner:         fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		maxIdleCount:  int(min(uint64(options.MaxCachedFiles), limit.Cur/2)),
		lifetime:      lifetime,
		nodesByID:     map[uint64]*node{},
		nodesByInode:  map[uint64]*node{},
		handles:       map[uint64]*handle{},
		advisory:      map[*node]map[advisoryOwner]*advisoryLock{},
	}
	root := fs.addNode(&stat) // The first ID is fuse.FUSE_ROOT_ID.
	root.descriptor, root.referenceCount, root.lookupCount = descriptor, 1, 1
	return fs, nil
}

// detachMount unmounts mountpoint even if it has open files.
func detachMount(mountpoint string) error {
	err := unix.Unmount(mountpoint, unix.MNT_DETACH)
	if errors.Is(err, unix.EPERM) {
		var output []byte
		if output, err = exec.Command("fusermount3", "-u", "-z", "--", mountpoint).CombinedOutput(); err != nil {
			err = fmt.Errorf("fusermount3: %w: %s", err, strings.TrimSpace(string(output)))
		}
	}
	if err != nil {
		return fmt.Errorf("unmount %q: %w", mountpoint, err)
	}
	return nil
}

// releaseAllLocks revokes every lock, which writes dirty pages and empties the
// kernel's caches, and waits for the meta and write locks.
func (fs *fileSystem) releaseAllLocks() error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, target := range fs.nodesByID {
		fs.revokeLocks(target)
	}
	for deadline := time.Now().Add(shutdownTimeout); fs.coherenceLockCount > 0; {
		if time.Now().After(deadline) {
			return fmt.Errorf("%d locks are still in use after %v", fs.coherenceLockCount, shutdownTimeout)
		}
		fs.mutex.Unlock()
		time.Sleep(shutdownPollInterval)
		fs.mutex.Lock()
	}
	return nil
}
