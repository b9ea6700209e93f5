package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A holder that has created or replaced its file does not hold the name of the new inode. So a lock on a file with
// several hard links also takes the path name of each other link that is locked.

// concealedPollInterval separates the searches while a concealed holder conflicts.
const concealedPollInterval = 250 * time.Millisecond

// hasOtherLinks reports whether the file has a path that does not resolve to Path.
func (r *Resolution) hasOtherLinks() bool { return r.file.linkCount > 1 }

// lockedLinks maps the name of each hard link to true, and that of each path that may be one to false.
type lockedLinks map[string]bool

// findLockedLinks returns the file's hard links that have a holder of kind, and the holders that may have one under a
// name that the caller can neither read nor examine.
func (r *Resolution) findLockedLinks(
	ctx context.Context, search linksearch.Search, kind loftlock.Kind,
) (links lockedLinks, concealed []loftlock.ListedLock, err error) {
	links = lockedLinks{}
	if !r.hasOtherLinks() {
		return links, nil, nil
	}
	search.ChangeTime = r.file.changeTime
	for _, names := range r.volume.trees {
		search.Roots = r.volume.listRootNames(names, r.Path)
		search.ReadDirectory = func(name string) ([]string, bool) { return r.volume.readDirectory(names, name) }
		holders, err := search.ListHolders(ctx, loftlock.LockFilter{
			Lockspace: cmp.Or(r.volume.lockspace, resource.DefaultLockspace), Kind: &kind, Directories: []string{names.family},
		})
		if err != nil {
			return nil, nil, err
		}
		holders = slices.DeleteFunc(holders, func(holder loftlock.ListedLock) bool {
			if holder.ConcealedCount > 0 && search.MayHaveLinked(holder) {
				concealed = append(concealed, holder)
			}
			return holder.ConcealedCount > 0
		})
		found := lockedLinks{} // The call may outlast ctx.
		err = callStorage(ctx, func() error {
			for _, holder := range holders {
				isLink, isKnown, err := r.checkLink(names, holder.Name)
				if err != nil {
					return err
				}
				if isLink || !isKnown && search.MayHaveLinked(holder) {
					found[holder.Name] = isKnown
				}
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(links, found)
	}
	return links, concealed, nil
}

// waitForLockedLinks repeats findLockedLinks until no concealed holder conflicts with mode. Their names cannot be requested.
func (r *Resolution) waitForLockedLinks(
	ctx context.Context, client *loftlock.Client, kind loftlock.Kind, mode loftlock.Mode, mayWait bool,
) (lockedLinks, error) {
	isConflicting := func(holder loftlock.ListedLock) bool { return holder.Mode.ConflictsWith(mode) }
	for startTime := time.Now(); ; {
		links, concealed, err := r.findLockedLinks(ctx, linksearch.Search{Client: client}, kind)
		switch {
		case err != nil || !slices.ContainsFunc(concealed, isConflicting):
			return links, err
		case !mayWait:
			return nil, loftlock.ErrWouldBlock
		case time.Since(startTime) >= possibleLinkTimeout:
			return nil, linksearch.ErrUnexamined
		}
		select {
		case <-time.After(concealedPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// listRootNames returns the names in names of the caller's mounts of the volume, and of the components of filePath
// whose directory it cannot read.
func (v *volume) listRootNames(names tree, filePath string) []string {
	roots := []string{names.getRootName(v.mount)}
	for ; len(filePath) > len(v.mount.Mountpoint); filePath = path.Dir(filePath) {
		if errors.Is(unix.Access(path.Dir(filePath), unix.R_OK), unix.EACCES) {
			roots = append(roots, v.getPathName(names, filePath))
		}
	}
	for _, mount := range v.mounts {
		if getDevice(mount) == getDevice(v.mount) {
			roots = append(roots, names.getRootName(mount))
		}
	}
	return roots
}

// readDirectory implements [linksearch.Search.ReadDirectory].
func (v *volume) readDirectory(names tree, name string) (entries []string, isKnown bool) {
	directory, isVisible := v.findVisiblePath(names, name)
	if !isVisible || v.isCached && Revalidate(directory) != nil {
		return nil, false
	}
	return linksearch.ReadEntries(directory)
}

// checkLink reports whether name is that of a hard link to the file. isKnown is false if the caller cannot examine its path.
func (r *Resolution) checkLink(names tree, name string) (isLink, isKnown bool, err error) {
	otherPath, isVisible := r.volume.findVisiblePath(names, name)
	if !isVisible {
		return false, false, nil
	}
	if r.volume.isCached {
		if err := Revalidate(path.Dir(otherPath)); err != nil {
			return false, false, err
		}
	}
	var stat unix.Stat_t
	switch err := retryOnInterrupt(func() error { return unix.Lstat(otherPath, &stat) }); {
	case err == nil:
		return stat.Dev == r.file.device && (stat.Ino == r.file.number || r.otherInodes[stat.Ino]), true, nil
	case isMissing(err), errors.Is(err, unix.ELOOP), errors.Is(err, unix.EINVAL):
		return false, true, nil
	case isUnreachable(err):
		return false, false, nil
	default:
		return false, false, fmt.Errorf("lstat %q: %w", otherPath, err)
	}
}

// withLinks returns r with the names of findLockedLinks, in byte order among its own pathNames.
func (r *Resolution) withLinks(links lockedLinks) *Resolution {
	if len(links) == 0 {
		return r
	}
	pathNames := slices.Clone(r.pathNames)
	for link := range links {
		pathNames = append(pathNames, Name{Lockspace: r.volume.lockspace, Name: link})
	}
	sortNames(pathNames)
	start, extended := slices.Index(r.Names, r.pathNames[0]), *r
	extended.Names = slices.Concat(r.Names[:start], slices.Compact(pathNames), r.Names[start+len(r.pathNames):])
	return &extended
}
