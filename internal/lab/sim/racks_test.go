package sim

import "testing"

func TestSeedsWithRacks(t *testing.T) {
	if runTracedSeed(t, RunWithRacks) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithRacks(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.FencedCount, total.RestartCount, total.MigrationCount, total.ValidValueCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestShardOfSecondSilentNodeIsServed(t *testing.T) {
	requireLastEvent(t, "start 5 demotion\nwait 1s\npause 5\ndemote 5\nwait 1s\npause 1\ndemote 1\nwait 1s\nlock 3a f EX\n", "3a granted f EX")
}

// A scenario with value blocks demotes nodes without allowsDemotion.
func TestSimulatorEndsLeaseOfDemotedNode(t *testing.T) {
	if _, err := RunWithValuesAndRestarts(5_015_363, nil); err != nil {
		t.Error(err)
	}
}

func TestRackLossLeavesEveryGroupMastered(t *testing.T) {
	total := sumResults(t, *seedCount/20, RunRackLoss)
	if !t.Failed() && *seedCount >= 300 && min(total.RefusedCount, total.RebuiltCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithRackTakeovers(t *testing.T) {
	if runTracedSeed(t, RunWithRackTakeovers) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithRackTakeovers(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.PartialGrantCount, total.DelegatedCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithoutCredit(t *testing.T) {
	if runTracedSeed(t, RunWithoutCredit) {
		return
	}
	total := sumResults(t, *seedCount/3, func(seed uint64) (Result, error) { return RunWithoutCredit(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.PartialGrantCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestLastServerWithFragmentedMemoryConfirmsReleases(t *testing.T) {
	if _, err := Run(703_058, nil); err != nil {
		t.Error(err)
	}
}
