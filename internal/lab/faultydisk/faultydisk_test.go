package faultydisk

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestCleanupDoesNotWaitForAnotherMountNamespace(t *testing.T) {
	holder := exec.Command("sleep", "60")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	t.Run("Mount", func(t *testing.T) {
		Mount(t, t.TempDir())
		if err := holder.Start(); err != nil {
			t.Skipf("the test needs a mount namespace: %v", err)
		}
	})
	if holder.Process == nil {
		t.SkipNow()
	}
	_ = holder.Process.Kill() // Wait shows whether it was still running.
	if holder.Wait() == nil {
		t.Error("the cleanup returned only after the process with a copy of the mount had exited")
	}
}
