package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

const (
	// visitTime is the time within which a node's requests for one file are one visit.
	visitTime = 50 * time.Millisecond
	// slotBits gives the size of the direct-mapped tables of groups.
	slotBits = 9
)

func getSlotIndex(cell arena.Cell) uint32 {
	const goldenRatio = 0x9E3779B1
	return uint32(cell) * goldenRatio >> (32 - slotBits)
}

// visit is the last visit to a group.
type visit struct {
	cell      arena.Cell
	fileIndex uint16
	startedAt time.Duration
}

// EncodeMigrationState implements master.Policy.
func (r *Rebalancer) EncodeMigrationState(groupCopy *master.Copy) []byte {
	groupCopy.Usage.Age(r.Now)
	return groupCopy.Usage.EncodeMigrationState(r.forecast)
}

// LoadMigrationState implements master.Policy.
func (r *Rebalancer) LoadMigrationState(groupCopy *master.Copy, state []byte) {
	groupCopy.Usage.LoadMigrationState(r.forecast, state, r.Now)
}

// RecordAccess implements master.Policy. It moves the group to user if that repays the move.
func (r *Rebalancer) RecordAccess(cell arena.Cell, groupCopy *master.Copy, user view.MemberID, fileIndex uint16) {
	if target := r.Placement.ProposeMove(r.Now); target != 0 && target != r.Self && r.canMigrate(cell, groupCopy) {
		r.offerGroup(cell, target, placement.TriggerOperator, 0)
	}
	r.hotGroups.countRequest(cell)
	usage, isRemote := &groupCopy.Usage, user != r.Self
	last := &r.visits[getSlotIndex(cell)]
	switch {
	case user != usage.GetUser():
	case !isRemote && usage.IsSaturated():
		return
	case last.cell != cell:
	case last.startedAt == r.Now: // the requests of one step share their packets
		return
	case last.fileIndex == fileIndex && r.Now-last.startedAt < visitTime:
		usage.RecordLaterRequest(r.forecast)
		return
	}
	*last = visit{cell, fileIndex, r.Now}
	usage.Age(r.Now)
	usage.RecordVisit(r.forecast, user, isRemote, r.GetElapsed(groupCopy.UsedAt))
	if isRemote && r.Placement.RepaysMove(usage, groupCopy.CellCount) && r.isRemastering() && r.canMigrate(cell, groupCopy) {
		r.offerGroup(cell, user, placement.TriggerAffinity, int64(usage.GetRunState()))
	}
}
