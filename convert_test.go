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

func TestConvertUpAndDownWithValue(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR, loftlock.WithValue())
	requireError(t, lock.SetValue(loftlock.Value{1}), loftlock.ErrInvalid)

	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.EX) })
	request := f.ExpectRequest(wire.RequestConvert)
	requireError(t, lock.Convert(t.Context(), loftlock.NL), loftlock.ErrConversionPending)
	requireEqual(t, "mode while converting", lock.Mode(), loftlock.PR)
	f.grantRequest(request, testSequence+1)
	requireError(t, receiveValue(t, converted), nil)
	requireEqual(t, "mode", lock.Mode(), loftlock.EX)

	requireError(t, lock.SetValue(loftlock.Value{7}), nil)
	converted = startCall(func() error { return lock.Convert(t.Context(), loftlock.PW) })
	request = f.ExpectRequest(wire.RequestDowngrade)
	requireEqual(t, "stored value", *request.Value, loftlock.Value{7})
	requireEqual(t, "mode before the confirmation", lock.Mode(), loftlock.PW)
	requireNoValue(t, converted)
	f.SendEvents(wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.PW})
	requireError(t, receiveValue(t, converted), nil)
	requireEqual(t, "sequence", lock.Sequence(), testSequence+1)

	requireError(t, lock.InvalidateValue(), nil)
	requireError(t, lock.UnlockAsync(), nil)
	requireEqual(t, "unlock flags", f.ExpectRequest(wire.RequestUnlock).Flags, wire.FlagInvalidate)
}

func TestConfirmationDoesNotFinishLaterDowngrade(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.EX)
	first := startCall(func() error { return lock.Convert(t.Context(), loftlock.PR) })
	f.ExpectRequest(wire.RequestDowngrade)
	second := startCall(func() error { return lock.Convert(t.Context(), loftlock.NL) })
	f.ExpectRequest(wire.RequestDowngrade)

	f.SendEvents(wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.PR})
	requireError(t, receiveValue(t, first), nil)
	requireNoValue(t, second)
	f.SendEvents(wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.NL})
	requireError(t, receiveValue(t, second), nil)
}

func TestConfirmationDoesNotFinishLaterDowngradeToSameMode(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PW)
	callback, results := newCollector[loftlock.Result]()
	for version := range byte(2) {
		requireError(t, lock.SetValue(loftlock.Value{version}), nil)
		_, err := lock.ConvertAsync(loftlock.PW, callback)
		requireError(t, err, nil)
		requireEqual(t, "stored value", *f.ExpectRequest(wire.RequestDowngrade).Value, loftlock.Value{version})
	}
	confirmation := wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.PW}
	f.SendEvents(confirmation)
	requireError(t, receiveValue(t, results).Err, nil)
	requireNoValue(t, results)
	requireEqual(t, "flags", f.ExpectRequest(wire.RequestDowngrade).Flags, wire.FlagAcknowledge)
	f.SendEvents(confirmation)
	requireError(t, receiveValue(t, results).Err, nil)
}

func TestGrantKeepsModifiedValue(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PW, loftlock.WithValue())
	requireError(t, lock.SetValue(loftlock.Value{7}), nil)
	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.EX) })
	f.SendEvents(fakedaemon.NewGrant(f.ExpectRequest(wire.RequestConvert), wire.Grant{Handle: testHandle, Sequence: 2000, Value: &loftlock.Value{1}}))
	requireError(t, receiveValue(t, converted), nil)
	requireError(t, lock.UnlockAsync(), nil)
	requireEqual(t, "stored value", *f.ExpectRequest(wire.RequestUnlock).Value, loftlock.Value{7})
}

func TestDeadlockKeepsModeOrDemotes(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR)
	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.EX) })
	f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestConvert), wire.StatusDeadlock))
	requireError(t, receiveValue(t, converted), loftlock.ErrDeadlock)
	requireEqual(t, "mode", lock.Mode(), loftlock.PR)

	converted = startCall(func() error { return lock.Convert(t.Context(), loftlock.EX, loftlock.DemoteOnDeadlock()) })
	f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestConvert), wire.StatusDeadlock))
	requireEqual(t, "demoted mode", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.NL)
	requireEqual(t, "mode while demoted", lock.Mode(), loftlock.NL)
	f.grantRequest(f.ExpectRequest(wire.RequestConvert), testSequence+1)
	requireError(t, receiveValue(t, converted), nil)
	requireEqual(t, "mode", lock.Mode(), loftlock.EX)
	requireEqual(t, "WasDemoted", lock.WasDemoted(), true)
}

