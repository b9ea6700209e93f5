package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file has orphans rebuilt. The directory's own node tries first: shards are shared out by cap, so a
// dead node's groups spread in the same proportion. If a group does not fit there, others are asked in turn.

const (
	maxAssignAttempts = 255
	// maxAssignedGroups bounds one directory's concurrent rebuilds.
	maxAssignedGroups = 4096
	// collectBytes is the memory, apart from the key, that an assignment takes on one of its users.
	collectBytes = 160
	// reservationsPerGroupLimit bounds the reservations of all directories to about a third of a cap.
	reservationsPerGroupLimit = 8
)

func (d *Directory) countAssignment(groupCell arena.Cell, change int) {
	d.assignedCells += change * int(d.getEntry(groupCell).cellCount)
	d.assignedRequestBytes += change * (collectBytes + int(d.Groups.Get(groupCell).KeyLength))
}

// hasAssignmentCapacity reports whether the assigned groups fill less than windowCount windows. Even if one node
// uses the groups of every directory, the requests of one window each stay under about 1% of its cap.
func (d *Directory) hasAssignmentCapacity(windowCount int) bool {
	shareBytes := int64(windowCount) * d.Memory.MinGroup / int64(len(d.View.Members))
	return d.stateCounts[entryAssigned] < windowCount*maxAssignedGroups &&
		int64(d.assignedRequestBytes) <= shareBytes/4 &&
		store.ToBytes(d.assignedCells) <= reservationsPerGroupLimit*shareBytes
}

// computePace returns how many groups that nobody waits for are assigned in one housekeeping interval. A dead
// master's groups often have few holders, whose other requests would suffer from a rebuild at full speed.
func (d *Directory) computePace() int {
	const (
		// The cluster rebuilds at least minPace groups in an interval, and all of them in pacedIntervalCount.
		minPace            = 8192
		pacedIntervalCount = 20
	)
	d.maxOrphanCount = max(d.maxOrphanCount, d.orphans.Len())
	return max(minPace/len(d.View.Members), d.maxOrphanCount/pacedIntervalCount)
}

// queueOrphan has Place visit a group once blocker, which may be zero, has credit. A group that was assigned out of turn is still queued.
func (d *Directory) queueOrphan(groupCell arena.Cell, blocker view.MemberID) {
	if entry := d.getEntry(groupCell); entry.flags&isQueued == 0 {
		entry.flags |= isQueued
		d.orphans.Add(blocker, network.Bulk, groupCell)
	}
}

// CanPlace reports whether Place has work.
func (d *Directory) CanPlace() bool { return d.orphans.Len() > 0 && d.canPlaceOrphan() }

func (d *Directory) canPlaceOrphan() bool {
	return d.placedCount < d.computePace() && d.hasAssignmentCapacity(1) && d.orphans.CanResume()
}

// Place assigns orphans while the work budget and the window last.
func (d *Directory) Place() {
	for d.CanPlace() && d.Cells.HasWorkBudget() {
		d.orphans.ResumeOne(func(groupCell arena.Cell) {
			entry := d.findEntryByCell(groupCell)
			if entry == nil {
				return
			}
			if entry.flags &^= isQueued; entry.state != entryOrphaned || !d.getShard(d.Groups.Get(groupCell).Hash).isComplete {
				return
			}
			if blocker := d.findUserWithoutCredit(groupCell); blocker != 0 {
				d.queueOrphan(groupCell, blocker)
			} else {
				d.placedCount++
				d.assignGroup(groupCell)
			}
		})
	}
}

// prioritizePlacement places a group that a requester waits for ahead of its turn, within a second window.
func (d *Directory) prioritizePlacement(groupCell arena.Cell) {
	if entry := d.getEntry(groupCell); entry.flags&isUnmastered == 0 {
		d.queueIfOrphaned(groupCell)
		if entry.state == entryOrphaned && d.hasAssignmentCapacity(2) {
			d.assignGroup(groupCell)
		}
		if entry.state == entryAssigned && d.Network.HasCredit(entry.master, network.Notice) {
			reference := peer.Reference{Hash: d.Groups.Get(groupCell).Hash, Generation: entry.generation.Load()}
			sendResult(d, peer.LookupID{Hash: reference.Hash}, entry.master, network.Notice, network.Immediate, peer.ExpediteRebuild{Reference: reference})
		}
	}
}

