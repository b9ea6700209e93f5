package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// systemd stops unrelated units at the same time, and a unit that needs the network cannot be
// ordered before all others. The units that run these functions stop before the daemon and the
// mounts do, so those serve until the machine's jobs have exited.

const (
	// ClientExitTimeout is how long systemd itself waits between SIGTERM and SIGKILL by default.
	ClientExitTimeout = 90 * time.Second
	// shutdownUnitPrefix starts the names of the units that call WaitForOtherUnits.
	shutdownUnitPrefix = "loftlock-shutdown"
	// minIdlePollCount covers the moment between one unit's stop and that of the next in order.
	minIdlePollCount = 3
)

// IsSystemStopping reports whether systemd is shutting the machine down.
func IsSystemStopping(ctx context.Context) bool {
	state, _ := runProgram(ctx, "systemctl", "is-system-running") // It fails in every state but "running".
	return state == "stopping"
}

// WaitForOtherUnits returns once no other unit is stopping. Each has its own stop timeout.
// A unit that is ordered to stop after the caller has a waiting job, not a running one.
func WaitForOtherUnits(ctx context.Context) error {
	idlePollCount := 0
	return waitUntil(ctx, func() bool {
		idlePollCount++
		jobs, err := runProgram(ctx, "systemctl", "list-jobs", "--no-legend", "--full")
		if err != nil || hasStoppingUnit(jobs) {
			idlePollCount = 0
		}
		return idlePollCount >= minIdlePollCount
	})
}

// hasStoppingUnit reads lines of the form "ID UNIT TYPE STATE".
func hasStoppingUnit(jobs string) bool {
	for line := range strings.Lines(jobs) {
		fields := strings.Fields(line)
		isStopping := len(fields) == 4 && fields[2] == "stop" && fields[3] == "running"
		if isStopping && !strings.HasPrefix(fields[1], shutdownUnitPrefix) {
			return true
		}
	}
	return false
}

// StopClients ends the clients of the daemon in dataDirectory with SIGTERM, and with SIGKILL after
// exitTimeout. systemd would signal those that outlive their unit only after the daemon has stopped,
// and a daemon that leaves a holder behind is fenced.
func StopClients(ctx context.Context, dataDirectory string, exitTimeout time.Duration) error {
	snapshot, err := registry.Read(dataDirectory)
	if err != nil {
		return err
	}
	clients := slices.DeleteFunc(snapshot.Clients, func(client registry.Process) bool {
		return client.PID == registry.UnknownPID
	})
	if signalAndWait(ctx, clients, syscall.SIGTERM, exitTimeout) == nil {
		return nil
	}
	return signalAndWait(ctx, clients, syscall.SIGKILL, ClientExitTimeout)
}

func signalAndWait(ctx context.Context, clients []registry.Process, signal os.Signal, timeout time.Duration) error {
	for _, client := range clients {
		// The handle is opened before the start time is compared, so a reused PID gets no signal.
		process, err := os.FindProcess(int(client.PID))
		if err == nil && client.IsRunning() {
			err = process.Signal(signal)
		}
		if err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("signal client process %d: %w", client.PID, err)
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("a client still runs after %v", timeout))
	defer cancel()
	return waitUntil(ctx, func() bool { return !slices.ContainsFunc(clients, registry.Process.IsRunning) })
}
