package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A holder that has created or replaced its file does not hold the name of the new inode. So a lock on a file with
// several hard links also takes the path name of each other link that is locked.

// hasOtherLinks reports whether the file has a path that does not resolve to Path.
func (r *Resolution) hasOtherLinks() bool { return r.file.linkCount > 1 }

// lockedLinks maps the name of each hard link to true, and that of each path that may be one to false.
type lockedLinks map[string]bool

// findLockedLinks returns the file's hard links that have a holder of kind.
func (r *Resolution) findLockedLinks(
	ctx context.Context, search linksearch.Search, kind loftlock.Kind,
) (lockedLinks, error) {
	links := lockedLinks{}
	if !r.hasOtherLinks() {
		return links, nil
	}
	search.ChangeTime = r.file.changeTime
	for _, names := range r.volume.trees {
		holders, err := search.ListHolders(ctx, loftlock.LockFilter{
			Lockspace: cmp.Or(r.volume.lockspace, resource.DefaultLockspace), Kind: &kind, Directories: []string{names.family},
		})
		if err != nil {
			return nil, err
		}
		err = callStorage(ctx, func() error {
			for _, holder := range holders {
				isLink, isKnown, err := r.checkLink(names, holder.Name)
				if err != nil {
					return err
				}
				if isLink || !isKnown && search.MayHaveLinked(holder) {
					links[holder.Name] = isKnown
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return links, nil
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
		return stat.Dev == r.file.device && stat.Ino == r.file.number, true, nil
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
