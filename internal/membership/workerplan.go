package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

const (
	// workerBurstCount changes of workers may follow each other without delay.
	workerBurstCount = 3
	// reservedServerCount of the MaxMemberCount entries are not given to workers.
	reservedServerCount = 64
)

// workerPlanner is the part of a coordinator that changes the worker table. Its changes move no shard,
// so they wait for no recovery and no other member. They have a rate limit of their own, which delays no server's change.
type workerPlanner struct {
	coordinator *coordinator
	limiter     rateLimiter
	// No change is planned before minPlanTime.
	minPlanTime time.Duration
	// resumeTime ends the last period in which the coordinator was paused or had no quorum. No silence counts from before it.
	resumeTime time.Duration
	// Until roundDeadline, the servers may wait for the workers' reports on a change of the shards.
	roundDeadline time.Duration
}

// planChange adds the due changes of workers to d, whose servers and shards are final. It returns the modified records.
// It raises the epoch only for the first worker, and once the exits of workers have used up the epoch's segments.
func (p *workerPlanner) planChange(d *draft, mayRaiseEpoch bool) []replicated.Record {
	c, current := p.coordinator, p.coordinator.getState()
	if !c.hasRecentQuorum() {
		p.resumeTime = c.now
	}
	if d.changesMembers(current) {
		p.roundDeadline = c.now + c.config.FailureTimeout
	}
	if c.now < p.minPlanTime {
		c.planSoon(p.minPlanTime)
		return nil
	}
	afterExit := replicated.Header{WorkerVersion: d.WorkerVersion + 1, WorkerExitCount: d.WorkerExitCount + 1}
	mayExit := mayRaiseEpoch || !afterExit.NeedsEpochForWorkers(&current.Header)
	d.Workers = slices.Clone(d.Workers)
	serverDepartureCount := len(d.departed)
	c.planDisabledFences(d.Workers)
	if mayExit {
		c.planRemovals(d, current.Workers)
		p.planDrains(d)
	}
	c.planCaps(d.Workers)
	p.planDemotions(d)
	if mayExit {
		c.planSuccessions(d, view.RoleWorker)
	}
	if mayExit || d.WorkerVersion != 0 {
		p.planJoins(d)
	}
	c.planIdleMembers(d, d.Workers)

	modified := listModifiedRecords(current.Workers, d.Workers)
	isSuccessor := func(worker replicated.Record) bool { return worker.JoinVersion == d.Version && worker.HasPredecessor() }
	if len(d.departed) > serverDepartureCount || slices.ContainsFunc(modified, isSuccessor) {
		d.WorkerExitCount++
	}
	if !haveSameView(d.Workers, current.Workers) {
		d.WorkerVersion++
	}
	if d.NeedsEpochForWorkers(&current.Header) && d.Epoch == current.Epoch {
		d.Epoch = d.getNextEpoch()
	}
	if len(modified) > 0 || len(d.departed) > serverDepartureCount { // Each server receives the change, and each voter stores it.
		interval := ScaleBoundedInterval(c.timing.heartbeat, d.CountMembers())
		p.minPlanTime = p.limiter.reserveTime(c.now, interval, workerBurstCount)
	}
	return modified
}

func (p *workerPlanner) planDrains(d *draft) {
	workers := p.coordinator.getState().Workers
	for index := range workers {
		worker := &workers[index]
		switch s := p.coordinator.sessions[worker.ID]; {
		case worker.HasPredecessor() || s.deathCause != "" || s.renewal == nil:
		case worker.Draining && s.isLeaving():
			d.removeMember(*worker)
		case worker.Draining != s.renewal.IsDraining:
			d.FindMember(worker.ID).Draining = s.renewal.IsDraining
		}
	}
}

// planDemotions demotes all silent workers, and promotes those that have answered their demotion.
// A wrong demotion costs only that worker's delegations, so no other node confirms the silence.
func (p *workerPlanner) planDemotions(d *draft) {
	c := p.coordinator
	mayDemote := !c.config.DisablesDemotion && !d.IsQuorumStopped() && c.hasRecentQuorum() && c.canStoreChange()
	for index := range d.Workers {
		worker := &d.Workers[index]
		switch s := c.sessions[worker.ID]; {
		case worker.IsDemoted():
			if s.answeredDemotionEpoch == worker.DemotedEpoch && s.deathCause == "" {
				worker.PromotedEpoch, worker.DemotionUnixMilli = d.WorkerVersion+1, 0
			}
		case !mayDemote || c.announcer.isPending[worker.Address]:
		case c.now >= p.getDemotionTime(worker, s):
			worker.DemotedEpoch, worker.DemotionUnixMilli = d.WorkerVersion+1, c.config.GetWallTime().UnixMilli()
			s.demotionTime, s.proposedDemotionEpoch = c.now, worker.DemotedEpoch
		case s.isReported || s.deathCause != "": // The others wait for the plan of the next quorum check.
			c.planSoon(p.getDemotionTime(worker, s))
		}
	}
}

