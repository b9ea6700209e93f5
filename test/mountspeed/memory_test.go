package mountspeed

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

var (
	fileCountFlag  = flag.Int("file-count", 50000, "the number of files that BenchmarkMemory reads")
	mountFlagsFlag = flag.String("mount-flags", "", "further flags of the mounts in the benchmarks, separated by spaces")
)

// readMemoryBytes returns a field of the process's status that is in KiB.
func readMemoryBytes(t testing.TB, processID int, field string) int {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	requireNoError(t, err)
	var kibibytes int
	_, text, _ := strings.Cut(string(status), field+":")
	_, err = fmt.Sscan(text, &kibibytes)
	requireNoError(t, err)
	return kibibytes << 10
}

// BenchmarkMemory reads each of -file-count files twice, and reports the mount's peak memory. It then times the
// replacement and the stop of a mount with that cache.
func BenchmarkMemory(b *testing.B) {
	skipWithoutMountCapability(b)
	source := createPublicDirectory(b)
	requireNoError(b, populateFiles(*fileCountFlag, 100, 1)(source))
	for b.Loop() {
		mounts := startMounts(b, 1, source, strings.Fields(*mountFlagsFlag)...)
		idleBytes := readMemoryBytes(b, mounts.commands[0].Process.Pid, "VmHWM")
		requireNoError(b, readFiles(2**fileCountFlag, *fileCountFlag, 1)(mounts.mountpoints))
		peakBytes := readMemoryBytes(b, mounts.commands[0].Process.Pid, "VmHWM")
		b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
		b.ReportMetric(float64((peakBytes-idleBytes) / *fileCountFlag), "bytes/file")
		b.ReportMetric(float64(mounts.countLockOperations(b))/float64(*fileCountFlag), "lock-ops/file")
		startTime := time.Now()
		mounts.startMount(b, 1)
		b.ReportMetric(time.Since(startTime).Seconds(), "replacement-s")
		startTime = time.Now()
		mounts.stopMount(b, 1)
		b.ReportMetric(time.Since(startTime).Seconds(), "stop-s")
	}
	b.ReportMetric(0, "ns/op")
}
