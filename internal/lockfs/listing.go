package lockfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ListAdvisoryLocks returns the advisory locks that match filter, of the files below directory, which is on a mount. It ignores
// filter.Directories and filter.Limit. The locks are named after inodes, so it reads the directories until it has found each
// locked file of the mount. Beside an error, the result has the locks that it has found.
func ListAdvisoryLocks(
	ctx context.Context, client *loftlock.Client, filter loftlock.LockFilter, directory string,
) (listing loftlock.LockListing, err error) {
	var device uint64
	lockspace, err := callUntilDone(ctx, func() (string, error) {
		device, _ = readLinkDevice(directory) // readLockspace has the same error.
		return readLockspace(directory)
	})
	if err != nil || filter.Lockspace != "" && filter.Lockspace != lockspace {
		return listing, ignoreMissingDirectory(err)
	}
	filter.Lockspace, filter.Directories, filter.Limit = lockspace, []string{flockFamily, fcntlFamily}, wire.MaxListedCount
	if listing, err = client.ListLocks(ctx, filter); err != nil {
		return listing, err
	}
	if listing.OmittedCount > 0 {
		listing.OmittedCount, err = 0, fmt.Errorf("lockspace %q has more than %d", lockspace, len(listing.Locks))
	}
	isMissing := map[uint64]bool{}
	for _, lock := range listing.Locks {
		isMissing[mountlink.ParseInode(lock.Name)] = true
	}
	for pending := []string{directory}; len(pending) > 0 && len(isMissing) > 0; pending = pending[1:] {
		path := pending[0]
		entries, readErr := callUntilDone(ctx, func() ([]fuse.DirEntry, error) {
			if current, err := readLinkDevice(path); err != nil || current != device {
				return nil, err
			}
			return readDirectoryEntries(path)
		})
		if err == nil && ignoreMissingDirectory(readErr) != nil {
			err = fmt.Errorf("read directory %q: %w", path, readErr)
		}
		if readErr != nil && ctx.Err() != nil {
			break
		}
		for _, entry := range entries {
			if delete(isMissing, entry.Ino); entry.Mode == unix.S_IFDIR || entry.Mode == 0 { // Zero is an unknown type.
				pending = append(pending, filepath.Join(path, entry.Name))
			}
		}
	}
	listing.Locks = slices.DeleteFunc(listing.Locks, func(lock loftlock.ListedLock) bool { return isMissing[mountlink.ParseInode(lock.Name)] })
	return listing, err
}

// readLinkDevice follows no symbolic link, and so waits for no enforced lock if path is missing.
func readLinkDevice(path string) (uint64, error) {
	var stat unix.Statx_t
	err := readStatWithFlags(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}

func ignoreMissingDirectory(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return err
}

// callUntilDone abandons call, which may wait for an I/O lock, when ctx ends.
func callUntilDone[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	var result Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return *new(Result), ctx.Err()
	}
}

func readLockspace(path string) (string, error) {
	value := make([]byte, unix.PathMax)
	if _, err := unix.Getxattr(path, virtualAttributePrefix+flockFamily, value); err != nil {
		return "", &os.PathError{Op: "getxattr", Path: path, Err: err}
	}
	lockspace, _, _ := strings.Cut(string(value), "\x00")
	return lockspace, nil
}

// readDirectoryEntries omits "." and "..". Unlike a stat of each file, it takes no lock from their writers.
func readDirectoryEntries(path string) (entries []fuse.DirEntry, err error) {
	err = visitDirectoryEntries(path, inspectionFlags, func(entry fuse.DirEntry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries, err
}

func visitDirectoryEntries(path string, flags int, visit func(fuse.DirEntry) (mustContinue bool)) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC|flags, 0)
	if err != nil {
		return err
	}
	defer closeDescriptor(descriptor)
	buffer, _ := direntBuffers.Get().(*direntBuffer)
	defer direntBuffers.Put(buffer)
	for {
		length, err := unix.Getdents(descriptor, buffer[:maxDirentBytes])
		if length <= 0 {
			return err
		}
		for offset := 0; offset < length; {
			var entry fuse.DirEntry
			if offset += entry.Parse(buffer[offset:]); entry.Name != "." && entry.Name != ".." && !visit(entry) {
				return nil
			}
		}
	}
}
