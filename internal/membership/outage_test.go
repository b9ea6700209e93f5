package membership

import (
	"slices"
	"testing"
	"time"
)

// switchFault cuts rack off from the other hosts. After a cut, each connection resumes after a delay of its own,
// as it does under TCP's retransmission backoff.
type switchFault struct {
	*simulator
	rack        []*simHost
	resumeTimes map[[2]uint32]time.Duration
	// maxVoterBackoff bounds the delay of the connections to the voters.
	maxVoterBackoff time.Duration
}

func (s *simulator) newSwitchFault(rack ...*simHost) *switchFault {
	f := &switchFault{simulator: s, rack: rack, resumeTimes: map[[2]uint32]time.Duration{}, maxVoterBackoff: time.Second}
	s.packets.getAction = func(from, to *simHost) filterAction {
		if s.now < f.resumeTimes[[2]uint32{min(from.node, to.node), max(from.node, to.node)}] {
			return filterDrop
		}
		return filterAccept
	}
	return f
}

func (f *switchFault) cutConnection(first, second *simHost, duration time.Duration) {
	key := [2]uint32{min(first.node, second.node), max(first.node, second.node)}
	f.resumeTimes[key] = max(f.resumeTimes[key], f.now+duration)
}

// cutRack returns at the end of the cut. Each connection resumes within maxBackoff of that.
func (f *switchFault) cutRack(duration, maxBackoff time.Duration) {
	for _, inside := range f.rack {
		for _, outside := range f.hosts {
			if f.isVoterHost(outside) {
				f.cutConnection(inside, outside, duration+f.drawDuration(min(maxBackoff, f.maxVoterBackoff)))
			} else if !slices.Contains(f.rack, outside) {
				f.cutConnection(inside, outside, duration+f.drawDuration(maxBackoff))
			}
		}
	}
	f.runFor(duration)
}

func TestRepeatedCutsOfARackFenceNobody(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{0, 7} {
		runSeeds(t, simOptions{nodeCount: 24, voterCount: 5, workerCount: workerCount}, func(s *simulator) {
			s.startLockService()
			s.runFor(DefaultFailureTimeout)
			fault := s.newSwitchFault(s.hosts[17:]...)
			for range 15 {
				fault.cutRack(3*time.Second, 2*time.Second)
				s.runFor(1500*time.Millisecond + s.drawDuration(time.Second))
			}
			s.runFor(promisedResumptionLimit)
			s.requireDeadNodes()
		})
	}
}

// The connections to the voters resume at once, so each outage ends before most probes of its members have a result.
// Any other connection can stay down through a whole gap.
func TestBriefSuspicionsOfAFlappingRackFenceNobody(t *testing.T) {
	t.Parallel()
	for _, cutDuration := range []time.Duration{2 * time.Second, 2500 * time.Millisecond, 3 * time.Second} {
		t.Run(cutDuration.String(), func(t *testing.T) {
			t.Parallel()
			runSeeds(t, simOptions{nodeCount: 24, voterCount: 5}, func(s *simulator) {
				s.startLockService()
				s.runFor(DefaultFailureTimeout)
				fault := s.newSwitchFault(s.hosts[17:]...)
				fault.maxVoterBackoff = 100 * time.Millisecond
				for range 15 {
					fault.cutRack(cutDuration, 2*time.Second)
					s.runFor(1500*time.Millisecond + s.drawDuration(time.Second))
				}
				s.runFor(promisedResumptionLimit)
				s.requireDeadNodes()
			})
		})
	}
}

func TestCutAfterTheRecoveryOfALinkFencesNobody(t *testing.T) {
	t.Parallel()
	for index, duration := range slices.Repeat([]time.Duration{1200 * time.Millisecond, 2800 * time.Millisecond}, 3) {
		rackSize := 1 + index/2
		runSeeds(t, simOptions{nodeCount: 12, voterCount: 3}, func(s *simulator) {
			s.startLockService()
			s.runFor(DefaultFailureTimeout + s.drawDuration(time.Second))
			fault := s.newSwitchFault(s.hosts[len(s.hosts)-rackSize:]...)
			fault.cutConnection(s.getLastHost(), s.hosts[5], 8*time.Second)
			s.runFor(8*time.Second + 2300*time.Millisecond)
			fault.cutRack(duration, 300*time.Millisecond)
			s.runFor(promisedResumptionLimit)
			s.requireDeadNodes()
		})
	}
}

func TestBrokenLinkIsJudgedBetweenTheCutsOfItsRack(t *testing.T) {
	t.Parallel()
	runSeeds(t, simOptions{nodeCount: 16, voterCount: 3}, func(s *simulator) {
		s.startLockService().staysOff[s.getLastHost()] = true
		s.runFor(DefaultFailureTimeout)
		fault := s.newSwitchFault(s.hosts[11:]...)
		fault.cutConnection(s.getLastHost(), s.hosts[5], time.Hour)
		fault.cutConnection(s.getLastHost(), s.hosts[6], time.Hour)
		for range 4 {
			fault.cutRack(3*time.Second, time.Second)
			s.runFor(5 * time.Second)
		}
		s.requireDeadNodes(16)
	})
}

func TestPartitionBetweenTwoRacksRemovesOneRack(t *testing.T) {
	t.Parallel()
	const rackSize = 8
	runSeeds(t, simOptions{nodeCount: 32, voterCount: 5}, func(s *simulator) {
		service := s.startLockService()
		left, right := s.hosts[16:][:rackSize], s.hosts[16+rackSize:]
		s.runFor(DefaultFailureTimeout)
		fault := s.newSwitchFault()
		for _, first := range left {
			for _, second := range right {
				fault.cutConnection(first, second, time.Hour)
				service.isFaulty[first], service.isFaulty[second] = true, true
			}
		}
		// Busy machines answer some probes late, which adds to the failure scores of both racks.
		s.slowRate, s.maxDelay = 0.1, 600*time.Millisecond
		s.runFor(promisedResumptionLimit)
		s.slowRate = 0
		deadNodes := s.listDeadNodes()
		isInRack := func(rack []*simHost) bool {
			return slices.EqualFunc(deadNodes, rack, func(node uint32, host *simHost) bool { return node == host.node })
		}
		if !isInRack(left) && !isInRack(right) {
			s.failf("dead nodes = %v, expected exactly one of the two racks", deadNodes)
		}
	})
}
