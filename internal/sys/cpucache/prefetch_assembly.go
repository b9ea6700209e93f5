//go:build amd64 || arm64

package cpucache

import "unsafe"

// Prefetch starts to load the cache lines of length bytes at address, which
// need not be mapped. Unlike a load, it does not delay later instructions.
//
//go:noescape
func Prefetch(address unsafe.Pointer, length int)
