package daemon

import (
	"math"
	"time"
)

// The window bounds the lock requests of pipelining clients that are in flight: in the engine, without a ticket or an answer.

const (
	// Whatever the others use, a client may have minWindowCount requests in flight.
	minWindowCount = 2
	// A request counts as in flight for at most two periods, so that those which
	// wait for a stalled master do not stop the ones for other masters.
	inFlightPeriod = 5 * time.Millisecond
	// The clients together have at most one unanswered replay of held locks for each capBytesPerReplay bytes of the cap. Each takes about 250.
	// Above the shed watermark they have one for each capBytesPerTightReplay and at most maxTightReplayCount, so that they leave the
	// memory reserve to their groups. No other window applies, so their number follows the round trip.
	capBytesPerReplay      = 4 << 10
	capBytesPerTightReplay = 64 << 10
	maxTightReplayCount    = 3584
)

// inFlightCounter counts the requests of the present and the previous inFlightPeriod.
type inFlightCounter struct {
	period uint16
	// counts is indexed by the age in periods.
	counts [2]int
}

func getPeriod(now time.Duration) uint16 { return uint16(now / inFlightPeriod) }

func (f *inFlightCounter) advancePeriod(period uint16) {
	switch period - f.period {
	case 0:
		return
	case 1:
		f.counts = [2]int{0, f.counts[0]}
	default:
		f.counts = [2]int{}
	}
	f.period = period
}

func (f *inFlightCounter) getCount(period uint16) int {
	f.advancePeriod(period)
	return f.counts[0] + f.counts[1]
}

func (f *inFlightCounter) addRequest(period uint16) {
	f.advancePeriod(period)
	f.counts[0]++
}

func (f *inFlightCounter) removeRequest(startPeriod uint16) {
	if age := int(f.period - startPeriod); age < len(f.counts) {
		f.counts[age] = max(f.counts[age]-1, 0) // The period wraps around after 5 minutes.
	}
}

// getLockAllowance returns the number of the client's lock requests that the engine may get now.
func (c *client) getLockAllowance(windowCount int) int {
	switch {
	case !c.hasSession:
		return 0
	case c.connection == nil:
		return math.MaxInt
	case c.resumption.phase == resumptionReplaying && c.resumption.ticketCount == 0:
		return max(c.daemon.computeReplayLimit()-c.daemon.scheduler.heldReplayCount, minWindowCount-c.pending.countUnanswered(), 0)
	case !c.isPipelining():
		return math.MaxInt
	}
	s, period := &c.daemon.scheduler, getPeriod(c.daemon.now)
	ownCount, shareCount := c.inFlight.getCount(period), windowCount/(s.queue.Len()+1)
	return max(min(shareCount-ownCount, windowCount-s.inFlight.getCount(period)), minWindowCount-ownCount, 0)
}

// computeReplayLimit returns the number of unanswered replays of held locks that all clients together may have in the engine.
func (d *Daemon) computeReplayLimit() int {
	capBytes := d.capBytes.Load()
	if d.scheduler.pressure.IsUnderPressure() {
		return min(int(capBytes/capBytesPerTightReplay), maxTightReplayCount)
	}
	return int(capBytes / capBytesPerReplay)
}

// addInFlight records that the engine gets request.
func (c *client) addInFlight(request *pendingRequest) {
	s := &c.daemon.scheduler
	request.flags &^= pendingDeferred
	if !s.turn.isPaced {
		request.flags |= pendingInFlight
	}
	request.period = getPeriod(c.daemon.now)
	c.inFlight.addRequest(request.period)
	s.inFlight.addRequest(request.period)
	s.turn.startedCount++
}

// removeInFlight records that request has a ticket or an answer.
func (c *client) removeInFlight(request *pendingRequest) {
	if request.flags&pendingInFlight != 0 {
		request.flags &^= pendingInFlight
		c.inFlight.removeRequest(request.period)
		s := &c.daemon.scheduler
		s.inFlight.removeRequest(request.period)
		s.idleTurnCount, s.hasInteractiveWork = 0, s.hasInteractiveWork || !c.isPipelining()
	}
}
