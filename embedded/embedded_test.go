package embedded_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/embedded"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	remoteNode   = 1
	embeddedNode = 4
)

// fixture is a cluster of three daemon processes and one node in this process.
type fixture struct {
	ctx           context.Context
	cluster       *localcluster.Cluster
	node          *embedded.Node
	local, remote *loftlock.Client
}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(clustertest.Timeout):
		t.Fatal("timeout while waiting for a channel")
	}
	return value
}

func startFixture(t testing.TB) *fixture {
	t.Helper()
	options := localcluster.Options{NodeCount: embeddedNode, Settings: map[string]any{"drain_timeout": "1s"}}
	f := &fixture{cluster: clustertest.Start(t, options), ctx: clustertest.NewContext(t)}
	checkError(t, f.cluster.StopNode(embeddedNode))
	var err error
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	f.node, err = embedded.Start(embedded.Options{ConfigPath: f.cluster.GetConfigPath(embeddedNode), Logger: logger})
	checkError(t, err)
	t.Cleanup(f.node.Close)
	f.local, f.remote = f.connectClient(t), clustertest.Dial(t, f.cluster, remoteNode)
	receiveValue(t, f.node.Ready())
	return f
}

func (f *fixture) connectClient(t testing.TB) *loftlock.Client {
	t.Helper()
	client, err := f.node.Connect(f.ctx)
	checkError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) acquireLock(t testing.TB, client *loftlock.Client, target loftlock.Resource, mode loftlock.Mode, options ...loftlock.Option) *loftlock.Lock {
	t.Helper()
	lock, err := client.Lock(f.ctx, target, mode, options...)
	checkError(t, err)
	return lock
}

// createResource returns a resource whose group is pinned on master.
func (f *fixture) createResource(t testing.TB, name string, master uint32) loftlock.Resource {
	t.Helper()
	target := loftlock.Resource{Name: name, Kind: loftlock.Write}
	f.acquireLock(t, f.local, loftlock.Resource{Name: name, Kind: loftlock.Open}, loftlock.NL)
	clustertest.WaitUntil(t, "the group is pinned", func() bool { return f.local.PinGroup(f.ctx, target, master) == nil })
	return target
}

func TestLocks(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	tests := map[string]func(*testing.T, loftlock.Resource){
		"exclusion": f.testExclusion, "notification": f.testNotification, "cancellation": f.testCancellation,
		"callbacks": f.testCallbacks, "close": f.testClose, "contention": f.testContention, "ranges": f.testRanges,
	}
	for name, test := range tests {
		for masterName, master := range map[string]uint32{"local": embeddedNode, "remote": remoteNode} {
			t.Run(name+"/"+masterName, func(t *testing.T) { test(t, f.createResource(t, t.Name(), master)) })
		}
	}
	t.Run("path", func(t *testing.T) {
		target := f.createResource(t, t.Name(), embeddedNode)
		if path := f.acquireLock(t, f.local, target, loftlock.NL).Path(); path != 0 {
			t.Errorf("path is %d; expected an immediate local grant", path)
		}
	})
}

func (f *fixture) testExclusion(t *testing.T, target loftlock.Resource) {
	f.acquireLock(t, f.remote, target, loftlock.NL)
	first := f.acquireLock(t, f.local, target, loftlock.EX)
	socketClient := clustertest.Dial(t, f.cluster, embeddedNode)
	for _, other := range []*loftlock.Client{f.local, f.remote, socketClient} {
		_, err := other.TryLock(f.ctx, target, loftlock.PR)
		expectError(t, err, loftlock.ErrWouldBlock)
	}
	checkError(t, first.SetValue(loftlock.Value{7}))
	checkError(t, first.Convert(f.ctx, loftlock.PR))
	second, err := f.remote.TryLock(f.ctx, target, loftlock.PR, loftlock.WithValue())
	checkError(t, err)
	if value, isValid := second.Value(); !isValid || value[0] != 7 || second.Sequence() <= first.Sequence() {
		t.Errorf("value %d (valid: %v) and sequence %d; expected 7 and more than %d", value[0], isValid, second.Sequence(), first.Sequence())
	}
}

