package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file moves groups in bulk, for memory, balance or a drain. The sweep finds the groups.

const (
	// After maxDeclineCount declined offers in a row, shedding pauses. The pause doubles from minShedPause until a group moves.
	maxDeclineCount = 32
	minShedPause    = 8 * time.Millisecond
	maxShedPause    = time.Second
	// A pause ends once the node's placement.Node.GetFill is retryFill above any that was declined, since targets compare it with their own.
	retryFill = 10
	// Within urgentPercent of the cap from a refusal, a node sheds any group. Within throttlePercent it slows pipelining clients.
	urgentPercent   = 3
	throttlePercent = 1
	// From minBusyRate operations a second, balance saves up its pace for at most busyBurstTime.
	minBusyRate   = 1000
	busyBurstTime = 8 * time.Millisecond
	// progressTimeout is how long after its last move a node still counts as making room.
	progressTimeout = 100 * time.Millisecond
	// congestionTime is how long a master's notice that it is making room lasts at a requester.
	congestionTime = 10 * time.Millisecond
)

type sheddingState struct {
	placement.Shedding
	// lowestBytes is the node's lowest usage since the decision.
	lowestBytes int64
	// progressAt is when the trigger began or last moved a group.
	progressAt         time.Duration
	declineCount       int
	pause, pausedUntil time.Duration
	// declinedFigure is the highest Figure that has led to a pause since the last progress.
	declinedFigure int64
	// takesAnyGroup is set after a pass of the sweep that found no preferred group, and hasPreferredGroup during one that does.
	takesAnyGroup, hasPreferredGroup bool
	largestBytes                     int64
	paceBudget, urgentBudget         placement.Budget

	// solicitor has asked for solicitedBytes, until solicitedUntil.
	solicitor      view.MemberID
	solicitedBytes int64
	solicitedUntil time.Duration
	// isSoliciting is set while this node asks others for groups.
	isSoliciting bool
	// Until congestedUntil, a master that this node uses is making room.
	congestedUntil time.Duration
}

// IsMakingRoom reports whether the node, or a master that has just answered it,
// is close to refusing locks while other nodes are taking its groups.
func (e *Engine) IsMakingRoom() bool {
	return e.now < e.policy.shedding.congestedUntil || e.isMakingOwnRoom()
}

func (e *Engine) isMakingOwnRoom() bool {
	shedding := &e.policy.shedding
	if shedding.Trigger != placement.TriggerMemory {
		return false
	}
	hasOpenOffers := e.policy.outgoingCount > 0 && shedding.declineCount == 0 && shedding.pause == 0
	return (e.now-shedding.progressAt < progressTimeout || hasOpenOffers) && e.isCloseToRefusal(throttlePercent)
}

// isCloseToRefusal reports whether less than percent of the cap is left below the admission watermark.
func (e *Engine) isCloseToRefusal(percent int64) bool {
	return !e.canAllocate(0, e.memory.watermarks.Admission-e.config.CapBytes*percent/100)
}

// recordCongestion takes the flags of a master's answer.
func (e *Engine) recordCongestion(flags wire.PeerFlags) {
	if flags&wire.PeerMakingRoom != 0 {
		e.policy.shedding.congestedUntil = e.now + congestionTime
	}
}

// reactToGrowth renews the decision to shed between two housekeepings, in which
// a fast client could fill the room between the shed level and refusal.
func (e *Engine) reactToGrowth() {
	shedding, usedBytes := &e.policy.shedding, e.getUsedBytes()
	if shedding.lowestBytes = min(shedding.lowestBytes, usedBytes); usedBytes > max(e.memory.watermarks.Shed, shedding.lowestBytes+e.config.CapBytes/256) {
		e.updateShedding()
		e.renewSearchBudget()
	}
}

func (e *Engine) updateShedding() {
	shedding, node := &e.policy.shedding, e.describeSelf()
	var next placement.Shedding
	switch {
	case e.counters.masteredGroups == 0:
	case e.policy.isDraining:
		next = placement.Shedding{Trigger: placement.TriggerDrain, ExcessBytes: e.config.CapBytes, BytesPerSecond: e.config.CapBytes}
	case e.isRemastering():
		if next = node.DecideShedding(shedding.Shedding); next.Trigger == placement.TriggerNone && e.isSolicited() {
			next = node.AnswerSolicitation(shedding.solicitedBytes)
		}
	}
	if next.Trigger != shedding.Trigger {
		shedding.recordProgress(e.now)
		shedding.takesAnyGroup, shedding.hasPreferredGroup = false, true
	}
	if next.Trigger == placement.TriggerMemory && shedding.pause != 0 && next.Figure >= shedding.declinedFigure+retryFill {
		shedding.declineCount, shedding.pause, shedding.pausedUntil = 0, 0, 0
	}
	if next.UrgentBytesPerSecond == 0 {
		shedding.urgentBudget = placement.Budget{}
	}
	shedding.Shedding, shedding.lowestBytes = next, e.getUsedBytes()
}

// solicitGroups asks one member for groups while the node is far below its share, as after it has joined.
func (e *Engine) solicitGroups() {
	shedding, node := &e.policy.shedding, e.describeSelf()
	bytes := node.DecideSolicitation(shedding.isSoliciting, busyHousekeepingInterval)
	if shedding.isSoliciting = bytes > 0 && e.isRemastering(); !shedding.isSoliciting {
		return
	}
	if source := e.policy.loads.ChooseTarget(placement.GoalHighMastery, 0, e.config.Self, e.now); source != 0 {
		e.send(source, &wire.Message{Type: wire.MessageSolicit, Stamp: uint64(bytes)})
	}
}

