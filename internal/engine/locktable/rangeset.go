package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file holds the rules of range locks, on a copy of one resource's locks.

// claim is a range lock that is held or requested.
type claim struct {
	resource.Range
	member view.MemberID
	mode   resource.Mode
	lock   arena.Cell // zero for a new request
}

func (c *claim) hasOwnerOf(other *claim) bool {
	return c.Owner == other.Owner && c.Owner != 0 && c.Session == other.Session && c.member == other.member
}

func (c *claim) conflictsWith(other *claim) bool {
	return c.Overlaps(&other.Range) && c.mode.ConflictsWith(other.mode) && !c.hasOwnerOf(other)
}

// rangeSet holds the range locks of one resource.
type rangeSet struct {
	holders []claim
	waiters []claim // in queue order
	// comparisonCount measures the work of the methods.
	comparisonCount int
}

func (s *rangeSet) conflictsWithAny(request *claim, others []claim) bool {
	for index := range others {
		s.comparisonCount++
		if request.conflictsWith(&others[index]) {
			return true
		}
	}
	return false
}

// findPassedWaiters reports for each of the first count waiters whether the owner of request blocks it, directly or
// behind other waiters. The request passes those, since waiting behind them would be a deadlock.
func (s *rangeSet) findPassedWaiters(request *claim, count int) []bool {
	var blockers []claim
	for index := range s.holders {
		if s.holders[index].hasOwnerOf(request) {
			blockers = append(blockers, s.holders[index])
		}
	}
	s.comparisonCount += len(s.holders)
	isPassed := make([]bool, count)
	for index := 0; index < count && len(blockers) > 0; index++ {
		if s.conflictsWithAny(&s.waiters[index], blockers) {
			isPassed[index], blockers = true, append(blockers, s.waiters[index])
		}
	}
	return isPassed
}

// queuedClaim is a request behind the first position waiters.
type queuedClaim struct {
	*claim
	position int
	isPassed []bool // computed on demand
}

// waitsBehind reports whether request must wait for the waiter at index, which is before it.
func (s *rangeSet) waitsBehind(request *queuedClaim, index int) bool {
	s.comparisonCount++
	if !request.conflictsWith(&s.waiters[index]) {
		return false
	}
	if request.isPassed == nil {
		request.isPassed = s.findPassedWaiters(request.claim, request.position)
	}
	return !request.isPassed[index]
}

// canGrant reports whether a request behind the first position waiters can be granted.
func (s *rangeSet) canGrant(request *claim, position int) bool {
	if s.conflictsWithAny(request, s.holders) {
		return false
	}
	queued := queuedClaim{claim: request, position: position}
	for index := range position {
		if s.waitsBehind(&queued, index) {
			return false
		}
	}
	return true
}

// maxSearchComparisons bounds listAwaited. Only a chain of hundreds of partly overlapping waiters reaches it.
const maxSearchComparisons = 1 << 17

// listAwaited returns the waiter at position, and the waiters for which it waits directly or through others.
func (s *rangeSet) listAwaited(position int) []claim {
	queued, awaited := []queuedClaim{{claim: &s.waiters[position], position: position}}, []claim{s.waiters[position]}
	for index := position - 1; index >= 0 && s.comparisonCount < maxSearchComparisons; index-- {
		for later := range queued {
			if s.waitsBehind(&queued[later], index) {
				queued = append(queued, queuedClaim{claim: &s.waiters[index], position: index})
				awaited = append(awaited, s.waiters[index])
				break
			}
		}
	}
	return awaited
}
