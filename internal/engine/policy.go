package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file feeds package placement with the node's figures, and starts and
// counts the migrations that affinity.go, cohort.go and shedding.go decide.

const (
	// settleTime is how long after a view change the node starts no automatic
	// migration: shards may be incomplete, and the cluster's totals are changing.
	settleTime = time.Second
	// maxOutgoingCount bounds a node's concurrent outgoing migrations.
	maxOutgoingCount = 128
)

type policyState struct {
	placement.Policy
	loads         *placement.Loads
	isPaused      bool
	isDraining    bool
	isOverloaded  bool
	viewChangedAt time.Duration
	shedding      sheddingState
	quota         quotaState

	outgoingCount, outgoingCells, announcementCells int
}

// SetClusterLoad records the coordinator's summary of the load reports.
func (e *Engine) SetClusterLoad(load view.ClusterLoad) { e.policy.ReceiveSummary(load, e.now) }

// SetPolicyPaused stops or resumes automatic migrations. Draining and operators' moves continue.
func (e *Engine) SetPolicyPaused(isPaused bool) { e.policy.isPaused = isPaused }

// IsDrained reports whether the node is draining and has no lock and no group left to hand over.
func (e *Engine) IsDrained() bool {
	hasSuccessor := e.policy.loads.HasActiveMember()
	return e.policy.isDraining && e.counters.heldLocks == 0 && e.requests.Len() == 0 && len(e.sessions.closing) == 0 &&
		(e.counters.masteredGroups == 0 || !hasSuccessor)
}

// getFigures returns the node's load, with its reservations.
func (e *Engine) getFigures() placement.Figures {
	reservedBytes := toBytes(e.memory.reservedCells)
	return placement.Figures{
		UsedBytes:     e.getUsedBytes() + reservedBytes,
		MasteredBytes: toBytes(e.memory.masteredCells) + reservedBytes,
		MasterRate:    e.counters.masterRate.get(),
	}
}

func (e *Engine) getMeanUsedBytes() int64 {
	return int64(e.policy.loads.GetMeanUsage() * float64(e.config.CapBytes))
}

func (e *Engine) describeSelf() placement.Node {
	return placement.Node{
		Figures: e.getFigures(), CapBytes: e.config.CapBytes, Watermarks: e.memory.watermarks, IsDraining: e.policy.isDraining,
		FairShare: e.policy.loads.GetFairShare(e.config.CapBytes), MeanRate: e.policy.loads.GetMeanRate(),
		MeanUsedBytes: e.getMeanUsedBytes(),
	}
}

func (e *Engine) appendLoadMessage(buffer []byte) []byte {
	figures := e.getFigures()
	message := wire.Message{
		Type: wire.MessageLoad, Count: uint32(figures.MasterRate),
		Stamp: uint64(figures.UsedBytes>>10)<<32 | uint64(figures.MasteredBytes>>10),
	}
	return message.Append(buffer)
}

func (e *Engine) handleLoad(sender view.MemberID, message *wire.Message) {
	e.policy.ReceiveFigures(sender, placement.Figures{
		UsedBytes: int64(message.Stamp>>32) << 10, MasteredBytes: int64(uint32(message.Stamp)) << 10, MasterRate: int64(message.Count),
	}, e.now)
}

func (e *Engine) getGroupBytes(master *masterRecord) int64 {
	return toBytes(int(master.cellCount) + countGroupCells(int(e.getGroup(master.group).keyLength)))
}

func (e *Engine) isRemastering() bool {
	return !e.config.Policy.Disabled && e.policy.IsRemastering() && !e.policy.isPaused && e.now-e.policy.viewChangedAt >= settleTime
}

// updatePolicy renews the decisions that depend on the whole node.
func (e *Engine) updatePolicy() {
	policy := &e.policy
	policy.ReceiveFigures(e.config.Self, e.getFigures(), e.now)
	node := e.describeSelf()
	policy.isOverloaded = node.IsOverloaded()
	e.updateShedding()
	e.solicitGroups()
}

// canMigrate reports whether the policy may start a migration of the group now.
func (e *Engine) canMigrate(cell arena.Cell, master *masterRecord) bool {
	return master.state == masterActive && (!master.isPinned || e.policy.isDraining) && e.transitions[cell] == nil && e.hasMigrationRoom()
}

// hasMigrationRoom bounds the count and the bytes of the node's outgoing migrations.
func (e *Engine) hasMigrationRoom() bool {
	return e.policy.outgoingCount < maxOutgoingCount && toBytes(e.policy.outgoingCells) < min(e.config.CapBytes/100, 256<<10) &&
		e.hasAnnouncementRoom()
}

// offerGroup starts a migration if target, which may be zero, is alive and its link has room. It reports whether it did.
func (e *Engine) offerGroup(cell arena.Cell, target view.MemberID, trigger placement.Trigger) bool {
	if !e.isAlive(target) || !e.hasSpareRoom(e.findPeer(target)) {
		return false
	}
	e.policy.RecordOffer(trigger)
	e.startMigration(cell, target, trigger)
	return true
}

// getOfferFigure returns the figure that the target's placement.Node.AcceptsMigration needs.
func (e *Engine) getOfferFigure(master *masterRecord, trigger placement.Trigger) uint64 {
	switch {
	case trigger == e.policy.shedding.Trigger:
		return uint64(e.policy.shedding.Figure)
	case master.usage != 0:
		return uint64(e.getUsage(master.usage).GetRate(placement.ToTick(e.now)))
	}
	return 0
}

// recordMigration notes that the target now masters the group.
func (e *Engine) recordMigration(trigger placement.Trigger) {
	if shedding := &e.policy.shedding; trigger == shedding.Trigger {
		shedding.recordProgress(e.now)
	}
	if trigger != placement.TriggerOperator {
		e.policy.quota.Spend(placement.ToTick(e.now))
	}
}

// recordDecline notes that target vetoed a group.
func (e *Engine) recordDecline(master *masterRecord, target view.MemberID, trigger placement.Trigger) {
	bytes := e.getGroupBytes(master)
	if shedding := &e.policy.shedding; trigger == shedding.Trigger {
		// The added bytes stay in the target's figures, which makes it a less likely choice.
		shedding.countDecline(e.now)
		shedding.chargeBytes(-bytes)
		if e.isMakingOwnRoom() {
			e.policy.loads.MarkFullFor(target, bytes, e.now, minShedPause) // so that the next offers find the nodes with room
		}
		return
	}
	e.policy.loads.AddBytes(target, -bytes)
	e.endCohortMoves(func(move cohortMove) bool { return move.target == target })
	if master.usage != 0 && trigger != placement.TriggerOperator {
		e.getUsage(master.usage).Postpone(placement.ToTick(e.now))
	}
}
