package lockfs

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// A direct read pins the pages of its buffer before its request, and fills them with the reply. If they belong to a
// shared mapping on this mount, any invalidation in between detaches them from their file, and the data is lost. The
// kernel also invalidates by itself, as for each mmap. So the mount writes the data to the mapped file before the reply.

// bufferPinTimeout is assumed to bound the time from the pin of a buffer to the arrival of its request.
const bufferPinTimeout = time.Second

// fileMapping is a writable shared mapping of a file.
type fileMapping struct {
	addresses     byteRange
	offset        int64
	device, inode uint64
	// isRing is set for the queues of io_uring.
	isRing bool
}

// markMappable notes that the kernel has pages of target, which a handle may permit to map for writing. It needs the
// mutex.
func (c *pageCache) markMappable(target *node) {
	if target.cache.hasPages && target.cache.readWriteCount > 0 {
		if c.mappableNodes == nil {
			c.mappableNodes = map[uint64]*node{}
		}
		c.mappableNodes[target.inode] = target
	}
}

// storeReadData writes data, which from has read at offset in input, to the files whose mappings are its buffers. The
// caller has no pin.
func (c *pageCache) storeReadData(from caller, call threadCall, input *node, data []byte, offset int64) error {
	fs := c.fs
	fs.mutex.Lock()
	mayBeMapped := len(c.mappableNodes) > 0
	fs.mutex.Unlock()
	otherDevices := c.otherMounts.listDevices(fs.mountDevice)
	if !mayBeMapped && len(otherDevices) == 0 || len(data) == 0 {
		return nil
	}
	reads, requested := fs.writeCalls.listTransfers(from.threadID, input, false), byteRange{offset, offset + int64(len(data))}
	if len(reads) == 0 && isRingCaller(from.threadID) {
		devices := otherDevices
		if !fs.passthrough.usesPassthrough() {
			devices = append(slices.Clip(devices), fs.mountDevice)
		}
		return c.checkRingRead(call, input, requested, devices)
	}
	var parts []bufferPart
	for _, read := range reads {
		parts = append(parts, findBuffers(read, from.threadID, requested)...)
	}
	if !slices.ContainsFunc(parts, func(part bufferPart) bool { return !isAnonymousMemory(from.threadID, part.addresses) }) {
		return nil
	}
	for _, mapping := range listWritableMappings(from.threadID) {
		for _, part := range parts {
			stored := part.addresses.intersect(mapping.addresses)
			if stored.start >= stored.end {
				continue
			}
			storedData := data[part.dataIndex+stored.start-part.addresses.start:][:stored.end-stored.start]
			var err error
			if mapping.device == fs.mountDevice {
				err = c.storeData(from, mapping.inode, storedData, mapping.offset+stored.start-mapping.addresses.start)
			} else if slices.Contains(otherDevices, mapping.device) {
				err = storeInCaller(from.threadID, stored.start, storedData)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRingRead fails a read of requested through io_uring if its buffer may be a mapping of a file on devices. The entry may
// be a finished one, so a store to its buffer could overwrite newer data.
func (c *pageCache) checkRingRead(call threadCall, input *node, requested byteRange, devices []uint64) error {
	threadID := call.request.ThreadID
	mappings := listWritableMappings(threadID)
	isMapped := func(part bufferPart) bool {
		return slices.ContainsFunc(mappings, func(mapping fileMapping) bool {
			return slices.Contains(devices, mapping.device) && mapping.addresses.overlaps(part.addresses)
		})
	}
	if !isMapped(bufferPart{addresses: allPages}) {
		return nil
	}
	var parts []bufferPart
	for _, read := range c.fs.writeCalls.listRingTransfers(threadID, mappings, input, false, requested.start) {
		parts = append(parts, findBuffers(read, threadID, requested)...)
	}
	if slices.ContainsFunc(parts, isMapped) || len(parts) == 0 && !c.retainMappedPages(call, mappings) {
		return unix.EFAULT
	}
	return nil
}

// retainMappedPages is for a direct read whose buffer is unknown. It pins the write locks of the mapped files until the
// reply, and reports false if an invalidation may have detached the buffer already. The kernel makes each page of a buffer
// dirty, so that would have written pages back.
func (c *pageCache) retainMappedPages(read threadCall, mappings []fileMapping) (areRetained bool) {
	fs := c.fs
	var pins pinSet
	defer func() {
		replies := fs.server.ListUnanswered(func(request fusedev.Summary) bool { return request == read.request })
		go fs.gate.runCounted(true, func() {
			for _, answered := range replies {
				select {
				case <-answered:
				case <-time.After(blockedReadTimeout): // A readahead of the thread may wait for the pins.
				}
			}
			pins.unpinAll()
		})
	}()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, mapping := range mappings {
		target := c.mappableNodes[mapping.inode]
		if target == nil || mapping.device != fs.mountDevice || target.isWALIndex() {
			continue
		}
		if read.startTime.Sub(target.cache.lastDirtyDrop) < bufferPinTimeout {
			return false
		}
		if target.cache.hasPages {
			pin, isPinned := fs.locks.getLock(lockKey{target, writeSlot}).PinCached(loftlock.PR)
			if !isPinned {
				return false
			}
			pins = append(pins, pin)
		}
	}
	return true
}

// checkPageRead fails a read into the page cache of opened if its thread is pinning a mapping of that file as the buffer
// of a direct read from another file system. The mount would not learn when that has filled the pages.
func (c *pageCache) checkPageRead(from caller, opened *handle) error {
	if opened.accessMode != unix.O_RDWR {
		return nil
	}
	threadID, target, content := from.threadID, opened.node, ""
	isSleeping := func() bool {
		content = callerinfo.ReadFile(threadID, "syscall")
		return content != "running\n"
	}
	// A later read may be a readahead, for which its thread does not wait.
	if isFirst := !opened.hasReadPages.Load(); !isSleeping() && isFirst {
		c.fs.writeCalls.waitForCall(newThreadCall(from, fusedev.OpcodeRead, target), 0, isSleeping)
		isSleeping()
	}
	number, arguments, isKnown := callerinfo.ParseCallArguments(content)
	call, isTransfer := callerinfo.FindTransferCall(number)
	hasMappedBuffer := func() bool {
		return slices.ContainsFunc(callerinfo.DecodeTransfers(threadID, number, arguments, isKnown), func(read callerinfo.Transfer) bool {
			if read.IsWrite || !c.isForeignDirectFile(threadID, read.Descriptor) {
				return false
			}
			buffers := listBuffers(read, threadID)
			return slices.ContainsFunc(listWritableMappings(threadID), func(mapping fileMapping) bool {
				return mapping.device == c.fs.mountDevice && mapping.inode == target.inode && slices.ContainsFunc(buffers, mapping.addresses.overlaps)
			})
		})
	}
	// A refused fault is repeated, and its memory may then be unreadable.
	if isKnown && isTransfer && !call.IsWrite && (call.IsBatch || c.isForeignDirectFile(threadID, int32(arguments[0]))) &&
		inspectFaultingProcess(hasMappedBuffer, !call.IsBatch || opened.refusedThreadID.Load() == threadID) {
		opened.refusedThreadID.Store(threadID)
		return unix.EFAULT
	}
	opened.refusedThreadID.CompareAndSwap(threadID, 0)
	opened.hasReadPages.Store(true)
	return nil
}

// inspectFaultingProcess returns the result of inspect, which reads the memory or the mappings of a process, or fallback if
// that stays blocked. A fault can hold the lock of the address space until the caller's reply.
func inspectFaultingProcess(inspect func() bool, fallback bool) bool {
	var result bool
	inspection := startBackgroundCall(func() { result = inspect() })
	for runningTime := time.Now(); !inspection.pollEnd(); {
		if !inspection.isBlocked() {
			runningTime = time.Now()
		} else if time.Since(runningTime) > blockedCallTimeout {
			return fallback
		}
	}
	return result
}

// isForeignDirectFile reports whether the thread's descriptor has O_DIRECT, and is not on a Loftlock mount.
func (c *pageCache) isForeignDirectFile(threadID uint32, descriptor int32) bool {
	flags, _ := callerinfo.ReadNumber(threadID, fmt.Sprint("fdinfo/", descriptor), "flags", 8)
	var stat unix.Statx_t
	if flags&unix.O_DIRECT == 0 ||
		unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor), unix.AT_STATX_DONT_SYNC, 0, &stat) != nil {
		return false
	}
	device := unix.Mkdev(stat.Dev_major, stat.Dev_minor)
	return device != c.fs.mountDevice && !slices.Contains(c.otherMounts.listDevices(c.fs.mountDevice), device)
}

// isAnonymousMemory spares most reads the list of all mappings. It reports false if it cannot tell.
func isAnonymousMemory(threadID uint32, addresses byteRange) bool {
	const entryBytes, presentBit, fileBit = 8, 1 << 63, 1 << 61
	firstIndex, lastIndex := addresses.start/pageBytes, (addresses.end-1)/pageBytes
	entries := make([]byte, (lastIndex-firstIndex+1)*entryBytes)
	if callerinfo.ReadProcessFile(threadID, "pagemap", entries, firstIndex*entryBytes) != nil {
		return false
	}
	for entry := range slices.Chunk(entries, entryBytes) {
		if binary.NativeEndian.Uint64(entry)&(presentBit|fileBit) != presentBit {
			return false
		}
	}
	return true
}

func listWritableMappings(threadID uint32) (mappings []fileMapping) {
	for line := range strings.Lines(callerinfo.ReadFile(threadID, "maps")) {
		fields := strings.Fields(line)
		if len(fields) < 5 || fields[1][1] != 'w' || fields[1][3] != 's' {
			continue
		}
		// The kernel has written these numbers.
		mapping := fileMapping{isRing: fields[len(fields)-1] == "anon_inode:[io_uring]"}
		_, _ = fmt.Sscanf(fields[0], "%x-%x", &mapping.addresses.start, &mapping.addresses.end)
		var major, minor uint32
		_, _ = fmt.Sscanf(fields[3], "%x:%x", &major, &minor)
		mapping.device = unix.Mkdev(major, minor)
		mapping.offset, _ = strconv.ParseInt(fields[2], 16, 64)
		mapping.inode, _ = strconv.ParseUint(fields[4], 10, 64)
		mappings = append(mappings, mapping)
	}
	return mappings
}

// storeData has the effect of stores of data to a mapping of inode at offset. It drops their pages, so the reply fills
// pages that belong to no file.
func (c *pageCache) storeData(from caller, inode uint64, data []byte, offset int64) error {
	fs := c.fs
	target, descriptor, err := c.referenceMappedFile(inode)
	if target == nil {
		return err
	}
	defer fs.nodes.dropReference(target)
	defer closeDescriptor(descriptor)
	pin, err := fs.pinLock(from, claimData(target, loftlock.EX))
	if err != nil {
		return err
	}
	defer pin.Unpin()
	defer fs.notifier.invalidateInode(target, attributesOnly, 0)
	return c.withoutPages(target, byteRange{offset, offset + int64(len(data))}, byteRange{}, func() error {
		if err := fs.waitUntilActive(from); err != nil {
			return err
		}
		target.size.mutex.Lock() // It excludes a local truncation.
		defer target.size.mutex.Unlock()
		return writeStores(descriptor, data, offset)
	})
}

// referenceMappedFile returns a reference to the node of inode and a new writable descriptor, or nil if it has been
// closed.
func (c *pageCache) referenceMappedFile(inode uint64) (target *node, descriptor int, err error) {
	fs := c.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target = c.mappableNodes[inode]
	for _, opened := range fs.handles {
		if opened.node == target && opened.accessMode == unix.O_RDWR {
			if descriptor, err = unix.FcntlInt(uintptr(opened.descriptor), unix.F_DUPFD_CLOEXEC, 0); err != nil {
				break
			}
			fs.nodes.addReference(target)
			return target, descriptor, nil
		}
	}
	return nil, noDescriptor, err
}
