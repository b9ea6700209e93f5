package lockcache_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

const (
	// silenceDuration is how long a test watches for something that must not happen.
	silenceDuration = 50 * time.Millisecond
	testHandle      = 42
)

// fixture is one entry whose client talks to a scripted daemon.
type fixture struct {
	*fakedaemon.Session
	t      *testing.T
	client *loftlock.Client
	entry  *lockcache.Entry
}

func newFixture(t *testing.T, config lockcache.Config) *fixture {
	t.Parallel()
	daemon, f, dialed := fakedaemon.Listen(t), &fixture{t: t}, make(chan error)
	go func() {
		var err error
		f.client, err = loftlock.Dial(t.Context(), daemon.SocketPath)
		dialed <- err
	}()
	f.Session = daemon.AcceptWithLease(time.Hour)
	requireError(t, <-dialed, nil)
	t.Cleanup(func() { _ = f.client.Close() })
	f.entry = lockcache.New(f.client, config).NewEntry(loftlock.Resource{Name: "/file"}, nil)
	return f
}

// startPin calls Pin on a goroutine, and returns a function that waits for its result.
func (f *fixture) startPin(ctx context.Context, mode loftlock.Mode) (waitForPin func(expected error) lockcache.Pin) {
	var pin lockcache.Pin
	done := make(chan error, 1)
	go func() {
		var err error
		pin, err = f.entry.Pin(ctx, mode)
		done <- err
	}()
	return func(expected error) lockcache.Pin {
		f.t.Helper()
		requireError(f.t, <-done, expected)
		return pin
	}
}

func (f *fixture) grantRequest(requestType wire.RequestType, sequence uint64) {
	f.t.Helper()
	f.SendEvents(fakedaemon.NewGrant(f.ExpectRequest(requestType), wire.Grant{Handle: testHandle, Sequence: sequence}))
}

func (f *fixture) pinNewLock(mode loftlock.Mode) lockcache.Pin {
	f.t.Helper()
	waitForPin := f.startPin(clustertest.NewContext(f.t), mode)
	f.grantRequest(wire.RequestLock, 1)
	return waitForPin(nil)
}

