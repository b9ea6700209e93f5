package locktable

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type referenceLock struct {
	id              uint32
	mode, requested resource.Mode
	// wasMigrated is set if an earlier master may have sent the waiter's ticket.
	wasMigrated bool
}

// referenceResource states the grant rules without any of the Table's shortcuts.
type referenceResource struct {
	locks, queue []*referenceLock
}

func (r *referenceResource) conflictsWithHolder(lock *referenceLock, mode resource.Mode) bool {
	return slices.ContainsFunc(r.locks, func(other *referenceLock) bool { return other != lock && other.mode.ConflictsWith(mode) })
}

// getQueuedMode returns the mode that later waiters must not conflict with.
func (l *referenceLock) getQueuedMode() resource.Mode { return l.mode.Join(l.requested) }

func findConflict(waiters []*referenceLock, mode resource.Mode) bool {
	return slices.ContainsFunc(waiters, func(waiter *referenceLock) bool { return waiter.getQueuedMode().ConflictsWith(mode) })
}

// splitQueue separates the waiters that holder blocks, directly or through the queue, from the others.
func (r *referenceResource) splitQueue(holder *referenceLock) (blocked, unblocked []*referenceLock) {
	for _, waiter := range r.queue {
		if waiter.requested.ConflictsWith(holder.mode) || findConflict(blocked, waiter.requested) {
			blocked = append(blocked, waiter)
		} else {
			unblocked = append(unblocked, waiter)
		}
	}
	return blocked, unblocked
}

func (r *referenceResource) acquire(lock *referenceLock, mode resource.Mode, mayWait bool) Outcome {
	switch blocked, unblocked := r.splitQueue(lock); {
	case lock.mode.Covers(mode) || !r.conflictsWithHolder(lock, mode) && !findConflict(unblocked, mode):
		lock.mode = lock.mode.Join(mode)
		return Granted
	case !mayWait:
		return WouldBlock
	case findConflict(blocked, mode):
		return Deadlock
	}
	lock.requested, lock.wasMigrated, r.queue = mode, false, append(r.queue, lock)
	return Queued
}

// joinBatch moves the last waiter to the end of the previous batch of its mode, if no ticket from there on may be known.
func (r *referenceResource) joinBatch(ticketed map[uint32]bool) {
	last := len(r.queue) - 1
	isMovable := func(waiter *referenceLock) bool {
		return !ticketed[waiter.id] && !waiter.wasMigrated && (waiter.getQueuedMode() == resource.CW || waiter.getQueuedMode() == resource.PR)
	}
	for index := last - 1; index >= 0 && isMovable(r.queue[index]) && isMovable(r.queue[last]); index-- {
		if r.queue[index].requested == r.queue[last].requested {
			r.queue[index+1], r.queue[last] = r.queue[last], r.queue[index+1]
			return
		}
	}
}

func (r *referenceResource) dequeue(lock *referenceLock) {
	lock.requested = resource.NoMode
	r.queue = slices.DeleteFunc(r.queue, func(waiter *referenceLock) bool { return waiter == lock })
}

func (r *referenceResource) grantWaiters() {
	for index := 0; index < len(r.queue); index++ {
		if waiter := r.queue[index]; !r.conflictsWithHolder(waiter, waiter.requested) && !findConflict(r.queue[:index], waiter.requested) {
			waiter.mode = waiter.getQueuedMode()
			r.dequeue(waiter)
			index = -1
		}
	}
}

// comparison applies each operation to a Table and to the reference.
type comparison struct {
	referenceResource
	cells              *arena.Arena
	table              *Table
	group              arena.Cell
	lastID             uint32
	lastTicket         uint64
	ticketed, notified map[uint32]bool
	// deferred holds the queues to resume, and credit the number of messages until the next is deferred.
	deferred []arena.Cell
	credit   int
}

