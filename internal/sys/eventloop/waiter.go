package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// The wake-up rate is measured over rateWindow. The thresholds differ so that
	// a steady rate does not alternate between the modes.
	rateWindow          = 100 * time.Millisecond
	enterDirectWakeRate = 500
	leaveDirectWakeRate = 200

	// yieldInterval is the longest time for which the loop runs without entering
	// the scheduler. It is well below the 10 ms after which the runtime preempts.
	yieldInterval = 4 * time.Millisecond
	// slowYieldTime is more than a woken client or daemon runs before it sleeps again.
	slowYieldTime = time.Millisecond
)

// waiter blocks the loop's goroutine in the cheaper of two modes; an ordinary
// blocking system call costs more than either (journal/event-loop.md).
//
// In parked mode the goroutine parks in the Go runtime's poller, which watches
// the epoll descriptor. That costs extra system calls for each wake-up, and
// nothing while idle.
//
// In direct mode it blocks in a raw epoll_wait and keeps its scheduler
// processor. A wake-up is then one system call, but the runtime sees a running
// goroutine, and preempts it with a signal if it has not yielded for 10 ms. The
// same signal interrupts the wait for the garbage collector.
type waiter struct {
	loop        *Loop
	isDedicated bool

	// parkedFile is a duplicate of the epoll descriptor, or nil in direct mode,
	// where the runtime's poller would wake a second thread for every event.
	parkedFile *os.File
	parkedConn syscall.RawConn
	pollOnce   func(uintptr) bool
	hasParked  bool
	// scheduleTime is when the goroutine last came from the scheduler.
	scheduleTime time.Duration

	// nextYieldTime is when yieldProcessor may next give up the processor.
	nextYieldTime time.Duration

	windowStart time.Duration
	wakeCount   int
}

func (w *waiter) waitForEvents(deadline time.Duration) {
	w.wakeCount++
	if w.isDedicated && w.loop.now-w.windowStart >= rateWindow {
		w.selectMode()
	}
	if w.parkedFile == nil {
		w.loop.armTimer(min(deadline, w.windowStart+2*rateWindow))
		w.loop.pollEvents(-1)
		return
	}
	w.loop.armTimer(deadline)
	if err := w.parkedConn.Read(w.pollOnce); err != nil {
		panic(fmt.Sprintf("wait for epoll descriptor %d: %v", w.loop.epollDescriptor, err))
	}
}

// yieldIfBusy enters the scheduler every yieldInterval.
//
// That keeps the process's other sockets served, those of lease renewal among
// them. The thread that woke the loop was the one that polled them, and raw
// system calls leave the runtime's monitor asleep. runtime.Gosched wakes another
// thread, which takes over the polling.
func (w *waiter) yieldIfBusy() {
	switch {
	case w.hasParked:
		w.hasParked, w.scheduleTime = false, w.loop.now
	case w.loop.now-w.scheduleTime < yieldInterval:
	default:
		w.scheduleTime = w.loop.now
		runtime.Gosched()
	}
}

// yieldProcessor lets other threads run between two slices of background work.
// The kernel often queues a process that the loop wakes on the loop's own core,
// where it would wait for a whole time slice. Beside busy processes a yield
// costs the loop such a slice, so a slow one suspends yielding for ten times as long.
func (w *waiter) yieldProcessor() {
	if w.loop.now < w.nextYieldTime {
		return
	}
	start := boottime.Now()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
	if elapsed := boottime.Now() - start; elapsed > slowYieldTime {
		w.nextYieldTime = start + 10*min(elapsed, yieldInterval)
	}
}

func (w *waiter) selectMode() {
	wakeRate := time.Duration(w.wakeCount) * time.Second / (w.loop.now - w.windowStart)
	w.windowStart, w.wakeCount = w.loop.now, 0
	switch {
	case wakeRate >= enterDirectWakeRate:
		w.leaveParkedMode()
	case wakeRate < leaveDirectWakeRate && w.parkedFile == nil:
		// Without a free descriptor, direct mode continues until the next window.
		_ = w.enterParkedMode()
	}
}

func (w *waiter) enterParkedMode() error {
	descriptor, err := duplicateDescriptor(w.loop.epollDescriptor)
	if err != nil {
		return err
	}
	// NewFile registers only a non-blocking descriptor with the runtime's
	// poller, and only a registered file accepts a deadline.
	err = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	conn, connError := file.SyscallConn()
	if err = errors.Join(err, connError, file.SetDeadline(time.Time{})); err != nil {
		return errors.Join(err, file.Close())
	}
	w.parkedFile, w.parkedConn = file, conn
	w.pollOnce = func(uintptr) bool {
		w.loop.pollEvents(0)
		w.hasParked = w.hasParked || w.loop.eventCount == 0
		return w.loop.eventCount > 0
	}
	return nil
}

func (w *waiter) leaveParkedMode() {
	if w.parkedFile != nil {
		_ = w.parkedFile.Close() // nothing was written to it
		w.parkedFile, w.parkedConn = nil, nil
	}
}