func (f *fixture) canPin(priority lockcache.Priority) bool {
	pin, isPinned := f.entry.PinCachedWithPriority(loftlock.PR, priority)
	if isPinned {
		pin.Unpin()
	}
	return isPinned
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestHitsSendNothingAndExcludeEachOther(t *testing.T) {
	const workerCount, pinsPerWorker = 4, 20000
	f := newFixture(t, lockcache.Config{})
	f.pinNewLock(loftlock.EX).Unpin()
	var workers sync.WaitGroup
	ctx, counter := clustertest.NewContext(t), 0
	for range workerCount {
		workers.Go(func() {
			for range pinsPerWorker {
				if pin, err := f.entry.Pin(ctx, loftlock.EX); err == nil {
					counter++
					pin.Unpin()
				}
			}
		})
	}
	workers.Wait()
	requireEqual(t, "counter", counter, workerCount*pinsPerWorker)
	f.ExpectSilence(silenceDuration)
}

func TestPinChecksTheLease(t *testing.T) {
	f := newFixture(t, lockcache.Config{})
	f.pinNewLock(loftlock.PR).Unpin()
	f.SetLease(silenceDuration)
	clustertest.WaitUntil(t, "the lease expires", f.client.Suspended)
	requireEqual(t, "PinCached while suspended", f.canPin(lockcache.PriorityNormal), false)
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	f.startPin(ctx, loftlock.PR)(context.DeadlineExceeded)

	waitForPin := f.startPin(clustertest.NewContext(t), loftlock.PR)
	f.SetLease(time.Hour)
	waitForPin(nil).Unpin()
	requireError(t, f.client.Close(), nil)
	f.startPin(clustertest.NewContext(t), loftlock.PR)(loftlock.ErrClosed)
}

func TestRevocationWaitsForPinsAndCallback(t *testing.T) {
	for eventType, expected := range map[wire.EventType]lockcache.Reason{
		wire.EventBlocking:  lockcache.ReasonBlocking,
		wire.EventContended: lockcache.ReasonTryLock,
		wire.EventReclaim:   lockcache.ReasonReclaim,
	} {
		t.Run("", func(t *testing.T) {
			reasons := make(chan lockcache.Reason)
			f := newFixture(t, lockcache.Config{
				AllowConflictingPins: true,
				OnRevoke:             func(_ *lockcache.Entry, reason lockcache.Reason) { reasons <- reason },
			})
			pin := f.pinNewLock(loftlock.EX)
			f.SendEvents(wire.Event{Type: eventType, Handle: testHandle, Mode: resource.PR})
			clustertest.WaitUntil(t, "the revocation starts", func() bool {
				return !f.canPin(lockcache.PriorityNormal)
			})
			requireEqual(t, "reentrant pin before the callback", f.canPin(lockcache.PriorityReentrant), true)
			requireEqual(t, "writeback pin before the callback", f.canPin(lockcache.PriorityWriteback), false)

			pin.Unpin()
			requireEqual(t, "reentrant pin during the callback", f.canPin(lockcache.PriorityReentrant), false)
			f.SetLease(0)
			clustertest.WaitUntil(t, "the lease expires", f.client.Suspended)
			pin, isPinned := f.entry.PinCachedWithPriority(loftlock.EX, lockcache.PriorityWriteback)
			requireEqual(t, "writeback pin during the callback", isPinned, true)
			requireEqual(t, "reason", <-reasons, expected)
			f.ExpectSilence(silenceDuration)
			pin.Unpin()
			f.ExpectRequest(wire.RequestUnlock)
		})
	}
}

func TestBlockingIsReportedDuringAnotherRevocation(t *testing.T) {
	blocked := make(chan *lockcache.Entry)
	f := newFixture(t, lockcache.Config{OnPinsBlock: func(entry *lockcache.Entry) { blocked <- entry }})
	pin := f.pinNewLock(loftlock.PR)
	f.entry.Release()
	requireEqual(t, "IsBlocking after Release", f.entry.IsBlocking(), false)
	f.SendEvents(wire.Event{Type: wire.EventBlocking, Handle: testHandle, Mode: resource.EX})
	requireEqual(t, "IsBlocking in OnPinsBlock", (<-blocked).IsBlocking(), true)
	pin.Unpin()
	f.ExpectRequest(wire.RequestUnlock)
	requireEqual(t, "IsBlocking after the release", f.entry.IsBlocking(), false)
}

func TestUpgradeConvertsOrRequestsAgain(t *testing.T) {
	f := newFixture(t, lockcache.Config{})
	f.pinNewLock(loftlock.CR).Unpin()
	waitForPin := f.startPin(clustertest.NewContext(t), loftlock.PR)
	f.grantRequest(wire.RequestConvert, 2)
	waitForPin(nil).Unpin()

	waitForPin = f.startPin(clustertest.NewContext(t), loftlock.EX)
	f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestConvert), wire.StatusDeadlock))
	f.ExpectRequest(wire.RequestUnlock)
	f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestLock), wire.StatusMemoryLimit))
	f.grantRequest(wire.RequestLock, 3)
	requireEqual(t, "sequence", waitForPin(nil).Sequence(), 3)
}

func TestFailedPrefetchDoesNotFailPinAndCancellationWithdrawsRequest(t *testing.T) {
	f := newFixture(t, lockcache.Config{})
	f.entry.Prefetch(loftlock.PR)
	prefetch := f.ExpectRequest(wire.RequestLock)
	requireEqual(t, "try flag of the prefetch", prefetch.Flags&wire.FlagTry, wire.FlagTry)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	waitForPin := f.startPin(ctx, loftlock.PR)
	f.ExpectSilence(silenceDuration)
	f.SendEvents(fakedaemon.NewFailure(prefetch, wire.StatusWouldBlock))
	requireEqual(t, "try flag of the pin", f.ExpectRequest(wire.RequestLock).Flags&wire.FlagTry, 0)
	cancel()
	waitForPin(context.Canceled)
	f.ExpectRequest(wire.RequestCancel)
}

func TestWaitForRequest(t *testing.T) {
	f, ctx := newFixture(t, lockcache.Config{}), clustertest.NewContext(t)
	f.entry.WaitForRequest(ctx)
	f.entry.Prefetch(loftlock.PR)
	modes := make(chan loftlock.Mode)
	go func() {
		f.entry.WaitForRequest(ctx)
		modes <- f.entry.Mode()
	}()
	time.Sleep(silenceDuration)
	f.grantRequest(wire.RequestLock, 1)
	if mode := <-modes; mode != loftlock.PR || ctx.Err() != nil {
		t.Fatalf("the wait ended with mode %v and error %v: expected PR and none", mode, ctx.Err())
	}
}
