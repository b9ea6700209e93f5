package membership

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A drain lasts as long as the node's jobs, and the load may rise meanwhile. So the coordinator keeps checking an admitted
// drain, and returns the server to service if the others would pass maxDrainFillPercent of their admission watermarks.
const maxDrainFillPercent = 97

// findDrainWaitCondition returns why the servers that d leaves in service could not take the groups of candidate
// beside those of the draining and dead members without refusing requests, or "".
func (c *coordinator) findDrainWaitCondition(d *draft, candidate *replicated.Record) string {
	own := c.sessions[candidate.ID]
	if r := own.renewal; r.IsDrainForced || r.KeepsVote || r.IsLeaving || candidate.IsWorker() {
		return ""
	}
	var remaining []view.Member
	var neededBytes int64
	isAnyStaying := false
	for index := range d.Members {
		member := &d.Members[index]
		switch s := c.sessions[member.ID]; {
		case member.IsWorker() || s == nil || s.renewal == nil:
		case member.ID == candidate.ID || member.Draining || s.deathCause != "":
			// Its directory entries and its reservations as a standby move too.
			report := &s.renewal.Report
			neededBytes += max(report.MasteredBytes, report.CountEffectiveBytes()-placement.ComputeConnectionReserve(d.CountMembers()))
		default:
			remaining, neededBytes = append(remaining, member.Member), neededBytes+s.renewal.Report.CountEffectiveBytes()
			isAnyStaying = isAnyStaying || !s.renewal.IsDraining
		}
	}
	if !isAnyStaying { // The whole cluster is being drained.
		return ""
	}
	admissionBytes := placement.SumAdmissionBytes(remaining, len(d.Workers))
	limitBytes := admissionBytes / 100 * placement.MeanDrainPercent
	switch {
	case candidate.Draining && neededBytes <= admissionBytes/100*maxDrainFillPercent:
		return ""
	case neededBytes > limitBytes:
	case c.now < own.drainRetryTime:
		return own.drainWaitCondition
	case 2*neededBytes > limitBytes && !c.areReportsComplete(): // Up to half of the groups may be in no report.
		return "its drain waits until the groups of a lost or restarted server are rebuilt, and all servers have reported their memory"
	default:
		return ""
	}
	return fmt.Sprintf("its drain waits, because the other %d servers would need %v of memory and have %v: "+
		"add a server, raise memory_cap, release locks or cancel the drain", len(remaining),
		bytesize.Size(neededBytes), bytesize.Size(limitBytes))
}

// planDrain marks member as draining while the other servers have the memory for its groups.
func (c *coordinator) planDrain(d *draft, member *replicated.Record) {
	s, waitCondition := c.sessions[member.ID], c.findDrainWaitCondition(d, member)
	if waitCondition != "" && s.drainWaitCondition == "" {
		c.logger.Warn("deferred a drain", "draining_node", member.Node, "reason", waitCondition)
	}
	if waitCondition != "" && member.Draining {
		s.drainRetryTime = c.now + c.config.FailureTimeout
	}
	s.drainWaitCondition, d.FindMember(member.ID).Draining = waitCondition, waitCondition == ""
}
