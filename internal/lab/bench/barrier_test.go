package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
)

// The schedule of both machines has ended, and the load process of one still runs.
func TestMachineOutlastsTheLoadProcessesOfOthers(t *testing.T) {
	cluster, ctx := clustertest.Start(t, localcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	observer, results := clustertest.Dial(t, cluster, 1), make(chan error, 2)
	startMachine := func(processes ...*loadProcess) {
		r := newRunner(Options{Schedule: &load.Schedule{SettleTime: time.Millisecond}, Report: t.Logf})
		r.cluster, r.processes = cluster, processes
		go func() { results <- r.followSchedule(ctx) }()
	}
	waitForLocks := func(description string, waitingCount int) {
		testwait.Until(t, description, func() bool {
			if len(results) > 0 {
				t.Fatalf("a machine has ended with %v while a load process runs", <-results)
			}
			dump, err := observer.GetLocks(ctx, barrierResource)
			requireNoError(t, err)
			return len(dump.Granted) == 1 && len(dump.Waiting) == waitingCount
		})
	}
	slow := &loadProcess{exited: make(chan struct{})}
	startMachine(slow)
	waitForLocks("the slow machine holds the barrier", 0)
	startMachine()
	waitForLocks("the other machine waits", 1)
	close(slow.exited)
	requireNoError(t, errors.Join(<-results, <-results))
}
