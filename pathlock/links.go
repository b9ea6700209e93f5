package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A holder that has created or replaced its file does not hold the name of the new inode. So a lock on a file with
// several hard links also takes the path name of each other link that is locked.

// hasOtherLinks reports whether the file has a path that does not resolve to Path.
func (r *Resolution) hasOtherLinks() bool { return r.file.linkCount > 1 }

// findLockedLinks returns the names of the file's hard links that have a holder of kind.
func (r *Resolution) findLockedLinks(
	ctx context.Context, search linksearch.Search, kind loftlock.Kind,
) ([]string, error) {
	if !r.hasOtherLinks() {
		return nil, nil
	}
	search.ChangeTime = r.file.changeTime
	names, err := r.listLockedPathNames(ctx, search, kind)
	if err != nil {
		return nil, err
	}
	var links []string
	err = callStorage(ctx, func() error {
		for _, name := range names {
			isLink, err := r.isLink(path.Join(r.volume.mountpoint, strings.TrimPrefix(name, r.volume.mountpointName)))
			if err != nil {
				return err
			}
			if isLink {
				links = append(links, name)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return links, nil
}

// listLockedPathNames returns the path names on the file's volume that search finds, in byte order.
func (r *Resolution) listLockedPathNames(
	ctx context.Context, search linksearch.Search, kind loftlock.Kind,
) (names []string, err error) {
	listHolders := func(directory string, process loftlock.LockFilter) ([]loftlock.ListedLock, error) {
		return search.ListHolders(ctx, loftlock.LockFilter{
			Node: process.Node, PID: process.PID, Lockspace: cmp.Or(r.volume.lockspace, resource.DefaultLockspace),
			Kind: &kind, Directories: []string{directory},
		})
	}
	processes := []loftlock.LockFilter{{}}
	if r.volume.mountpointName == "" {
		// Absolute paths are also the names of most other locks. The entry names show who has locks on this volume.
		holders, err := listHolders(r.volume.prefix+"entry", processes[0])
		if err != nil {
			return nil, err
		}
		processes = listProcesses(holders)
	}
	for _, process := range processes {
		holders, err := listHolders(r.volume.mountpointName+"/", process)
		if err != nil {
			return nil, err
		}
		for _, holder := range holders {
			if !strings.HasPrefix(holder.Name[len(r.volume.mountpointName):], "//") {
				names = append(names, holder.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func listProcesses(holders []loftlock.ListedLock) (processes []loftlock.LockFilter) {
	for _, holder := range holders {
		if !slices.ContainsFunc(processes,
			func(process loftlock.LockFilter) bool {
				return process.Node == holder.Node && process.PID == holder.PID
			}) {
			processes = append(processes, loftlock.LockFilter{Node: holder.Node, PID: holder.PID})
		}
	}
	return processes
}

// isLink reports whether otherPath is a hard link to the file.
func (r *Resolution) isLink(otherPath string) (bool, error) {
	if r.volume.isCached {
		if err := Revalidate(path.Dir(otherPath)); err != nil {
			return false, err
		}
	}
	var stat unix.Stat_t
	err := retryOnInterrupt(func() error { return unix.Lstat(otherPath, &stat) })
	if err != nil && !isUnreachable(err) && !errors.Is(err, unix.ELOOP) && !errors.Is(err, unix.EINVAL) {
		return false, fmt.Errorf("lstat %q: %w", otherPath, err)
	}
	return err == nil && stat.Dev == r.file.device && stat.Ino == r.file.number, nil
}

// withLinks returns r with the names of findLockedLinks, each in byte order among the path names of its form.
func (r *Resolution) withLinks(links []string) *Resolution {
	if len(links) == 0 {
		return r
	}
	extended := *r
	extended.Names = slices.Clone(r.Names)
	isOfSameForm := func(name Name) bool {
		if r.volume.mountpointName != "" {
			return name == Name{Lockspace: r.volume.lockspace, Name: r.volume.sharedName}
		}
		return path.IsAbs(name.Name) && !strings.HasPrefix(name.Name, "//")
	}
	start := slices.IndexFunc(r.Names, isOfSameForm)
	end := start + slices.IndexFunc(r.Names[start:], func(name Name) bool { return !isOfSameForm(name) })
	for _, link := range links {
		if name := (Name{Lockspace: r.volume.lockspace, Name: link}); !slices.Contains(r.Names, name) {
			extended.Names = slices.Insert(extended.Names, end, name)
			end++
		}
	}
	slices.SortFunc(extended.Names[start:end], func(first, second Name) int { return cmp.Compare(first.Name, second.Name) })
	extended.PrimaryIndex = slices.Index(extended.Names, r.Names[r.PrimaryIndex])
	return &extended
}
