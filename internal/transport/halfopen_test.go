package transport

import "testing"

func TestSocketCountIncludesTheOpenListeners(t *testing.T) {
	const listenerCount = 3
	for range listenerCount {
		listenForTest(t, Options{})
	}
	if count := countTCPSockets(); count < listenerCount {
		t.Errorf("countTCPSockets = %d, expected at least %d", count, listenerCount)
	}
}
