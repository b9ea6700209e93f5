package lockfs

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// This file finds the buffers of a read or write call in the caller's memory.

// listTransfers returns the reads or the writes of target in the thread's call, or nothing if that is unknown.
func (t *writeCallTracker) listTransfers(threadID uint32, target *node, isWrite bool) []callerinfo.Transfer {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	return slices.DeleteFunc(callerinfo.DecodeTransfers(threadID, number, arguments, isKnown), func(next callerinfo.Transfer) bool {
		return next.IsWrite != isWrite || next.IsBatch && !t.isTargetDescriptor(threadID, next.Descriptor, target)
	})
}

func (t *writeCallTracker) isTargetDescriptor(threadID uint32, descriptor int32, target *node) bool {
	inode, isOnMount := t.fs.notifier.readMountInode(fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor))
	return isOnMount && inode == target.inode
}

// bufferPart is a range of the caller's memory, and the index of its first byte in the data of a request.
type bufferPart struct {
	addresses byteRange
	dataIndex int64
}

// findBuffers returns the memory that the transfer uses for requested, which is a range of its file.
func findBuffers(t callerinfo.Transfer, threadID uint32, requested byteRange) (parts []bufferPart) {
	offset := t.Offset
	if offset == callerinfo.CurrentOffset { // It advances only at the end of the call.
		position, isKnown := callerinfo.ReadNumber(threadID, "fdinfo/"+strconv.Itoa(int(t.Descriptor)), "pos", 10)
		if offset = int64(position); !isKnown {
			return nil
		}
	}
	for _, buffer := range listBuffers(t, threadID) {
		end := offset + buffer.end - buffer.start
		if part := requested.intersect(byteRange{offset, end}); part.start < part.end {
			shift := buffer.start - offset
			parts = append(parts, bufferPart{byteRange{part.start + shift, part.end + shift}, part.start - requested.start})
		}
		offset = end
	}
	return parts
}

func listBuffers(t callerinfo.Transfer, threadID uint32) (buffers []byteRange) {
	if !t.IsVectored {
		return []byteRange{{int64(t.Address), int64(t.Address + t.Count)}}
	}
	for vector := range slices.Chunk(t.ReadWords(threadID, t.Address, 2*t.Count), 2) {
		buffers = append(buffers, byteRange{int64(vector[0]), int64(vector[0] + vector[1])})
	}
	return buffers
}
