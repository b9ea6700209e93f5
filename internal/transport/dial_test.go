package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// addAbsentMembers makes the cluster too large to connect eagerly.
func (p *testPair) addAbsentMembers(address string) {
	for id := view.MemberID(3); id <= maxEagerMemberCount+1; id++ {
		p.view.Members = append(p.view.Members, view.Member{ID: id, Address: address})
	}
}

func TestLargeClusterDialsOnDemandAndChargesTheConnection(t *testing.T) {
	pair := newTestPair(t)
	pair.addAbsentMembers("")
	pair.startNodes(pair.lower, pair.higher)
	pair.runFor(100 * time.Millisecond)
	if pair.lower.resetCount != 0 || pair.lower.mesh.IsConnecting(2) {
		t.Fatal("connected without output")
	}
	pair.lower.queueOutput(10)
	pair.runUntil(pair.isDelivered)
	pair.runUntil(func() bool {
		return pair.lower.mesh.GetMemoryBytes() == linkBytes && pair.higher.mesh.GetMemoryBytes() == linkBytes
	})
	if pair.lower.mesh.IsConnecting(2) {
		t.Fatal("IsConnecting hides the silence of an established connection")
	}
}

func TestHighNodeNumberDefersOnlyEagerDials(t *testing.T) {
	pair := newTestPair(t)
	pair.view.Members[0].Node = maxEagerMemberCount + 1
	pair.startNodes(pair.lower, pair.higher)
	pair.runFor(100 * time.Millisecond)
	if pair.higher.resetCount != 0 || pair.higher.mesh.peers[1].redialTimer == nil {
		t.Fatalf("%d connections without output, or no scheduled dial", pair.higher.resetCount)
	}
	pair.higher.queueOutput(10)
	if pair.higher.mesh.SendOutput(); pair.higher.mesh.peers[1].dial == nil {
		t.Fatal("output did not start a dial")
	}
	pair.runUntil(pair.isDelivered)
}

func TestFrozenPeersDoNotBlockALiveOne(t *testing.T) {
	// The kernel completes connections to a listener that never accepts, as for a stopped process.
	frozen := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	pair := newTestPair(t)
	pair.addAbsentMembers(frozen.Addr().String())
	pair.startNodes(pair.lower, pair.higher)
	mesh := pair.lower.mesh
	const frozenCount = 5 * maxActiveCount
	for id := range view.MemberID(frozenCount) {
		mesh.startDial(mesh.getPeer(3 + id))
	}
	pair.runUntil(func() bool { return mesh.GetMemoryBytes() == frozenCount*(dialBytes+handshakeBytes) })
	pair.lower.queueOutput(10)
	pair.runUntil(pair.isDelivered)
	for id := range view.MemberID(frozenCount) {
		if mesh.peers[3+id].hasFailed {
			t.Fatalf("the live peer waited for the dial to member %d to fail", 3+id)
		}
	}
	checkError(t, frozen.Close())
	unreachable := mesh.peers[3]
	deadline := unreachable.connectingDeadline
	if delay := time.Until(deadline); delay > 9*time.Second {
		t.Fatalf("IsConnecting delays a report by %v, and the bound on resumption allows 9 s", delay)
	}
	pair.runUntil(func() bool { return unreachable.hasFailed })
	if mesh.startDial(unreachable); !mesh.IsConnecting(3) || !unreachable.connectingDeadline.Equal(deadline) {
		t.Fatalf("a redial moved connectingDeadline from %v to %v", deadline, unreachable.connectingDeadline)
	}
}

func TestIncomingConnectionReplacesAWaitingDial(t *testing.T) {
	pair := newTestPair(t)
	pair.addAbsentMembers("")
	pair.startNodes(pair.lower, pair.higher)
	mesh := pair.lower.mesh
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	mesh.firstDials.maxRunningCount, mesh.firstDials.evictionAge = 1, time.Hour
	new(blockedTasks).submitTasks(ctx, mesh.firstDials, 1)
	pair.lower.queueOutput(10)
	pair.runUntil(func() bool { return mesh.IsConnecting(2) })
	pair.higher.queueOutput(10)
	pair.runUntil(pair.isDelivered)
	cancel()
	pair.runFor(100 * time.Millisecond)
	if pair.lower.resetCount != 1 || pair.higher.resetCount != 1 || mesh.peers[2].hasFailed || pair.higher.mesh.peers[1].hasFailed {
		t.Fatalf("%d and %d connections, or a failed dial", pair.lower.resetCount, pair.higher.resetCount)
	}
}

