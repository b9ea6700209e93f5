package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// testNode is a mesh with one peer. Its Endpoint sends all of output on each new connection.
type testNode struct {
	mesh         *Mesh
	member       view.Member
	peerID       view.MemberID
	output       []byte
	sentLength   int
	isReady      bool
	received     []byte
	receiveError error
	resetCount   int
	refusedCount int
}

func (n *testNode) ResetConnection(view.MemberID) {
	n.sentLength, n.received = 0, nil
	n.resetCount++
}

func (n *testNode) Receive(_ view.MemberID, data []byte) (err error) {
	n.received = append(n.received, data...)
	err, n.receiveError = n.receiveError, nil
	return err
}

func (n *testNode) TakeReadyPeers() []view.MemberID {
	if !n.isReady {
		return nil
	}
	n.isReady = false
	return []view.MemberID{n.peerID}
}

func (n *testNode) ReadOutput(_ view.MemberID, buffer []byte) int {
	count := copy(buffer[:1+rand.N(len(buffer))], n.output[n.sentLength:])
	n.sentLength += count
	return count
}

func (n *testNode) HasOutput(view.MemberID) bool { return len(n.output) > 0 }

func (n *testNode) queueOutput(length int) {
	n.output, n.isReady = make([]byte, length), true
	_, _ = rand.NewChaCha8([32]byte{byte(n.peerID)}).Read(n.output)
}

// testPair is two meshes in one loop, which the test's goroutine runs.
type testPair struct {
	t             *testing.T
	loop          *eventloop.Loop
	lower, higher *testNode
	view          *view.View
}

func newTestPair(t *testing.T) *testPair {
	t.Helper()
	loop, err := eventloop.New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	newNode := func(id view.MemberID) *testNode {
		port := listenForTest(t, Options{})
		node := &testNode{peerID: 3 - id, member: view.Member{ID: id, Incarnation: 100 + uint64(id), Address: port.Addr().String()}}
		node.mesh = NewMesh(MeshOptions{
			Transport: port, Loop: loop, Logger: port.options.Logger, ReportRefused: func(view.Member) { node.refusedCount++ },
		})
		t.Cleanup(node.mesh.Close)
		port.Serve(map[Channel]Handler{ChannelLock: node.mesh.HandleConnection})
		return node
	}
	pair := &testPair{t: t, loop: loop, lower: newNode(1), higher: newNode(2)}
	pair.view = &view.View{Epoch: 5, Members: []view.Member{pair.lower.member, pair.higher.member}}
	return pair
}

func (p *testPair) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.mesh.Start(node, node.member.ID, p.view)
	}
}

func (p *testPair) runUntil(condition func() bool) {
	p.t.Helper()
	for timeout := boottime.Now() + 20*time.Second; ; p.loop.Dispatch() {
		for _, node := range []*testNode{p.lower, p.higher} {
			if node.mesh.endpoint != nil {
				node.mesh.SendOutput()
			}
		}
		if p.loop.Flush(); condition() {
			return
		}
		if p.loop.Wait(boottime.Now()+5*time.Millisecond) > timeout {
			p.t.Fatal("timeout")
		}
	}
}

func (p *testPair) runFor(duration time.Duration) {
	end := time.Now().Add(duration)
	p.runUntil(func() bool { return time.Now().After(end) })
}

func (p *testPair) isDelivered() bool {
	return bytes.Equal(p.lower.received, p.higher.output) && bytes.Equal(p.higher.received, p.lower.output)
}

func getNetConn(established *link) net.Conn {
	conn, _ := established.plaintext.(net.Conn)
	return conn
}

func TestSimultaneousDialEndsWithOneConnection(t *testing.T) {
	for range 20 {
		pair := newTestPair(t)
		pair.lower.queueOutput(100)
		pair.higher.queueOutput(100)
		pair.startNodes(pair.lower, pair.higher)
		pair.runUntil(func() bool {
			return pair.isDelivered() && pair.higher.mesh.peers[1].dial == nil && pair.lower.mesh.peers[2].dial == nil
		})
		lowerLink, higherLink := pair.lower.mesh.peers[2].link, pair.higher.mesh.peers[1].link
		if lowerLink == nil || higherLink == nil ||
			getNetConn(lowerLink).LocalAddr().String() != getNetConn(higherLink).RemoteAddr().String() {
			t.Fatalf("the members use different connections: %+v and %+v", lowerLink, higherLink)
		}
	}
}

