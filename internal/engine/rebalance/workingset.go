package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// This file passes a node's working set to the node that continues its work, so that the groups move in one batch.

const (
	// A node succeeds another after handoverVisitCount consecutive visits to that one's working set.
	handoverVisitCount = 4
	// maxWorkingSetLength bounds the groups that a master lists for all working sets together.
	maxWorkingSetLength = 8192
	successionSlotCount = 128
)

// succession counts the consecutive visits of successor to the working set of user.
type succession struct {
	user, successor view.MemberID
	visitCount      int
	// usedUntil is the latest time at which user is known to have worked on the visited groups.
	usedUntil time.Duration
}

// workingSetEntry lists a copy that has joined the working set of user. Its cell may have been freed since.
type workingSetEntry struct {
	cell arena.Cell
	user view.MemberID
}

type workingSets struct {
	// entries is a ring, whose oldest entry is at nextIndex.
	entries     [maxWorkingSetLength]workingSetEntry
	nextIndex   int
	successions [successionSlotCount]succession
	// handover has yet to test the first untestedCount entries.
	handover      succession
	untestedCount int
}

func (w *workingSets) addGroup(cell arena.Cell, user view.MemberID) {
	w.entries[w.nextIndex] = workingSetEntry{cell, user}
	w.nextIndex = (w.nextIndex + 1) % maxWorkingSetLength
}

// countVisit counts a visit of visitor to a group of the working set of user, who last used it at usedAt.
func (w *workingSets) countVisit(user, visitor view.MemberID, usedAt time.Duration) {
	current := &w.successions[user%successionSlotCount]
	if current.user != user || current.successor != visitor {
		*current = succession{user: user, successor: visitor}
	}
	current.usedUntil = max(current.usedUntil, usedAt)
	if current.visitCount++; visitor != user && current.visitCount >= handoverVisitCount && w.untestedCount == 0 {
		w.handover, w.untestedCount, current.visitCount = *current, maxWorkingSetLength, 0
	}
}

func (r *Rebalancer) canContinueHandover() bool {
	return r.workingSets.untestedCount > 0 && r.hasMigrationCapacity()
}

// continueHandover starts a run of the successor on each group that its user has left, while the work budget lasts.
func (r *Rebalancer) continueHandover() {
	sets, handover := &r.workingSets, &r.workingSets.handover
	for ; sets.untestedCount > 0; sets.untestedCount-- {
		entry := &sets.entries[sets.untestedCount-1]
		if entry.user != handover.user || !r.Cells.HasTag(entry.cell, store.TagCopy) {
			continue
		}
		if !r.hasMigrationCapacity() || !r.Cells.HasWorkBudget() {
			return
		}
		groupCopy := r.master.GetCopy(entry.cell)
		usage, idleTime := &groupCopy.Usage, r.GetElapsed(groupCopy.UsedAt)
		if groupCopy.State == master.Active && usage.GetUser() == handover.user && usage.IsInWorkingSet(idleTime) &&
			r.Now-idleTime <= handover.usedUntil {
			entry.user = handover.successor
			usage.Age(r.Now)
			usage.RecordHandover(r.forecast, entry.user, entry.user != r.Self, idleTime)
			r.considerAffinity(entry.cell, groupCopy)
		}
	}
}
