//go:build !amd64 && !arm64

package arena

import "unsafe"

// prefetchBytes does nothing: Go has no portable prefetch instruction.
func prefetchBytes(unsafe.Pointer, int) {}
