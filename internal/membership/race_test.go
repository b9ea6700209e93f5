//go:build race

package membership

// The simulator has one goroutine, so the race detector only slows it.
const defaultLargeNodeCount = 200
