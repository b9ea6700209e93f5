package membership

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// capacityState is what the coordinator keeps for its decisions about the servers' memory.
type capacityState struct {
	// incompleteTime, unless it is zero, is the last time at which some groups were in no load report.
	incompleteTime time.Duration
	// hasAskedForShardMove is set once planShardSites has asked for a view, and until the shards have moved.
	hasAskedForShardMove bool
}

// updateReportCompleteness precedes each plan. The groups of a server that has died or restarted are in no report until their rebuild.
func (c *coordinator) updateReportCompleteness() {
	current, lossEpoch := c.getState(), uint32(0)
	for _, departed := range current.Departures {
		if departed.Cause != "" || departed.IsReplaced {
			lossEpoch = departed.Epoch
		}
	}
	if replicated.FindFirst(current.Members, func(member *replicated.Record) bool {
		s := c.sessions[member.ID]
		return s.deathCause == "" && !member.IsDemoted() && (member.HasPredecessor() ||
			s.renewal != nil && !s.isLeaving() && (s.renewal.Report.UnmasteredCount > 0 || max(member.JoinEpoch, s.recoveredEpoch) < lossEpoch))
	}) != nil {
		c.capacity.incompleteTime = c.now
	}
}

// areReportsComplete reports whether each running server has sent a load report since the end of the last rebuild.
func (c *coordinator) areReportsComplete() bool {
	return replicated.FindFirst(c.getState().Members, func(member *replicated.Record) bool {
		s := c.sessions[member.ID]
		return s.deathCause == "" && !member.IsDemoted() && !s.isLeaving() && (s.renewal == nil || s.renewalTime <= c.capacity.incompleteTime)
	}) == nil
}

// findCapWaitCondition names a node whose cap would not hold its links once node has joined s, or returns "".
// A successor takes over the links of its predecessor, so only a cap that it lowers can keep it out.
func (c *coordinator) findCapWaitCondition(s *replicated.State, node uint32) string {
	join, previous := c.joins[node], s.FindNode(node)
	isWorker, isSuccessor := join.Role == view.RoleWorker, previous != nil && previous.Role == join.Role
	serverCount, memberCount := len(s.Members), s.CountMembers()
	if previous == nil {
		memberCount++
	}
	if !isSuccessor && !isWorker {
		serverCount++
	}
	describeDeficit := func(member view.Member) string {
		count, minBytes := memberCount, placement.ComputeMinCap(memberCount)
		if member.IsWorker() {
			count, minBytes = serverCount+1, placement.ComputeMinWorkerCap(serverCount+1)
		}
		if member.CapBytes >= minBytes {
			return ""
		}
		return fmt.Sprintf("a cluster of %d members needs a memory_cap of at least %v, and node %d has %v",
			count, bytesize.Size(minBytes), member.Node, bytesize.Size(member.CapBytes))
	}
	deficit := describeDeficit(view.Member{Node: node, Role: join.Role, CapBytes: join.Join.CapBytes})
	switch {
	case isSuccessor && join.Join.CapBytes >= previous.CapBytes:
		return ""
	case isSuccessor || deficit != "":
		return deficit
	case isWorker:
		return describeDeficit(findSmallestCap(s.Members))
	}
	return cmp.Or(describeDeficit(findSmallestCap(s.Members)), describeDeficit(findSmallestCap(s.Workers)))
}

// findSmallestCap returns a member with an unlimited cap if records is empty.
func findSmallestCap(records []replicated.Record) view.Member {
	smallest := view.Member{CapBytes: math.MaxInt64}
	for index := range records {
		if records[index].CapBytes < smallest.CapBytes {
			smallest = records[index].Member
		}
	}
	return smallest
}
