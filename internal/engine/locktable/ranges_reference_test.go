package locktable

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

var rangeSeedCount = flag.Uint64("range-seeds", 100, "the number of seeds of each comparison of ranges with the reference")

func (l *testRange) conflictsWith(other *testRange) bool {
	return l.start <= other.last && other.start <= l.last && l.mode.ConflictsWith(other.mode) &&
		(l.owner == 0 || l.owner != other.owner)
}

// referenceRanges states the rules of range locks without any index.
type referenceRanges struct {
	holders, queue []*testRange
	grantedIDs     []uint32
}

// listAwaited returns the waiters among the first position ones behind which request waits.
func (r *referenceRanges) listAwaited(request *testRange, position int) (awaited []*testRange) {
	blockers := slices.DeleteFunc(slices.Clone(r.holders), func(holder *testRange) bool {
		return holder.owner == 0 || holder.owner != request.owner
	})
	for _, waiter := range r.queue[:position] {
		if slices.ContainsFunc(blockers, waiter.conflictsWith) {
			blockers = append(blockers, waiter)
		} else if request.conflictsWith(waiter) {
			awaited = append(awaited, waiter)
		}
	}
	return awaited
}

func (r *referenceRanges) canGrant(request *testRange, position int) bool {
	return !slices.ContainsFunc(r.holders, request.conflictsWith) && len(r.listAwaited(request, position)) == 0
}

// grantWaiters makes passes over the queue until one grants nothing.
func (r *referenceRanges) grantWaiters() {
	for previousLength := -1; previousLength != len(r.queue); {
		previousLength = len(r.queue)
		for index := 0; index < len(r.queue); index++ {
			if waiter := r.queue[index]; r.canGrant(waiter, index) {
				r.holders, r.grantedIDs = append(r.holders, waiter), append(r.grantedIDs, waiter.id)
				r.queue = slices.Delete(r.queue, index, index+1)
				index--
			}
		}
	}
}

func (r *referenceRanges) listBlockerIDs(waiter *testRange) (ids []uint32) {
	reached := []*testRange{waiter}
	for index, earlier := range slices.Backward(r.queue) {
		if slices.Contains(reached, earlier) {
			reached = append(reached, r.listAwaited(earlier, index)...)
		}
	}
	for _, holder := range r.holders {
		if slices.ContainsFunc(reached, holder.conflictsWith) {
			ids = append(ids, holder.id)
		}
	}
	return slices.Sorted(slices.Values(ids))
}

// rangeComparison applies each operation to a Table and to the reference.
type rangeComparison struct {
	*rangeTable
	reference  referenceRanges
	random     *rand.Rand
	byteCount  uint64
	ownerCount uint32
}

func (c *rangeComparison) drawRange() *testRange {
	start := c.random.Uint64N(c.byteCount)
	lasts := [...]uint64{start, start, start, start + 1, start + 1, start + 3, math.MaxUint64}
	return &testRange{
		start: start, last: lasts[c.random.IntN(len(lasts))], owner: c.random.Uint32N(c.ownerCount),
		mode: rangeModes[c.random.IntN(len(rangeModes))],
	}
}

func (c *rangeComparison) compareRequest() {
	lock, position := c.drawRange(), len(c.reference.queue)
	request := c.newRequest(lock)
	request.IsTry = c.random.IntN(5) == 0
	if request.IgnoresWaiters = request.IsTry && c.random.IntN(2) == 0; request.IgnoresWaiters {
		position = 0
	}
	isGrantable := c.reference.canGrant(lock, position)
	cell, outcome := c.decideRequest(request)
	switch {
	case outcome == Granted && isGrantable:
		c.reference.holders = append(c.reference.holders, lock)
	case outcome == Queued && !request.IsTry: // a grantable request is queued if its search pauses
		c.reference.queue = append(c.reference.queue, lock)
	case outcome != WouldBlock || isGrantable || !request.IsTry:
		c.t.Fatalf("request %+v has outcome %d, but isGrantable is %t", *lock, outcome, isGrantable)
	}
	if cell != 0 {
		c.table.Announce(cell)
	}
}

func (c *rangeComparison) applyRandomOperation(lockCount int) {
	locks := slices.Concat(c.reference.holders, c.reference.queue)
	if c.random.IntN(2*lockCount) >= len(locks) {
		c.compareRequest()
		return
	}
	switch lock, choice := locks[c.random.IntN(len(locks))], c.random.IntN(40); {
	case choice == 0:
		c.migrate()
	case choice < 8 && slices.Contains(c.reference.holders, lock):
		lock.mode = resource.PR
		delete(c.notifiedModes, lock.id)
		c.table.Downgrade(c.findCell(lock), lock.mode)
	default:
		isReleased := func(other *testRange) bool { return other == lock }
		c.reference.holders = slices.DeleteFunc(c.reference.holders, isReleased)
		c.reference.queue = slices.DeleteFunc(c.reference.queue, isReleased)
		c.table.Release(c.findCell(lock))
	}
}

// migrate moves the locks, in random order, to another group.
func (c *rangeComparison) migrate() {
	var entries []peer.Entry
	for cursor := c.table.NewGroupCursor(c.group, 0); ; {
		var entry peer.Entry
		if _, isFound := c.table.Export(&cursor, &entry); !isFound {
			break
		}
		entry.File = rangeFile
		entries = append(entries, entry)
	}
	c.discardLocks()
	c.group++
	for _, index := range c.random.Perm(len(entries)) {
		_, queue := c.table.Import(c.group, &entries[index])
		c.deferred = append(c.deferred, queue)
	}
	for _, waiter := range c.reference.queue {
		c.table.MoveWaiterToEnd(c.group, c.table.DescribeLock(c.findCell(waiter)).Ticket, c.findCell(waiter))
	}
	clear(c.notifiedModes)
}

