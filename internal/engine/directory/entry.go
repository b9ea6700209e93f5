package directory

import (
	"fmt"
	"iter"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type entryState uint8

const (
	entryMastered entryState = iota
	// entryPending is a group without a master that waits for the next scan: for its shard, or for memory.
	entryPending
	entryOrphaned // the group is in Directory.orphans
	entryAssigned // master rebuilds the group
	entryStateCount
)

// entryRecord is the directory's record of a group.
type entryRecord struct {
	_     arena.Tag
	state entryState
	flags entryFlags
	// attemptCount is the number of assignments since the group was last measured.
	attemptCount uint8
	generation   arena.Uint64
	master       view.MemberID
	// users and the list at moreUsers hold the group's users, with zeros in between. See also largeusers.go.
	users     [3]view.MemberID
	moreUsers arena.Cell
	// cellCount is the size of an orphan, or zero if it has not been measured.
	cellCount uint32
}

type entryFlags uint8

const (
	// isUnmastered is set while the group waits because the last attempt to place it found no memory.
	isUnmastered entryFlags = 1 << iota
	// hasUnlistedUsers makes every member count as a user, since there was no memory to list one.
	hasUnlistedUsers
	// wasServed is set while generation is one that a master has served, and that its users therefore know.
	wasServed
	// keepsValues is set if the master may have a value block, which a takeover would lose.
	keepsValues
	// isQueued is set while the group is in Directory.orphans, in any state.
	isQueued
	// isUnconfirmed is set on a copied entry until its master has reported it, or it has another.
	isUnconfirmed
	// mayLackUsers is set on a copied entry whose master may have got early forwards. See missingusers.go.
	mayLackUsers
)

type usersRecord struct {
	_     arena.Tag
	users [11]view.MemberID
	next  arena.Cell
}

const _ = arena.CellSize - max(unsafe.Sizeof(entryRecord{}), unsafe.Sizeof(usersRecord{}))

func (d *Directory) getEntry(groupCell arena.Cell) *entryRecord {
	return arena.Get[entryRecord](d.Cells, d.Groups.Get(groupCell).Entry, store.TagEntry)
}

// findEntryByCell is getEntry for a cell that may have been freed or reused. It returns nil if there is no entry.
func (d *Directory) findEntryByCell(groupCell arena.Cell) *entryRecord {
	if d.Groups.Check(groupCell).Entry == 0 {
		return nil
	}
	return d.getEntry(groupCell)
}

func (d *Directory) findEntryByKey(hash uint32, key []byte) (arena.Cell, *entryRecord) {
	cell := d.Groups.Find(hash, key)
	return cell, d.findEntryByCell(cell)
}

// eachEntryWithHash yields the groups with hash that have an entry.
func (d *Directory) eachEntryWithHash(hash uint32) iter.Seq2[arena.Cell, *entryRecord] {
	return func(yield func(arena.Cell, *entryRecord) bool) {
		for cell := d.Groups.GetFirst(hash); cell != 0; cell = d.Groups.GetNext(cell) {
			if entry := d.findEntryByCell(cell); entry != nil && d.Groups.Get(cell).Hash == hash && !yield(cell, entry) {
				return
			}
		}
	}
}

// findEntry returns the group whose entry has the reference's generation and the given state.
func (d *Directory) findEntry(reference peer.Reference, state entryState) (arena.Cell, *entryRecord) {
	if cell, entry := d.findGeneration(reference); entry != nil && entry.state == state {
		return cell, entry
	}
	return 0, nil
}

// findGeneration is findEntry for any state.
func (d *Directory) findGeneration(reference peer.Reference) (arena.Cell, *entryRecord) {
	if !d.getShard(reference.Hash).isOpen {
		return 0, nil
	}
	return d.findAnyGeneration(reference)
}

// findAnyGeneration is findGeneration for any shard, also for a copy.
func (d *Directory) findAnyGeneration(reference peer.Reference) (arena.Cell, *entryRecord) {
	cell := d.Groups.FindWhere(reference.Hash, func(group *store.Group) bool {
		if group.Entry == 0 {
			return false
		}
		entry := arena.Get[entryRecord](d.Cells, group.Entry, store.TagEntry)
		return entry.generation.Load() == reference.Generation
	})
	return cell, d.findEntryByCell(cell)
}

func (d *Directory) createEntry(hash uint32, key []byte, state entryState) (arena.Cell, *entryRecord) {
	cell := d.Groups.FindOrCreate(hash, key)
	d.Groups.Get(cell).Entry = d.Cells.Allocate(store.TagEntry)
	entry := d.getEntry(cell)
	entry.state = state
	d.stateCounts[state]++
	d.getShard(hash).entryCount++
	return cell, entry
}

func (d *Directory) deleteEntry(groupCell arena.Cell) {
	group, entry := d.Groups.Get(groupCell), d.getEntry(groupCell)
	d.logRemoval(groupCell, 0)
	d.setMayLackUsers(groupCell, false)
	d.setState(groupCell, entryMastered)
	d.stateCounts[entryMastered]--
	d.getShard(group.Hash).entryCount--
	d.deleteClaim(groupCell)
	if entry.moreUsers != 0 {
		d.setSortedUsers(entry, nil)
	}
	for cell := entry.moreUsers; cell != 0; {
		next := d.getUsers(cell).next
		d.Cells.Free(cell)
		cell = next
	}
	d.Cells.Free(group.Entry)
	group.Entry = 0
	d.Groups.DeleteIfUnused(groupCell)
}

func (d *Directory) setState(groupCell arena.Cell, state entryState) {
	entry := d.getEntry(groupCell)
	if entry.state == entryAssigned {
		d.countAssignment(groupCell, -1)
	}
	if entry.state != entryMastered && state == entryMastered {
		d.deleteClaim(groupCell)
	}
	d.stateCounts[entry.state]--
	d.stateCounts[state]++
	entry.state = state
	switch state {
	case entryAssigned:
		d.countAssignment(groupCell, 1)
	case entryMastered:
		d.setUnmastered(entry, false)
		entry.flags |= wasServed
		entry.cellCount, entry.attemptCount = 0, 0
	case entryPending:
		entry.cellCount, entry.attemptCount = 0, 0
	default:
	}
}

func (d *Directory) setUnmastered(entry *entryRecord, mustSet bool) {
	d.unmasteredCount -= int(entry.flags & isUnmastered)
	entry.flags &^= isUnmastered
	if mustSet {
		entry.flags |= isUnmastered
		d.unmasteredCount++
	}
}

// allocateGeneration returns a new generation. They are two apart, so that a
// requester can supersede one without naming the next.
func (d *Directory) allocateGeneration() uint64 { return d.AdvanceClock(2) }

// setMaster makes master, which may be zero, the group's master under a new generation, which it returns.
func (d *Directory) setMaster(groupCell arena.Cell, master view.MemberID) uint64 {
	entry, generation := d.getEntry(groupCell), d.allocateGeneration()
	previous := entry.generation.Load()
	if generation <= previous {
		panic(fmt.Sprintf("directory: generation %#x follows %#x", generation, previous))
	}
	entry.master, entry.flags = master, entry.flags&^isUnconfirmed
	entry.generation.Store(generation)
	d.logChange(groupCell, previous, 0)
	return generation
}
