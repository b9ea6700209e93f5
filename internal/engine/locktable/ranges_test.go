package locktable

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

var rangeFile = resource.File{Index: resource.RangeIndexBit}

type testRange struct {
	start, last uint64
	owner       uint32
	mode        resource.Mode
	id          uint32
}

// rangeTable is a Table with the range locks of one resource, and its Listener.
type rangeTable struct {
	t          *testing.T
	cells      *arena.Arena
	table      *Table
	group      arena.Cell
	lastID     uint32
	lastTicket uint64
	// A step has the work budget stepWork and may send stepCredit messages. maxStepWork is the most that one has taken.
	stepWork, stepCredit, credit int
	stepStart, maxStepWork       int

	deferred      []arena.Cell
	grantedIDs    []uint32
	isGranted     map[uint32]bool
	notifiedModes map[uint32][]resource.Mode
	checkGrant    func(id uint32)
}

func newRangeTable(t *testing.T) *rangeTable {
	t.Helper()
	r := &rangeTable{
		t: t, group: 1, stepWork: defaultSearchWork, stepCredit: math.MaxInt,
		isGranted: map[uint32]bool{}, notifiedModes: map[uint32][]resource.Mode{}, checkGrant: func(uint32) {},
	}
	var err error
	if r.cells, err = arena.New(1<<20, 1<<20); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.cells.Close)
	if r.table, err = New(r.cells, r); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.table.Close)
	return r
}

func (*rangeTable) IsSuspended(arena.Cell) bool    { return false }
func (r *rangeTable) AllocateTicket() uint64       { r.lastTicket++; return r.lastTicket }
func (r *rangeTable) HasCredit(view.MemberID) bool { r.credit--; return r.credit >= 0 }
func (*rangeTable) HandleTicket(*Lock, uint64)     {}

func (r *rangeTable) DeferQueue(queue arena.Cell, _ view.MemberID) {
	r.deferred = append(r.deferred, queue)
}

func (r *rangeTable) HandleGrant(lock *Lock) {
	if !r.isGranted[lock.ID] { // a new master repeats grants
		r.grantedIDs, r.isGranted[lock.ID] = append(r.grantedIDs, lock.ID), true
		r.checkGrant(lock.ID)
	}
}

func (r *rangeTable) HandleBlocking(lock *Lock, mode resource.Mode, _ bool) {
	if slices.Contains(r.notifiedModes[lock.ID], mode) {
		r.t.Fatalf("lock %d is notified of %v twice", lock.ID, mode)
	}
	r.notifiedModes[lock.ID] = append(r.notifiedModes[lock.ID], mode)
}

func (r *rangeTable) startStep() {
	r.maxStepWork = max(r.maxStepWork, r.cells.CountWork()-r.stepStart)
	r.stepStart, r.credit = r.cells.CountWork(), r.stepCredit
	r.cells.SetWorkBudget(r.stepWork)
}

func (r *rangeTable) resumeQueues(maxStepCount int) {
	for ; maxStepCount > 0 && len(r.deferred) > 0; maxStepCount-- {
		queue := r.deferred[0]
		r.deferred = r.deferred[1:]
		if r.startStep(); r.table.FindQueueGroup(queue) != 0 {
			r.table.ResumeQueue(queue)
		}
	}
}

// newRequest assigns the lock's ID.
func (r *rangeTable) newRequest(lock *testRange) *Request {
	r.lastID++
	lock.id = r.lastID
	return &Request{
		Address: Address{Group: r.group, File: rangeFile}, Mode: lock.mode, MayCreate: true,
		Holder: Holder{lock.getMember(), lock.id, peer.OptionNotify, lock.getRange()},
	}
}

func (r *rangeTable) decideRequest(request *Request) (arena.Cell, Outcome) {
	for {
		r.startStep()
		if cell, outcome := r.table.Acquire(request); outcome != Undecided {
			return cell, outcome
		}
	}
}

func (r *rangeTable) requestLocks(locks []testRange) {
	for index := range locks {
		cell, outcome := r.decideRequest(r.newRequest(&locks[index]))
		if outcome == Granted {
			r.grantedIDs = append(r.grantedIDs, r.lastID)
		}
		r.table.Announce(cell)
		r.resumeQueues(math.MaxInt)
	}
}

func (r *rangeTable) findCell(lock *testRange) arena.Cell {
	return r.table.FindLock(r.group, lock.getMember(), lock.id)
}

// visitBlockers makes one step of a search, and reports whether that was the last.
func (r *rangeTable) visitBlockers(cursor *RangeCursor, waiter *testRange, visit func(id uint32)) bool {
	r.startStep()
	cell := r.findCell(waiter)
	_, isDone := r.table.VisitRangeBlockers(cursor, cell, r.table.DescribeLock(cell).Ticket, func(lock *Lock) view.MemberID {
		if !r.HasCredit(lock.Owner) {
			return lock.Owner
		}
		visit(lock.ID)
		return 0
	})
	return isDone
}

func (r *rangeTable) listBlockerIDs(waiter *testRange) (ids []uint32) {
	for cursor := new(RangeCursor); !r.visitBlockers(cursor, waiter, func(id uint32) { ids = append(ids, id) }); {
		continue
	}
	return slices.Sorted(slices.Values(ids))
}