// checkSettledState checks a table whose queue has no more work.
func (c *rangeComparison) checkSettledState() {
	if c.reference.grantWaiters(); !slices.Equal(c.grantedIDs, c.reference.grantedIDs) {
		c.t.Fatalf("the queue has granted %v, expected %v", c.grantedIDs, c.reference.grantedIDs)
	}
	c.grantedIDs, c.reference.grantedIDs = nil, nil
	for _, waiter := range c.reference.queue {
		for _, holder := range c.reference.holders {
			if holder.conflictsWith(waiter) && !slices.Contains(c.notifiedModes[holder.id], waiter.mode) {
				c.t.Fatalf("holder %+v blocks waiter %+v without a notification", *holder, *waiter)
			}
		}
	}
	if queue := c.reference.queue; len(queue) > 0 {
		waiter := queue[c.random.IntN(len(queue))]
		if actual, expected := c.listBlockerIDs(waiter), c.reference.listBlockerIDs(waiter); !slices.Equal(actual, expected) {
			c.t.Fatalf("the blockers of %+v are %v, expected %v", *waiter, actual, expected)
		}
	}
	c.checkConflictList(c.drawRange(), 1+c.random.IntN(8))
}

func (c *rangeComparison) checkConflictList(query *testRange, limit int) {
	var actualStarts, expectedStarts []uint64
	for _, locks := range [...][]*testRange{c.reference.holders, c.reference.queue} {
		firstIndex := len(expectedStarts)
		for _, lock := range locks {
			if query.conflictsWith(lock) {
				expectedStarts = append(expectedStarts, lock.start)
			}
		}
		slices.Sort(expectedStarts[firstIndex:])
	}
	for _, cell := range c.table.ListConflictingRanges(c.newRequest(query), limit) {
		actualStarts = append(actualStarts, c.table.DescribeLock(cell).Range.Start)
	}
	if !slices.Equal(actualStarts, expectedStarts[:min(limit, len(expectedStarts))]) {
		c.t.Fatalf("the conflicts of %+v start at %v, expected the first %d of %v", *query, actualStarts, limit, expectedStarts)
	}
}

// runRangeComparisons calls run for each seed, with random sizes of searches, steps and credit.
func runRangeComparisons(t *testing.T, run func(c *rangeComparison, lockCount int)) {
	for seed := range *rangeSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := &rangeComparison{
				rangeTable: newRangeTable(t), random: random, byteCount: 2 << random.IntN(5), ownerCount: 2 << random.IntN(5),
			}
			c.table.searchWork, c.stepWork, c.stepCredit = 1<<random.IntN(13), 1<<random.IntN(13), 1<<random.IntN(4)
			run(c, 4<<random.IntN(5))
			c.discardLocks()
		})
	}
}

func TestRangesMatchReference(t *testing.T) {
	t.Parallel()
	runRangeComparisons(t, func(c *rangeComparison, lockCount int) {
		for range 300 {
			c.startStep()
			c.applyRandomOperation(lockCount)
			c.resumeQueues(math.MaxInt)
			c.checkSettledState()
		}
	})
}

// The order of grants here depends on the steps, so each grant is checked by itself.
func TestRangesChangeWhileSearchesArePaused(t *testing.T) {
	t.Parallel()
	runRangeComparisons(t, func(c *rangeComparison, lockCount int) {
		r := &c.reference
		c.checkGrant = func(id uint32) {
			index := slices.IndexFunc(r.queue, func(waiter *testRange) bool { return waiter.id == id })
			if !r.canGrant(r.queue[index], index) {
				c.t.Fatalf("waiter %+v is granted, but must wait", *r.queue[index])
			}
			r.holders, r.grantedIDs = append(r.holders, r.queue[index]), append(r.grantedIDs, id)
			r.queue = slices.Delete(r.queue, index, index+1)
		}
		var probe pausedProbe
		for range 300 {
			c.startStep()
			c.applyRandomOperation(lockCount)
			c.resumeQueues(c.random.IntN(20))
			probe.advance(c)
			if c.random.IntN(20) == 0 {
				c.table.CloseRangeCursor(&probe.cursor)
				c.resumeQueues(math.MaxInt)
				c.checkSettledState()
			}
		}
	})
}

// pausedProbe is a search for blockers that continues between operations.
type pausedProbe struct {
	cursor RangeCursor
	waiter *testRange
}

func (p *pausedProbe) advance(c *rangeComparison) {
	queue := c.reference.queue
	for count := c.random.IntN(20); count > 0 && len(queue) > 0; count-- {
		if !slices.Contains(queue, p.waiter) {
			c.table.CloseRangeCursor(&p.cursor)
			p.waiter = queue[c.random.IntN(len(queue))]
		}
		if c.visitBlockers(&p.cursor, p.waiter, func(id uint32) {
			if !slices.Contains(c.reference.listBlockerIDs(p.waiter), id) {
				c.t.Fatalf("lock %d is reported, but does not block %+v", id, *p.waiter)
			}
		}) {
			p.waiter = nil
		}
	}
}

// getMember spreads the owners so that some differ only in their member, and some only in their session.
func (l *testRange) getMember() view.MemberID { return view.MemberID(1 + l.owner%2) }

func (l *testRange) getRange() *resource.Range {
	return &resource.Range{Start: l.start, Last: l.last, Owner: (l.owner + 3) / 4, Session: uint16(l.owner / 2 % 2)}
}
