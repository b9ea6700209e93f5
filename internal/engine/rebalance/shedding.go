package rebalance

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file moves groups in bulk, for memory, balance or a drain. The sweep finds the groups.

const (
	// After maxRejectionCount rejected offers in a row, shedding pauses. The pause doubles until a group moves.
	maxRejectionCount = 32
	minShedPause      = 8 * time.Millisecond
	maxShedPause      = time.Second
	// Balance is not urgent, and a stale share has all nodes reject it. It pauses after balanceWindow
	// rejections, and has as many open offers, and one more for each move since its last pause.
	balanceWindow = 4
	// maxBalanceWindow keeps a node whose network limits its leveling from queueing offers ahead of requests.
	maxBalanceWindow = 64
	// Balance offers about batchBytes in a row to one target, so that the moves of small groups share their packets.
	batchBytes = 64 << 10
	// A pause ends once the node's placement.Node.GetFill is retryFill above
	// any that was rejected, since targets compare it with their own.
	retryFill = 10
	// Within urgentPercent of the cap from a refusal, a node sheds any group.
	// Within backpressurePercent it slows pipelining clients.
	urgentPercent       = 3
	backpressurePercent = 1
	// A move costs the budget its bytes and migrationBytes more.
	migrationBytes = 1 << 10
	// From minBusyRate operations a second, balance saves up its budget for at most busyBurstTime.
	minBusyRate   = 1000
	busyBurstTime = 8 * time.Millisecond
	// progressTimeout is how long after its last move a node still asks for backpressure.
	progressTimeout = 100 * time.Millisecond
	// drainFillTimeout is how long a drain tries to keep its targets from refusing requests.
	drainFillTimeout = 200 * time.Millisecond
	// capPerGrowthStep gives the growth at which the node decides again without waiting for housekeeping.
	capPerGrowthStep = 256
)

type sheddingState struct {
	placement.Shedding
	// budget paces balance, in bytes.
	budget placement.Budget
	// lowestBytes is the node's lowest usage since the decision.
	lowestBytes int64
	// operationCount and acceptedOfferCount are the node's counters at the decision.
	operationCount, acceptedOfferCount uint64
	// progressAt is when the trigger began or last moved a group.
	progressAt                time.Duration
	rejectionCount, moveCount int
	pause, pausedUntil        time.Duration
	// rejectedMetric is the highest Metric that has led to a pause since the last progress.
	rejectedMetric int64
	// passRank is the highest rank of the sweep's running pass, and leftBytes what that has not offered, by rank.
	passRank     rank
	leftBytes    [rankCount]int64
	largestBytes int64

	// batchTarget is offered the next batchLeftBytes.
	batchTarget    view.MemberID
	batchLeftBytes int64

	// requester has asked for requestedBytes, until requestedUntil.
	requester      view.MemberID
	requestedBytes int64
	requestedUntil time.Duration
	// isRequesting is set while this node asks others for groups.
	isRequesting bool
}

func (s *sheddingState) recordProgress(now time.Duration) {
	s.endPause()
	s.progressAt, s.rejectedMetric = now, 0
}

func (s *sheddingState) endPause() { s.rejectionCount, s.pause, s.pausedUntil = 0, 0, 0 }

func (s *sheddingState) countRejection(now time.Duration) {
	s.batchLeftBytes = 0
	if now < s.pausedUntil {
		return
	}
	s.rejectionCount++
	if s.rejectionCount == maxRejectionCount ||
		s.rejectionCount == balanceWindow && s.Trigger == placement.TriggerBalance {
		s.moveCount = 0
		s.pause = min(max(2*s.pause, minShedPause), maxShedPause)
		s.rejectionCount, s.pausedUntil, s.rejectedMetric = 0, now+s.pause, max(s.rejectedMetric, s.Metric)
	}
}

// IsShedding reports whether the node moves groups in bulk.
func (r *Rebalancer) IsShedding() bool { return r.shedding.Trigger != placement.TriggerNone }

