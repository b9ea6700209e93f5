// Package eventloop serves many sockets from one goroutine with epoll. A message
// costs one read and one write system call, and no allocation or goroutine switch.
//
// The owner repeats Wait, Dispatch and Flush. Except for Post, nothing in the
// package is safe for concurrent use.
package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// NoDeadline makes Wait return only for an event.
const NoDeadline = time.Duration(math.MaxInt64)

const (
	maxEventCount = 128
	// maxDispatchTime ends a Dispatch, so that the answers to its first events do not wait for a hundred others.
	maxDispatchTime = time.Millisecond
	// maxBatchTime is the work beyond which a write is too small a part to save. It is below maxDispatchTime.
	maxBatchTime = 200 * time.Microsecond
	// MaxReadLength is the largest Options.ReadLength.
	MaxReadLength = 32 << 10
	// MaxUnconsumedLength is the longest message that a Handler can wait for.
	MaxUnconsumedLength = 20 << 10
)

// source is the callback for one registered descriptor. generation tells it
// from an earlier user of the same descriptor whose events are still in the batch.
type source struct {
	handleEvents func(events uint32)
	generation   int32
}

// Loop is one epoll instance and its connections.
type Loop struct {
	epollDescriptor int
	waiter          waiter
	load            loadMeter
	collector       collectorTuner
	rings           ringPoller
	events          [maxEventCount]unix.EpollEvent
	eventCount      int
	sources         []source
	generation      int32
	now             time.Duration

	timerDescriptor int
	timerDeadline   time.Duration

	dirtyConnections []*Connection
	pool             chunkPool
	bufferLimitBytes int64
	readBuffer       []byte

	postMutex      sync.Mutex
	wakeDescriptor int
	posted         []func()
	isClosed       bool
}

// New returns a Loop.
func New() (*Loop, error) {
	loop := &Loop{
		timerDeadline:    NoDeadline,
		bufferLimitBytes: math.MaxInt64,
		readBuffer:       make([]byte, MaxReadLength),
		now:              boottime.Now(),
	}
	var epollError, timerError, wakeError error
	loop.epollDescriptor, epollError = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	loop.timerDescriptor, timerError = unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	loop.wakeDescriptor, wakeError = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(epollError, timerError, wakeError)
	if err == nil {
		// Edge-triggered, so that neither descriptor has to be read.
		err = errors.Join(
			loop.addSource(loop.timerDescriptor, unix.EPOLLIN|unix.EPOLLET, func(uint32) {
				loop.timerDeadline = NoDeadline
			}),
			loop.addSource(loop.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET, func(uint32) { loop.runPosted() }),
			loop.waiter.open(loop))
	}
	if err != nil {
		loop.Close()
		return nil, fmt.Errorf("create the event loop: %w", err)
	}
	return loop, nil
}

// Close runs the functions that were already posted and frees the loop. The
// owner closes connections and listeners; it may do so before or after.
func (l *Loop) Close() {
	l.postMutex.Lock()
	l.isClosed = true
	l.postMutex.Unlock()
	l.runPosted()
	l.releasePolledRings()
	l.waiter.close()
	for _, descriptor := range []int{l.epollDescriptor, l.timerDescriptor, l.wakeDescriptor} {
		CloseDescriptor(descriptor)
	}
	l.epollDescriptor = -1
}

// Post makes the loop's goroutine call function. It never blocks. It returns
// false, and function is never called, if the loop is closed.
func (l *Loop) Post(function func()) bool {
	l.postMutex.Lock()
	defer l.postMutex.Unlock()
	if l.isClosed {
		return false
	}
	l.posted = append(l.posted, function)
	if len(l.posted) == 1 {
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		if _, err := unix.Write(l.wakeDescriptor, increment[:]); err != nil {
			panic(fmt.Sprintf("write to eventfd %d: %v", l.wakeDescriptor, err))
		}
	}
	return true
}

// PostAfter calls Post(function) after delay.
func (l *Loop) PostAfter(delay time.Duration, function func()) *time.Timer {
	return time.AfterFunc(delay, func() { l.Post(function) })
}

func (l *Loop) runPosted() {
	l.postMutex.Lock()
	posted := l.posted
	l.posted = nil
	l.postMutex.Unlock()
	for _, function := range posted {
		function()
	}
}

