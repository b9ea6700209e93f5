package callerinfo

import (
	"encoding/binary"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// maxVectorCount is UIO_MAXIOV.
const maxVectorCount = 1024

// CurrentOffset stands for the offset of the open file.
const CurrentOffset = -1

// TransferCall is the signature of a system call that reads or writes a file.
type TransferCall struct {
	IsWrite, IsVectored, hasOffset, hasFlags bool
	// IsBatch is set for io_submit, whose argument lists the transfers.
	IsBatch bool
	// IsCopy is set for a call that has no buffer, and need not be atomic.
	IsCopy bool
	// is32Bit is set for a call of a 32-bit program on x86-64. No 64-bit call with such a number reads or writes a file.
	is32Bit bool
}

// transferCalls has the number of each call, and that for 32-bit programs on x86-64.
var transferCalls = []struct {
	number, i386Number int
	TransferCall
}{
	{unix.SYS_READ, 3, TransferCall{}},
	{unix.SYS_PREAD64, 180, TransferCall{hasOffset: true}},
	{unix.SYS_READV, 145, TransferCall{IsVectored: true}},
	{unix.SYS_PREADV, 333, TransferCall{IsVectored: true, hasOffset: true}},
	{unix.SYS_PREADV2, 378, TransferCall{IsVectored: true, hasOffset: true}},
	{unix.SYS_IO_SUBMIT, 248, TransferCall{IsBatch: true}},
	{unix.SYS_WRITE, 4, TransferCall{IsWrite: true}},
	{unix.SYS_PWRITE64, 181, TransferCall{IsWrite: true, hasOffset: true}},
	{unix.SYS_WRITEV, 146, TransferCall{IsWrite: true, IsVectored: true}},
	{unix.SYS_PWRITEV, 334, TransferCall{IsWrite: true, IsVectored: true, hasOffset: true}},
	{unix.SYS_PWRITEV2, 379, TransferCall{IsWrite: true, IsVectored: true, hasOffset: true, hasFlags: true}},
	{unix.SYS_SENDFILE, 239, TransferCall{IsWrite: true, IsCopy: true}},
	{unix.SYS_SPLICE, 313, TransferCall{IsWrite: true, IsCopy: true}},
	{unix.SYS_COPY_FILE_RANGE, 377, TransferCall{IsWrite: true, IsCopy: true}},
}

// FindTransferCall returns the signature of the system call number, if that reads or writes a file.
func FindTransferCall(number int) (call TransferCall, isFound bool) {
	for _, candidate := range transferCalls {
		candidate.is32Bit = runtime.GOARCH == "amd64" && number == candidate.i386Number
		if number == candidate.number || candidate.is32Bit {
			return candidate.TransferCall, true
		}
	}
	return call, false
}

// Transfer is one read or write of a call. Address and Count describe its buffer, or its vectors.
type Transfer struct {
	TransferCall
	Descriptor     int32
	Address, Count uint64
	Offset         int64
	Flags          uint32
}

// DecodeTransfers returns the reads and the writes of a result of ParseCallArguments.
func DecodeTransfers(threadID uint32, number int, arguments [6]uint64, isKnown bool) []Transfer {
	call, isFound := FindTransferCall(number)
	if !isKnown || !isFound {
		return nil
	}
	if call.IsBatch {
		return call.readControlBlocks(threadID, arguments[2], arguments[1])
	}
	only := Transfer{call, int32(arguments[0]), arguments[1], arguments[2], CurrentOffset, 0}
	if call.hasOffset {
		if only.Offset = int64(arguments[3]); call.is32Bit {
			only.Offset = int64(arguments[4]<<32 | uint64(uint32(arguments[3])))
		}
	}
	if call.hasFlags {
		only.Flags = uint32(arguments[5])
	}
	return []Transfer{only}
}

// readControlBlocks decodes the count pointers to struct iocb at address.
func (c TransferCall) readControlBlocks(threadID uint32, address, count uint64) (transfers []Transfer) {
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
	for _, pointer := range c.ReadWords(threadID, address, count) {
		if ReadProcessFile(threadID, "mem", encoded, int64(pointer)) != nil {
			return nil
		}
		_, _ = binary.Decode(encoded, binary.NativeEndian, &block) // The length matches.
		c.IsWrite = block.Opcode == write || block.Opcode == vectoredWrite
		c.IsVectored = block.Opcode == vectoredRead || block.Opcode == vectoredWrite
		if c.IsWrite || c.IsVectored || block.Opcode == read {
			transfers = append(transfers, Transfer{c, block.Descriptor, block.Address, block.Count, block.Offset, block.Flags})
		}
	}
	return transfers
}

// ReadWords returns count pointers or lengths at address in the caller's memory, or nothing.
func (c TransferCall) ReadWords(threadID uint32, address, count uint64) (words []uint64) {
	wordBytes, decodeWord := 8, binary.NativeEndian.Uint64
	if c.is32Bit {
		wordBytes, decodeWord = 4, func(word []byte) uint64 { return uint64(binary.NativeEndian.Uint32(word)) }
	}
	if count > 2*maxVectorCount {
		return nil
	}
	encoded := make([]byte, wordBytes*int(count))
	if ReadProcessFile(threadID, "mem", encoded, int64(address)) != nil {
		return nil
	}
	for word := range slices.Chunk(encoded, wordBytes) {
		words = append(words, decodeWord(word))
	}
	return words
}
