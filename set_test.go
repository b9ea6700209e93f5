package loftlock_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func listFrames(directory string, count int) []loftlock.SetMember {
	members := make([]loftlock.SetMember, count)
	for index := range members {
		members[index] = loftlock.SetMember{Resource: loftlock.Resource{Name: fmt.Sprintf("%s/beauty.%06d.exr", directory, index)}, Mode: loftlock.EX}
	}
	return members
}

func requireSet(t testing.TB, client *loftlock.Client, members []loftlock.SetMember) *loftlock.LockSet {
	t.Helper()
	set, err := client.LockAll(clustertest.NewContext(t), members)
	requireError(t, err, nil)
	return set
}

// startQueuedSet returns once the set has a ticket.
func startQueuedSet(ctx context.Context, t *testing.T, client *loftlock.Client, members []loftlock.SetMember) <-chan error {
	t.Helper()
	var isQueued atomic.Bool
	result := startCall(func() error {
		_, err := client.LockAll(ctx, members, loftlock.OnQueued(func(loftlock.QueuePosition) { isQueued.Store(true) }))
		return err
	})
	clustertest.WaitUntil(t, "the set is queued", isQueued.Load)
	return result
}

func waitUntilFree(t *testing.T, client *loftlock.Client, members []loftlock.SetMember) {
	t.Helper()
	requireError(t, requireSet(t, client, members).Unlock(clustertest.NewContext(t)), nil)
}

func TestSets(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*testing.T, string, [3]*loftlock.Client){
		"InvalidMembersAreRefused":  testInvalidMembersAreRefused,
		"DuplicatesAreOneLock":      testDuplicatesAreOneLock,
		"FailedSetKeepsNoLock":      testFailedSetKeepsNoLock,
		"WaitingSetHoldsOnlyPrefix": testWaitingSetHoldsOnlyPrefix,
		"OverlappingSetsExclude":    testOverlappingSetsExclude,
		"LargeSetDoesNotStarve":     testLargeSetDoesNotStarve,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, "/"+name, [3]*loftlock.Client{clustertest.Dial(t, cluster, 1), clustertest.Dial(t, cluster, 2), clustertest.Dial(t, cluster, 3)})
		})
	}
}

func testInvalidMembersAreRefused(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx, members := clustertest.NewContext(t), listFrames(directory, loftlock.MaxSetSize+1)
	_, err := clients[0].LockAll(ctx, members)
	requireEqual(t, "error", fmt.Sprint(err), "invalid request: the set has 100001 members: expected 1 to 100000")
	_, err = clients[0].LockAll(ctx, nil)
	requireError(t, err, loftlock.ErrInvalid)
	members[2].Mode = loftlock.NoMode
	_, err = clients[0].LockAll(ctx, members[:3])
	requireError(t, err, loftlock.ErrInvalid)
	failure, _ := errors.AsType[*loftlock.SetError](err)
	requireEqual(t, "index", failure.Index, 2)
}

func testDuplicatesAreOneLock(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	set := requireSet(t, clients[0], []loftlock.SetMember{
		{Resource: loftlock.Resource{Name: directory}, Mode: loftlock.PR},
		{Resource: loftlock.Resource{Name: directory, Kind: loftlock.Meta}, Mode: loftlock.EX},
		{Resource: loftlock.Resource{Name: directory, Lockspace: "default"}, Mode: loftlock.CW},
	})
	requireEqual(t, "lock of the duplicate", set.Lock(2), set.Lock(0))
	requireEqual(t, "joined mode", set.Lock(0).Mode(), loftlock.PW)
	requireEqual(t, "sequence", set.Sequence(), max(set.Lock(0).Sequence(), set.Lock(1).Sequence()))
	requireEqual(t, "validity", set.Valid(), true)
	requireError(t, set.Lock(1).Unlock(ctx), nil)
	requireEqual(t, "validity without one member", set.Valid(), false)
	requireError(t, set.Unlock(ctx), nil)
	requireError(t, set.Unlock(ctx), loftlock.ErrReleased)
}

func testFailedSetKeepsNoLock(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx, members := clustertest.NewContext(t), listFrames(directory, 300)
	blocker := requireLock(t, clients[0], members[200].Resource, loftlock.PR)
	_, err := clients[1].LockAll(ctx, members, loftlock.NoWait())
	requireError(t, err, loftlock.ErrWouldBlock)
	failure, _ := errors.AsType[*loftlock.SetError](err)
	requireEqual(t, "index", failure.Index, 200)

	canceled, cancel := context.WithCancel(ctx)
	result := startQueuedSet(canceled, t, clients[1], members)
	cancel()
	requireError(t, <-result, context.Canceled)
	requireError(t, blocker.Unlock(ctx), nil)
	for timeout := 10 * time.Microsecond; timeout < 3*time.Millisecond; timeout *= 2 { // These end during the try-locks.
		limited, cancel := context.WithTimeout(ctx, timeout)
		if set, err := clients[1].LockAll(limited, members); err == nil {
			requireError(t, set.Unlock(ctx), nil)
		}
		cancel()
	}
	waitUntilFree(t, clients[2], members)
}

