package membership

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// draft is the state that the coordinator's next change will produce. One
// change is proposed at a time, so everything that became due meanwhile shares it.
// Workers is that of the current state, and immutable, until workerPlanner.planChange copies it.
type draft struct {
	replicated.State
	// departed lists the members that the draft removes.
	departed []replicated.Departure
	// shardless lists the members that decline shards.
	shardless []view.MemberID
	// ignoresSites is set if the servers of all sites get shards.
	ignoresSites bool
	// minEpoch is above every epoch that the draft's joiners have saved, or that the disk may have lost.
	minEpoch uint32
}

func (d *draft) removeMember(member replicated.Record) {
	d.removePredecessor(&member)
	d.recordLoss(&member)
	records := d.GetRecords(member.Role)
	*records = replicated.DeleteMember(*records, member.ID)
	d.departed = append(d.departed, replicated.Departure{
		ID: member.ID, Node: member.Node, Incarnation: member.Incarnation, Name: member.Name, Role: member.Role,
		JoinEpoch: member.JoinEpoch, JoinVersion: member.JoinVersion, Version: d.Version,
		Cause: member.Cause, AgentTimeout: member.AgentTimeout, History: member.History,
	})
	if member.AgentTimeout != 0 {
		d.departed[len(d.departed)-1].FenceScope = new(member.Fence.GetScope(member.GetFenceTarget()))
	}
}

// getNextEpoch returns the epoch that the draft gets if it changes the view. An admission can raise it.
func (d *draft) getNextEpoch() uint32 { return max(d.Epoch+1, d.minEpoch) }

// changesMembers reports whether the servers of the draft's view differ from those of current.
func (d *draft) changesMembers(current *replicated.State) bool {
	return !haveSameView(d.Members, current.Members)
}

func haveSameView(first, second []replicated.Record) bool {
	return slices.EqualFunc(first, second, func(a, b replicated.Record) bool { return a.HasSameView(&b) })
}

// listModifiedRecords returns the records of next that previous lacks or has in another form. Both are sorted by ID.
func listModifiedRecords(previous, next []replicated.Record) (modified []replicated.Record) {
	for index := range next {
		for len(previous) > 0 && previous[0].ID < next[index].ID {
			previous = previous[1:]
		}
		if len(previous) == 0 || previous[0] != next[index] {
			modified = append(modified, next[index])
		}
	}
	return modified
}

func (c *coordinator) proposeNextChange() {
	current := c.getState()
	d := &draft{State: *current, minEpoch: c.member.savedEpoch + 1, shardless: c.listShardlessMembers()}
	d.Version++
	d.Members, d.Voters, d.PolicyPaused = slices.Clone(current.Members), slices.Clone(current.Voters), c.policyPaused

	c.planDisabledFences(d.Members)
	mayChangeView := !c.mustAwaitEpoch()
	if !mayChangeView {
		c.deferPredecessorTimeouts()
	}
	c.planEndOfRestart(d)
	c.monitorSuspendedMembers()
	c.detectFailures()
	c.updateRecovery()
	c.updateReportCompleteness()
	if mayChangeView {
		c.planRemovals(d, current.Members)
		c.planDrains(d)
		c.planCaps(d.Members)
		c.planSuccessions(d, view.RoleServer)
		c.planJoins(d)
		c.planPromotions(d)
		c.planStability(d)
		c.planReserve(d)
		if !c.needsEpoch && !d.changesMembers(current) {
			c.planDemotion(d)
		}
		c.planShardlessMembers(d)
		c.planShardSites(d)
	}
	c.planShutdown(d)
	c.planVoters(d)

	next := &replicated.Change{Members: listModifiedRecords(current.Members, d.Members)}
	changesView := d.changesMembers(current) || c.needsEpoch && mayChangeView
	if changesView {
		if d.Epoch = d.getNextEpoch(); d.Epoch > view.MaxEpoch {
			c.logger.Error("cannot change the view: the epochs are exhausted", "epoch", current.Epoch)
			return
		}
		next.Moves, next.BackupMoves = d.listShardMoves(!c.config.DisablesDemotion)
		c.needsEpoch = false
	}
	changesServers := changesView || len(next.Members) > 0 || d.PolicyPaused != current.PolicyPaused ||
		d.RestartVersion != current.RestartVersion || !slices.Equal(d.Voters, current.Voters) ||
		!slices.Equal(d.PreviousVoters, current.PreviousVoters)
	next.Members = append(next.Members, c.workers.planChange(d, mayChangeView && d.getNextEpoch() <= view.MaxEpoch)...)
	next.Departures, d.ExpiredVersion = d.departed, c.findExpiredVersion()
	if !changesServers && len(next.Members)+len(next.Departures) == 0 && d.ExpiredVersion == current.ExpiredVersion {
		return
	}
	slices.SortFunc(next.Members, func(a, b replicated.Record) int { return cmp.Compare(a.ID, b.ID) })
	next.Header, c.isProposing = d.Header, true
	recordEpoch(next)
	if changesServers {
		c.paceChange()
	}
	c.replica.proposeChange(next)
}

