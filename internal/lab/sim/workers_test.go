package sim

import "testing"

func TestSeedsWithWorkers(t *testing.T) {
	if runTracedSeed(t, RunWithWorkers) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithWorkers(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.FencedCount, total.DemotionCount, total.RestartCount, total.ReplayedCount,
		total.DelegatedCount, total.CombinedCount, total.RangeCount, total.VictimCount, total.ValidValueCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
