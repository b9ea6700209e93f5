package sim

import (
	"io"
	"testing"
)

func TestSeedsWithDelegation(t *testing.T) { checkDelegationSeeds(t, RunWithDelegation) }

func TestSeedsWithIntentionModes(t *testing.T) { checkDelegationSeeds(t, RunWithIntentionModes) }

func checkDelegationSeeds(t *testing.T, run func(uint64, io.Writer) (Result, error)) {
	t.Helper()
	if runTracedSeed(t, run) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return run(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.DelegatedCount, total.MigrationCount, total.RebuiltCount, total.ReplayedCount, total.RefusedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
