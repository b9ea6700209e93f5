package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func TestClusterKeepsItsIDAfterAKeyChange(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.submitRequest(s.hosts[0].process, Request{Kind: RequestPausePolicy})
		s.powerOffAll()
		s.keyClusterID = "new key"
		s.writeDisk(s.hosts[0], nil)
		s.writeDisk(s.hosts[4], nil)
		s.startStoppedHosts()
		s.waitUntilHealthy(15 * time.Second)
		s.runFor(time.Second)
		for _, stored := range s.copyDisks() {
			if stored.ClusterID != testClusterID || !s.checks.latest.PolicyPaused {
				s.failf("node %d has cluster ID %q, or the committed pause was lost", stored.Node, stored.ClusterID)
			}
		}

		s.powerOffAll()
		s.writeDisk(s.hosts[0], nil)
		s.recoverCluster(s.hosts[0])
		s.startStoppedHosts()
		s.waitUntilHealthy(15 * time.Second)
	})
}

// The other cluster's generation is higher, which within one cluster would discard all state.
func TestDataDirectoryOfAnotherClusterIsKeptOut(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		foreign, empty := s.hosts[2], s.hosts[4]
		s.powerOff(foreign)
		s.powerOff(empty)
		s.waitUntilHealthy(30 * time.Second)
		s.writeDisk(foreign, &store.State{ClusterID: "other", Node: foreign.node, Generation: 9, Epoch: 9})
		s.writeDisk(empty, nil)
		s.isolateHosts(foreign, empty)
		s.startStoppedHosts()
		s.runFor(5 * time.Second)
		clear(s.cuts)
		s.waitUntilServing(time.Minute, s.hosts[0], s.hosts[1], s.hosts[3], empty)
		s.runFor(5 * time.Second)
		s.requireWaitReason(foreign, `belongs to cluster "test", and this node's to "other"`)
	})
}
