package mountmodel

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// content is the data of a regular file: the first byte of each block, which is 0 from size on.
type content struct {
	blocks [maxBlockCount]byte
	size   uint8
}

func (n *inode) getSizeRange() (lowest, highest int) {
	if n.writer == 0 {
		return int(n.content.size), int(n.content.size)
	}
	return int(min(n.content.size, n.newContent.size)), int(max(n.content.size, n.newContent.size))
}

func (n *inode) canHaveSize(size int) bool {
	lowest, highest := n.getSizeRange()
	return lowest <= size && size <= highest
}

func (x *execution) canSeeBlock(file outcome, index int, value byte) bool {
	node := &x.inodes[file]
	return node.content.blocks[index] == value || node.writer != 0 && node.newContent.blocks[index] == value ||
		slices.Contains(x.earlyValues, value)
}

func (x *execution) isPartialAllowed(file outcome) bool {
	return !x.Result.IsPartial || x.inodes[file].writer != 0
}

// changeContent takes the file's write lock in one step, and publishes the change and unlocks in a second.
func (x *execution) changeContent(file outcome, change func(*content) outcome) outcome {
	if status := x.updateState(func() outcome {
		node := &x.inodes[file]
		if node.writer != 0 {
			return impossible
		}
		node.writer, node.newContent = uint8(x.Process+1), node.content
		return change(&node.newContent)
	}); status < 0 {
		return status
	}
	return x.updateState(func() outcome {
		node := &x.inodes[file]
		node.writer, node.content, node.newContent = 0, node.newContent, content{}
		return 0
	})
}

func (x *execution) readBlocks(file outcome) outcome {
	node, blocks := &x.inodes[file], x.Result.Blocks
	if status := x.selectError([]errorCase{{!x.getDescription().isReadable(), unix.EBADF},
		{node.isDirectory(), unix.EISDIR}}); status < 0 {
		return status
	}
	lowest, highest := node.getSizeRange()
	end := x.Offset + len(blocks)
	predicates := []bool{len(blocks) == 0 || highest >= end, len(blocks) == x.Count || lowest <= end, x.isPartialAllowed(file)}
	for index, value := range blocks {
		// A block beyond the end reads as zero only while a truncation clears it.
		predicates = append(predicates, x.Offset+index < highest && x.canSeeBlock(file, x.Offset+index, value))
	}
	return x.observeAll(predicates...)
}

func (x *execution) writeBlocks(file outcome) outcome {
	isAppend := x.getDescription().flags&unix.O_APPEND != 0 || x.Kind == callRWFAppend
	if !x.getDescription().isWritable() || isAppend && x.Kind == callCopyIn {
		return failWith(unix.EBADF)
	}
	return x.changeContent(file, func(data *content) outcome {
		offset := x.Offset
		if isAppend {
			offset = int(data.size)
		}
		// Linux computes an append's file offset before it asks FUSE.
		hasWrongOffset := (x.Kind == callWrite || x.Kind == callWritev) &&
			(x.Result.Size != offset+x.Count || x.Result.IsPartial) &&
			(!isAppend || !x.canUseOldSize)
		if !x.isIndeterminate && hasWrongOffset {
			return impossible
		}
		for index := range x.Count {
			data.blocks[offset+index] = x.Value
		}
		data.size = max(data.size, uint8(offset+x.Count))
		return 0
	})
}

func (x *execution) loadByte(file outcome) outcome {
	if !x.getDescription().isReadable() {
		return failWith(unix.EACCES)
	}
	return x.readState(func() outcome {
		lowest, highest := x.inodes[file].getSizeRange()
		pageStart := x.Offset * x.blockSize &^ (os.Getpagesize() - 1)
		switch {
		case x.Result.Errno != 0 && pageStart >= lowest*x.blockSize:
			return failWith(errBusError)
		case x.Result.Errno == 0 && pageStart < highest*x.blockSize && x.canSeeBlock(file, x.Offset, x.Result.Blocks[0]):
			return 0
		}
		return impossible
	})
}

