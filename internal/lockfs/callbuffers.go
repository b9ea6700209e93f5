package lockfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// This file decodes the arguments of a read or write call from the caller's entries in /proc.

// maxVectorCount is UIO_MAXIOV.
const maxVectorCount = 1024

// currentOffset stands for the offset of the open file.
const currentOffset = -1

// transferCall is the signature of a system call that reads or writes a file.
type transferCall struct {
	isWrite, isVectored, hasOffset, hasFlags bool
	// isBatch is set for io_submit, whose argument lists the transfers.
	isBatch bool
	// isCopy is set for a call that has no buffer, and need not be atomic.
	isCopy bool
	// is32Bit is set for a call of a 32-bit program on x86-64. No 64-bit call with such a number reads or writes a file.
	is32Bit bool
}

// transferCalls has the number of each call, and that for 32-bit programs on x86-64.
var transferCalls = []struct {
	number, i386Number int
	transferCall
}{
	{unix.SYS_READ, 3, transferCall{}},
	{unix.SYS_PREAD64, 180, transferCall{hasOffset: true}},
	{unix.SYS_READV, 145, transferCall{isVectored: true}},
	{unix.SYS_PREADV, 333, transferCall{isVectored: true, hasOffset: true}},
	{unix.SYS_PREADV2, 378, transferCall{isVectored: true, hasOffset: true}},
	{unix.SYS_IO_SUBMIT, 248, transferCall{isBatch: true}},
	{unix.SYS_WRITE, 4, transferCall{isWrite: true}},
	{unix.SYS_PWRITE64, 181, transferCall{isWrite: true, hasOffset: true}},
	{unix.SYS_WRITEV, 146, transferCall{isWrite: true, isVectored: true}},
	{unix.SYS_PWRITEV, 334, transferCall{isWrite: true, isVectored: true, hasOffset: true}},
	{unix.SYS_PWRITEV2, 379, transferCall{isWrite: true, isVectored: true, hasOffset: true, hasFlags: true}},
	{unix.SYS_SENDFILE, 239, transferCall{isWrite: true, isCopy: true}},
	{unix.SYS_SPLICE, 313, transferCall{isWrite: true, isCopy: true}},
	{unix.SYS_COPY_FILE_RANGE, 377, transferCall{isWrite: true, isCopy: true}},
}

func findTransferCall(number int) (call transferCall, isFound bool) {
	for _, candidate := range transferCalls {
		candidate.is32Bit = runtime.GOARCH == "amd64" && number == candidate.i386Number
		if number == candidate.number || candidate.is32Bit {
			return candidate.transferCall, true
		}
	}
	return call, false
}

// transfer is one read or write of a call. address and count describe its buffer, or its vectors.
type transfer struct {
	transferCall
	descriptor     int32
	address, count uint64
	offset         int64
	flags          uint32
}

// listTransfers returns the reads or the writes of target in the thread's call, or nothing if that is unknown.
func (fs *fileSystem) listTransfers(threadID uint32, target *node, isWrite bool) []transfer {
	number, arguments, isKnown := readCallArguments(threadID)
	return slices.DeleteFunc(decodeTransfers(threadID, number, arguments, isKnown), func(next transfer) bool {
		return next.isWrite != isWrite || next.isBatch && !fs.isTargetDescriptor(threadID, next.descriptor, target)
	})
}

// decodeTransfers returns the reads and the writes of a result of parseCallArguments.
func decodeTransfers(threadID uint32, number int, arguments [6]uint64, isKnown bool) []transfer {
	call, isFound := findTransferCall(number)
	if !isKnown || !isFound {
		return nil
	}
	if call.isBatch {
		return call.readControlBlocks(threadID, arguments[2], arguments[1])
	}
	only := transfer{call, int32(arguments[0]), arguments[1], arguments[2], currentOffset, 0}
	if call.hasOffset {
		if only.offset = int64(arguments[3]); call.is32Bit {
			only.offset = int64(arguments[4]<<32 | uint64(uint32(arguments[3])))
		}
	}
	if call.hasFlags {
		only.flags = uint32(arguments[5])
	}
	return []transfer{only}
}

