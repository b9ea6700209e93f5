package localcluster

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

func TestAgentFailsAndThenWaitsAsConfigured(t *testing.T) {
	l := newFakeCluster(t)
	daemon := startFakeDaemon(t, l, 1, 10)
	requireNoError(t, l.writeFenceTiming(FenceTiming{FailureDuration: time.Hour}))
	if err := runAgent(t, l, "node=1"); err == nil || !strings.Contains(err.Error(), "set to fail") {
		t.Errorf("error = %v within the failure duration", err)
	}
	requireNoError(t, l.writeFenceTiming(FenceTiming{FailureDuration: time.Nanosecond, Delay: time.Hour}))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := RunFenceAgent(ctx, string(l), strings.NewReader("node=1")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %v within the delay, expected %v", err, context.DeadlineExceeded)
	}
	requireStates(t, nil, []int{daemon})
	requireNoError(t, l.writeFenceTiming(FenceTiming{FailureDuration: time.Millisecond, Delay: time.Millisecond}))
	requireNoError(t, runAgent(t, l, "node=1"))
	requireStates(t, []int{daemon}, nil)
}