func (*comparison) IsSuspended(arena.Cell) bool                          { return false }
func (c *comparison) AllocateTicket() uint64                             { c.lastTicket++; return c.lastTicket }
func (c *comparison) HandleGrant(lock *Lock)                             { delete(c.ticketed, lock.ID) }
func (c *comparison) HandleTicket(lock *Lock, _ uint64)                  { c.ticketed[lock.ID] = true }
func (c *comparison) HandleBlocking(lock *Lock, _ resource.Mode, _ bool) { c.notified[lock.ID] = true }
func (c *comparison) DeferQueue(queue arena.Cell, _ view.MemberID) {
	c.deferred = append(c.deferred, queue)
}

func (c *comparison) HasCredit(view.MemberID) bool {
	c.credit--
	return c.credit >= 0
}

// resumeQueues finishes the deferred work, in steps of random length.
func (c *comparison) resumeQueues(t *rapid.T) {
	for len(c.deferred) > 0 {
		c.credit = rapid.IntRange(1, 4).Draw(t, "credit")
		c.cells.SetWorkBudget(rapid.IntRange(0, 200).Draw(t, "budget"))
		queue := c.deferred[0]
		c.deferred = c.deferred[1:]
		if c.table.FindQueueGroup(queue) != 0 {
			c.table.ResumeQueue(queue)
		}
	}
}

func getOwner(lock *referenceLock) view.MemberID { return view.MemberID(1 + lock.id%3) }

func (c *comparison) findCell(lock *referenceLock) arena.Cell {
	return c.table.FindLock(c.group, getOwner(lock), lock.id)
}

func (c *comparison) sendAcquire(lock *referenceLock, mode resource.Mode, mayWait bool) Outcome {
	cell, outcome := c.table.Acquire(&Request{
		Address: Address{Group: c.group}, Holder: Holder{getOwner(lock), lock.id, peer.OptionNotify, nil},
		Mode: mode, MayCreate: true, MayConvert: true, IsTry: !mayWait,
	})
	if cell != 0 {
		c.table.Announce(cell)
	}
	return outcome
}

func (c *comparison) compareAcquire(t *rapid.T, lock *referenceLock) Outcome {
	mode, mayWait := drawMode(t), rapid.IntRange(0, 4).Draw(t, "mayWait") < 4
	actual := c.sendAcquire(lock, mode, mayWait)
	if expected := c.acquire(lock, mode, mayWait); actual != expected {
		t.Fatalf("request of lock %d for %v has outcome %d, expected %d", lock.id, mode, actual, expected)
	}
	if actual == Queued {
		c.joinBatch(c.ticketed)
	}
	return actual
}

func drawMode(t *rapid.T) resource.Mode {
	return resource.Mode(rapid.IntRange(0, int(resource.EX)).Draw(t, "mode"))
}

func (c *comparison) drawLock(t *rapid.T) *referenceLock {
	if len(c.locks) == 0 {
		t.Skip("no lock")
	}
	return c.locks[rapid.IntRange(0, len(c.locks)-1).Draw(t, "lock")]
}

func (c *comparison) Lock(t *rapid.T) {
	c.lastID++
	if lock := (&referenceLock{id: c.lastID, requested: resource.NoMode}); c.compareAcquire(t, lock) != WouldBlock {
		c.locks = append(c.locks, lock)
	}
}

func (c *comparison) Convert(t *rapid.T) {
	if lock := c.drawLock(t); lock.requested == resource.NoMode {
		c.compareAcquire(t, lock)
	}
}

func (c *comparison) Downgrade(t *rapid.T) {
	if lock, mode := c.drawLock(t), drawMode(t); lock.mode.Covers(mode) {
		delete(c.ticketed, lock.id)
		delete(c.notified, lock.id)
		c.table.Downgrade(c.findCell(lock), mode)
		c.dequeue(lock)
		lock.mode = mode
	}
}

func (c *comparison) Release(t *rapid.T) {
	lock := c.drawLock(t)
	c.table.Release(c.findCell(lock))
	c.dequeue(lock)
	c.locks = slices.DeleteFunc(c.locks, func(other *referenceLock) bool { return other == lock })
}

