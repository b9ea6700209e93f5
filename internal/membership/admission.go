package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file keeps a faulty node's return from costing the others: the recovery of a shard
// that moves needs an answer from every member.

// These are in failure timeouts.
const (
	// A member that dies within earlyFailureFactor of its admission has failed early. That covers the slowest verdict.
	earlyFailureFactor = 5
	// maxRejoinDelayFactor bounds the delay of a node that keeps failing early, and so the wait after its repair.
	maxRejoinDelayFactor = 4
	// maxRecoveryWaitFactor bounds the wait for a recovery that a defect keeps from finishing.
	maxRecoveryWaitFactor = 10
	// departureRetentionFactor covers the delay of a removed member's messages, and of a deposed coordinator's agents.
	departureRetentionFactor = 10
)

// changeTimes has the times at which a replica applied changes, by incarnation. It lets a new
// coordinator continue a wait. A change from before the replica's start has no entry.
type changeTimes struct {
	joins, deaths, removals map[uint64]time.Duration
	// lastReturn is when a machine last returned from a restart of the whole cluster, or zero.
	lastReturn time.Duration
}

func newChangeTimes() changeTimes {
	return changeTimes{
		joins: map[uint64]time.Duration{}, deaths: map[uint64]time.Duration{}, removals: map[uint64]time.Duration{},
	}
}

// recordChange records the change applied, which has led to current.
func (t *changeTimes) recordChange(now time.Duration, applied *replicated.Change, current *replicated.State) {
	for _, member := range applied.Members {
		if member.JoinVersion == applied.Version {
			t.joins[member.Incarnation] = now
		}
		if _, isKnown := t.deaths[member.Incarnation]; member.Stage != replicated.StageAlive && !isKnown {
			t.deaths[member.Incarnation] = now
		}
	}
	for _, departed := range applied.Departures {
		delete(t.joins, departed.Incarnation)
		delete(t.deaths, departed.Incarnation)
		t.removals[departed.Incarnation] = now
	}
	if len(t.removals) > 2*(replicated.MinDepartureCount+len(current.Departures)+len(current.WorkerDepartures)) {
		retained := map[uint64]time.Duration{}
		for _, departed := range slices.Concat(current.Departures, current.WorkerDepartures) {
			if removalTime, isKnown := t.removals[departed.Incarnation]; isKnown {
				retained[departed.Incarnation] = removalTime
			}
		}
		t.removals = retained
	}
}

// findExpiredVersion returns the next Header.ExpiredVersion. A departure is kept for departureRetentionFactor failure
// timeouts after any agent against it has ended. So the rate of removals bounds the history, and no burst shortens it.
func (c *coordinator) findExpiredVersion() uint64 {
	current := c.getState()
	lists, retention := [...][]replicated.Departure{current.Departures, current.WorkerDepartures}, departureRetentionFactor*c.config.FailureTimeout
	expiredVersion := current.Version
	for _, departures := range lists {
		retained := replicated.FindFirst(departures, func(departed *replicated.Departure) bool {
			if departed.Version <= current.ExpiredVersion {
				return false
			}
			return c.now < cmp.Or(c.replica.changeTimes.removals[departed.Incarnation], c.startTime)+departed.AgentTimeout+retention
		})
		if retained != nil {
			expiredVersion = min(expiredVersion, retained.Version-1)
		}
	}
	for _, departures := range lists { // A change is worth its cost only if it drops many.
		if len(departures) >= 2*replicated.MinDepartureCount && departures[replicated.MinDepartureCount-1].Version <= expiredVersion {
			return expiredVersion
		}
	}
	return current.ExpiredVersion
}

// newFailureHistory returns the history of member, whose death is being committed, or nil if it is empty.
func (c *coordinator) newFailureHistory(member *replicated.Record) *replicated.FailureHistory {
	history := replicated.FailureHistory{UnreachedNodes: c.sessions[member.ID].unreachedNodes}
	joinTime, isKnown := c.replica.changeTimes.joins[member.Incarnation]
	if isKnown && c.now-joinTime < earlyFailureFactor*member.FailureTimeout {
		history.EarlyFailureCount = 1
		if previous := c.getState().FindLastDeparture(member.Node).History; previous != nil {
			history.EarlyFailureCount += previous.EarlyFailureCount
		}
	}
	if history.EarlyFailureCount == 0 && len(history.UnreachedNodes) == 0 {
		return nil
	}
	return &history
}

