package sim

import "testing"

func TestSeedsWithTakeovers(t *testing.T) {
	if runTracedSeed(t, RunWithTakeovers) {
		return
	}
	total := sumResults(t, *seedCount/5, func(seed uint64) (Result, error) { return RunWithTakeovers(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.PartialGrantCount, total.CombinedCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
