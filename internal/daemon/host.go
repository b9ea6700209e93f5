package daemon

import (
	"fmt"
	"os/exec"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// CheckHost checks that this machine has the key, the users, the groups and the
// programs that settings names. A missing fence program would otherwise show only
// after a failure, when it keeps the dead node's locks held.
func CheckHost(settings *config.Config) error {
	if _, err := config.ReadKey(settings.KeyFile); err != nil {
		return err
	}
	if _, err := newAccessPolicy(settings.Socket); err != nil {
		return err
	}
	for _, device := range settings.Fence.Devices {
		if _, err := exec.LookPath(device.Agent); err != nil {
			return fmt.Errorf("fence.device.agent: %w", err)
		}
	}
	if command := settings.Fence.PostFenceCommand; len(command) > 0 {
		if _, err := exec.LookPath(command[0]); err != nil {
			return fmt.Errorf("fence.post_fence_command: %w", err)
		}
	}
	return nil
}