// getDemotionTime returns when worker, whose session is s, counts as silent. That is never within a service lease.
func (p *workerPlanner) getDemotionTime(worker *replicated.Record, s *session) time.Duration {
	intervals, lastTime := newTiming(worker.FailureTimeout), max(s.createTime, s.serviceTime)
	timeout := intervals.election
	switch {
	case s.deathCause != "":
		return lastTime + intervals.serviceExpiry
	case !s.isReported && p.coordinator.now >= p.roundDeadline:
		// Nothing waits for it, and in an overloaded large cluster its demotion and promotion would add to the load.
		timeout += ScaleBoundedInterval(intervals.lease-timeout, len(p.coordinator.sessions))
	case !s.isReported || s.renewal == nil:
	case s.demotionTime != 0 && lastTime < s.demotionTime+2*worker.FailureTimeout: // It has just returned, so it may only be slow.
	case s.renewal.Service.IsActive:
		timeout = intervals.serviceExpiry
	default:
		timeout = intervals.renewal + 2*intervals.ping
	}
	return max(lastTime, s.callTime, p.resumeTime) + timeout
}

// noteReport records that a server's lock traffic to worker is unanswered.
func (p *workerPlanner) noteReport(worker *replicated.Record) {
	if s := p.coordinator.sessions[worker.ID]; !s.isReported && !worker.IsDemoted() {
		s.isReported = true
		p.coordinator.planSoon(p.getDemotionTime(worker, s))
	}
}

// planJoins admits the workers that have waited longest, and none whose node d removes.
func (p *workerPlanner) planJoins(d *draft) {
	c := p.coordinator
	joins := slices.SortedFunc(maps.Values(c.joins), func(a, b *pendingJoin) int {
		return cmp.Or(cmp.Compare(a.firstReceiptTime, b.firstReceiptTime), cmp.Compare(a.From.Node, b.From.Node))
	})
	maxWorkerCount := len(d.Workers) + maxAdmissionCount
	for _, join := range joins {
		node := join.From.Node
		if join.Role != view.RoleWorker || len(d.Workers) == maxWorkerCount || c.isExpired(join) ||
			c.getState().FindNode(node) != nil || d.FindDeparture(node, join.Incarnation) != nil {
			continue
		}
		if p.mayAdmit(d, join) && c.findJoinWaitCondition(&d.State, node) == "" {
			c.admitNode(d, join)
			delete(c.joins, node)
		}
	}
}

// mayAdmit reports whether findWaitCondition has no result for d. It asks for a new epoch if the worker needs one.
func (p *workerPlanner) mayAdmit(d *draft, join *pendingJoin) bool {
	if p.getMinEpoch(join) > d.Epoch && p.hasServer(&d.State) {
		p.coordinator.raiseSavedEpoch(p.getMinEpoch(join) - 1)
		p.coordinator.needsEpoch = true
	}
	return p.findWaitCondition(&d.State, join) == ""
}

// getMinEpoch returns the lowest epoch in which the worker of join can be admitted.
// It exceeds the present one only if the voters' disks lack views.
func (p *workerPlanner) getMinEpoch(join *pendingJoin) uint32 {
	return max(join.Join.SavedEpoch, p.coordinator.member.savedEpoch, p.coordinator.restoredEpoch+1)
}

// hasServer reports whether s has a live server that has run since the whole cluster was last down.
func (p *workerPlanner) hasServer(s *replicated.State) bool {
	return replicated.FindFirst(s.Members, func(server *replicated.Record) bool {
		isNew := p.coordinator.sessions[server.ID] == nil
		return isNew || server.Stage == replicated.StageAlive && !p.coordinator.isFromBeforeRestart(server)
	}) != nil
}

// findWaitCondition returns why s cannot admit the worker of join, even as a successor, or "".
func (p *workerPlanner) findWaitCondition(s *replicated.State, join *pendingJoin) string {
	switch node := join.From.Node; {
	case replicated.FindVoterOfNode(s.Voters, node) != nil || replicated.FindVoterOfNode(s.PreviousVoters, node) != nil:
		return fmt.Sprintf(`node %d is a voter, which cannot have role = "worker": start it as a server, and drain it first`, node)
	case !p.hasServer(s):
		return "no server has joined"
	case s.Epoch < p.getMinEpoch(join):
		return fmt.Sprintf("the cluster has yet to skip from epoch %d to %d", s.Epoch, p.getMinEpoch(join))
	}
	return ""
}
