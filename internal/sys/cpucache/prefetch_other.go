//go:build !amd64 && !arm64

package cpucache

import "unsafe"

// Prefetch does nothing: Go has no portable prefetch instruction.
func Prefetch(unsafe.Pointer, int) {}
