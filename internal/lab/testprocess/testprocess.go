// Package testprocess starts processes that do not outlive their test.
package testprocess

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// markerVariable identifies the descendants of one command, also after they have lost their parent and left its session.
const markerVariable = "LOFTLOCK_TEST_PROCESS"

// Start starts command, and returns a channel that is closed once command.Wait has returned.
// The test's cleanup kills the command and each descendant that has kept its environment.
func Start(t testing.TB, command *exec.Cmd) (exited <-chan struct{}) {
	t.Helper()
	marker := markerVariable + "=" + rand.Text()
	command.Env = append(command.Environ(), marker)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		_ = command.Wait()
		close(done)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		testwait.Until(t, fmt.Sprintf("the descendants of %q have exited", command.Args), func() bool { return killMarked(marker) == 0 })
		<-done
	})
	return done
}

// killMarked kills each process that has marker in its environment, and returns their count.
func killMarked(marker string) (processCount int) {
	hasMarker := func(pid int) bool {
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
		return bytes.Contains(environment, []byte(marker))
	}
	procfs.VisitProcesses(func(pid int) {
		if !hasMarker(pid) {
			return
		}
		processCount++
		// The handle is a pidfd, so the second check excludes a reused pid.
		if process, err := os.FindProcess(pid); err == nil {
			if hasMarker(pid) {
				_ = process.Kill()
			}
			_ = process.Release()
		}
	})
	return processCount
}
