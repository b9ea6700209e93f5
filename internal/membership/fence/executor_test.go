package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// executorFixture runs jobs that take one second. Those with a machine ID in hanging never end, and those in failing fail.
type executorFixture struct {
	*Executor
	mutex                   sync.Mutex
	hanging, failing        []string
	results                 map[uint64]error
	runCount                int
	runningCount, peakCount int
}

func newExecutorFixture(t *testing.T) *executorFixture {
	f := &executorFixture{results: map[uint64]error{}}
	f.Executor = NewExecutor(t.Context(), func(job Job, err error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if _, isRepeated := f.results[job.Target.Incarnation]; isRepeated {
			t.Errorf("the job against incarnation %d has finished twice", job.Target.Incarnation)
		}
		f.results[job.Target.Incarnation] = err
	})
	f.run = f.runJob
	t.Cleanup(f.Wait)
	return f
}

func (f *executorFixture) runJob(ctx context.Context, job Job) error {
	addRunning := func(count int) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.runningCount, f.runCount = f.runningCount+count, f.runCount+max(0, count)
		f.peakCount = max(f.peakCount, f.runningCount)
	}
	addRunning(1)
	defer addRunning(-1)
	targetsAny := func(ids []string) bool {
		return slices.ContainsFunc(strings.Split(job.Target.MachineID, ","), func(id string) bool { return slices.Contains(ids, id) })
	}
	end := time.After(time.Second)
	if targetsAny(f.hanging) {
		end = nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-end:
	}
	if targetsAny(f.failing) {
		return errors.New("exit status 1")
	}
	return nil
}

// requireResults lets duration pass, and then requires those numbers of finished jobs.
func (f *executorFixture) requireResults(t *testing.T, duration time.Duration, successCount, failureCount int) {
	t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counts := map[bool]int{}
	for _, err := range f.results {
		counts[err == nil]++
	}
	if counts[true] != successCount || counts[false] != failureCount {
		t.Fatalf("%d jobs have succeeded and %d failed, expected %d and %d", counts[true], counts[false], successCount, failureCount)
	}
}

func newWorkerJobs(first, count, batchSize int) (jobs []Job) {
	for index := first; index < first+count; index++ {
		id := fmt.Sprint(index)
		jobs = append(jobs, Job{
			IsWorker: true, Target: Target{Incarnation: uint64(index), MachineID: id},
			Config: Config{MachineID: id, BatchSize: batchSize, Devices: []Device{{Agent: "agent", Arguments: []string{machineIDPlaceholder}}}},
		})
	}
	return jobs
}

func TestExecutorBoundsItsPrograms(t *testing.T) {
	for agentName, expectedPeak := range map[string]int{"": 224, "fence_dummy": 56} {
		synctest.Test(t, func(t *testing.T) {
			f, jobs := newExecutorFixture(t), newWorkerJobs(1, 1600, 0)
			for index := range jobs {
				jobs[index].Config.Devices[0].Traits.AgentName = agentName
			}
			f.Submit(jobs)
			if f.requireResults(t, time.Duration(1600/expectedPeak+1)*time.Second, 1600, 0); f.peakCount != expectedPeak {
				t.Errorf("%d programs ran at once, expected %d", f.peakCount, expectedPeak)
			}
		})
	}
}

func TestFailingMachineFailsNoOtherOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExecutorFixture(t)
		f.failing = []string{"7"}
		f.Submit(newWorkerJobs(1, 1600, 200))
		f.requireResults(t, time.Second, 1400, 0)
		if f.requireResults(t, 8*time.Second, 1599, 1); f.results[7] == nil || f.runCount > 8+2*8 {
			t.Errorf("the failing job has the result %v after %d runs, expected an error after at most 24", f.results[7], f.runCount)
		}
	})
}

func TestSlowFailureDelaysItsBatchOnce(t *testing.T) {
	for _, test := range []struct{ timeout, failureTime time.Duration }{
		{3 * time.Second, 3 * time.Second}, {10 * time.Minute, 10 * time.Minute}, {10 * time.Minute, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, jobs := newExecutorFixture(t), newWorkerJobs(1, 200, 200)
			for index := range jobs {
				jobs[index].Config.Devices[0].Timeout = test.timeout
			}
			f.hanging = []string{"7"}
			f.run = func(ctx context.Context, job Job) error {
				ctx, cancel := context.WithTimeout(ctx, test.failureTime)
				defer cancel()
				return f.runJob(ctx, job)
			}
			f.Submit(jobs)
			f.requireResults(t, test.failureTime+time.Second, 199, 0)
			f.requireResults(t, test.failureTime, 199, 1)
		})
	}
}

func TestHangingAgentsDelayNoLaterFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, jobs := newExecutorFixture(t), newWorkerJobs(1, 1600, 0)
		for index := range jobs {
			jobs[index].IsRetry, f.hanging = index%2 == 0, append(f.hanging, jobs[index].Target.MachineID)
		}
		f.Submit(jobs)
		f.Submit(newWorkerJobs(2000, 1, 0))
		servers := newWorkerJobs(3000, 100, 0)
		for index := range servers {
			servers[index].IsWorker = false
		}
		f.Submit(servers)
		f.requireResults(t, time.Second, 101, 0)
	})
}

func TestCanceledJobEndsAndItsBatchContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExecutorFixture(t)
		f.hanging = []string{"1"}
		f.Submit(newWorkerJobs(1, 10, 10))
		f.requireResults(t, time.Minute, 0, 0)
		f.Cancel(1)
		f.requireResults(t, time.Second, 9, 1)

		f.Submit(newWorkerJobs(11, 300, 0))
		synctest.Wait()
		runCount := f.runCount
		f.Cancel(310)
		if f.requireResults(t, 2*time.Second, 9+299, 2); f.runCount != runCount+300-224-1 {
			t.Errorf("%d programs have started since the cancellation of a queued job, expected 75", f.runCount-runCount)
		}
	})
}
