package loftlock_test

import (
	"context"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	firstToken, secondToken = 0x1111, 0x2222
	newHandle               = 77
)

// restartFixture is a client whose scripted daemon restarts.
type restartFixture struct {
	fixture
	// failureTimeout is zero for a daemon that does not report it.
	failureTimeout time.Duration
	daemon         *fakedaemon.Daemon
}

func newRestartFixture(t *testing.T) *restartFixture {
	t.Helper()
	t.Parallel()
	f := &restartFixture{fixture: fixture{t: t}, daemon: fakedaemon.Listen(t)}
	dialed := startCall(func() (err error) {
		f.client, err = loftlock.Dial(t.Context(), f.daemon.SocketPath)
		return err
	})
	f.acceptClient(firstToken)
	f.SetLease(time.Hour)
	requireError(t, receiveValue(t, dialed), nil)
	t.Cleanup(func() { _ = f.client.Close() })
	requireError(t, f.client.WaitUntilActive(t.Context()), nil)
	return f
}

func (f *restartFixture) acceptClient(token uint64) {
	f.t.Helper()
	f.Session = f.daemon.Accept()
	f.ExpectRequest(wire.RequestHello)
	welcome := wire.Event{Type: wire.EventWelcome, Version: wire.ReplayVersion, Node: fakedaemon.Node, Token: token}
	if f.failureTimeout != 0 {
		welcome.Version, welcome.RetryMilliseconds = wire.MaxClientVersion, uint32(f.failureTimeout.Milliseconds())
	}
	f.SendEvents(welcome)
}

// restartDaemon returns once the client is paused and has asked to resume.
func (f *restartFixture) restartDaemon() {
	f.t.Helper()
	requireError(f.t, f.Connection.Close(), nil)
	f.acceptClient(secondToken)
	requireEqual(f.t, "the token", f.ExpectRequest(wire.RequestResume).Token, firstToken)
}

func (f *restartFixture) acceptResumption() {
	f.t.Helper()
	f.SendEvents(wire.Event{Type: wire.EventResuming})
	f.SetLease(time.Hour)
}

// adoptLock grants the replay of the lock of holdLock.
func (f *restartFixture) adoptLock(mode resource.Mode) wire.Request {
	f.t.Helper()
	request := f.ExpectRequest(wire.RequestLock)
	requireEqual(f.t, "the name", string(request.Name), testResource.Name)
	requireEqual(f.t, "the mode", request.Modes[resource.Write], mode)
	requireEqual(f.t, "the old handle", request.Replay.Handles[resource.Write], testHandle)
	requireEqual(f.t, "the sequence number", request.Replay.Sequences[resource.Write], testSequence)
	f.SendEvents(fakedaemon.NewGrant(request, wire.Grant{Handle: newHandle, Sequence: testSequence}))
	return request
}

func (f *restartFixture) finishReplay() {
	f.t.Helper()
	f.ExpectRequest(wire.RequestEndReplay)
	f.ExpectSilence(silenceDuration)
	f.SendEvents(wire.Event{Type: wire.EventResumed})
}

func TestCallsDuringARestartUseTheNewHandle(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.EX, loftlock.WithValue(), loftlock.NoWait(), loftlock.WithOwner(9))
	f.restartDaemon()
	requireEqual(t, "the validity", lock.Valid(), true)
	requireError(t, lock.SetValue(loftlock.Value{1}), nil)
	callback, results := newCollector[loftlock.Result]()
	_, err := lock.ConvertAsync(loftlock.PR, nil)
	requireError(t, err, nil)
	requireError(t, lock.UnlockWithCallback(callback), nil)

	f.acceptResumption()
	replay := f.adoptLock(resource.EX)
	requireEqual(t, "the flags", replay.Flags, wire.FlagValue)
	requireEqual(t, "the owner", replay.Owner, 9)
	f.finishReplay()
	downgrade := f.ExpectRequest(wire.RequestDowngrade)
	requireEqual(t, "the downgrade's handle", downgrade.Handle, newHandle)
	requireEqual(t, "the value", *downgrade.Value, resource.Value{1})
	requireEqual(t, "the unlock's handle", f.ExpectRequest(wire.RequestUnlock).Handle, newHandle)
	requireNoValue(t, results)
	f.SendEvents(wire.Event{Type: wire.EventReleased, Handle: newHandle})
	requireError(t, receiveValue(t, results).Err, nil)
}

func TestRestartCompletesSentReleasesAndCancellations(t *testing.T) {
	f := newRestartFixture(t)
	callback, results := newCollector[loftlock.Result]()
	requireError(t, f.holdLock(loftlock.EX).UnlockWithCallback(callback), nil)
	canceled, err := f.client.LockAsync(testResource, loftlock.EX, callback)
	requireError(t, err, nil)
	canceled.Cancel()
	_, err = f.client.LockAsync(loftlock.Resource{Name: "/repeated"}, loftlock.PR, callback)
	requireError(t, err, nil)

	f.restartDaemon()
	f.acceptResumption()
	requireNoValue(t, results)
	f.finishReplay()
	requireError(t, receiveValue(t, results).Err, nil)
	requireError(t, receiveValue(t, results).Err, context.Canceled)
	repeated := f.ExpectRequest(wire.RequestLock)
	requireEqual(t, "the repeated name", string(repeated.Name), "/repeated")
	requireEqual(t, "the replay", repeated.Replay, nil)
	f.grantRequest(repeated, testSequence)
	requireError(t, receiveValue(t, results).Err, nil)
}

