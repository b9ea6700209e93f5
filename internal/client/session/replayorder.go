package session

import (
	"sync"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/cpucache"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The daemon replays the consecutive locks of a group several times faster than scattered ones. The records of a client
// that has reused them for long are scattered, so it sorts them by the hash of their groups.

const (
	// Fewer records than minSortedCount stay in the daemon's cache in any order.
	minSortedCount = 16 << 10
	// Records are sorted if under half of sampleCount have the group of the record before them.
	sampleCount = 256
	// prefetchCount is the number of sorted records whose cache misses overlap.
	prefetchCount = 32
)

// groupHasher computes a part of the hash that a cluster with the default group_digits gives a record's group.
type groupHasher struct {
	message wire.Request
	key     []byte
}

func (h *groupHasher) hashRecord(record *lockRecord) uint16 {
	if record.locks == (FileLocks{}) {
		return 0
	}
	decodeOwnRequest(record.frame, &h.message)
	var parse resource.Parse
	h.key, _ = parse.AppendGroupKey(h.key[:0], h.message.Lockspace, h.message.Name, resource.DefaultGroupDigits)
	return uint16(parse.Hash)
}

// sortRecords returns the indexes of the first recordCount records in the order of their replay, or nil for their own
// order. It takes the mutex for one batch at a time.
func (c *Client) sortRecords(recordCount uint32) []uint32 {
	if recordCount < minSortedCount || !c.areRecordsScattered(recordCount) {
		return nil
	}
	hashes, offsets := c.hashRecords(recordCount), make([]uint32, 1<<16+1)
	for _, hash := range hashes {
		offsets[int(hash)+1]++
	}
	for index := 1; index < len(offsets); index++ {
		offsets[index] += offsets[index-1]
	}
	order := make([]uint32, recordCount)
	for index, hash := range hashes {
		order[offsets[hash]] = uint32(index)
		offsets[hash]++
	}
	return order
}

// hashRecords uses several goroutines, since no replay can start before it ends.
func (c *Client) hashRecords(recordCount uint32) []uint16 {
	const hasherCount, partLength = 4, 4 * replayBatchCount
	hashes := make([]uint16, recordCount)
	for batchIndex := uint32(0); batchIndex < recordCount; batchIndex += hasherCount * partLength {
		var hashers sync.WaitGroup
		c.mutex.Lock()
		endIndex := min(batchIndex+hasherCount*partLength, recordCount, c.records.length)
		for firstIndex := batchIndex; firstIndex < endIndex; firstIndex += partLength {
			hashers.Go(func() {
				var hasher groupHasher
				for index := firstIndex; index < min(firstIndex+partLength, endIndex); index++ {
					hashes[index] = hasher.hashRecord(c.records.getRecord(index))
				}
			})
		}
		hashers.Wait()
		c.mutex.Unlock()
	}
	return hashes
}

func (c *Client) areRecordsScattered(recordCount uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var hasher groupHasher
	matchCount := 0
	for sample := range uint32(sampleCount) {
		index := 1 + sample*(recordCount/sampleCount-1) + sample%7 // The remainder keeps the samples off the groups' boundaries.
		if index < c.records.length && hasher.hashRecord(c.records.getRecord(index-1)) == hasher.hashRecord(c.records.getRecord(index)) {
			matchCount++
		}
	}
	return matchCount < sampleCount/2
}

// prefetchRecords starts to load the records with the given indexes, their frames and their locks.
//
//nolint:gosec // A prefetch only takes the addresses.
func (t *recordTable) prefetchRecords(indexes []uint32) {
	for _, index := range indexes {
		cpucache.Prefetch(unsafe.Pointer(t.getRecord(index)), int(unsafe.Sizeof(lockRecord{})))
	}
	for _, index := range indexes {
		record := t.getRecord(index)
		cpucache.Prefetch(unsafe.Pointer(unsafe.SliceData(record.frame)), len(record.frame))
		for _, lock := range &record.locks {
			if lock != nil {
				cpucache.Prefetch(unsafe.Pointer(lock), int(unsafe.Sizeof(*lock)))
			}
		}
	}
}
