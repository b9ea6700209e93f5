package lockfs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// signalPollInterval is how often an interrupted wait looks for a fatal signal.
const signalPollInterval = 50 * time.Millisecond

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
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.threadID)) // An invisible thread keeps waiting.
	for line := range bytes.Lines(status) {
		if text, isFound := bytes.CutPrefix(line, []byte("SigPnd:")); isFound {
			pending, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 16, 64)
			return err == nil && pending&(1<<(unix.SIGKILL-1)) != 0
		}
	}
	return false
}

// newContext returns a context that ends with parent or when the caller is
// killed. Programs do not expect EINTR from file I/O, so other signals end it
// only if isInterruptible.
func (c caller) newContext(parent context.Context, isInterruptible bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		select {
		case <-c.interrupted:
		case <-ctx.Done():
			return
		}
		for ctx.Err() == nil && !isInterruptible && !c.isKilled() {
			time.Sleep(signalPollInterval)
		}
		cancel(unix.EINTR)
	}()
	return ctx, func() { cancel(nil) }
}

// withLocks runs operation while claims are pinned and the node is not suspended.
func (fs *fileSystem) withLocks(from caller, operation func() error, claims ...claim) error {
	if err := fs.pinLocks(from, claims...); err != nil {
		return err
	}
	defer fs.unpinLocks(claims...)
	return operation()
}

// pinLocks sorts claims into lock order and pins them all, or none. Claims on
// the same lock must have the same mode.
func (fs *fileSystem) pinLocks(from caller, claims ...claim) error {
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.node.inode, b.node.inode), cmp.Compare(a.slot, b.slot))
	})
	var err error
	pinnedCount := 0
	fs.mutex.Lock()
	for ; pinnedCount < len(claims); pinnedCount++ {
		next := claims[pinnedCount]
		if pinnedCount > 0 && next == claims[pinnedCount-1] {
			next.getLock().pinCount++
		} else if !fs.tryPin(next) {
			fs.requestLocks(claims[pinnedCount:], loftlock.Option{})
			if err = fs.waitForPin(from, next); err != nil {
				break
			}
		}
	}
	isForced := claims[0].isForced()
	fs.mutex.Unlock()
	// After the mount has stopped, dirty pages are still written.
	if err == nil && !claims[0].isWriteback {
		err = context.Cause(fs.lifetime)
	}
	// A thread of this process waits for a forced read, and cannot be killed meanwhile.
	if err == nil && !isForced {
		err = fs.waitUntilActive(from)
	}
	if err != nil {
		fs.unpinLocks(claims[:pinnedCount]...)
	}
	return err
}

func (fs *fileSystem) unpinLocks(claims ...claim) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, pinned := range claims {
		fs.unpin(pinned)
	}
}

// requestLocks sends the missing requests of claims in one write. The caller holds the mutex.
func (fs *fileSystem) requestLocks(claims []claim, option loftlock.Option) {
	if fs.client == nil {
		return
	}
	fs.client.BeginBatch()
	defer fs.client.EndBatch()
	for _, required := range claims {
		fs.requestLock(required, option)
	}
}

// waitForPin releases the mutex, which the caller holds, while it waits.
func (fs *fileSystem) waitForPin(from caller, required claim) error {
	cached := required.getLock()
	waiter := &lockWaiter{claim: required, result: make(chan error, 1)}
	cached.waiters = append(cached.waiters, waiter)
	fs.advanceLock(required.node, required.slot)
	parent := fs.lifetime
	if required.isWriteback && cached.state == stateDraining {
		parent = context.WithoutCancel(parent) // The invalidation admits it, also during an unmount.
	}
	fs.mutex.Unlock()
	ctx, cancel := from.newContext(parent, false)
	defer cancel()
	select {
	case err := <-waiter.result:
		fs.mutex.Lock()
		return err
	case <-ctx.Done():
	}
	fs.mutex.Lock()
	if index := slices.Index(cached.waiters, waiter); index >= 0 {
		cached.waiters = slices.Delete(cached.waiters, index, index+1)
		return context.Cause(ctx)
	}
	return <-waiter.result
}

// waitUntilActive waits while the node is suspended, and fails once the locks are lost.
func (fs *fileSystem) waitUntilActive(from caller) error {
	if fs.client == nil || !fs.client.Suspended() {
		return nil
	}
	ctx, cancel := from.newContext(fs.lifetime, false)
	defer cancel()
	if fs.client.WaitUntilActive(ctx) != nil {
		return cmp.Or(context.Cause(ctx), error(unix.EIO))
	}
	return nil
}
