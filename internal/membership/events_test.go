package membership

import (
	"slices"
	"testing"
	"time"
)

// Node 5 is cut off while node 6 joins, node 4 leaves and node 6 leaves.
func TestNodeThatSkipsViewsReportsEachChangeInOrder(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		observer, lagging := s.findCoordinator().process, s.hosts[4].process
		added := &simHost{node: 6, address: "host-6", clockRate: 1}
		s.hosts, observer.events, lagging.events = append(s.hosts, added), nil, nil
		s.isolateHosts(lagging.host)
		joiner := s.startProcess(added)
		s.waitUntil(2*time.Second, "the join", func() bool { return joiner.view != nil })
		for _, p := range []*simProcess{s.hosts[3].process, joiner} {
			s.step(p, (*Machine).Leave)
			s.waitUntil(time.Second, "the departure", func() bool { return p.hasLeft })
		}
		clear(s.cuts)
		s.waitUntil(3*time.Second, "the latest view on node 5", func() bool { return lagging.view.Epoch == observer.view.Epoch })
		if len(observer.events) != 3 || !slices.Equal(lagging.events, observer.events) {
			s.failf("node 5 reported %+v, expected the coordinator's three events %+v", lagging.events, observer.events)
		}
	})
}
