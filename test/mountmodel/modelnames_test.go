package mountmodel

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxSymlinkCount is the number of links that one component may follow. Any longer chain of entryNames is a loop.
const maxSymlinkCount = len(entryNames) + 1

func (x *execution) getEntry(directory outcome, name string) *uint8 {
	return &x.inodes[directory].entries[strings.Index(entryNames, name)]
}

func (x *execution) checkDirectoryAccess(directory outcome, access uint16) outcome {
	if directory < 0 {
		return directory
	}
	if !x.inodes[directory].isDirectory() {
		return failWith(unix.ENOTDIR)
	}
	if userIDs[x.Process] == 0 {
		return 0
	}
	return x.readState(func() outcome { return x.selectError([]errorCase{x.requireAccess(directory, access)}) })
}

// followSymlinks calls lookUp for name, and then for the target of each symbolic link that it returns.
// A target is always a name in the same directory.
func (x *execution) followSymlinks(directory outcome, name string, follows bool, lookUp func(name string) outcome) outcome {
	for range maxSymlinkCount {
		file := lookUp(name)
		if file < 0 || !follows || !x.inodes[file].isSymlink() {
			return file
		}
		if status := x.checkDirectoryAccess(directory, unix.X_OK); status < 0 {
			return status
		}
		name = string(x.inodes[file].target)
	}
	return failWith(unix.ELOOP)
}

func (x *execution) lookUpName(directory outcome, name string) outcome {
	return x.readState(func() outcome {
		switch {
		case x.getStaleCase(directory).applies:
			return failWith(unix.ESTALE)
		case name == ".":
			return directory
		case name == "..":
			return x.chooseParent(uint8(directory))
		case *x.getEntry(directory, name) == 0:
			return failWith(unix.ENOENT)
		}
		return outcome(*x.getEntry(directory, name))
	})
}

// resolveParent returns the searchable directory that contains the last component of path.
func (x *execution) resolveParent(path string) (directory outcome, name string) {
	index := strings.LastIndexByte(path, '/')
	switch index {
	case -1:
		directory = outcome(x.getProcess().workingDirectory)
	case 0:
		directory = rootInode
	default:
		directory = x.resolvePath(path[:index], true)
	}
	if status := x.checkDirectoryAccess(directory, unix.X_OK); status < 0 {
		return status, ""
	}
	return directory, path[index+1:]
}

func (x *execution) resolvePath(path string, follows bool) outcome {
	directory, name := x.resolveParent(path)
	if directory < 0 {
		return directory
	}
	return x.followSymlinks(directory, name, follows, func(name string) outcome { return x.lookUpName(directory, name) })
}

// listChangeErrors returns the errors of any change to the entries of directory.
func (x *execution) listChangeErrors(directory outcome) []errorCase {
	return []errorCase{{x.inodes[directory].linkCount == 0, unix.ENOENT}, x.getStaleCase(directory),
		x.requireAccess(directory, unix.W_OK|unix.X_OK)}
}

// createInode is part of an update step.
func (x *execution) createInode(directory outcome, name string, node inode) outcome {
	entry := x.getEntry(directory, name)
	if status := x.selectError(append(x.listChangeErrors(directory), errorCase{*entry != 0, unix.EEXIST})); status < 0 {
		return status
	}
	if x.newInode == 0 {
		return impossible
	}
	node.userID, node.linkCount = uint16(userIDs[x.Process]), 1
	x.inodes[x.newInode], *entry = node, x.newInode
	return outcome(x.newInode)
}

func (x *execution) openFile() outcome {
	directory, name := x.resolveParent(x.Path)
	if directory < 0 {
		return directory
	}
	file := x.followSymlinks(directory, name, x.Flags&(unix.O_NOFOLLOW|unix.O_EXCL) == 0, func(name string) outcome {
		if file := x.lookUpName(directory, name); file != failWith(unix.ENOENT) || x.Flags&unix.O_CREAT == 0 {
			return file
		}
		return x.updateState(func() outcome {
			if *x.getEntry(directory, name) != 0 {
				return impossible // The lookup and the creation are one step.
			}
			return x.createInode(directory, name, inode{mode: unix.S_IFREG | uint16(x.Mode)})
		})
	})
	if file < 0 {
		return file
	}
	if file != outcome(x.newInode) {
		if status := x.openExistingFile(file); status < 0 {
			return status
		}
	}
	if x.Result.Errno != 0 {
		return impossible
	}
	return x.replaceSlot(x.Slot, func() outcome {
		descriptions := &x.getProcess().descriptions
		index := 1 + slices.Index(descriptions[1:], description{})
		descriptions[index] = description{inode: uint8(file), flags: uint16(x.Flags & (unix.O_ACCMODE | unix.O_APPEND))}
		return outcome(index)
	})
}

