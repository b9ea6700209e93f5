package daemon

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestClosedConnectionReleasesItsLocksAndItsRecord(t *testing.T) {
	t.Parallel()
	nodes := startDaemons(t, createConfigs(t, 3))
	holder, waiter := connectClient(t, nodes[0]), connectClient(t, nodes[1])
	if count := countRecords(t, nodes[0]); count != 0 {
		t.Fatalf("%d records before the first lock request", count)
	}
	first := holder.acquireLock("/shot/a.1001.exr")
	if count := countRecords(t, nodes[0]); count != 1 {
		t.Fatalf("%d records for one holder", count)
	}
	waiter.sendLock("/shot/a.1001.exr", wire.FlagReportQueued)
	waiter.expectEvent(wire.EventQueued)
	var dump wire.LockDump
	connectClient(t, nodes[2]).callAdmin(wire.AdminRequest{Command: wire.AdminLocks, Name: []byte("/shot/a.1001.exr"), Kind: resource.Write}, &dump)
	if len(dump.Granted) != 1 || dump.Granted[0].Node != 1 || int(dump.Granted[0].PID) != os.Getpid() || dump.Granted[0].Command == "" {
		t.Errorf("dump = %+v", dump)
	}

	checkError(t, holder.conn.Close())
	if second := waiter.expectEvent(wire.EventGranted).Grants[0]; second.Sequence <= first.Sequence {
		t.Errorf("sequence %d follows %d", second.Sequence, first.Sequence)
	}
	waitUntil(t, "the record is removed", func() bool { return countRecords(t, nodes[0]) == 0 })
	if lease := waiter.expectEvent(wire.EventLease); time.Duration(lease.LeaseDeadline) <= boottime.Now() {
		t.Errorf("the renewed lease ended at %d", lease.LeaseDeadline)
	}
}

func TestRequestsWaitUntilTheNodeHasJoined(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	client := connectClient(t, startDaemon(t, configs[0]))
	var status wire.ClusterStatus
	client.callAdmin(wire.AdminRequest{Command: wire.AdminStatus}, &status)
	if len(status.Nodes) != 1 || status.Nodes[0].State != wire.NodeJoining || status.Nodes[0].Error == "" {
		t.Errorf("status = %+v; expected one joining node with a reason", status)
	}
	client.sendRequest(wire.Request{Type: wire.RequestCancel, ID: client.sendLock("canceled", 0)})
	client.expectFailure(wire.StatusCanceled)

	// More than the daemon defers, so that the rest waits in the socket.
	const requestCount = 1000
	var requests []byte
	for id := range uint32(requestCount) {
		request := newLockRequest(100+id, fmt.Sprint("frame.", id), 0)
		requests = request.Append(requests)
	}
	_, err := client.conn.Write(requests)
	checkError(t, err)
	startDaemons(t, configs[1:])
	for range requestCount {
		client.expectEvent(wire.EventGranted)
	}
}

func TestProtocolViolationClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	holder := connectClient(t, node)
	held := holder.acquireLock("held")
	encode := func(requests ...wire.Request) (frames []byte) {
		for _, request := range requests {
			frames = request.Append(frames)
		}
		return frames
	}
	hello, unlock := wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 1}, wire.Request{Type: wire.RequestUnlock, Handle: held.Handle}
	for _, test := range []struct {
		input    []byte
		expected string
	}{
		{[]byte("GET / HTTP/1.1\r\n"), "frame length"},
		{[]byte{1, 0, 0, 0, 99}, "type 99"},
		{encode(unlock), "hello"},
		{encode(hello, hello), "hello"},
		{encode(wire.Request{Type: wire.RequestHello, MinVersion: 7, MaxVersion: 8}), "versions 7 to 8"},
		{encode(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 3}), "rebuild the program"},
		{encode(hello, unlock), "handle"},
	} {
		client := dialDaemon(t, node)
		_, err := client.conn.Write(test.input)
		checkError(t, err)
		event := client.readEvent()
		for event.Type != wire.EventFatal {
			event = client.readEvent()
		}
		if _, err := client.reader.ReadByte(); err == nil || !strings.Contains(string(event.Payload), test.expected) {
			t.Errorf("input %q: reason %q, then error %v; expected %q", test.input, event.Payload, err, test.expected)
		}
	}

	other := connectClient(t, node)
	other.acquireLock("own")
	other.sendRequest(unlock)
	other.expectEvent(wire.EventFatal)
	holder.acquireLock("own")
	holder.sendLock("held", wire.FlagTry)
	holder.expectFailure(wire.StatusWouldBlock)
}

