package lockfs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/nfsclient"
)

// Mounts of one directory, or of a directory and its descendant, must use one lockspace. Each mount holds two shared
// locks for its source and for each ancestor: one named after the directory, and one after the directory and the
// lockspace. A holder of the first that lacks the second uses another lockspace. A mount takes its locks before it
// looks at those of others, so of two that start together at least one sees the other.
//
// Conversely, one lockspace must have one file system, since the locks are named after inode numbers.

const (
	// registryLockspace holds only those locks.
	registryLockspace = "loftlock-mounts"
	// mismatchTimeout is how long a mismatch must last, since the locks of a mount that ends are released one by one.
	mismatchTimeout      = 2 * time.Second
	mismatchPollInterval = 100 * time.Millisecond
)

// declaration is a value on which all mounts that declare its name must agree.
type declaration struct {
	name, value string
	// mismatch describes a mount with another value.
	mismatch string
}

func (d declaration) getResources() (general, specific loftlock.Resource) {
	return loftlock.Resource{Lockspace: registryLockspace, Name: d.name},
		loftlock.Resource{Lockspace: registryLockspace, Name: d.name + "/" + d.value}
}

// claimLockspace fails if a mount with another lockspace serves some of the same files, or one with the same lockspace
// serves another file system.
func (fs *fileSystem) claimLockspace(ctx context.Context) error {
	checked, err := fs.declareLockspace(ctx)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(mismatchTimeout)
	for _, declared := range checked {
		for err := fs.checkDeclaration(ctx, declared); err != nil; err = fs.checkDeclaration(ctx, declared) {
			if time.Now().After(deadline) || ctx.Err() != nil {
				return err
			}
			time.Sleep(mismatchPollInterval)
		}
	}
	if err := fs.newSourceComparison().compareSources(ctx); err != nil {
		return err
	}
	return fs.registerSourceType(ctx)
}

func (fs *fileSystem) declareLockspace(ctx context.Context) (checked []declaration, err error) {
	held, checked, err := fs.source.listDeclarations(fs.lockspace, fs.passthrough.usesPassthrough())
	if err != nil {
		return nil, err
	}
	for _, declared := range held {
		if _, err := fs.holdDeclaration(ctx, declared); err != nil {
			return nil, err
		}
	}
	return checked, nil
}

func (fs *fileSystem) holdDeclaration(ctx context.Context, declared declaration) (locks []*loftlock.Lock, err error) {
	general, specific := declared.getResources()
	for _, target := range []loftlock.Resource{specific, general} {
		lock, err := lockWithRetry(ctx, fs.client, target, loftlock.CR)
		if err != nil {
			return nil, fmt.Errorf("register the lockspace: %w", err)
		}
		locks = append(locks, lock)
	}
	return locks, nil
}

// newLockspaceDeclaration includes the use of passthrough, whose stores take no lock and so pass another mount's page cache.
func newLockspaceDeclaration(name, lockspace string, usesPassthrough bool) declaration {
	value := lockspace
	if usesPassthrough {
		value = fmt.Sprintf("passthrough/%x", sha256.Sum256([]byte(lockspace))) // No lockspace is that long.
	}
	return declaration{name, value, fmt.Sprintf("serves the same files in a lockspace other than %q, or differs in --passthrough, "+
		"so the mounts would miss each other's changes: use the same --lockspace and --passthrough on every node", lockspace)}
}

// getDeclarationNames returns the names for the directory with key, which is depth levels above the source.
func getDeclarationNames(depth int, key string) (held string, checked []string) {
	if depth == 0 {
		return "source/" + key, []string{"source/" + key, "ancestor/" + key}
	}
	return "ancestor/" + key, []string{"source/" + key}
}

func (s *source) listDeclarations(lockspace string, usesPassthrough bool) (held, checked []declaration, err error) {
	keys, err := s.listDirectoryKeys()
	if err != nil {
		return nil, nil, err
	}
	for depth, key := range keys {
		heldName, checkedNames := getDeclarationNames(depth, key)
		held = append(held, newLockspaceDeclaration(heldName, lockspace, usesPassthrough))
		for _, name := range checkedNames {
			checked = append(checked, newLockspaceDeclaration(name, lockspace, usesPassthrough))
		}
	}
	if scope, volumeID := s.identifyVolume(); scope != "" {
		volume := declaration{fmt.Sprintf("volume/%s/%x", scope, lockspace), volumeID,
			fmt.Sprintf("serves another file system in the lockspace %q, so the locks of unrelated files would "+
				"conflict: give each file system its own --lockspace", lockspace)}
		held, checked = append(held, volume), append(checked, volume)
	}
	return held, checked, nil
}

// identifyVolume returns an ID of the file system, and the scope in which another ID means another file system. That is
// a version of NFS, or else this machine. It is empty if the ID is unknown.
func (s *source) identifyVolume() (scope, volumeID string) {
	if id, isFound := nfsclient.FindVolumeID(s.device); isFound {
		return s.fileSystemType, fmt.Sprintf("%x", id)
	}
	var usage unix.Statfs_t
	if !slices.Contains(coherentTypes, s.fileSystemType) || unix.Fstatfs(s.descriptor, &usage) != nil {
		return "", ""
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(bootID)), fmt.Sprint(s.fileSystemType, usage.Fsid.Val)
}

// mismatchError describes a mount that declares another value.
type mismatchError string

func (e mismatchError) Error() string { return string(e) }

func isMismatch(err error) bool { return errors.As(err, new(mismatchError)) }

func (fs *fileSystem) checkDeclaration(ctx context.Context, declared declaration) error {
	general, specific := declared.getResources()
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
			return mismatchError(fmt.Sprintf("a mount on node %d %s", holder.Node, declared.mismatch))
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
	for _, directory := range s.iterateDirectories {
		keys = append(keys, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, usage.Fsid, directory))))
	}
	return keys, nil
}

// iterateDirectories yields the source and then its ancestors on the same file system, each with its path from descriptor.
func (s *source) iterateDirectories(yield func(path string, directory identity) bool) {
	for path, directory := "", s.root; yield(path, directory); {
		var stat unix.Statx_t
		path = filepath.Join(path, "..")
		isReadable := readStat(s.descriptor, path, &stat) == nil
		if !isReadable || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != s.device || stat.Ino == directory.inode {
			return
		}
		directory = readIdentity(s.descriptor, path, &stat)
	}
}