func (x *execution) openExistingFile(file outcome) outcome {
	access := []uint16{unix.R_OK, unix.W_OK, unix.R_OK | unix.W_OK}[x.Flags&unix.O_ACCMODE]
	status := x.readState(func() outcome {
		return x.selectError([]errorCase{
			{x.Flags&unix.O_EXCL != 0, unix.EEXIST},
			{x.inodes[file].isSymlink(), unix.ELOOP},
			{x.inodes[file].isDirectory() && x.Flags&(unix.O_ACCMODE|unix.O_CREAT) != 0, unix.EISDIR},
			x.requireAccess(file, access),
		})
	})
	if status < 0 || x.Flags&unix.O_TRUNC == 0 {
		return status
	}
	return x.truncateFile(file, 0)
}

// addEntry models mkdir, symlink and link.
func (x *execution) addEntry() outcome {
	path, file := x.Path, outcome(0)
	if x.Kind == callLink {
		if path, file = x.NewPath, x.resolvePath(x.Path, false); file < 0 {
			return file
		}
	}
	directory, name := x.resolveParent(path)
	if directory < 0 {
		return directory
	}
	return x.updateState(func() outcome {
		switch x.Kind {
		case callMkdir:
			return x.createInode(directory, name, inode{mode: unix.S_IFDIR | uint16(x.Mode), parent: uint8(directory)})
		case callSymlink:
			return x.createInode(directory, name, inode{mode: unix.S_IFLNK | 0o777, target: x.NewPath[0]})
		}
		node, entry, userID := &x.inodes[file], x.getEntry(directory, name), userIDs[x.Process]
		// The sysctl fs.protected_hardlinks decides whether such a link is refused.
		isProtected := userID != 0 && userID != int(node.userID) &&
			(node.isSymlink() || x.requireAccess(file, unix.R_OK|unix.W_OK).applies)
		status := x.selectError(append(x.listChangeErrors(directory), []errorCase{
			{*entry != 0, unix.EEXIST},
			{node.linkCount == 0, unix.ENOENT},
			{node.isDirectory() || isProtected && x.Result.Errno == unix.EPERM, unix.EPERM},
		}...))
		*entry = uint8(file)
		node.linkCount++
		return status
	})
}

// listRemovalErrors returns the errors of removing file, if it exists, where a directory is or is not expected.
func (x *execution) listRemovalErrors(file uint8, expectsDirectory bool) []errorCase {
	node := &x.inodes[file]
	isOccupied := expectsDirectory && node.entries != [len(entryNames)]uint8{}
	return []errorCase{
		{node.isDirectory() && !expectsDirectory, unix.EISDIR},
		{file != 0 && !node.isDirectory() && expectsDirectory, unix.ENOTDIR},
		{isOccupied || node.isDirectory() && node.canHavePlaceholder && x.Result.Errno == unix.ENOTEMPTY, unix.ENOTEMPTY},
		{isOccupied, unix.EEXIST},
	}
}

// getStaleCase applies if the call has returned ESTALE, and NFS itself could have for file.
func (x *execution) getStaleCase(file outcome) errorCase {
	node := &x.inodes[file]
	canBeStale := x.nfsVersion == 3 || x.nfsVersion != 0 && node.isDirectory()
	return errorCase{canBeStale && node.linkCount == 0 && x.Result.Errno == unix.ESTALE, unix.ESTALE}
}

// dropLink is part of an update step.
func (x *execution) dropLink(directory outcome, file uint8) {
	x.recordMove(file)
	x.inodes[file].linkCount--
	isOpen := slices.ContainsFunc(x.processes[:], func(process processState) bool {
		return slices.ContainsFunc(process.descriptions[:], func(open description) bool { return open.inode == file })
	})
	if x.nfsVersion != 0 && !x.inodes[file].isDirectory() && (isOpen || x.isConcurrent) {
		x.inodes[file].canHavePlaceholder, x.inodes[directory].canHavePlaceholder = true, true
	}
}

func (x *execution) removeEntry() outcome {
	directory, name := x.resolveParent(x.Path)
	if directory < 0 {
		return directory
	}
	return x.updateState(func() outcome {
		entry := x.getEntry(directory, name)
		status := x.selectError(slices.Concat([]errorCase{{*entry == 0, unix.ENOENT}},
			x.listChangeErrors(directory), x.listRemovalErrors(*entry, x.Kind == callRmdir)))
		x.dropLink(directory, *entry)
		*entry = 0
		return status
	})
}