func testWaitingSetHoldsOnlyPrefix(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx, members := clustertest.NewContext(t), listFrames(directory, 300)
	blocker := requireLock(t, clients[0], members[200].Resource, loftlock.PR)
	reversed := slices.Clone(members)
	slices.Reverse(reversed)
	result := startQueuedSet(ctx, t, clients[1], reversed)
	waitUntilFree(t, clients[0], members[201:])
	_, err := clients[2].TryLock(ctx, members[199].Resource, loftlock.CR)
	requireError(t, err, loftlock.ErrWouldBlock)
	requireError(t, blocker.Unlock(ctx), nil)
	requireError(t, <-result, nil)
	_, err = clients[2].TryLock(ctx, members[299].Resource, loftlock.CR)
	requireError(t, err, loftlock.ErrWouldBlock)
}

func testOverlappingSetsExclude(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx, frames := clustertest.NewContext(t), listFrames(directory, 40)
	sequences, holderCounts := make([]atomic.Uint64, len(frames)), make([]atomic.Int32, len(frames))
	var workers sync.WaitGroup
	for worker := range 6 {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for range 30 {
				indexes, members := random.Perm(len(frames))[:1+random.IntN(20)], []loftlock.SetMember{}
				for _, index := range indexes {
					members = append(members, frames[index])
				}
				set, err := clients[worker%3].LockAll(ctx, members)
				if err != nil {
					t.Errorf("lock %v: %v", indexes, err)
					return
				}
				for _, index := range indexes {
					if count, previous := holderCounts[index].Add(1), sequences[index].Swap(set.Sequence()); count != 1 || previous >= set.Sequence() {
						t.Errorf("frame %d has %d holders, and sequence %d follows %d", index, count, set.Sequence(), previous)
					}
				}
				time.Sleep(100 * time.Microsecond)
				for _, index := range indexes {
					holderCounts[index].Add(-1)
				}
				if err := set.Unlock(ctx); err != nil {
					t.Errorf("unlock %v: %v", indexes, err)
				}
			}
		})
	}
	workers.Wait()
}

// testLargeSetDoesNotStarve has frames that always have a holder or a waiter.
func testLargeSetDoesNotStarve(t *testing.T, directory string, clients [3]*loftlock.Client) {
	ctx, cancel := context.WithCancel(clustertest.NewContext(t))
	members := listFrames(directory, 10_000)
	var workers, started sync.WaitGroup
	for worker := range 12 {
		started.Add(1)
		workers.Go(func() {
			markStarted := sync.OnceFunc(started.Done)
			defer markStarted()
			for ctx.Err() == nil {
				if lock, err := clients[worker%2].Lock(ctx, members[worker/2*1900].Resource, loftlock.EX); err == nil {
					markStarted()
					time.Sleep(time.Millisecond)
					_ = lock.UnlockAsync()
				}
			}
		})
	}
	started.Wait()
	defer workers.Wait()
	defer cancel()
	waitUntilFree(t, clients[2], members)
}

func TestSetsOutlastRestartAndDeath(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	clients := [3]*loftlock.Client{clustertest.Dial(t, cluster, 1), clustertest.Dial(t, cluster, 2), clustertest.Dial(t, cluster, 3)}
	ctx, members := clustertest.NewContext(t), listFrames("/shot", 2000)
	held := requireSet(t, clients[0], listFrames("/other", 2000))
	requireSet(t, clients[1], members[1000:1500])
	result := startQueuedSet(ctx, t, clients[0], members)
	later := startQueuedSet(ctx, t, clients[2], members[1000:1001])

	requireError(t, cluster.TerminateNode(1), nil)
	requireError(t, cluster.RestartNode(ctx, 1), nil)
	waitUntilFree(t, clients[0], listFrames("/replayed", 1))
	for _, target := range []loftlock.Resource{members[999].Resource, listFrames("/other", 2000)[1999].Resource} {
		_, err := clients[2].TryLock(ctx, target, loftlock.CR)
		requireError(t, err, loftlock.ErrWouldBlock)
	}

	ctx = clustertest.NewContext(t)
	requireError(t, cluster.CrashNode(ctx, 2), nil)
	requireError(t, <-result, nil)
	requireNoValue(t, later)
	requireError(t, held.Unlock(ctx), nil)
	requireError(t, clients[0].Close(), nil)
	requireError(t, <-later, nil)
}

// BenchmarkLockAll also reports the time without the release. A worker has only remote masters.
func BenchmarkLockAll(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Options{NodeCount: 4, WorkerCount: 1, MemoryCap: 1500 << 20})
	for _, count := range []int{2, 20, 2000, 100_000} {
		for master, node := range map[string]int{"server": 1, "worker": 4} {
			b.Run(fmt.Sprint(master, "/", count), func(b *testing.B) {
				client, members := clustertest.Dial(b, cluster, node), listFrames(fmt.Sprint("/shows/", master, count), count)
				var lockTime time.Duration
				for b.Loop() {
					startTime := time.Now()
					set, err := client.LockAll(b.Context(), members)
					lockTime += time.Since(startTime)
					requireError(b, err, nil)
					requireError(b, set.Unlock(b.Context()), nil)
				}
				b.ReportMetric(lockTime.Seconds()*1000/float64(b.N), "lock-ms/op")
			})
		}
	}
}
