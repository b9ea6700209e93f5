package sim

import "testing"

var reserveMutations = []mutation{
	{"new locks leave the excess free", "requester/admission.go", "case memory.ClusterExcessBytes > 0 &&", "case false &&"},
}

func TestDeathAfterRefillLeavesEveryGroupMastered(t *testing.T) {
	if runTracedSeed(t, RunDeathAfterRefill) {
		return
	}
	total := sumResults(t, *seedCount/30, func(seed uint64) (Result, error) { return RunDeathAfterRefill(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.RefusedCount, total.RestartCount, total.RebuiltCount, total.MigrationCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
