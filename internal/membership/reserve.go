package membership

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// This file maintains view.View.LostCapBytes. Without it, the survivors of a rack's loss would at once
// set memory aside for the next rack, and refuse locks that the cluster has admitted before.

// restoredFillPercent of their admission watermarks is what the servers may use when the whole reserve is restored.
const restoredFillPercent = 90

// recordLoss takes a member that d removes.
func (d *draft) recordLoss(member *replicated.Record) {
	if member.Cause != "" && member.Rack != "" && !member.IsWorker() {
		d.LostCapBytes += member.CapBytes
	}
}

// recordAdmission precedes the admission of the server of join. A successor adds no memory.
func (d *draft) recordAdmission(join *pendingJoin) {
	if d.FindNode(join.From.Node) == nil {
		d.LostCapBytes = max(d.LostCapBytes-join.Join.CapBytes, 0)
	}
}

// planReserve restores the whole reserve of a cluster whose servers have not been replaced, once its locks fit beside that.
func (c *coordinator) planReserve(d *draft) {
	if d.LostCapBytes == 0 || c.now < max(c.viewTime, c.startTime)+stabilityFactor*c.config.FailureTimeout ||
		c.isRecovering || d.changesMembers(c.getState()) || !c.canCommitOptionalChange(d) {
		return
	}
	if c.sumLoad().UsedBytes <= placement.SumAdmissionBytes(replicated.ListViewMembers(d.Members), len(d.Workers))/100*restoredFillPercent {
		d.LostCapBytes, c.needsEpoch = 0, true
	}
}

func (d *draft) computeReserve() *placement.Reserve {
	return placement.ComputeReserve(replicated.ListViewMembers(d.Members), len(d.Workers), d.LostCapBytes)
}
