package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file feeds package placement with the node's figures and starts the migrations that it decides.

const (
	// A group gets a usage record at usageThreshold requests with no gap of coldTime.
	usageThreshold = 3
	coldTime       = 4 * time.Second
	// settleTime is how long after a view change the node starts no automatic
	// migration: shards may be incomplete, and the cluster's totals are changing.
	settleTime = time.Second
	// maxOutgoingCount bounds a node's concurrent outgoing migrations.
	maxOutgoingCount = 128
	// After maxDeclineCount declined offers in a row, shedding pauses until the next housekeeping.
	maxDeclineCount = 32
)

type policyState struct {
	placement.Policy
	loads         *placement.Loads
	isPaused      bool
	isDraining    bool
	isOverloaded  bool
	viewChangedAt time.Duration
	shedding      placement.Shedding
	// decidedAtBytes is the node's usage when shedding was decided.
	decidedAtBytes int64
	// shedsBusyGroups is set when a pass over all groups found no cold one to shed.
	shedsBusyGroups bool
	declineCount    int
	// parents counts requests by parent directory. Directories that share a slot only blur each other's counts.
	parents [1024]placement.Usage

	outgoingCount, outgoingCells int
	shedBudget                   placement.Budget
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

// IsMakingRoom reports whether the node is close to refusing locks while other nodes are taking its groups.
func (e *Engine) IsMakingRoom() bool {
	return e.policy.shedding.Trigger == placement.TriggerMemory && e.policy.declineCount < maxDeclineCount &&
		e.counters.masteredGroups > 0 && !e.canAllocate(0, e.memory.watermarks.Admission-e.config.CapBytes/100)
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
		Figures: e.getFigures(), Watermarks: e.memory.watermarks, IsDraining: e.policy.isDraining,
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
	policy.isOverloaded, policy.declineCount = node.IsOverloaded(), 0
	e.updateShedding()
}

// reactToGrowth renews the decision to shed between two housekeepings, in which
// a fast client could fill the room between the shed level and refusal.
func (e *Engine) reactToGrowth() {
	if e.getUsedBytes() > max(e.memory.watermarks.Shed, e.policy.decidedAtBytes+e.config.CapBytes/256) {
		e.updateShedding()
	}
}

func (e *Engine) updateShedding() {
	policy, node := &e.policy, e.describeSelf()
	policy.decidedAtBytes = e.getUsedBytes()
	switch {
	case policy.isDraining && e.counters.masteredGroups > 0:
		policy.shedding = placement.Shedding{Trigger: placement.TriggerDrain, ExcessBytes: e.config.CapBytes, BytesPerSecond: e.config.CapBytes}
	case e.isRemastering():
		policy.shedding = node.DecideShedding(policy.shedding.Trigger)
	default:
		policy.shedding = placement.Shedding{}
	}
	policy.shedsBusyGroups = policy.shedsBusyGroups && policy.shedding.Trigger == placement.TriggerMemory
}

// createUsage gives a group a usage record if memory allows, and reports whether it did.
func (e *Engine) createUsage(master *masterRecord) bool {
	if !e.canAllocate(1, e.memory.watermarks.Admission) {
		return false
	}
	master.usage = e.cells.Allocate(tagUsage)
	key := e.loadKey(e.getGroup(master.group))
	slot := hashKey(resource.GetParent(key)) % uint32(len(e.policy.parents))
	arena.Get[usageRecord](e.cells, master.usage, tagUsage).parentSlot = uint16(slot)
	return true
}

// recordAccess counts a request for a group, and moves the group if its use calls for that.
func (e *Engine) recordAccess(cell arena.Cell, master *masterRecord, user view.MemberID) {
	now := placement.ToTick(e.now)
	if now-master.usedAt > placement.ToTick(coldTime) {
		master.requestCount = 0
	}
	master.usedAt = now
	if target := e.policy.ProposeMove(e.now); target != 0 && target != e.config.Self && e.canMigrate(cell, master) {
		e.offerBusyGroup(cell, target, placement.TriggerOperator)
	}
	if master.usage == 0 {
		master.requestCount = min(master.requestCount+1, usageThreshold)
		if master.requestCount < usageThreshold || !e.createUsage(master) {
			return
		}
	}
	usage := e.getUsage(master.usage)
	usage.Record(user, now, master.cellCount)
	parent := &e.policy.parents[arena.Get[usageRecord](e.cells, master.usage, tagUsage).parentSlot]
	parent.Record(user, now, master.cellCount)
	dominant := usage.GetDominantNode(master.cellCount)
	if dominant == 0 && parent.GetDominantNode(master.cellCount) == user && usage.IsLedBy(user) {
		dominant = user
	}
	if dominant != e.config.Self && (dominant != 0 || e.policy.isOverloaded) {
		e.considerMove(cell, master, dominant)
	}
}

// considerMove moves a busy group to the node that dominates it or, if there is none, away from an overloaded master.
func (e *Engine) considerMove(cell arena.Cell, master *masterRecord, dominant view.MemberID) {
	usage, now := e.getUsage(master.usage), placement.ToTick(e.now)
	if !e.policy.MayMove(usage, e.now) || !e.isRemastering() || !e.canMigrate(cell, master) {
		return
	}
	target, trigger := dominant, placement.TriggerAffinity
	if dominant == 0 {
		if usage.GetRate(now) < float64(e.counters.masterRate.get())/200 {
			return // too small a part of the load to be worth a move
		}
		target, trigger = e.policy.loads.ChooseTarget(placement.GoalLowRate, 0, e.config.Self, e.now), placement.TriggerLoad
		e.policy.isOverloaded = false // one move for each new measurement of the rate
	}
	e.offerBusyGroup(cell, target, trigger)
}

func (e *Engine) offerBusyGroup(cell arena.Cell, target view.MemberID, trigger placement.Trigger) {
	if e.isAlive(target) && e.hasSpareRoom(e.findPeer(target)) {
		e.policy.RecordOffer(trigger)
		e.startMigration(cell, target, trigger)
	}
}

// canMigrate reports whether the policy may start a migration of the group now.
func (e *Engine) canMigrate(cell arena.Cell, master *masterRecord) bool {
	return master.state == masterActive && (!master.isPinned || e.policy.isDraining) && e.transitions[cell] == nil && e.hasMigrationRoom()
}

// hasMigrationRoom bounds the count and the bytes of the node's outgoing migrations.
func (e *Engine) hasMigrationRoom() bool {
	return e.policy.outgoingCount < maxOutgoingCount && toBytes(e.policy.outgoingCells) < min(e.config.CapBytes/100, 256<<10)
}

// canShed reports whether the node may offer another group in bulk now.
func (e *Engine) canShed() bool {
	policy := &e.policy
	pace := float64(policy.shedding.BytesPerSecond)
	return policy.shedding.ExcessBytes > 0 && policy.declineCount < maxDeclineCount &&
		policy.shedBudget.IsAvailable(e.now, pace, pace*busyHousekeepingInterval.Seconds())
}

// considerShedding offers a group to another node if the node sheds, and reports whether it did.
func (e *Engine) considerShedding(cell arena.Cell, master *masterRecord) bool {
	policy := &e.policy
	trigger := policy.shedding.Trigger
	if !e.canShed() || !e.canMigrate(cell, master) {
		return false
	}
	if master.usage != 0 && trigger != placement.TriggerDrain && !policy.MayShed(e.getUsage(master.usage), policy.shedsBusyGroups, e.now) {
		return false
	}
	goal, bytes := placement.GoalFreeMemory, e.getGroupBytes(master)
	if trigger == placement.TriggerBalance {
		goal = placement.GoalBalance
	}
	target := policy.ChooseShedTarget(goal, bytes, e.config.Self, e.now)
	if target == 0 || !e.hasSpareRoom(e.findPeer(target)) {
		policy.declineCount++
		return false
	}
	policy.shedding.ExcessBytes -= bytes
	policy.shedBudget.Spend(float64(bytes))
	e.startMigration(cell, target, trigger)
	return true
}

// recordDecline notes that target vetoed a group.
func (e *Engine) recordDecline(master *masterRecord, target view.MemberID, trigger placement.Trigger) {
	bytes := e.getGroupBytes(master)
	if trigger == e.policy.shedding.Trigger {
		// The added bytes stay in the target's figures, which makes it a less likely choice.
		e.policy.declineCount++
		e.policy.shedding.ExcessBytes += bytes
		e.policy.shedBudget.Spend(float64(-bytes))
		return
	}
	e.policy.loads.AddBytes(target, -bytes)
	if master.usage != 0 && trigger != placement.TriggerOperator {
		e.getUsage(master.usage).Postpone(placement.ToTick(e.now))
	}
}
