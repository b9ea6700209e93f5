package sim

import (
	"os"
	"testing"
)

func TestSeedsWithRestarts(t *testing.T) {
	if *tracedSeed != 0 {
		if _, err := RunWithRestarts(*tracedSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithRestarts(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.RestartCount, total.ReplayedCount, total.MigrationCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
