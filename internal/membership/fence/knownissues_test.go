package fence

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

func TestHungDeviceDoesNotDelayTheNext(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "expected success within")
	const timeout = 24 * time.Second // The detection of the failure takes the rest of the promised 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := runDevices(ctx, newScriptDevice(t.TempDir(), "hung", "sleep 600"), Device{Agent: "true"}); err != nil {
		t.Errorf("the fence has the result %v, expected success within %v", err, timeout)
	}
}

func TestRenamedMachineIsNotTakenForDeleted(t *testing.T) {
	knownissue.ExpectFailure(t, "the fence of a renamed machine has succeeded")
	agent := writeListingAgent(t, "fence_vmware_rest", "sed 's/$/,/' plugs")
	plugsPath := writeFile(t, filepath.Join(filepath.Dir(agent), "plugs"), "render-7\n")
	config := requirePrepared(t, Device{Agent: agent, Parameters: map[string]string{"plug": "{name}"}})
	if err := CheckOwnPower(t.Context(), config, testTarget, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	writeFile(t, plugsPath, "renamed\n")
	if RunAgents(t.Context(), config, testTarget) == nil {
		t.Error("the fence of a renamed machine has succeeded, and nothing has stopped it")
	}
}
