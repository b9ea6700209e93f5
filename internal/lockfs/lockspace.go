package lockfs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// Mounts of one directory, or of a directory and its descendant, must use one lockspace. Each mount holds two shared
// locks for its source and for each ancestor: one named after the directory, and one after the directory and the
// lockspace. A holder of the first that lacks the second uses another lockspace. A mount takes its locks before it
// looks at those of others, so of two that start together at least one sees the other.

const (
	// registryLockspace holds only those locks.
	registryLockspace = "loftlock-mounts"
	// mismatchTimeout is how long a mismatch must last, since the locks of a mount that ends are released one by one.
	mismatchTimeout      = 2 * time.Second
	mismatchPollInterval = 100 * time.Millisecond
)

// claimLockspace fails if a mount with another lockspace serves some of the same files.
func (fs *fileSystem) claimLockspace(ctx context.Context) error {
	keys, err := fs.source.listDirectoryKeys()
	if err != nil {
		return err
	}
	heldNames, checkedNames := []string{"source/" + keys[0]}, []string{"source/" + keys[0], "ancestor/" + keys[0]}
	for _, key := range keys[1:] {
		heldNames, checkedNames = append(heldNames, "ancestor/"+key), append(checkedNames, "source/"+key)
	}
	for _, name := range heldNames {
		general, specific := fs.getRegistryResources(name)
		for _, target := range []loftlock.Resource{specific, general} {
			if _, err := lockWithRetry(ctx, fs.client, target, loftlock.CR); err != nil {
				return fmt.Errorf("register the lockspace: %w", err)
			}
		}
	}
	deadline := time.Now().Add(mismatchTimeout)
	for _, name := range checkedNames {
		for err := fs.checkLockspaces(ctx, name); err != nil; err = fs.checkLockspaces(ctx, name) {
			if time.Now().After(deadline) || ctx.Err() != nil {
				return err
			}
			time.Sleep(mismatchPollInterval)
		}
	}
	return nil
}

func (fs *fileSystem) getRegistryResources(name string) (general, specific loftlock.Resource) {
	return loftlock.Resource{Lockspace: registryLockspace, Name: name},
		loftlock.Resource{Lockspace: registryLockspace, Name: name + "/" + fs.lockspace}
}

func (fs *fileSystem) checkLockspaces(ctx context.Context, name string) error {
	general, specific := fs.getRegistryResources(name)
	allHolders, generalErr := fs.listHolders(ctx, general)
	matchingHolders, specificErr := fs.listHolders(ctx, specific)
	if err := errors.Join(generalErr, specificErr); err != nil {
		return fmt.Errorf("list the other mounts: %w", err)
	}
	matchCounts := map[uint32]int{}
	for _, holder := range matchingHolders {
		matchCounts[holder.Node]++
	}
	for _, holder := range allHolders {
		matchCounts[holder.Node]--
		if matchCounts[holder.Node] < 0 {
			return fmt.Errorf("a mount on node %d serves the same files in a lockspace other than %q, "+
				"so their locks would not conflict: use the same --lockspace on every node", holder.Node, fs.lockspace)
		}
	}
	return nil
}

// listDirectoryKeys returns a name that is the same on every node for the source, and then for each of its ancestors
// on the same file system.
func (s *source) listDirectoryKeys() (keys []string, err error) {
	var usage unix.Statfs_t
	// The handle of an NFS file identifies its file system, and f_fsid does not.
	if !s.isNFS {
		if err := unix.Fstatfs(s.descriptor, &usage); err != nil {
			return nil, err
		}
	}
	for directory, path := s.root, ".."; ; path += "/.." {
		keys = append(keys, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, usage.Fsid, directory))))
		var stat unix.Statx_t
		isReadable := readStat(s.descriptor, path, &stat) == nil
		if !isReadable || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != s.device || stat.Ino == directory.inode {
			return keys, nil
		}
		directory = readIdentity(s.descriptor, path, &stat)
	}
}
