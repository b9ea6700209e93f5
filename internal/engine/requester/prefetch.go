package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ShouldPrefetchLocks reports whether the node has more locks than stay in the processor's cache.
func (r *Requester) ShouldPrefetchLocks() bool {
	return r.Counters.ClientLocks >= locktable.MinPrefetchLockCount
}

// AppendLockID prefetches a lock ID or a handle, which may be any number, and adds it to the argument of PrefetchLocks.
func (r *recordTable) AppendLockID(cells []arena.Cell, id uint32) []arena.Cell {
	if !r.Cells.IsInRange(arena.Cell(id)) {
		return cells
	}
	return r.Cells.AppendPrefetched(cells, arena.Cell(id))
}

// PrefetchLocks follows the path from each lock to its location. It overwrites cells.
func (r *recordTable) PrefetchLocks(cells []arena.Cell) {
	for len(cells) > 0 {
		parents := cells[:0]
		for _, cell := range cells {
			var parent arena.Cell
			switch r.Cells.GetTag(cell) {
			case store.TagLock:
				parent = r.getLock(cell).parent
			case store.TagRequest:
				parent = r.getRequest(cell).detail
			case store.TagRequestDetail:
				parent = r.getDetail(cell).binding
			case store.TagBinding:
				parent = r.getBinding(cell).group
			case store.TagGroup:
				r.Cells.Prefetch(r.Groups.Get(cell).Location, 1)
			}
			parents = r.Cells.AppendPrefetched(parents, parent)
		}
		cells = parents
	}
}

// PrefetchRequests speeds up the HandleRequest calls for at most store.BatchLength requests.
func (r *Requester) PrefetchRequests(requests []wire.Request) {
	if !r.Groups.ShouldPrefetch(len(requests)) {
		return
	}
	hashes, locks := make([]uint32, 0, store.BatchLength), make([]arena.Cell, 0, store.BatchLength)
	for index := range requests {
		if request := &requests[index]; request.Type != wire.RequestLock && r.ShouldPrefetchLocks() {
			locks = r.AppendLockID(locks, request.Handle)
		} else if request.Type == wire.RequestLock && len(request.Name) <= resource.MaxNameLength {
			r.buildKey(request)
			r.Groups.PrefetchBucket(request.Parse.Hash)
			hashes = append(hashes, request.Parse.Hash)
		}
	}
	r.PrefetchLocks(locks)
	r.Groups.Prefetch(hashes, store.PartKey|store.PartLocation)
}
