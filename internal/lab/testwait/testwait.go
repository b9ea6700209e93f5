// Package testwait waits in tests for a state that only converges.
package testwait

import (
	"testing"
	"time"
)

const (
	// Timeout bounds a wait that is expected to end. It is no assertion of speed.
	Timeout = 90 * time.Second

	minPollInterval = time.Millisecond
	maxPollInterval = 20 * time.Millisecond
)

// Until polls isDone, and fails the test if it is still false after Timeout.
func Until(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	UntilTimeout(t, Timeout, description, isDone)
}

// UntilTimeout is Until with the given timeout.
func UntilTimeout(t testing.TB, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		isExpired := time.Now().After(deadline)
		if isDone() {
			return
		}
		if isExpired {
			t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(interval)
	}
}
