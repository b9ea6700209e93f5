package membership

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// After a restart of the whole cluster the machines come up one by one, and an agent would turn off those that are
// still booting. So Config.RestartTimeout counts from the last machine's return, which each machine can cause once.

// majorityRestartFactor multiplies the timeout while most machines are missing, since they have hardly all failed.
const majorityRestartFactor = 10

// isAwaited reports whether a fence of member could turn off a machine that is booting after a restart of the cluster.
func (c *coordinator) isAwaited(member *replicated.Record) bool {
	return c.isFromBeforeRestart(member) && !member.IsIdle && member.Fence.Method == fence.MethodAgent
}

// getRestartDeadline returns the time until which the silence of member is expected, or zero.
func (c *coordinator) getRestartDeadline(member *replicated.Record) time.Duration {
	if !c.isAwaited(member) {
		return 0
	}
	return c.restartDeadline
}

// updateRestartDeadline precedes each plan.
func (c *coordinator) updateRestartDeadline() {
	members, missingCount := c.getState().Members, 0
	for index := range members {
		if member := &members[index]; c.isAwaited(member) && c.joins[member.Node] == nil {
			missingCount++
		}
	}
	timeout, startTime, memberCount := c.config.RestartTimeout, c.startTime, max(c.startMemberCount, len(members))
	if 2*missingCount > max(c.startServerCount, len(members)) {
		timeout *= majorityRestartFactor
	}
	if c.member.hasContact {
		startTime = c.member.firstContactTime
	}
	// The seeds send the joiners of a large cluster on at a limited rate.
	c.restartDeadline = max(startTime, c.replica.changeTimes.lastReturn) + timeout +
		scaleInterval(3*c.config.FailureTimeout, memberCount)
}

// recordReturns sets lastReturn if the change from previous ends a member from before a restart of the cluster
// without a wait for its fence, which only its machine's next daemon can cause.
func (t *changeTimes) recordReturns(now time.Duration, previous *replicated.State, applied *replicated.Change) {
	noteEnd := func(member *replicated.Record) {
		if member != nil && member.JoinVersion < previous.RestartVersion && member.Stage == replicated.StageAlive && !member.IsIdle {
			t.lastReturn = now
		}
	}
	for _, departed := range applied.Departures {
		noteEnd(previous.FindMember(departed.ID))
	}
	for _, member := range applied.Members {
		if member.Stage == replicated.StageFenced {
			noteEnd(previous.FindMember(member.ID))
		} else if member.JoinVersion == applied.Version {
			noteEnd(previous.FindMember(member.Predecessor.ID))
		}
	}
}
