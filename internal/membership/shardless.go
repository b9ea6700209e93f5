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
	isAnyAbsent := slices.ContainsFunc(d.Members, func(member replicated.Record) bool {
		return member.Stage != replicated.StageAlive || member.IsDemoted() || member.HasPredecessor()
	})
	if !isAnyAbsent && !slices.Equal(d.shardless, c.shardless) {
		c.shardless, c.needsEpoch = d.shardless, true
	}
}
