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
)

// waiter parks the loop's goroutine in the Go runtime's poller, which watches the epoll descriptor.
//
// The goroutine must never block in a raw system call. Its thread may be the one that the
// runtime counts on to wait for timers and sockets, those of lease renewal among them, and only
// parking returns that thread to the runtime (journal/lease-starvation.md).
type waiter struct {
	loop *Loop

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
	// nextYieldTime is when yieldProcessor may next give up the processor.
	nextYieldTime time.Duration
}

func (w *waiter) open(loop *Loop) error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	w.loop, w.outerDescriptor = loop, descriptor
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
// runtime's monitor does the same from the next timer on.
func (w *waiter) yieldIfBusy() {
	switch {
	case w.hasParked:
		w.hasParked = false
		w.scheduleTime = w.loop.now
	case w.loop.now-w.scheduleTime >= yieldInterval:
		w.scheduleTime = w.loop.now
		w.setBusy(true)
		runtime.Gosched()
	}
}

func (w *waiter) mayYield() bool { return w.loop.now >= w.nextYieldTime }

// yieldProcessor lets other threads run between two slices of background work.
// The kernel often queues a process that the loop wakes on the loop's own core,
// where it would wait for a whole time slice. Beside busy processes a yield
// costs the loop such a slice, so a slow one suspends yielding for ten times as long.
func (w *waiter) yieldProcessor() {
	if !w.mayYield() {
		return
	}
	start := boottime.Now()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
	if elapsed := boottime.Now() - start; elapsed > slowYieldTime {
		w.nextYieldTime = start + elapsed + 10*min(elapsed, yieldInterval)
	}
}
