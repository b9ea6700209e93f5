package lockfs

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// backgroundCall is a system call on a thread of its own, which may wait for a reply of this process.
type backgroundCall struct {
	threadID atomic.Uint32
	finished chan struct{}
}

func startBackgroundCall(run func()) *backgroundCall {
	call := &backgroundCall{finished: make(chan struct{})}
	go func() {
		defer close(call.finished)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		call.threadID.Store(uint32(unix.Gettid()))
		run()
	}()
	return call
}

// pollEnd waits for at most refreshPollInterval.
func (c *backgroundCall) pollEnd() (hasFinished bool) {
	select {
	case <-c.finished:
		return true
	case <-time.After(refreshPollInterval):
		return false
	}
}

// isBlocked reports whether the call waits uninterruptibly. c may be nil.
func (c *backgroundCall) isBlocked() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.finished:
		return false
	default:
		state, _ := callerinfo.ReadActivity(c.threadID.Load())
		return state == "D"
	}
}
