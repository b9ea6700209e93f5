package sim

import "testing"

func TestSeedsWithWraparounds(t *testing.T) {
	if runTracedSeed(t, RunWithWraparounds) {
		return
	}
	total := sumResults(t, *seedCount/3, func(seed uint64) (Result, error) { return RunWithWraparounds(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && total.ReusedIDCount == 0 {
		t.Errorf("no member ID was reused: %+v", total)
	}
}
