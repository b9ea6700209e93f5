package lockfs

import (
	"cmp"
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// signalPollInterval is how often an interrupted wait looks for a fatal signal.
const signalPollInterval = 50 * time.Millisecond

// minInterruptibleWait is how long a lock request runs before a signal that is not fatal cancels it. A restarted call
// begins a new request, so signals that arrive faster than a round trip to the master would prevent any grant.
const minInterruptibleWait = 50 * time.Millisecond

// caller is the thread that waits for the answer to a request.
type caller struct {
	// interrupted is closed when the thread has received any signal.
	interrupted <-chan struct{}
	threadID    uint32
}

func newCaller(interrupted <-chan struct{}, header *fuse.InHeader) caller {
	return caller{interrupted: interrupted, threadID: header.Pid}
}

// isKilled reports whether the thread is exiting. Linux turns every fatal
// signal without a core dump into a pending SIGKILL.
func (c caller) isKilled() bool {
	pending, _ := callerinfo.ReadNumber(c.threadID, "status", "SigPnd", 16)
	return pending&(1<<(unix.SIGKILL-1)) != 0
}

// newContext returns a context that ends with parent or when the caller is
// killed. Programs do not expect EINTR from file I/O, so other signals end it
// only if isInterruptible, and not before minInterruptibleWait.
func (c caller) newContext(parent context.Context, isInterruptible bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	watch := &interruptWatch{c.interrupted, func() {
		if isInterruptible && !c.isKilled() {
			time.Sleep(minInterruptibleWait - time.Since(startTime))
		}
		for ctx.Err() == nil && !isInterruptible && !c.isKilled() {
			time.Sleep(signalPollInterval)
		}
		cancel(unix.EINTR)
	}}
	interrupts.addWatch(watch)
	return ctx, func() {
		interrupts.removeWatch(watch)
		cancel(nil)
	}
}

// waitForChannel waits until done is closed, unless it is nil. It fails if parent ends or the caller is killed.
func (c caller) waitForChannel(parent context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
		if done == nil {
			return nil
		}
	}
	ctx, cancel := c.newContext(parent, false)
	defer cancel()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitUntilActive waits while the node is suspended, and fails once the locks are lost.
func (fs *fileSystem) waitUntilActive(from caller) error {
	if !fs.client.Suspended() {
		return nil
	}
	ctx, cancel := from.newContext(fs.lifetime, false)
	defer cancel()
	if fs.client.WaitUntilActive(ctx) != nil {
		return cmp.Or(context.Cause(ctx), errLocksUnavailable)
	}
	return nil
}
