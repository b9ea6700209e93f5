package lockfs

import (
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// A write request has the flags of the open file, and not RWF_APPEND or RWF_NOAPPEND. The offset of an append is the
// kernel's size at the start of the call, when another node may have had the lock.

const (
	// replacedSizeTimeout bounds the time from the start of a write to its request. It applies only to io_uring, since
	// all programs of a user's mount may be untraceable, and would get errors without a race.
	replacedSizeTimeout = time.Second
	maxSizeRecordCount  = 256
	// errPossibleAppend fails a write that may be an append at an outdated offset.
	errPossibleAppend = unix.EAGAIN
)

// sizeHistory has the sizes of the kernel's inode that a write without a request yet can have taken as its offset.
type sizeHistory struct {
	mutex   sync.Mutex
	records []sizeRecord
}

type sizeRecord struct {
	size uint64
	// replacedTime is zero while the kernel may have size.
	replacedTime time.Time
	// hadRequest says that a change was unanswered at that time.
	hadRequest bool
	lockHolder lockHolder
	// laterThreadIDs have sent another request since then.
	laterThreadIDs []uint32
}

// lockHolder is a call without a request that had the kernel's lock of the inode when a size was replaced.
type lockHolder struct {
	// barrier is blocked until that call ends.
	barrier *backgroundCall
	// isAssumed replaces barrier on a kernel that has none, until the next write's request.
	isAssumed bool
}

func (h lockHolder) mayBeRunning() bool { return h.isAssumed || h.barrier.isBlocked() }

// endAssumedHolders notes that no earlier call can still hold the kernel's lock of the inode.
func (h *sizeHistory) endAssumedHolders() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range h.records {
		h.records[index].lockHolder.isAssumed = false
	}
}

func (r sizeRecord) isReplaced() bool { return !r.replacedTime.IsZero() }

// addSize precedes a reply or a notification that may give the kernel size.
func (h *sizeHistory) addSize(size uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.records = slices.DeleteFunc(h.records, func(record sizeRecord) bool { return record.size == size })
	h.records = append(h.records[max(len(h.records)+1-maxSizeRecordCount, 0):], sizeRecord{size: size})
}

// confirmSize notes that the kernel has size.
func (h *sizeHistory) confirmSize(size uint64, hasRequest func() bool, probeLock func() lockHolder) {
	isOutdated := func(record sizeRecord) bool { return record.size != size && !record.isReplaced() }
	if !h.hasRecord(isOutdated) {
		return
	}
	var holder lockHolder
	hadRequest := hasRequest()
	if !hadRequest {
		holder = probeLock()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, record := range h.records {
		if isOutdated(record) {
			h.records[index].replacedTime, h.records[index].hadRequest = time.Now(), hadRequest
			h.records[index].lockHolder = holder
		}
	}
}

func (h *sizeHistory) deleteRecords(isSelected func(sizeRecord) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.records = slices.DeleteFunc(h.records, isSelected)
}

// observeRequest notes that from is in a call that does not write.
func (h *sizeHistory) observeRequest(from caller) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, record := range h.records {
		if from.threadID != 0 && record.isReplaced() && record.mayBeUsedBy(from) {
			h.records[index].laterThreadIDs = append(h.records[index].laterThreadIDs, from.threadID)
		}
	}
}

func (r sizeRecord) mayBeUsedBy(from caller) bool {
	return !r.isReplaced() ||
		time.Since(r.replacedTime) < replacedSizeTimeout && !slices.Contains(r.laterThreadIDs, from.threadID)
}

func (h *sizeHistory) hasRecord(isSelected func(sizeRecord) bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.records, isSelected)
}

// mayBeAtSize reports whether a write of from, whose request has just arrived, may have taken offset from the kernel's size.
func (h *sizeHistory) mayBeAtSize(from caller, offset uint64) bool {
	return h.hasRecord(func(record sizeRecord) bool {
		return record.size == offset && (record.lockHolder.mayBeRunning() ||
			record.mayBeUsedBy(from) && (!record.isReplaced() || record.hadRequest || isRingWorker(from.threadID)))
	})
}

// probeInodeLock returns the present holder of the kernel's lock of target, which a write takes before it reads the size. It
// needs the size's mutex.
func (t *writeCallTracker) probeInodeLock(target *node) lockHolder {
	fs := t.fs
	fs.mutex.Lock()
	isNeeded := target.writableCount > 0 && fs.owner.Uid != 0 // Root reads the flags of the call instead.
	fs.mutex.Unlock()
	probe := target.size.lastProbe
	if !isNeeded || probe.isBlocked() {
		return lockHolder{barrier: probe}
	}
	if !fs.notifier.barrierProbe.isConfirmed.Load() {
		return lockHolder{isAssumed: true}
	}
	probe = fs.notifier.startFileBarrier(target.id)
	for !probe.pollEnd() && !probe.isBlocked() && fs.lifetime.Err() == nil {
		continue
	}
	target.size.lastProbe = probe
	return lockHolder{barrier: probe}
}

