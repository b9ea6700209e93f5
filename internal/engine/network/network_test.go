package network

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

var testMembers = []view.Member{{ID: 1, CapBytes: 4 << 20}, {ID: 2, CapBytes: 4 << 20}, {ID: 3, CapBytes: 4 << 20}}

// testNode records the hashes of the Forget messages that it receives.
type testNode struct {
	*Network
	t      *testing.T
	hashes []uint32
}

func (*testNode) CanReceive(uint64, uint32) bool { return true }
func (*testNode) LacksMemory() bool              { return false }
func (*testNode) GetLoad() peer.Load             { return peer.Load{} }

func newTestNode(t *testing.T, id view.MemberID) *testNode {
	t.Helper()
	return newTestNodeInView(t, id, &view.View{Epoch: 1, Members: testMembers})
}

func newTestNodeInView(t *testing.T, id view.MemberID, first *view.View) *testNode {
	t.Helper()
	cells, err := arena.New(1000, 1000)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cells.Close)
	cells.SetWorkBudget(1 << 20)
	n, router := &testNode{t: t}, new(peer.Router)
	n.Network = New(id, new(time.Duration), cells, n)
	n.SetView(first)
	peer.Handle(router, n.HandleFlush)
	peer.Handle(router, n.HandleLoanRequest)
	peer.Handle(router, n.HandleLoan)
	peer.Handle(router, func(view.MemberID, peer.Load) {})
	peer.Handle(router, func(_ view.MemberID, message peer.Forget) { n.hashes = append(n.hashes, message.Hash) })
	n.Dispatch = router.RouteAll
	return n
}

func newMessage(hash int) peer.Forget {
	return peer.Forget{Reference: peer.Reference{Hash: uint32(hash)}}
}

// writeOutput passes the output to receiver if it is ready, and reports whether it was.
func (n *testNode) writeOutput(receiver *testNode) bool {
	if !slices.Contains(n.TakeReadyPeers(), receiver.self) {
		return false
	}
	var buffer [4096]byte
	for {
		length := n.ReadOutput(receiver.self, buffer[:])
		if length == 0 {
			return true
		}
		if err := receiver.Receive(n.self, buffer[:length]); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *testNode) exhaustCredit(id view.MemberID, class Class) (sentCount int) {
	for ; n.HasCredit(id, class); sentCount++ {
		if sentCount > maxCreditBytes {
			n.t.Fatalf("class %d has credit after %d messages", class, sentCount)
		}
		SendAs(n.Network, id, class, Immediate, newMessage(sentCount))
	}
	return sentCount
}

func TestCreditIsSeparateForEachClassAndLinkAndReturnsWithoutATimer(t *testing.T) {
	for class := range classCount {
		sender, receiver := newTestNode(t, 1), newTestNode(t, 2)
		firstCount := sender.exhaustCredit(2, class)
		for other := range classCount {
			if sender.HasCredit(2, other) == (other == class) || !sender.HasCredit(3, other) {
				t.Errorf("the use of class %d on one link has ended a credit of class %d", class, other)
			}
		}
		if sender.writeOutput(receiver); len(receiver.hashes) != firstCount || !slices.IsSorted(receiver.hashes) {
			t.Errorf("class %d delivered %d messages, expected %d in order", class, len(receiver.hashes), firstCount)
		}
		for receiver.writeOutput(sender) && sender.writeOutput(receiver) {
			continue
		}
		if count := sender.exhaustCredit(2, class); count < firstCount/2 || count > firstCount {
			t.Errorf("class %d has credit for %d messages after the acknowledgement of %d", class, count, firstCount)
		}
	}
}

func TestRequestsShareAWriteWhileEarlierWritesAreUnanswered(t *testing.T) {
	sender, receiver := newTestNode(t, 1), newTestNode(t, 2)
	const requestCount = maxWritesInFlight + 3
	for index := range requestCount {
		SendAs(sender.Network, 2, Request, Awaited, newMessage(index))
		if isWritten := sender.writeOutput(receiver); isWritten != (index < maxWritesInFlight) {
			t.Fatalf("isWritten is %t for request %d", isWritten, index)
		}
	}
	if SendAs(sender.Network, 2, Bulk, Paced, newMessage(requestCount)); sender.writeOutput(receiver) {
		t.Fatal("a paced message was written to a busy link")
	}
	receiver.Acknowledge(1)
	receiver.writeOutput(sender)
	if sender.writeOutput(receiver); len(receiver.hashes) != requestCount+1 || !slices.IsSorted(receiver.hashes) {
		t.Errorf("the receiver has the messages %v, expected 0 to %d", receiver.hashes, requestCount)
	}
}

func TestWaitQueueAlternatesBetweenTheListsThatHaveCredit(t *testing.T) {
	sender := newTestNode(t, 1)
	queue := NewWaitQueue[string](sender.Network)
	expectResumed := func(workBudget int, expected string) {
		t.Helper()
		canResume, actual := queue.CanResume(), ""
		sender.cells.SetWorkBudget(workBudget)
		queue.Resume(func(item string) { actual += item })
		if actual != expected || canResume != (expected != "") {
			t.Fatalf("CanResume was %t and Resume passed %q, expected %q", canResume, actual, expected)
		}
	}
	sender.exhaustCredit(3, Bulk)
	for index := range 3 {
		queue.Add(3, Bulk, "xyz"[index:index+1])
		queue.Add(3, Notice, "abc"[index:index+1])
		queue.Schedule("123"[index : index+1])
	}
	expectResumed(0, "a")
	expectResumed(100, "1b2c3")
	expectResumed(100, "")
	sender.SetView(&view.View{Epoch: 2, Members: testMembers[:2]})
	expectResumed(100, "xyz")
}
