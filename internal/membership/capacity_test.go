package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// reportUsage has each host report percent of its cap of 1 GiB, all of it for groups that it masters.
func (s *simulator) reportUsage(percent int64) {
	for _, host := range s.hosts {
		host.process.report = view.LoadReport{UsedBytes: percent << 30 / 100, MasteredBytes: percent << 30 / 100}
	}
	s.runFor(2 * time.Second)
}

func (s *simulator) requireDrainingCount(expectedCount int) {
	s.t.Helper()
	s.runFor(3 * time.Second)
	draining := slices.DeleteFunc(slices.Clone(s.checks.latest.Members), func(r replicated.Record) bool { return !r.Draining })
	if len(draining) != expectedCount {
		s.failf("%d members are draining, expected %d", len(draining), expectedCount)
	}
}

func TestDrainWaitsUntilTheOtherServersHaveTheMemory(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 16, voterCount: 3}, func(s *simulator) {
		s.reportUsage(48)
		for _, host := range s.hosts[8:] {
			s.step(host.process, (*Machine).Drain)
		}
		s.requireDrainingCount(4) // Twelve servers admit 73% of their caps, and would use 64%.
		status := s.findCoordinator().process.machine.GetStatus()
		waiting := slices.DeleteFunc(status.Nodes, func(node wire.NodeStatus) bool { return !strings.Contains(node.Error, "drain waits") })
		if len(waiting) != 4 {
			s.failf("the status has %d waiting drains, expected 4", len(waiting))
		}
		s.step(s.hosts[waiting[0].Node-1].process, (*Machine).ForceDrain)
		s.step(s.hosts[waiting[1].Node-1].process, (*Machine).Stop)
		s.requireDrainingCount(5) // Ten servers would use 77%, so one of the first four returns to service.
		for _, node := range waiting[:2] {
			if !s.checks.latest.FindNode(node.Node).Draining {
				s.failf("the forced drain of node %d waits", node.Node)
			}
		}
		s.reportUsage(25)
		s.runFor(6 * time.Second)
		s.requireDrainingCount(8)
	})
}

func TestDrainOfAFullClusterDoesNotWait(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.reportUsage(65)
		for _, host := range s.hosts {
			s.step(host.process, (*Machine).Drain)
		}
		s.requireDrainingCount(5)
	})
}

func TestOversizedMessagesAreRejected(t *testing.T) {
	newJoin := func(parameter string, stoppedCount int) *joinRequest {
		return &joinRequest{
			CapBytes: 1 << 30, FailureTimeout: time.Second, Stopped: slices.Repeat([]uint64{1 << 63}, stoppedCount),
			Fence: fence.Config{Method: fence.MethodAgent, Devices: []fence.Device{{Agent: "a", Parameters: map[string]string{"p": parameter}}}},
		}
	}
	for name, test := range map[string]struct {
		message       Message
		expectedError string
	}{
		"largest join":      {Message{Join: newJoin(strings.Repeat("a", 8000), 2*1023)}, ""},
		"escaped parameter": {Message{Join: newJoin(strings.Repeat("<", 2000), 0)}, "the limit is 8192"},
		"long list":         {Message{Join: newJoin("", 4000)}, "the limit for its kind"},
		"largest renewal":   {Message{Renewal: &renewal{FencedIncarnations: slices.Repeat([]uint64{1 << 63}, MaxMemberCount)}}, ""},
		"long renewal":      {Message{Renewal: &renewal{FencingNodes: make([]uint32, 1<<20)}}, "the limit for its kind"},
	} {
		test.message.From, test.message.Incarnation = replicated.Peer{Node: 1, Address: "host-1"}, 1
		_, err := DecodeMessage(test.message.AppendTo(nil))
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestOversizedReasonIsNotSent(t *testing.T) {
	s := startSimulator(t, simOptions{nodeCount: 4, voterCount: 3})
	response := s.submitRequest(s.getLastHost().process, Request{Kind: RequestFence, Node: 1, Cause: strings.Repeat("<", 1<<20)})
	if !strings.Contains(response.Error, "more than 300 bytes") {
		t.Errorf("error = %q, expected one that names the limit", response.Error)
	}
}
