package directory

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// An entry keeps the IDs of removed members until their slots are needed, and its backup may lack them. A sweep is a
// scan that deletes them, long before membership assigns them again.

type sweepState struct {
	isRunning bool
	// lastView has the servers at the start of the last sweep, and previousView those of the sweep before.
	lastView, previousView view.View
}

// StartSweep has the entries cleared of removed members.
func (d *Directory) StartSweep() {
	d.sweep = sweepState{isRunning: true, lastView: view.View{Members: d.View.Members}, previousView: d.sweep.lastView}
	d.requireScan()
	d.results.take(func(held *result) bool { return !d.IsAlive(held.receiver) })
}

// sweepEntry leaves a dead master to the next sweep, since its rebuild can use the claim only while the entry names it.
func (d *Directory) sweepEntry(entry *entryRecord) {
	isDead := func(id view.MemberID) bool { return !d.IsAlive(id) }
	for slot := range d.eachSlot(entry) {
		if isDead(*slot) {
			*slot = 0
		}
	}
	if users := d.getSortedUsers(entry); users != nil {
		d.Cells.AddWork(len(users) / maxLinkedUserCount)
		d.setSortedUsers(entry, slices.DeleteFunc(users, isDead))
	}
	if isDead(entry.master) && d.sweep.previousView.FindMember(entry.master) == nil {
		entry.master = 0
	}
}

// HasRecordOf reports whether an entry names a member as its master or as a user. It visits every record.
func (d *Directory) HasRecordOf(id view.MemberID) bool {
	for cell, tag := range d.Cells.All() {
		if tag != store.TagEntry {
			continue
		}
		entry := arena.Get[entryRecord](d.Cells, cell, tag)
		for slot := range d.eachSlot(entry) {
			if *slot == id {
				return true
			}
		}
		if entry.master == id || slices.Contains(d.getSortedUsers(entry), id) {
			return true
		}
	}
	return false
}
