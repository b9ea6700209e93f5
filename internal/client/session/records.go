package session

const (
	// recordsPerPage keeps the table from copying its records when it grows.
	recordsPerPage = 64
	// maxIdlePageCount is the largest table that is kept for reuse once it is empty.
	maxIdlePageCount = 1024
	// Frame buffers are cut from blocks of frameBlockBytes, in multiples of frameAlignment.
	frameBlockBytes = 8 << 10
	frameAlignment  = 32
)

// lockRecord holds what a replay needs of one lock request and of the locks that it was granted.
type lockRecord struct {
	// frame is the encoded request. The next user of the record reuses its buffer.
	frame []byte
	// locks and handles are indexed by Kind.
	locks   FileLocks
	handles [KindCount]uint32
	// nextFree is recordPending until the request is answered. In a free record it is like recordTable.firstFree.
	nextFree uint32
}

const recordPending = ^uint32(0)

// recordTable holds the records of a client that can resume. It allocates only to grow.
type recordTable struct {
	pages []*[recordsPerPage]lockRecord
	// length counts the records that have ever been used, and usedCount those that are not free.
	length, usedCount uint32
	// firstFree is the index of a free record plus one, or zero.
	firstFree  uint32
	frameBlock []byte
}

func (t *recordTable) getRecord(index uint32) *lockRecord {
	return &t.pages[index/recordsPerPage][index%recordsPerPage]
}

// addRecord copies the frame of a lock request, and returns the index of its record.
func (t *recordTable) addRecord(frame []byte) uint32 {
	index := t.firstFree - 1
	if t.firstFree == 0 {
		if index = t.length; index%recordsPerPage == 0 {
			t.pages = append(t.pages, new([recordsPerPage]lockRecord))
		}
		t.length++
	}
	record := t.getRecord(index)
	t.firstFree, record.nextFree = record.nextFree, recordPending
	t.usedCount++
	if cap(record.frame) < len(frame) {
		// Doubling bounds the bytes that the record's earlier buffers leave unused in their blocks.
		record.frame = t.allocateFrame(max(len(frame), 2*cap(record.frame)))
	}
	record.frame = append(record.frame[:0], frame...)
	return index
}

func (t *recordTable) allocateFrame(length int) []byte {
	length = (length + frameAlignment - 1) / frameAlignment * frameAlignment
	if len(t.frameBlock) < length {
		t.frameBlock = make([]byte, max(length, frameBlockBytes))
	}
	frame := t.frameBlock[:0:length]
	t.frameBlock = t.frameBlock[length:]
	return frame
}

// finishRequest records that the request of record index has been answered.
func (t *recordTable) finishRequest(index uint32) {
	record := t.getRecord(index)
	record.nextFree = 0
	t.freeIfUnused(index, record)
}

// addLock moves the handle of lock to record index.
func (t *recordTable) addLock(index uint32, lock *Lock, kind Kind) {
	record := t.getRecord(index)
	record.locks[kind], record.handles[kind], lock.reference = lock, lock.reference, index
}

// removeLock undoes addLock. The caller clears stateRecorded.
func (t *recordTable) removeLock(lock *Lock) {
	index, kind := lock.reference, lock.Kind()
	record := t.getRecord(index)
	record.locks[kind], lock.reference = nil, record.handles[kind]
	t.freeIfUnused(index, record)
}

func (t *recordTable) freeIfUnused(index uint32, record *lockRecord) {
	if record.nextFree == recordPending || record.locks != (FileLocks{}) {
		return
	}
	record.nextFree, t.firstFree = t.firstFree, index+1
	if t.usedCount--; t.usedCount == 0 && len(t.pages) > maxIdlePageCount {
		*t = recordTable{}
	}
}
