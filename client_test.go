package loftlock_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestClientImportsNoServerCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	requireError(t, err, nil)
	for _, forbidden := range []string{"raft", "fuse", "bbolt", "prometheus", "internal/daemon", "internal/engine"} {
		if strings.Contains(string(output), forbidden) {
			t.Errorf("the client depends on %q", forbidden)
		}
	}
}

func TestDialNamesMissingSocketFromEnvironment(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "missing.sock")
	t.Setenv(loftlock.SocketVariable, socketPath)
	if _, err := loftlock.Dial(t.Context(), ""); err == nil || !strings.Contains(err.Error(), socketPath+`": no such file`) {
		t.Fatalf("error is %v, expected it to name %q", err, socketPath)
	}
}

func TestDialEndsWithContextIfDaemonIsFrozen(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	_, err := loftlock.Dial(ctx, fakedaemon.Listen(t).SocketPath)
	requireError(t, err, context.DeadlineExceeded)
}

func TestNewClientAcceptsAnyConnection(t *testing.T) {
	daemon := fakedaemon.Listen(t)
	connection, err := net.Dial("unix", daemon.SocketPath)
	requireError(t, err, nil)
	f := &fixture{t: t}
	created := startCall(func() (err error) {
		f.client, err = loftlock.NewClient(t.Context(), struct{ io.ReadWriteCloser }{connection})
		return err
	})
	f.Session = daemon.AcceptWithLease(time.Hour)
	requireError(t, receiveValue(t, created), nil)
	requireEqual(t, "node", f.client.Node(), fakedaemon.Node)
	lock := f.holdLock(loftlock.EX)
	f.client.BeginBatch()
	requireError(t, errors.Join(lock.UnlockAsync(), f.client.Close()), nil)
	f.ExpectRequest(wire.RequestUnlock)
	f.ExpectClose()
}

func TestEndOfConnectionLosesLocksAndFailsRequests(t *testing.T) {
	for expectedMessage, data := range map[string][]byte{
		"has exited or closed": nil,
		"node 3 was fenced":    (&wire.Event{Type: wire.EventFatal, Payload: []byte("node 3 was fenced")}).Append(nil),
		"unknown request 99":   (&wire.Event{Type: wire.EventFailed, ID: 99}).Append(nil),
		"out of order":         (&wire.Event{Type: wire.EventWelcome, Version: 1}).Append(nil),
		"frame length":         {0xFF, 0xFF, 0xFF, 0xFF},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			f := newFixture(t)
			lock := f.holdLock(loftlock.PR)
			callback, results := newCollector[loftlock.Result]()
			_, _ = lock.ConvertAsync(loftlock.EX, callback)
			f.ExpectRequest(wire.RequestConvert)
			_, err := f.Connection.Write(data)
			requireError(t, errors.Join(err, f.Connection.Close()), nil)

			receiveValue(t, lock.Lost())
			requireEqual(t, "Valid", lock.Valid(), false)
			requireError(t, receiveValue(t, results).Err, loftlock.ErrLockLost)
			requireError(t, lock.Unlock(t.Context()), loftlock.ErrLockLost)
			requireError(t, f.client.WaitUntilActive(t.Context()), loftlock.ErrClosed)
			if _, err := f.client.Lock(t.Context(), testResource, loftlock.EX); !errors.Is(err, loftlock.ErrClosed) || !strings.Contains(err.Error(), expectedMessage) {
				t.Fatalf("error is %v, expected ErrClosed with %q", err, expectedMessage)
			}
		})
	}
}

func TestBatchHoldsRequestsUntilItsEnd(t *testing.T) {
	f := newFixture(t)
	f.client.BeginBatch()
	_, err := f.client.LockAsync(testResource, loftlock.EX, func(loftlock.Result) {})
	requireError(t, err, nil)
	f.ExpectSilence(silenceDuration)
	f.client.EndBatch()
	f.ExpectRequest(wire.RequestLock)
}

func TestFullSocketBlocksNoCallerAndKeepsOrder(t *testing.T) {
	const requestCount = 20000 // about 3 MB
	f := newFixture(t)
	for index := range requestCount {
		_, err := f.client.LockAsync(loftlock.Resource{Name: fmt.Sprintf("%0130d", index)}, loftlock.EX, func(loftlock.Result) {})
		requireError(t, err, nil)
	}
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	_, err := f.client.Lock(ctx, testResource, loftlock.EX)
	requireError(t, err, context.DeadlineExceeded)
	for index := range requestCount {
		actual, _ := strconv.Atoi(string(f.ExpectRequest(wire.RequestLock).Name))
		requireEqual(t, "request index", actual, index)
	}
}

func TestAdminCallDecodesLargeFragmentedAnswer(t *testing.T) {
	f := newFixture(t)
	var dump loftlock.LockDump
	dumped := startCall(func() (err error) {
		dump, err = f.client.GetLocks(t.Context(), loftlock.Resource{Name: "\xff\x00", Kind: loftlock.Open})
		return err
	})
	request := f.ExpectRequest(wire.RequestAdmin)
	var command wire.AdminRequest
	requireError(t, json.Unmarshal(request.Payload, &command), nil)
	requireEqual(t, "command", command.Command+string(command.Name)+command.Kind.String(), "locks\xff\x00open")
	payload, err := json.Marshal(wire.LockDump{MasterNode: 2, Granted: make([]wire.LockEntry, 10000)})
	requireError(t, err, nil)
	f.SendEvents(wire.Event{Type: wire.EventAdmin, ID: request.ID, Payload: payload})
	requireError(t, receiveValue(t, dumped), nil)
	requireEqual(t, "holder count", len(dump.Granted), 10000)
	f.holdLock(loftlock.EX)
}

func TestSlowMembershipWatcherLosesNothingAndDelaysNoLock(t *testing.T) {
	const eventCount = 200
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	var events <-chan loftlock.MembershipEvent
	watching := startCall(func() (err error) {
		events, err = f.client.WatchMembership(ctx)
		return err
	})
	f.SendEvents(wire.Event{Type: wire.EventAdmin, ID: f.ExpectRequest(wire.RequestAdmin).ID, Payload: []byte("{}")})
	for node := range eventCount {
		f.SendEvents(wire.Event{Type: wire.EventMembership, Payload: fmt.Appendf(nil, `{"type":"fenced","node":%d}`, node)})
	}
	requireError(t, receiveValue(t, watching), nil)
	f.holdLock(loftlock.EX)
	for node := range uint32(eventCount) {
		requireEqual(t, "event", receiveValue(t, events), loftlock.MembershipEvent{Type: "fenced", Node: node})
	}
	cancel()
	requireEqual(t, "event after cancel", receiveValue(t, events), loftlock.MembershipEvent{})
}