// recordEpoch marks the joins and departures of c with its epoch, and demotes the predecessors that it creates.
func recordEpoch(c *replicated.Change) {
	for index := range c.Members {
		member, demotedEpoch := &c.Members[index], c.Epoch
		if member.JoinVersion != c.Version {
			continue
		}
		if member.JoinEpoch = c.Epoch; member.IsWorker() {
			demotedEpoch = c.WorkerVersion
		}
		if member.HasPredecessor() && !member.Predecessor.IsDemoted() {
			// The same change may have promoted the worker.
			member.Predecessor.DemotedEpoch, member.Predecessor.PromotedEpoch = demotedEpoch, min(member.Predecessor.PromotedEpoch, demotedEpoch-1)
		}
	}
	for index := range c.Departures {
		c.Departures[index].Epoch = c.Epoch
	}
}

// listShardMoves names backups only if hasBackups is set, since only a demotion replaces a silent one.
func (d *draft) listShardMoves(hasBackups bool) (moves replicated.MoveList, backupMoves replicated.BackupMoveList) {
	shards, backups := d.assignShards()
	current := view.View{Backups: d.Backups}
	for index, shard := range shards {
		if shard != d.Shards[index] {
			moves = append(moves, [2]uint16{uint16(index), uint16(shard.Owner)})
		}
		if !hasBackups {
			backups[index] = view.Replicas{}
		}
		if backups[index] != current.GetBackup(index).Replicas {
			backupMoves = append(backupMoves, [3]uint16{uint16(index), uint16(backups[index].Member), uint16(backups[index].Arbiter)})
		}
	}
	return moves, backupMoves
}

// planCaps follows the members that have changed their memory caps. It does
// not wait for a recovery, which may need the memory or must not count on it.
func (c *coordinator) planCaps(records []replicated.Record) {
	for index := range records {
		if s := c.sessions[records[index].ID]; s.deathCause == "" && s.renewal != nil && s.renewal.CapBytes > 0 {
			records[index].CapBytes = s.renewal.CapBytes
		}
	}
}

// planDrains marks draining members, and removes those that ask to leave once
// they have passed on their vote, unless they keep it. If all members leave, the
// voters go in one change and stay voters, so that the cluster keeps its redundancy.
func (c *coordinator) planDrains(d *draft) {
	members := c.getState().Members
	canLeave := func(member *replicated.Record) bool { return member.Draining && c.sessions[member.ID].isLeaving() }
	isShutdown := replicated.FindFirst(members, func(member *replicated.Record) bool {
		return !canLeave(member)
	}) == nil
	for index := range members {
		member := &members[index]
		switch s := c.sessions[member.ID]; {
		case member.HasPredecessor():
		case canLeave(member) &&
			(isShutdown || s.keepsVote() || replicated.FindVoterOfNode(d.Voters, member.Node) == nil):
			d.removeMember(*member)
		case s.deathCause == "" && s.renewal != nil && c.needsDrain(member):
			c.planDrain(d, member)
		case s.deathCause == "" && s.renewal != nil && member.Draining:
			d.FindMember(member.ID).Draining = false // The drain was canceled.
		}
	}
}
