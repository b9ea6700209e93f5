package callerinfo

import (
	"strconv"
	"strings"
	"time"
)

// runningCallerTimeout bounds the wait for a thread to sleep after it has queued a request.
const runningCallerTimeout = 10 * time.Second

// ReadCallArguments returns the system call in which the thread waits for a reply. It needs the permission of
// ptrace(2), which root has.
func ReadCallArguments(threadID uint32) (number int, arguments [6]uint64, isKnown bool) {
	const immediateCount, pollInterval = 8, 20 * time.Microsecond
	content := ReadFile(threadID, "syscall")
	for start, readCount := time.Now(), 1; content == "running\n" && time.Since(start) < runningCallerTimeout; readCount++ {
		if readCount > immediateCount { // The thread usually sleeps within microseconds, and the timer can take a millisecond.
			time.Sleep(pollInterval)
		}
		content = ReadFile(threadID, "syscall")
	}
	return ParseCallArguments(content)
}

// ParseCallArguments decodes the content of /proc/PID/syscall.
func ParseCallArguments(content string) (number int, arguments [6]uint64, isKnown bool) {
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
