package names

import (
	"testing"
	"time"
)

func TestAttributeGate(t *testing.T) {
	var gate AttributeGate
	now := time.Second
	expectReplies := func(expected bool, threadIDs ...uint32) {
		t.Helper()
		for _, threadID := range threadIDs {
			if actual := gate.AdmitReply(threadID, now); actual != expected {
				t.Fatalf("the reply to thread %d has isCacheable = %v: expected %v", threadID, actual, expected)
			}
		}
	}
	expectReplies(true, 1)
	gate.RecordChange()
	expectReplies(true, 1, 2)

	gate.RecordChange()
	expectReplies(false, 1, 2, 3, 1, 2)
	expectReplies(true, 1, 2)

	gate.RecordChange()
	for range 2 {
		expectReplies(false, 0, 0, 0)
		now += 2 * replyTimeout
	}
	expectReplies(true, 0)
}
