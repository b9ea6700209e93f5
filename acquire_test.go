package loftlock_test

import (
	"context"
	"errors"
	"path"
	"strings"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestHeldLockTakes48Bytes(t *testing.T) {
	if size := unsafe.Sizeof(loftlock.Lock{}); size > 48 {
		t.Fatalf("a Lock takes %d bytes, expected at most 48", size)
	}
}

func TestFileCleansPathLexically(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`[a./]{1,12}`).Draw(t, "name")
		if actual := (loftlock.File{Path: name}).Resource(loftlock.Meta).Name; actual != path.Clean(name) {
			t.Fatalf("the name of %q is %q, expected %q", name, actual, path.Clean(name))
		}
	})
}

func TestResourceWithoutKindLocksWrite(t *testing.T) {
	f := newFixture(t)
	_, err := f.client.LockAsync(loftlock.Resource{Name: "x"}, loftlock.EX, func(loftlock.Result) {})
	requireError(t, err, nil)
	expected := [...]resource.Mode{resource.Meta: resource.NoMode, resource.Write: resource.EX, resource.Open: resource.NoMode}
	requireEqual(t, "modes", f.ExpectRequest(wire.RequestLock).Modes, expected)
	for _, name := range []string{"meta", "write", "open"} {
		var kind loftlock.Kind
		requireError(t, kind.UnmarshalText([]byte(name)), nil)
		requireEqual(t, "name", kind.String(), name)
	}
}

func TestLockFileEncodesOptionsAndDecodesGrants(t *testing.T) {
	f := newFixture(t)
	callback, results := newCollector[loftlock.Result]()
	onQueued, positions := newCollector[loftlock.QueuePosition]()
	modes := loftlock.FileModes{loftlock.Meta: loftlock.PR, loftlock.Write: loftlock.NoMode, loftlock.Open: loftlock.CR}
	_, err := f.client.LockFileAsync(loftlock.File{Lockspace: "show", Path: "/a/.//b"}, modes, callback,
		loftlock.WithOwner(9), loftlock.WithTag(77), loftlock.WithValue(), loftlock.OnQueued(onQueued))
	requireError(t, err, nil)
	request := f.ExpectRequest(wire.RequestLock)
	requireEqual(t, "name", string(request.Lockspace)+":"+string(request.Name), "show:/a/b")
	requireEqual(t, "modes", request.Modes, [...]resource.Mode{resource.Meta: resource.PR, resource.Write: resource.NoMode, resource.Open: resource.CR})
	requireEqual(t, "flags", request.Flags, wire.FlagValue|wire.FlagReportQueued)
	requireEqual(t, "owner", request.Owner, 9)

	grant := fakedaemon.NewGrant(request, wire.Grant{Handle: 1, Sequence: 10, Value: &loftlock.Value{5}}, wire.Grant{Handle: 2, Sequence: 11})
	grant.Path = wire.PathQueued | wire.PathRemote
	f.SendEvents(wire.Event{Type: wire.EventQueued, ID: request.ID, Kind: resource.Open, Ticket: 8}, grant)
	requireEqual(t, "position", receiveValue(t, positions), loftlock.QueuePosition{Tag: 77, Kind: loftlock.Open, Ticket: 8})
	result := receiveValue(t, results)
	meta, open := result.Locks[loftlock.Meta], result.Locks[loftlock.Open]
	requireEqual(t, "result", result, loftlock.Result{Lock: result.Lock, Locks: loftlock.FileLocks{loftlock.Meta: meta, loftlock.Open: open}, Tag: 77})
	requireEqual(t, "kind of Result.Lock", result.Lock.Kind(), loftlock.Meta)
	requireEqual(t, "sequence of Result.Lock", result.Lock.Sequence(), 10)
	if open.Mode() != loftlock.CR || open.Kind() != loftlock.Open || open.Sequence() != 11 || open.Path() != loftlock.PathQueued|loftlock.PathRemote || open.Tag() != 77 || !open.Valid() {
		t.Fatalf("the open lock has mode %v, kind %v, sequence %d, path %d, tag %d", open.Mode(), open.Kind(), open.Sequence(), open.Path(), open.Tag())
	}
	value, isValid := meta.Value()
	_, isOpenValid := open.Value()
	if value[0] != 5 || !isValid || isOpenValid {
		t.Fatalf("the meta value is %v, valid %v; the open value is valid: %v", value, isValid, isOpenValid)
	}

	unlocked := startCall(func() error { return result.Locks.Unlock(t.Context()) })
	requireEqual(t, "first handle", f.ExpectRequest(wire.RequestUnlock).Handle, 1)
	requireEqual(t, "second handle", f.ExpectRequest(wire.RequestUnlock).Handle, 2)
	requireEqual(t, "Valid before the confirmation", open.Valid(), false)
	f.SendEvents(wire.Event{Type: wire.EventReleased, Handle: 1})
	requireNoValue(t, unlocked)
	f.SendEvents(wire.Event{Type: wire.EventReleased, Handle: 2})
	requireError(t, receiveValue(t, unlocked), nil)
	requireError(t, meta.Unlock(t.Context()), loftlock.ErrReleased)
	requireError(t, meta.UnlockAsync(), loftlock.ErrReleased)
	requireError(t, meta.Convert(t.Context(), loftlock.NL), loftlock.ErrReleased)
	f.ExpectSilence(silenceDuration)
}

