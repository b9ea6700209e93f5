// Package startsignals reports the signals that were ignored when the process
// started. The Go runtime replaces that disposition by its own handler before any
// Go code runs, and os/signal remembers it only for SIGHUP and SIGINT. So the
// others are known only in a build with cgo.
package startsignals

import (
	"os/signal"
	"syscall"
)

// ignoredMask has bit N-1 set if signal N was ignored.
var ignoredMask uint64

// WasIgnored reports whether the process inherited number as ignored.
func WasIgnored(number syscall.Signal) bool {
	return ignoredMask&(1<<(number-1)) != 0 || signal.Ignored(number)
}