func TestBulkDataUsesBoundedBuffersAndSurvivesAReplacement(t *testing.T) {
	pair := newTestPair(t)
	pair.lower.queueOutput(8 << 20)
	pair.higher.queueOutput(3<<20 + 1)
	pair.startNodes(pair.lower, pair.higher)
	pair.runUntil(func() bool { return len(pair.higher.received) > 1<<20 })
	resetCount := pair.lower.resetCount
	pair.higher.receiveError = errors.New("invalid frame")
	pair.runUntil(func() bool { return pair.lower.resetCount > resetCount })

	receiver := pair.higher.mesh.peers[1]
	pair.runUntil(func() bool { return receiver.link != nil })
	receiver.link.connection.SetPaused(true)
	pair.runFor(200 * time.Millisecond)
	if bufferBytes := pair.loop.GetBufferBytes(); bufferBytes > 4*maxSendLength {
		t.Errorf("%d buffer bytes for a peer that does not read", bufferBytes)
	}
	receiver.link.connection.SetPaused(false)
	pair.runUntil(pair.isDelivered)
}

func TestConnectionWaitsForTheReceiversView(t *testing.T) {
	pair := newTestPair(t)
	pair.startNodes(pair.higher)
	pair.runFor(200 * time.Millisecond)
	pair.startNodes(pair.lower)
	pair.runUntil(pair.higher.mesh.IsComplete)
	if failureCount := pair.higher.mesh.peers[1].failureCount; failureCount != 0 {
		t.Fatalf("%d dials failed", failureCount)
	}
}

func TestOtherIncarnationsAreDeclined(t *testing.T) {
	pair := newTestPair(t)
	pair.startNodes(pair.lower)
	for _, message := range []hello{
		{SenderID: 2, SenderIncarnation: 999, ReceiverID: 1, ReceiverIncarnation: 101},
		{SenderID: 2, SenderIncarnation: 102, ReceiverID: 1, ReceiverIncarnation: 999},
		{SenderID: 3, SenderIncarnation: 102, ReceiverID: 1, ReceiverIncarnation: 101},
		{SenderID: 1, SenderIncarnation: 101, ReceiverID: 1, ReceiverIncarnation: 101},
	} {
		result := make(chan error, 1)
		go func() {
			_, err := pair.higher.mesh.dialMember(t.Context(), new(dial), pair.lower.member.Address, connectTimeout, message)
			result <- err
		}()
		pair.runUntil(func() bool { return len(result) > 0 })
		if err := <-result; err == nil || !strings.Contains(err.Error(), answerNotMember.String()) || pair.lower.resetCount > 0 {
			t.Errorf("hello %+v: %v", message, err)
		}
	}
}

func TestRemovedMemberIsDisconnectedAndAClosedPortIsReported(t *testing.T) {
	pair := newTestPair(t)
	pair.startNodes(pair.lower, pair.higher)
	pair.runUntil(func() bool { return pair.lower.mesh.IsComplete() && pair.higher.mesh.IsComplete() })
	pair.lower.mesh.ApplyView(&view.View{Epoch: 6, Members: pair.view.Members[:1]})
	pair.runUntil(func() bool { return pair.higher.mesh.peers[1].failureCount > 2 })
	if pair.lower.mesh.CountLinks() != 0 || pair.higher.mesh.CountLinks() != 0 || pair.higher.refusedCount != 0 {
		t.Fatal("a connection remains, or a live node was reported")
	}
	pair.lower.mesh.options.Transport.Close()
	pair.runUntil(func() bool { return pair.higher.refusedCount > 0 })
}

func TestLinkIsReplacedAtTheLimitOfItsKey(t *testing.T) {
	pair := newTestPair(t)
	pair.startNodes(pair.lower, pair.higher)
	pair.runUntil(func() bool { return pair.lower.mesh.IsComplete() && pair.higher.mesh.IsComplete() })
	exhausted := pair.lower.mesh.peers[2].link
	exhausted.keyUsageBytes = maxKeyUsageBytes
	pair.lower.queueOutput(100_000)
	if pair.runUntil(pair.isDelivered); exhausted.keyUsageBytes != maxKeyUsageBytes {
		t.Fatalf("the key protected %d bytes", exhausted.keyUsageBytes)
	}
}

