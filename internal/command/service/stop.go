package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// Before version 244, systemd sends KillSignal for both a stop and a restart. So a unit's KillSignal is the one that
// keeps the locks, and its ExecStop ends the process first if the job is a stop.

// InterruptUnlessRestarting sends SIGINT to process pid and waits for its exit, unless systemd is restarting unit.
// If systemd does not answer, it sends nothing: a stop that is taken for a restart ends with a fence, and kills no job by mistake.
func InterruptUnlessRestarting(ctx context.Context, unit string, pid int32) error {
	jobs, err := runProgram(ctx, "systemctl", "list-jobs", "--no-legend", "--full")
	if err != nil {
		return fmt.Errorf("cannot tell a stop of %s from a restart: %w", unit, err)
	}
	for line := range strings.Lines(jobs) {
		if fields := strings.Fields(line); len(fields) == 4 && fields[1] == unit && strings.HasSuffix(fields[2], "restart") {
			return nil
		}
	}
	target, _ := registry.IdentifyProcess(pid)
	process, err := os.FindProcess(int(pid))
	if err == nil {
		err = process.Signal(syscall.SIGINT)
	}
	if err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal process %d of %s: %w", pid, unit, err)
	}
	return waitUntil(ctx, func() bool { return !target.IsRunning() })
}
