package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// fenceProgress is the uncommitted progress of one removal. A new coordinator repeats the step.
type fenceProgress struct {
	hasRestartProof, isAcknowledged, isAgentDone, isPostFenceDone bool

	attemptCount int
	retryTime    time.Duration
	retryBackoff backoff
	lastError    string
}

func (p *fenceProgress) needsAgent() bool {
	return !p.hasRestartProof && !p.isAcknowledged && !p.isAgentDone
}

// FinishJob reports the result of a job from Output.StartedJobs.
func (m *Machine) FinishJob(job fence.Job, err error) {
	delete(m.runningJobs, job.Target.Incarnation)
	delete(m.inheritedJobs, job.Target.Incarnation)
	if err == nil && !job.IsPostFence {
		m.fencedIncarnations = append(m.fencedIncarnations, job.Target.Incarnation)
	}
	if job.Target.Incarnation == m.lostPostFence.incarnation {
		m.finishLostPostFence(err)
	}
	c := m.coordinator
	if c == nil {
		m.member.sendNow() // The new coordinator waits to hear that the job has ended.
		return
	}
	member := c.getState().FindNode(job.Target.Node)
	if member == nil || member.Incarnation != job.Target.Incarnation {
		return
	}
	c.planSoon(c.now)
	switch s := c.sessions[member.ID]; {
	case err != nil:
		s.lastError = err.Error()
		s.retryTime = c.now + s.retryBackoff.takeDelay(c.timing.heartbeat, c.config.FailureTimeout)
		c.logger.Error("cannot remove a dead member; its locks stay", "dead_node", member.Node, "attempt",
			s.attemptCount, "error", err)
	case job.IsPostFence:
		s.isPostFenceDone = true
	default:
		s.fenceProgress = fenceProgress{isAgentDone: true}
		c.forgetSuccessorContact(member)
	}
}

func (c *coordinator) decideDeath(member *replicated.Record, cause string) {
	if s := c.sessions[member.ID]; s.deathCause == "" {
		s.deathCause = cause
		c.detector.RemoveMember(member.ID)
		c.planSoon(max(c.now, c.startTime+c.timing.retry))
	}
}

// isFromBeforeRestart reports whether member has not been heard since the whole cluster was down.
func (c *coordinator) isFromBeforeRestart(member *replicated.Record) bool {
	isRestart := member.JoinVersion < c.getState().RestartVersion || !c.hasSurvivor && c.member.id == 0
	return isRestart && c.sessions[member.ID].renewal == nil
}

// planEndOfRestart clears RestartVersion once an older member has renewed, which shows that the cluster was not down.
func (c *coordinator) planEndOfRestart(d *draft) {
	isSurvivor := func(member *replicated.Record) bool {
		return member.JoinVersion < d.RestartVersion && c.sessions[member.ID].renewal != nil
	}
	if d.RestartVersion != 0 && d.FindRecord(isSurvivor) != nil {
		d.RestartVersion = 0
	}
}

// getFenceConfig falls back on the coordinator's post-fence command for a member that has none.
func (c *coordinator) getFenceConfig(member *replicated.Record) fence.Config {
	config := *member.Fence
	if len(config.PostFenceCommand) == 0 {
		config.PostFenceCommand, config.PostFenceTimeout = c.config.Fence.PostFenceCommand,
			c.config.Fence.PostFenceTimeout
	}
	return config
}

// isFenced reports whether member, whose death is decided, can no longer use its locks.
func (c *coordinator) isFenced(member *replicated.Record) bool {
	s := c.sessions[member.ID]
	if member.Stage == replicated.StageFenced || !s.needsAgent() {
		return true
	}
	if member.Stage != replicated.StageDead || member.Fence.Method != fence.MethodLease {
		return false
	}
	timeout := max(member.FailureTimeout, member.Predecessor.FailureTimeout)
	if member.IsReplaceable { // Its clients report the loss only after they have waited for a restart.
		timeout = detector.GetMaxRestartAge(timeout)
	}
	expiryTime := s.grantTime + timeout
	if c.now < expiryTime {
		c.planSoon(expiryTime)
	}
	return c.isDeathWitnessed(member) && c.now >= expiryTime
}

// isJobReported reports whether a member says that it still runs a program against node.
func (c *coordinator) isJobReported(node uint32) bool {
	for id, s := range c.jobReporters {
		if _, isListed := slices.BinarySearch(s.renewal.FencingNodes, node); isListed && s.deathCause == "" && id != c.member.id {
			return true
		}
	}
	return false
}

// planRemovals advances each dead member among records as far as it can go: dead, fenced, removed.
func (c *coordinator) planRemovals(d *draft, records []replicated.Record) {
	for index := range records {
		s := c.sessions[records[index].ID]
		if _, isRunning := c.runningJobs[records[index].Incarnation]; s.deathCause == "" || isRunning {
			continue
		}
		member := records[index]
		if member.IsIdle {
			d.removeMember(member)
			continue
		}
		isFenced := c.isFenced(&member)
		if member.Stage == replicated.StageAlive {
			member.Stage, member.Cause = replicated.StageDead, c.selectDeathCause(&member)
			member.History, s.hasDiedInThisTerm = c.newFailureHistory(&member), true
			if !isFenced {
				member.AgentTimeout = member.Fence.GetAgentTimeout()
			}
		}
		if isFenced {
			member.Stage = replicated.StageFenced
		} else if member.FencedSuccessor == 0 {
			member.FencedSuccessor = c.findNeededSuccessor(&member)
		}
		needsPostFence := len(c.getFenceConfig(&member).PostFenceCommand) > 0
		if isFenced && (!needsPostFence || s.isPostFenceDone && !c.isJobReported(member.Node)) {
			if s.hasDiedInThisTerm { // No other coordinator can have started an agent, and this one's has ended.
				member.AgentTimeout = 0
			}
			d.removeMember(member)
		} else {
			*d.FindMember(member.ID) = member
		}
	}
}

// startJobs runs the next step of each removal whose previous step is committed.
func (c *coordinator) startJobs() {
	for member := range c.getState().AllRecords() {
		if _, isRunning := c.runningJobs[member.Incarnation]; member.Stage == replicated.StageAlive || isRunning {
			continue
		}
		s, config := c.sessions[member.ID], c.getFenceConfig(member)
		needsAgent := member.Stage == replicated.StageDead && config.Method == fence.MethodAgent && s.needsAgent()
		needsPostFence := member.Stage == replicated.StageFenced && len(config.PostFenceCommand) > 0 &&
			!s.isPostFenceDone
		startTime := s.retryTime
		if needsAgent && c.joins[member.Node] == nil {
			startTime = max(startTime, c.getRestartDeadline(member))
		}
		if needsAgent && c.isJobReported(member.Node) {
			startTime = max(startTime, c.startTime+c.config.FailureTimeout/2)
		}
		switch {
		case !needsAgent && !needsPostFence || member.Incarnation == c.config.Incarnation:
		case c.now < startTime:
			c.planSoon(startTime)
		case !c.mayStartJob(member, config):
		case needsAgent && (c.isVerifyingProof(member) || !c.mayRunAgent(member)):
		default:
			s.attemptCount++
			c.runningJobs[member.Incarnation] = member.Node
			c.output.StartedJobs = append(c.output.StartedJobs, fence.Job{
				IsPostFence: needsPostFence, Config: config,
				Target: member.GetFenceTarget(), IsWorker: member.IsWorker(), IsRetry: s.lastError != "",
			})
		}
	}
}
