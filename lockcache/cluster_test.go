package lockcache_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

type clusterClients = [3]*loftlock.Client

func TestCacheAgainstCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*testing.T, loftlock.Resource, clusterClients){
		"ConcurrentPinsExcludeAndStayCoherent": testConcurrentPins,
		"ReaderUnderRetainedEXAdmitsReaders":   testReaderUnderRetainedEX,
		"FailedTryLockRevokesIdleLock":         testFailedTryLock,
		"CanceledPinWithdrawsItsRequest":       testCanceledPin,
		"EvictionSkipsPinnedLocks":             testEviction,
	} {
		t.Run(name, func(t *testing.T) {
			var clients clusterClients
			for index := range clients {
				clients[index] = clustertest.Dial(t, cluster, index+1)
			}
			test(t, loftlock.Resource{Name: "/" + name}, clients)
		})
	}
}

// sharedFile is a counter of which each node has a write-back copy.
type sharedFile struct {
	mutex     sync.Mutex
	pinCounts map[loftlock.Mode]int
	// storedValue is the counter in shared storage, and expectedValue the number of increments.
	storedValue, expectedValue int
	copies                     map[int]int
	writerSequence             uint64
}

func (f *sharedFile) startAccess(t *testing.T, node int, mode loftlock.Mode, pin lockcache.Pin) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for other, count := range f.pinCounts {
		if count > 0 && other.ConflictsWith(mode) {
			t.Errorf("node %d pinned %v while %v was pinned", node, mode, other)
		}
	}
	f.pinCounts[mode]++
	if _, isCached := f.copies[node]; !isCached {
		f.copies[node] = f.storedValue
	}
	if f.copies[node] != f.expectedValue || pin.Sequence() < f.writerSequence {
		t.Errorf("node %d read %d with sequence %d, expected %d with at least %d",
			node, f.copies[node], pin.Sequence(), f.expectedValue, f.writerSequence)
	}
	if mode == loftlock.EX {
		f.copies[node]++
		f.expectedValue++
		f.writerSequence = pin.Sequence()
	}
}

func (f *sharedFile) finishAccess(mode loftlock.Mode) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pinCounts[mode]--
}

func (f *sharedFile) writeBack(node int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if value, isCached := f.copies[node]; isCached {
		f.storedValue = value
		delete(f.copies, node)
	}
}

func testConcurrentPins(t *testing.T, target loftlock.Resource, clients clusterClients) {
	const fileCount, workersPerNode, pinsPerWorker = 4, 4, 500
	files := map[string]*sharedFile{}
	for index := range fileCount {
		files[fmt.Sprint(target.Name, index)] = &sharedFile{pinCounts: map[loftlock.Mode]int{}, copies: map[int]int{}}
	}
	var workers sync.WaitGroup
	var caches []*lockcache.Cache
	for node, client := range clients {
		cache := lockcache.New(client, lockcache.Config{
			MaxLockCount: node + 2,
			Options:      []loftlock.Option{loftlock.AllowDelegation()},
			OnRevoke: func(entry *lockcache.Entry, _ lockcache.Reason) {
				files[entry.Resource().Name].writeBack(node)
			},
		})
		caches = append(caches, cache)
		for worker := range workersPerNode {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(uint64(node), uint64(worker)))
				for count := 0; count < pinsPerWorker && !t.Failed(); count++ {
					name := fmt.Sprint(target.Name, random.IntN(fileCount))
					if pin, mode, isPinned := pinRandomMode(t, random, cache, name); isPinned {
						files[name].startAccess(t, node, mode, pin)
						runtime.Gosched()
						files[name].finishAccess(mode)
						pin.Unpin()
					}
				}
			})
		}
	}
	workers.Wait()
	for _, cache := range caches {
		requireError(t, cache.Close(clustertest.NewContext(t)), nil)
	}
	for name, file := range files {
		if file.storedValue != file.expectedValue || file.expectedValue == 0 {
			t.Errorf("%s stores %d after %d increments", name, file.storedValue, file.expectedValue)
		}
		_, err := clients[0].Lock(clustertest.NewContext(t), loftlock.Resource{Name: name}, loftlock.EX)
		requireError(t, err, nil)
	}
}

