// Package pathlock locks a file by its path, as `loftlock run` and Python's
// FileLock do. Every spelling of a file conflicts with every other: relative
// paths, symbolic links, hard links and other mount points of the same storage.
// On a Loftlock mount the lock also conflicts with flock(2). No file is created.
//
// No single resource name identifies a file that may be created, replaced or
// linked while it is locked. So a path resolves to several names, and two callers
// conflict if they share one. docs/paths.md specifies the names.
package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/principal"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// maxSymlinkCount is the kernel's limit for one path.
const maxSymlinkCount = 40

// mountLookupTimeout is how long Inspect waits for a mount.
const mountLookupTimeout = time.Second

// ErrUnresolved is wrapped by the error for a path whose file cannot be identified.
var ErrUnresolved = errors.New("cannot identify the file")

// Name is one of the resource names of a file.
type Name struct {
	Lockspace string
	Name      string
	// IsIntention marks the relative path of an existing file. It is locked in a
	// weaker mode, which conflicts with callers that use it as an opaque name, but
	// not with those that mean a file in another directory.
	IsIntention bool
}

// Resource returns the name's resource of the given kind.
func (n Name) Resource(kind loftlock.Kind) loftlock.Resource {
	return loftlock.Resource{Lockspace: n.Lockspace, Name: n.Name, Kind: kind}
}

// SelectMode returns the mode in which to lock the name, to lock its file in mode.
func (n Name) SelectMode(mode loftlock.Mode) loftlock.Mode {
	switch {
	case n.IsIntention && mode == loftlock.PR:
		return loftlock.CR
	case n.IsIntention && (mode == loftlock.PW || mode == loftlock.EX):
		return loftlock.CW
	}
	return mode
}

// Resolution is what a path refers to at one moment.
type Resolution struct {
	// Path is absolute and contains no symbolic link.
	Path string
	// Names must be locked in this order, which prevents deadlocks between spellings.
	Names []Name
	// PrimaryIndex selects the name that has the lock's value block.
	PrimaryIndex int

	exists bool
	// isOpaque is true if only a private root exists of Path. The lock then has the sequence numbers and the value
	// block of the opaque name, and its volume's names only exclude the spellings that the holder creates.
	isOpaque bool
	// file is zero unless exists, and deepest is the last component that exists.
	file, deepest inode
	// otherInodes holds the numbers of further files whose hard links a search also finds.
	otherInodes map[uint64]bool
	// resolvedName has Path, and inodeName is zero unless exists.
	resolvedName, inodeName Name
	// absoluteNames has the spellings of Path that start at the root directory.
	absoluteNames []Name
	// sharedInodes is the result of volume.listSharedInodes.
	sharedInodes []uint64
	// pathNames has the name of Path in each tree of volume.
	pathNames []Name
	// fcntlName is the resource of the file's fcntl locks on a Loftlock mount. It is set if the file exists.
	fcntlName Name
	// entryAccessName is that of the last component, or of the first missing one. It is empty for a mount point.
	entryAccessName string
	// symlinks has the traversed links of Loftlock mounts, and the directories above them.
	symlinks []symlink
	// directory is the nearest existing directory above Path.
	directory string
	volume    volume
	// earlier is the resolution before a conversion has added names.
	earlier *Resolution
}

// isExclusionOnly reports whether the sequence number, value block and listing of name are ignored; see isOpaque.
func (r *Resolution) isExclusionOnly(name Name) bool {
	return r.isOpaque && strings.HasPrefix(name.Name, "//")
}

// IsOnMount reports whether the path is on a Loftlock mount, and has names in the mount's lockspace.
func (r *Resolution) IsOnMount() bool { return r.volume.loftlockMountpoint != "" }

// Resolve returns the names of file, which need not exist. It locks nothing.
func Resolve(ctx context.Context, file loftlock.File) (*Resolution, error) {
	return resolveFile(ctx, nil, file, nil)
}

// ResolveForClient returns the names that [Acquire] uses. They differ from those of [Resolve] only in a container
// that has its own boot ID.
func ResolveForClient(ctx context.Context, client *loftlock.Client, file loftlock.File) (*Resolution, error) {
	return resolveFile(ctx, client, file, nil)
}