// NeedsBackpressure reports whether the node is close to refusing locks while other nodes are taking its groups.
func (r *Rebalancer) NeedsBackpressure() bool {
	shedding := &r.shedding
	if shedding.Trigger != placement.TriggerMemory {
		return false
	}
	hasOpenOffers := r.master.Counters.OutgoingCount > 0 && shedding.rejectionCount == 0 && shedding.pause == 0
	return (r.Now-shedding.progressAt < progressTimeout || hasOpenOffers) && r.isCloseToRefusal(backpressurePercent)
}

// isCloseToRefusal reports whether less than percent of the cap is left before a large connection is refused.
func (r *Rebalancer) isCloseToRefusal(percent int64) bool {
	return !r.Memory.CanAllocate(0, r.Memory.Admission-r.Memory.GetHeadroom(math.MaxUint8)-r.Memory.EffectiveCap*percent/100)
}

// CheckGrowth renews the decision to shed between two housekeepings, in which
// a fast client could fill the memory between the shed level and refusal.
func (r *Rebalancer) CheckGrowth() {
	shedding, usedBytes := &r.shedding, r.Memory.GetUsedBytes()
	shedding.lowestBytes = min(shedding.lowestBytes, usedBytes)
	if usedBytes > max(r.Memory.Shed, shedding.lowestBytes+r.Memory.EffectiveCap/capPerGrowthStep) && !r.isGrowthFromMigrations() {
		r.updateShedding()
		r.renewSearchBudget()
	}
}

// isGrowthFromMigrations reports whether the node has accepted an offer and served no operation since the decision.
// Such growth waits for the next operation or housekeeping. Otherwise each migration
// between nodes near their shed levels would trigger another at its target.
func (r *Rebalancer) isGrowthFromMigrations() bool {
	return r.master.Counters.AcceptedOfferCount != r.shedding.acceptedOfferCount && r.countOperations() == r.shedding.operationCount
}

func (r *Rebalancer) countOperations() uint64 {
	return r.Activity.Client.Count + r.Activity.Master.Count
}

func (r *Rebalancer) updateShedding() {
	shedding, self := &r.shedding, r.Describe()
	var next placement.Shedding
	switch {
	case r.master.Counters.GroupCount == 0:
	case r.IsDraining:
		next = placement.Shedding{Trigger: placement.TriggerDrain, ExcessBytes: r.CapBytes}
		// Once no target has room below its admission watermark, the rest of the drain uses the reserve.
		if shedding.Trigger != placement.TriggerDrain || shedding.Metric != 0 && r.Now-shedding.progressAt < drainFillTimeout {
			next.Metric = placement.ComputeDrainFill(r.CapBytes, r.View.Members)
		}
	case r.isRemastering():
		next = self.DecideShedding(shedding.Shedding)
		if next.Trigger == placement.TriggerNone && r.hasRebalanceRequest() {
			next = self.AnswerRebalanceRequest(shedding.requestedBytes)
		}
	}
	if next.Trigger != shedding.Trigger {
		shedding.recordProgress(r.Now)
		shedding.moveCount = 0
		// The rest of the running pass says nothing about all groups.
		shedding.passRank, shedding.leftBytes[rankLarge] = rankLarge, r.CapBytes
	}
	if next.Trigger == placement.TriggerMemory && shedding.pause != 0 &&
		next.Metric >= shedding.rejectedMetric+retryFill {
		shedding.endPause()
	}
	shedding.Shedding, shedding.lowestBytes = next, r.Memory.GetUsedBytes()
	shedding.operationCount, shedding.acceptedOfferCount = r.countOperations(), r.master.Counters.AcceptedOfferCount
}

// requestRebalance asks one member for groups while the node is far below its share, as after it has joined.
func (r *Rebalancer) requestRebalance() {
	self := r.Describe()
	bytes := self.DecideRebalanceRequest(r.shedding.isRequesting, node.HousekeepingInterval)
	r.shedding.isRequesting = bytes > 0 && r.isRemastering()
	if r.shedding.isRequesting {
		source := r.Loads.ChooseTarget(placement.GoalHighMastery, 0, r.Self, r.Now)
		network.Send(r.Network, source, peer.RebalanceRequest{Bytes: bytes})
	}
}

