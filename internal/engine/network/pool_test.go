package network

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// loanModel is one loan's two ends. A stream has the unprocessed messages: 'q' requests the loan, 'm' uses it, 'z' returns it,
// 'g' grants it, 'n' refuses it, 'r' is the reply to an 'm', and 'c' confirms the return.
type loanModel struct {
	phase                       loanPhase
	requests, replies           string
	isBorrowed, isLent          bool
	awaitsReturnAcknowledgement bool
}

// loanMutation removes one rule.
type loanMutation string

const (
	usesLoanBeforeGrant     loanMutation = "the sender uses a loan before its grant"
	freesBeforeConfirmation loanMutation = "the sender frees a loan before its return is confirmed"
	freesBeforeReplies      loanMutation = "the receiver frees a loan before its replies are processed"
)

func (s loanModel) listSuccessors(mutation loanMutation) (successors []loanModel) {
	addIf := func(isEnabled bool, change func(*loanModel)) {
		if next := s; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	const maxMessageCount = 3
	mayUse := s.phase == loanHeld || s.phase == loanRequested && mutation == usesLoanBeforeGrant
	addIf(s.phase == loanNone, func(s *loanModel) { s.phase, s.isBorrowed, s.requests = loanRequested, true, s.requests+"q" })
	addIf(mayUse && len(s.requests+s.replies) < maxMessageCount, func(s *loanModel) { s.requests += "m" })
	addIf(s.phase == loanHeld, func(s *loanModel) {
		s.phase, s.requests, s.isBorrowed = loanReturned, s.requests+"z", mutation != freesBeforeConfirmation
	})
	for _, answer := range []string{"g", "n"} {
		addIf(strings.HasPrefix(s.requests, "q"), func(s *loanModel) {
			s.requests, s.replies, s.isLent, s.awaitsReturnAcknowledgement = s.requests[1:], s.replies+answer, answer == "g", false
		})
	}
	addIf(strings.HasPrefix(s.requests, "m"), func(s *loanModel) { s.requests, s.replies = s.requests[1:], s.replies+"r" })
	addIf(strings.HasPrefix(s.requests, "z"), func(s *loanModel) {
		s.requests, s.replies, s.isLent, s.awaitsReturnAcknowledgement = s.requests[1:], s.replies+"c", mutation != freesBeforeReplies, true
	})
	addIf(s.awaitsReturnAcknowledgement && !strings.Contains(s.replies, "c"), func(s *loanModel) { s.isLent, s.awaitsReturnAcknowledgement = false, false })
	addIf(s.replies != "", func(s *loanModel) {
		switch s.replies[0] {
		case 'g':
			s.phase = loanHeld
		case 'n', 'c':
			s.phase, s.isBorrowed = loanNone, false
		}
		s.replies = s.replies[1:]
	})
	return successors
}

// findUncoveredState returns a reachable state in which a pool does not cover a message of the loan, or nil.
func findUncoveredState(mutation loanMutation) *loanModel {
	isVisited := map[loanModel]bool{}
	for queue := []loanModel{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if strings.ContainsAny(s.requests+s.replies, "mr") && (!s.isBorrowed || !s.isLent) {
			return &s
		}
		if !isVisited[s] {
			isVisited[s], queue = true, append(queue, s.listSuccessors(mutation)...)
		}
	}
	return nil
}

func TestModelOfALoanCoversEachMessageAndNeedsEachRule(t *testing.T) {
	if state := findUncoveredState(""); state != nil {
		t.Errorf("a message is not covered in the state %+v", *state)
	}
	for _, mutation := range []loanMutation{usesLoanBeforeGrant, freesBeforeConfirmation, freesBeforeReplies} {
		if findUncoveredState(mutation) == nil {
			t.Errorf("the model has no counterexample if %s", mutation)
		}
	}
}

// exchangeOutput passes each node's ready output to the receivers for which isConnected holds. The others keep it for later.
func exchangeOutput(nodes []*testNode, isConnected func() bool) {
	var buffer [4096]byte
	for _, sender := range nodes {
		for _, id := range slices.Clone(sender.TakeReadyPeers()) {
			if !isConnected() {
				sender.findMember(id).markReady()
				continue
			}
			for length := sender.ReadOutput(id, buffer[:]); length > 0; length = sender.ReadOutput(id, buffer[:]) {
				if err := nodes[id-1].Receive(sender.self, buffer[:length]); err != nil {
					sender.t.Fatal(err)
				}
			}
		}
	}
}

func TestLoansStayWithinBothPoolsAndAreReturned(t *testing.T) {
	const nodeCount, memberCount, capBytes, stepCount = 12, 300, 32 << 20, 1500
	large := &view.View{Epoch: 2}
	for id := view.MemberID(1); id <= memberCount; id++ {
		large.Members = append(large.Members, view.Member{ID: id, CapBytes: capBytes})
	}
	var nodes []*testNode
	for id := view.MemberID(1); id <= nodeCount; id++ {
		nodes = append(nodes, newTestNodeInView(t, id, large))
	}
	runStep := func(isConnected func() bool) {
		for _, n := range nodes {
			*n.now += 100 * time.Millisecond
			n.CheckLinks(6 * time.Second)
		}
		exchangeOutput(nodes, isConnected)
	}
	random, loanCount, refusalCount := rand.New(rand.NewPCG(1, 1)), 0, 0
	for step := range stepCount {
		if sender := nodes[1+random.IntN(nodeCount-1)]; step%100 < 70 { // The first node's pool runs out.
			sender.exhaustCredit(1, Class(random.IntN(int(Reply))))
		}
		runStep(func() bool { return random.IntN(3) > 0 })
		for _, sender := range nodes[1:] {
			link, reverse := sender.findMember(1), nodes[0].findMember(sender.self)
			if link.limits[Request] > link.shareLimit+int32(min(link.borrowedBytes, reverse.lentBytes)/creditsPerLink) {
				t.Fatalf("step %d: node %d has a credit of %d with the loans %+v and %+v", step, sender.self, link.limits[Request], link.loans, reverse.loans)
			}
			if link.limits[Request] > link.shareLimit {
				loanCount++
			} else if link.phase == loanNone && link.retryAt > *sender.now {
				refusalCount++
			}
		}
		if reservedBytes, poolBytes := nodes[0].reservedPoolBytes, nodes[0].linkMemory.PoolBytes; reservedBytes > poolBytes {
			t.Fatalf("step %d: %d bytes of a pool of %d are reserved", step, reservedBytes, poolBytes)
		}
	}
	if loanCount == 0 || refusalCount == 0 {
		t.Errorf("the links had a loan %d times and a refusal %d times, expected both", loanCount, refusalCount)
	}
	for range 50 {
		runStep(func() bool { return true })
	}
	nodes[1].exhaustCredit(1, Request)
	runStep(func() bool { return true })
	if nodes[0].reservedPoolBytes == 0 {
		t.Error("an idle pool has refused a loan")
	}
	nodes[0].SetView(&view.View{Epoch: 3, Members: slices.Delete(slices.Clone(large.Members), 1, 2)})
	for _, n := range slices.Delete(nodes, 1, 2) {
		if n.reservedPoolBytes != 0 {
			t.Errorf("node %d has %d bytes reserved without a loan", n.self, n.reservedPoolBytes)
		}
	}
}
