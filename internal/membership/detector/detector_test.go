package detector

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// testCluster runs one Detector and a Prober for each node, in steps of one round. Member IDs equal node numbers.
type testCluster struct {
	now         time.Duration
	nodeCount   uint32
	voters      []Voter
	coordinator uint32
	detector    *Detector
	probers     map[uint32]*Prober
	snapshots   map[uint32]Snapshot

	// isCut stops a round trip in either order of its arguments. isRefusing makes that a refusal.
	isCut      func(first, second uint32) bool
	isRefusing bool
	// beforeRound runs at the start of each round. The round has no quorum check if it returns false.
	beforeRound  func() bool
	unreachable  map[uint32][]view.MemberID
	isRecovering bool
	// stalledNode says in its renewals that its event loop is behind.
	stalledNode uint32
	// firewallNode knows that it cuts its links itself.
	firewallNode uint32

	deathTimes    map[uint32]time.Duration
	handoverCount int
	requestCount  int
}

func newTestCluster(nodeCount, voterCount uint32) *testCluster {
	c := &testCluster{
		nodeCount: nodeCount, probers: map[uint32]*Prober{}, snapshots: map[uint32]Snapshot{}, deathTimes: map[uint32]time.Duration{},
		isCut: func(_, _ uint32) bool { return false }, beforeRound: func() bool { return true },
	}
	for node := uint32(1); node <= nodeCount; node++ {
		c.probers[node] = NewProber(testTimeout)
		if node <= voterCount {
			c.voters = append(c.voters, Voter{Node: node, CanLead: true})
		}
	}
	c.electCoordinator(1)
	return c
}

