package membership

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// membersPerShardless limits the members without shards to a third, so that the others' directories grow by at most half.
const membersPerShardless = 3

// listShardlessMembers returns the members that get no shards because their clients need their memory.
func (c *coordinator) listShardlessMembers() (ids []view.MemberID) {
	members := c.getState().Members
	for index := range members {
		id := members[index].ID
		if r := c.sessions[id].renewal; r != nil && r.Report.DeclinesShards && len(ids) < len(members)/membersPerShardless {
			ids = append(ids, id)
		}
	}
	return ids
}

// planShardlessMembers asks for a view if other members are to be without shards than in the last one that it asked for.
// It waits while a member is absent, since a moved shard needs the reports of all.
func (c *coordinator) planShardlessMembers(d *draft) {
	if !d.hasAbsentServer() && !slices.Equal(d.shardless, c.shardless) {
		c.shardless, c.needsEpoch = d.shardless, true
	}
}

func (d *draft) hasAbsentServer() bool {
	return slices.ContainsFunc(d.Members, func(member replicated.Record) bool {
		return member.Stage != replicated.StageAlive || member.IsDemoted() || member.HasPredecessor()
	})
}

// The primary site has all shards until the servers of all sites use maxPrimaryFillPercent of its admission
// watermarks, since no migration moves directory entries. It gets them back below minPrimaryFillPercent.
const minPrimaryFillPercent, maxPrimaryFillPercent = 50, 75

// planShardSites sets d.ignoresSites, and asks for a view if that differs from the last one that it asked for.
func (c *coordinator) planShardSites(d *draft) {
	if !slices.ContainsFunc(d.Members, func(member replicated.Record) bool { return member.Site != "" }) {
		return
	}
	reserve, primaryBytes := d.computeReserve(), int64(0)
	for index := range d.Members {
		if member := &d.Members[index]; member.Site == "" && member.Stage == replicated.StageAlive && !member.Draining && !member.IsDemoted() {
			primaryBytes += reserve.ComputeAdmission(member.CapBytes)
		}
	}
	current := c.getState()
	hasRemoteShards := slices.ContainsFunc(current.Shards, func(shard view.Shard) bool {
		owner := current.FindMember(shard.Owner)
		return owner != nil && owner.Site != ""
	})
	usedBytes := c.sumLoad().UsedBytes
	d.ignoresSites = usedBytes > primaryBytes/100*maxPrimaryFillPercent ||
		hasRemoteShards && (usedBytes > primaryBytes/100*minPrimaryFillPercent || !c.areReportsComplete())
	if state := &c.capacity; d.ignoresSites == hasRemoteShards || primaryBytes == 0 {
		state.hasAskedForShardMove = false
	} else if !state.hasAskedForShardMove && !d.hasAbsentServer() {
		state.hasAskedForShardMove, c.needsEpoch = true, true
	}
}
