package daemon

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// The engine and the links between nodes serve requests in order. So a client that pipelines
// thousands would make its neighbors wait behind them all. The scheduler serves an interactive
// client as soon as it is readable, and keeps the pipelining ones in a fair queue in front of
// the engine. journal/client-scheduling.md has the measurements.

const (
	// A client is pipelining for activityTimeout after it had pipelineCount requests at once, and else interactive.
	pipelineCount   = 16
	activityTimeout = time.Second

	// maxTurnsPerIteration bounds the search for a queued client that can continue.
	maxTurnsPerIteration = 32
	// retryInterval is the time between two such searches while none can.
	retryInterval = 2 * time.Millisecond
)

// pipelineLimits apply to a node's pipelining clients.
type pipelineLimits struct {
	// windowCount is the number of requests in flight, and iterationCount the
	// number that one iteration of the loop handles, for all clients together.
	windowCount, iterationCount int
	// deferredBytes bounds each client's deferred requests. Further ones wait in the socket.
	deferredBytes int
	// isPaced says that a request stays in the window after its answer, until
	// it expires. The window then limits the rate, however near the master is.
	isPaced bool
}

var (
	// throughputLimits keep an iteration below a millisecond, and the engine's queue at a few.
	throughputLimits = pipelineLimits{windowCount: 2048, iterationCount: 256, deferredBytes: 16 << 10}
	// replayLimits apply while all clients wait for the end of a replay.
	replayLimits = pipelineLimits{windowCount: 4096, iterationCount: 4096, deferredBytes: 16 << 10}
	// latencyLimits apply while there is an interactive client to protect.
	latencyLimits = pipelineLimits{windowCount: 128, iterationCount: 32, deferredBytes: 16 << 10}
	// pressureLimits apply while a node is about to refuse locks and is shedding groups. A delay serves a
	// client better than a refusal. Its input is read further ahead, for the releases that free memory.
	pressureLimits = pipelineLimits{windowCount: 16, iterationCount: 32, deferredBytes: 512 << 10, isPaced: true}
)

// pressureSource is the part of the engine that the scheduler uses.
type pressureSource interface {
	NeedsBackpressure() bool
	IsUnderPressure() bool
}

// scheduler is guarded by Daemon.mutex.
type scheduler struct {
	// pressure is the engine, once there is one.
	pressure pressureSource
	// queue holds the clients with deferred requests or unhandled input, in the order of their turns.
	queue          container.Queue[*client]
	isServingQueue bool
	// hasInteractiveWork says that this iteration has a request of an interactive client, or its answer.
	// The queue then waits for the next iteration, unless wasQueuePostponed says that it has just done so.
	hasInteractiveWork, wasQueuePostponed bool
	turn                                  turn
	// idleTurnCount is the number of turns since a request last arrived, started or left the window.
	idleTurnCount int
	// handledCount is the number of requests that this iteration has handled.
	handledCount int
	inFlight     inFlightCounter
	// heldReplayCount is the sum of the clients' unanswered replays of held locks.
	heldReplayCount int
	// interactive holds the latest requests of two different interactive clients, the newer one first.
	interactive [2]struct {
		client *client
		time   time.Duration
	}
}

func newScheduler() scheduler {
	return scheduler{queue: container.NewQueue[*client](new(int))} // clientBytes covers its memory.
}

// turn is the service of one client, from beginTurn to endTurn.
type turn struct {
	pipelineLimits
	// startedCount counts the locks and conversions that the engine has got.
	handledCount, maxHandledCount int
	startedCount, maxStartedCount int
}

func (t *turn) canStartLock() bool { return t.startedCount < t.maxStartedCount }

// clientSchedule is the scheduler's state of one client.
type clientSchedule struct {
	inFlight inFlightCounter
	// pipeliningEndTime is when the client counts as interactive again.
	pipeliningEndTime time.Duration
	isQueued          bool
	// hasUnhandledInput says that reading is paused at a complete request.
	hasUnhandledInput bool
}

func (c *client) isPipelining() bool { return c.daemon.now < c.pipeliningEndTime }

