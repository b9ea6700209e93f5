package lockfs

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// The rename of a directory moves each file below it. The intention locks of the two paths show the nodes that have locks there.

// getTreeResources returns the tree names of name in each of kinds.
func (c *pathChange) getTreeResources(name entryName, kinds ...loftlock.Kind) (targets []loftlock.Resource) {
	for _, pathName := range c.getPathNames(name) {
		for _, kind := range kinds {
			targets = append(targets, c.getResource(resource.FormatTreeName(pathName), kind))
		}
	}
	return targets
}

// listHoldersBelow returns the holders of the intention locks of name: CR for a reader, and PR for a writer.
func (c *pathChange) listHoldersBelow(name entryName) ([]loftlock.LockEntry, error) {
	targets := c.getTreeResources(name, loftlock.Open, loftlock.Meta) // The job of a tree lock on name has the second kind.
	err := c.lockOrList(targets...)
	// The other modes are those of tree locks, which also hold the entry.
	return slices.DeleteFunc(c.getHolders(targets...), func(holder loftlock.LockEntry) bool {
		return holder != unknownHolder && holder.Mode != loftlock.CR && holder.Mode != loftlock.PR
	}), err
}

// checkAnchors refuses to take a directory from another job's tree lock or enforced lock at or below it.
func (c *pathChange) checkAnchors(directory entryName) (hasOwnAnchor bool, err error) {
	anchors := c.getTreeResources(directory, loftlock.Write)
	err = c.listOrLock(anchors...)
	holders := c.getHolders(anchors...)
	if err == nil && slices.ContainsFunc(holders, func(holder loftlock.LockEntry) bool { return !c.isOwn(holder) }) {
		return false, unix.EBUSY
	}
	return len(holders) > 0, err
}

// checkDirectoryMove compares the locks below the two paths.
func (c *pathChange) checkDirectoryMove(m move) error {
	if _, err := c.checkAnchors(m.source); err != nil {
		return err
	}
	links := c.getResource(resource.FormatLinkName(m.file.inode), loftlock.Open)
	if err := c.lockOrList(links); err != nil {
		return err
	} else if len(c.getHolders(links)) > 0 { // A locked path traverses a symbolic link below the directory.
		return unix.EBUSY
	}
	leaving, leavingErr := c.listHoldersBelow(m.source)
	arriving, arrivingErr := c.listHoldersBelow(m.destination)
	if err := errors.Join(leavingErr, arrivingErr); err != nil {
		return err
	}
	for _, first := range arriving {
		if slices.ContainsFunc(leaving, func(second loftlock.LockEntry) bool {
			return (first.Mode != loftlock.CR || second.Mode != loftlock.CR) && !c.isSameJob(first, second)
		}) {
			return unix.EBUSY
		}
	}
	if err := c.checkArrivingFiles(m, arriving); err != nil {
		return err
	}
	return c.coverMovedFiles(m, slices.DeleteFunc(leaving, func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.CR }))
}

// listNodeLocks returns all locks below directories of the nodes of holders.
func (c *pathChange) listNodeLocks(holders []loftlock.LockEntry, directories ...string) (locks []loftlock.ListedLock, err error) {
	nodes := map[uint32]bool{}
	for _, holder := range holders {
		if nodes[holder.Node] = true; holder.User == "" { // Its node is silent, or the mount may not list the locks of its user.
			return nil, unix.EBUSY
		}
	}
	for node := range nodes {
		listed, err := linksearch.ListAllLocks(c.ctx, c.fs.client, loftlock.LockFilter{Node: node, Lockspace: c.fs.lockspace, Directories: directories})
		if errors.Is(err, loftlock.ErrInvalid) { // The node has left, or this one has yet to learn of its join.
			c.hasDoubt = true
			return nil, unix.EBUSY
		} else if err != nil {
			return nil, err
		}
		locks = append(locks, listed...)
	}
	return slices.DeleteFunc(locks, func(lock loftlock.ListedLock) bool {
		return lock.Range != nil || lock.Mode == loftlock.NL || isChangeLock(lock.LockEntry)
	}), nil
}

// movedFile is what a relative path leads to in a directory that is renamed. A name is empty if its object does not exist.
type movedFile struct {
	stat                 unix.Statx_t
	entryName, flockName string
}

func (f *movedFile) hasOtherLinks() bool {
	return f.stat.Nlink > 1 && f.stat.Mode&unix.S_IFMT != unix.S_IFDIR
}

// findMovedFile returns ELOOP if a symbolic link precedes the last component.
func (c *pathChange) findMovedFile(directory *node, relativePath string) (file movedFile, err error) {
	parentInode, err := linkFinder{c.fs, true}.walkPath(c.ctx, directory, relativePath, &file.stat)
	if err == nil && c.fs.source.isNFS { // The link count may be cached.
		err = readStatWithFlags(directory.descriptor, relativePath, unix.AT_STATX_FORCE_SYNC, &file.stat)
	}
	if parentInode != 0 {
		file.entryName = formatEntryName(parentInode, path.Base(relativePath))
	}
	switch {
	case err == nil:
		file.flockName = formatFlockName(file.stat.Ino)
	case errors.Is(err, unix.ELOOP) || c.ctx.Err() != nil:
		return file, err
	case !isMissingPath(err):
		return file, unix.EBUSY
	default:
		file.stat = unix.Statx_t{}
	}
	return file, nil
}

