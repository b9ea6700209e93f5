package membership

import (
	"slices"
	"sort"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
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

// deferReserveGrowth keeps a join from getting all requests refused. The first server of a second rack makes
// the reserve cover the first rack, so until more join, or the locks fit, the rest of the second counts as lost.
func (c *coordinator) deferReserveGrowth(d *draft) {
	if !slices.ContainsFunc(d.Members, func(member replicated.Record) bool { return member.JoinVersion == d.Version }) {
		return
	}
	current, servers := c.getState(), replicated.ListViewMembers(d.Members)
	sumAdmissionBytes := func(addedBytes int) int64 {
		return placement.ComputeReserve(servers, len(d.Workers), d.LostCapBytes+int64(addedBytes)).SumAdmissionBytes()
	}
	remaining := slices.DeleteFunc(replicated.ListViewMembers(current.Members), func(server view.Member) bool { return d.FindNode(server.Node) == nil })
	previousBytes := placement.ComputeReserve(remaining, len(d.Workers), current.LostCapBytes).SumAdmissionBytes()
	if bytes := sumAdmissionBytes(0); bytes >= previousBytes/100*restoredFillPercent || c.sumLoad().UsedBytes <= bytes/100*restoredFillPercent {
		return
	}
	var totalCapBytes int64
	for _, server := range servers {
		totalCapBytes += server.CapBytes
	}
	d.LostCapBytes += int64(sort.Search(int(totalCapBytes), func(addedBytes int) bool { return sumAdmissionBytes(addedBytes) >= previousBytes }))
}

// planReserve restores the whole reserve of a cluster whose servers have not been replaced, once its locks fit beside that.
func (c *coordinator) planReserve(d *draft) {
	c.deferReserveGrowth(d)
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
