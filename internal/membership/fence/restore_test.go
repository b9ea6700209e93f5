package fence

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestRestoreAccessUndoesNoFence(t *testing.T) {
	t.Parallel()
	for confirmationCount, expectedActions := range []string{"", "on off", "on"} {
		agent := filepath.Join(t.TempDir(), "agent")
		install := exec.Command("install", "-m", "755", "/dev/stdin", agent)
		install.Stdin = strings.NewReader("#!/bin/sh\nsed -n 's/^action=//p' >>\"$0.log\"\n")
		if err := install.Run(); err != nil {
			t.Fatal(err)
		}
		config := Config{Devices: []Device{{Agent: agent, Timeout: time.Minute, Traits: Traits{NeedsUnfencing: true}}}}
		ctx, stopDaemon := context.WithCancel(t.Context())
		callCount := 0
		err := RestoreAccess(ctx, config, Target{Node: 1}, func() bool {
			if callCount++; callCount > confirmationCount {
				stopDaemon()
			}
			return ctx.Err() == nil
		})
		stopDaemon()
		log, _ := os.ReadFile(agent + ".log") // It is missing without an action.
		if actions := strings.Join(strings.Fields(string(log)), " "); actions != expectedActions ||
			errors.Is(err, errMayBeFenced) != (confirmationCount < 2) {
			t.Errorf("with %d confirmations: actions %q and error %v, expected actions %q", confirmationCount, actions, err, expectedActions)
		}
	}
}
