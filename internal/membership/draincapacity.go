package membership

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// findDrainWaitCondition returns why the servers that d leaves in service could not take the groups of candidate
// beside those of the draining and dead members without refusing requests, or "".
func (c *coordinator) findDrainWaitCondition(d *draft, candidate *replicated.Record) string {
	if r := c.sessions[candidate.ID].renewal; r.IsDrainForced || r.KeepsVote || r.IsLeaving || candidate.IsWorker() {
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
			neededBytes += s.renewal.Report.MasteredBytes
		default:
			remaining, neededBytes = append(remaining, member.Member), neededBytes+s.renewal.Report.UsedBytes
			isAnyStaying = isAnyStaying || !s.renewal.IsDraining
		}
	}
	if !isAnyStaying { // The whole cluster is being drained.
		return ""
	}
	limitBytes := sumAdmissionBytes(remaining) / 100 * placement.MeanDrainPercent
	if neededBytes <= limitBytes {
		return ""
	}
	return fmt.Sprintf("its drain waits, because the other %d servers would need %v of memory and have %v: "+
		"add a server, raise memory_cap, release locks or cancel the drain", len(remaining),
		bytesize.Size(neededBytes), bytesize.Size(limitBytes))
}

// planDrain marks member as draining once the other servers have the memory for its groups.
func (c *coordinator) planDrain(d *draft, member *replicated.Record) {
	if member.Draining {
		return
	}
	s, waitCondition := c.sessions[member.ID], c.findDrainWaitCondition(d, member)
	if waitCondition != "" && s.drainWaitCondition == "" {
		c.logger.Warn("deferred a drain", "draining_node", member.Node, "reason", waitCondition)
	}
	s.drainWaitCondition, d.FindMember(member.ID).Draining = waitCondition, waitCondition == ""
}
