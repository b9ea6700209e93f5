package membership

import (
	"testing"
	"time"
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
