package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
)

// handshakeRecordType is the first byte of a ClientHello.
const handshakeRecordType = 22

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testwait.UntilTimeout(t, 20*time.Second, description, condition)
}

// blockedTasks counts tasks that end only with their context.
type blockedTasks struct{ startedCount, evictedCount atomic.Int32 }

func (b *blockedTasks) submitTasks(ctx context.Context, queue *taskQueue, count int) {
	for range count {
		queue.submitTask(ctx, func(ctx context.Context) {
			b.startedCount.Add(1)
			if <-ctx.Done(); errors.Is(context.Cause(ctx), errEvicted) {
				b.evictedCount.Add(1)
			}
		})
	}
}

func TestStalledTasksAdmitOthersUpToTheLimit(t *testing.T) {
	queue := &taskQueue{compute: new(computeLock), stallAge: dialStallAge, maxRunningCount: 3 * maxActiveCount, evictionAge: time.Hour}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var tasks blockedTasks
	checkStartedCount := func(expected int32) {
		t.Helper()
		waitUntil(t, "the tasks start", func() bool { return tasks.startedCount.Load() >= expected })
		if time.Sleep(5 * dialStallAge); tasks.startedCount.Load() != expected {
			t.Fatalf("%d tasks started: expected %d", tasks.startedCount.Load(), expected)
		}
	}
	queue.compute.waiterCount.Store(2 * maxActiveCount)
	tasks.submitTasks(ctx, queue, 100)
	checkStartedCount(maxActiveCount)
	queue.compute.waiterCount.Store(0)
	checkStartedCount(3 * maxActiveCount)
	cancel()
	checkStartedCount(100)
}

func TestTasksAreEvictedOnlyWhileOthersWait(t *testing.T) {
	queue := &taskQueue{compute: new(computeLock), stallAge: dialStallAge, maxRunningCount: 1, evictionAge: 2 * dialStallAge}
	var tasks blockedTasks
	tasks.submitTasks(t.Context(), queue, 1)
	if time.Sleep(5 * dialStallAge); tasks.evictedCount.Load() != 0 {
		t.Fatal("a task was evicted with none waiting")
	}
	tasks.submitTasks(t.Context(), queue, 1)
	waitUntil(t, "the second task starts", func() bool { return tasks.startedCount.Load() == 2 && tasks.evictedCount.Load() == 1 })
}

func TestSlowTasksFinishDespiteEvictions(t *testing.T) {
	queue := &taskQueue{compute: new(computeLock), stallAge: dialStallAge, maxRunningCount: 4, evictionAge: dialStallAge}
	var finishedCount atomic.Int32
	var run func(ctx context.Context)
	run = func(ctx context.Context) {
		select {
		case <-time.After(3 * evictionCheckInterval):
			finishedCount.Add(1)
		case <-ctx.Done():
			if t.Context().Err() == nil {
				queue.submitTask(t.Context(), run)
			}
		}
	}
	for range 8 {
		queue.submitTask(t.Context(), run)
	}
	waitUntil(t, "all tasks finish", func() bool { return finishedCount.Load() == 8 })
}

func startClosingServer(t *testing.T) *Transport {
	t.Helper()
	server := listenForTest(t, Options{})
	closeConn := func(_ context.Context, conn *Conn) { _ = conn.Close() }
	server.Serve(map[Channel]Handler{ChannelMembership: closeConn, ChannelLock: closeConn})
	return server
}

// dialAndDrain succeeds once both sides have finished the handshake.
func dialAndDrain(ctx context.Context, client, server *Transport, channel Channel) error {
	conn, err := client.Dial(ctx, server.Addr().String(), channel)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = io.ReadAll(conn)
	return err
}

func TestMembershipDoesNotWaitForOtherHandshakes(t *testing.T) {
	server, client := startClosingServer(t), listenForTest(t, Options{})
	for _, port := range []*Transport{server, client} {
		scheduler := port.lockAndAdminHandshakes
		scheduler.compute.Lock()
		defer scheduler.compute.Unlock()
		scheduler.compute.waiterCount.Add(2 * maxActiveCount)
		new(blockedTasks).submitTasks(t.Context(), scheduler.inbound, maxActiveCount)
		new(blockedTasks).submitTasks(t.Context(), scheduler.outbound, maxActiveCount)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	checkError(t, dialAndDrain(ctx, client, server, ChannelMembership))
	ctx, cancel = context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := dialAndDrain(ctx, client, server, ChannelLock); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Dial behind a full queue = %v", err)
	}
}

func TestStalledClientsDoNotExcludeOthers(t *testing.T) {
	server, client := startClosingServer(t), listenForTest(t, Options{})
	for range minSlotCount {
		socket := mustSucceed(net.Dial("tcp", server.Addr().String()))
		defer socket.Close()
		mustSucceed(socket.Write([]byte{handshakeRecordType}))
	}
	waitUntil(t, "all stalled handshakes run", func() bool { return server.GetHandshakeBytes() == minSlotCount*handshakeBytes })
	checkError(t, dialAndDrain(t.Context(), client, server, ChannelLock))
}

func TestHandshakeThatWaitedTooLongIsRefused(t *testing.T) {
	server, client := startClosingServer(t), listenForTest(t, Options{})
	scheduler := server.lockAndAdminHandshakes
	scheduler.compute.waiterCount.Add(2 * maxActiveCount)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	new(blockedTasks).submitTasks(ctx, scheduler.inbound, maxActiveCount)
	result := make(chan error, 1)
	go func() { result <- dialAndDrain(t.Context(), client, server, ChannelLock) }()
	waitUntil(t, "the connection waits", func() bool { return scheduler.inbound.countWaitingTasks() == 1 })
	time.Sleep(lockAndAdminLimits.maxWaitingTime)
	cancel()
	if err := <-result; err == nil {
		t.Fatal("the handshake ran")
	}
}

func TestOversizedHandshakeIsRefusedBeforeItsTimeout(t *testing.T) {
	port := listenForTest(t, Options{})
	client := mustSucceed(net.Dial("tcp", port.Addr().String()))
	defer client.Close()
	// A record of 16 KiB that starts a ClientHello of 60 KiB.
	mustSucceed(client.Write(append([]byte{handshakeRecordType, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 16000)...)))
	settings := handshake{socket: mustSucceed(port.listener.AcceptTCP()), scheduler: port.lockAndAdminHandshakes}
	if _, _, err := port.runHandshake(t.Context(), settings); !errors.Is(err, errHandshakeTooLong) {
		t.Fatalf("runHandshake = %v, expected %v", err, errHandshakeTooLong)
	}
}