// checkArrivingFiles compares each lock of holders below the destination with those of the file that arrives at its path.
func (c *pathChange) checkArrivingFiles(m move, holders []loftlock.LockEntry) error {
	prefix := c.getPathNames(m.destination)[1] + "/"
	locks, err := c.listNodeLocks(holders, prefix)
	if err != nil {
		return err
	}
	names, inodes := make([][]loftlock.Resource, len(locks)), make([]uint64, len(locks))
	linkedFiles, changeTime := map[loftlock.Kind]map[uint64]string{}, time.Time{}
	for index, held := range locks {
		if held.IsWaiting {
			continue
		}
		file, err := c.findMovedFile(m.file, strings.TrimPrefix(held.Name, prefix))
		if errors.Is(err, unix.ELOOP) || file.stat.Mode&unix.S_IFMT == unix.S_IFLNK && !c.isOwn(held.LockEntry) {
			return unix.EBUSY
		} else if err != nil {
			return err
		}
		names[index] = []loftlock.Resource{c.getResource(file.entryName, held.Kind), c.getResource(file.flockName, held.Kind)}
		if file.hasOtherLinks() {
			if linkedFiles[held.Kind] == nil {
				linkedFiles[held.Kind] = map[uint64]string{}
			}
			inodes[index], linkedFiles[held.Kind][file.stat.Ino] = file.stat.Ino, file.entryName
			changeTime = slices.MaxFunc([]time.Time{changeTime, time.Unix(file.stat.Ctime.Sec, 0)}, time.Time.Compare)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(linkedFiles)) {
		links, err := c.findLinks(kind, linkedFiles[kind], changeTime)
		if err != nil {
			return err
		}
		for index, held := range locks {
			if inodes[index] != 0 && held.Kind == kind {
				names[index] = append(names[index], links(inodes[index])...)
			}
		}
	}
	if err := c.lockOrList(slices.Concat(names...)...); err != nil {
		return err
	}
	for index, held := range locks {
		if c.hasConflict([]loftlock.LockEntry{held.LockEntry}, c.getHolders(names[index]...)) {
			return unix.EBUSY
		}
	}
	return nil
}

// maxFilterDirectoryCount is the limit of LockFilter.Directories.
const maxFilterDirectoryCount = 16

// neededName is a name that a writer's lock below a renamed directory must have.
type neededName struct {
	held  loftlock.ListedLock
	name  string
	inode uint64
}

// listNeededNames returns the names for the writers among locks that are below prefix, which is the path of directory.
// Each needs its entry name. That does not cover a file with several links, whose holders are searched by their paths.
func (c *pathChange) listNeededNames(directory *node, prefix string, locks []loftlock.ListedLock, cache map[string]*movedFile) (needed []neededName, err error) {
	for _, held := range locks {
		relativePath, isBelow := strings.CutPrefix(held.Name, prefix)
		if !isBelow || held.IsWaiting || !isWriter(held.LockEntry) {
			continue
		}
		if cache[relativePath] == nil {
			file, err := c.findMovedFile(directory, relativePath)
			if err != nil && !errors.Is(err, unix.ELOOP) {
				return nil, err
			}
			cache[relativePath] = &file
		}
		file := cache[relativePath]
		if file.entryName != "" {
			needed = append(needed, neededName{held, file.entryName, file.stat.Ino})
		}
		if file.hasOtherLinks() {
			needed = append(needed, neededName{held, file.flockName, file.stat.Ino})
		}
	}
	return needed, nil
}

// coverMovedFiles adds the proxies for the locks of writers below the source, which lose their paths.
func (c *pathChange) coverMovedFiles(m move, writers []loftlock.LockEntry) (err error) {
	prefix, cache := c.getPathNames(m.source)[1]+"/", map[string]*movedFile{}
	var locks []loftlock.ListedLock
	var needed []neededName
	// One listing must have both the paths and their needed names. The nodes can have far more locks in other directories.
	for directories := map[string]bool{prefix: true, formatEntryName(m.file.inode, ""): true}; ; {
		listedCount, filter := len(directories), []string{prefix, entryFamily, flockFamily}
		if listedCount <= maxFilterDirectoryCount {
			filter = slices.Collect(maps.Keys(directories))
		}
		if locks, err = c.listNodeLocks(writers, filter...); err != nil {
			return err
		} else if needed, err = c.listNeededNames(m.file, prefix, locks, cache); err != nil {
			return err
		}
		for _, next := range needed {
			directories[path.Dir(next.name)+"/"] = true
		}
		if listedCount > maxFilterDirectoryCount || len(directories) == listedCount {
			break
		}
	}
	type request struct {
		node uint32
		proxyKey
	}
	isRequested := map[request]bool{}
	for _, lock := range locks { // A waiter resolves its path again.
		isRequested[request{lock.Node, proxyKey{c.getResource(lock.Name, lock.Kind), lock.PID}}] = true
	}
	for _, next := range needed {
		held, target := next.held, c.getResource(next.name, next.held.Kind)
		if isRequested[request{held.Node, proxyKey{target, held.PID}}] {
			continue
		}
		if err := c.addProxy(target, next.inode, held.Name, held.LockEntry); err != nil {
			return err
		}
	}
	return nil
}
