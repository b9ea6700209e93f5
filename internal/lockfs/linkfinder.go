package lockfs

import (
	"cmp"
	"context"
	"errors"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// linkFinder finds the files to which the names of path locks lead.
type linkFinder struct {
	fs *fileSystem
	// hasPins is set within a change, whose further pins are outside the lock order.
	hasPins bool
}

// unorderedPinTimeout ends a deadlock of such a pin.
const unorderedPinTimeout = 10 * time.Second

// pinMeta makes the attributes and entries of target current. Only NFS needs a lock for that.
func (f linkFinder) pinMeta(ctx context.Context, target *node) (unpin func(), err error) {
	if !f.fs.source.isNFS {
		return func() {}, nil
	}
	required := claimMeta(target, loftlock.PR)
	if f.hasPins {
		limited, cancel := context.WithTimeout(ctx, unorderedPinTimeout)
		defer cancel()
		ctx, required.priority = limited, lockcache.PriorityReentrant
	}
	pin, err := f.fs.locks.waitForPin(ctx, required)
	return pin.Unpin, err
}

// unknownInode stands for the file of a path that cannot be examined.
const unknownInode = 0

// findLockedLinks searches all path locks of kind for those that may lead to one of files, and returns their names by inode number.
// files has the entry name by which each was last found, and changeTime is the latest of their st_ctime.
// It asks only nodes, or all members if that is empty.
func (f linkFinder) findLockedLinks(
	ctx context.Context, kind loftlock.Kind, files map[uint64]string, changeTime time.Time, nodes ...uint32,
) (map[uint64][]string, error) {
	if len(nodes) == 0 {
		nodes = []uint32{0}
	}
	fs, names := f.fs, map[uint64][]string{}
	search := linksearch.Search{Client: fs.client, ChangeTime: changeTime, ReadDirectory: fs.readNamedDirectory}
	search.Roots = []string{sourceFamily + path.Clean(fs.source.pathInFileSystem)}
	listHolders := func(family string) (holders []loftlock.ListedLock, err error) {
		for index := 0; index < len(nodes) && err == nil; index++ {
			var ofNode []loftlock.ListedLock
			ofNode, err = search.ListHolders(ctx, loftlock.LockFilter{Node: nodes[index], Lockspace: fs.lockspace, Kind: &kind, Directories: []string{family}})
			holders = append(holders, ofNode...)
		}
		return slices.DeleteFunc(holders, func(holder loftlock.ListedLock) bool { return isChangeLock(holder.LockEntry) }), err
	}
	for family, mountRoot := range map[string]string{pathFamily: "/", sourceFamily: fs.source.pathInFileSystem} {
		holders, err := listHolders(family)
		if err != nil {
			return nil, err
		}
		for _, holder := range holders {
			if holder.ConcealedCount > 0 && search.MayHaveLinked(holder) {
				return nil, linksearch.ErrUnexamined
			} else if holder.ConcealedCount > 0 {
				continue
			}
			relativePath, _ := filepath.Rel(mountRoot, holder.Name[len(family):]) // Both are absolute.
			inode, isKnown := f.examinePath(ctx, relativePath)
			if _, isLink := files[inode]; isLink || !isKnown && search.MayHaveLinked(holder) {
				names[inode] = append(names[inode], holder.Name)
			}
		}
	}
	lastInodes := map[string]uint64{}
	for inode, entryName := range files {
		lastInodes[entryName] = inode
	}
	holders, err := listHolders(entryFamily)
	for _, holder := range holders {
		if holder.ConcealedCount > 0 {
			continue
		}
		inode := f.examineEntry(ctx, holder.Name, lastInodes[holder.Name])
		if _, isLink := files[inode]; isLink {
			names[inode] = append(names[inode], holder.Name)
		}
	}
	return names, cmp.Or(err, ctx.Err())
}

// examineEntry returns the inode number to which entryName leads through a directory that the mount knows, or zero.
// It returns lastInode if it lacks the permission.
func (f linkFinder) examineEntry(ctx context.Context, entryName string, lastInode uint64) uint64 {
	fs := f.fs
	fs.mutex.Lock()
	parent := fs.nodes.byInode[mountlink.ParseInode(path.Dir(entryName))]
	fs.mutex.Unlock()
	if parent == nil || !parent.isDirectory() {
		return 0
	}
	if fs.nodes.referenceWithDescriptor(parent, 0) != nil {
		if fs.owner.Uid == 0 { // Only root can tell a removed directory from a moved one.
			return 0
		}
		return lastInode
	}
	defer fs.nodes.dropReference(parent)
	unpin, err := f.pinMeta(ctx, parent)
	if err != nil {
		return 0 // The directory is removed, or ctx has ended.
	}
	defer unpin()
	var stat unix.Statx_t
	if err := readStat(parent.descriptor, path.Base(entryName), &stat); errors.Is(err, unix.EACCES) {
		return lastInode
	}
	return stat.Ino
}

// examinePath returns the inode number to which pathInMount leads, or zero.
func (f linkFinder) examinePath(ctx context.Context, pathInMount string) (inode uint64, isKnown bool) {
	relativePath := path.Join(".", pathInMount)
	if relativePath == "." || !f.fs.source.canReach(relativePath) {
		return 0, relativePath == "."
	}
	inode, err := f.lookUpInode(ctx, relativePath)
	if err != nil {
		return 0, isMissingPath(err)
	}
	return inode, true
}

// isMissingPath reports whether err shows that a path without symbolic links leads to no file of the mount.
func isMissingPath(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.ENAMETOOLONG, unix.EXDEV, unix.EINVAL}, errno)
}