// findUserWithoutCredit keeps a stalled node's groups from filling the window. It returns zero if there is none.
func (d *Directory) findUserWithoutCredit(groupCell arena.Cell) view.MemberID {
	users := d.listUsers(groupCell)
	for index := range users.Len() {
		if user := users.Get(index); !d.Network.HasCredit(user, network.Bulk) && !d.canOmit(groupCell, user) {
			return user
		}
	}
	return 0
}

// assignGroup asks the next candidate to rebuild an orphan, or leaves it unmastered if none is left.
func (d *Directory) assignGroup(groupCell arena.Cell) {
	group, entry := d.Groups.Get(groupCell), d.getEntry(groupCell)
	message := peer.Assign{Users: d.listUsers(groupCell), CellCount: entry.cellCount, KeepsValues: entry.flags&keepsValues != 0}
	if claim := d.claims[groupCell]; claim != nil {
		message.HasClaim, message.Claim = true, *claim
	}
	target := d.chooseTarget(entry, message.Users)
	switch {
	case message.Users.Len() == 0:
		d.deleteEntry(groupCell)
		return
	case target == 0:
		d.leaveUnmastered(groupCell)
		return
	case entry.flags&wasServed != 0:
		message.PreviousGeneration = entry.generation.Load()
	}
	message.IsForced = entry.attemptCount >= placement.BalancedRebuildAttempts
	entry.attemptCount++
	entry.flags &^= wasServed
	d.setState(groupCell, entryAssigned)
	d.Loads.AddBytes(target, store.ToBytes(int(entry.cellCount)))
	message.Reference = peer.Reference{Hash: group.Hash, Generation: d.setMaster(groupCell, target)}
	message.Key = d.Groups.LoadKey(group)
	sendReply(d, group.Hash, target, message)
}

func (d *Directory) chooseTarget(entry *entryRecord, users peer.MemberList) view.MemberID {
	switch {
	case entry.attemptCount == maxAssignAttempts:
		return 0
	case entry.cellCount == 0 && entry.attemptCount == 0:
		return d.Self
	}
	var holders []view.MemberID
	for index := range users.Len() {
		if user := users.Get(index); !d.Network.IsWorker(user) {
			holders = append(holders, user)
		}
	}
	bytes := store.ToBytes(int(entry.cellCount))
	if target := d.Placement.ChooseRebuildTarget(holders, bytes, int(entry.attemptCount), d.Now); target != 0 {
		return target
	}
	return d.Loads.FindDrainingTarget(bytes, d.Now)
}

// leaveUnmastered gives up on a group until the next scan, after which it is measured again.
func (d *Directory) leaveUnmastered(groupCell arena.Cell) {
	entry := d.getEntry(groupCell)
	d.setState(groupCell, entryPending)
	d.setUnmastered(entry, true)
	d.setMaster(groupCell, 0)
}

func (d *Directory) handleAssignResult(sender view.MemberID, message peer.AssignResult) {
	groupCell, entry := d.findEntry(message.Reference, entryAssigned)
	if entry == nil && message.Outcome != peer.AssignRebuilt { // a master gives up a copy that it has served in part, or has committed
		groupCell, entry = d.findEntry(message.Reference, entryMastered)
	}
	if entry == nil {
		return
	}
	d.resumeLookups(message.Hash)
	if message.Outcome == peer.AssignRebuilt {
		d.setState(groupCell, entryMastered)
		return
	}
	bytes := store.ToBytes(int(entry.cellCount))
	d.Loads.AddBytes(sender, -bytes)
	if !d.getShard(message.Hash).isComplete {
		entry.master = 0
		d.setState(groupCell, entryPending)
		return
	}
	if !d.completeUsers(groupCell) {
		entry.master = 0
		d.requireRecoveryScan()
		return
	}
	d.setState(groupCell, entryOrphaned)
	switch {
	case message.Outcome == peer.AssignNoMemory:
		d.Loads.MarkFull(sender, bytes, d.Now)
	case message.Outcome != peer.AssignMeasured:
	case message.CellCount == 0:
		d.deleteEntry(groupCell)
		return
	default:
		entry.cellCount, entry.attemptCount = message.CellCount, 0
	}
	if d.hasAssignmentCapacity(2) {
		d.assignGroup(groupCell)
	} else {
		d.queueOrphan(groupCell, 0)
	}
}
