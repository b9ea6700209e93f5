package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file plans the views that demote a silent member and promote it again. journal/demotion-membership.md has the reasons.

const (
	minDemotionMemberCount = 3
	// One of membersPerDemotion members may be demoted at a time, and one in a smaller cluster.
	membersPerDemotion = 8
	// reservedEpochCount epochs below the limit are left for promotions, removals and joins.
	reservedEpochCount = 32
	// A member's demotions are forgotten after stabilityFactor failure timeouts without another.
	stabilityFactor = 10
)

// demotionProgress is the part of a session that demotions and promotions depend on.
type demotionProgress struct {
	// The member's last unimpaired renewal arrived at serviceTime. It knew of the demotion in answeredDemotionEpoch.
	serviceTime           time.Duration
	answeredDemotionEpoch uint32
	// This coordinator last proposed to demote the member at demotionTime, for the view with proposedDemotionEpoch.
	demotionTime          time.Duration
	proposedDemotionEpoch uint32
	// isReported is set if a server has found this worker silent since serviceTime.
	isReported bool
}

// getDemotionAge counts from the start of the term for a demotion by an earlier coordinator.
func (s *session) getDemotionAge(now time.Duration) time.Duration {
	return now - max(s.createTime, s.demotionTime)
}

// planDemotion demotes at most one member in d, whose view must have no other change.
func (c *coordinator) planDemotion(d *draft) {
	member := c.selectDemotion(d)
	if member == nil || !c.canCommitOptionalChange(d) {
		return
	}
	// A node that skips the previous view cannot use the witness's report.
	if dueTime := max(c.getServiceExpiryTime(member), c.viewTime+c.timing.viewGap); c.now < dueTime {
		c.planSoon(dueTime)
		return
	}
	member.DemotedEpoch, member.DemotionUnixMilli = d.getNextEpoch(), c.config.GetWallTime().UnixMilli()
	member.RecentDemotionCount++
	s := c.sessions[member.ID]
	s.demotionTime, s.proposedDemotionEpoch = c.now, member.DemotedEpoch
}

// selectDemotion returns the record in d of the member to demote, or nil. Moved shards return to service only once all
// other members have reported. So a live member keeps its shards unless it is the only silent one: it may return first.
func (c *coordinator) selectDemotion(d *draft) *replicated.Record {
	if c.config.DisablesDemotion || len(d.Members) < minDemotionMemberCount || d.IsQuorumStopped() {
		return nil
	}
	var dead, silent *replicated.Record
	var demotedCount, responsiveCount int
	for index := range d.Members {
		member := &d.Members[index]
		switch check := c.findSilenceCheck(member.ID); {
		case c.isFromBeforeRestart(member):
			return nil
		case member.IsDemoted():
			demotedCount++
		case member.Stage != replicated.StageAlive:
			dead = member
		case check != nil && check.isOverdue && !check.isAnswered || c.detector.IsSuspect(member.ID):
			silent = member
		default:
			responsiveCount++
		}
	}
	if responsiveCount == 0 || demotedCount >= max(1, len(d.Members)/membersPerDemotion) {
		return nil
	}
	if silent != nil && responsiveCount == len(d.Members)-1 {
		if check := c.findSilenceCheck(silent.ID); check != nil && check.isConfirmed() && !c.isRebuilding(silent.ID) &&
			c.disk.durableSerial >= check.diskSerial {
			return silent
		}
		c.startSilenceChecks(silent.ID) // No member may have reported it.
	}
	// Among several failures a demotion gains little, and would delay the removals unless those are overdue anyway.
	if dead != nil && (responsiveCount == len(d.Members)-1 || c.now >= c.sessions[dead.ID].grantTime+2*dead.FailureTimeout) {
		return dead
	}
	return nil
}

