package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// The other two voters start first, and serve from the state that the operator has taken for lost.
func TestRecoveredVoterWaitsForMembersOfEarlierGeneration(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		recovered := s.hosts[0]
		for _, index := range []int{3, 0, 1, 2} {
			s.stopDaemon(s.hosts[index])
		}
		s.recoverCluster(recovered)
		for _, host := range s.hosts[1:] {
			s.startProcess(host)
		}
		member := s.getLastHost().process
		s.requireLeaseInTime(member.host)

		s.startProcess(recovered)
		if s.runUntil(time.Minute, func() bool { return recovered.process.machine.replica != nil || !s.hasLease(member) }) {
			s.failf("node 1 serves beside the unfenced node 4, or has ended its lease")
		}
		s.requireWaitReason(recovered, "nodes [2 3] are members of the cluster from before `loftlock recover`")

		s.powerOffAll()
		s.checks.startGeneration()
		s.startStoppedHosts()
		s.waitUntilHealthy(promisedResumptionLimit)
	})
}

// The recovered node was no voter, so the old ones read no record of its own.
func TestOldVotersFindARecoveryInTheQuorumFile(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3, method: fence.MethodLease, hasQuorumFile: true}, func(s *simulator) {
		oldVoters := s.hosts[:2]
		s.recoverCluster(s.getLastHost())
		s.isolateHosts(oldVoters...)
		for _, host := range oldVoters {
			s.startProcess(host)
		}
		s.requireNoCoordinator()
		s.requireWaitReason(oldVoters[0], "so it waits to join the new one")
		clear(s.cuts)
		s.startStoppedHosts()
		s.waitUntilHealthy(promisedResumptionLimit)
	})
}

func TestRecoveriesOnAllNodesAtOnceGiveOneCluster(t *testing.T) {
	for _, maxStartDelay := range []time.Duration{1, 5 * time.Millisecond, 50 * time.Millisecond, time.Second} {
		runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
			s.recoverAtOnce(s.hosts...)
			for _, index := range s.random.Perm(len(s.hosts)) {
				s.startProcess(s.hosts[index])
				s.runFor(s.drawDuration(maxStartDelay))
			}
			s.runFor(10 * time.Second) // The invariants fail if two clusters commit.
			s.powerOffAll()
			s.checks.startGeneration()
			s.startStoppedHosts()
			s.waitUntilHealthy(time.Minute)
		})
	}
}

func (s *simulator) recoverAtOnce(hosts ...*simHost) {
	s.powerOffAll()
	s.runFor(time.Minute)
	for _, host := range hosts {
		config := RecoverConfig{Self: replicated.Peer{Node: host.node, Address: host.address}, ShardCount: 64}
		recovered, err := NewRecoveredState(host.disk.state.Load(), config, s.getWallTime())
		s.requireSuccess(err)
		s.writeDisk(host, recovered)
	}
	s.checks.startGeneration()
}

// The two recovered nodes cannot reach each other, and the first one's witnesses have not joined it yet.
func TestWitnessesOfOneRecoveredNodeRefuseAnother(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 6, voterCount: 3}, func(s *simulator) {
		second, first := s.hosts[0], s.hosts[1]
		s.recoverAtOnce(first, second)
		s.changeConfig = func(config *Config) { config.Seeds = append(config.Seeds, "host-4", "host-5", "host-6") }
		s.holdMessage = func(message *Message) bool { return message.Join != nil && message.To.Address == first.address }
		s.cutLink(first, second)
		s.cutLink(second, first)
		for _, host := range s.hosts[1:] {
			s.startProcess(host)
		}
		s.waitUntil(time.Minute, "a lease", func() bool { return s.hasLease(first.process) })
		if p := s.startProcess(second); s.runUntil(DefaultFailureTimeout/2, func() bool { return p.machine.replica != nil }) {
			s.failf("both recovered nodes serve")
		}
	})
}
