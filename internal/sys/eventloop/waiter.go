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

	// epollFile is a duplicate of the epoll descriptor.
	epollFile *os.File
	epollConn syscall.RawConn
	pollOnce  func(uintptr) bool
	hasParked bool
	// scheduleTime is when the goroutine last came from the scheduler.
	scheduleTime time.Duration
	// nextYieldTime is when yieldProcessor may next give up the processor.
	nextYieldTime time.Duration
}

func (w *waiter) open(loop *Loop) error {
	descriptor, err := duplicateDescriptor(loop.epollDescriptor)
	if err != nil {
		return err
	}
	w.loop = loop
	w.pollOnce = func(uintptr) bool {
		loop.pollEvents()
		w.hasParked = w.hasParked || loop.eventCount == 0
		return loop.eventCount > 0
	}
	// NewFile registers only a non-blocking descriptor with the runtime's
	// poller, and only a registered file accepts a deadline.
	nonblockError := unix.SetNonblock(descriptor, true)
	w.epollFile = os.NewFile(uintptr(descriptor), "epoll")
	w.epollConn, err = w.epollFile.SyscallConn()
	return errors.Join(nonblockError, err, w.epollFile.SetDeadline(time.Time{}))
}

func (w *waiter) close() {
	_ = w.epollFile.Close() // Nothing was written to it, and it may be nil.
}

func (w *waiter) waitForEvents() {
	if err := w.epollConn.Read(w.pollOnce); err != nil {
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
