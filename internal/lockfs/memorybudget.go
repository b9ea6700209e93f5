package lockfs

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// DefaultMemoryLimit is the default of Options.MemoryLimit.
	DefaultMemoryLimit = 1 << 30
	minMemoryLimit     = 96 << 20

	// unmanagedBytes covers the program, and the request buffers of the idle workers.
	unmanagedBytes = 56 << 20
	// liveHeapPercent of the rest may be in use. The remainder keeps garbage collections infrequent.
	liveHeapPercent = 82
	// estimatedFileBytes converts free or excess bytes into files. It affects only how fast the limit converges.
	estimatedFileBytes = 4 << 10
	// minCacheDivisor keeps a part of the cache if open files, or inodes that the kernel does not forget, fill the heap.
	minCacheDivisor = 4
	// A heap above largeHeapBytes is mostly the cache, and may grow by largeHeapGCPercent between two collections.
	largeHeapBytes, largeHeapGCPercent = 64 << 20, 50
	// memorySampleInterval is the number of calls of getMaxIdleCount between two samples.
	memorySampleInterval = 128
)

// liveMetricNames omits the unused parts of the heap's spans, which later allocations fill.
var liveMetricNames = []string{
	"/gc/heap/live:bytes", "/memory/classes/heap/stacks:bytes", "/memory/classes/metadata/other:bytes",
	"/memory/classes/metadata/mspan/inuse:bytes", "/memory/classes/metadata/mspan/free:bytes", "/memory/classes/other:bytes",
	"/memory/classes/profiling/buckets:bytes",
}

// memoryBudget derives the number of cached files from the heap that the last garbage collection has found in use, so that
// it also holds for long names and many directories. It is not safe for concurrent use.
type memoryBudget struct {
	// managedBytes is the limit for the memory of the Go runtime.
	managedBytes int64
	maxIdleCount int
	callCount    int
	// cycleCount identifies the collection from which maxIdleCount was computed.
	cycleCount int64
}

// newMemoryBudget also sets the memory limit of the Go runtime.
func newMemoryBudget(limitBytes int64) *memoryBudget {
	budget := &memoryBudget{managedBytes: limitBytes - unmanagedBytes}
	budget.update(0, 0)
	return budget
}

// getMaxIdleCount returns the limit for idleCount, which is the present number of idle nodes.
func (b *memoryBudget) getMaxIdleCount(idleCount int) int {
	if b.callCount++; b.callCount%memorySampleInterval == 0 {
		if cycleCount := readRuntimeMetric("/gc/cycles/total:gc-cycles"); cycleCount != b.cycleCount {
			b.cycleCount = cycleCount
			b.update(idleCount, readLiveBytes())
		}
	}
	return b.maxIdleCount
}

// readLiveBytes returns the memory that a collection does not free, which counts against the runtime's limit.
func readLiveBytes() (liveBytes int64) {
	for _, name := range liveMetricNames {
		liveBytes += readRuntimeMetric(name)
	}
	return liveBytes
}

func readRuntimeMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func (b *memoryBudget) update(idleCount int, liveBytes int64) {
	maxLiveBytes := b.managedBytes / 100 * liveHeapPercent
	b.maxIdleCount = int(max(int64(idleCount)+(maxLiveBytes-liveBytes)/estimatedFileBytes, maxLiveBytes/estimatedFileBytes/minCacheDivisor))
	if liveBytes > largeHeapBytes {
		debug.SetGCPercent(largeHeapGCPercent)
	}
	// A limit close to memory that no eviction frees would make the collector run continuously.
	debug.SetMemoryLimit(max(b.managedBytes, liveBytes+liveBytes/5))
}
