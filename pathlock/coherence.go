package pathlock

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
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
	return errors.Join(Revalidate(r.directory), r.revalidateFile())
}

func (r *Resolution) revalidateFile() error {
	if err := Revalidate(r.Path); err != nil {
		return err
	}
	err := withRegularFile(r.Path, func(file *os.File, size int64) error {
		// Two writes within one tick of the server's clock can leave the attributes unchanged.
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
		// That skips mapped pages, which the kernel revalidates at the start of any read.
		_, err := file.ReadAt(make([]byte, 1), size)
		if errors.Is(err, io.EOF) || errors.Is(err, unix.EBADF) {
			return nil
		}
		return errors.Unwrap(err)
	})
	if err != nil {
		return fmt.Errorf("cannot revalidate %q: %w", r.Path, err)
	}
	return nil
}

// flushFile writes the changes that any process of this machine has made to path.
func flushFile(path string) error {
	err := withRegularFile(path, func(file *os.File, _ int64) error { return errors.Unwrap(file.Sync()) })
	if err != nil {
		return fmt.Errorf("%w of %q: %w", ErrFlush, path, err)
	}
	return nil
}

// withRegularFile calls use if path is a regular file that the caller may read or write.
func withRegularFile(path string, use func(file *os.File, size int64) error) error {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return nil
	}
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	}
	if errors.Is(err, unix.EACCES) && info != nil {
		file, err = os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0)
	}
	if err == nil {
		defer file.Close()
		err = use(file, info.Size())
	} else {
		err = errors.Unwrap(err)
	}
	if isUnreachable(err) {
		return nil
	}
	return err
}
