package lockfs

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// FUSE tells a server neither which system call has sent a request, nor when the kernel has applied the reply. This
// file reads both from the caller's entries in /proc.

const (
	callPollInterval = 200 * time.Microsecond
	// callEndTicks of its CPU time bound the wait for a runnable thread, which may be preempted for any duration.
	// User and system time are rounded separately, so fewer do not prove that it has run.
	callEndTicks = 3
	// zeroingEndTicks replaces it for the system time of a call that zeroes pages, since that visits all pages and mappings.
	zeroingEndTicks = 1000
	// blockedCallTimeout bounds the wait for a blocked thread, which may be in a later call that waits for the caller.
	blockedCallTimeout = 50 * time.Millisecond
)

// threadCall is the call in which a thread has sent request.
type threadCall struct {
	request   fusedev.Summary
	startTime time.Time
	// counter, if set, is the field of /proc/PID/io that has the value count until the call has ended. Page faults,
	// io_uring and AIO do not advance it.
	counter string
	count   uint64
}

func newThreadCall(from caller, opcode fusedev.Opcode, target *node) threadCall {
	return threadCall{
		request: fusedev.Summary{Opcode: opcode, NodeID: target.id, ThreadID: from.threadID}, startTime: time.Now(),
	}
}

// zeroesPages reports whether the kernel may zero cached data after the reply.
func (c threadCall) zeroesPages() bool {
	return c.request.Opcode == fusedev.OpcodeSetAttr || c.request.Opcode == fusedev.OpcodeFallocate ||
		c.request.Opcode.IsCopy()
}

// waitForEnd returns true once the call has ended or isAbandoned reports true, and false if the thread is blocked after
// timeout. hasRequest reports whether the thread waits for a request like that of the call.
func (c threadCall) waitForEnd(timeout time.Duration, hasRequest, isAbandoned func() bool) (hasEnded bool) {
	threadID, deadline, endTicks := c.request.ThreadID, time.Now().Add(timeout), 0
	for ; !isAbandoned(); time.Sleep(callPollInterval) {
		if c.counter != "" && callerinfo.ReadIOCounters(threadID).GetCount(c.counter) != c.count {
			return true
		}
		hadRequest := hasRequest()
		state, userTicks, systemTicks := callerinfo.ReadTimes(threadID)
		if c.zeroesPages() {
			systemTicks = systemTicks * callEndTicks / zeroingEndTicks
		}
		ticks := userTicks + systemTicks
		if endTicks == 0 {
			endTicks = ticks + callEndTicks
		}
		switch {
		case state == "R":
			if ticks >= endTicks {
				return true
			}
			if c.zeroesPages() {
				deadline = time.Now().Add(timeout)
			}
		case state != "D" && threadID != 0 && !hadRequest && !hasRequest():
			return true
		case time.Now().After(deadline):
			return false
		}
	}
	return true
}

// waitForCall is threadCall.waitForEnd for a call on this mount.
func (t *writeCallTracker) waitForCall(call threadCall, timeout time.Duration, isAbandoned func() bool) (hasEnded bool) {
	return call.waitForEnd(timeout, func() bool { return t.hasRequest(call.request) }, isAbandoned)
}

// hasRequest reports whether a request like expected is unanswered.
func (t *writeCallTracker) hasRequest(expected fusedev.Summary) bool {
	return len(t.fs.server.ListUnanswered(func(request fusedev.Summary) bool { return request == expected })) > 0
}
