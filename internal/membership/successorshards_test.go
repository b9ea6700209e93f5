package membership

import (
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

func TestSuccessorOfMemberWithoutShardsGetsNoneDuringItsReplay(t *testing.T) {
	var d draft
	d.Epoch, d.Version, d.Shards = 2, 2, slices.Repeat([]view.Shard{{Owner: 1, Epoch: 1}}, 4)
	d.Members = make([]replicated.Record, 2)
	for index, id := range []view.MemberID{1, 3} {
		d.Members[index].Member, d.Members[index].Stage = view.Member{ID: id, CapBytes: 1 << 20}, replicated.StageAlive
	}
	d.Members[1].JoinVersion, d.Members[1].Predecessor.Member = d.Version, view.Member{ID: 2, Successor: 3, DemotedEpoch: 2}
	if shards, _ := d.assignShards(); !slices.Equal(shards, d.Shards) {
		t.Errorf("the shards are %v during the replay, expected %v", shards, d.Shards)
	}
	d.Members[1].Predecessor.Member = view.Member{}
	if shards, _ := d.assignShards(); slices.Equal(shards, d.Shards) {
		t.Error("the successor has no shard after the replay")
	}
}
