package sim

import (
	"os"
	"testing"
)

func TestSeedsWithTakeovers(t *testing.T) {
	if *tracedSeed != 0 {
		if _, err := RunWithTakeovers(*tracedSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	total := sumResults(t, *seedCount/5, func(seed uint64) (Result, error) { return RunWithTakeovers(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.PartialGrantCount, total.CombinedCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
