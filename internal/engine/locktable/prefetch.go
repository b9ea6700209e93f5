package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// prefetchList holds the searches whose records PrefetchAdded loads.
type prefetchList struct {
	lockHashes, fileHashes []uint32
	cells                  []arena.Cell
}

// AddPrefetchedLock has PrefetchAdded load the records that FindLock reads for owner and id.
func (t *Table) AddPrefetchedLock(owner view.MemberID, id uint32) {
	hash := hashLock(owner, id)
	t.locks.PrefetchBucket(hash)
	t.prefetch.lockHashes = append(t.prefetch.lockHashes, hash)
}

// AddPrefetchedFile has PrefetchAdded load the records that the search for a file of group reads.
func (t *Table) AddPrefetchedFile(group arena.Cell, fileIndex uint16) {
	hash := hashFile(group, fileIndex)
	t.files.PrefetchBucket(hash)
	t.prefetch.fileHashes = append(t.prefetch.fileHashes, hash)
}

// PrefetchAdded loads the records of the searches that have been added since its last call, so that their cache misses overlap.
func (t *Table) PrefetchAdded() {
	list := &t.prefetch
	list.cells = t.locks.AppendBuckets(list.cells[:0], list.lockHashes)
	list.cells = t.files.AppendBuckets(list.cells[:0], list.fileHashes)
	list.lockHashes, list.fileHashes = list.lockHashes[:0], list.fileHashes[:0]
}
