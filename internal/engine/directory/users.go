package directory

import (
	"iter"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A node becomes a user of a group when the directory passes its lookup to the master, and stays one until it says
// that it has forgotten the group. A rebuild asks only the users, so no other node can delay it.

func (d *Directory) getUsers(cell arena.Cell) *usersRecord {
	return arena.Get[usersRecord](d.Cells, cell, store.TagUsers)
}

// eachSlot yields the positions of an entry's users, with the free ones.
func (d *Directory) eachSlot(entry *entryRecord) iter.Seq[*view.MemberID] {
	return func(yield func(*view.MemberID) bool) {
		for slots, next := entry.users[:], entry.moreUsers; ; {
			for index := range slots {
				if !yield(&slots[index]) {
					return
				}
			}
			if next == 0 {
				return
			}
			record := d.getUsers(next)
			slots, next = record.users[:], record.next
		}
	}
}

// addUser reports false if the entry lists the user already.
func (d *Directory) addUser(entry *entryRecord, user view.MemberID) (isAdded bool) {
	if _, isListed := slices.BinarySearch(d.getSortedUsers(entry), user); isListed {
		return false
	}
	var free *view.MemberID
	slotCount := 0
	for slot := range d.eachSlot(entry) {
		if slotCount++; *slot == user {
			return false
		}
		if free == nil && !d.IsAlive(*slot) {
			free = slot
		}
	}
	switch {
	case free != nil:
		*free = user
	case slotCount >= maxLinkedUserCount:
		if !d.addSortedUser(entry, user) {
			entry.flags |= hasUnlistedUsers
		}
	case !d.Memory.CanAllocate(1, d.Memory.Admission):
		entry.flags |= hasUnlistedUsers
	default:
		cell := d.Cells.Allocate(store.TagUsers)
		record := d.getUsers(cell)
		record.users[0], record.next, entry.moreUsers = user, entry.moreUsers, cell
	}
	return true
}

// listUsers returns a group's live users. The next call overwrites the result.
func (d *Directory) listUsers(groupCell arena.Cell) peer.MemberList {
	entry, predecessors := d.getEntry(groupCell), d.getShard(d.Groups.Get(groupCell).Hash).getPredecessors()
	d.userBuffer = d.userBuffer[:0]
	if entry.flags&hasUnlistedUsers != 0 {
		for _, member := range d.View.Members {
			d.userBuffer = d.userBuffer.Append(member.ID)
		}
		for worker := range d.View.Workers.All() {
			d.userBuffer = d.userBuffer.Append(worker.ID)
		}
		return d.userBuffer
	}
	listUser := func(id view.MemberID) {
		if d.IsAlive(id) && (!d.IsReplaced(id) || !slices.Contains(predecessors, id)) {
			d.userBuffer = d.userBuffer.Append(id)
		}
	}
	for slot := range d.eachSlot(entry) {
		listUser(*slot)
	}
	for _, id := range d.getSortedUsers(entry) {
		listUser(id)
	}
	for _, id := range predecessors {
		d.userBuffer = d.userBuffer.Append(id)
	}
	return d.userBuffer
}

func (d *Directory) handleForget(sender view.MemberID, message peer.Forget) {
	if !d.getShard(message.Hash).isOpen {
		return
	}
	for cell, entry := range d.eachEntryWithHash(message.Hash) {
		if entry.state != entryMastered || message.Generation != peer.AnyGeneration && message.Generation != entry.generation.Load() {
			continue
		}
		d.removeUser(entry, sender)
		d.logRemoval(cell, sender)
	}
}

func (d *Directory) removeUser(entry *entryRecord, user view.MemberID) {
	for slot := range d.eachSlot(entry) {
		if *slot == user {
			*slot = 0
		}
	}
	d.removeSortedUser(entry, user)
}
