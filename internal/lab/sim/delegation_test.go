package sim

import "testing"

func TestSeedsWithDelegation(t *testing.T) {
	if runTracedSeed(t, RunWithDelegation) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithDelegation(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.DelegatedCount, total.MigrationCount, total.RebuiltCount, total.ReplayedCount, total.RefusedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

// In these seeds a master reads ahead in a fragment while its terms may take only popular resources.
func TestReadAheadAboveSpeculativeLimitOpensEachResourceOnce(t *testing.T) {
	for _, seed := range []uint64{12_301_408, 12_304_097} {
		if _, err := RunWithDelegation(seed, nil); err != nil {
			t.Error(err)
		}
	}
}