func TestClientThatDoesNotReadKeepsItsLockInBoundedMemory(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	stalled, other := connectClient(t, node), connectClient(t, node)
	stalled.sendLock("held", wire.FlagNotify)
	stalled.expectEvent(wire.EventGranted)
	const requestCount = 100_000
	go func() {
		var requests []byte
		for id := range uint32(requestCount) {
			request := newLockRequest(100+id, "held", wire.FlagTry)
			requests = request.Append(requests)
		}
		_, _ = stalled.conn.Write(requests)
	}()
	waitUntil(t, "the client's socket is full", func() (isBlocked bool) {
		checkError(t, node.runInline(func() {
			for client := range node.clients {
				isBlocked = isBlocked || client.connection.IsBlocked()
			}
		}))
		return isBlocked
	})
	for range 2000 {
		id := other.sendLock("held", wire.FlagReportQueued)
		other.expectEvent(wire.EventQueued)
		other.sendRequest(wire.Request{Type: wire.RequestCancel, ID: id})
		other.expectFailure(wire.StatusCanceled)
	}
	var externalBytes int64
	checkError(t, node.runInline(func() { externalBytes = node.buffers.chargedBytes }))
	if externalBytes > 32<<10 {
		t.Errorf("the daemon holds %d bytes for its clients", externalBytes)
	}

	counts := make(map[wire.EventType]int)
	checkError(t, stalled.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	for counts[wire.EventFailed] < requestCount || counts[wire.EventBlocking] == 0 {
		counts[stalled.readEvent().Type]++
	}
	if counts[wire.EventBlocking] > 100 {
		t.Errorf("%d blocking notifications were not merged", counts[wire.EventBlocking])
	}
}

func TestConnectionLimit(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 1)
	configs[0].Socket.MaxConnections = 1
	node := startDaemons(t, configs)[0]
	first := connectClient(t, node)
	if event := dialDaemon(t, node).expectEvent(wire.EventFatal); !strings.Contains(string(event.Payload), "max_connections") {
		t.Errorf("reason = %q", event.Payload)
	}
	checkError(t, first.conn.Close())
	waitUntil(t, "the client is gone", func() bool { return getStatus(t, node).Process.ClientCount == 0 })
	connectClient(t, node).acquireLock("name")
}

func TestOperatorCommandsNeedCredentials(t *testing.T) {
	t.Parallel()
	policy := accessPolicy{daemonUserID: 500, operatorGroupID: 600}
	for credentials, expected := range map[unix.Ucred]bool{
		{Uid: 0, Gid: 1}: true, {Uid: 500, Gid: 1}: true, {Uid: 1, Gid: 600}: true, {Uid: 1, Gid: 500}: false,
	} {
		if policy.isOperator(-1, &credentials) != expected {
			t.Errorf("isOperator(%+v) is not %v", credentials, expected)
		}
	}

	node := startDaemons(t, createConfigs(t, 1))[0]
	client := connectClient(t, node)
	checkError(t, node.runInline(func() {
		for client := range node.clients {
			client.isOperator = false
		}
	}))
	for _, command := range []string{
		wire.AdminDrain, wire.AdminDrainNode, wire.AdminFenceNode, wire.AdminFenceAck, wire.AdminRemaster, wire.AdminRemoveVoter,
	} {
		client.sendAdmin(wire.AdminRequest{Command: command, Action: wire.RemasterPause})
		client.expectFailure(wire.StatusDenied)
	}
	client.sendAdmin(wire.AdminRequest{Command: "unknown"})
	client.expectFailure(wire.StatusInvalid)
	client.acquireLock("name")
}

type grantReceiver chan wire.Grant

func (grantReceiver) BeginSubmit() {}
func (grantReceiver) EndSubmit()   {}

func (r grantReceiver) DeliverEvent(event *wire.Event) {
	if event.Type == wire.EventGranted {
		r <- event.Grants[0]
	}
}

func TestLocalSessionGrantsWithinSubmitWithoutAllocation(t *testing.T) {
	node := startDaemons(t, createConfigs(t, 1))[0]
	grants := make(grantReceiver, 1)
	session, err := node.OpenLocalSession(grants)
	checkError(t, err)
	lock, unlock := newLockRequest(1, "name", 0), wire.Request{Type: wire.RequestUnlock}
	hello := wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 1}
	frames := lock.Append(hello.Append(nil))
	_, err = session.Submit(frames)
	checkError(t, err)
	unlock.Handle = (<-grants).Handle
	allocationCount := testing.AllocsPerRun(1000, func() {
		frames = lock.Append(unlock.Append(frames[:0]))
		if _, err := session.Submit(frames); err != nil || len(grants) == 0 {
			t.Fatal("Submit returned without a grant")
		}
		unlock.Handle = (<-grants).Handle
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per unlock and lock", allocationCount)
	}

	client := connectClient(t, node)
	client.sendLock("name", wire.FlagReportQueued)
	client.expectEvent(wire.EventQueued)
	checkError(t, session.Close())
	client.expectEvent(wire.EventGranted)
}

func TestUnreadAdminAnswersStayFarBelowTheCap(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 1)
	configs[0].MemoryCap = bytesize.MiB
	node := startDaemons(t, configs)[0]
	holder, stalled := connectClient(t, node), connectClient(t, node)
	for range 300 {
		request := newLockRequest(1, "name", 0)
		request.Modes[resource.Write] = resource.PR
		holder.sendRequest(request)
		holder.expectEvent(wire.EventGranted)
	}
	for range maxAdminCallCount {
		stalled.sendAdmin(wire.AdminRequest{Command: wire.AdminLocks, Name: []byte("name"), Kind: resource.Write})
	}
	checkError(t, stalled.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := stalled.reader.Peek(1)
	checkError(t, err)
	time.Sleep(500 * time.Millisecond) // for the answers to accumulate
	for count := 0; count < maxAdminCallCount; {
		if stalled.readEvent().Type != wire.EventLease {
			count++
		}
	}
	if peakBytes := getStatus(t, node).Engine.PeakBytes; peakBytes > int64(configs[0].MemoryCap)/2 {
		t.Errorf("lock memory peaked at %d bytes", peakBytes)
	}
}
