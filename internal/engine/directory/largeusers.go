package directory

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// The users of a group beyond its first maxLinkedUserCount are in a sorted slice, so that a lookup does not visit them all.

const (
	maxLinkedUserCount = 64
	// sortedUsersCost is the memory of a slice's map entry, and memberIDBytes that of one element.
	sortedUsersCost, memberIDBytes = 64, 2
)

func countSortedUserCells(capacity int) int {
	if capacity == 0 {
		return 0
	}
	return store.CountHeapCells(sortedUsersCost + memberIDBytes*capacity)
}

// getSortedUsers returns the slice of an entry, which may have dead members, or nil.
func (d *Directory) getSortedUsers(entry *entryRecord) []view.MemberID {
	if len(d.sortedUsers) == 0 {
		return nil
	}
	return d.sortedUsers[entry]
}

// setSortedUsers deletes the slice of an entry if users is nil.
func (d *Directory) setSortedUsers(entry *entryRecord, users []view.MemberID) {
	d.Cells.ReserveHeap(countSortedUserCells(cap(users)) - countSortedUserCells(cap(d.getSortedUsers(entry))))
	if users == nil {
		delete(d.sortedUsers, entry)
	} else {
		d.sortedUsers[entry] = users
	}
}

// addSortedUser takes a user that the entry lacks, and reports false if there is no memory for it.
// It drops the dead members when the slice is full, and then leaves a third of the slice free.
func (d *Directory) addSortedUser(entry *entryRecord, user view.MemberID) bool {
	users := d.getSortedUsers(entry)
	if len(users) == cap(users) {
		d.Cells.AddWork(len(users) / maxLinkedUserCount)
		users = slices.DeleteFunc(users, func(id view.MemberID) bool { return !d.IsAlive(id) })
		capacity := max(len(users)+len(users)/2, maxLinkedUserCount)
		if capacity > cap(users) && d.Memory.CanAllocate(countSortedUserCells(capacity), d.Memory.Admission) {
			users = append(make([]view.MemberID, 0, capacity), users...)
		}
		if len(users) == cap(users) {
			return false
		}
	}
	index, _ := slices.BinarySearch(users, user)
	d.setSortedUsers(entry, slices.Insert(users, index, user))
	return true
}

func (d *Directory) removeSortedUser(entry *entryRecord, user view.MemberID) {
	users := d.getSortedUsers(entry)
	if index, isFound := slices.BinarySearch(users, user); isFound {
		d.setSortedUsers(entry, slices.Delete(users, index, index+1))
	}
}