func TestRedialDelay(t *testing.T) {
	for _, test := range []struct {
		failureCount, waitingCount int
		limit                      time.Duration
	}{{0, 0, 10 * time.Millisecond}, {0, 1000, 10 * time.Millisecond}, {99, 95, 400 * time.Millisecond}, {99, 1000, 4 * time.Second}} {
		delays := make(map[time.Duration]bool)
		for range 100 {
			delay := computeRedialDelay(test.failureCount, test.waitingCount)
			if delays[delay] = true; delay < test.limit/2 || delay >= test.limit {
				t.Fatalf("%+v: delay %v", test, delay)
			}
		}
		if len(delays) < 50 {
			t.Errorf("%+v: %d different delays of 100", test, len(delays))
		}
	}
}

func TestWorkerOfLargeClusterLimitsConcurrentFirstDials(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err)
	defer frozen.Close()
	pair := newTestPair(t)
	pair.makeWorker()
	pair.addAbsentMembers(frozen.Addr().String())
	pair.startNodes(pair.lower, pair.higher)
	mesh := pair.higher.mesh
	mesh.pacedDials.stallAge = time.Hour
	const dialCount = 5 * maxActiveCount
	for id := range view.MemberID(dialCount) {
		mesh.startDial(mesh.getPeer(3 + id))
		mesh.peers[3+id].connectingDeadline = time.Now()
		if !mesh.IsConnecting(3 + id) {
			t.Fatalf("member %d counts as unreachable before its first dial has failed", 3+id)
		}
	}
	if count := mesh.pacedDials.countWaitingTasks(); count != dialCount-maxActiveCount {
		t.Fatalf("%d dials wait, expected %d", count, dialCount-maxActiveCount)
	}
	checkError(t, frozen.Close())
	pair.higher.queueOutput(10)
	pair.runUntil(func() bool { return pair.isDelivered() && mesh.peers[3].hasFailed })
	if mesh.IsConnecting(3) {
		t.Fatal("IsConnecting hides the failure of a dial after connectingDeadline")
	}
}

func TestChargeIncludesConnectionsThatMayOpen(t *testing.T) {
	pair := newTestPair(t)
	pair.addAbsentMembers("")
	pair.startNodes(pair.lower, pair.higher)
	previousBytes := pair.lower.mesh.GetChargedBytes()
	pair.lower.queueOutput(10)
	pair.runUntil(pair.isDelivered)
	if bytes := pair.lower.mesh.GetChargedBytes(); previousBytes != linkBytes+connBytes || bytes != previousBytes {
		t.Errorf("the charge has gone from %d to %d bytes, expected the %d of one member's connections", previousBytes, bytes, linkBytes+connBytes)
	}
}

// An overloaded server closes the sockets for which it has no time.
func TestLargeClusterBacksOffAfterFailedHandshakes(t *testing.T) {
	const memberCount, dialCount = 400, 3
	overloaded, acceptTimes := mustSucceed(net.Listen("tcp", "127.0.0.1:0")), make(chan time.Time, dialCount)
	defer overloaded.Close()
	go func() {
		for range dialCount {
			if socket, err := overloaded.Accept(); err == nil {
				acceptTimes <- time.Now()
				_ = socket.Close()
			}
		}
	}()
	pair := newTestPair(t)
	pair.view.Members[1].Address = overloaded.Addr().String()
	for id := view.MemberID(3); id <= memberCount; id++ {
		pair.view.Members = append(pair.view.Members, view.Member{ID: id})
	}
	pair.startNodes(pair.lower)
	pair.lower.queueOutput(10)
	pair.runUntil(func() bool { return len(acceptTimes) == dialCount })
	previous := <-acceptTimes
	for _, minDelay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
		next := <-acceptTimes
		if delay := next.Sub(previous); delay < minDelay {
			t.Errorf("a dial followed a failed handshake after %v, expected at least %v", delay, minDelay)
		}
		previous = next
	}
}
