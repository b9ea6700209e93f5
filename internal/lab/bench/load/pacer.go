package load

import (
	"container/heap"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// timer is an action that is due at a time, which it gets as its argument.
type timer struct {
	time   time.Duration
	action func(scheduled time.Duration)
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].time < h[j].time }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }

// Push and Pop carry no value, which would be allocated: the caller appends it, or reads it first.
func (h *timerHeap) Push(any) {}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = timer{}, (*h)[:last]
	return nil
}

// maxActionsPerTurn bounds the time for which a backlog keeps answers from being read.
const maxActionsPerTurn = 256

// pacer runs actions at precise times without spinning. An idle Go process
// rounds its timers up to a millisecond; a timerfd in the runtime's poller is
// not rounded, and has no timer slack either.
//
// Actions run with the mutex held, and callers of schedule must hold it.
type pacer struct {
	sync.Mutex
	clock      history.Clock
	file       *os.File
	descriptor int
	timers     timerHeap
	// armedTime is the expiry of the timerfd. It is zero while actions run, and after close.
	armedTime time.Duration
	// runTurn must call runActions once. It may batch what they send.
	runTurn func(runActions func())
	done    chan struct{}
}

func startPacer(clock history.Clock, runTurn func(runActions func())) (*pacer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	p := &pacer{
		clock: clock, file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor,
		armedTime: math.MaxInt64, runTurn: runTurn, done: make(chan struct{}),
	}
	connection, err := p.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	go func() {
		defer close(p.done)
		// Arming the timerfd resets it, so it is never read. Read returns when the file is closed.
		runActions := p.runActions
		_ = connection.Read(func(uintptr) bool {
			p.Lock()
			defer p.Unlock()
			if p.armedTime != 0 {
				p.runTurn(runActions)
				p.armTimer()
			}
			return false
		})
	}()
	return p, nil
}

func (p *pacer) runActions() {
	p.armedTime = 0
	for count, now := 0,
		p.clock.Now(); count < maxActionsPerTurn && len(p.timers) > 0 && p.timers[0].time <= now; count++ {
		next := p.timers[0]
		heap.Pop(&p.timers)
		next.action(next.time)
	}
}

func (p *pacer) armTimer() {
	if p.armedTime = math.MaxInt64; len(p.timers) == 0 {
		return
	}
	p.armedTime = max(1, p.timers[0].time)
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, p.armedTime-p.clock.Now())))}
	if err := unix.TimerfdSettime(p.descriptor, 0, &setting, nil); err != nil {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", p.descriptor, setting.Value, err))
	}
}

// schedule runs action at time due, or as soon as possible after it.
func (p *pacer) schedule(due time.Duration, action func(scheduled time.Duration)) {
	p.timers = append(p.timers, timer{due, action})
	heap.Push(&p.timers, nil)
	if max(1, due) < p.armedTime {
		p.armTimer()
	}
}

// scheduleSeries runs action from start until before end. Each call returns the time to the next.
func (p *pacer) scheduleSeries(start, end time.Duration, action func(scheduled time.Duration) time.Duration) {
	var runNext func(time.Duration)
	runNext = func(scheduled time.Duration) {
		if next := scheduled + action(scheduled); next < end {
			p.schedule(next, runNext)
		}
	}
	if start < end {
		p.schedule(start, runNext)
	}
}

// close stops the pacer. The caller must not hold the mutex.
func (p *pacer) close() error {
	p.Lock()
	p.armedTime = 0
	p.Unlock()
	err := p.file.Close()
	<-p.done
	return err
}
