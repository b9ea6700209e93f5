package daemon

import (
	"os/exec"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

func TestSlowSearchDoesNotFailAnEviction(t *testing.T) {
	d := &Daemon{config: config.Default(), ctx: t.Context()}
	var users []registry.Process
	for range 8 {
		child := exec.CommandContext(t.Context(), "sleep", "100")
		checkError(t, child.Start())
		t.Cleanup(func() { _ = child.Wait() })
		process, _ := registry.IdentifyProcess(int32(child.Process.Pid))
		users = append(users, process)
	}
	checkError(t, d.killClients(nil, func(...registry.Session) []registry.Process {
		time.Sleep(d.config.FailureTimeout)
		return users
	}))
	for _, process := range users {
		if process.IsRunning() {
			t.Errorf("process %d still runs", process.PID)
		}
	}
}

func TestSlowSearchDoesNotFailEvictionOfMount(t *testing.T) {
	t.Parallel()
	d := &Daemon{config: config.Default(), ctx: t.Context()}
	d.inheritedDevices.devices = []recordedDevice{{}}
	checkError(t, d.killMountUsers(registry.Process{}, func(uint64) ([]int32, error) {
		time.Sleep(d.config.FailureTimeout)
		return nil, nil
	}))
}
