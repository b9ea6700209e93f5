package localcluster

import (
	"context"
	"errors"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// PauseProcess sends SIGSTOP to process pid and waits until its threads have
// stopped, which takes milliseconds on a busy machine.
func PauseProcess(pid int) error {
	ctx, cancel := context.WithTimeout(context.Background(), fenceTimeout)
	defer cancel()
	process, _ := registry.IdentifyProcess(int32(pid))
	if process.PID == registry.UnknownPID {
		return nil // It has exited.
	}
	paused := registry.NewProcessSet(nil)
	return errors.Join(paused.AddProcess(process), paused.WaitUntilFrozen(ctx), paused.Close())
}

// sleep waits for duration or until ctx ends.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
