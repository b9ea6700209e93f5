package membership

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A daemon that restarts before its death is decided joins as the successor of the previous one, whose locks then stay.
// The node keeps one record. The predecessor is a part of it, so it has no lease or timeout of its own, and leaves
// the view when the successor releases it or is fenced.

// maxQuickRestartCount ends a crash loop, whose daemons would keep the others waiting without ever serving them.
const maxQuickRestartCount = 3

// ReleasePredecessor asks for a view without this member's predecessor. That releases the locks that were not adopted.
func (m *Machine) ReleasePredecessor() {
	m.member.releasesPredecessor = true
	m.member.sendNow()
}

// offerSuccession adds to join what a succession depends on.
func (m *member) offerSuccession(join *joinRequest) {
	join.IsReplaceable = m.config.ListReplaceableIncarnations != nil
	join.Replaceable = m.listReplaceableIncarnations()
}

func (m *member) listReplaceableIncarnations() []uint64 {
	if m.config.ListReplaceableIncarnations == nil || m.isSuccessionRefused {
		return nil
	}
	return m.config.ListReplaceableIncarnations()
}

// handleSuccessionRefusal makes a refusal final, since the node tells its clients that their locks are lost.
func (m *member) handleSuccessionRefusal() {
	if m.id == 0 && !m.isSuccessionRefused {
		m.isSuccessionRefused, m.output.IsSuccessionRefused = true, true
	}
}

func isReplaceable(member *replicated.Record) bool {
	return member.IsReplaceable && !member.HasPredecessor() && !member.IsIdle && member.QuickRestartCount < maxQuickRestartCount
}

// countQuickRestarts returns the QuickRestartCount of the daemon that joins as node.
// After an early failure it must be established before it can have a successor.
func (c *coordinator) countQuickRestarts(node uint32) int {
	if predecessor := c.getState().FindNode(node); predecessor != nil {
		return predecessor.QuickRestartCount + 1
	}
	if history := c.getState().FindLastDeparture(node).History; history != nil && history.EarlyFailureCount > 0 {
		return maxQuickRestartCount
	}
	return 0
}

// maySucceed reports whether join can replace member, which may be nil, once it has taken that member's address.
func (c *coordinator) maySucceed(member *replicated.Record, join *pendingJoin) bool {
	current := c.getState()
	return member != nil && slices.Contains(join.Join.Replaceable, member.Incarnation) &&
		c.sessions[member.ID].deathCause == "" && isReplaceable(member) &&
		member.Role == join.Role && current.CountMembers() < MaxMemberCount && c.findCapWaitCondition(current, member.Node) == "" &&
		(join.hasIdentifiersOf(member) || c.findReuseWaitCondition(current, join) == "")
}

// deferPredecessorTimeouts keeps the members whose successors wait only for an epoch from being declared dead.
func (c *coordinator) deferPredecessorTimeouts() {
	for node, join := range c.joins {
		if member := c.getState().FindNode(node); !c.isExpired(join) && c.maySucceed(member, join) &&
			c.hasTakenAddress(member, join) {
			c.detector.RecordRenewal(c.now, member.ID, detector.Renewal{HasLease: true})
			c.sessions[member.ID].minRefusalTime = c.now + c.timing.retry
		}
	}
}

// isUnheardSuccessor reports whether this daemon could succeed incarnation, and has looked for a coordinator in vain.
// It then answers that one's probes, which makes a coordinator that it cannot reach hand over.
func (m *member) isUnheardSuccessor(incarnation uint64) bool {
	return !m.hasContact && m.now >= m.startTime+m.timing.renewal &&
		slices.Contains(m.listReplaceableIncarnations(), incarnation)
}

// planSuccessions does not wait as other joins do, because the clients' leases are running out.
func (c *coordinator) planSuccessions(d *draft, role view.Role) {
	records := d.GetRecords(role)
	for index := range *records {
		member := &(*records)[index]
		s := c.sessions[member.ID]
		if s.deathCause != "" || s.renewal == nil {
			continue
		}
		if s.renewal.ReleasesPredecessor {
			d.removePredecessor(member)
		}
		if s.renewal.IsEstablished {
			member.QuickRestartCount = 0
		}
	}
	if role == view.RoleServer && slices.ContainsFunc(d.departed, func(departed replicated.Departure) bool { return departed.Cause != "" }) {
		return // The next change follows at once.
	}
	admissionCount := 0
	for _, node := range c.listJoiners(role) {
		join, member := c.joins[node], d.FindNode(node)
		if admissionCount == maxAdmissionCount || c.isExpired(join) || !c.maySucceed(member, join) ||
			!c.hasTakenAddress(member, join) || !c.coversSuccessor(member) && c.findWitnessWaitCondition(node) != "" ||
			role == view.RoleWorker && !c.workers.mayAdmit(d, join) {
			continue
		}
		if c.coversSuccessor(member) && (role == view.RoleServer || c.isOnlyVoter()) {
			c.witnessedSuccessors[node] = join.Incarnation
		}
		predecessor := replicated.Predecessor{
			Member: member.Member, JoinVersion: member.JoinVersion, JoinEpoch: member.JoinEpoch, FailureTimeout: member.FailureTimeout,
		}
		c.admitNode(d, join)
		predecessor.Successor = d.LastMemberID
		d.FindMember(predecessor.Successor).Predecessor = predecessor
		*records = replicated.DeleteMember(*records, predecessor.ID)
		delete(c.joins, node)
		admissionCount++
	}
}

// removePredecessor gives the predecessor of member, if there is one, the cause of that member's death or none.
func (d *draft) removePredecessor(member *replicated.Record) {
	if p := member.Predecessor; member.HasPredecessor() {
		d.departed = append(d.departed, replicated.Departure{
			ID: p.ID, Node: p.Node, Incarnation: p.Incarnation, Name: p.Name, Role: p.Role,
			JoinEpoch: p.JoinEpoch, JoinVersion: p.JoinVersion, Version: d.Version,
			Cause: member.Cause, IsReplaced: member.Cause == "",
		})
		if member.Predecessor = (replicated.Predecessor{}); member.IsWorker() {
			member.ReplayEndVersion = d.WorkerVersion + 1
		}
	}
}

// inheritShards gives the successor the shards that predecessor owns.
func inheritShards(shards []view.Shard, predecessor *view.Member, epoch uint32) {
	for index, shard := range shards {
		if shard.Owner == predecessor.ID {
			shards[index] = view.Shard{Owner: predecessor.Successor, Epoch: epoch}
		}
	}
}

// endPredecessorSessions follows the commit of a change with the given members. A death that was decided
// while the succession was only proposed passes to the successor, since a fence may have been requested.
func (c *coordinator) endPredecessorSessions(members []replicated.Record) {
	for index := range members {
		member := &members[index]
		if s := c.sessions[member.Predecessor.ID]; s != nil {
			c.logger.Info("admitted a restarted daemon as a successor", "restarted_node", member.Node, "epoch", member.JoinEpoch)
			c.reportForbiddenFence(*member)
			delete(c.sessions, member.Predecessor.ID)
			delete(c.jobReporters, member.Predecessor.ID)
			c.detector.RemoveMember(member.Predecessor.ID)
			if s.deathCause != "" {
				c.decideDeath(member, s.deathCause)
			}
		}
	}
}