func TestUnlockEndsConversions(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.EX)
	callback, results := newCollector[loftlock.Result]()
	_, err := lock.ConvertAsync(loftlock.PR, callback)
	requireError(t, err, nil)
	_, err = lock.ConvertAsync(loftlock.EX, callback)
	requireError(t, err, nil)
	requireError(t, lock.UnlockAsync(), nil)
	f.ExpectRequest(wire.RequestDowngrade)
	conversion := f.ExpectRequest(wire.RequestConvert)
	requireEqual(t, "unlock flags", f.ExpectRequest(wire.RequestUnlock).Flags, wire.FlagAcknowledge)

	f.grantRequest(conversion, testSequence+1) // crosses the unlock
	requireError(t, receiveValue(t, results).Err, loftlock.ErrReleased)
	f.SendEvents(wire.Event{Type: wire.EventReleased, Handle: testHandle})
	requireEqual(t, "result of the down-conversion", receiveValue(t, results), loftlock.Result{Lock: lock})
	requireEqual(t, "Valid", lock.Valid(), false)
}

// abandonConversion cancels a conversion that the daemon does not answer.
func (f *fixture) abandonConversion(lock *loftlock.Lock, mode loftlock.Mode) (wire.Request, error) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	converted := startCall(func() error { return lock.Convert(ctx, mode) })
	request := f.ExpectRequest(wire.RequestConvert)
	cancel()
	f.ExpectRequest(wire.RequestCancel)
	return request, receiveValue(f.t, converted)
}

func TestLateConversionGrantIsUndoneBeforeNextConversion(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR)
	request, err := f.abandonConversion(lock, loftlock.EX)
	requireError(t, err, context.Canceled)
	converted := startCall(func() error { return lock.Convert(t.Context(), loftlock.PW) })
	f.ExpectSilence(silenceDuration)

	f.grantRequest(request, testSequence+1)
	requireEqual(t, "restored mode", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.PR)
	request = f.ExpectRequest(wire.RequestConvert)
	requireEqual(t, "mode", lock.Mode(), loftlock.PR)
	f.grantRequest(request, testSequence+2)
	requireError(t, receiveValue(t, converted), nil)
	requireEqual(t, "mode", lock.Mode(), loftlock.PW)
}

func TestAbandonedConversionFromPRToCWKeepsLock(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR)
	request, err := f.abandonConversion(lock, loftlock.CW)
	requireEqual(t, "error", err, context.Canceled)
	requireEqual(t, "Valid", lock.Valid(), true)
	requireEqual(t, "conversion flags", request.Flags, wire.FlagAcknowledge)
	f.grantRequest(request, testSequence+1)
	requireEqual(t, "restored mode", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.PR)
	requireEqual(t, "mode", lock.Mode(), loftlock.PR)
}

// startConversionToCW returns once the client has ended the old mode, which the daemon has not confirmed.
func (f *fixture) startConversionToCW(ctx context.Context, lock *loftlock.Lock) <-chan error {
	f.t.Helper()
	converted := startCall(func() error { return lock.Convert(ctx, loftlock.CW) })
	request := f.ExpectRequest(wire.RequestConvert)
	requireEqual(f.t, "conversion flags", request.Flags, wire.FlagAcknowledge)
	f.grantRequest(request, testSequence+1)
	requireEqual(f.t, "mode of the downgrade", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.CW)
	requireEqual(f.t, "mode at the downgrade", lock.Mode(), loftlock.CW)
	return converted
}

func TestConversionFromPRToCWReturnsOnceOldModeHasEnded(t *testing.T) {
	f := newFixture(t)
	converted := f.startConversionToCW(t.Context(), f.holdLock(loftlock.PR))
	requireNoValue(t, converted)
	f.SendEvents(wire.Event{Type: wire.EventDowngraded, Handle: testHandle, Mode: resource.CW})
	requireError(t, receiveValue(t, converted), nil)
}

func TestGrantedConversionFromPRToCWSucceedsAfterContextEnds(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	converted := f.startConversionToCW(ctx, f.holdLock(loftlock.PR))
	cancel()
	requireError(t, receiveValue(t, converted), nil)
}

func TestCanceledDemotingConversionReportsNoDeadlock(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR)
	ctx, cancel := context.WithCancel(t.Context())
	converted := startCall(func() error { return lock.Convert(ctx, loftlock.EX, loftlock.DemoteOnDeadlock()) })
	request := f.ExpectRequest(wire.RequestConvert)
	cancel()
	f.ExpectRequest(wire.RequestCancel)
	f.SendEvents(wire.Event{Type: wire.EventFailed, ID: request.ID, Status: wire.StatusDeadlock})
	requireError(t, receiveValue(t, converted), context.Canceled)
	requireEqual(t, "mode", lock.Mode(), loftlock.PR)
}

func TestDowngradeBehindAbandonedConversionTakesEffect(t *testing.T) {
	f := newFixture(t)
	lock := f.holdLock(loftlock.PR)
	for _, mode := range []loftlock.Mode{loftlock.EX, loftlock.NL} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		requireError(t, lock.Convert(ctx, mode), context.DeadlineExceeded)
		cancel()
	}
	requireEqual(t, "mode", lock.Mode(), loftlock.NL)
	conversion := f.ExpectRequest(wire.RequestConvert)
	f.ExpectRequest(wire.RequestCancel)
	f.SendEvents(wire.Event{Type: wire.EventFailed, ID: conversion.ID, Status: wire.StatusCanceled})
	requireEqual(t, "sent mode", f.ExpectRequest(wire.RequestDowngrade).Mode, resource.NL)
}
