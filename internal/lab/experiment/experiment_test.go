package experiment

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

const capBytes = 100 << 20

func newTestPolicy(variant Variant, memberCount int) (placement.Policy, *placement.Loads) {
	loads, members := placement.NewLoads(rand.New(rand.NewPCG(1, 1))), make([]view.Member, memberCount)
	for index := range members {
		members[index] = view.Member{ID: view.MemberID(index + 1), CapBytes: capBytes}
	}
	loads.SetMembers(members)
	return placement.NewPolicy(placement.Options{Variant: variant}, loads), loads
}

func TestValidateRejectsBadFields(t *testing.T) {
	for variant, isValid := range map[Variant]bool{
		{}: true, {Baseline: Hashed}: true, {Baseline: "other"}: false, {LoadReportDelay: -1}: false, {ForcedMigrationRate: -1}: false,
	} {
		if err := variant.Validate(); (err == nil) != isValid {
			t.Errorf("%+v: %v", variant, err)
		}
	}
}

func TestOnlyUndampedSheddingOverfillsTheEmptiestNode(t *testing.T) {
	const memberCount, emptiest, groupCount, groupBytes = 20, 7, 1000, 100 << 10
	for baseline, isOverfilled := range map[Baseline]bool{"": false, Undamped: true} {
		policy, loads := newTestPolicy(Variant{Baseline: baseline}, memberCount)
		for id := view.MemberID(1); id <= memberCount; id++ {
			policy.ReceiveMetrics(id, placement.LoadMetrics{UsedBytes: capBytes / 2}, 0)
		}
		policy.ReceiveMetrics(emptiest, placement.LoadMetrics{UsedBytes: capBytes / 4}, 0)
		receivedBytes := 0
		for range groupCount {
			target := policy.ChooseShedTarget(placement.GoalFreeMemory, groupBytes, 1, 0)
			if loads.AddBytes(target, groupBytes); target == emptiest {
				receivedBytes += groupBytes
			}
		}
		if receivedBytes > capBytes/2 != isOverfilled {
			t.Errorf("baseline %q offered %d bytes to the emptiest node, whose cap is %d", baseline, receivedBytes, capBytes)
		}
	}
}

func TestDelayedSummaryArrivesWithinTheDelay(t *testing.T) {
	policy, loads := newTestPolicy(Variant{LoadReportDelay: time.Minute}, 2)
	policy.ReceiveSummary(view.ClusterLoad{UsedBytes: capBytes, CapBytes: 2 * capBytes}, 0)
	before := loads.GetMeanUsage()
	policy.ReceiveMetrics(1, placement.LoadMetrics{}, time.Minute)
	if after := loads.GetMeanUsage(); before != 0 || after != 0.5 {
		t.Errorf("the mean usage is %v at once and %v after the delay, expected 0 and 0.5", before, after)
	}
}
