package membership

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

func (c *coordinator) sendUpdate(member *replicated.Record, lease *grant) {
	if member.Stage == replicated.StageAlive && !c.isWitnessed(member) || c.announcer.isPending[member.Address] {
		return
	}
	s := c.sessions[member.ID]
	u := &update{Term: c.term}
	isDeferred := member.IsWorker() && s.sentVersion >= s.neededVersion && c.now < s.deferralDeadline
	if s.sentVersion != c.getState().Version && !isDeferred {
		u = c.updates.newUpdate(c.term, s.sentVersion, c.getState())
		s.deferralDeadline = c.now + ScaleBoundedInterval(c.config.FailureTimeout/2, len(c.sessions))
		if s.sentVersion = c.getState().Version; s.awaitedVersion == 0 {
			s.awaitedVersion, s.stateSendTime = s.sentVersion, c.now
		}
	}
	u.Grant = lease
	c.send(&Message{To: member.GetPeer(), ToIncarnation: member.Incarnation, Update: u})
}

// noteConfirmedVersion records that the member of s has version, and has the later ones sent again if they are overdue.
// The timeout runs from the oldest unconfirmed update, since a stream of changes would otherwise restart it for ever.
func (c *coordinator) noteConfirmedVersion(s *session, version uint64) {
	switch {
	case version >= s.sentVersion || c.canResend(s):
		s.sentVersion, s.awaitedVersion = version, 0
	case version >= s.awaitedVersion:
		s.awaitedVersion, s.stateSendTime = s.sentVersion, c.now
	}
}

// pushChange sends the change applied to the members that need it at once. If it concerns only workers, those are the
// servers and these workers. The others get it with a lease, together with further changes.
func (c *coordinator) pushChange(previous *replicated.State, applied *replicated.Change) {
	current, workers := c.getState(), applied.Members
	if applied.Epoch != previous.Epoch || !slices.Equal(applied.Voters, previous.Voters) || previous.IsQuorumStopped() {
		workers = current.Workers
	}
	for index := range current.Members {
		c.sendUpdate(&current.Members[index], nil)
	}
	for index := range workers {
		if worker := &workers[index]; worker.IsWorker() {
			s := c.sessions[worker.ID]
			// A silent worker asks when it returns. A message to it would cost a dial.
			if s.neededVersion = applied.Version; !worker.IsDemoted() || s.isRenewing(c.now, worker.FailureTimeout) {
				c.sendUpdate(worker, nil)
			}
		}
	}
}

// publishChange sends the change that led from previous to the current state.
func (c *coordinator) publishChange(previous *replicated.State, applied *replicated.Change) {
	c.isProposing = false
	c.updates.addChange(applied)
	c.planSoon(c.now)
	c.logChange(previous, applied)
	if applied.Epoch != previous.Epoch {
		c.noteView(applied)
	}
	for _, departed := range applied.Departures {
		if previous.FindMember(departed.ID) == nil {
			continue // A predecessor has no session.
		}
		if member := previous.FindMember(departed.ID); member.Stage == replicated.StageAlive && departed.Cause == "" {
			c.sessions[member.ID].neededVersion = applied.Version
			c.sendUpdate(member, nil)
			c.addPendingExit(member)
		}
		if member := previous.FindMember(departed.ID); !member.IsWorker() && c.isFromBeforeRestart(member) { // Its locks ended with the cluster.
			c.recoveredEpoch = applied.Epoch
		}
		delete(c.sessions, departed.ID)
		delete(c.jobReporters, departed.ID)
		c.detector.RemoveMember(departed.ID)
	}
	c.createSessions(applied.Members, 0)
	c.endPredecessorSessions(applied.Members)
	c.pushChange(previous, applied)
	for _, departed := range applied.Departures {
		if join := c.joins[departed.Node]; join != nil {
			c.sendJoinReply(join)
		}
	}
	c.answerRequests()
}

func (c *coordinator) logChange(previous *replicated.State, applied *replicated.Change) {
	for _, member := range applied.Members {
		if old := previous.FindMember(member.ID); old != nil && old.Stage == replicated.StageAlive &&
			member.Stage != replicated.StageAlive {
			c.logger.Warn("declared a member dead", "dead_node", member.Node, "cause", member.Cause)
		}
	}
	if demotedCount := countDemotedWorkers(previous, applied); demotedCount > 0 {
		c.logger.Warn("demoted silent workers; they keep their locks", "count", demotedCount, "worker_version", applied.WorkerVersion)
	}
	for _, departed := range applied.Departures {
		c.logger.Info("removed a member", "removed_node", departed.Node, "fenced", departed.Cause != "", "epoch",
			applied.Epoch)
	}
	if len(applied.Voters) != len(previous.Voters) {
		c.logger.Info("changed the voters", "voters", listVoterNodes(applied.Voters))
	}
}

func countDemotedWorkers(previous *replicated.State, applied *replicated.Change) (count int) {
	for index := range applied.Members {
		if worker := &applied.Members[index]; worker.IsWorker() && worker.DemotedEpoch > previous.WorkerVersion {
			count++
		}
	}
	return count
}
