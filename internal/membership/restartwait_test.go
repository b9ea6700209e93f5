package membership

import (
	"testing"
	"time"
)

// bootHosts starts the voters after a power loss of the cluster, and each other host after getDelay of its index
// among them, unless that is negative. It returns a function that counts the runs of fence agents.
func (s *simulator) bootHosts(getDelay func(index int) time.Duration) (countFences func() int) {
	s.powerOffAll()
	s.runFor(3 * time.Second)
	for index, host := range s.hosts {
		if index < s.voterCount {
			s.startProcess(host)
		} else if delay := getDelay(index - s.voterCount); delay >= 0 {
			s.schedule(delay, func() { s.startProcess(host) })
		}
	}
	return func() (fenceCount int) {
		for _, host := range s.hosts {
			fenceCount += host.bootCount - 1
		}
		return fenceCount
	}
}

func TestBootingMachinesAreNotFenced(t *testing.T) {
	t.Parallel()
	for name, getDelay := range map[string]func(int) time.Duration{
		"one after another":     func(index int) time.Duration { return time.Duration(index+1) * 15 * time.Second },
		"long after the voters": func(index int) time.Duration { return 150*time.Second + time.Duration(index)*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: 16, voterCount: 3, hasPostFence: name == "one after another"}, func(s *simulator) {
				countFences := s.bootHosts(getDelay)
				s.runFor(155 * time.Second)
				s.pauseProcess(s.findCoordinator(), 3*time.Second) // The next coordinator continues the wait.
				s.runFor(getDelay(12) - 150*time.Second)
				if s.waitUntilHealthy(15 * time.Second); countFences() != 0 {
					s.failf("%d machines were fenced, expected none", countFences())
				}
			})
		})
	}
}

func TestBootingWorkersAreNotFenced(t *testing.T) {
	t.Parallel()
	for _, hasPostFence := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 9, voterCount: 3, workerCount: 6, hasPostFence: hasPostFence}, func(s *simulator) {
			countFences := s.bootHosts(func(index int) time.Duration { return time.Duration(index+1) * 15 * time.Second })
			s.runFor(91 * time.Second)
			if s.waitUntilHealthy(15 * time.Second); countFences() != 0 {
				s.failf("%d machines were fenced, expected none", countFences())
			}
		})
	}
}

func TestMachineThatNeverReturnsIsFencedSoonAfterTheLastReturn(t *testing.T) {
	t.Parallel()
	runSeeds(t, simOptions{nodeCount: 8, voterCount: 3}, func(s *simulator) {
		missing, looping := s.hosts[3].process, s.hosts[4]
		countFences := s.bootHosts(func(index int) time.Duration { return time.Duration(index)*3*time.Second - 1 })
		startTime := s.now
		s.runFor(12 * time.Second)
		s.repeatAction(10*time.Second, time.Minute, func() { s.restartWithoutClients(looping) })
		s.waitUntil(time.Minute, "the release of the missing machine's locks", func() bool { return missing.isReleased })
		s.requireBetween("the wait", s.now-startTime, 30*time.Second, 36*time.Second)
		if countFences() != 1 {
			s.failf("%d machines were fenced, expected 1", countFences())
		}
	})
}
