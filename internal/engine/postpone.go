package engine

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the lookups that a directory cannot answer during a recovery.
// It delays their MessageRetry until a repetition is of use, so that waiting
// requests send nothing while the recovery needs the network. To a requester
// that is only a slow answer: no lookup takes effect while it is postponed.

// maxPostponedCount bounds the postponed lookups, unless the cap is small. Further ones are answered at once.
const maxPostponedCount = 4096

type postponedLookup struct {
	hash, token uint32
	requester   view.MemberID
}

const postponedLookupBytes = int(unsafe.Sizeof(postponedLookup{}))

// findPostponed returns the index of the first postponed lookup whose hash is not below hash.
func (d *directoryState) findPostponed(hash uint32) int {
	index, _ := slices.BinarySearchFunc(d.postponed, hash, func(lookup postponedLookup, hash uint32) int { return cmp.Compare(lookup.hash, hash) })
	return index
}

func (e *Engine) postponeLookup(lookup *wire.Message) {
	directory := &e.directory
	if int64(len(directory.postponed)) >= min(maxPostponedCount, e.config.CapBytes/1000/int64(postponedLookupBytes)) {
		e.sendRetry(lookup, retryInTransition)
		return
	}
	directory.postponed = slices.Insert(directory.postponed, directory.findPostponed(lookup.Hash), postponedLookup{lookup.Hash, lookup.Token, lookup.Member})
}

// resumeLookups has the postponed lookups of one hash repeated.
func (e *Engine) resumeLookups(hash uint32) {
	directory := &e.directory
	start := directory.findPostponed(hash)
	end := start
	for ; end < len(directory.postponed) && directory.postponed[end].hash == hash; end++ {
		e.sendPostponedRetry(directory.postponed[end])
	}
	directory.postponed = slices.Delete(directory.postponed, start, end)
}

// resumeAllLookups has every postponed lookup repeated. Housekeeping calls it too, which bounds any delay.
func (e *Engine) resumeAllLookups() {
	for _, lookup := range e.directory.postponed {
		e.sendPostponedRetry(lookup)
	}
	e.directory.postponed = nil
}

func (e *Engine) sendPostponedRetry(lookup postponedLookup) {
	e.sendRetry(&wire.Message{Reference: wire.Reference{Hash: lookup.hash}, Token: lookup.token, Member: lookup.requester}, retryPostponed)
}
