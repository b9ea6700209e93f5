package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// replaceMachine deletes host, and returns a new machine with its name and address, which the cluster numbers.
func (s *simulator) replaceMachine(host *simHost) *simHost {
	s.powerOff(host)
	s.hosts[host.getPosition()-1] = &simHost{
		originalNode: host.getPosition(), address: host.address, role: view.RoleWorker, site: host.site, clockRate: 1, isNodeAutomatic: true,
		productUUID: "replacement", bootCount: 1_000_000 + int(s.eventCount), diskHistory: []*store.State{nil},
	}
	return s.hosts[host.getPosition()-1]
}

func TestReplacementWaitsForTheFenceOfItsName(t *testing.T) {
	for _, delay := range []time.Duration{0, 12 * time.Second} {
		runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
			deleted := s.getLastHost()
			s.failingAgents[deleted.node] = true
			replacement := s.replaceMachine(deleted)
			replacement.node, replacement.role, replacement.isNodeAutomatic = 6, view.RoleServer, false
			s.runFor(delay)
			p := s.startProcess(replacement)
			if s.runFor(30 * time.Second); s.isMember(p) {
				s.failf("the replacement has joined while the fence of node 5 is pending")
			}
			s.requireWaitReason(replacement, "node 5 has the same address")
			clear(s.failingAgents)
			s.measureRelease(deleted)
			s.requireBetween("the join after the fence", s.measureJoin(replacement), 0, 2*time.Second)
		})
	}
}

func TestReuseOfIdentifiers(t *testing.T) {
	for name, test := range map[string]struct {
		deletedID, name, address, machineID string
		postFenceCommand                    []string
		expected                            string
	}{
		"name":                {name: "NAME-5", address: "host-9", expected: fence.SharedName},
		"nothing":             {name: "name-9", address: "host-9"},
		"machine ID":          {deletedID: "a", name: "name-9", address: "host-9", machineID: "a", expected: "machine ID"},
		"other machine ID":    {deletedID: "a", name: "name-5", address: "host-5", machineID: "b"},
		"no machine ID":       {deletedID: "a", name: "name-5", address: "host-5", expected: "address"},
		"command by the host": {deletedID: "a", name: "name-9", address: "host-5", machineID: "b", postFenceCommand: []string{"x", "{host}"}, expected: "address"},
	} {
		s := newSimulator(t, simOptions{nodeCount: 5, voterCount: 3})
		s.getLastHost().machineID, s.failingAgents[5] = test.deletedID, true
		s.startStoppedHosts()
		s.waitUntilHealthy(5 * time.Second)
		s.powerOff(s.getLastHost())
		s.runFor(10 * time.Second)
		c := s.findCoordinator().process.machine.coordinator
		c.config.Fence.PostFenceCommand = test.postFenceCommand
		join := &pendingJoin{Message: &Message{From: replicated.Peer{Node: 9, Address: test.address}, Join: &joinRequest{Name: test.name}}}
		join.Join.Fence.MachineID = test.machineID
		expected := ""
		if test.expected != "" {
			expected = describeReuse(test.expected, 5)
		}
		if actual := c.findReuseWaitCondition(c.getState(), join); actual != expected {
			t.Errorf("%s: wait condition = %q, expected %q", name, actual, expected)
		}
	}
}

func TestLiveNamesakeIsAdmittedUnlessAFenceUsesTheName(t *testing.T) {
	for _, usesName := range []bool{false, true} {
		s := newSimulator(t, simOptions{nodeCount: 6, workerCount: 3, voterCount: 3, hasAutomaticNodes: true})
		s.changeConfig = func(config *Config) {
			if config.IsNodeAutomatic {
				config.Name, config.Fence.UsesName = "render", usesName
			}
		}
		s.startStoppedHosts()
		s.runFor(10 * time.Second)
		if count, expected := len(s.checks.latest.Workers), map[bool]int{false: 3, true: 1}[usesName]; count != expected {
			s.failf("%d workers with one name have joined, expected %d", count, expected)
		}
	}
}

func TestFailingFenceByMachineIDDelaysNoReplacement(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 5, workerCount: 2, voterCount: 3, hasAutomaticNodes: true, allowsSuccession: true})
	deleted := s.getLastHost()
	deleted.machineID = "first"
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	s.failingAgents[deleted.node] = true
	replacement := s.replaceMachine(deleted)
	replacement.machineID = "second"
	s.requireBetween("the join", s.measureJoin(replacement), 0, time.Second)
	if replacement.node == deleted.node || s.checks.latest.FindNode(deleted.node).Stage != replicated.StageDead {
		s.failf("the replacement is node %d, expected another number than that of the dead node %d", replacement.node, deleted.node)
	}
	clear(s.failingAgents)
	s.waitUntilHealthy(10 * time.Second)
	s.requireLostNodes(deleted)
}

func TestAutomaticNumbersAreDistinctStableAndReused(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 23, workerCount: 20, voterCount: 3, hasAutomaticNodes: true, allowsSuccession: true})
	workers := s.listWorkerHosts()
	for _, host := range s.hosts[:4] {
		s.startProcess(host)
	}
	s.waitUntilHealthy(5 * time.Second)
	for _, host := range workers[1:] { // The image has the first worker's data directory.
		host.disk.state.Store(workers[0].disk.state.Load())
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(3 * time.Second)
	if last := slices.MaxFunc(workers, func(a, b *simHost) int { return int(a.node) - int(b.node) }); last.node != FirstAutomaticNode+19 {
		s.failf("the highest number is %d, expected %d", last.node, FirstAutomaticNode+19)
	}

	host, node, predecessor := workers[5], workers[5].node, workers[5].process
	s.restartDaemon(host, time.Second)
	s.waitUntilHealthy(3 * time.Second)
	s.stopDaemon(host)
	if s.measureJoin(host); !predecessor.isAdopted || host.node != node {
		s.failf("node %d has restarted as node %d; its locks were adopted: %t", node, host.node, predecessor.isAdopted)
	}

	isUsed := map[uint32]bool{}
	for range 3 * replicated.MinDepartureCount {
		s.stopDaemon(host)
		host = s.replaceMachine(host)
		if s.measureJoin(host); isUsed[host.node] {
			return
		}
		isUsed[host.node] = true
	}
	s.failf("no number was reused")
}

func TestRetiredSeedsDelayAWorkerLittle(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, workerCount: 1, voterCount: 3}, func(s *simulator) {
		host := s.getLastHost()
		s.stopDaemon(host)
		s.retiredSeedCount = 12
		s.requireBetween("the join", s.measureJoin(s.replaceMachine(host)), 0, 2200*time.Millisecond)
	})
}

func TestSuccessorDoesNotTakeTheNameOfAnotherMember(t *testing.T) {
	for _, name := range []string{"name-4", "unused"} {
		runSeeds(t, simOptions{nodeCount: 5, workerCount: 2, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
			s.failingAgents[4] = true
			s.powerOff(s.hosts[3])
			s.runFor(10 * time.Second)
			s.changeConfig = func(config *Config) { config.Name = name }
			predecessor := s.restartWithClients(s.getLastHost())
			successor := predecessor.host.process
			if s.runFor(10 * time.Second); s.isMember(successor) != (name == "unused") {
				s.failf("the successor with the name %q is a member: %t", name, s.isMember(successor))
			}
		})
	}
}
