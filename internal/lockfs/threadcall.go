package lockfs

import (
	"strconv"
	"strings"
	"time"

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
	// runningCallerTimeout bounds the wait for a thread to sleep after it has queued a request.
	runningCallerTimeout = 10 * time.Second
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

// ioCounters is the content of /proc/PID/io.
type ioCounters string

func readIOCounters(threadID uint32) ioCounters { return ioCounters(readThreadFile(threadID, "io")) }

// getCount returns zero if the thread is not visible.
func (c ioCounters) getCount(counter string) uint64 {
	_, rest, _ := strings.Cut(string(c), "\n"+counter+": ")
	text, _, _ := strings.Cut(rest, "\n")
	count, _ := strconv.ParseUint(text, 10, 64)
	return count
}

// readThreadActivity returns the state of the thread as in ps(1), which is empty if it is not visible, and its CPU
// time in clock ticks.
func readThreadActivity(threadID uint32) (state string, ticks int) {
	state, userTicks, systemTicks := readThreadTimes(threadID)
	return state, userTicks + systemTicks
}

func readThreadTimes(threadID uint32) (state string, userTicks, systemTicks int) {
	const userTimeIndex, systemTimeIndex = 11, 12 // in the fields after the command name
	content := readThreadFile(threadID, "stat")
	fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:])
	if len(fields) <= systemTimeIndex {
		return "", 0, 0
	}
	userTicks, _ = strconv.Atoi(fields[userTimeIndex])
	systemTicks, _ = strconv.Atoi(fields[systemTimeIndex])
	return fields[0], userTicks, systemTicks
}

// waitForEnd returns true once the call has ended or isAbandoned reports true, and false if the thread is blocked after
// timeout. hasRequest reports whether the thread waits for a request like that of the call.
func (c threadCall) waitForEnd(timeout time.Duration, hasRequest, isAbandoned func() bool) (hasEnded bool) {
	threadID, deadline, endTicks := c.request.ThreadID, time.Now().Add(timeout), 0
	for ; !isAbandoned(); time.Sleep(callPollInterval) {
		if c.counter != "" && readIOCounters(threadID).getCount(c.counter) != c.count {
			return true
		}
		hadRequest := hasRequest()
		state, userTicks, systemTicks := readThreadTimes(threadID)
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
func (fs *fileSystem) waitForCall(call threadCall, timeout time.Duration, isAbandoned func() bool) (hasEnded bool) {
	return call.waitForEnd(timeout, func() bool { return fs.hasRequest(call.request) }, isAbandoned)
}

// hasRequest reports whether a request like expected is unanswered.
func (fs *fileSystem) hasRequest(expected fusedev.Summary) bool {
	return len(fs.server.ListUnanswered(func(request fusedev.Summary) bool { return request == expected })) > 0
}

// readCallArguments returns the system call in which the thread waits for a reply. It needs the permission of
// ptrace(2), which root has.
func readCallArguments(threadID uint32) (number int, arguments [6]uint64, isKnown bool) {
	const pollInterval = 20 * time.Microsecond
	content := readThreadFile(threadID, "syscall")
	for start := time.Now(); content == "running\n" && time.Since(start) < runningCallerTimeout; {
		time.Sleep(pollInterval)
		content = readThreadFile(threadID, "syscall")
	}
	return parseCallArguments(content)
}

// parseCallArguments decodes the content of /proc/PID/syscall.
func parseCallArguments(content string) (number int, arguments [6]uint64, isKnown bool) {
	fields := strings.Fields(content)
	// A worker of io_uring has no program counter, and the other registers of the call that has created it.
	if len(fields) <= len(arguments) || fields[len(fields)-1] == "0x0" {
		return 0, arguments, false
	}
	for index := range arguments {
		arguments[index], _ = strconv.ParseUint(fields[index+1], 0, 64) // The kernel has written it.
	}
	number, err := strconv.Atoi(fields[0])
	return number, arguments, err == nil
}
