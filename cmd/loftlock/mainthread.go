package main

import (
	"os"
	"runtime"
	"slices"
)

// A mount, its page guard and its daemon drop cached pages, which can block a thread even after SIGKILL. The watchdog
// recognizes such a blocked exit by a main thread that is a zombie, so that thread must do no work
// (journal/bug-page-guard-blocks-on-main-thread.md).

// isMainThreadReserved is also set for an argument that only equals one of those commands, which is harmless.
var isMainThreadReserved = slices.ContainsFunc(os.Args[1:], func(argument string) bool {
	return argument == "mount" || argument == "serve" || argument == pageGuardCommandName
})

// Only a lock in an init function keeps the main goroutine on the main thread, and all others off it.
func init() {
	if isMainThreadReserved {
		runtime.LockOSThread()
	}
}

// runOffMainThread runs execute on another thread if the main thread is reserved. The main goroutine calls it.
func runOffMainThread(execute func() error) error {
	if !isMainThreadReserved {
		return execute()
	}
	result := make(chan error)
	go func() { result <- execute() }()
	return <-result
}
