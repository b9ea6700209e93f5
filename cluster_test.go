package loftlock_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestClientAgainstCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		NodeCount: 3, Settings: map[string]any{"deadlock_timeout": "200ms"},
	})
	for name, test := range map[string]func(*testing.T, loftlock.Resource, [3]*loftlock.Client){
		"UnlockIsVisibleToTryLock":          testUnlockIsVisibleToTryLock,
		"FailedLockFileKeepsNoLock":         testFailedLockFileKeepsNoLock,
		"OmittedKindIsNotLocked":            testOmittedKindIsNotLocked,
		"ResultLockReleasesAllKinds":        testResultLockReleasesAllKinds,
		"BlockedHolderPassesValue":          testBlockedHolderPassesValue,
		"ConversionDeadlockDemotes":         testConversionDeadlockDemotes,
		"CloseReleasesAndInvalidatesValue":  testCloseReleasesAndInvalidatesValue,
		"QueryFindsHolderDuringSplit":       testQueryFindsHolderDuringSplit,
		"RangeLock":                         testRangeLock,
		"RangeOwnersMatchByteModel":         testRangeOwnersMatchByteModel,
		"RangeOwnerChangesDuringWait":       testRangeOwnerChangesDuringWait,
		"RangeOwnersDeadlock":               testRangeOwnersDeadlock,
		"SplitAndMergeKeepBytesLocked":      testSplitAndMergeKeepBytesLocked,
		"RandomCancellationsLeaveNoEntries": testRandomCancellationsLeaveNoEntries,
	} {
		t.Run(name, func(t *testing.T) {
			clients := [3]*loftlock.Client{clustertest.Dial(t, cluster, 1), clustertest.Dial(t, cluster, 2), clustertest.Dial(t, cluster, 3)}
			test(t, loftlock.Resource{Name: "/" + name, Kind: loftlock.Write}, clients)
		})
	}
}

func requireLock(t *testing.T, client *loftlock.Client, target loftlock.Resource, mode loftlock.Mode, options ...loftlock.Option) *loftlock.Lock {
	t.Helper()
	lock, err := client.Lock(clustertest.NewContext(t), target, mode, options...)
	requireError(t, err, nil)
	return lock
}

func testUnlockIsVisibleToTryLock(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	var lastSequence uint64
	for index := range 300 {
		lock := requireLock(t, clients[index%3], target, loftlock.EX, loftlock.NoWait())
		if lock.Sequence() <= lastSequence {
			t.Fatalf("sequence %d follows %d", lock.Sequence(), lastSequence)
		}
		lastSequence = lock.Sequence()
		_, err := clients[(index+1)%3].TryLock(ctx, target, loftlock.CR)
		requireError(t, err, loftlock.ErrWouldBlock)
		if index%2 == 0 {
			requireError(t, lock.Unlock(ctx), nil)
		} else {
			requireError(t, lock.Convert(ctx, loftlock.NL), nil)
		}
	}
}

func testFailedLockFileKeepsNoLock(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	file := loftlock.File{Path: target.Name}
	requireLock(t, clients[0], file.Resource(loftlock.Open), loftlock.EX)
	_, err := clients[1].LockFile(clustertest.NewContext(t), file, loftlock.FileModes{loftlock.EX, loftlock.EX, loftlock.EX}, loftlock.NoWait())
	requireError(t, err, loftlock.ErrWouldBlock)
	requireLock(t, clients[2], file.Resource(loftlock.Meta), loftlock.EX, loftlock.NoWait())
	target.Lockspace, target.Kind = "other", loftlock.Open
	requireLock(t, clients[2], target, loftlock.EX, loftlock.NoWait())
}

func requireHolderCounts(t *testing.T, client *loftlock.Client, file loftlock.File, expected [3]int) {
	t.Helper()
	for kind, expectedCount := range expected {
		dump, err := client.GetLocks(clustertest.NewContext(t), file.Resource(loftlock.Kind(kind)))
		requireError(t, err, nil)
		requireEqual(t, "holder count of "+loftlock.Kind(kind).String(), len(dump.Granted), expectedCount)
	}
}

func testOmittedKindIsNotLocked(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	file := loftlock.File{Path: target.Name}
	modes := loftlock.FileModes{loftlock.Write: loftlock.EX, loftlock.Open: loftlock.NL}
	locks, err := clients[0].LockFile(clustertest.NewContext(t), file, modes)
	requireError(t, err, nil)
	requireHolderCounts(t, clients[1], file, [3]int{loftlock.Write: 1, loftlock.Open: 1})
	requireEqual(t, "mode of the open lock", locks[loftlock.Open].Mode(), loftlock.NL)
}

func testResultLockReleasesAllKinds(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx, file := clustertest.NewContext(t), loftlock.File{Path: target.Name}
	modes := loftlock.FileModes{loftlock.Meta: loftlock.NL, loftlock.Write: loftlock.EX, loftlock.Open: loftlock.CR}
	callback, results := newCollector[loftlock.Result]()
	for _, unlock := range []func(*loftlock.Lock) error{
		(*loftlock.Lock).UnlockAsync,
		func(lock *loftlock.Lock) error { return lock.Unlock(ctx) },
		func(lock *loftlock.Lock) error {
			return errors.Join(lock.UnlockWithCallback(callback), receiveValue(t, results).Err)
		},
	} {
		_, err := clients[0].LockFileAsync(file, modes, callback, loftlock.NoWait())
		requireError(t, err, nil)
		result := receiveValue(t, results)
		requireError(t, result.Err, nil)
		requireError(t, result.Lock.Convert(ctx, loftlock.PR), nil)
		requireEqual(t, "mode of the meta lock", result.Locks[loftlock.Meta].Mode(), loftlock.PR)
		requireError(t, result.Locks[loftlock.Meta].Unlock(ctx), nil)
		requireHolderCounts(t, clients[1], file, [3]int{loftlock.Write: 1, loftlock.Open: 1})
		requireError(t, unlock(result.Lock), nil)
		requireError(t, result.Lock.UnlockAsync(), loftlock.ErrReleased)
	}
	requireHolderCounts(t, clients[1], file, [3]int{})
	requireNoValue(t, results)
}