func (c *testCluster) listLiveNodes() (nodes []uint32) {
	for node := uint32(1); node <= c.nodeCount; node++ {
		if c.deathTimes[node] == 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *testCluster) electCoordinator(coordinator uint32) {
	c.coordinator, c.detector = coordinator, New(coordinator, testTimeout, c.now)
	for _, node := range c.listLiveNodes() {
		c.detector.AddMember(c.now, Member{Target: newTarget(node), Node: node, FailureTimeout: testTimeout})
	}
	c.detector.Restore(c.now, c.snapshots[coordinator], 0)
}

func (c *testCluster) isConnected(first, second uint32) bool {
	return first == second || !c.isCut(first, second) && !c.isCut(second, first)
}

func (c *testCluster) runNode(node uint32) {
	targets, _ := c.probers[node].TakeDueTargets(c.now)
	for _, target := range targets {
		c.probers[node].SetBlockedLocally(target.ID, node == c.firewallNode && !c.isConnected(node, uint32(target.ID)))
		if c.isConnected(node, uint32(target.ID)) && uint32(target.ID) != c.stalledNode {
			c.probers[node].RecordAnswer(c.now, target.ID)
		} else if c.isRefusing {
			c.probers[node].RecordRefusal(target.Address, c.now)
		}
	}
	if c.isConnected(node, c.coordinator) {
		renewal := Renewal{HasLease: true, IsStalled: node == c.stalledNode, Unreachable: c.unreachable[node]}
		c.detector.RecordRenewal(c.now, view.MemberID(node), renewal)
	} else if c.isRefusing {
		c.detector.RecordRefusal(c.now, view.MemberID(node))
	}
}

func (c *testCluster) runCoordinator() {
	c.detector.RecordQuorum(c.now)
	decision := c.detector.Evaluate(c.now, c.voters, c.isRecovering)
	for _, death := range decision.Deaths {
		c.deathTimes[uint32(death.ID)] = c.now
	}
	for _, request := range decision.Requests {
		c.requestCount++
		if c.isConnected(c.coordinator, request.Node) {
			c.snapshots[request.Node] = request.Snapshot
			c.probers[request.Node].SetTargets(c.now, request.Targets)
			c.detector.RecordResults(c.now, request.Node, c.probers[request.Node].ListResults())
		}
	}
	if decision.Successor != 0 {
		c.handoverCount++
		c.electCoordinator(decision.Successor)
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for ; c.now < duration; c.now += testRound {
		if c.beforeRound() {
			c.runCoordinator()
		}
		for _, node := range c.listLiveNodes() {
			c.runNode(node)
		}
	}
}

func (c *testCluster) isolateNodes(nodes ...uint32) {
	c.isCut = func(first, _ uint32) bool { return slices.Contains(nodes, first) }
}

func (c *testCluster) cutLinks(node uint32, peers ...uint32) {
	c.isCut = func(first, second uint32) bool { return first == node && slices.Contains(peers, second) }
}

func TestHealthyClusterSendsNoProbe(t *testing.T) {
	c := newTestCluster(9, 5)
	c.runFor(time.Minute)
	if c.requestCount > 0 || len(c.deathTimes) > 0 {
		t.Errorf("%d requests and the deaths %v, expected none", c.requestCount, c.deathTimes)
	}
}

// Each case has nine nodes and lasts a minute. Node 1 is the first coordinator.
var ruleTests = []struct {
	name       string
	voterCount uint32
	inject     func(*testCluster)
	// Each of deadNodes dies after minSeconds to maxSeconds.
	deadNodes              []uint32
	minSeconds, maxSeconds float64
	handoverCount          int
}{
	{"silent member", 5, func(c *testCluster) { c.isolateNodes(9) }, []uint32{9}, 6, 6, 0},
	{"member refuses every voter", 5, func(c *testCluster) {
		c.isolateNodes(9)
		c.isRefusing = true
	}, []uint32{9}, 0, 1.5, 0},
	{"a recovery does not shorten the time for a restart", 5, func(c *testCluster) {
		c.isolateNodes(9)
		c.isRefusing, c.isRecovering = true, true
		c.detector.SetReplaceable(9, true)
	}, []uint32{9}, 6.75, 7, 0},
	{"many members refuse", 5, func(c *testCluster) {
		c.isolateNodes(7, 8, 9)
		c.isRefusing = true
	}, []uint32{7, 8, 9}, 6, 6, 0},
	{"member briefly refuses the coordinator", 5, func(c *testCluster) {
		c.isCut = func(first, second uint32) bool { return first == 1 && second == 9 && c.now < 2*time.Second }
		c.isRefusing = true
	}, nil, 0, 0, 0},
	{"no time counts without a quorum", 5, func(c *testCluster) {
		c.isolateNodes(9)
		c.beforeRound = func() bool { return c.now >= 30*time.Second }
	}, []uint32{9}, 35, 35, 0},
	{"an election each second restarts nothing", 5, func(c *testCluster) {
		c.isolateNodes(9)
		c.beforeRound = func() bool {
			if c.now%time.Second == 0 {
				c.electCoordinator(c.coordinator%5 + 1)
			}
			return true
		}
	}, []uint32{9}, 6, 12, 0},
	{"stalling coordinator hands over", 5, func(c *testCluster) {
		c.isolateNodes(9)
		c.beforeRound = func() bool { return c.coordinator != 1 || c.now%(3*testRound) == 0 }
	}, []uint32{9}, 6, 8, 1},
	{"coordinator reaches only voters", 5, func(c *testCluster) { c.cutLinks(1, 6, 7, 8, 9) }, []uint32{1}, 6, 10, 1},
	{"member misses two coordinators", 3, func(c *testCluster) {
		c.isCut = func(first, second uint32) bool { return first == 9 && second == c.coordinator }
	}, []uint32{9}, 10, 12, 1},
	{"one voter overrules a mass death", 5, func(c *testCluster) {
		c.isCut = func(first, second uint32) bool { return first > 6 && second < 5 && c.now < 7*time.Second }
	}, nil, 0, 0, 1},
	{"isolated only voter waits", 1, func(c *testCluster) { c.isolateNodes(1) }, nil, 0, 0, 0},
	{"members confirm for an only voter", 1, func(c *testCluster) { c.isolateNodes(2, 3, 4) }, []uint32{2, 3, 4}, 6, 6, 0},
	{"repeated stalls are tolerated", 5, func(c *testCluster) {
		c.isCut = func(first, _ uint32) bool { return first == 9 && c.now%(5*time.Second) != 0 }
	}, nil, 0, 0, 0},
	{"repeated stalls delay a recovery", 5, func(c *testCluster) {
		c.isCut = func(first, _ uint32) bool { return first == 9 && c.now%(5*time.Second) != 0 }
		c.isRecovering = true
	}, []uint32{9}, 6, 10, 0},
	{"single broken link spares the voter", 5, func(c *testCluster) {
		c.cutLinks(2, 9)
		c.unreachable = map[uint32][]view.MemberID{9: {2}}
	}, []uint32{9}, 4.5, 6, 0},
	{"local firewall shows the faulty end", 5, func(c *testCluster) {
		c.cutLinks(2, 9)
		c.unreachable, c.firewallNode = map[uint32][]view.MemberID{9: {2}}, 2
	}, []uint32{2}, 4.5, 6, 0},
	{"unused link shows the faulty end", 5, func(c *testCluster) {
		c.cutLinks(2, 8, 9)
		c.unreachable = map[uint32][]view.MemberID{9: {2}}
	}, []uint32{2}, 3, 4.5, 0},
	{"stalled peer still shows the faulty end", 5, func(c *testCluster) {
		c.cutLinks(2, 8, 9)
		c.unreachable = map[uint32][]view.MemberID{2: {8, 9}}
		c.beforeRound = func() bool {
			if c.now >= 7*testRound {
				c.stalledNode = 9
			}
			return true
		}
	}, []uint32{2}, 3, 6, 0},
	{"lossy end is removed although the link works", 5, func(c *testCluster) {
		c.isCut = func(first, second uint32) bool { return first == 2 && (uint32(c.now/testRound)+second)%3 == 0 }
		c.unreachable = map[uint32][]view.MemberID{9: {2}}
	}, []uint32{2}, 2, 6, 0},
	{"link carries probes but no lock traffic", 5, func(c *testCluster) {
		c.unreachable = map[uint32][]view.MemberID{9: {2}, 8: {2}}
	}, []uint32{2}, 7.5, 8.5, 0},
}

func TestRules(t *testing.T) {
	for _, test := range ruleTests {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(9, test.voterCount)
			test.inject(c)
			c.runFor(time.Minute)
			deadNodes := slices.Sorted(maps.Keys(c.deathTimes))
			if !slices.Equal(deadNodes, test.deadNodes) || c.handoverCount != test.handoverCount {
				t.Fatalf("deaths %v and %d handovers, expected nodes %v and %d", c.deathTimes, c.handoverCount, test.deadNodes, test.handoverCount)
			}
			for node, deathTime := range c.deathTimes {
				if deathTime.Seconds() < test.minSeconds || deathTime.Seconds() > test.maxSeconds {
					t.Errorf("node %d died after %v, expected %v to %v s", node, deathTime, test.minSeconds, test.maxSeconds)
				}
			}
		})
	}
}

