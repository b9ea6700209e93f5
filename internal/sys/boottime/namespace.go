package boottime

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// Sample is one process's reading of its clock. Processes in different time
// namespaces compare samples to translate each other's times.
type Sample struct {
	Time time.Duration
	// NamespaceOffset is what the process's time namespace adds to the machine's
	// clock. It is zero if /proc does not report it.
	NamespaceOffset time.Duration
}

// TakeSample reads the kernel's clock.
func TakeSample() Sample {
	return Sample{NamespaceOffset: getNamespaceOffset(), Time: readKernelClock()}
}

// A process with several threads cannot change its time namespace, so one read is enough.
var getNamespaceOffset = sync.OnceValue(func() time.Duration {
	content, _ := os.ReadFile("/proc/self/timens_offsets")
	_, fields, _ := strings.Cut(string(content), "boottime")
	var seconds, nanoseconds int64
	_, _ = fmt.Sscan(fields, &seconds, &nanoseconds)
	return time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
})

// ComputeOffset returns what to add to another process's times to get this
// process's. That process took remote between the local samples before and after.
// If the namespace offsets contradict the times, the result is the lowest possible
// one, so that a translated deadline is never late.
func ComputeOffset(before, remote, after Sample) time.Duration {
	lowest, highest := before.Time-remote.Time, after.Time-remote.Time
	if offset := before.NamespaceOffset - remote.NamespaceOffset; lowest <= offset && offset <= highest {
		return offset
	}
	return lowest
}
