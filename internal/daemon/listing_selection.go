package daemon

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxListedNameBytes bounds the names and labels of a listing, so that it takes about 1 MiB at most.
const maxListedNameBytes = 512 << 10

// computeRank orders waiters above holders, and each by age. The result is positive.
func computeRank(isWaiting bool, age time.Duration) uint64 {
	if isWaiting {
		return 1<<63 + uint64(age)
	}
	return 1 + uint64(age)
}

func getRank(lock *wire.ListedLock) uint64 { return computeRank(lock.IsWaiting, lock.Age) }

// lockHeap is a heap.Interface with the lowest rank first.
type lockHeap []*wire.ListedLock

func (h *lockHeap) Len() int                    { return len(*h) }
func (h *lockHeap) Less(first, second int) bool { return getRank((*h)[first]) < getRank((*h)[second]) }
func (h *lockHeap) Swap(first, second int)      { (*h)[first], (*h)[second] = (*h)[second], (*h)[first] }

func (h *lockHeap) Push(element any) {
	lock, _ := element.(*wire.ListedLock)
	*h = append(*h, lock)
}

func (h *lockHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// lockSelection keeps the locks of the highest ranks that fit in limit and maxListedNameBytes.
type lockSelection struct {
	limit, matchCount, nameBytes int
	locks                        lockHeap
	// omittedRank is the highest rank that has been omitted. No lower one is kept, even if its name would fit.
	omittedRank uint64
}

// CountLock implements requester.LockCollector.
func (s *lockSelection) CountLock(isWaiting bool, age time.Duration) bool {
	s.matchCount++
	return computeRank(isWaiting, age) > s.omittedRank
}

// AddLock implements requester.LockCollector.
func (s *lockSelection) AddLock(lock *wire.ListedLock) {
	heap.Push(&s.locks, lock)
	s.nameBytes += len(lock.Name) + len(lock.Labels)
	for len(s.locks) > s.limit || s.nameBytes > maxListedNameBytes {
		s.omittedRank = getRank(s.locks[0])
		s.nameBytes -= len(s.locks[0].Name) + len(s.locks[0].Labels)
		heap.Pop(&s.locks)
	}
}

// sortLocks returns the locks with the highest rank first. No lock may be added after it.
func (s *lockSelection) sortLocks() []*wire.ListedLock {
	slices.SortFunc(s.locks, func(first, second *wire.ListedLock) int {
		return cmp.Or(cmp.Compare(getRank(second), getRank(first)), cmp.Compare(first.Node, second.Node),
			bytes.Compare(first.Name, second.Name), cmp.Compare(first.Kind, second.Kind))
	})
	return s.locks
}