// pinRandomMode gives one call in five a timeout that is likely to expire during a miss.
func pinRandomMode(
	t *testing.T, random *rand.Rand, cache *lockcache.Cache, name string,
) (lockcache.Pin, loftlock.Mode, bool) {
	mode := []loftlock.Mode{loftlock.CR, loftlock.PR, loftlock.PR, loftlock.EX}[random.IntN(4)]
	timeout, mayExpire := time.Minute, random.IntN(5) == 0
	if mayExpire {
		timeout = time.Duration(random.IntN(300)) * time.Microsecond
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	pin, err := cache.Pin(ctx, loftlock.Resource{Name: name}, mode)
	if err != nil && (!mayExpire || !errors.Is(err, context.DeadlineExceeded)) {
		t.Errorf("Pin(%s, %v): %v", name, mode, err)
	}
	return pin, mode, err == nil
}

func requirePin(t testing.TB, cache *lockcache.Cache, target loftlock.Resource, mode loftlock.Mode) lockcache.Pin {
	t.Helper()
	pin, err := cache.Pin(clustertest.NewContext(t), target, mode)
	requireError(t, err, nil)
	return pin
}

func testReaderUnderRetainedEX(t *testing.T, target loftlock.Resource, clients clusterClients) {
	cache := lockcache.New(clients[0], lockcache.Config{})
	requirePin(t, cache, target, loftlock.EX).Unpin()
	defer requirePin(t, cache, target, loftlock.PR).Unpin()
	reader, err := clients[1].Lock(clustertest.NewContext(t), target, loftlock.PR)
	requireError(t, err, nil)
	requireError(t, reader.Convert(clustertest.NewContext(t), loftlock.EX, loftlock.NoWait()), loftlock.ErrWouldBlock)
}

func testFailedTryLock(t *testing.T, target loftlock.Resource, clients clusterClients) {
	cache := lockcache.New(clients[0], lockcache.Config{Options: []loftlock.Option{loftlock.AllowDelegation()}})
	requirePin(t, cache, target, loftlock.PR).Unpin()
	ctx := clustertest.NewContext(t)
	_, err := clients[1].TryLock(ctx, target, loftlock.EX)
	requireError(t, err, loftlock.ErrWouldBlock)
	clustertest.WaitUntil(t, "a later try-lock succeeds", func() bool {
		_, err := clients[1].TryLock(ctx, target, loftlock.EX)
		return err == nil
	})
}

func testEviction(t *testing.T, target loftlock.Resource, clients clusterClients) {
	const maxLockCount, resourceCount = 8, 100
	var evictedCount atomic.Int32
	cache := lockcache.New(clients[0], lockcache.Config{
		MaxLockCount: maxLockCount,
		OnRevoke: func(_ *lockcache.Entry, reason lockcache.Reason) {
			if reason == lockcache.ReasonEvicted {
				evictedCount.Add(1)
			}
		},
	})
	first := requirePin(t, cache, target, loftlock.PR)
	for index := 1; index < resourceCount; index++ {
		requirePin(t, cache, loftlock.Resource{Name: fmt.Sprint(target.Name, index)}, loftlock.EX).Unpin()
	}
	clustertest.WaitUntil(t, "the idle locks are evicted", func() bool {
		return cache.Len() == maxLockCount && evictedCount.Load() == resourceCount-maxLockCount
	})
	second := requirePin(t, cache, target, loftlock.PR)
	requireEqual(t, "sequence of the pinned lock", second.Sequence(), first.Sequence())
	first.Unpin()
	second.Unpin()

	requireError(t, cache.Close(clustertest.NewContext(t)), nil)
	_, err := clients[1].TryLock(clustertest.NewContext(t), target, loftlock.EX)
	requireError(t, err, nil)
	_, err = cache.Pin(t.Context(), target, loftlock.PR)
	requireError(t, err, lockcache.ErrClosed)
}

func BenchmarkHit(b *testing.B) {
	client := clustertest.Dial(b, clustertest.Start(b, localcluster.Options{NodeCount: 1}), 1)
	ctx, cache := b.Context(), lockcache.New(client, lockcache.Config{})
	target := loftlock.Resource{Name: fmt.Sprintf("/%0129d", 1)}
	entry := cache.NewEntry(target, nil)
	b.Run("Entry", func(b *testing.B) {
		for b.Loop() {
			pin, _ := entry.Pin(ctx, loftlock.PR)
			pin.Unpin() // panics after an error
		}
	})
	b.Run("Name", func(b *testing.B) {
		for b.Loop() {
			pin, _ := cache.Pin(ctx, target, loftlock.PR)
			pin.Unpin()
		}
	})
	b.Run("LeaseCheckAlone", func(b *testing.B) {
		for b.Loop() {
			client.Suspended()
		}
	})
}

func testCanceledPin(t *testing.T, target loftlock.Resource, clients clusterClients) {
	ctx := clustertest.NewContext(t)
	if _, err := clients[1].Lock(ctx, target, loftlock.PR); err != nil {
		t.Fatal(err)
	}
	cache := lockcache.New(clients[0], lockcache.Config{})
	writerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _, _ = cache.Pin(writerContext, target, loftlock.EX) }()
	clustertest.WaitUntil(t, "the writer waits", func() bool {
		dump, _ := clients[2].GetLocks(ctx, target)
		return len(dump.Waiting) == 1
	})
	time.AfterFunc(100*time.Millisecond, cancel)
	pin, err := cache.Pin(ctx, target, loftlock.PR)
	if err != nil {
		t.Fatal(err)
	}
	pin.Unpin()
}
