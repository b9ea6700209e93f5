//go:build race

package membership

// The simulator has one goroutine, so the race detector only slows it.
const defaultLargeNodeCount = 200

// matrixCellStride makes TestFaultMatrix run a sample of its cells. A simulation has only one goroutine.
const matrixCellStride = 41
