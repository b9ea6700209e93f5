package fence

import (
	"context"
	"testing"
	"time"
)

func TestHungDeviceDoesNotDelayTheNext(t *testing.T) {
	t.Parallel()
	const timeout = 24 * time.Second // The detection of the failure takes the rest of the promised 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := runDevices(ctx, newScriptDevice(t.TempDir(), "hung", "sleep 600"), Device{Agent: "true"}); err != nil || ctx.Err() != nil {
		t.Errorf("the fence has the result %v, expected success within %v", err, timeout)
	}
}

func TestSlowDeviceOutlastsTheFailureOfTheNext(t *testing.T) {
	directory := t.TempDir()
	slow := newScriptDevice(directory, "slow", "until [ -e failed ]; do sleep 0.01; done; sleep 0.1")
	failing := newScriptDevice(directory, "failing", "touch failed; exit 1")
	if _, err := runGroups(t.Context(), [][]Device{{slow}, {failing}}, testTarget, time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestNextDeviceWaitsForTheCrashAgent(t *testing.T) {
	directory := t.TempDir()
	crash := newScriptDevice(directory, "crash", "sleep 0.2; printf a >>order; exit 1")
	crash.Traits.AgentName = crashAgent
	_, err := runGroups(t.Context(), [][]Device{{crash}, {newScriptDevice(directory, "power", "printf b >>order")}}, testTarget, time.Millisecond)
	if order := readFile(t, directory, "order"); err != nil || order != "ab" {
		t.Errorf("the devices ran in the order %q with the result %v", order, err)
	}
}
