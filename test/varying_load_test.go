package test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var (
	varyingNodeCount = flag.Int("varying.nodes", 10, "cluster size of TestVaryingLoadSuspendsNoNode")
	varyingDuration  = flag.Duration("varying.duration", 18*time.Second, "duration of its load")
	varyingSeed      = flag.Uint64("varying.seed", 0, "seed of its schedule (default: random)")

	// daemonBinary shows that a test fails on an earlier version.
	daemonBinary = flag.String("daemon-binary", "", "loftlock executable of the load, buffer and neighbor tests")
)

const (
	// studioLockRate is one node's locks per second at studio load. Each is followed by a release.
	studioLockRate = 1300
	// maxUnansweredCount keeps a cluster that has too few cores for the rate from running out of memory.
	maxUnansweredCount = 256
)

// selectBinary applies -daemon-binary to options.
func selectBinary(options localcluster.Options) localcluster.Options {
	options.Binary, options.IsOtherVersion = *daemonBinary, *daemonBinary != ""
	return options
}

// loadPhase is an interval in which every node gets lockRate requests per second.
type loadPhase struct {
	end      time.Time
	lockRate float64
}

// drawLoadPhases alternates idle periods with load. Most loads outlast a lease and vary
// around the studio's rate. The others are short, at 0.03 to 3 times that rate.
func drawLoadPhases(random *rand.Rand, duration time.Duration) (phases []loadPhase) {
	start := time.Now()
	var offset time.Duration
	addPhase := func(minSeconds, maxSeconds, lockRate float64) {
		seconds := minSeconds + random.Float64()*(maxSeconds-minSeconds)
		offset = min(offset+time.Duration(seconds*float64(time.Second)), duration)
		phases = append(phases, loadPhase{end: start.Add(offset), lockRate: lockRate})
	}
	for offset < duration {
		addPhase(0.5, 3, 0)
		if random.IntN(4) == 0 {
			addPhase(0.05, 1, 3*studioLockRate*math.Pow(0.01, random.Float64()))
			continue
		}
		for range 6 {
			addPhase(0.8, 1.6, studioLockRate*(0.5+random.Float64()))
		}
	}
	return phases
}

// restrictToCores confines every thread of process pid to coreCount of this process's cores, from firstIndex on.
func restrictToCores(t *testing.T, pid, firstIndex, coreCount int) {
	t.Helper()
	var allowed, selected unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for index := range coreCount {
		selected.Set(cores[(firstIndex+index)%len(cores)])
	}
	for range 2 { // The second pass finds the threads that started during the first.
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		requireNoError(t, err)
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			requireNoError(t, unix.SchedSetaffinity(threadID, &selected))
		}
	}
}

// sendVaryingLoad returns the number of grants, once every request is answered.
func sendVaryingLoad(t *testing.T, client *loftlock.Client, random *rand.Rand, phases []loadPhase) int64 {
	var grantCount, unansweredCount atomic.Int64
	releaseLock := func(result loftlock.Result) {
		if result.Err == nil && result.Lock.UnlockAsync() == nil {
			grantCount.Add(1)
		}
		unansweredCount.Add(-1)
	}
	var requestCount int64
	for _, phase := range phases {
		for due := time.Now(); phase.lockRate > 0 && due.Before(phase.end) && !t.Failed(); {
			due = due.Add(time.Duration(random.ExpFloat64() / phase.lockRate * float64(time.Second)))
			// time.Sleep rounds up to a millisecond, which would send the requests in batches.
			delay := unix.NsecToTimespec(max(int64(time.Until(due)), 0))
			_ = unix.Nanosleep(&delay, nil) // An interruption only sends one request early.
			if unansweredCount.Load() >= maxUnansweredCount {
				continue
			}
			requestCount++
			unansweredCount.Add(1)
			target := newResource(fmt.Sprintf("/shots/beauty.%05d.exr", random.IntN(600**varyingNodeCount)))
			if _, err := client.LockAsync(target, loftlock.PR, releaseLock); err != nil {
				releaseLock(loftlock.Result{Err: err})
			}
		}
		if !t.Failed() {
			time.Sleep(time.Until(phase.end))
		}
	}
	deadline := time.Now().Add(clustertest.Timeout)
	for unansweredCount.Load() > 0 && !t.Failed() && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
	}
	if !t.Failed() && grantCount.Load() != requestCount {
		t.Errorf("node %d granted %d of %d requests", client.Node(), grantCount.Load(), requestCount)
	}
	return grantCount.Load()
}

// watchLease fails the test if the client's lease expires before ctx ends. It returns the least time that was left.
func watchLease(ctx context.Context, t *testing.T, client *loftlock.Client) time.Duration {
	minRemaining := time.Duration(math.MaxInt64)
	for ctx.Err() == nil {
		remaining, changed := client.Lease()
		deadline := time.Now().Add(remaining)
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(remaining):
		}
		minRemaining = min(minRemaining, time.Until(deadline))
		if minRemaining <= 0 {
			t.Errorf("node %d was suspended without a fault (connection error: %v)", client.Node(), client.Err())
			break
		}
	}
	return minRemaining
}

// No daemon is asked for its status during the load: a query runs goroutines
// in the daemon, which would hide a runtime that has stopped serving its timers.
func TestVaryingLoadSuspendsNoNode(t *testing.T) {
	seed := cmp.Or(*varyingSeed, rand.Uint64())
	knownissue.Logf(t, "-varying.seed %d", seed)
	for name, cores := range map[string]struct{ firstIndex, count int }{
		"one_core": {0, 1}, "two_cores": {1, 2}, "all_cores": {0, runtime.NumCPU()},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, selectBinary(localcluster.Options{NodeCount: *varyingNodeCount}))
			if voters := cluster.listVoters(1); len(voters) == *varyingNodeCount {
				t.Fatalf("all nodes are voters: raise -varying.nodes above %d", len(voters))
			}
			var clients []*loftlock.Client
			for _, node := range cluster.listNodes() {
				restrictToCores(t, cluster.GetPID(node), cores.firstIndex, cores.count)
				clients = append(clients, cluster.dial(node))
			}
			phases := drawLoadPhases(rand.New(rand.NewPCG(seed, 0)), *varyingDuration)
			var nodes sync.WaitGroup
			for _, client := range clients {
				ctx, cancel := context.WithCancel(t.Context())
				minLeases := make(chan time.Duration)
				go func() { minLeases <- watchLease(ctx, t, client) }()
				nodes.Go(func() {
					grantCount := sendVaryingLoad(t, client, rand.New(rand.NewPCG(seed, uint64(client.Node()))), phases)
					cancel()
					knownissue.Logf(t, "node %d: %d grants, lease never below %.2f s", client.Node(), grantCount, (<-minLeases).Seconds())
				})
			}
			nodes.Wait()
		})
	}
}
