package lockfs

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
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
	// laterThreadIDs have sent another request since then.
	laterThreadIDs []uint32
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
func (h *sizeHistory) confirmSize(size uint64, hasRequest func() bool) {
	isOutdated := func(record sizeRecord) bool { return record.size != size && !record.isReplaced() }
	hadRequest := h.hasRecord(isOutdated) && hasRequest()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, record := range h.records {
		if isOutdated(record) {
			h.records[index].replacedTime, h.records[index].hadRequest = time.Now(), hadRequest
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
		return record.size == offset && record.mayBeUsedBy(from) &&
			(!record.isReplaced() || record.hadRequest || strings.HasPrefix(readThreadFile(from.threadID, "comm"), "iou-"))
	})
}

// forgetReplacedSizes follows an open or the grant of an advisory lock, after which a program may knowingly overwrite
// what another node has appended.
func (fs *fileSystem) forgetReplacedSizes(target *node) {
	history := &target.size.history
	if history.hasRecord(sizeRecord.isReplaced) && !fs.hasChangeRequest(target) && target.failedWrite.Load() == nil {
		history.deleteRecords(sizeRecord.isReplaced)
	}
}

// isAppendCall reports whether the call that has sent in appends. Unless isKnown, it reports O_APPEND.
func (fs *fileSystem) isAppendCall(target *node, in *fuse.WriteIn) (isAppend, isKnown bool) {
	hasOpenFlag, hasAppend, hasPositionalWrite := in.Flags&unix.O_APPEND != 0, false, false
	for _, write := range fs.listTransfers(in.Pid, target, true) {
		if write.flags&unix.RWF_APPEND != 0 || hasOpenFlag && write.flags&unix.RWF_NOAPPEND == 0 {
			hasAppend = true
		} else if !write.isBatch || len(write.findBuffers(in.Pid, byteRange{int64(in.Offset), int64(in.Offset) + 1})) > 0 {
			hasPositionalWrite = true
		}
	}
	if hasAppend == hasPositionalWrite {
		return hasOpenFlag, false
	}
	return hasAppend, true
}

// checkPossibleAppend is for a write of an unknown call at an earlier size of opened, which now has size. It permits
// only the filling of zeros, as when several nodes write their own parts of a file.
func (fs *fileSystem) checkPossibleAppend(opened *handle, in *fuse.WriteIn, size uint64) error {
	if in.Offset+uint64(in.Size) >= size {
		return errPossibleAppend
	}
	descriptor, err := fs.reopenFile(opened.node, unix.O_RDONLY) // opened may be write-only.
	if err != nil {
		return errPossibleAppend
	}
	defer closeDescriptor(descriptor)
	overwritten := make([]byte, in.Size)
	if _, err := readFull(descriptor, overwritten, int64(in.Offset)); err != nil || !isZero(overwritten) {
		return errPossibleAppend
	}
	return nil
}