// A rack returns during an election, and its connections to the new coordinator take 2.5 s.
func TestNewCoordinatorHasTimeToServeManyLateMembers(t *testing.T) {
	c := newTestCluster(12, 3)
	c.isCut = func(first, second uint32) bool {
		return first > 7 && (c.now < 5*time.Second || second == 2 && c.now < 7500*time.Millisecond)
	}
	c.runFor(5 * time.Second)
	c.electCoordinator(2)
	if c.runFor(time.Minute); len(c.deathTimes) != 0 || c.handoverCount != 0 {
		t.Errorf("deaths %v and %d handovers, expected none", c.deathTimes, c.handoverCount)
	}
}

func TestFourLinksWithoutLockTrafficAreJudgedInTime(t *testing.T) {
	// Of the promised 30 s, the reports take 7 s and a fence by lease takes 6 s.
	const verdictLimit = 17 * time.Second
	c := newTestCluster(12, 3)
	c.unreachable = map[uint32][]view.MemberID{5: {6}, 7: {8}, 9: {10}, 11: {12}}
	if c.runFor(verdictLimit); len(c.deathTimes) != 4 {
		t.Errorf("deaths %v after %v, expected four deaths", c.deathTimes, verdictLimit)
	}
}

func TestOneSignOfCongestionKeepsTheLongTimeoutOfFourLinks(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"lost probes":    func(c *testCluster) { c.isCut = func(first, second uint32) bool { return min(first, second) > 4 } },
		"stalled member": func(c *testCluster) { c.stalledNode = 4 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(12, 3)
			c.unreachable = map[uint32][]view.MemberID{5: {6}, 7: {8}, 9: {10}, 11: {12}}
			c.runFor(5 * time.Second)
			inject(c)
			c.runFor(5*time.Second + testRound)
			c.isolateNodes()
			c.stalledNode = 0
			if c.runFor(19500 * time.Millisecond); len(c.deathTimes) != 0 {
				t.Errorf("deaths %v, expected none before 19.5 s", c.deathTimes)
			}
			if c.runFor(21 * time.Second); len(c.deathTimes) != 4 {
				t.Errorf("deaths %v after 21 s, expected four deaths", c.deathTimes)
			}
		})
	}
}
