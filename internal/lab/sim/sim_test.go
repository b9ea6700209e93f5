package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed          = flag.Uint64("first-seed", 1, "first seed of each seeded test")
	seedCount          = flag.Uint64("seed-count", 300, "number of seeds of TestSeeds; TestSeedsWithMembership runs a tenth")
	injectionSeedCount = flag.Uint64("injection-seed-count", 1, "number of seeds of TestInjectAtEveryStep")
	maxFailureCount    = flag.Int64("max-failure-count", 5, "number of failed seeds at which a test stops")
	tracedSeed         = flag.Uint64("trace-seed", 0, "seed whose steps TestReplay or a test of seeds with demotions, takeovers or restarts prints")
)

// runSeeds calls run for count seeds on all processors, and stops after maxFailureCount failures.
func runSeeds(t *testing.T, count uint64, run func(seed uint64) error) {
	t.Helper()
	var (
		workers      sync.WaitGroup
		startedCount atomic.Uint64
		failureCount atomic.Int64
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count && failureCount.Load() < *maxFailureCount; offset = startedCount.Add(1) - 1 {
				if err := run(*firstSeed + offset); err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

// runTracedSeed prints the steps of -trace-seed, and reports whether that flag is set.
func runTracedSeed(t *testing.T, run func(seed uint64, trace io.Writer) (Result, error)) bool {
	t.Helper()
	if *tracedSeed == 0 {
		return false
	}
	if _, err := run(*tracedSeed, os.Stdout); err != nil {
		t.Fatal(err)
	}
	return true
}

// sumResults returns the sum of run's results for count seeds.
func sumResults(t *testing.T, count uint64, run func(seed uint64) (Result, error)) (total Result) {
	t.Helper()
	var mutex sync.Mutex
	runSeeds(t, count, func(seed uint64) error {
		result, err := run(seed)
		mutex.Lock()
		defer mutex.Unlock()
		total.add(result)
		return err
	})
	t.Logf("%d seeds: %+v", count, total)
	return total
}

func (r *Result) add(other Result) {
	r.GrantCount += other.GrantCount
	r.QueuedCount += other.QueuedCount
	r.RefusedCount += other.RefusedCount
	r.VictimCount += other.VictimCount
	r.ValidValueCount += other.ValidValueCount
	r.MigrationCount += other.MigrationCount
	r.RebuiltCount += other.RebuiltCount
	r.UnmasteredCount += other.UnmasteredCount
	r.DelegatedCount += other.DelegatedCount
	r.RangeCount += other.RangeCount
	r.TakeoverCount += other.TakeoverCount
	r.PartialGrantCount += other.PartialGrantCount
	r.CombinedCount += other.CombinedCount
	r.FencedCount += other.FencedCount
	r.DemotionCount += other.DemotionCount
	r.RestartCount += other.RestartCount
	r.ReplayedCount += other.ReplayedCount
	r.ReusedIDCount += other.ReusedIDCount
}

func TestSeeds(t *testing.T) {
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return Run(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.GrantCount, total.QueuedCount, total.RefusedCount, total.VictimCount, total.ValidValueCount,
		total.MigrationCount, total.RebuiltCount, total.UnmasteredCount, total.FencedCount, total.DelegatedCount, total.RangeCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithDemotion(t *testing.T) {
	if runTracedSeed(t, RunWithDemotion) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithDemotion(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.TakeoverCount, total.PartialGrantCount, total.ValidValueCount, total.DelegatedCount, total.CombinedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSeedsWithMembership(t *testing.T) {
	total := sumResults(t, *seedCount/10, func(seed uint64) (Result, error) { return RunWithMembership(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.GrantCount, total.MigrationCount, total.RebuiltCount, total.FencedCount,
		total.DemotionCount, total.TakeoverCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestSingleDeathLeavesEveryGroupMastered(t *testing.T) {
	total := sumResults(t, *seedCount/20, RunSingleDeath)
	if !t.Failed() && *seedCount >= 300 && min(total.RefusedCount, total.DelegatedCount, total.RebuiltCount, total.QueuedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestInjectAtEveryStep(t *testing.T) {
	var totalStepCount, totalRunCount atomic.Int64
	const procedureCount = uint64(ProcedureCount)
	runSeeds(t, *injectionSeedCount*procedureCount, func(seed uint64) error {
		stepCount, runCount, err := InjectAtEveryStep(seed, Procedure(seed%procedureCount))
		if err == nil && stepCount < 5 {
			t.Errorf("seed %d: the procedure has only %d steps", seed, stepCount)
		}
		totalStepCount.Add(int64(stepCount))
		totalRunCount.Add(int64(runCount))
		return err
	})
	t.Logf("%d steps, %d runs", totalStepCount.Load(), totalRunCount.Load())
}

func TestReplay(t *testing.T) {
	if runTracedSeed(t, Run) {
		return
	}
	for seed := uint64(1); seed <= 10; seed++ {
		first, _ := Run(seed, nil)
		if second, _ := Run(seed, nil); first != second || first.Digest == 0 {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}

func TestSeedsWithValues(t *testing.T) {
	if runTracedSeed(t, RunWithValues) {
		return
	}
	total := sumResults(t, *seedCount, func(seed uint64) (Result, error) { return RunWithValues(seed, nil) })
	if !t.Failed() && *seedCount >= 300 && min(total.ValidValueCount, total.MigrationCount, total.TakeoverCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}