func (r *rangeTable) discardLocks() {
	for cursor := r.table.NewGroupCursor(r.group, 0); r.table.Discard(&cursor); {
		continue
	}
	if r.cells.Len() != 0 || len(r.table.pausedSearches) != 0 {
		r.t.Fatalf("%d cells and %d searches remain without a lock", r.cells.Len(), len(r.table.pausedSearches))
	}
}

// serveLocks requests all locks, and then releases each in the order of the grants.
func (r *rangeTable) serveLocks(locks []testRange) {
	r.requestLocks(locks)
	for index := range locks {
		if index == len(r.grantedIDs) {
			r.t.Fatalf("%d of %d locks are granted", index, len(locks))
		}
		r.startStep()
		r.table.Release(r.findCell(&locks[r.grantedIDs[index]-1]))
		r.resumeQueues(math.MaxInt)
	}
}

// A rangeLoad has phases, each of which returns its lock for an index below count.
type rangeLoad []func(index, count uint64) testRange

func newTestRange(start, last, owner uint64, mode resource.Mode) testRange {
	return testRange{start: start, last: last, owner: uint32(1 + owner), mode: mode}
}

func lockFirstByte(index, _ uint64) testRange { return newTestRange(0, 0, index, resource.EX) }
func lockOwnByte(index, _ uint64) testRange {
	return newTestRange(1+index, 1+index, index, resource.EX)
}

func lockOthersByte(index, count uint64) testRange {
	return newTestRange(1+index, 1+index, count+index, resource.EX)
}

func lockFile(index, count uint64) testRange {
	return newTestRange(0, math.MaxUint64, 2*count+index, resource.EX)
}

func shareFile(index, count uint64) testRange {
	return newTestRange(0, math.MaxUint64, 3*count+index, resource.PR)
}

var rangeLoads = map[string]rangeLoad{
	"one queue":                         {lockFirstByte},
	"a queue for each byte":             {lockOwnByte, lockOthersByte},
	"files behind bytes":                {lockOwnByte, lockFile},
	"bytes behind files":                {lockFile, lockOwnByte},
	"writers behind readers":            {shareFile, lockFile},
	"queue of owners that block others": {lockOwnByte, lockOthersByte, lockFirstByte},
	"queue of readers and writers": {func(index, _ uint64) testRange {
		return newTestRange(0, 0, index, rangeModes[index%2])
	}},
	"queue of files and bytes": {func(index, _ uint64) testRange {
		return newTestRange(index%3, [...]uint64{math.MaxUint64, 1, 2}[index%3], index, resource.EX)
	}},
	"queue of few owners": {func(index, _ uint64) testRange { return newTestRange(0, 0, index%8, resource.EX) }},
	"queues of three owners": {func(index, _ uint64) testRange {
		return newTestRange(index/3, index/3, index%3, resource.EX)
	}},
	"queue of owners that block a writer of the file": {lockOwnByte, func(index, count uint64) testRange {
		if index == 0 {
			return lockFile(index, count)
		}
		return lockFirstByte(index, count)
	}},
	"chain of overlaps": {func(index, _ uint64) testRange { return newTestRange(index, index+1, index, resource.EX) }},
	"random overlaps": {func(index, count uint64) testRange {
		random := rand.New(rand.NewPCG(index, count))
		return newTestRange(random.Uint64N(count), count+random.Uint64N(count), index, rangeModes[random.IntN(2)])
	}},
	"overlaps of one owner": {func(index, count uint64) testRange {
		return newTestRange(index, count+index, 0, resource.EX)
	}},
}

func (l rangeLoad) listLocks(count uint64) (locks []testRange) {
	for _, phase := range l {
		for index := range count {
			locks = append(locks, phase(index, count))
		}
	}
	return locks
}

const maxRangeStepWork = 4 * defaultSearchWork

func TestRangeWorkGrowsWithTheQueue(t *testing.T) {
	const count, maxWorkRatio = 1000, 15
	for name, load := range rangeLoads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			small, large := newRangeTable(t), newRangeTable(t)
			small.serveLocks(load.listLocks(count))
			large.serveLocks(load.listLocks(10 * count))
			ratio := float64(large.cells.CountWork()) / float64(small.cells.CountWork())
			t.Logf("work for each lock %d, ratio %.1f, longest step %d",
				large.cells.CountWork()/int(large.lastID), ratio, large.maxStepWork)
			if ratio > maxWorkRatio || large.maxStepWork > maxRangeStepWork {
				t.Errorf("expected a ratio of at most %d, and steps of at most %d", maxWorkRatio, maxRangeStepWork)
			}
		})
	}
}

func TestRangeBlockersAreFoundInBoundedSteps(t *testing.T) {
	const count, maxWorkPerLock = 3000, 1000
	for name, load := range rangeLoads {
		t.Run(name, func(t *testing.T) {
			r, locks := newRangeTable(t), append(load.listLocks(count), lockFile(count, 2*count))
			r.requestLocks(locks)
			for _, waiter := range locks[len(locks)-2:] {
				previousWork := r.cells.CountWork()
				isWaiting := r.table.GetLock(r.findCell(&waiter)).IsWaiting()
				blockerCount := len(r.listBlockerIDs(&waiter))
				work := r.cells.CountWork() - previousWork
				if isWaiting != (blockerCount > 0) || work > maxWorkPerLock*len(locks) || r.maxStepWork > maxRangeStepWork {
					t.Errorf("%+v has %d blockers, found with work %d in steps of %d", waiter, blockerCount, work, r.maxStepWork)
				}
			}
		})
	}
}
