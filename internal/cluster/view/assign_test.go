package view

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func newMembers(count int) []Member {
	members := make([]Member, count)
	for index := range members {
		members[index] = Member{ID: MemberID(index + 1), CapBytes: 1 << 30}
	}
	return members
}

// countMoves returns how many shards each member has lost and gained.
func countMoves(before, after []Shard) (lost, gained map[MemberID]int) {
	lost, gained = map[MemberID]int{}, map[MemberID]int{}
	for index := range before {
		if before[index].Owner != after[index].Owner {
			lost[before[index].Owner]++
			gained[after[index].Owner]++
		}
	}
	return lost, gained
}

func TestAssignShardsBalancesAnySequenceOfViews(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := make([]Shard, 1<<rapid.IntRange(0, 12).Draw(t, "shardBits"))
		var members []Member
		for epoch := uint32(1); epoch < 30; epoch++ {
			switch action := rapid.IntRange(0, 3).Draw(t, "action"); {
			case action == 0 && len(members) > 1:
				index := rapid.IntRange(0, len(members)-1).Draw(t, "removed")
				members = slices.Delete(members, index, index+1)
			case action == 1 && len(members) > 0:
				members[rapid.IntRange(0, len(members)-1).Draw(t, "draining")].Draining = true
			default:
				members = append(members, Member{ID: MemberID(epoch), CapBytes: rapid.Int64Range(1, 1<<40).Draw(t, "cap")})
			}
			next := AssignShards(shards, members, nil, epoch)
			checkAssignment(t, shards, next, members, epoch)
			if again := AssignShards(next, members, nil, epoch+1); !slices.Equal(again, next) {
				t.Fatal("shards moved although the members did not change")
			}
			shards = next
		}
	})
}

func checkAssignment(t *rapid.T, before, after []Shard, members []Member, epoch uint32) {
	counts := map[MemberID]int{}
	for index, shard := range after {
		counts[shard.Owner]++
		if shard != before[index] && (shard.Owner == before[index].Owner || shard.Epoch != epoch) {
			t.Fatalf("shard %d went from %+v to %+v in epoch %d", index, before[index], shard, epoch)
		}
	}
	owners := slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member.Draining })
	if len(owners) == 0 {
		owners = members
	}
	var totalBytes float64
	for _, owner := range owners {
		totalBytes += float64(owner.CapBytes)
	}
	lost, gained := countMoves(before, after)
	for _, owner := range owners {
		if share := float64(owner.CapBytes) / totalBytes * float64(len(after)); math.Abs(float64(counts[owner.ID])-share) > 1 {
			t.Fatalf("member %d owns %d shards, expected %.1f", owner.ID, counts[owner.ID], share)
		}
		if lost[owner.ID] > 0 && gained[owner.ID] > 0 {
			t.Fatalf("member %d both lost and gained shards", owner.ID)
		}
		delete(counts, owner.ID)
	}
	if len(counts) > 0 {
		t.Fatalf("shards are owned by draining or absent members: %v", counts)
	}
}

func TestAssignShardsSpreadsRemovedMemberOverSurvivors(t *testing.T) {
	for _, memberCount := range []int{16, 96, 1000} {
		members := newMembers(memberCount)
		before := AssignShards(make([]Shard, DefaultShardCount), members, nil, 1)
		lost, gained := countMoves(before, AssignShards(before, members[1:], nil, 2))
		if expected := min(lost[1], memberCount-1); len(lost) != 1 || len(gained) != expected {
			t.Errorf("%d members: %d lost shards and %d gained some, expected 1 and %d", memberCount, len(lost), len(gained), expected)
		}
	}
}

func TestAssignShardsMovesOnlyOrphansWhileAMemberIsDead(t *testing.T) {
	members := newMembers(6)
	before := AssignShards(make([]Shard, DefaultShardCount), members[:5], nil, 1)
	// Member 1 is removed, member 2 is dead and member 6 joins.
	lost, gained := countMoves(before, AssignShards(before, members[1:], []MemberID{2}, 2))
	if len(lost) != 1 || lost[1] == 0 || gained[2] != 0 || gained[6] == 0 {
		t.Errorf("lost = %v, gained = %v", lost, gained)
	}
}