func (f *fixture) testRanges(t *testing.T, target loftlock.Resource) {
	config := loftlock.RangeOwnerConfig{ID: 1}
	local, remote := f.local.NewRangeOwner(target, config), f.remote.NewRangeOwner(target, config)
	gap := loftlock.Range{Start: 5, Last: 9}
	checkError(t, local.Lock(f.ctx, loftlock.AllBytes(), loftlock.EX))
	expectError(t, remote.Lock(f.ctx, gap, loftlock.PR, loftlock.NoWait()), loftlock.ErrWouldBlock)
	checkError(t, local.Unlock(f.ctx, gap))
	checkError(t, remote.Lock(f.ctx, gap, loftlock.PR, loftlock.NoWait()))
	conflict, err := local.FindConflict(f.ctx, loftlock.AllBytes(), loftlock.EX)
	if err != nil || conflict == nil || conflict.Range.Bytes() != gap || conflict.Node != remoteNode {
		t.Errorf("the conflict is %+v with error %v: expected bytes %v on node %d", conflict, err, gap, remoteNode)
	}
}

func (f *fixture) testNotification(t *testing.T, target loftlock.Resource) {
	release := loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { _ = lock.UnlockAsync() })
	for _, waiter := range []*loftlock.Client{f.local, f.remote} {
		for _, option := range []loftlock.Option{{}, loftlock.InlineNotifications()} {
			f.acquireLock(t, f.local, target, loftlock.EX, release, option)
			checkError(t, f.acquireLock(t, waiter, target, loftlock.EX).Unlock(f.ctx))
		}
	}
}

func (f *fixture) testCancellation(t *testing.T, target loftlock.Resource) {
	holder := f.acquireLock(t, f.remote, target, loftlock.EX)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	_, err := f.local.Lock(ctx, target, loftlock.EX, loftlock.OnQueued(func(loftlock.QueuePosition) { cancel() }))
	expectError(t, err, context.Canceled)
	checkError(t, holder.Unlock(f.ctx))
	f.acquireLock(t, f.remote, target, loftlock.EX)
}

// testCallbacks deadlocks if a callback runs on the requesting goroutine.
func (f *fixture) testCallbacks(t *testing.T, target loftlock.Resource) {
	const requestCount = 5000
	var mutex sync.Mutex
	results := make(chan loftlock.Result, requestCount)
	callback := func(result loftlock.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		results <- result
	}
	mutex.Lock()
	for tag := range uint64(requestCount) {
		if _, err := f.local.LockAsync(target, loftlock.CR, callback, loftlock.WithTag(tag)); err != nil {
			t.Error(err)
		}
	}
	mutex.Unlock()
	tags := map[uint64]bool{}
	for range requestCount {
		result := receiveValue(t, results)
		checkError(t, result.Err)
		checkError(t, result.Lock.UnlockAsync())
		tags[result.Tag] = true
	}
	if len(tags) != requestCount {
		t.Errorf("%d requests were answered; expected %d", len(tags), requestCount)
	}
	f.acquireLock(t, f.remote, target, loftlock.EX)
}

func (f *fixture) testClose(t *testing.T, target loftlock.Resource) {
	client := f.connectClient(t)
	lock := f.acquireLock(t, client, target, loftlock.EX)
	results := make(chan loftlock.Result, 1)
	_, err := client.LockAsync(target, loftlock.EX, func(result loftlock.Result) { results <- result })
	checkError(t, err)
	checkError(t, client.Close())
	expectError(t, receiveValue(t, results).Err, loftlock.ErrClosed)
	expectError(t, lock.Unlock(f.ctx), loftlock.ErrLockLost)
	f.acquireLock(t, f.remote, target, loftlock.EX)
}