// findRejoinWaitCondition returns why the failure of its predecessor keeps join from being admitted now, or "".
func (c *coordinator) findRejoinWaitCondition(join *pendingJoin) string {
	node := join.From.Node
	departed := c.getState().FindLastDeparture(node)
	if departed.Cause != "" && join.Join.RemovalEpoch != departed.Epoch {
		return fmt.Sprintf("node %d has not confirmed that it still runs after the fence", node)
	}
	if remaining := c.getRejoinTime(&departed) - c.now; remaining > 0 {
		return fmt.Sprintf("node %d has failed %d times soon after joining, and is admitted in %v",
			node, departed.History.EarlyFailureCount, remaining.Round(100*time.Millisecond))
	}
	var unprovenNodes []uint32
	for _, peer := range c.listProofPeers(&departed) {
		isProof := func(result detector.Result) bool { return result.ID == peer.ID && result.IsReliable() }
		if !slices.ContainsFunc(join.probeResults, isProof) {
			unprovenNodes = append(unprovenNodes, peer.Node)
		}
	}
	if len(unprovenNodes) > 0 {
		return fmt.Sprintf("node %d was removed for broken links, and does not reliably reach nodes %v yet",
			node, unprovenNodes)
	}
	return ""
}

// getRejoinTime returns when the successor of departed may join. One early failure
// costs nothing; the second costs two renewal intervals, and each further one twice as much.
func (c *coordinator) getRejoinTime(departed *replicated.Departure) time.Duration {
	removalTime, isKnown := c.replica.changeTimes.removals[departed.Incarnation]
	if !isKnown || departed.History == nil || departed.History.EarlyFailureCount < 2 {
		return 0
	}
	const maxShift = 16 // avoids an overflow
	delay := c.timing.renewal << min(departed.History.EarlyFailureCount-1, maxShift)
	return removalTime + min(delay, maxRejoinDelayFactor*c.config.FailureTimeout)
}

// listProofPeers returns the live members that the successor of departed must reach.
func (c *coordinator) listProofPeers(departed *replicated.Departure) (peers []*replicated.Record) {
	if departed.History == nil {
		return nil
	}
	for _, node := range departed.History.UnreachedNodes {
		if member := c.getState().FindNode(node); member != nil && member.Stage == replicated.StageAlive {
			peers = append(peers, member)
		}
	}
	return peers
}

// addLinkProofRequests adds to requests the probes with which joiners prove their links.
func (c *coordinator) addLinkProofRequests(requests []detector.Request) []detector.Request {
	isDue := c.now >= c.proofRequestTime
	if isDue {
		c.proofRequestTime = c.now + c.timing.heartbeat/2
	}
	for _, node := range slices.Sorted(maps.Keys(c.joins)) {
		var targets []detector.Target
		for _, peer := range c.listProofPeers(new(c.getState().FindLastDeparture(node))) {
			targets = append(targets, newProbeTarget(peer))
		}
		if index := slices.IndexFunc(requests, func(r detector.Request) bool { return r.Node == node }); index >= 0 {
			requests[index].Targets = append(requests[index].Targets, targets...) // The joiner is a voter.
		} else if len(targets) > 0 && isDue {
			requests = append(requests, detector.Request{Node: node, Targets: targets})
		}
	}
	return requests
}

// updateRecovery sets c.isRecovering, which is true from a death until the member's groups have been
// rebuilt. Groups that wait for memory do not count, since a joiner may have it.
func (c *coordinator) updateRecovery() {
	current := c.getState()
	var last replicated.Departure
	for _, departed := range current.Departures {
		if departed.Cause != "" {
			last = departed
		}
	}
	// A fence may wait for an operator.
	maxWait, maxFenceWait := maxRecoveryWaitFactor*c.config.FailureTimeout, c.timing.maxAbsenceWait
	isRebuilding, isFencing := false, false
	for index := range current.Members {
		member := &current.Members[index]
		switch s := c.sessions[member.ID]; {
		case c.isFromBeforeRestart(member):
			maxWait = 0
		case s.deathCause != "":
			deathTime, isKnown := c.replica.changeTimes.deaths[member.Incarnation]
			isFencing = isFencing || member.Stage == replicated.StageAlive || isKnown && c.now < deathTime+maxFenceWait
			maxWait = min(maxWait, maxFenceWait)
		case !s.isLeaving() && max(member.JoinEpoch, s.recoveredEpoch, c.recoveredEpoch) < last.Epoch:
			isRebuilding = true
		}
	}
	if !isRebuilding {
		c.recoveredEpoch = last.Epoch
	}
	removalTime, isKnown := c.replica.changeTimes.removals[last.Incarnation]
	c.isRecovering = isFencing || isRebuilding && isKnown && c.now < removalTime+maxWait
}