// Wait blocks until there is an event or until deadline, and returns the time.
// Times are CLOCK_BOOTTIME. It may return early.
func (l *Loop) Wait(deadline time.Duration) (now time.Duration) {
	startTime := boottime.Now()
	l.waiter.yieldIfBusy()
	switch {
	case l.eventCount > 0: // The last Dispatch has left these.
	case deadline <= l.now:
		l.waiter.yieldProcessor()
		l.pollEvents()
	case l.rings.isActive():
		l.pollRings(deadline)
	default:
		l.armTimer(deadline)
		if l.load.shouldPoll() {
			l.waiter.pollUntil(startTime + maxPollTime)
		}
		if l.eventCount == 0 {
			l.waiter.waitForEvents()
		}
	}
	previousTime := l.now
	l.now = boottime.Now()
	l.load.recordIteration(startTime-previousTime, l.now-startTime)
	l.waiter.rate.recordIteration(l.now - previousTime)
	l.collector.tune(l.now)
	return l.now
}

// pollEvents fills l.events without blocking.
func (l *Loop) pollEvents() { l.readEvents(0) }

func (l *Loop) readEvents(timeoutMilliseconds int) {
	count, errno := waitEpoll(l.epollDescriptor, l.events[:], timeoutMilliseconds)
	if errno != 0 && errno != unix.EINTR {
		panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", l.epollDescriptor, errno))
	}
	l.eventCount = count
}

// armTimer makes the timer fire no later than deadline. An earlier setting
// stays, so a deadline that keeps moving away costs no system call.
func (l *Loop) armTimer(deadline time.Duration) {
	if deadline >= l.timerDeadline {
		return
	}
	if errno := setTimer(l.timerDescriptor, deadline); errno != 0 {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", l.timerDescriptor, deadline, errno))
	}
	l.timerDeadline = deadline
}

// Dispatch calls the handlers and posted functions for the events of the last
// Wait. Each connection gets one read, so that none can starve the others.
// After maxDispatchTime it leaves the remaining events to the next iteration.
//
// A loaded loop then also serves what has arrived meanwhile, so that it makes fewer and larger writes.
func (l *Loop) Dispatch() {
	hasEvents := l.eventCount > 0
	l.dispatchRings()
	if l.dispatchEvents(); hasEvents && l.load.isLoaded() && boottime.Now()-l.now < maxBatchTime {
		l.pollEvents()
		l.collector.tune(l.now)
		l.dispatchEvents()
	}
	l.updatePolledRings()
}

func (l *Loop) dispatchEvents() {
	for index, event := range l.events[:l.eventCount] {
		if index > 0 && boottime.Now()-l.now > maxDispatchTime {
			l.eventCount = copy(l.events[:], l.events[index:l.eventCount])
			return
		}
		if source := l.sources[event.Fd]; source.generation == event.Pad {
			source.handleEvents(event.Events)
		}
	}
	l.eventCount = 0
}

// Flush sends the output of each connection with one system call.
func (l *Loop) Flush() {
	for index, connection := range l.dirtyConnections {
		connection.isDirty = false
		connection.Flush()
		l.dirtyConnections[index] = nil
	}
	l.dirtyConnections = l.dirtyConnections[:0]
}

// GetBufferBytes returns the memory that connections hold for unsent output
// and incomplete input.
func (l *Loop) GetBufferBytes() int64 { return int64(l.pool.usedCount) * chunkSize }

// SetBufferLimit sets the value of GetBufferBytes above which connections with Options.IsLimited
// add nothing to it by reading. Their unconsumed input then stays in the socket, and they are read
// only while the socket has capacity for the answers. So none waits for another one's buffers.
func (l *Loop) SetBufferLimit(limitBytes int64) { l.bufferLimitBytes = limitBytes }

func (l *Loop) addSource(descriptor int, events uint32, handleEvents func(uint32)) error {
	l.generation = l.generation%math.MaxInt32 + 1
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor), Pad: l.generation}
	if err := unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return fmt.Errorf("add descriptor %d to epoll: %w", descriptor, err)
	}
	for len(l.sources) <= descriptor {
		l.sources = append(l.sources, source{})
	}
	l.sources[descriptor] = source{handleEvents: handleEvents, generation: l.generation}
	return nil
}

func (l *Loop) modifySource(descriptor int, events uint32) {
	l.controlSource(unix.EPOLL_CTL_MOD, descriptor, events)
}

// closeSource removes descriptor before it closes it, because a child process
// between fork and exec would keep a closed descriptor's registration alive.
func (l *Loop) closeSource(descriptor int) {
	l.controlSource(unix.EPOLL_CTL_DEL, descriptor, 0)
	l.sources[descriptor] = source{}
	CloseDescriptor(descriptor)
}

func (l *Loop) controlSource(operation, descriptor int, events uint32) {
	if l.epollDescriptor < 0 {
		return
	}
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor), Pad: l.sources[descriptor].generation}
	if err := unix.EpollCtl(l.epollDescriptor, operation, descriptor, &event); err != nil {
		panic(fmt.Sprintf("epoll_ctl operation %d on descriptor %d: %v", operation, descriptor, err))
	}
}