// testContention mixes events that the caller applies with those of the reading goroutine.
func (f *fixture) testContention(t *testing.T, target loftlock.Resource) {
	var holderCount, lastSequence atomic.Uint64
	var workers sync.WaitGroup
	second := f.connectClient(t)
	for _, client := range []*loftlock.Client{f.local, f.local, f.local, f.local, f.local, second, second, f.remote} {
		workers.Go(func() {
			for range 200 {
				ctx, cancel := context.WithTimeout(f.ctx, rand.N(5*time.Millisecond))
				lock, err := client.Lock(ctx, target, loftlock.EX)
				cancel()
				if errors.Is(err, context.DeadlineExceeded) {
					lock, err = client.Lock(f.ctx, target, loftlock.EX)
				}
				if err != nil {
					t.Error(err)
					return
				}
				if count, previous := holderCount.Add(1), lastSequence.Swap(lock.Sequence()); count != 1 || previous >= lock.Sequence() {
					t.Errorf("%d holders, and sequence %d after %d", count, lock.Sequence(), previous)
				}
				own, err := client.Lock(f.ctx, loftlock.Resource{Name: target.Name, Kind: loftlock.Meta}, loftlock.PR)
				holderCount.Store(0)
				if err == nil {
					err = errors.Join(own.UnlockAsync(), lock.Unlock(f.ctx))
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
}

func TestShutdownKeepsOtherNodesLocks(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	target := f.createResource(t, "/shots/a", embeddedNode)
	held := f.acquireLock(t, f.remote, target, loftlock.EX)
	checkError(t, f.local.Close())
	idle := f.connectClient(t)
	checkError(t, f.node.Shutdown())
	receiveValue(t, idle.Done())
	_, err := f.node.Connect(f.ctx)
	expectError(t, err, embedded.ErrStopped)
	_, err = f.remote.TryLock(f.ctx, target, loftlock.EX)
	expectError(t, err, loftlock.ErrWouldBlock)
	checkError(t, held.Unlock(f.ctx))
	if _, isFenced := f.cluster.GetFenceTime(embeddedNode); isFenced {
		t.Error("the node was fenced; expected it to leave")
	}
}

// The client closes its connection when it learns that the node stops. That must not count as a release.
func TestShutdownKeepsLockOfOpenClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	checkError(t, f.cluster.SetFenceFault(embeddedNode, localcluster.FenceFails))
	target := f.createResource(t, "/shots/a", remoteNode)
	f.acquireLock(t, f.local, target, loftlock.EX)
	if err := f.node.Shutdown(); err == nil || !strings.Contains(err.Error(), "still hold locks") {
		t.Errorf("Shutdown returned %v; expected an error about the holder", err)
	}
	_, err := f.remote.TryLock(f.ctx, target, loftlock.EX)
	expectError(t, err, loftlock.ErrWouldBlock)
}

func TestCloseLosesLocks(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	target := f.createResource(t, "/shots/a", embeddedNode)
	lock := f.acquireLock(t, f.local, target, loftlock.EX)
	failure := make(chan error)
	go func() {
		for {
			shared, err := f.local.Lock(f.ctx, loftlock.Resource{Name: target.Name, Kind: loftlock.Meta}, loftlock.PR)
			if err == nil {
				err = shared.Unlock(f.ctx)
			}
			if err != nil {
				failure <- err
				return
			}
		}
	}()
	f.node.Close()
	expectError(t, receiveValue(t, failure), loftlock.ErrClosed)
	receiveValue(t, lock.Lost())
	if lock.Valid() {
		t.Error("the lock is valid after the node has stopped")
	}
}

func TestSuspendedNodeGrantsNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	target := f.createResource(t, "/shots/a", embeddedNode)
	held := f.acquireLock(t, f.local, target, loftlock.PR)
	for number := 1; number < embeddedNode; number++ {
		checkError(t, f.cluster.PauseNode(number))
	}
	clustertest.WaitUntil(t, "the lock is not valid", func() bool { return !held.Valid() })
	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	_, err := f.local.Lock(ctx, target, loftlock.PR)
	expectError(t, err, context.DeadlineExceeded)
}

func TestStartNamesMissingConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing.toml")
	if _, err := embedded.Start(embedded.Options{ConfigPath: path}); !strings.Contains(fmt.Sprint(err), path) {
		t.Errorf("error is %v; expected one that names %s", err, path)
	}
}
