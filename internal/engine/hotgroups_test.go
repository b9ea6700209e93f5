package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
)

func TestStatisticsListBusiestGroupsInOrder(t *testing.T) {
	const maxHotGroups, passHousekeepingCount = 8, 16
	const groupCount = maxHotGroups + 4
	cluster := newSpeedCluster(t, 1, true, false)
	tested := cluster.engines[0]
	for group := range groupCount {
		for range 100 + 20*group {
			cluster.lock(1, fmt.Appendf(nil, "/%c/frame.00", 'a'+group))
			cluster.exchange()
		}
	}
	for range passHousekeepingCount {
		tested.SetTime(tested.node.Now + node.HousekeepingInterval + time.Millisecond)
		cluster.lock(1, []byte("/other"))
		cluster.exchange()
	}
	groups := tested.GetStatistics().HotGroups
	if len(groups) != maxHotGroups {
		t.Fatalf("the statistics list %d groups: expected %d", len(groups), maxHotGroups)
	}
	for index, group := range groups {
		if index > 0 && group.Rate > groups[index-1].Rate || len(group.Pattern) != len("/a/frame.##") {
			t.Errorf("group %d of %+v is out of order or is not a busy one", index, groups)
		}
	}
}
