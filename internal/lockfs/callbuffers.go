package lockfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// This file decodes the arguments of a read or write call from the caller's entries in /proc.

// maxVectorCount is UIO_MAXIOV.
const maxVectorCount = 1024

// transferCall is the signature of a system call that reads or writes a file.
type transferCall struct {
	isVectored, hasOffset bool
	// is32Bit is set for a call of a 32-bit program on x86-64. No 64-bit call with such a number reads or writes a file.
	is32Bit bool
}

var (
	nativeReadCalls = map[int]transferCall{
		unix.SYS_READ: {}, unix.SYS_PREAD64: {hasOffset: true}, unix.SYS_READV: {isVectored: true},
		unix.SYS_PREADV: {isVectored: true, hasOffset: true}, unix.SYS_PREADV2: {isVectored: true, hasOffset: true},
	}
	i386ReadCalls = map[int]transferCall{
		3: {is32Bit: true}, 180: {hasOffset: true, is32Bit: true}, 145: {isVectored: true, is32Bit: true},
		333: {true, true, true}, 378: {true, true, true},
	}
)

// bufferPart is a range of the caller's memory, and the index of its first byte in the data of a request.
type bufferPart struct {
	addresses byteRange
	dataIndex int64
}

// findReadBuffers returns the memory into which the thread reads requested, which is a range of a file. It returns
// nothing if the thread's call is unknown.
func findReadBuffers(threadID uint32, requested byteRange) (parts []bufferPart) {
	number, arguments, isKnown := readCallArguments(threadID)
	call, isRead := nativeReadCalls[number]
	if !isRead && runtime.GOARCH == "amd64" {
		call, isRead = i386ReadCalls[number]
	}
	if !isKnown || !isRead {
		return nil
	}
	offset := int64(arguments[3])
	if call.is32Bit {
		offset = int64(arguments[4]<<32 | uint64(uint32(arguments[3])))
	}
	if !call.hasOffset || offset == -1 { // The file offset advances only at the end of the call.
		position, isKnown := readThreadNumber(threadID, "fdinfo/"+strconv.Itoa(int(int32(arguments[0]))), "pos", 10)
		if offset = int64(position); !isKnown {
			return nil
		}
	}
	for _, buffer := range call.listBuffers(threadID, arguments[1], arguments[2]) {
		end := offset + buffer.end - buffer.start
		if part := requested.intersect(byteRange{offset, end}); part.start < part.end {
			shift := buffer.start - offset
			parts = append(parts, bufferPart{byteRange{part.start + shift, part.end + shift}, part.start - requested.start})
		}
		offset = end
	}
	return parts
}

// listBuffers returns the addresses that the call's second and third argument describe.
func (c transferCall) listBuffers(threadID uint32, address, count uint64) (buffers []byteRange) {
	if !c.isVectored {
		return []byteRange{{int64(address), int64(address + count)}}
	}
	wordBytes, decodeWord := 8, binary.NativeEndian.Uint64
	if c.is32Bit {
		wordBytes, decodeWord = 4, func(word []byte) uint64 { return uint64(binary.NativeEndian.Uint32(word)) }
	}
	vectors := make([]byte, 2*wordBytes*int(min(count, maxVectorCount)))
	if readProcessFile(threadID, "mem", vectors, int64(address)) != nil {
		return nil
	}
	for ; len(vectors) > 0; vectors = vectors[2*wordBytes:] {
		start := decodeWord(vectors)
		buffers = append(buffers, byteRange{int64(start), int64(start + decodeWord(vectors[wordBytes:]))})
	}
	return buffers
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
