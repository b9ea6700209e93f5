package membership

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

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
	if delay >= 0 {
		m.member.timerLag.addSample(now, delay)
	}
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

// The constants of a lagMeter do not shrink with the failure timeout, as the kernel's time slices do not.
const (
	// A delay below minLagDelay counts as none, since a busy machine has those without any harm.
	minLagDelay = 50 * time.Millisecond
	// A sample counts as at most maxLagDelay for maxLagInterval, so that a single pause makes no server slow.
	maxLagDelay, maxLagInterval = 500 * time.Millisecond, time.Second
	// lagTimeConstant is the age at which a sample has 1/e of its weight.
	lagTimeConstant = 6 * time.Second
)

// lagMeter has the moving average of one thread's delays, as of sampleTime. Samples are weighted by their intervals, or
// the coordinator would seem slower than others for its many timers.
type lagMeter struct{ lag, sampleTime time.Duration }

// addSample records that the thread has been behind for delay at now. It ignores a delay that an earlier sample has seen.
func (l *lagMeter) addSample(now, delay time.Duration) {
	interval := now - l.sampleTime
	l.lag, l.sampleTime = l.getLag(now), now
	if delay >= minLagDelay && delay <= interval {
		weight := float64(min(interval, maxLagInterval)) / float64(lagTimeConstant)
		l.lag += time.Duration(weight * float64(min(delay, maxLagDelay)))
	}
}

func (l *lagMeter) getLag(now time.Duration) time.Duration {
	if l.lag == 0 {
		return 0
	}
	return time.Duration(float64(l.lag) * math.Exp(-float64(now-l.sampleTime)/float64(lagTimeConstant)))
}

// getLag returns the recent mean delay of the timers or of the event loop, whichever is longer.
func (m *member) getLag() time.Duration {
	return max(m.timerLag.getLag(m.now), m.loopLag.getLag(m.now)).Truncate(time.Millisecond)
}

// needsDrain reports whether member asks for a drain, or is too slow for its roles. A drain would keep a stopped quorum running.
func (c *coordinator) needsDrain(member *replicated.Record) bool {
	return c.sessions[member.ID].renewal.IsDraining || c.detector.NeedsDrain(member.ID) && !c.getState().IsQuorumStopped()
}