func TestInvalidArgumentsAreRefusedLocally(t *testing.T) {
	f := newFixture(t)
	for expected, target := range map[string]loftlock.Resource{
		"name is empty":               {},
		"name has 4097 bytes":         {Name: strings.Repeat("x", loftlock.MaxNameLength+1)},
		"lockspace name has 300 byte": {Name: "x", Lockspace: strings.Repeat("x", 300)},
		"kind 3":                      {Name: "x", Kind: 3},
	} {
		if _, err := f.client.Lock(t.Context(), target, loftlock.EX); !errors.Is(err, loftlock.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrInvalid with %q", err, expected)
		}
	}
	_, err := f.client.Lock(t.Context(), testResource, loftlock.NoMode)
	requireError(t, err, loftlock.ErrInvalid)
	_, err = f.client.LockFile(t.Context(), loftlock.File{Path: "x"}, loftlock.FileModes{loftlock.NoMode, loftlock.NoMode, loftlock.NoMode})
	requireError(t, err, loftlock.ErrInvalid)
	_, err = f.client.LockFile(t.Context(), loftlock.File{Path: "x"}, loftlock.FileModes{})
	requireError(t, err, loftlock.ErrInvalid)
	for number := range loftlock.Mode(resource.EX + 1) {
		_, err = f.client.Lock(t.Context(), testResource, number)
		requireError(t, err, loftlock.ErrInvalid)
	}
	_, err = f.client.LockFile(t.Context(), loftlock.File{}, loftlock.FileModes{loftlock.Write: loftlock.EX})
	requireError(t, err, loftlock.ErrInvalid)
	_, err = f.client.LockAsync(testResource, loftlock.EX, nil)
	requireError(t, err, loftlock.ErrInvalid)
	f.ExpectSilence(silenceDuration)
}

func TestFailuresMapToErrors(t *testing.T) {
	f := newFixture(t)
	failRequest := func(status wire.Status) error {
		failed := startCall(func() error {
			_, err := f.client.TryLock(t.Context(), testResource, loftlock.EX)
			return err
		})
		request := f.ExpectRequest(wire.RequestLock)
		requireEqual(t, "flags", request.Flags, wire.FlagTry)
		f.SendEvents(wire.Event{Type: wire.EventFailed, ID: request.ID, Status: status, RetryMilliseconds: 120, Payload: []byte("detail")})
		return receiveValue(t, failed)
	}
	requireError(t, failRequest(wire.StatusWouldBlock), loftlock.ErrWouldBlock)
	requireError(t, failRequest(wire.StatusDeadlock), loftlock.ErrDeadlock)
	requireEqual(t, "message", failRequest(wire.StatusUnavailable).Error(), "service unavailable: detail")
	if refusal, ok := errors.AsType[*loftlock.MemoryLimitError](failRequest(wire.StatusMemoryLimit)); !ok || refusal.RetryAfter != 120*time.Millisecond {
		t.Fatalf("refusal is %v, expected a hint of 120ms", refusal)
	}
}

// startCanceledLock returns a request that the daemon has been asked to cancel.
func (f *fixture) startCanceledLock() (wire.Request, <-chan loftlock.Result) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	locked := startCall(func() loftlock.Result {
		lock, err := f.client.Lock(ctx, testResource, loftlock.EX)
		return loftlock.Result{Lock: lock, Err: err}
	})
	request := f.ExpectRequest(wire.RequestLock)
	cancel()
	requireEqual(f.t, "canceled ID", f.ExpectRequest(wire.RequestCancel).ID, request.ID)
	return request, locked
}

func TestConfirmedCancellationReturnsContextError(t *testing.T) {
	f := newFixture(t)
	request, locked := f.startCanceledLock()
	f.SendEvents(fakedaemon.NewFailure(request, wire.StatusCanceled))
	requireError(t, receiveValue(t, locked).Err, context.Canceled)
	f.ExpectSilence(silenceDuration)
}

func TestGrantThatCrossesCancellationHasOneOutcome(t *testing.T) {
	f := newFixture(t)
	request, locked := f.startCanceledLock()
	f.grantRequest(request, testSequence)
	if result := receiveValue(t, locked); result.Err != nil { // only if this test was stalled
		f.ExpectRequest(wire.RequestUnlock)
	} else {
		requireEqual(t, "Valid", result.Lock.Valid(), true)
	}
	f.ExpectSilence(silenceDuration)
}

func TestLateGrantAfterUnconfirmedCancellationIsReleased(t *testing.T) {
	f := newFixture(t)
	request, locked := f.startCanceledLock()
	requireError(t, receiveValue(t, locked).Err, context.Canceled)
	second, _ := f.startCanceledLock()
	if second.ID == request.ID {
		t.Fatalf("ID %d was reused before its answer", request.ID)
	}
	f.grantRequest(request, testSequence)
	requireEqual(t, "released handle", f.ExpectRequest(wire.RequestUnlock).Handle, testHandle)
}

