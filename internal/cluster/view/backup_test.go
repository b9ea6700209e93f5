package view

import (
	"fmt"
	"slices"
	"testing"
)

// advanceView returns the view that follows previous with the given servers.
func advanceView(previous *View, servers []Member) *View {
	next := &View{Epoch: previous.Epoch + 1, Members: servers}
	next.Shards = AssignBackedUpShards(previous.Shards, previous.Backups, servers, nil, next.Epoch)
	next.AssignBackups(previous)
	return next
}

// joinServers returns the view after serverCount joins. Without racks, each server is its own failure domain.
func joinServers(serverCount, rackCount int) *View {
	current := &View{Shards: make([]Shard, DefaultShardCount)}
	for number := 1; number <= serverCount; number++ {
		server := Member{ID: MemberID(number), CapBytes: 1 << 30}
		if rackCount > 0 {
			server.Rack = fmt.Sprint(number % rackCount)
		}
		current = advanceView(current, append(slices.Clone(current.Members), server))
	}
	return current
}

func TestBackupsAreBalancedStableAndInOtherRacks(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {7, 0}, {8, 2}, {24, 4}, {60, 10}} {
		current, counts := joinServers(size[0], size[1]), make(map[MemberID]int)
		for index, backup := range current.Backups {
			owner, member, arbiter := current.FindMember(current.Shards[index].Owner), current.FindMember(backup.Member), current.FindMember(backup.Arbiter)
			if member == nil || arbiter == nil || member == arbiter || member.SharesRack(owner) || arbiter.SharesRack(owner) || size[1] != 2 && arbiter.SharesRack(member) {
				t.Fatalf("%v servers and racks: shard %d of %+v has the backup %+v and the arbiter %+v", size, index, owner, member, arbiter)
			}
			counts[backup.Member]++
		}
		for _, server := range current.Members {
			if share := DefaultShardCount / size[0]; counts[server.ID] < share*3/4 || counts[server.ID] > share*5/4 {
				t.Errorf("%v servers and racks: server %d has %d backups, expected about %d", size, server.ID, counts[server.ID], share)
			}
		}
		current = advanceView(current, current.Members)
		if again := advanceView(current, current.Members); !slices.Equal(again.Backups, current.Backups) {
			t.Errorf("%v servers and racks: a view without a change moves backups", size)
		}
	}
}

func TestShardsOfDemotedRackGoToTheirBackups(t *testing.T) {
	before := joinServers(16, 4)
	servers, counts := slices.Clone(before.Members), make(map[MemberID]int)
	for index := range servers {
		if servers[index].Rack == "0" {
			servers[index].DemotedEpoch = before.Epoch + 1
		}
	}
	after := advanceView(before, servers)
	for index, shard := range after.Shards {
		previous, backup, previousOwner := before.Backups[index], after.Backups[index], before.Shards[index].Owner
		switch counts[shard.Owner]++; {
		case after.FindMember(backup.Member).IsDemoted() || after.FindMember(backup.Arbiter).IsDemoted():
			t.Fatalf("shard %d keeps a demoted server among %+v", index, backup)
		case !after.FindMember(previousOwner).IsDemoted():
			if shard != before.Shards[index] || (backup.Replicas == previous.Replicas) != (backup.Epoch == previous.Epoch) {
				t.Fatalf("shard %d of a server in service goes from %+v to %+v, with the owner %+v", index, previous, backup, shard)
			}
		case shard.Owner != previous.Member || backup != Backup{backup.Replicas, after.Epoch, previousOwner, previous.Replicas, previous.Epoch}:
			t.Fatalf("shard %d of a demoted server goes from %+v to %+v, with the owner %+v", index, previous, backup, shard)
		}
	}
	for id, count := range counts {
		if share := DefaultShardCount / len(counts); count > share*5/4 {
			t.Errorf("server %d has %d shards, expected about %d", id, count, share)
		}
	}
}

func TestSmallClustersAndSmallCapsGetFewBackups(t *testing.T) {
	current := joinServers(2, 0)
	if slices.ContainsFunc(current.Backups, func(backup Backup) bool { return backup.Member != 0 }) {
		t.Error("two servers have backups, although neither can be demoted")
	}
	current = advanceView(current, append(slices.Clone(current.Members), Member{ID: 3, CapBytes: 98 << 30}))
	count := 0
	for _, backup := range current.Backups {
		if backup.Member == 1 {
			count++
		}
	}
	if limit := maxBackupQuotaFactor * (DefaultShardCount/100 + 1); count == 0 || count > limit {
		t.Errorf("a server with 1%% of the memory has %d backups, expected 1 to %d", count, limit)
	}
}

func TestShardsOfAnOversizedRackAllHaveBackups(t *testing.T) {
	for _, rackSize := range []int{5, 12} {
		servers := joinServers(rackSize+1, 1).Members
		servers[rackSize].Rack = "other"
		current := advanceView(&View{Shards: make([]Shard, DefaultShardCount)}, servers)
		for index, backup := range current.Backups {
			if owner := current.Shards[index].Owner; backup.Member == 0 || backup.Member == owner {
				t.Fatalf("beside a rack of %d, shard %d of member %d has the backup %d", rackSize, index, owner, backup.Member)
			}
		}
		current = advanceView(current, servers)
		if again := advanceView(current, servers); !slices.Equal(again.Backups, current.Backups) {
			t.Errorf("beside a rack of %d, a view without a change moves backups", rackSize)
		}
	}
}
