package daemon

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// The engine and the links between nodes serve requests in order. So a client that
// pipelines thousands would make its neighbors wait behind them all. The scheduler
// keeps that queue in front of the engine, one for each connection, and serves the
// connections in turns. journal/client-scheduling.md has the measurements.

const (
	// A client is interactive unless it had burstCount requests at once within activityTimeout.
	burstCount      = 32
	activityTimeout = time.Second

	// Whatever the others use, a client may have minWindowCount requests in flight,
	// and minTurnCount of its requests are handled in an iteration that reads it.
	minWindowCount = 2
	minTurnCount   = 8

	// A request counts as in flight for at most two periods, so that those which
	// wait for a stalled master do not stop the ones for other masters.
	inFlightPeriod = 5 * time.Millisecond

	// maxTurnsPerIteration bounds the search for a waiting client that can continue.
	maxTurnsPerIteration = 32
	// retryInterval is the time between two such searches while none can.
	retryInterval = 2 * time.Millisecond
)

// pacingLimits apply to all of a node's clients together.
type pacingLimits struct {
	// windowCount is the number of requests in flight.
	windowCount int
	// iterationCount is the number of requests that one iteration of the loop handles.
	iterationCount int
}

var (
	// latencyLimits apply while there is an interactive client to protect.
	latencyLimits = pacingLimits{windowCount: 128, iterationCount: burstCount}
	// throughputLimits keep a step near a millisecond, and the queue at a few.
	throughputLimits = pacingLimits{windowCount: 2048, iterationCount: 256}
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

// scheduler is guarded by Daemon.mutex.
type scheduler struct {
	// pressure is the engine, once there is one.
	pressure pressureSource
	// waiting holds the clients with deferred requests or unhandled input, in the order of their turns.
	waiting []*client
	// idleTurnCount is the number of turns since a request was last handled or answered.
	idleTurnCount int
	// handledCount is the number of requests that this iteration has handled.
	handledCount   int
	isServingTurns bool
	inFlight       inFlightCounter
	// interactive holds the latest requests of two different interactive clients, the newer one first.
	interactive [2]struct {
		client *client
		time   time.Duration
	}
}

// clientSchedule is the scheduler's state of one client.
type clientSchedule struct {
	inFlight inFlightCounter
	// burstEndTime is when the client counts as interactive again.
	burstEndTime time.Duration
	throttle     throttle
	isWaiting    bool
	// hasUnhandledInput says that reading is paused at a complete request. It
	// continues once the deferred requests are no longer than resumeLength.
	hasUnhandledInput bool
	resumeLength      int
}

func (c *client) getLimits() pacingLimits {
	for _, other := range &c.daemon.scheduler.interactive {
		if other.client != nil && other.client != c && c.daemon.now-other.time < activityTimeout {
			return latencyLimits
		}
	}
	return throughputLimits
}

// getTurnCount returns the number of requests that the client may have handled now.
func (c *client) getTurnCount() int {
	s := &c.daemon.scheduler
	switch {
	case c.connection == nil: // The caller of Submit does the work itself.
		return math.MaxInt
	case s.isServingTurns:
		return c.getLimits().iterationCount
	}
	return max(c.getLimits().iterationCount-s.handledCount, minTurnCount)
}

func (c *client) isInteractive() bool { return c.daemon.now >= c.burstEndTime }

func (c *client) recordBurst() { c.burstEndTime = c.daemon.now + activityTimeout }

// mayStartLock reports whether the engine should get another lock request of the client now.
func (c *client) mayStartLock() bool {
	if !c.hasSession || c.connection == nil {
		return c.hasSession
	}
	d := c.daemon
	if c.throttle.isActive(d.scheduler.pressure, d.now) {
		return false
	}
	period := getPeriod(d.now)
	ownCount := c.inFlight.getCount(period)
	if ownCount >= burstCount {
		c.recordBurst()
	}
	if ownCount < minWindowCount || c.isInteractive() {
		return true
	}
	windowCount := c.getLimits().windowCount
	if d.scheduler.inFlight.getCount(period) < windowCount && ownCount*len(d.scheduler.waiting) < windowCount {
		return true
	}
	c.recordBurst()
	return false
}

// addInFlight records that the engine gets request.
func (c *client) addInFlight(request *pendingRequest) {
	s, now := &c.daemon.scheduler, c.daemon.now
	request.flags = request.flags&^pendingDeferred | pendingInFlight
	request.period = getPeriod(now)
	c.inFlight.addRequest(request.period)
	s.inFlight.addRequest(request.period)
	if c.isInteractive() {
		if s.interactive[0].client != c {
			s.interactive[1] = s.interactive[0]
			s.interactive[0].client = c
		}
		s.interactive[0].time = now
	}
}

// removeInFlight records that request has a ticket or an answer.
func (c *client) removeInFlight(request *pendingRequest) {
	if request.flags&pendingInFlight != 0 {
		request.flags &^= pendingInFlight
		c.inFlight.removeRequest(request.period)
		c.daemon.scheduler.inFlight.removeRequest(request.period)
		c.daemon.scheduler.idleTurnCount = 0
	}
}

func (c *client) mayResumeInput() bool {
	d := c.daemon
	return c.hasUnhandledInput && (c.deferred.frames.Len() <= c.resumeLength ||
		c.throttle.isActive(d.scheduler.pressure, d.now) && c.canDeferRequest())
}

// requestTurn queues the client if it has work left. One that waits for its session is queued when that opens.
func (c *client) requestTurn() {
	hasWork := c.mayResumeInput() || c.hasSession && c.deferred.count > 0
	if hasWork && !c.isWaiting && !c.isDisconnected {
		c.isWaiting = true
		c.daemon.scheduler.waiting = append(c.daemon.scheduler.waiting, c)
	}
}

// serveWaitingClients gives turns to as many clients as fit into one iteration.
func (d *Daemon) serveWaitingClients() {
	s := &d.scheduler
	if s.handledCount > 0 {
		s.idleTurnCount = 0
	}
	s.handledCount, s.isServingTurns = 0, true
	for range min(len(s.waiting), maxTurnsPerIteration) {
		next := s.waiting[0]
		if s.handledCount >= next.getLimits().iterationCount {
			break
		}
		s.waiting[0] = nil
		s.waiting = s.waiting[1:]
		s.idleTurnCount++
		next.isWaiting = false
		if next.connection != nil && next.connection.IsBacklogged() && next.deferred.count == 0 {
			next.connection.NotifyWritable() // HandleWritable asks for the next turn.
			continue
		}
		next.takeTurn()
		next.requestTurn()
	}
	if s.handledCount > 0 {
		s.idleTurnCount = 0
	}
	s.handledCount, s.isServingTurns = 0, false
}

func (c *client) takeTurn() {
	if c.isDisconnected {
		return
	}
	c.startDeferredRequests()
	switch {
	case !c.mayResumeInput():
	case c.connection == nil:
		c.handleLocalInput(nil)
	default:
		c.connection.ReadInput()
	}
}

// getDeadline returns the time at which serveWaitingClients should run next.
func (s *scheduler) getDeadline(now time.Duration) time.Duration {
	switch {
	case len(s.waiting) == 0:
		return eventloop.NoDeadline
	case s.idleTurnCount < len(s.waiting):
		return now
	}
	return now + retryInterval
}