func (fs *fileSystem) isTargetDescriptor(threadID uint32, descriptor int32, target *node) bool {
	inode, isOnMount := fs.readMountInode(fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor))
	return isOnMount && inode == target.inode
}

// readControlBlocks decodes the count pointers to struct iocb at address.
func (c transferCall) readControlBlocks(threadID uint32, address, count uint64) (transfers []transfer) {
	const read, write, vectoredRead, vectoredWrite = 0, 1, 7, 8
	var block struct {
		_              [12]byte
		Flags          uint32
		Opcode, _      uint16
		Descriptor     int32
		Address, Count uint64
		Offset         int64
	}
	encoded := make([]byte, binary.Size(block))
	for _, pointer := range c.readWords(threadID, address, count) {
		if readProcessFile(threadID, "mem", encoded, int64(pointer)) != nil {
			return nil
		}
		_, _ = binary.Decode(encoded, binary.NativeEndian, &block) // The length matches.
		c.isWrite = block.Opcode == write || block.Opcode == vectoredWrite
		c.isVectored = block.Opcode == vectoredRead || block.Opcode == vectoredWrite
		if c.isWrite || c.isVectored || block.Opcode == read {
			transfers = append(transfers, transfer{c, block.Descriptor, block.Address, block.Count, block.Offset, block.Flags})
		}
	}
	return transfers
}

// bufferPart is a range of the caller's memory, and the index of its first byte in the data of a request.
type bufferPart struct {
	addresses byteRange
	dataIndex int64
}

// findBuffers returns the memory that the transfer uses for requested, which is a range of its file.
func (t transfer) findBuffers(threadID uint32, requested byteRange) (parts []bufferPart) {
	offset := t.offset
	if offset == currentOffset { // It advances only at the end of the call.
		position, isKnown := readThreadNumber(threadID, "fdinfo/"+strconv.Itoa(int(t.descriptor)), "pos", 10)
		if offset = int64(position); !isKnown {
			return nil
		}
	}
	for _, buffer := range t.listBuffers(threadID) {
		end := offset + buffer.end - buffer.start
		if part := requested.intersect(byteRange{offset, end}); part.start < part.end {
			shift := buffer.start - offset
			parts = append(parts, bufferPart{byteRange{part.start + shift, part.end + shift}, part.start - requested.start})
		}
		offset = end
	}
	return parts
}

func (t transfer) listBuffers(threadID uint32) (buffers []byteRange) {
	if !t.isVectored {
		return []byteRange{{int64(t.address), int64(t.address + t.count)}}
	}
	for vector := range slices.Chunk(t.readWords(threadID, t.address, 2*t.count), 2) {
		buffers = append(buffers, byteRange{int64(vector[0]), int64(vector[0] + vector[1])})
	}
	return buffers
}

// readWords returns count pointers or lengths at address in the caller's memory, or nothing.
func (c transferCall) readWords(threadID uint32, address, count uint64) (words []uint64) {
	wordBytes, decodeWord := 8, binary.NativeEndian.Uint64
	if c.is32Bit {
		wordBytes, decodeWord = 4, func(word []byte) uint64 { return uint64(binary.NativeEndian.Uint32(word)) }
	}
	if count > 2*maxVectorCount {
		return nil
	}
	encoded := make([]byte, wordBytes*int(count))
	if readProcessFile(threadID, "mem", encoded, int64(address)) != nil {
		return nil
	}
	for word := range slices.Chunk(encoded, wordBytes) {
		words = append(words, decodeWord(word))
	}
	return words
}

// readProcessFile fills buffer from offset in a file of the thread's process in /proc.
func readProcessFile(threadID uint32, fileName string, buffer []byte, offset int64) error {
	file, err := os.Open(fmt.Sprintf("/proc/%d/%s", threadID, fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}
