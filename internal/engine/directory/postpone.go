package directory

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file holds the lookups that a directory cannot answer during a recovery.
// It delays their Retry until a repetition is of use, so that waiting
// requests send nothing while the recovery needs the network. To a requester
// that is only a slow answer: no lookup takes effect while it is postponed.

const (
	// At most maxPostponedCount lookups, and one for each capPerPostponed bytes of the cap, are postponed.
	// Further ones are answered at once.
	maxPostponedCount = 4096
	capPerPostponed   = 12_000
	// postponedCost is the memory that one is charged.
	postponedCost = 24
)

// findPostponed returns the index of the first postponed lookup whose hash is not below hash.
func (d *Directory) findPostponed(hash uint32) int {
	index, _ := slices.BinarySearchFunc(d.postponed, hash, func(id peer.LookupID, hash uint32) int {
		return cmp.Compare(id.Hash, hash)
	})
	return index
}

func (d *Directory) computePostponedLimit() int {
	return int(min(maxPostponedCount, d.CapBytes/capPerPostponed))
}

func (d *Directory) postponeLookup(id peer.LookupID) {
	if len(d.postponed) >= d.computePostponedLimit() {
		d.sendRetry(id, peer.RetryInTransition)
		return
	}
	d.postponed = slices.Insert(d.postponed, d.findPostponed(id.Hash), id)
	*d.Memory.HeapBytes += postponedCost
}

// resumeLookups has the postponed lookups of one hash repeated.
func (d *Directory) resumeLookups(hash uint32) {
	start := d.findPostponed(hash)
	end := start
	for end < len(d.postponed) && d.postponed[end].Hash == hash {
		end++
	}
	d.resumeRange(start, end)
}

// resumeAllLookups has every postponed lookup repeated. Housekeeping calls it too, which bounds any delay.
func (d *Directory) resumeAllLookups() {
	d.resumeRange(0, len(d.postponed))
	d.postponed = nil
}

func (d *Directory) resumeRange(start, end int) {
	for _, id := range d.postponed[start:end] {
		d.sendRetry(id, peer.RetryPostponed)
	}
	d.postponed = slices.Delete(d.postponed, start, end)
	*d.Memory.HeapBytes -= (end - start) * postponedCost
}