func TestQueuedConversionIsReplayedAndReportedOnce(t *testing.T) {
	f := newRestartFixture(t)
	onBlocking, blockedModes := newCollector[loftlock.Mode]()
	lock := f.holdLock(loftlock.PR, loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) { onBlocking(mode) }))
	onQueued, positions := newCollector[loftlock.QueuePosition]()
	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.EX, loftlock.OnQueued(onQueued)) })
	queued := wire.Event{
		Type: wire.EventQueued, Version: wire.ReplayVersion, ID: f.ExpectRequest(wire.RequestConvert).ID,
		Kind: resource.Write, Ticket: 5,
	}
	f.SendEvents(queued)
	receiveValue(t, positions)

	f.restartDaemon()
	f.acceptResumption()
	refusal := fakedaemon.NewFailure(f.ExpectRequest(wire.RequestLock), wire.StatusMemoryLimit)
	f.SendEvents(refusal)
	requireEqual(t, "IsConverting", f.adoptLock(resource.PR).Replay.IsConverting, true)
	conversion := f.ExpectRequest(wire.RequestConvert)
	requireEqual(t, "the handle", conversion.Handle, newHandle)
	requireEqual(t, "the ticket", conversion.Replay.Ticket, 5)
	f.SendEvents(queued, wire.Event{Type: wire.EventBlocking, Handle: newHandle, Mode: resource.PW})
	f.finishReplay()
	requireEqual(t, "the blocked mode", receiveValue(t, blockedModes), loftlock.PW)
	f.SendEvents(fakedaemon.NewGrant(conversion, wire.Grant{Handle: newHandle, Sequence: testSequence + 1}))
	requireError(t, receiveValue(t, converted), nil)
	requireNoValue(t, positions)
}

func TestLateralConversionEndsTheOldModeOnlyAfterItsGrant(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.PR)
	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.CW) })
	conversion := f.ExpectRequest(wire.RequestConvert)
	requireEqual(t, "the flag that keeps both modes", conversion.Flags&wire.FlagAcknowledge, wire.FlagAcknowledge)
	f.ExpectSilence(silenceDuration)
	f.SendEvents(fakedaemon.NewGrant(conversion, wire.Grant{Handle: testHandle, Sequence: testSequence + 1}))
	requireEqual(t, "the downgrade's mode", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.CW)
	requireNoValue(t, converted)
	f.SendEvents(wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.CW})
	requireError(t, receiveValue(t, converted), nil)
}

func TestRestartRepeatsQueriesAndFailsOperatorCommands(t *testing.T) {
	f := newRestartFixture(t)
	paused := startCall(func() error { return f.client.PauseRemastering(t.Context()) })
	f.ExpectRequest(wire.RequestAdmin)
	queried := startCall(func() error { _, err := f.client.GetNodeStatus(t.Context()); return err })
	f.ExpectRequest(wire.RequestAdmin)
	requireError(t, f.Connection.Close(), nil)
	f.acceptClient(secondToken)
	requireError(t, receiveValue(t, paused), loftlock.ErrUnavailable)
	f.SendEvents(wire.Event{Type: wire.EventAdmin, ID: f.ExpectRequest(wire.RequestAdmin).ID, Payload: []byte("{}")})
	requireError(t, receiveValue(t, queried), nil)
}

func TestLocksAreLostIfTheReplayFails(t *testing.T) {
	t.Parallel()
	for name, failReplay := range map[string]func(*restartFixture){
		"refused token": func(f *restartFixture) { f.SendEvents(wire.Event{Type: wire.EventFatal}) },
		"lost lock": func(f *restartFixture) {
			f.acceptResumption()
			f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestLock), wire.StatusLost))
			f.ExpectSilence(silenceDuration)
		},
		"second exit": func(f *restartFixture) {
			f.acceptResumption()
			f.adoptLock(resource.EX)
			requireError(f.t, f.Connection.Close(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRestartFixture(t)
			lock := f.holdLock(loftlock.EX)
			f.restartDaemon()
			failReplay(f)
			receiveValue(t, lock.Lost())
			requireEqual(t, "the validity", lock.Valid(), false)
		})
	}
}

func TestOnlyAResumedSessionExtendsTheLease(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.EX)
	const leaseDuration = 2 * time.Second
	f.SetLease(leaseDuration)
	f.restartDaemon()
	f.SetLease(time.Hour)
	time.Sleep(leaseDuration)
	requireEqual(t, "the validity before EventResuming", lock.Valid(), false)
	f.acceptResumption()
	requireError(t, f.client.WaitUntilActive(t.Context()), nil)
}

func TestClosedClientStillEndsItsReplay(t *testing.T) {
	f := newRestartFixture(t)
	f.holdLock(loftlock.EX)
	f.restartDaemon()
	requireError(t, f.client.Close(), nil)
	f.acceptResumption()
	f.finishReplay()
	f.ExpectClose()
}