func testBlockedHolderPassesValue(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	holder := requireLock(t, clients[0], target, loftlock.EX, loftlock.OnBlocking(func(lock *loftlock.Lock, mode loftlock.Mode) {
		if lock.SetValue(loftlock.Value{byte(mode)}) == nil {
			_, _ = lock.ConvertAsync(loftlock.NL, nil)
		}
	}))
	reader := requireLock(t, clients[1], target, loftlock.PR, loftlock.WithValue())
	if value, isValid := reader.Value(); !isValid || value[0] != byte(loftlock.PR) || reader.Path()&loftlock.PathQueued == 0 || holder.Mode() != loftlock.NL {
		t.Fatalf("value is %v, valid %v; path %d; the holder's mode is %v", value, isValid, reader.Path(), holder.Mode())
	}
}

func testConversionDeadlockDemotes(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	first, second := requireLock(t, clients[0], target, loftlock.PR), requireLock(t, clients[1], target, loftlock.PR)
	onQueued, positions := newCollector[loftlock.QueuePosition]()
	converted := startCall(func() error {
		return errors.Join(first.Convert(ctx, loftlock.EX, loftlock.OnQueued(onQueued)), first.Unlock(ctx))
	})
	receiveValue(t, positions)
	requireError(t, second.Convert(ctx, loftlock.EX), loftlock.ErrDeadlock)
	requireError(t, second.Convert(ctx, loftlock.EX, loftlock.DemoteOnDeadlock()), nil)
	requireError(t, receiveValue(t, converted), nil)
	if !second.WasDemoted() || second.Sequence() <= first.Sequence() {
		t.Fatalf("WasDemoted is %v; sequence %d follows %d", second.WasDemoted(), second.Sequence(), first.Sequence())
	}
}

func testCloseReleasesAndInvalidatesValue(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	observer := requireLock(t, clients[0], target, loftlock.NL, loftlock.WithValue())
	writer := requireLock(t, clients[1], target, loftlock.EX)
	requireError(t, errors.Join(writer.SetValue(loftlock.Value{1}), writer.Convert(ctx, loftlock.PW), observer.Convert(ctx, loftlock.CR)), nil)
	_, isValid := observer.Value()
	requireEqual(t, "validity after the down-conversion", isValid, true)
	requireError(t, errors.Join(clients[1].Close(), observer.Convert(ctx, loftlock.EX)), nil)
	_, isValid = observer.Value()
	requireEqual(t, "validity after Close", isValid, false)
}

func testRandomCancellationsLeaveNoEntries(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	var holderCount, grantCount, timeoutCount atomic.Int64
	contend := func(client *loftlock.Client, timeout time.Duration, isConversion bool) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		mode := loftlock.EX
		if isConversion {
			mode = loftlock.NL
		}
		lock, err := client.Lock(ctx, target, mode)
		if err != nil {
			return err
		}
		if isConversion {
			err = lock.Convert(ctx, loftlock.EX)
		}
		if err == nil {
			grantCount.Add(1)
			if count := holderCount.Add(1); count != 1 {
				err = fmt.Errorf("%d exclusive holders", count)
			}
			time.Sleep(100 * time.Microsecond)
			holderCount.Add(-1)
		}
		return errors.Join(err, lock.UnlockAsync())
	}
	var workers sync.WaitGroup
	for worker := range 9 {
		workers.Go(func() {
			for range 150 {
				err := contend(clients[worker%3], time.Microsecond<<rand.IntN(17), rand.IntN(2) == 0)
				if errors.Is(err, context.DeadlineExceeded) {
					timeoutCount.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	if grantCount.Load() == 0 || timeoutCount.Load() == 0 {
		t.Fatalf("%d grants and %d timeouts: expected both", grantCount.Load(), timeoutCount.Load())
	}
	clustertest.WaitUntil(t, "the resource has no entries", func() bool {
		dump, err := clients[0].GetLocks(t.Context(), target)
		return err == nil && len(dump.Granted)+len(dump.Waiting) == 0
	})
	requireLock(t, clients[0], target, loftlock.EX)
}

func TestDowngradeBehindAbandonedConversionSurvivesRestart(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, FailureTimeout: 30 * time.Second})
	ctx, target := clustertest.NewContext(t), loftlock.Resource{Name: "name"}
	lock, err := clustertest.Dial(t, cluster, 1).Lock(ctx, target, loftlock.PR)
	requireError(t, err, nil)
	for _, step := range []struct {
		fail func(int) error
		mode loftlock.Mode
	}{{cluster.PauseNode, loftlock.EX}, {cluster.KillNode, loftlock.NL}} {
		requireError(t, step.fail(1), nil)
		limited, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		requireError(t, lock.Convert(limited, step.mode), context.DeadlineExceeded)
		cancel()
	}
	requireError(t, cluster.StartNode(1), nil)
	_, err = clustertest.Dial(t, cluster, 2).Lock(ctx, target, loftlock.EX)
	requireError(t, err, nil)
	requireEqual(t, "Valid", lock.Valid(), true)
}
