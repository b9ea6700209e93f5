package loftlock_test

import (
	"context"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestSilentDaemonSuspendsLocksUntilRenewal(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.EX)
	changes, err := f.client.WatchSuspension(t.Context())
	requireError(t, err, nil)
	requireNoValue(t, changes)

	deadline := f.SetLease(100 * time.Millisecond)
	requireEqual(t, "suspension", receiveValue(t, changes), true)
	if now := boottime.Now(); now < deadline || lock.Valid() {
		t.Fatalf("suspended at %v with deadline %v; Valid is %v", now, deadline, lock.Valid())
	}
	resumed := startCall(func() error { return f.client.WaitUntilActive(t.Context()) })
	requireNoValue(t, resumed)
	requireNoValue(t, lock.Lost())

	f.SetLease(time.Hour)
	requireEqual(t, "suspension", receiveValue(t, changes), false)
	requireError(t, receiveValue(t, resumed), nil)
	requireEqual(t, "Valid", lock.Valid(), true)
}

func TestGrantAndItsNotificationWaitForLease(t *testing.T) {
	f := newFixture(t)
	report, calls := newCollector[string]()
	_, err := f.client.LockAsync(testResource, loftlock.EX, func(loftlock.Result) { report("granted") },
		loftlock.InlineNotifications(), loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) { report("blocking") }))
	requireError(t, err, nil)
	request := f.ExpectRequest(wire.RequestLock)
	f.SetLease(-time.Second)
	f.grantRequest(request, testSequence)
	f.SendEvents(wire.Event{Type: wire.EventBlocking, Handle: testHandle, Mode: resource.EX})
	f.SetLease(-time.Millisecond) // A renewal can itself be too old.
	requireNoValue(t, calls)

	f.SetLease(time.Hour)
	requireEqual(t, "first call", receiveValue(t, calls), "granted")
	requireEqual(t, "second call", receiveValue(t, calls), "blocking")
}

func TestGrantBehindSlowCallbackWaitsForLease(t *testing.T) {
	f := newFixture(t)
	callback, results := newCollector[loftlock.Result]()
	_, _ = f.client.LockAsync(testResource, loftlock.EX, func(loftlock.Result) {
		for !f.client.Suspended() {
			time.Sleep(time.Millisecond)
		}
	})
	// More grants follow than the client applies at once.
	events := []wire.Event{{Type: wire.EventLease}, fakedaemon.NewGrant(f.ExpectRequest(wire.RequestLock), wire.Grant{Handle: 1})}
	for range 100 {
		events = append(events, wire.Event{Type: wire.EventReleased, Handle: 9})
	}
	_, _ = f.client.LockAsync(testResource, loftlock.EX, callback)
	events = append(events, fakedaemon.NewGrant(f.ExpectRequest(wire.RequestLock), wire.Grant{Handle: 2}))
	events[0].LeaseDeadline = int64(boottime.Now() + 100*time.Millisecond)
	f.SendEvents(events...)
	time.Sleep(100 * time.Millisecond)
	requireNoValue(t, results)
	f.SetLease(time.Hour)
	requireError(t, receiveValue(t, results).Err, nil)
}

func TestGrantDuringSuspensionIsNeverSeenAfterFence(t *testing.T) {
	f := newFixture(t)
	callback, results := newCollector[loftlock.Result]()
	_, _ = f.client.LockAsync(testResource, loftlock.EX, callback)
	f.SetLease(-time.Second)
	f.grantRequest(f.ExpectRequest(wire.RequestLock), testSequence)
	requireError(t, f.Connection.Close(), nil)
	result := receiveValue(t, results)
	requireError(t, result.Err, loftlock.ErrClosed)
	requireEqual(t, "lock", result.Lock, nil)
}

func TestCanceledGrantDuringSuspensionIsReleasedOnRenewal(t *testing.T) {
	f := newFixture(t)
	f.SetLease(-time.Second)
	request, locked := f.startCanceledLock()
	f.grantRequest(request, testSequence)
	requireError(t, receiveValue(t, locked).Err, context.Canceled)
	f.SetLease(time.Hour)
	f.ExpectRequest(wire.RequestUnlock)
}