func (r *Rebalancer) handleRebalanceRequest(sender view.MemberID, message peer.RebalanceRequest) {
	shedding := &r.shedding
	shedding.requester, shedding.requestedBytes = sender, message.Bytes
	shedding.requestedUntil = r.Now + node.HousekeepingInterval
	r.updateShedding()
}

func (r *Rebalancer) hasRebalanceRequest() bool {
	shedding := &r.shedding
	return r.Now < shedding.requestedUntil && shedding.requestedBytes > 0 && r.IsAlive(shedding.requester)
}

// canShed reports whether the node may offer another group in bulk now. Only balance is subject to the budget.
func (r *Rebalancer) canShed() bool {
	shedding := &r.shedding
	if shedding.ExcessBytes <= 0 || r.Now < shedding.pausedUntil || !r.hasMigrationCapacity() {
		return false
	}
	return shedding.Trigger != placement.TriggerBalance ||
		r.master.Counters.OutgoingCount < min(balanceWindow+shedding.moveCount, maxBalanceWindow) && r.hasBudget()
}

func (r *Rebalancer) hasBudget() bool {
	// Traffic wakes a busy node often enough to spread its moves, which delays requests less than a burst does.
	burstTime := node.HousekeepingInterval
	if r.Activity.Master.Get()+r.Activity.Client.Get() >= minBusyRate {
		burstTime = busyBurstTime
	}
	rate := float64(max(placement.ComputeMigrationRate(r.GetFairShare()), r.shedding.BytesPerSecond))
	return r.shedding.budget.Refill(r.Now, rate, rate*burstTime.Seconds()) > 0
}

// considerShedding offers an active copy to another node if its rank allows, and reports whether it did.
func (r *Rebalancer) considerShedding(cell arena.Cell) bool {
	groupCopy := r.master.GetCopy(cell)
	if groupCopy.CellCount == 0 && !groupCopy.IsPinned() {
		return false // an empty group is evicted instead
	}
	bytes := r.master.CountBytes(groupCopy)
	groupRank := r.rankGroup(groupCopy, bytes)
	if groupRank > r.getMaxShedRank() || !r.canMigrate(cell, groupCopy) || !r.canShed() {
		r.shedding.leftBytes[groupRank] += bytes
		return false
	}
	shedding := &r.shedding
	if !r.offerGroup(cell, r.chooseShedTarget(bytes), shedding.Trigger, shedding.Metric) {
		shedding.countRejection(r.Now)
		return false
	}
	shedding.ExcessBytes -= bytes
	if shedding.Trigger == placement.TriggerBalance {
		if shedding.BytesPerSecond == 0 { // leveling keeps its pace however small the groups are
			bytes += migrationBytes
		}
		shedding.budget.Spend(float64(bytes))
	}
	return true
}

// finishShedding takes the result of the offer of a group of the given size to target.
func (r *Rebalancer) finishShedding(target view.MemberID, bytes int64, result master.MigrationResult) {
	shedding := &r.shedding
	switch result {
	case master.MigrationCommitted:
		shedding.recordProgress(r.Now)
		shedding.moveCount++
	case master.MigrationRejected:
		// The added bytes stay in the target's metrics, which makes it a less likely choice.
		shedding.ExcessBytes += bytes
		shedding.countRejection(r.Now)
		if r.NeedsBackpressure() {
			r.Loads.MarkFullFor(target, bytes, r.Now, minShedPause) // so that the next offers go elsewhere
		}
	case master.MigrationAborted:
	}
}

func (r *Rebalancer) chooseShedTarget(bytes int64) view.MemberID {
	switch shedding := &r.shedding; {
	case shedding.Trigger != placement.TriggerBalance:
		return r.Placement.ChooseShedTarget(placement.GoalFreeMemory, bytes, r.Self, r.Now)
	case r.hasRebalanceRequest():
		shedding.requestedBytes -= bytes
		return shedding.requester
	case shedding.IsRequested:
		return 0
	case shedding.batchLeftBytes < bytes:
		shedding.batchTarget = r.Placement.ChooseShedTarget(placement.GoalBalance, bytes, r.Self, r.Now)
		shedding.batchLeftBytes = batchBytes
	}
	r.shedding.batchLeftBytes -= bytes
	return r.shedding.batchTarget
}
