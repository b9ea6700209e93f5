package sim

import "testing"

func TestSeedsWithRestarts(t *testing.T) {
	if runTracedSeed(t, RunWithRestarts) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithRestarts(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.RestartCount, total.ReplayedCount, total.MigrationCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithOverlappingFaults(t *testing.T) {
	if runTracedSeed(t, RunWithOverlappingFaults) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithOverlappingFaults(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.RestartCount, total.PartialGrantCount, total.ValidValueCount, total.CombinedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithValuesAndRestarts(t *testing.T) {
	if runTracedSeed(t, RunWithValuesAndRestarts) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithValuesAndRestarts(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.RestartCount, total.ValidValueCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
