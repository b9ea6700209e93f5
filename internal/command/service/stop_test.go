package service

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestOnlyAStopJobInterruptsTheProcess(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	if err := os.WriteFile(filepath.Join(directory, "systemctl"), []byte("#!/bin/sh\neval \"$MOCK_SCRIPT\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	// With a handler, the children get the default disposition even if this process has inherited an ignored SIGINT.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGINT)
	defer stop()
	for script, expected := range map[string]string{
		"echo 7 other.service restart running; echo 8 loftlock.service stop running": "signal: interrupt",
		"echo 7 other.service stop running; echo 8 loftlock.service restart running": "signal: terminated",
		"exit 1": "signal: terminated",
	} {
		t.Setenv("MOCK_SCRIPT", script)
		command := exec.CommandContext(t.Context(), "sleep", "600")
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		err := InterruptUnlessRestarting(t.Context(), "loftlock.service", int32(command.Process.Pid))
		if (err != nil) != (script == "exit 1") {
			t.Errorf("systemctl %q: error = %v", script, err)
		}
		_ = command.Process.Signal(syscall.SIGTERM) // as systemd does next
		if err := command.Wait(); err == nil || err.Error() != expected {
			t.Errorf("systemctl %q: the process ended with %v, expected %s", script, err, expected)
		}
	}
}

func TestPackagedUnitKeepsLocksWithoutRestartKillSignal(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/systemd/loftlock.service")
	for _, expected := range []string{"\nKillSignal=SIGTERM\n", " stop-helper %n\n"} {
		if !strings.Contains(string(unit), expected) {
			t.Errorf("loftlock.service lacks %q (error %v)", expected, err)
		}
	}
}