// isRebuilding reports whether the members may still be reporting for an earlier view. Each view restarts that, so the
// demotions of a member that runs only briefly could keep it from ever finishing. No member finishes before all have reported.
func (c *coordinator) isRebuilding(silentID view.MemberID) bool {
	latest := slices.MaxFunc(c.getState().Shards, func(a, b view.Shard) int { return cmp.Compare(a.Epoch, b.Epoch) })
	var removalEpoch uint32
	for _, departed := range c.getState().Departures {
		removalEpoch = max(removalEpoch, departed.Epoch)
	}
	hasFinished := func(member *replicated.Record) bool {
		return member.ID != silentID && c.sessions[member.ID].recoveredEpoch >= max(latest.Epoch, removalEpoch)
	}
	// The groups of a dead member have no common end: a member that gets none of them finishes at once.
	isRecovering := func(member *replicated.Record) bool {
		return c.isRecovering && member.ID != silentID && c.sessions[member.ID].recoveredEpoch < removalEpoch
	}
	return replicated.FindFirst(c.getState().Members, hasFinished) == nil ||
		replicated.FindFirst(c.getState().Members, isRecovering) != nil ||
		replicated.FindFirst(c.getState().Members, (*replicated.Record).HasPredecessor) != nil
}

// canCommitOptionalChange reports whether a view that the cluster does not need can be committed safely.
// A write to a faulty disk would stop the quorum checks, and without a usable clock no epoch is spare.
func (c *coordinator) canCommitOptionalChange(d *draft) bool {
	limit, isUsable := getEpochLimit(c.config.GetWallTime(), c.epochOffset, d.Epoch)
	return isUsable && d.getNextEpoch()+reservedEpochCount <= limit && c.hasRecentQuorum() &&
		!slices.ContainsFunc(d.Voters, c.hasDiskFault)
}

func (c *coordinator) hasDiskFault(v replicated.Voter) bool {
	member := c.getState().FindNode(v.Node)
	if member == nil || member.Stage != replicated.StageAlive {
		return false
	}
	latest := c.sessions[member.ID].renewal
	return latest != nil && latest.HasDiskFault
}

// canStoreChange reports whether a quorum of the voters, this one among them, has working disks.
func (c *coordinator) canStoreChange() bool {
	voters := c.getState().Voters
	working := slices.DeleteFunc(slices.Clone(voters), func(v replicated.Voter) bool { return c.hasDiskFault(v) || !c.isResponsive(v) })
	return c.getDiskFault() == nil && len(working) >= replicated.GetQuorumSize(len(voters))
}

// planPromotions promotes the demoted members that have answered their demotion. A delay would prolong the wait of every
// shard that is incomplete. If only demoted members remain it promotes them all, since the shards need an owner.
func (c *coordinator) planPromotions(d *draft) {
	needsOwner := replicated.FindFirst(d.Members, func(member *replicated.Record) bool { return !member.IsDemoted() }) == nil
	for index := range d.Members {
		member := &d.Members[index]
		if !member.IsDemoted() {
			continue
		}
		s := c.sessions[member.ID]
		if needsOwner || s.answeredDemotionEpoch == member.DemotedEpoch && s.deathCause == "" {
			member.PromotedEpoch, member.DemotionUnixMilli = d.getNextEpoch(), 0
		}
	}
}

// planStability forgets old demotions. An unstable member then gets its shards back, so all members must be able to report.
func (c *coordinator) planStability(d *draft) {
	isAbsent := func(member *replicated.Record) bool {
		return member.IsDemoted() || member.Stage != replicated.StageAlive || c.detector.IsSuspect(member.ID)
	}
	for index := range d.Members {
		member := &d.Members[index]
		if member.RecentDemotionCount > 0 &&
			c.sessions[member.ID].getDemotionAge(c.now) >= stabilityFactor*member.FailureTimeout &&
			!c.isRecovering && replicated.FindFirst(d.Members, isAbsent) == nil && c.canCommitOptionalChange(d) {
			c.needsEpoch = c.needsEpoch || member.IsUnstable()
			member.RecentDemotionCount = 0
		}
	}
}

