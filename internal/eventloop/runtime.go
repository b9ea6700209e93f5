package eventloop

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// processorCount leaves processors beside the loop for leases, handshakes and
	// the garbage collector. Each further one costs memory and wake-ups.
	processorCount = 3
	// gcPercent keeps the Go heap's slack, which no memory cap counts, near 1 MiB.
	gcPercent = 25
)

// DedicateProcess sets up the Go runtime of a process whose main work is one
// dedicated Loop. GOGC in the environment takes precedence.
func DedicateProcess() {
	runtime.GOMAXPROCS(processorCount)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