func (x *execution) isWithin(directory outcome, ancestor uint8) bool {
	for current := uint8(directory); current != 0; current = x.inodes[current].parent {
		if current == ancestor {
			return true
		}
	}
	return false
}

func (x *execution) renameEntry() outcome {
	oldDirectory, oldName := x.resolveParent(x.Path)
	if oldDirectory < 0 {
		return oldDirectory
	}
	newDirectory, newName := x.resolveParent(x.NewPath)
	if newDirectory < 0 {
		return newDirectory
	}
	return x.updateState(func() outcome {
		oldEntry, newEntry := x.getEntry(oldDirectory, oldName), x.getEntry(newDirectory, newName)
		source, target, isExchange := *oldEntry, *newEntry, x.Flags == unix.RENAME_EXCHANGE
		cases := []errorCase{
			{source == 0 || isExchange && target == 0, unix.ENOENT},
			{x.Flags == unix.RENAME_NOREPLACE && target != 0, unix.EEXIST},
			{x.isWithin(newDirectory, source) || isExchange && x.isWithin(oldDirectory, target), unix.EINVAL},
			{!isExchange && x.isWithin(oldDirectory, target), unix.ENOTEMPTY},
		}
		if source == target {
			return x.selectError(cases)
		}
		cases = slices.Concat(cases, x.listChangeErrors(oldDirectory), x.listChangeErrors(newDirectory))
		moveFile := func(file uint8, directory outcome, entry *uint8) {
			*entry = file
			x.recordMove(file)
			if x.inodes[file].isDirectory() && oldDirectory != newDirectory {
				cases = append(cases, x.requireAccess(outcome(file), unix.W_OK))
				x.inodes[file].parent = uint8(directory)
			}
		}
		if !isExchange && target != 0 {
			cases = append(cases, x.listRemovalErrors(target, x.inodes[source].isDirectory())...)
			x.dropLink(newDirectory, target)
			target = 0
		}
		moveFile(source, newDirectory, newEntry)
		moveFile(target, oldDirectory, oldEntry)
		return x.selectError(cases)
	})
}

func (x *execution) listDirectory(directory outcome) outcome {
	if status := x.checkDirectoryAccess(directory, unix.R_OK); status < 0 {
		return status
	}
	if x.Result.Errno != 0 {
		return x.readState(func() outcome { return x.selectError([]errorCase{{x.inodes[directory].linkCount == 0, unix.ENOENT}}) })
	}
	names := strings.Fields(x.Result.Text)
	if slices.ContainsFunc(names, func(name string) bool { return len(name) != 1 || !strings.Contains(entryNames, name) }) {
		return impossible
	}
	return x.observePredicates(len(entryNames)+1, func(index int) bool {
		if index == len(entryNames) {
			return !x.Result.HasPlaceholder || x.inodes[directory].canHavePlaceholder
		}
		return slices.Contains(names, entryNames[index:index+1]) == (x.inodes[directory].entries[index] != 0)
	})
}

func (x *execution) readSymlink(file outcome) outcome {
	switch {
	case !x.inodes[file].isSymlink():
		return failWith(unix.EINVAL)
	case x.Result.Text != string(x.inodes[file].target):
		return impossible
	}
	return 0
}

func (x *execution) changeDirectory(directory outcome) outcome {
	if status := x.checkDirectoryAccess(directory, unix.X_OK); status < 0 {
		return status
	}
	if x.Result.Errno != 0 {
		return impossible
	}
	return x.updateState(func() outcome {
		x.getProcess().workingDirectory = uint8(directory)
		return 0
	})
}

func (x *execution) getWorkingDirectory() outcome {
	return x.readState(func() outcome {
		path := ""
		for current := x.getProcess().workingDirectory; current != rootInode; current = x.inodes[current].parent {
			if x.isMovedByOtherNode(current) &&
				(x.Result.Errno == unix.ENOENT || x.Result.Errno == 0 && strings.HasSuffix(x.Result.Text, path)) {
				return failWith(x.Result.Errno)
			}
			index := slices.Index(x.inodes[x.inodes[current].parent].entries[:], current)
			if index < 0 {
				return failWith(unix.ENOENT)
			}
			path = "/" + entryNames[index:index+1] + path
		}
		if path != x.Result.Text {
			return impossible
		}
		return 0
	})
}