func (e *Engine) handleSolicit(sender view.MemberID, message *wire.Message) {
	shedding := &e.policy.shedding
	shedding.solicitor, shedding.solicitedBytes, shedding.solicitedUntil = sender, int64(message.Stamp), e.now+busyHousekeepingInterval
	e.updateShedding()
}

func (e *Engine) isSolicited() bool {
	shedding := &e.policy.shedding
	return e.now < shedding.solicitedUntil && shedding.solicitedBytes > 0 && e.isAlive(shedding.solicitor)
}

// canShed reports whether the node may offer another group in bulk now. Only balance needs a permit.
func (e *Engine) canShed() bool {
	shedding := &e.policy.shedding
	if shedding.ExcessBytes <= 0 || e.now < shedding.pausedUntil || !e.hasMigrationRoom() {
		return false
	}
	// Traffic wakes a busy node often enough to spread its moves, which delays requests less than a burst does.
	burstTime := busyHousekeepingInterval
	if shedding.Trigger == placement.TriggerBalance && e.counters.masterRate.get()+e.counters.clientRate.get() >= minBusyRate {
		burstTime = busyBurstTime
	}
	isWithinPace := func(budget *placement.Budget, bytesPerSecond int64) bool {
		return budget.IsAvailable(e.now, float64(bytesPerSecond), float64(bytesPerSecond)*burstTime.Seconds())
	}
	if !isWithinPace(&shedding.paceBudget, shedding.BytesPerSecond) {
		return false
	}
	priority := placement.PriorityBalance
	if shedding.UrgentBytesPerSecond > 0 {
		priority = placement.PriorityUrgent
	}
	return shedding.Trigger != placement.TriggerBalance || e.acquirePermit(priority) || isWithinPace(&shedding.urgentBudget, shedding.UrgentBytesPerSecond)
}

// isSheddable reports whether a group of the given size may be shed. Memory prefers
// cold groups, and close to a refusal ignores even cooldowns. Balance takes only cold
// groups, and prefers large ones, which take fewer permits.
func (e *Engine) isSheddable(master *masterRecord, bytes int64) bool {
	shedding := &e.policy.shedding
	if shedding.Trigger == placement.TriggerDrain {
		return true
	}
	mayShed := func(includesBusy bool) bool {
		return !master.isPinned && (master.usage == 0 || e.policy.MayShed(e.getUsage(master.usage), includesBusy, e.now))
	}
	isForMemory := shedding.Trigger == placement.TriggerMemory
	if (isForMemory || e.isLargeGroup(bytes)) && mayShed(false) {
		shedding.hasPreferredGroup = true
		return true
	}
	return shedding.takesAnyGroup && mayShed(isForMemory) || isForMemory && !master.isPinned && e.isCloseToRefusal(urgentPercent)
}

// isLargeGroup reports whether bytes is well above the node's mean, or close to the largest of the last groups tested.
func (e *Engine) isLargeGroup(bytes int64) bool {
	shedding := &e.policy.shedding
	shedding.largestBytes = max(bytes, shedding.largestBytes*99/100)
	return bytes >= min(toBytes(e.memory.masteredCells)/e.counters.masteredGroups*3/2, shedding.largestBytes*9/10)
}

// considerShedding offers a group to another node if the node sheds, and reports whether it did.
func (e *Engine) considerShedding(cell arena.Cell, master *masterRecord) bool {
	shedding := &e.policy.shedding
	if shedding.Trigger == placement.TriggerNone {
		return false
	}
	bytes := e.getGroupBytes(master)
	if !e.isSheddable(master, bytes) || !e.canMigrate(cell, master) || !e.canShed() {
		return false
	}
	if !e.offerGroup(cell, e.chooseShedTarget(bytes), shedding.Trigger) {
		shedding.countDecline(e.now)
		return false
	}
	shedding.chargeBytes(bytes)
	return true
}

func (e *Engine) chooseShedTarget(bytes int64) view.MemberID {
	switch shedding := &e.policy.shedding; {
	case shedding.Trigger != placement.TriggerBalance:
		return e.policy.ChooseShedTarget(placement.GoalFreeMemory, bytes, e.config.Self, e.now)
	case e.isSolicited():
		shedding.solicitedBytes -= bytes
		return shedding.solicitor
	case shedding.IsSolicited:
		return 0
	}
	return e.policy.ChooseShedTarget(placement.GoalBalance, bytes, e.config.Self, e.now)
}

func (s *sheddingState) recordProgress(now time.Duration) {
	s.progressAt, s.declineCount, s.pause, s.pausedUntil, s.declinedFigure = now, 0, 0, 0, 0
}

func (s *sheddingState) countDecline(now time.Duration) {
	if now < s.pausedUntil {
		return
	}
	if s.declineCount++; s.declineCount == maxDeclineCount {
		s.pause = min(max(2*s.pause, minShedPause), maxShedPause)
		s.declineCount, s.pausedUntil, s.declinedFigure = 0, now+s.pause, max(s.declinedFigure, s.Figure)
	}
}

// chargeBytes counts an offered group, or with negative bytes a declined one.
func (s *sheddingState) chargeBytes(bytes int64) {
	s.ExcessBytes -= bytes
	s.paceBudget.Spend(float64(bytes))
	s.urgentBudget.Spend(float64(bytes))
}