func TestCancelOfFinishedRequestLeavesItsSuccessor(t *testing.T) {
	f := newFixture(t)
	callback, results := newCollector[loftlock.Result]()
	first, _ := f.client.LockAsync(testResource, loftlock.EX, callback)
	request := f.ExpectRequest(wire.RequestLock)
	first.Cancel()
	first.Cancel()
	f.ExpectRequest(wire.RequestCancel)
	f.SendEvents(fakedaemon.NewFailure(request, wire.StatusCanceled))
	requireError(t, receiveValue(t, results).Err, context.Canceled)

	_, err := f.client.LockAsync(testResource, loftlock.EX, callback)
	requireError(t, err, nil)
	requireEqual(t, "reused ID", f.ExpectRequest(wire.RequestLock).ID, request.ID)
	first.Cancel()
	f.ExpectSilence(silenceDuration)
}

func TestBlockingCallbackMayUnlockSynchronously(t *testing.T) {
	f := newFixture(t)
	report, errs := newCollector[error]()
	f.holdLock(loftlock.PR, loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { report(lock.Unlock(t.Context())) }))
	f.SendEvents(wire.Event{Type: wire.EventBlocking, Handle: testHandle, Mode: resource.EX})
	f.ExpectRequest(wire.RequestUnlock)
	// The second notification crosses the release.
	f.SendEvents(wire.Event{Type: wire.EventBlocking, Handle: testHandle, Mode: resource.EX}, wire.Event{Type: wire.EventReleased, Handle: testHandle})
	requireError(t, receiveValue(t, errs), nil)
	requireNoValue(t, errs)
}

func TestInlineNotificationsStopAtRelease(t *testing.T) {
	f := newFixture(t)
	report, notifications := newCollector[string]()
	f.holdLock(loftlock.PR, loftlock.InlineNotifications(),
		loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) { report("blocking " + mode.String()) }),
		loftlock.OnReclaim(func(lock *loftlock.Lock) { _ = lock.UnlockAsync(); report("reclaim") }))
	blocking := wire.Event{Type: wire.EventBlocking, Handle: testHandle, Mode: resource.PW}
	f.SendEvents(blocking, wire.Event{Type: wire.EventReclaim, Handle: testHandle}, blocking)
	requireEqual(t, "first notification", receiveValue(t, notifications), "blocking PW")
	requireEqual(t, "second notification", receiveValue(t, notifications), "reclaim")
	requireEqual(t, "unlock flags", f.ExpectRequest(wire.RequestUnlock).Flags, 0)
	requireNoValue(t, notifications)
}

func TestDelegationAndContentionOptions(t *testing.T) {
	f := newFixture(t)
	report, modes := newCollector[loftlock.Mode]()
	onContended := loftlock.OnContended(func(_ *loftlock.Lock, mode loftlock.Mode) { report(mode) })
	_, err := f.client.LockAsync(testResource, loftlock.PR, func(loftlock.Result) {}, loftlock.AllowDelegation(), onContended)
	requireError(t, err, nil)
	request := f.ExpectRequest(wire.RequestLock)
	requireEqual(t, "flags", request.Flags, wire.FlagAllowDelegation|wire.FlagNotifyTry)
	f.grantRequest(request, testSequence)
	f.SendEvents(wire.Event{Type: wire.EventContended, Handle: testHandle, Mode: resource.PW})
	requireEqual(t, "mode of the try-lock", receiveValue(t, modes), loftlock.PW)
}

func TestRefusalIncludesTheDaemonsMessage(t *testing.T) {
	f := newFixture(t)
	callback, results := newCollector[loftlock.Result]()
	_, err := f.client.LockAsync(testResource, loftlock.PR, callback)
	requireError(t, err, nil)
	refusal := fakedaemon.NewFailure(f.ExpectRequest(wire.RequestLock), wire.StatusMemoryLimit)
	refusal.RetryMilliseconds, refusal.Payload = 20, []byte("node 4 is full")
	f.SendEvents(refusal)
	const expected = "lock memory limit reached: node 4 is full: retry after 20ms"
	requireEqual(t, "message", receiveValue(t, results).Err.Error(), expected)
}

func TestNewFlagsAreNotSentToAVersion1Daemon(t *testing.T) {
	daemon := fakedaemon.Listen(t)
	finished := startCall(func() error {
		client, err := loftlock.Dial(t.Context(), daemon.SocketPath)
		if err != nil {
			return err
		}
		_, err = client.LockAsync(testResource, loftlock.PR, func(loftlock.Result) {},
			loftlock.NoWait(), loftlock.AllowDelegation(), loftlock.OnContended(func(*loftlock.Lock, loftlock.Mode) {}))
		return errors.Join(err, client.Close())
	})
	session := daemon.Accept()
	session.ExpectRequest(wire.RequestHello)
	session.SendEvents(wire.Event{Type: wire.EventWelcome, Version: 1})
	requireEqual(t, "flags", session.ExpectRequest(wire.RequestLock).Flags, wire.FlagTry)
	requireError(t, receiveValue(t, finished), nil)
}
