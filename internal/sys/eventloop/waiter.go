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
	// yieldInterval is the longest time for which a busy loop runs without entering the Go scheduler.
	yieldInterval = 4 * time.Millisecond
	// slowYieldTime is more than a woken client or daemon runs before it sleeps again.
	slowYieldTime = time.Millisecond
	// maxYieldPause keeps the time slices that a loop loses on a busy core below 0.5% of its time.
	maxYieldPause = time.Second
)

// waiter parks the loop's goroutine in the Go runtime's poller, which watches the epoll descriptor,
// or blocks its thread on the conditions of blocking.go.
type waiter struct {
	loop *Loop
	rate rateMeter
	// isDedicated says that the loop was created after DedicateProcess.
	isDedicated bool

	// The runtime watches an outer epoll instance whose only source is the loop's own. That source
	// is disabled while the loop is busy, or each packet would wake a thread in the runtime's poller.
	outerDescriptor int
	outerFile       *os.File
	outerConn       syscall.RawConn
	isBusy          bool

	pollOnce  func(uintptr) bool
	hasParked bool
	// scheduleTime is when the goroutine last came from the scheduler.
	scheduleTime time.Duration
	// pollerDeadline is pollerInterval after the last runtime.Gosched, or zero if the goroutine has parked since.
	pollerDeadline time.Duration
	yields         yieldBackoff
}

func (w *waiter) open(loop *Loop) error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	w.loop, w.outerDescriptor = loop, descriptor
	w.rate, w.isDedicated = newRateMeter(), isDedicated.Load()
	w.pollOnce = func(uintptr) bool {
		loop.pollEvents()
		w.hasParked = w.hasParked || loop.eventCount == 0
		return loop.eventCount > 0
	}
	// NewFile registers only a non-blocking descriptor with the runtime's
	// poller, and only a registered file accepts a deadline.
	nonblockError := unix.SetNonblock(descriptor, true)
	w.outerFile = os.NewFile(uintptr(descriptor), "epoll")
	w.outerConn, err = w.outerFile.SyscallConn()
	return errors.Join(nonblockError, err, w.outerFile.SetDeadline(time.Time{}),
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, loop.epollDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
}

func (w *waiter) setBusy(isBusy bool) {
	if w.isBusy == isBusy {
		return
	}
	w.isBusy = isBusy
	var event unix.EpollEvent
	if !isBusy {
		event.Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(w.outerDescriptor, unix.EPOLL_CTL_MOD, w.loop.epollDescriptor, &event); err != nil {
		panic(fmt.Sprintf("set the events of epoll descriptor %d to %#x: %v",
			w.loop.epollDescriptor, event.Events, err))
	}
}

func (w *waiter) close() {
	_ = w.outerFile.Close() // Nothing was written to it, and it may be nil.
}

func (w *waiter) waitForEvents() {
	if w.shouldBlock() {
		w.blockForEvents()
		return
	}
	if w.isBusy && w.pollOnce(0) {
		return
	}
	w.setBusy(false) // Read polls again, so an event that arrived before this call is not missed.
	if err := w.outerConn.Read(w.pollOnce); err != nil {
		panic(fmt.Sprintf("wait for epoll descriptor %d: %v", w.loop.epollDescriptor, err))
	}
}

// yieldIfBusy enters the scheduler if the loop has not parked for yieldInterval. That starts
// another thread, which serves the process's other sockets. It only lowers their latency: the
// runtime's monitor does the same from the next timer on. A blocking loop does so once in each pollerInterval.
func (w *waiter) yieldIfBusy() {
	now := w.loop.now
	if w.hasParked {
		w.hasParked, w.scheduleTime, w.pollerDeadline = false, now, 0
	}
	switch isDue := now-w.scheduleTime >= yieldInterval; {
	case w.shouldBlock() && now < w.pollerDeadline:
		if isDue {
			w.scheduleTime = now
			restartTimeSlice()
		}
	case isDue || w.shouldBlock():
		w.scheduleTime, w.pollerDeadline = now, now+pollerInterval
		w.setBusy(true)
		runtime.Gosched()
	}
}

func (w *waiter) mayYield() bool { return w.loop.now >= w.yields.resumeTime }

// yieldProcessor lets other threads run between two slices of background work.
// The kernel often queues a process that the loop wakes on the loop's own core,
// where it would wait for a whole time slice.
func (w *waiter) yieldProcessor() {
	if !w.mayYield() {
		return
	}
	start := boottime.Now()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
	w.yields.recordYield(start, boottime.Now())
}

// yieldBackoff suspends yielding and polling on a busy core, where each yield costs the loop another process's time slice.
type yieldBackoff struct{ resumeTime, pause time.Duration }

// recordYield pauses for ten times the length of a slow yield, or for twice the last pause if that has only just ended.
func (b *yieldBackoff) recordYield(start, end time.Duration) {
	if end-start <= slowYieldTime {
		return
	}
	if start-b.resumeTime > b.pause/4 {
		b.pause = 0
	}
	b.pause = min(max(2*b.pause, 10*min(end-start, yieldInterval)), maxYieldPause)
	b.resumeTime = end + b.pause
}