func TestModifiedRecordReplacesTheLink(t *testing.T) {
	pair := newTestPair(t)
	pair.startNodes(pair.lower, pair.higher)
	pair.runUntil(func() bool { return pair.lower.mesh.IsComplete() && pair.higher.mesh.IsComplete() })
	sender := pair.lower.mesh.peers[2].link
	// An application data record whose authentication tag is wrong.
	sender.connection.Send(append([]byte{23, 3, 3, 0, 21}, make([]byte, 21)...))
	pair.runUntil(func() bool {
		if len(pair.higher.received) > 0 {
			t.Fatalf("received %q", pair.higher.received)
		}
		return pair.higher.resetCount > 1
	})
}

// makeWorker turns the higher node into a worker, in version 1 of the worker table.
func (p *testPair) makeWorker() {
	p.higher.member.Role = view.RoleWorker
	workers := view.WorkerTable{}.Apply(view.WorkerDelta{Version: 1, Updated: []view.Member{p.higher.member}})
	p.view = &view.View{Epoch: p.view.Epoch, Members: p.view.Members[:1], Workers: workers}
}

func (p *testPair) countPeers() int { return len(p.lower.mesh.peers) + len(p.higher.mesh.peers) }

func TestWorkerIsConnectedOnDemandAndDisconnectedWhenIdle(t *testing.T) {
	pair := newTestPair(t)
	pair.makeWorker()
	pair.lower.mesh.idleTimeout = 10 * time.Millisecond
	pair.startNodes(pair.lower, pair.higher)
	for _, sender := range []*testNode{pair.higher, pair.lower} {
		if pair.countPeers() != 0 || !sender.mesh.IsComplete() {
			t.Fatalf("the meshes keep %d peers without output, or miss one", pair.countPeers())
		}
		sender.queueOutput(100)
		pair.runUntil(func() bool { return sender.mesh.CountLinks() == 1 && pair.isDelivered() })
		sender.output, sender.sentLength = nil, 0 // as after an acknowledgement
		pair.runUntil(func() bool { return pair.countPeers() == 0 })
	}
}

func TestIdleTimeoutKeepsUnacknowledgedAndEagerConnections(t *testing.T) {
	for _, hasWorker := range []bool{false, true} {
		pair := newTestPair(t)
		if hasWorker {
			pair.makeWorker()
			pair.lower.queueOutput(100)
		}
		pair.lower.mesh.idleTimeout = time.Millisecond
		pair.startNodes(pair.lower, pair.higher)
		pair.runUntil(func() bool { return pair.lower.mesh.CountLinks() == 1 })
		established := pair.lower.mesh.peers[2].link
		for range 3 {
			timer := established.idleTimer
			pair.runUntil(func() bool { return established.idleTimer != timer || established.peer.link != established })
		}
		if established.peer.link != established {
			t.Errorf("hasWorker = %t: the connection was closed", hasWorker)
		}
	}
}

func TestWorkerTableChangesAdmitAndDisconnectAWorker(t *testing.T) {
	pair := newTestPair(t)
	pair.makeWorker()
	pair.lower.mesh.Start(pair.lower, 1, pair.view.WithWorkers(view.WorkerTable{}))
	pair.higher.queueOutput(100)
	pair.startNodes(pair.higher)
	pair.runFor(50 * time.Millisecond)
	pair.lower.mesh.ApplyView(pair.view)
	pair.runUntil(pair.isDelivered)
	if failureCount := pair.higher.mesh.peers[1].failureCount; failureCount != 0 {
		t.Fatalf("%d dials failed before the server had the worker table", failureCount)
	}
	pair.lower.mesh.ApplyView(pair.view.WithWorkers(pair.view.Workers.Apply(view.WorkerDelta{Version: 2, Removed: []view.MemberID{2}})))
	pair.runUntil(func() bool { return !pair.higher.mesh.IsComplete() })
	if peerCount := len(pair.lower.mesh.peers); peerCount != 0 {
		t.Errorf("the server keeps %d peers after the worker's removal", peerCount)
	}
}
