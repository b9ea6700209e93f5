package daemon

import (
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const firstPipelinedID = 1000

func encodeLockRequests(prefix string, count int) (frames []byte) {
	for index := range uint32(count) {
		request := newLockRequest(firstPipelinedID+index, fmt.Sprint(prefix, ".", index), 0)
		frames = request.Append(frames)
	}
	return frames
}

func (c *testClient) sendFrames(frames []byte) {
	c.t.Helper()
	_, err := c.conn.Write(frames)
	checkError(c.t, err)
}

// fakePressure is a node that sheds groups while it is true.
type fakePressure bool

func (f fakePressure) NeedsBackpressure() bool { return bool(f) }
func (f fakePressure) IsUnderPressure() bool   { return bool(f) }

// serveFrames runs many iterations for frames of the newest session, at one time. The caller holds the mutex.
func serveFrames(node *Daemon, socket *testClient, frames []byte) *client {
	served := node.sessions[len(node.sessions)-1]
	socket.sendFrames(frames)
	for range 1000 {
		served.connection.ReadInput()
		node.runEngine()
	}
	return served
}

func TestPressureLimitsTheRateOfPipeliningClientsOnly(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	socket := connectClient(t, node)
	socket.acquireLock("first")
	const roundCount, lockCount = 10, 200
	const interactiveCount = roundCount * (pipelineCount - 1)
	checkError(t, node.runInline(func() {
		node.scheduler.pressure = fakePressure(true)
		for round := range roundCount {
			serveFrames(node, socket, encodeLockRequests(fmt.Sprint("round", round), pipelineCount-1))
		}
		// The first turn of the burst is still that of an interactive client.
		served := serveFrames(node, socket, encodeLockRequests("burst", lockCount))
		if expected := 1 + interactiveCount + pipelineCount + pressureLimits.windowCount; served.heldCount != expected {
			t.Errorf("%d locks were granted at one time, expected %d", served.heldCount, expected)
		}
	}))
	for range interactiveCount + lockCount {
		socket.expectEvent(wire.EventGranted)
	}
}

func TestReleasesAndCancellationsPassPacedLocks(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	paced := connectClient(t, node)
	held := paced.acquireLock("held")
	const lockCount, canceledID = 2000, firstPipelinedID + 700
	frames := encodeLockRequests("frame", lockCount)
	for _, request := range []wire.Request{
		{Type: wire.RequestCancel, ID: canceledID},
		newLockRequest(canceledID, "same ID", 0),
		{Type: wire.RequestUnlock, Handle: held.Handle, Flags: wire.FlagAcknowledge},
	} {
		frames = request.Append(frames)
	}
	checkError(t, node.runInline(func() {
		node.scheduler.pressure = fakePressure(true)
		serveFrames(node, paced, frames)
		node.scheduler.pressure = fakePressure(false)
	}))
	grantedIDs := make(map[uint32]bool)
	expectGrants := func(count int) {
		for range count {
			grantedIDs[paced.expectEvent(wire.EventGranted).ID] = true
		}
	}
	expectGrants(pipelineCount + pressureLimits.windowCount)
	paced.expectFailure(wire.StatusCanceled)
	paced.expectEvent(wire.EventReleased)
	expectGrants(lockCount - pipelineCount - pressureLimits.windowCount)
	other := connectClient(t, node)
	other.acquireLock("held")
	if len(grantedIDs) != lockCount {
		t.Errorf("%d different requests were granted, expected %d", len(grantedIDs), lockCount)
	}
	other.acquireLock("frame.700")
	other.sendLock("same ID", wire.FlagTry)
	other.expectFailure(wire.StatusWouldBlock)
}

func TestScannersQueueInFrontOfTheEngineAndShareItEqually(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	const scannerCount, lockCount = 16, 1500
	var sockets []*testClient
	for index := range scannerCount + 1 {
		sockets = append(sockets, connectClient(t, node))
		sockets[index].acquireLock(fmt.Sprint("first", index))
	}
	// Time stands still within one iteration, and without a lease the engine answers nothing.
	checkError(t, node.runInline(func() {
		node.engine.SetLease(0)
		defer node.engine.SetLease(node.leaseDeadline)
		clients := node.sessions[len(node.sessions)-len(sockets):]
		neighbor := clients[scannerCount]
		sockets[scannerCount].sendLock("before", 0)
		neighbor.connection.ReadInput()
		for index, scanner := range clients[:scannerCount] {
			sockets[index].sendFrames(encodeLockRequests(fmt.Sprint("scan", index), lockCount))
			scanner.connection.ReadInput()
		}
		for range 1000 {
			node.scheduler.serveQueue()
		}
		for index, scanner := range clients[:scannerCount] {
			if count := scanner.pending.count - scanner.deferred.count; count < minWindowCount || count > 2*pipelineCount {
				t.Errorf("the engine has %d requests of scanner %d, expected %d to %d", count, index, minWindowCount, 2*pipelineCount)
			}
		}
		sockets[scannerCount].sendLock("after", 0)
		neighbor.connection.ReadInput()
		if count := neighbor.inFlight.getCount(getPeriod(node.now)); count != 2 {
			t.Errorf("the engine has %d of the neighbor's 2 requests", count)
		}
	}))
	for _, scanner := range sockets[:scannerCount] {
		for range lockCount {
			scanner.expectEvent(wire.EventGranted)
		}
		checkError(t, scanner.conn.Close())
	}
	checkError(t, sockets[scannerCount].conn.Close())
	waitUntil(t, "nothing is charged", func() (isZero bool) {
		checkError(t, node.runInline(func() { isZero = node.buffers.chargedBytes == 0 }))
		return isZero
	})
}

func TestUnreadEventsEndTheConnectionAtTheCapButNotItsLocks(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 1)
	configs[0].MemoryCap = 2 * bytesize.MiB
	node := startDaemons(t, configs)[0]
	stalled, other := connectClient(t, node), connectClient(t, node)
	stalled.acquireLock("held")
	stalled.callAdmin(wire.AdminRequest{Command: wire.AdminWatch}, new(struct{}))
	for range 1000 {
		event := wire.MembershipEvent{Type: "joined", Name: strings.Repeat("n", 4000)}
		checkError(t, node.runInline(func() { node.eventLog.notifyWatchers(event) }))
	}
	if peakBytes := getStatus(t, node).Engine.PeakBytes; peakBytes > int64(configs[0].MemoryCap) {
		t.Errorf("lock memory peaked at %d bytes", peakBytes)
	}
	checkError(t, stalled.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := io.Copy(io.Discard, stalled.conn)
	checkError(t, err)
	other.sendLock("held", wire.FlagTry)
	other.expectFailure(wire.StatusWouldBlock)
	checkError(t, stalled.conn.Close())
	other.acquireLock("held")
}

func TestWaitMetricsShowAWaiterAndThenItsGrant(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	readMetric := func(name string) (value float64) {
		response := httptest.NewRecorder()
		node.serveMetrics(response, nil)
		_, sample, _ := strings.Cut(response.Body.String(), "\nloftlock_"+name+" ")
		_, err := fmt.Sscan(sample, &value)
		checkError(t, err)
		return value
	}
	holder, waiter := connectClient(t, node), connectClient(t, node)
	held := holder.acquireLock("name")
	waiter.sendLock("name", wire.FlagReportQueued)
	waiter.expectEvent(wire.EventQueued)
	waitUntil(t, "the waiter is a second old", func() bool { return readMetric("longest_wait_seconds") > 1 })
	waiter.acquireLock("free")
	if wait := readMetric("longest_wait_seconds"); wait <= 1 {
		t.Errorf("a later grant lowered the longest wait to %v s", wait)
	}
	holder.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: held.Handle})
	waiter.expectEvent(wire.EventGranted)
	for name, expected := range map[string]float64{
		`longest_wait_seconds`:                            0,
		`wait_seconds_count{outcome="local"}`:             2,
		`wait_seconds_bucket{outcome="queued",le="1"}`:    0,
		`wait_seconds_bucket{outcome="queued",le="+Inf"}`: 1,
	} {
		if value := readMetric(name); value != expected {
			t.Errorf("%s is %v, expected %v", name, value, expected)
		}
	}
}