// canReach is false if the leading ".." of relativePath leave the source's file system or, on NFS, the mount's locks.
func (s *source) canReach(relativePath string) bool {
	var root, ancestor unix.Statx_t
	for prefix := "../"; strings.HasPrefix(relativePath+"/", prefix); prefix += "../" {
		if s.isNFS || unix.Statx(s.descriptor, ".", 0, unix.STATX_MNT_ID, &root) != nil ||
			unix.Statx(s.descriptor, prefix, 0, unix.STATX_MNT_ID, &ancestor) != nil || ancestor.Mnt_id != root.Mnt_id {
			return false
		}
	}
	return true
}

// lookUpInode returns the inode number of relativePath, which is clean and starts at the mount's root.
func (f linkFinder) lookUpInode(ctx context.Context, relativePath string) (uint64, error) {
	var stat unix.Statx_t
	if f.fs.source.isNFS {
		_, err := f.walkPath(ctx, f.fs.root, relativePath, &stat)
		return stat.Ino, err
	}
	descriptor, err := unix.Openat2(f.fs.source.descriptor, relativePath, &unix.OpenHow{Flags: pathFlags, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err == nil {
		err = readStat(descriptor, "", &stat)
		closeDescriptor(descriptor)
	}
	return stat.Ino, err
}

// walkPath fills stat for relativePath below start. parentInode is zero unless the path's directory exists.
// It returns ELOOP if a symbolic link precedes the last component.
func (f linkFinder) walkPath(ctx context.Context, start *node, relativePath string, stat *unix.Statx_t) (parentInode uint64, err error) {
	nodes := &f.fs.nodes
	if err := nodes.referenceWithDescriptor(start, 0); err != nil {
		return 0, err
	}
	current := start
	defer func() { nodes.dropReference(current) }()
	for components := strings.Split(relativePath, "/"); len(components) > 0; components = components[1:] {
		switch {
		case isSymlink(current):
			return 0, unix.ELOOP
		case !current.isDirectory():
			return 0, unix.ENOTDIR
		case len(components) == 1:
			parentInode = current.inode
		}
		unpin, err := f.pinMeta(ctx, current)
		if err != nil {
			return parentInode, err
		}
		child, err := nodes.peekChild(current, components[0], stat)
		if unpin(); err != nil {
			return parentInode, err
		}
		nodes.dropReference(current)
		current = child
	}
	return parentInode, nil
}
