package sim

import (
	"flag"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount  = flag.Uint64("seed-count", 400, "number of seeds of TestSeeds")
	tracedSeed = flag.Uint64("trace-seed", 0, "seed whose steps TestReplay prints")
)

func TestSeeds(t *testing.T) {
	var (
		workers      sync.WaitGroup
		mutex        sync.Mutex
		total        Result
		startedCount atomic.Uint64
		failureCount atomic.Int32
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < *seedCount && failureCount.Load() < 5; offset = startedCount.Add(1) - 1 {
				result, err := Run(*firstSeed+offset, nil)
				if err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
				mutex.Lock()
				total.add(result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%+v", total)
	if *seedCount >= 400 && min(total.GrantCount, total.QueuedCount, total.RefusedCount, total.VictimCount, total.ValidValueCount,
		total.MigrationCount, total.RebuiltCount, total.UnmasteredCount, total.FencedCount) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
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
	r.FencedCount += other.FencedCount
}

func TestReplay(t *testing.T) {
	if *tracedSeed != 0 {
		if _, err := Run(*tracedSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	for seed := uint64(1); seed <= 10; seed++ {
		first, _ := Run(seed, nil)
		if second, _ := Run(seed, nil); first != second || first.Digest == 0 {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}
