package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file plans the views that demote a silent member and promote it again. journal/demotion-membership.md has the reasons.

const (
	minDemotionMemberCount = 3
	// maxMassDemotionCount bounds the silent members of different racks that are demoted before their deaths.
	maxMassDemotionCount = 64
	// Such members are demoted without delay if at most one in shardsPerLostCopy of their shards has no copy left.
	shardsPerLostCopy = 8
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

// planDemotion demotes members in d, whose view must have no other change.
func (c *coordinator) planDemotion(d *draft) {
	members := c.selectDemotions(d)
	if len(members) == 0 || !c.canCommitOptionalChange(d) {
		return
	}
	// The previous view may have named backups, which need time for their refill.
	dueTime := c.viewTime + c.timing.viewGap
	for _, member := range members {
		dueTime = max(dueTime, c.getServiceExpiryTime(member))
	}
	if c.now < dueTime {
		c.planSoon(dueTime)
		return
	}
	for _, member := range members {
		member.DemotedEpoch, member.DemotionUnixMilli = d.getNextEpoch(), c.config.GetWallTime().UnixMilli()
		member.RecentDemotionCount++
		s := c.sessions[member.ID]
		s.demotionTime, s.proposedDemotionEpoch = c.now, member.DemotedEpoch
	}
}

// selectDemotions returns the records in d of the members to demote. That is done at once if they are in one rack, or if most of
// their shards can be inherited. Otherwise each keeps its shards for massDemotionDelay, since it may return before the others.
func (c *coordinator) selectDemotions(d *draft) []*replicated.Record {
	if c.config.DisablesDemotion || len(d.Members) < minDemotionMemberCount || d.IsQuorumStopped() {
		return nil
	}
	var silent []*replicated.Record
	var firstOwner *replicated.Record
	hasResponsiveMember, isInOneRack := false, true
	for index := range d.Members {
		member := &d.Members[index]
		switch check := c.silences.findCheck(member.ID); {
		case c.isFromBeforeRestart(member):
			return nil
		case member.IsDemoted():
		case member.Stage != replicated.StageAlive || check.isSilent() || c.detector.IsSuspect(member.ID):
			silent = append(silent, member)
			if firstOwner == nil || firstOwner.Site != "" {
				firstOwner = member
			}
			isInOneRack = isInOneRack && (member.Site != "" || member.SharesRack(&firstOwner.Member)) // other sites own no shards
		default:
			hasResponsiveMember = true
		}
	}
	if !hasResponsiveMember {
		return nil
	}
	// The coordinator itself may be the cause of more, and their pings would add to its load.
	isPlausible := len(silent) <= min(maxMassDemotionCount, len(d.Members)/2)
	if !isInOneRack && (!isPlausible || !d.areMostShardsInheritable(silent)) {
		silent = slices.DeleteFunc(silent, func(member *replicated.Record) bool {
			return c.now < c.sessions[member.ID].grantTime+c.timing.massDemotionDelay || member.Stage == replicated.StageAlive && !isPlausible
		})
	}
	return c.selectConfirmed(silent)
}

// areMostShardsInheritable reports whether few shards of the silent members have a silent backup or arbiter, or no backup.
func (d *draft) areMostShardsInheritable(silent []*replicated.Record) bool {
	isSilent := make(map[view.MemberID]bool, len(silent))
	for _, member := range silent {
		isSilent[member.ID] = true
	}
	ownedCount, lostCount := 0, 0
	for index, backup := range d.Backups {
		if !isSilent[d.Shards[index].Owner] {
			continue
		}
		if ownedCount++; backup.Member == 0 || isSilent[backup.Member] || isSilent[backup.Arbiter] {
			lostCount++
		}
	}
	return ownedCount > 0 && lostCount*shardsPerLostCopy <= ownedCount
}

// selectConfirmed returns the dead members of silent. If the observers have confirmed the silence of a live one, it
// adds each that leaves the coordinator's ping unanswered.
func (c *coordinator) selectConfirmed(silent []*replicated.Record) []*replicated.Record {
	isConfirmed := slices.ContainsFunc(silent, func(member *replicated.Record) bool {
		check := c.silences.findCheck(member.ID)
		return check != nil && check.isConfirmed() && c.disk.durableSerial >= check.diskSerial
	})
	return slices.DeleteFunc(silent, func(member *replicated.Record) bool {
		if member.Stage != replicated.StageAlive {
			return false
		}
		c.silences.startChecks(member.ID) // No member may have reported it.
		return !isConfirmed || !c.silences.findCheck(member.ID).isSilent() || member.HasPredecessor()
	})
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

// planPromotions promotes the demoted members that have answered their demotion. If only
// demoted members remain it promotes them all, since the shards need an owner.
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

// assignShards returns the shard table of the draft's view, which has the epoch d.Epoch, and the replicas of each shard.
func (d *draft) assignShards() (shards []view.Shard, backups []view.Replicas) {
	members, previous := make([]view.Member, len(d.Members)), slices.Clone(d.Shards)
	isUnsuitable := func(member *replicated.Record) bool {
		return member.IsUnstable() || slices.Contains(d.shardless, member.ID)
	}
	hasStableOwner := replicated.FindFirst(d.Members, func(member *replicated.Record) bool {
		return member.Stage == replicated.StageAlive && !member.Draining && !member.IsDemoted() && !isUnsuitable(member)
	}) != nil
	var dead []view.MemberID
	var demotedIDs []view.MemberID
	var replaying []int
	maxCapBytes := d.computeReserve().MaxEffectiveCap
	for index := range d.Members {
		member := &d.Members[index]
		if member.Stage != replicated.StageAlive {
			dead = append(dead, member.ID)
		}
		members[index] = member.Member
		if members[index].CapBytes = min(member.CapBytes, maxCapBytes); d.ignoresSites {
			members[index].Site = ""
		}
		members[index].Draining = member.Draining || isUnsuitable(member) && hasStableOwner
		if member.HasPredecessor() && member.JoinVersion == d.Version {
			inheritShards(previous, &member.Predecessor.Member, d.Epoch)
		}
		if member.HasPredecessor() && !members[index].Draining &&
			!slices.ContainsFunc(previous, func(shard view.Shard) bool { return shard.Owner == member.ID }) {
			members[index].Draining, replaying = true, append(replaying, index) // its replay may need all of its memory
		}
		if member.DemotedEpoch == d.Epoch {
			demotedIDs = append(demotedIDs, member.ID)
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
	shards = view.AssignBackedUpShards(previous, d.Backups, members, dead, d.Epoch)
	for index, shard := range previous {
		if len(demotedIDs) > 0 && !slices.Contains(demotedIDs, shard.Owner) {
			shards[index] = shard
		}
	}
	return shards, view.ChooseBackups(d.Backups, shards, members, dead)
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
