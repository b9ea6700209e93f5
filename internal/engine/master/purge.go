package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// purgeHost is what Purger needs of the master.
type purgeHost interface {
	IsPartial(cell arena.Cell) bool
	releaseLock(cell arena.Cell, groupCopy *Copy, lockCell arena.Cell)
	chargeCopy(cell arena.Cell, groupCopy *Copy, previousLength int)
}

// Purger is the part of a master that releases the locks of dead nodes, in passes over all locks.
type Purger struct {
	copyTable
	host   purgeHost
	parked *ParkedRequests

	cursor int
	// passCount is the number of passes left, with the running one.
	passCount int
}

// requirePurge calls for a whole pass that starts after now. A running one continues, so that no series of removals starves its end.
func (p *Purger) requirePurge() {
	p.passCount = 1
	if p.cursor != 0 {
		p.passCount++
	}
}

// IsPurging reports whether ContinuePurge has work.
func (p *Purger) IsPurging() bool { return p.passCount > 0 }

// ContinuePurge visits locks while the work budget lasts.
func (p *Purger) ContinuePurge() {
	p.cursor = p.Cells.Scan(p.cursor, locktable.TagLock, p.purgeLock)
	if p.cursor == 0 {
		p.passCount--
		p.parked.wakeParked(&p.parked.forPurge)
	}
}

// isPurgeable reports whether a lock's node is dead, or the lock is the placeholder of a copy that is now complete.
func (p *Purger) isPurgeable(lock *locktable.Lock) bool {
	return !p.IsAlive(lock.Owner) && (lock.Owner != locktable.PlaceholderOwner || !p.host.IsPartial(p.Table.GetGroup(lock)))
}

// purgeLock releases a lock if its node is dead. A copy that is not active gets another pass when it is activated.
func (p *Purger) purgeLock(lockCell arena.Cell) {
	lock := p.Table.GetLock(lockCell)
	if !p.isPurgeable(lock) {
		return
	}
	cell := p.Table.GetGroup(lock)
	if groupCopy := p.GetCopy(cell); groupCopy.State == Active {
		previousLength := p.Cells.Len()
		p.Table.SetValue(lock, nil)
		p.host.releaseLock(cell, groupCopy, lockCell)
		p.host.chargeCopy(cell, groupCopy, previousLength)
	}
}

// purgeFile ends those of a file's resources in which only dead nodes have locks, ahead of the pass. It reports false
// if the work budget ends first. Such a resource may be stale, because a dead node's seal locks no longer keep its names
// in this fragment: another fragment may since have given them a later value block and a higher sequence number.
func (p *Purger) purgeFile(cell arena.Cell, file resource.File) bool {
	for kind := range resource.Kind(resource.KindCount) {
		for {
			lockCell := p.Table.GetFirstLock(locktable.Address{Group: cell, File: file, Kind: kind})
			if lockCell == 0 || !p.isPurgeable(p.Table.GetLock(lockCell)) {
				break
			}
			if p.purgeLock(lockCell); !p.Cells.HasWorkBudget() {
				return false
			}
		}
	}
	return true
}

// purgeBlockers releases all locks of dead nodes on the resources of a try-lock or a conversion, which could fail on
// them. Their release may have been confirmed by a restart. It reports false if the work budget ends first.
func (p *Purger) purgeBlockers(cell arena.Cell, owner view.MemberID, request *peer.Acquire) bool {
	if !request.IsTry && p.Table.FindLock(cell, owner, request.Items[0].LockID) == 0 {
		return true
	}
	var dead []arena.Cell
	for _, item := range request.Items[:request.ItemCount] {
		lockCell := p.Table.GetFirstLock(locktable.Address{Group: cell, File: request.File, Kind: item.Kind})
		for count := 0; lockCell != 0; count, lockCell = count+1, p.Table.GetNextLock(lockCell) {
			if count >= smallGroupCells && !p.Cells.HasWorkBudget() {
				return false
			}
			if p.isPurgeable(p.Table.GetLock(lockCell)) {
				dead = append(dead, lockCell)
			}
		}
	}
	for _, lockCell := range dead {
		if p.purgeLock(lockCell); !p.Cells.HasWorkBudget() {
			return false
		}
	}
	return true
}
