package lockfs

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// The kernel copies a submission entry of io_uring, but the entry stays in the program's memory until its slot is
// reused. So the entries that this file finds may be finished ones, and that of a request may be missing.

// ringEntry is the start of struct io_uring_sqe.
type ringEntry struct {
	Opcode, EntryFlags uint8
	_                  uint16
	Descriptor         int32
	Offset             int64
	Address            uint64
	Count, Flags       uint32
}

// ringCalls has the IORING_OP values that read or write a file.
var ringCalls = map[uint8]callerinfo.TransferCall{
	1: {IsVectored: true}, 2: {IsVectored: true, IsWrite: true}, 4: {}, 5: {IsWrite: true}, 22: {}, 23: {IsWrite: true},
}

func isRingWorker(threadID uint32) bool {
	return strings.HasPrefix(callerinfo.ReadFile(threadID, "comm"), "iou-")
}

func isRingCaller(threadID uint32) bool {
	number, _, _ := callerinfo.ReadCallArguments(threadID)
	return number == unix.SYS_IO_URING_ENTER || isRingWorker(threadID)
}

// listRingTransfers returns the reads or the writes that may be of target, in the submission queues among the thread's
// mappings. A registered file is not identified, and its current offset counts as requestOffset.
func (t *writeCallTracker) listRingTransfers(
	threadID uint32, mappings []fileMapping, target *node, isWrite bool, requestOffset int64,
) (transfers []callerinfo.Transfer) {
	const entriesOffset, entryBytes, fixedFileFlag = 0x10000000, 64, 1 // IORING_OFF_SQES and IOSQE_FIXED_FILE
	isTarget := map[int32]bool{}
	for _, mapping := range mappings {
		if !mapping.isRing || mapping.offset != entriesOffset {
			continue
		}
		entries := make([]byte, mapping.addresses.end-mapping.addresses.start)
		if callerinfo.ReadProcessFile(threadID, "mem", entries, mapping.addresses.start) != nil {
			continue
		}
		for encoded := range slices.Chunk(entries, entryBytes) {
			call, isTransfer := ringCalls[encoded[0]]
			if !isTransfer || call.IsWrite != isWrite {
				continue
			}
			var entry ringEntry
			_, _ = binary.Decode(encoded, binary.NativeEndian, &entry) // encoded is long enough.
			if _, isChecked := isTarget[entry.Descriptor]; !isChecked {
				isTarget[entry.Descriptor] = t.isTargetDescriptor(threadID, entry.Descriptor, target)
			}
			isRegistered := entry.EntryFlags&fixedFileFlag != 0
			if isRegistered && entry.Offset == callerinfo.CurrentOffset {
				entry.Offset = requestOffset
			}
			if isRegistered || isTarget[entry.Descriptor] {
				transfers = append(transfers, callerinfo.Transfer{
					TransferCall: call, Descriptor: entry.Descriptor, Address: entry.Address, Count: uint64(entry.Count), Offset: entry.Offset,
					Flags: entry.Flags,
				})
			}
		}
	}
	return transfers
}