func (c *client) getLimits() *pipelineLimits {
	s := &c.daemon.scheduler
	if c.daemon.replay.isActive() {
		return &replayLimits
	}
	if c.hasSession && c.isPipelining() && s.pressure.NeedsBackpressure() {
		return &pressureLimits
	}
	for _, other := range &s.interactive {
		if other.client != nil && other.client != c && c.daemon.now-other.time < activityTimeout {
			return &latencyLimits
		}
	}
	return &throughputLimits
}

func (c *client) beginTurn() *turn {
	s, limits := &c.daemon.scheduler, c.getLimits()
	s.turn = turn{pipelineLimits: *limits, maxStartedCount: c.getLockAllowance(limits.windowCount)}
	switch {
	case c.connection == nil: // The caller of Submit does the work itself.
		s.turn.maxHandledCount = math.MaxInt
	case !c.isPipelining():
		s.turn.maxHandledCount = pipelineCount
	case s.isServingQueue:
		s.turn.maxHandledCount = limits.iterationCount
	case s.queue.Len() == 0:
		s.turn.maxHandledCount = max(limits.iterationCount-s.handledCount, 0)
	}
	return &s.turn
}

// endTurn classifies the client.
func (c *client) endTurn() {
	s, now := &c.daemon.scheduler, c.daemon.now
	s.handledCount += s.turn.handledCount
	if s.turn.handledCount > 0 || !s.isServingQueue {
		s.idleTurnCount = 0
	}
	if max(s.turn.handledCount, c.deferred.count+c.inFlight.getCount(getPeriod(now))) >= pipelineCount {
		c.pipeliningEndTime = now + activityTimeout
	}
	if s.turn.startedCount > 0 && !c.isPipelining() {
		if s.interactive[0].client != c {
			s.interactive[1] = s.interactive[0]
			s.interactive[0].client = c
		}
		s.interactive[0].time, s.hasInteractiveWork = now, true
	}
	c.updateCharges()
}

// mayResumeInput waits for room for many requests, since each resumption copies the unhandled input.
func (c *client) mayResumeInput() bool {
	return c.hasUnhandledInput && (c.deferred.getLength() <= c.getLimits().deferredBytes/2 || c.hasHungUp()) && !c.daemon.numberGate.isWaiting(c)
}

// requestTurn queues the client if it has work left. One that waits for its session is queued when that opens.
func (c *client) requestTurn() {
	hasWork := c.hasSession && c.deferred.count > 0 || c.mayResumeInput()
	if hasWork && !c.isQueued && !c.isDisconnected {
		c.isQueued = true
		c.daemon.scheduler.queue.Push(c)
	}
}

// serveQueue ends an iteration's input with as many turns as still fit.
func (s *scheduler) serveQueue() {
	s.wasQueuePostponed = s.hasInteractiveWork && !s.wasQueuePostponed
	if s.hasInteractiveWork = false; s.wasQueuePostponed {
		s.handledCount = 0
		return
	}
	s.isServingQueue = true
	for index := range min(s.queue.Len(), maxTurnsPerIteration) {
		next := *s.queue.GetFirst()
		if index > 0 && s.handledCount >= next.getLimits().iterationCount {
			break
		}
		s.queue.Pop()
		s.idleTurnCount++
		next.takeTurn()
	}
	s.handledCount, s.isServingQueue = 0, false
}

// takeTurn serves a client that has just left the queue.
func (c *client) takeTurn() {
	if c.connection != nil && c.connection.IsBacklogged() && c.deferred.count == 0 {
		c.isQueued = false
		c.connection.NotifyWritable() // HandleWritable asks for the next turn.
		return
	}
	if c.deferred.count > 0 {
		c.startDeferredRequests()
	}
	switch {
	case c.isDisconnected || !c.mayResumeInput():
	case c.connection == nil:
		c.handleLocalInput(nil)
	default:
		c.connection.ReadInput()
	}
	c.isQueued = false
	c.requestTurn()
}

// getDeadline returns the time at which serveQueue should run next.
func (s *scheduler) getDeadline(now time.Duration) time.Duration {
	switch {
	case s.queue.Len() == 0:
		return eventloop.NoDeadline
	case s.idleTurnCount < s.queue.Len():
		return now
	}
	return now + retryInterval
}