// Inspect is [Resolve] for a caller that only reports locks. If a Loftlock mount does not answer, as when its lookup
// waits for a lock, Inspect looks the path up in the mount's source, unless that is on NFS 3.
func Inspect(ctx context.Context, file loftlock.File) (*Resolution, error) {
	lookupContext, cancel := context.WithTimeout(ctx, mountLookupTimeout)
	defer cancel()
	resolution, err := Resolve(lookupContext, file)
	if !errors.Is(err, context.DeadlineExceeded) {
		return resolution, err
	}
	mounts, err := listBypassableMounts()
	if err != nil {
		return nil, err
	}
	return resolveFile(ctx, nil, file, mounts)
}

// resolveFile reads the sources of bypassedMounts instead of those mounts. For client, see getBootID.
func resolveFile(
	ctx context.Context, client *loftlock.Client, file loftlock.File, bypassedMounts []*mountinfo.Info,
) (*Resolution, error) {
	typedName := file.Resource(loftlock.Write).Name
	if err := resource.CheckName(len(file.Lockspace), len(typedName)); err != nil {
		return nil, fmt.Errorf("%w: %w", loftlock.ErrInvalid, err)
	}
	bootID, err := getBootID(ctx, client)
	if err != nil {
		return nil, fmt.Errorf("%w %q: boot ID: %w", ErrUnresolved, file.Path, err)
	}
	var resolution *Resolution
	err = callStorage(ctx, func() (err error) {
		resolution, err = resolveNames(file, typedName, bootID, bypassedMounts, nil)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w %q: %w", ErrUnresolved, file.Path, err)
	}
	return resolution, nil
}

// listBypassableMounts returns the Loftlock mounts except those whose source is on NFS 3, where a lookup without
// the locks could leave a stale entry in the cache. It calls no source, since any may hang.
func listBypassableMounts() ([]*mountinfo.Info, error) {
	mounts, err := readMounts(mountinfo.FSTypeFilter(mountType, "nfs"))
	return slices.DeleteFunc(slices.Clone(mounts), func(mount *mountinfo.Info) bool {
		return mount.FSType != mountType || slices.ContainsFunc(mounts, func(other *mountinfo.Info) bool {
			return other.FSType == "nfs" && containsPath(other, mount.Source)
		})
	}), err
}

// callStorage returns when call does or ctx ends, since a file server that does not answer blocks system calls.
func callStorage(ctx context.Context, call func() error) error {
	if ctx.Done() == nil {
		return call()
	}
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func resolveNames(
	file loftlock.File, typedName, bootID string, bypassedMounts []*mountinfo.Info, cache *directoryCache,
) (*Resolution, error) {
	walk, err := cache.walkPath(file.Path, bypassedMounts)
	for walkCount := 1; walkCount < maxWalkCount && errors.Is(err, errOtherPath); walkCount++ {
		time.Sleep(walkInterval)
		walk, err = walkPath(file.Path, bypassedMounts)
	}
	if err != nil {
		return nil, err
	}
	components, inodes := walk.components, walk.inodes
	parentDepth := max(len(components)-1, 0)
	r := &Resolution{
		Path:      joinComponents(components),
		exists:    len(inodes) == len(components),
		directory: joinComponents(components[:min(len(inodes), parentDepth)]),
	}
	deepest, err := getDeepestInode(inodes)
	if err != nil {
		return nil, err
	}
	r.deepest = deepest
	if r.volume, err = cache.findVolume(deepest.device, r.Path, file.Lockspace, bootID); err != nil {
		return nil, err
	}
	if r.sharedInodes, err = r.volume.listSharedInodes(inodes); err != nil {
		return nil, err
	}
	r.addPathNames(file.Lockspace, typedName, r.volume.getPathFromOtherRoot(r.Path, bootID))
	r.isOpaque = len(inodes) == 0 && r.volume.isPrivateRoot(deepest.number, bootID)
	if r.volume.proxyName != "" {
		r.Names = append(r.Names, Name{Lockspace: r.volume.lockspace, Name: r.volume.proxyName})
	}
	for _, names := range r.volume.trees {
		r.pathNames = append(r.pathNames, Name{Lockspace: r.volume.lockspace, Name: r.volume.getPathName(names, r.Path)})
	}
	r.Names = append(r.Names, r.pathNames...)
	if parentDepth > 0 && len(inodes) >= parentDepth && inodes[parentDepth-1].device == deepest.device {
		r.addVolumeName(fmt.Sprintf("entry/%d/%s", inodes[parentDepth-1].number, components[parentDepth]))
	}
	if depth := min(len(inodes), parentDepth); r.IsOnMount() && r.Path != r.volume.mount.Mountpoint {
		directory, err := getDeepestInode(inodes[:depth])
		if err != nil {
			return nil, err
		}
		r.entryAccessName = resource.FormatEntryAccessName(directory.number, components[depth])
	}
	if r.symlinks, err = r.volume.selectMountSymlinks(walk.symlinks, file.Lockspace); err != nil {
		return nil, err
	}
	if r.exists && !r.isOpaque {
		r.addVolumeName(fmt.Sprintf("flock/%d", deepest.number))
		r.file, r.inodeName = deepest, r.Names[len(r.Names)-1]
		r.fcntlName.Lockspace = r.volume.lockspace
		r.fcntlName.Name = fmt.Sprintf("%sfcntl/%d", r.volume.prefix, deepest.number)
	}
	for index, name := range r.Names {
		if index > 0 && name.Name == r.Names[0].Name && name.Lockspace == cmp.Or(file.Lockspace, resource.DefaultLockspace) {
			return nil, errors.New("the mount's lockspace reserves this name: use the absolute path")
		}
		if err := resource.CheckName(len(name.Lockspace), len(name.Name)); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// addPathNames adds Path, typedName and otherPath, unless that is empty: a relative name first, and absolute ones in byte order.
func (r *Resolution) addPathNames(lockspace, typedName, otherPath string) {
	isRelative := !path.IsAbs(typedName)
	resolved := Name{Lockspace: lockspace, Name: r.Path}
	typed := Name{Lockspace: lockspace, Name: typedName, IsIntention: isRelative && r.exists}
	r.resolvedName, r.Names = resolved, []Name{typed, resolved}
	if otherPath != "" {
		r.Names = append(r.Names, Name{Lockspace: lockspace, Name: otherPath})
	}
	absoluteNames := r.Names
	if isRelative {
		absoluteNames = r.Names[1:]
	}
	sortNames(absoluteNames)
	r.Names = slices.Compact(r.Names)
	r.absoluteNames = slices.DeleteFunc(slices.Clone(r.Names), func(name Name) bool { return !path.IsAbs(name.Name) })
	r.PrimaryIndex = slices.Index(r.Names, typed)
	if typed.IsIntention {
		r.PrimaryIndex = slices.Index(r.Names, resolved)
	}
}

func sortNames(names []Name) {
	slices.SortFunc(names, func(first, second Name) int { return cmp.Compare(first.Name, second.Name) })
}

func (r *Resolution) addVolumeName(suffix string) {
	r.Names = append(r.Names, Name{Lockspace: r.volume.lockspace, Name: r.volume.prefix + suffix})
}

type inode struct {
	device, number uint64
	// linkCount is zero for a directory, and for a file that was removed during its lstat.
	linkCount   uint64
	isDirectory bool
	changeTime  time.Time
}

func newInode(stat *unix.Stat_t, device uint64) inode {
	result := inode{device: cmp.Or(device, stat.Dev), number: stat.Ino, changeTime: time.Unix(stat.Ctim.Unix())}
	if result.isDirectory = stat.Mode&unix.S_IFMT == unix.S_IFDIR; !result.isDirectory {
		result.linkCount = uint64(stat.Nlink) //nolint:unconvert // Its type depends on the architecture.
	}
	return result
}

// getDeepestInode returns the last of inodes, or else the root directory.
func getDeepestInode(inodes []inode) (inode, error) {
	if len(inodes) > 0 {
		return inodes[len(inodes)-1], nil
	}
	var stat unix.Stat_t
	if err := retryOnInterrupt(func() error { return unix.Stat("/", &stat) }); err != nil {
		return inode{}, fmt.Errorf("stat /: %w", err)
	}
	return newInode(&stat, 0), nil
}

// findSourcePath returns filePath and zero, or its path in the source of one of mounts and that mount's device.
func findSourcePath(filePath string, mounts []*mountinfo.Info) (sourcePath string, device uint64) {
	for _, mount := range slices.Backward(mounts) {
		if pathInMount, isInside := strings.CutPrefix(filePath+"/", mount.Mountpoint+"/"); isInside {
			return path.Join(mount.Source, mount.Root, pathInMount), getDevice(mount)
		}
	}
	return filePath, 0
}

func joinComponents(components []string) string { return "/" + strings.Join(components, "/") }

// pathWalk is the result of walkPath.
type pathWalk struct {
	components []string
	inodes     []inode
	symlinks   []symlink
}

// symlink is a traversed symbolic link, or a directory whose rename would move one. isLast is false if further components follow it.
type symlink struct {
	device, number uint64
	isLast         bool
	// lockspace is that of its Loftlock mount. Only a Resolution has it.
	lockspace string
}

// walkPath returns the components of the absolute form of filePath, with every
// symbolic link followed, even a dangling one, and the inodes of those that exist.
func walkPath(filePath string, bypassedMounts []*mountinfo.Info) (pathWalk, error) {
	if !path.IsAbs(filePath) {
		workingDirectory, link, err := principal.GetWorkingDirectory()
		if err == nil {
			err = checkSamePath(link, workingDirectory)
		}
		if err != nil {
			return pathWalk{}, fmt.Errorf("working directory: %w", err)
		}
		filePath = workingDirectory + "/" + filePath
	}
	return continueWalk(pathWalk{}, filePath, bypassedMounts)
}

// continueWalk is walkPath for a filePath below the result of an earlier walk, which it modifies.
func continueWalk(walk pathWalk, filePath string, bypassedMounts []*mountinfo.Info) (pathWalk, error) {
	components, inodes, symlinks := walk.components, walk.inodes, slices.Clip(walk.symlinks)
	for symlinkCount := 0; filePath != ""; {
		var component string
		component, filePath, _ = strings.Cut(filePath, "/")
		switch component {
		case "", ".":
			continue
		case "..":
			components = components[:max(len(components)-1, 0)]
			inodes = inodes[:min(len(inodes), len(components))]
			continue
		}
		components = append(components, component)
		if len(inodes) < len(components)-1 {
			continue
		}
		var stat unix.Stat_t
		prefix, device := findSourcePath(joinComponents(components), bypassedMounts)
		err := retryOnInterrupt(func() error { return unix.Lstat(prefix, &stat) })
		switch {
		case isMissing(err):
			continue
		case err != nil:
			return pathWalk{}, fmt.Errorf("lstat %q: %w", prefix, err)
		case stat.Mode&unix.S_IFMT != unix.S_IFLNK:
			inodes = append(inodes, newInode(&stat, device))
			continue
		}
		if symlinkCount++; symlinkCount > maxSymlinkCount {
			return pathWalk{}, unix.ELOOP
		}
		target, err := principal.ReadLink(prefix)
		if isMissing(err) || errors.Is(err, unix.EINVAL) {
			target = component // The link was removed or replaced, so look it up again.
		} else if err != nil {
			return pathWalk{}, fmt.Errorf("readlink %q: %w", prefix, errors.Unwrap(err))
		}
		if path.IsAbs(target) && mayBeProcLink(&stat) {
			if err := checkSamePath(prefix, target); err != nil {
				return pathWalk{}, err
			}
		}
		link := symlink{device: cmp.Or(device, stat.Dev), number: stat.Ino, isLast: path.Clean("./"+filePath) == "."}
		symlinks = append(symlinks, link)
		for depth := len(inodes) - 1; depth > 0 && inodes[depth-1].device == link.device; depth-- { // A mount point cannot be renamed.
			if directory := (symlink{device: link.device, number: inodes[depth].number}); !slices.Contains(symlinks, directory) {
				symlinks = append(symlinks, directory)
			}
		}
		components, filePath = components[:len(components)-1], target+"/"+filePath
		if path.IsAbs(target) {
			components, inodes = nil, nil
		}
	}
	return pathWalk{components, inodes, symlinks}, nil
}

// isMissing reports whether err proves that no file has the path.
func isMissing(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ENAMETOOLONG)
}

// retryOnInterrupt repeats call after EINTR, which FUSE can return despite SA_RESTART.
func retryOnInterrupt(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
