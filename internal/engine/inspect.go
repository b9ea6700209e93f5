package engine

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file lets a simulation see what no client can. Its functions visit every record.

// GroupCopy is a master copy of a group.
type GroupCopy struct {
	Key      string
	IsActive bool
	// Waiters is in no particular order.
	Waiters []Waiter
}

// Waiter is a queued lock at its master.
type Waiter struct {
	Owner  view.MemberID
	LockID uint32
	Kind   resource.Kind
	Ticket uint64
}

func (e *Engine) scanAll(visit func(arena.Cell, arena.Tag)) {
	for cursor := e.scanCells(0, visit); cursor != 0; {
		cursor = e.scanCells(cursor, visit)
	}
}

// ListGroupCopies returns the node's master copies.
func (e *Engine) ListGroupCopies() (copies []GroupCopy) {
	e.scanAll(func(cell arena.Cell, tag arena.Tag) {
		if tag != tagMaster {
			return
		}
		master := e.getMaster(cell)
		group := e.getGroup(master.group)
		result := GroupCopy{Key: string(e.loadKey(group)), IsActive: master.state == masterActive}
		e.table.Export(cell, e.getFileLimit(group), func(entry *locktable.Entry) {
			if entry.RequestedMode != resource.NoMode {
				result.Waiters = append(result.Waiters, Waiter{Owner: entry.Owner, LockID: entry.ID, Kind: entry.Kind, Ticket: entry.Ticket})
			}
		})
		copies = append(copies, result)
	})
	return copies
}

// FindRequestOfLock returns the unanswered request, not withdrawn, that has been sent for a lock of this node.
func (e *Engine) FindRequestOfLock(lockID uint32) (id SessionID, requestID uint32, found bool) {
	if !e.cells.HasTag(arena.Cell(lockID), tagLock) {
		return 0, 0, false
	}
	lock := e.getLock(arena.Cell(lockID))
	if !lock.has(lockHasRequest) || lock.has(lockUnsettled) || e.getRequest(lock.parent).flags&requestWasSent == 0 {
		return 0, 0, false
	}
	return e.getLockBinding(lock).session, e.getDetail(e.getRequest(lock.parent).detail).id, true
}

// CheckAccounting returns an error if a counter disagrees with the records.
func (e *Engine) CheckAccounting() (err error) {
	var masteredCells, requesterCells, reservedCells, entryCount, heldCount int
	e.scanAll(func(cell arena.Cell, tag arena.Tag) {
		switch tag {
		case tagGroup:
			group := e.getGroup(cell)
			if group.requester != 0 {
				requesterCells += countGroupCells(int(group.keyLength))
			}
			if e.findGatheredCopy(group) != 0 && !e.hasEntryInState(cell, entryOrphaned) && !e.hasEntryInState(cell, entryReady) {
				err = fmt.Errorf("group %q has a gathered copy, but is no orphan", e.loadKey(group))
			}
			if group.master != 0 {
				masteredCells += countGroupCells(int(group.keyLength)) + int(e.getMaster(group.master).cellCount)
			}
		case tagLock:
			requesterCells++
			if lock := e.getLock(cell); e.isKnownToClient(lock) && !lock.has(lockReleasing) {
				heldCount++
			}
		case tagBinding, tagOwner, tagRequest, tagRequestDetail:
			requesterCells++
		case tagValue:
			requesterCells += locktable.ValueCells
		case tagEntry:
			entryCount++
		}
	})
	for _, state := range e.transitions {
		reservedCells += state.reservedCells
	}
	actual := [...]int{masteredCells, requesterCells, reservedCells, entryCount, heldCount}
	counted := [...]int{e.memory.masteredCells, e.memory.requesterCells, e.memory.reservedCells, e.directory.countEntries(), int(e.counters.heldLocks)}
	if actual != counted {
		return fmt.Errorf("mastered, requester and reserved cells, entries and held locks are %v but counted as %v", actual, counted)
	}
	return err
}
