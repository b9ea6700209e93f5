package loftlock_test

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// suspendClient returns once the client has read an expired lease.
func (f *restartFixture) suspendClient() {
	f.t.Helper()
	_, changed := f.client.Lease()
	f.SetLease(-time.Second)
	receiveValue(f.t, changed)
}

func TestSuspendedClientReplaysItsLocks(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.EX)
	f.suspendClient()
	f.restartDaemon()
	f.acceptResumption()
	f.adoptLock(resource.EX)
	f.finishReplay()
	requireEqual(t, "the validity", lock.Valid(), true)
}

func TestGrantDuringASuspensionEndsWithItsDaemon(t *testing.T) {
	f := newRestartFixture(t)
	callback, results := newCollector[loftlock.Result]()
	_, err := f.client.LockAsync(testResource, loftlock.EX, callback)
	requireError(t, err, nil)
	request := f.ExpectRequest(wire.RequestLock)
	f.suspendClient()
	f.SendEvents(fakedaemon.NewGrant(request, wire.Grant{Handle: testHandle, Sequence: testSequence}))
	f.restartDaemon()
	f.acceptResumption()
	f.finishReplay()
	request = f.ExpectRequest(wire.RequestLock)
	f.SetLease(time.Hour)
	f.SendEvents(fakedaemon.NewGrant(request, wire.Grant{Handle: newHandle, Sequence: testSequence + 1}))
	requireEqual(t, "the sequence number", receiveValue(t, results).Lock.Sequence(), testSequence+1)
}

func TestClientReconnectsAfterTheEndOfItsLease(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.EX)
	const leaseDuration = 12 * time.Second
	f.SetLease(leaseDuration)
	hiddenPath := f.daemon.SocketPath + ".hidden"
	requireError(t, os.Rename(f.daemon.SocketPath, hiddenPath), nil)
	requireError(t, f.Connection.Close(), nil)
	time.Sleep(leaseDuration + 100*time.Millisecond)
	requireEqual(t, "the validity without a daemon", lock.Valid(), false)
	requireError(t, os.Rename(hiddenPath, f.daemon.SocketPath), nil)
	f.acceptClient(secondToken)
	f.ExpectRequest(wire.RequestResume)
	f.acceptResumption()
	f.adoptLock(resource.EX)
	f.finishReplay()
	requireEqual(t, "the validity", lock.Valid(), true)
}

func TestLossIsReportedBeforeALeaseFenceEnds(t *testing.T) {
	f := newRestartFixture(t)
	lock := f.holdLock(loftlock.EX)
	const failureTimeout = 15 * time.Second
	f.SetLease(failureTimeout / 10 * 9)
	renewalTime := time.Now()
	requireError(t, os.Remove(f.daemon.SocketPath), nil)
	requireError(t, f.Connection.Close(), nil)
	<-lock.Lost()
	if delay := time.Since(renewalTime); delay >= failureTimeout {
		t.Fatalf("the loss was reported after %v, expected less than %v", delay, failureTimeout)
	}
}

func TestClientWaitsForFailureTimeoutButNotForALeaseFence(t *testing.T) {
	t.Parallel()
	const failureTimeout = 10 * time.Second
	for _, renewalAge := range []time.Duration{0, failureTimeout / 4, failureTimeout / 2} {
		t.Run(renewalAge.String(), func(t *testing.T) {
			f := newRestartFixture(t)
			lock := f.holdLock(loftlock.EX)
			f.failureTimeout = failureTimeout
			f.restartDaemon()
			f.acceptResumption()
			f.adoptLock(resource.EX)
			f.finishReplay()
			f.SetLease(failureTimeout/10*9 - renewalAge)
			exitTime, fenceDelay := time.Now(), detector.GetMaxRestartAge(failureTimeout)-renewalAge
			requireError(t, os.Remove(f.daemon.SocketPath), nil)
			requireError(t, f.Connection.Close(), nil)
			<-lock.Lost()
			if delay := time.Since(exitTime); delay >= fenceDelay || delay < failureTimeout && renewalAge <= failureTimeout/4 {
				t.Fatalf("the loss was reported after %v, and the fence ends after %v", delay, fenceDelay)
			}
		})
	}
}

func TestDelayBetweenReconnectionAttemptsGrows(t *testing.T) {
	t.Parallel()
	f := &restartFixture{fixture: fixture{t: t}, daemon: fakedaemon.Listen(t)}
	connection, err := unixsocket.Dial(t.Context(), f.daemon.SocketPath)
	requireError(t, err, nil)
	var attemptCount atomic.Int64
	resumption := loftlock.Resumption{Reconnect: func(context.Context) (net.Conn, error) {
		attemptCount.Add(1)
		return nil, os.ErrNotExist
	}}
	dialed := startCall(func() (err error) {
		f.client, err = loftlock.NewResumingClient(t.Context(), connection, resumption)
		return err
	})
	f.acceptClient(firstToken)
	f.SetLease(time.Hour)
	requireError(t, receiveValue(t, dialed), nil)
	defer f.client.Close()
	lock := f.holdLock(loftlock.EX)
	f.SetLease(3 * time.Second)
	requireError(t, f.Connection.Close(), nil)
	receiveValue(t, lock.Lost())
	if count := attemptCount.Load(); count == 0 || count > 20 {
		t.Fatalf("the client made %d attempts in 3 s, expected 1 to 20", count)
	}
}
