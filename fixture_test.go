package loftlock_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// silenceDuration is how long a test watches for something that must not happen.
	silenceDuration = 50 * time.Millisecond
	testHandle      = 42
	testSequence    = 1000
)

var testResource = loftlock.Resource{Name: "/shots/010/beauty.1001.exr", Kind: loftlock.Write}

// fixture is a client of a scripted daemon.
type fixture struct {
	*fakedaemon.Session
	t      *testing.T
	client *loftlock.Client
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	f := &fixture{t: t}
	dialed := startCall(func() (err error) {
		f.client, err = loftlock.Dial(t.Context(), daemon.SocketPath)
		return err
	})
	f.Session = daemon.AcceptWithLease(time.Hour)
	requireError(t, receiveValue(t, dialed), nil)
	t.Cleanup(func() { _ = f.client.Close() })
	return f
}

// holdLock returns a lock with testHandle and testSequence.
func (f *fixture) holdLock(mode loftlock.Mode, options ...loftlock.Option) *loftlock.Lock {
	f.t.Helper()
	locked := startCall(func() loftlock.Result {
		lock, err := f.client.Lock(f.t.Context(), testResource, mode, options...)
		return loftlock.Result{Lock: lock, Err: err}
	})
	f.grantRequest(f.ExpectRequest(wire.RequestLock), testSequence)
	result := receiveValue(f.t, locked)
	requireError(f.t, result.Err, nil)
	return result.Lock
}

func (f *fixture) grantRequest(request wire.Request, sequence uint64) {
	f.t.Helper()
	f.SendEvents(fakedaemon.NewGrant(request, wire.Grant{Handle: testHandle, Sequence: sequence}))
}

// startCall runs call on a goroutine and returns the channel for its result.
func startCall[T any](call func() T) <-chan T {
	result := make(chan T, 1)
	go func() { result <- call() }()
	return result
}

// newCollector returns a callback and the channel that receives its arguments.
func newCollector[T any]() (func(T), <-chan T) {
	values := make(chan T, 16)
	return func(value T) { values <- value }, values
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(fakedaemon.Timeout):
		t.Fatal("timeout while waiting for a result")
	}
	return value
}

func requireNoValue[T any](t *testing.T, channel <-chan T) {
	t.Helper()
	select {
	case value := <-channel:
		t.Fatalf("received %+v, expected nothing yet", value)
	case <-time.After(silenceDuration):
	}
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