// Migrate moves the locks, in any order, to another group. The waiters then repeat their requests.
func (c *comparison) Migrate(t *rapid.T) {
	var entries []peer.Entry
	for cursor := c.table.NewGroupCursor(c.group, 1); ; {
		var entry peer.Entry
		if _, isFound := c.table.Export(&cursor, &entry); !isFound {
			break
		}
		entries = append(entries, entry)
	}
	for cursor := c.table.NewGroupCursor(c.group, 1); c.table.Discard(&cursor); {
		continue
	}
	if c.group++; c.cells.Len() != 0 || c.table.CountResources() != 0 {
		t.Fatalf("%d cells and %d resources remain without a lock", c.cells.Len(), c.table.CountResources())
	}
	for _, entry := range rapid.Permutation(entries).Draw(t, "entries") {
		_, queue := c.table.Import(c.group, &entry)
		c.deferred = append(c.deferred, queue)
	}
	for _, entry := range entries { // Export lists the waiters in order
		if entry.IsWaiting() {
			c.table.MoveWaiterToEnd(c.group, entry.Ticket, c.table.FindLock(c.group, entry.Owner, entry.LockID))
		}
	}
	clear(c.notified)
	c.resumeQueues(t)
	for _, waiter := range c.queue {
		waiter.wasMigrated = true
		c.sendAcquire(waiter, waiter.requested, true)
	}
}

// Acknowledge confirms everything, after which each waiter must have its ticket.
func (c *comparison) Acknowledge(t *rapid.T) {
	for range len(c.queue) + 1 {
		for _, lock := range c.locks {
			c.table.Acknowledge(c.findCell(lock))
			c.resumeQueues(t)
		}
	}
	for _, waiter := range c.queue {
		if !c.ticketed[waiter.id] {
			t.Fatalf("waiter %d has no ticket", waiter.id)
		}
	}
}

func (c *comparison) Check(t *rapid.T) {
	c.resumeQueues(t)
	c.grantWaiters()
	var actual, expected []string
	for cell := c.table.GetFirstLock(Address{Group: c.group}); cell != 0; cell = c.table.GetNextLock(cell) {
		entry := c.table.DescribeLock(cell)
		actual = append(actual, fmt.Sprint(entry.LockID, entry.Mode, entry.RequestedMode))
	}
	for _, lock := range c.locks {
		expected = append(expected, fmt.Sprint(lock.id, lock.mode, lock.requested))
		blocked, _ := c.splitQueue(lock)
		if len(blocked) > 0 && blocked[0] == c.queue[0] && blocked[0] != lock && !c.notified[lock.id] {
			t.Fatalf("lock %d blocks the first waiter without a notification", lock.id)
		}
		for _, waiter := range c.queue {
			blockers := c.table.FindBlockers(c.findCell(waiter), c.table.DescribeLock(c.findCell(waiter)).Ticket)
			isBlocker := blockers.First != 0 && lock.mode >= blockers.Weakest && lock != waiter
			if isBlocker != (waiter != lock && slices.Contains(blocked, waiter)) {
				t.Fatalf("FindBlockers of waiter %d reports %t for lock %d", waiter.id, isBlocker, lock.id)
			}
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("locks are %q, expected %q", actual, expected)
	}
}

func TestTableMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{group: 1, ticketed: map[uint32]bool{}, notified: map[uint32]bool{}}
		var err error
		if c.cells, err = arena.New(10_000, 10_000); err != nil {
			t.Fatal(err)
		}
		defer c.cells.Close()
		if c.table, err = New(c.cells, c); err != nil {
			t.Fatal(err)
		}
		defer c.table.Close()
		for range 4 { // each call takes about 30 actions
			t.Repeat(map[string]func(*rapid.T){
				"": c.Check, "lock": c.Lock, "lock again": c.Lock, "convert": c.Convert, "convert again": c.Convert,
				"downgrade": c.Downgrade, "release": c.Release, "migrate": c.Migrate, "acknowledge": c.Acknowledge,
			})
		}
	})
}