// forgetReplacedSizes follows an open or the grant of an advisory lock, after which a program may knowingly overwrite
// what another node has appended.
func (t *writeCallTracker) forgetReplacedSizes(target *node) {
	history := &target.size.history
	if history.hasRecord(sizeRecord.isReplaced) && !t.fs.pages.hasChangeRequest(target) && target.failedWrite.Load() == nil {
		history.deleteRecords(func(record sizeRecord) bool { return record.isReplaced() && !record.lockHolder.mayBeRunning() })
	}
}

// resetAppendOffset follows an open. If that has the only handle of target, no write has started.
func (t *writeCallTracker) resetAppendOffset(target *node) {
	target.size.mutex.Lock()
	defer target.size.mutex.Unlock()
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if target.handleCount == 1 {
		target.size.minAppendOffset = target.size.minimum
		target.size.history.endAssumedHolders()
	}
}

func (k *kernelSize) mayAppendAt(offset uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return offset >= k.minAppendOffset
}

// isAppendCall reports whether the call that has sent in appends. Unless isKnown, it reports O_APPEND.
func (t *writeCallTracker) isAppendCall(target *node, in *fuse.WriteIn) (isAppend, isKnown bool) {
	hasOpenFlag, hasAppend, hasPositionalWrite := in.Flags&unix.O_APPEND != 0, false, false
	for _, write := range t.listTransfers(in.Pid, target, true) {
		if isAppendTransfer(write, in) {
			hasAppend = true
		} else if !write.IsBatch || includesOffset(write, in) {
			hasPositionalWrite = true
		}
	}
	if hasAppend == hasPositionalWrite {
		return hasOpenFlag, false
	}
	return hasAppend, true
}

// checkUnknownWrite fails a write of an unknown call to opened, which now has size, if the call's flags may differ from
// those of the open file.
func (t *writeCallTracker) checkUnknownWrite(opened *handle, in *fuse.WriteIn, request *writeRequest, size uint64) error {
	var writes []callerinfo.Transfer
	if isRingCaller(in.Pid) {
		writes = t.listRingTransfers(in.Pid, listWritableMappings(in.Pid), opened.node, true, int64(in.Offset))
	}
	hasAppend := slices.ContainsFunc(writes, func(write callerinfo.Transfer) bool { return isAppendTransfer(write, in) })
	hasPositionalWrite := slices.ContainsFunc(writes, func(write callerinfo.Transfer) bool { return !isAppendTransfer(write, in) && includesOffset(write, in) })
	switch {
	case request.isAppend && (hasPositionalWrite || !opened.node.size.mayAppendAt(in.Offset)):
		return unix.EOPNOTSUPP // as for RWF_NOAPPEND before Linux 6.9
	case request.isAppend:
		return nil
	case hasAppend && (request.mayBeAtSize || !hasPositionalWrite):
		return errPossibleAppend
	case request.mayBeAtSize:
		return t.checkPossibleAppend(opened, in, size)
	}
	return nil
}

// isAppendTransfer reports whether t appends, if it is on the open file of in.
func isAppendTransfer(t callerinfo.Transfer, in *fuse.WriteIn) bool {
	return t.Flags&unix.RWF_APPEND != 0 || in.Flags&unix.O_APPEND != 0 && t.Flags&unix.RWF_NOAPPEND == 0
}

func includesOffset(t callerinfo.Transfer, in *fuse.WriteIn) bool {
	return len(findBuffers(t, in.Pid, byteRange{int64(in.Offset), int64(in.Offset) + 1})) > 0
}

// checkPossibleAppend is for a write of an unknown call at an earlier size of opened, which now has size. It permits
// only the filling of zeros, as when several nodes write their own parts of a file.
func (t *writeCallTracker) checkPossibleAppend(opened *handle, in *fuse.WriteIn, size uint64) error {
	if in.Offset+uint64(in.Size) >= size {
		return errPossibleAppend
	}
	descriptor, err := t.fs.reopenFile(opened.node, unix.O_RDONLY) // opened may be write-only.
	if err != nil {
		return errPossibleAppend
	}
	defer closeDescriptor(descriptor)
	overwritten := make([]byte, in.Size)
	if _, err := readFull(descriptor, overwritten, int64(in.Offset), unknownSize); err != nil || !isZero(overwritten) {
		return errPossibleAppend
	}
	return nil
}
