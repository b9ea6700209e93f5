package daemon

import (
	"testing"
	"time"
)

func TestSilentNodesExplainAStalledReplayOnlyIfItCanWaitForThem(t *testing.T) {
	const duration, failureTimeout = 1000 * time.Second, 6 * time.Second
	listChurn := func(second uint32) []uint32 { return []uint32{second, second + 1, second + 2} }
	for name, test := range map[string]struct {
		listSilentNodes  func(second uint32) []uint32
		progressInterval time.Duration
		expected         time.Duration
	}{
		"no silent node":         {func(uint32) []uint32 { return nil }, duration, 0},
		"churn":                  {listChurn, duration, (maxSilenceCount-1)*failureTimeout + 3*time.Second},
		"churn beside progress":  {listChurn, 20 * time.Second, duration - time.Second},
		"failing fence in churn": {func(second uint32) []uint32 { return append([]uint32{0}, listChurn(second)...) }, duration, duration - time.Second},
	} {
		var tracker silenceTracker
		var progressTime time.Duration
		for now := time.Second; now < duration; now += time.Second {
			if now%test.progressInterval == 0 {
				progressTime = now
			}
			if tracker.explainsStall(now, progressTime, failureTimeout, test.listSilentNodes(uint32(now/time.Second))) {
				progressTime = now
			}
		}
		if progressTime != test.expected {
			t.Errorf("%s: the stall counts from %v, expected %v", name, progressTime, test.expected)
		}
	}
}
