package pathlock

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// ErrFlush is wrapped by the error of an Unlock whose changes did not reach the storage.
var ErrFlush = errors.New("cannot write the cached changes")

// Revalidate makes a network file system fetch the attributes of path from its
// server. The kernel then drops the cached entries of a directory that has changed.
// A path that is missing or inaccessible is no error. See also [Lock.CoverDirectory].
func Revalidate(path string) error {
	_, err := fetchAttributes(path)
	if err == nil || isUnreachable(err) {
		return nil
	}
	return fmt.Errorf("cannot revalidate %q: %w", path, err)
}

func fetchAttributes(path string) (stat unix.Statx_t, err error) {
	err = retryOnInterrupt(func() error {
		return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &stat)
	})
	return stat, err
}

// isUnreachable reports whether err shows that the caller cannot use the file, and so none of its caches.
func isUnreachable(err error) bool {
	return isMissing(err) || errors.Is(err, unix.ESTALE) || errors.Is(err, unix.EACCES)
}

// revalidateCaches does what the kernel's NFS client does when it grants a lock.
func (r *Resolution) revalidateCaches() error {
	if !r.volume.isCached {
		return nil
	}
	return errors.Join(Revalidate(r.directory), r.revalidateFile(new(recordLockIndex)))
}

func (r *Resolution) revalidateFile(recordLocks *recordLockIndex) error {
	if err := Revalidate(r.Path); err != nil {
		return err
	}
	err := withRegularFile(r.Path, recordLocks, func(descriptor int, size int64) error {
		// Two writes within one tick of the server's clock can leave the attributes unchanged.
		if err := unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
		// That skips mapped pages, which the kernel revalidates at the start of any read.
		_, err := unix.Pread(descriptor, make([]byte, 1), size)
		if errors.Is(err, unix.EBADF) || errors.Is(err, unix.EINVAL) { // It is write-only, or has O_DIRECT.
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("cannot revalidate %q: %w", r.Path, err)
	}
	return nil
}

// flusher writes some of a holder's changes to a network file system.
type flusher func(*recordLockIndex) error

// runWhenActive waits for the end of a suspension, during which nothing may be written.
func (f flusher) runWhenActive(ctx context.Context, client *loftlock.Client, recordLocks *recordLockIndex) error {
	if err := client.WaitUntilActive(ctx); err != nil {
		return fmt.Errorf("%w without the node's lease: %w", ErrFlush, err)
	}
	return f(recordLocks)
}

// flushFile writes the changes that any process of this machine has made to path.
func flushFile(path string, recordLocks *recordLockIndex) error {
	if err := withRegularFile(path, recordLocks, func(descriptor int, _ int64) error { return unix.Fsync(descriptor) }); err != nil {
		return fmt.Errorf("%w of %q: %w", ErrFlush, path, err)
	}
	return nil
}

// withRegularFile calls use if path is a regular file that the caller may read or write.
func withRegularFile(path string, recordLocks *recordLockIndex, use func(descriptor int, size int64) error) error {
	err := retryOnInterrupt(func() error {
		var stat unix.Stat_t
		if err := unix.Stat(path, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
			return err
		}
		if descriptor, isFound := recordLocks.findDescriptor(&stat); isFound {
			if err := use(descriptor, stat.Size); !errors.Is(err, unix.EBADF) { // Otherwise another thread has closed it.
				return err
			}
		}
		descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.EACCES) {
			descriptor, err = unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		}
		if err != nil {
			return err
		}
		defer func() { _ = unix.Close(descriptor) }()
		return use(descriptor, stat.Size)
	})
	if isUnreachable(err) {
		return nil
	}
	return err
}