// storeByte requires an offset below the size of the file. A write in progress may or may not overwrite the byte.
func (x *execution) storeByte(file outcome) outcome {
	if !x.getDescription().isReadable() || !x.getDescription().isWritable() {
		return failWith(unix.EACCES)
	}
	return x.updateState(func() outcome {
		node := &x.inodes[file]
		if node.writer != 0 && node.newContent.blocks[x.Offset] != node.content.blocks[x.Offset] {
			x.lastChoice = 1
		}
		node.content.blocks[x.Offset] = x.Value
		if node.writer != 0 && x.choice == 0 {
			node.newContent.blocks[x.Offset] = x.Value
		}
		return 0
	})
}

func (x *execution) truncateFile(file outcome, size int) outcome {
	return x.changeContent(file, func(data *content) outcome {
		clear(data.blocks[size:])
		data.size = uint8(size)
		return 0
	})
}

func (x *execution) resizeFile(file outcome) outcome {
	if status := x.readState(func() outcome {
		switch {
		case x.Kind == callTruncate:
			return x.selectError([]errorCase{{x.inodes[file].isDirectory(), unix.EISDIR}, x.requireAccess(file, unix.W_OK)})
		case x.getDescription().isWritable():
			return 0
		case x.Kind == callFtruncate:
			return failWith(unix.EINVAL)
		}
		return failWith(unix.EBADF)
	}); status < 0 {
		return status
	}
	if x.Kind == callTruncate || x.Kind == callFtruncate {
		return x.truncateFile(file, x.Offset)
	}
	return x.changeContent(file, func(data *content) outcome {
		if x.Kind == callAllocate {
			data.size = max(data.size, uint8(x.Offset+x.Count))
		} else {
			clear(data.blocks[x.Offset:][:x.Count])
		}
		return 0
	})
}

func (x *execution) readAttributes(file outcome) outcome {
	number := x.Result.InodeNumber
	// The first stat of a file determines its inode number. Only a removed file's number can be reused.
	status := x.readState(func() outcome {
		if x.inodes[file].number == number {
			return 0
		}
		return file
	})
	if status > 0 {
		status = x.updateState(func() outcome {
			node := &x.inodes[file]
			isTaken := slices.ContainsFunc(x.inodes, func(other inode) bool { return other.number == number && other.linkCount > 0 })
			if node.number != 0 || isTaken && node.linkCount > 0 {
				return impossible
			}
			node.number = number
			return 0
		})
	}
	if status < 0 {
		return status
	}
	node := &x.inodes[file]
	return x.observeAll(int(node.mode) == x.Result.Mode, int(node.userID) == x.Result.UserID,
		node.canHaveSize(x.Result.Size), x.isPartialAllowed(file),
		// Linux does not change the link count and the name at one moment.
		int(node.linkCount) == x.Result.LinkCount || node.isDirectory() || node.canHavePlaceholder || x.overlapsLinkChange)
}

func (x *execution) changeAttributes(file outcome) outcome {
	return x.updateState(func() outcome {
		node, userID := &x.inodes[file], userIDs[x.Process]
		switch {
		case userID != 0 && (userID != int(node.userID) || x.Kind == callChown && x.UserID != userID):
			return failWith(unix.EPERM)
		case x.Kind == callChown:
			node.userID = uint16(x.UserID)
		default:
			node.mode = node.mode&unix.S_IFMT | uint16(x.Mode)
		}
		return 0
	})
}

// checkServerAccess models an NFS server, which applies the current mode to I/O on an open file, except for its owner.
func (x *execution) checkServerAccess(file outcome) outcome {
	access := uint16(unix.R_OK)
	if x.canResize() {
		access = unix.W_OK
	}
	return x.readState(func() outcome {
		if int(x.inodes[file].userID) == userIDs[x.Process] {
			return impossible
		}
		return x.selectError([]errorCase{x.requireAccess(file, access)})
	})
}

// requireAccess ignores groups: every generated mode gives the group and others the same access.
func (x *execution) requireAccess(file outcome, access uint16) errorCase {
	mode, userID := x.inodes[file].mode, userIDs[x.Process]
	if int(x.inodes[file].userID) == userID {
		mode >>= 6
	}
	return errorCase{userID != 0 && mode&access != access, unix.EACCES}
}
