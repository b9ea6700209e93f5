package membership

import "time"

const (
	// A timer is late after 1/lateTimerDivisor of the failure timeout (20 ms), which is several of the kernel's time slices.
	lateTimerDivisor = 300
	// lateTimerCount late timers within starvationFactor failure timeouts are no single pause.
	lateTimerCount, starvationFactor = 3, 2
	// wakeCountPerExchange threads wait for a processor in one round trip between two voters.
	wakeCountPerExchange = 4
)

// starvationMeter recognizes a daemon that keeps waiting for a processor.
type starvationMeter struct {
	// lateTimes has the latest times at which a timer was late, oldest first. Unused entries are zero.
	lateTimes [lateTimerCount]time.Duration
}

// noteTimerDelay records that the machine runs at now, which is delay after its deadline. The voters of a large
// cluster that lacks CPU time then expect slow exchanges, since an election would add to the load.
func (m *Machine) noteTimerDelay(now, delay time.Duration) {
	if delay <= m.config.FailureTimeout/lateTimerDivisor {
		return
	}
	s := &m.member.starvation
	copy(s.lateTimes[:], s.lateTimes[1:])
	s.lateTimes[lateTimerCount-1] = now
	if m.replica != nil && s.isStarved(now, m.config.FailureTimeout) && m.EstimateClusterSize() > smallClusterSize {
		m.replica.noteDelay(m.timing.heartbeat + wakeCountPerExchange*delay)
	}
}

func (s *starvationMeter) isStarved(now, failureTimeout time.Duration) bool {
	return s.lateTimes[0] != 0 && now-s.lateTimes[0] < starvationFactor*failureTimeout
}
