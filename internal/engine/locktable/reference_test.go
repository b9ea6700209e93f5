package locktable

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

type referenceLock struct {
	id              uint32
	mode, requested resource.Mode
}

// referenceResource states the grant rules without any of the Table's shortcuts.
type referenceResource struct {
	locks, queue []*referenceLock
}

func (r *referenceResource) conflictsWithHolder(lock *referenceLock, mode resource.Mode) bool {
	return slices.ContainsFunc(r.locks, func(other *referenceLock) bool { return other != lock && other.mode.ConflictsWith(mode) })
}

func findConflict(waiters []*referenceLock, mode resource.Mode) bool {
	return slices.ContainsFunc(waiters, func(waiter *referenceLock) bool { return waiter.requested.ConflictsWith(mode) })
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
		lock.mode = mode
		return Granted
	case !mayWait:
		return CannotWait
	case findConflict(blocked, mode):
		return Deadlock
	}
	lock.requested, r.queue = mode, append(r.queue, lock)
	return Queued
}

func (r *referenceResource) dequeue(lock *referenceLock) {
	lock.requested = resource.NoMode
	r.queue = slices.DeleteFunc(r.queue, func(waiter *referenceLock) bool { return waiter == lock })
}

func (r *referenceResource) grantWaiters() {
	for index := 0; index < len(r.queue); index++ {
		if waiter := r.queue[index]; !r.conflictsWithHolder(waiter, waiter.requested) && !findConflict(r.queue[:index], waiter.requested) {
			waiter.mode = waiter.requested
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
}

func (c *comparison) AllocateTicket() uint64 { c.lastTicket++; return c.lastTicket }
func (c *comparison) HandleGrant(cell arena.Cell) {
	delete(c.ticketed, c.table.GetLock(cell).ID)
}

func (c *comparison) HandleTicket(cell arena.Cell, _ uint64) {
	c.ticketed[c.table.GetLock(cell).ID] = true
}

func (c *comparison) HandleBlocking(cell arena.Cell, _ resource.Mode) {
	c.notified[c.table.GetLock(cell).ID] = true
}

func getOwner(lock *referenceLock) view.MemberID { return view.MemberID(1 + lock.id%3) }

func (c *comparison) findCell(lock *referenceLock) arena.Cell {
	return c.table.FindLock(c.group, getOwner(lock), lock.id)
}

func (c *comparison) sendAcquire(lock *referenceLock, mode resource.Mode, mayWait bool) Outcome {
	cell, outcome := c.table.Acquire(&Request{
		Address: Address{Group: c.group}, Holder: Holder{getOwner(lock), lock.id, OptionNotify}, Mode: mode, MayCreate: true, MayWait: mayWait,
	})
	if cell != 0 {
		c.table.Announce(cell)
	}
	return outcome
}

func (c *comparison) compareAcquire(t *rapid.T, lock *referenceLock) Outcome {
	mode, mayWait := lock.mode.Join(drawMode(t)), rapid.IntRange(0, 4).Draw(t, "mayWait") < 4
	actual := c.sendAcquire(lock, mode, mayWait)
	if expected := c.acquire(lock, mode, mayWait); actual != expected {
		t.Fatalf("request of lock %d for %v has outcome %d, expected %d", lock.id, mode, actual, expected)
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
	if lock := (&referenceLock{id: c.lastID, requested: resource.NoMode}); c.compareAcquire(t, lock) != CannotWait {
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
	var entries []Entry
	c.table.Export(c.group, 1, func(entry *Entry) { entries = append(entries, *entry) })
	c.table.Filter(c.group, 1, func(*Lock) bool { return false })
	if c.group++; c.cells.Len() != 0 || c.table.CountResources() != 0 {
		t.Fatalf("%d cells and %d resources remain without a lock", c.cells.Len(), c.table.CountResources())
	}
	for _, entry := range rapid.Permutation(entries).Draw(t, "entries") {
		c.table.Import(c.group, &entry)
	}
	clear(c.notified)
	c.table.Resume(c.group, 1)
	for _, waiter := range c.queue {
		c.sendAcquire(waiter, waiter.requested, true)
	}
}

// Acknowledge confirms everything, after which each waiter must have its ticket.
func (c *comparison) Acknowledge(t *rapid.T) {
	for range len(c.queue) + 1 {
		for _, lock := range c.locks {
			c.table.Acknowledge(c.findCell(lock))
		}
	}
	for _, waiter := range c.queue {
		if !c.ticketed[waiter.id] {
			t.Fatalf("waiter %d has no ticket", waiter.id)
		}
	}
}

func (c *comparison) Check(t *rapid.T) {
	c.grantWaiters()
	var actual, expected []string
	c.table.Export(c.group, 1, func(entry *Entry) { actual = append(actual, fmt.Sprint(entry.ID, entry.Mode, entry.RequestedMode)) })
	for _, lock := range c.locks {
		expected = append(expected, fmt.Sprint(lock.id, lock.mode, lock.requested))
		blocked, _ := c.splitQueue(lock)
		if len(blocked) > 0 && blocked[0] == c.queue[0] && blocked[0] != lock && !c.notified[lock.id] {
			t.Fatalf("lock %d blocks the first waiter without a notification", lock.id)
		}
		for _, waiter := range c.queue {
			isBlocker := false
			c.table.FindBlockers(c.findCell(waiter), func(blocker *Lock) { isBlocker = isBlocker || blocker.ID == lock.id })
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
		if c.cells, err = arena.New(10_000); err != nil {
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
