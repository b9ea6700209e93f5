//go:build !race

package membership

const defaultLargeNodeCount = 1000

const matrixCellStride = 1