// findDemotionWaitCondition returns why joins and drains wait for a demoted member, or "". The shards that they
// move would be out of service until it returns. updateRecovery covers a dead member.
func (c *coordinator) findDemotionWaitCondition() string {
	member := replicated.FindFirst(c.getState().Members, func(member *replicated.Record) bool {
		return member.IsDemoted() && member.Stage == replicated.StageAlive && !c.isFromBeforeRestart(member) &&
			c.sessions[member.ID].getDemotionAge(c.now) < c.timing.maxAbsenceWait
	})
	if member == nil {
		return ""
	}
	return fmt.Sprintf("node %d is demoted, and has neither returned nor been fenced", member.Node)
}

// assignShards returns the shard table of the draft's view, which has the epoch d.Epoch.
func (d *draft) assignShards() []view.Shard {
	members, previous := make([]view.Member, len(d.Members)), slices.Clone(d.Shards)
	isUnsuitable := func(member *replicated.Record) bool {
		return member.IsUnstable() || slices.Contains(d.shardless, member.ID)
	}
	hasStableOwner := replicated.FindFirst(d.Members, func(member *replicated.Record) bool {
		return member.Stage == replicated.StageAlive && !member.Draining && !member.IsDemoted() && !isUnsuitable(member)
	}) != nil
	var dead []view.MemberID
	var demotedID view.MemberID
	var replaying []int
	for index := range d.Members {
		member := &d.Members[index]
		if member.Stage != replicated.StageAlive {
			dead = append(dead, member.ID)
		}
		members[index] = member.Member
		members[index].Draining = member.Draining || isUnsuitable(member) && hasStableOwner
		if member.HasPredecessor() && member.JoinVersion == d.Version {
			inheritShards(previous, &member.Predecessor.Member, d.Epoch)
		}
		if member.HasPredecessor() && !members[index].Draining &&
			!slices.ContainsFunc(previous, func(shard view.Shard) bool { return shard.Owner == member.ID }) {
			members[index].Draining, replaying = true, append(replaying, index) // its replay may need all of its memory
		}
		switch d.Epoch {
		case member.DemotedEpoch:
			demotedID = member.ID
		case member.PromotedEpoch:
			reassignShards(previous, &members[index])
		}
	}
	canOwn := func(member view.Member) bool {
		return !member.Draining && !member.IsDemoted() && !slices.Contains(dead, member.ID)
	}
	if !slices.ContainsFunc(members, canOwn) { // They are still better owners than the members that leave.
		for _, index := range replaying {
			members[index].Draining = false
		}
	}
	shards := view.AssignShards(previous, members, dead, d.Epoch)
	for index, shard := range previous {
		if demotedID != 0 && shard.Owner != demotedID {
			shards[index] = shard
		}
	}
	return shards
}

// reassignShards has the shards that were rebuilt without the member promoted rebuilt with it.
// They return to it unless it is draining.
func reassignShards(shards []view.Shard, promoted *view.Member) {
	for index := range shards {
		if shard := &shards[index]; shard.Epoch == promoted.DemotedEpoch {
			shard.Epoch = promoted.PromotedEpoch
			if !promoted.Draining {
				shard.Owner = promoted.ID
			}
		}
	}
}

func (m *member) logDemotion() {
	if m.isDemoted() {
		m.logger.Warn("this node was silent and is demoted; it keeps its locks", "epoch", m.view.Epoch)
	} else {
		m.logger.Info("this node is promoted again", "epoch", m.view.Epoch)
	}
}

// noteView is called when the change applied, which has a new view, is committed.
func (c *coordinator) noteView(applied *replicated.Change) {
	c.viewTime = c.now
	for _, member := range applied.Members {
		if member.IsWorker() {
			continue
		}
		switch applied.Epoch {
		case member.DemotedEpoch:
			c.logger.Warn("demoted a silent member; it keeps its locks", "demoted_node", member.Node, "epoch", applied.Epoch)
		case member.PromotedEpoch:
			c.logger.Info("promoted a member", "promoted_node", member.Node, "epoch", applied.Epoch,
				"recent_demotion_count", member.RecentDemotionCount)
		}
	}
}
