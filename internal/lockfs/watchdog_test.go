package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// The parent reaps the exited process directly after the watchdog has read its status for the first time.
func TestWatchdogIgnoresReapedProcess(t *testing.T) {
	t.Parallel()
	f, directory := &fixture{TB: t}, t.TempDir()
	exited := exec.Command("true")
	reader, writer, err := os.Pipe()
	f.check(errors.Join(err, exited.Start()))
	defer reader.Close()
	_, err = fmt.Fprintln(writer, "missing", os.Getpid())
	f.check(errors.Join(err, writer.Close()))
	watchdog := exec.CommandContext(clustertest.NewContext(t), "/bin/sh", "-c", `
		grep() { command grep "$@"; status=$?; touch searched; until test -e reaped; do sleep 0.01; done; return $status; }
		umount() { touch aborted; }
		`+watchdogScript+" wait", "sh", fmt.Sprint(exited.Process.Pid), directory)
	watchdog.Dir, watchdog.ExtraFiles = directory, []*os.File{reader}
	f.check(watchdog.Start())
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	clustertest.WaitUntil(t, "the watchdog has read the status", func() bool { return hasFile("searched") })
	f.check(exited.Wait())
	f.writeFile(filepath.Join(directory, "reaped"), "")
	if f.check(watchdog.Wait()); hasFile("aborted") {
		t.Error("the watchdog has aborted the connection after a complete exit")
	}
}

// The watchdog would miss a killed process whose main thread is blocked in a notification.
func TestMainThreadOfMountIsReserved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	mount := f.mounts[0]
	defer f.killMount(mount) // The fixture's cleanup would take the dump for a failure.
	f.check(mount.command.Process.Signal(unix.SIGUSR1))
	var mainGoroutine string
	clustertest.WaitUntil(t, "the mount has printed its main goroutine", func() bool {
		mainGoroutine = regexp.MustCompile(`(?s)goroutine 1 \[.*?main\.main`).FindString(mount.stderr.String())
		return mainGoroutine != ""
	})
	if !strings.Contains(mainGoroutine, "locked to thread") || strings.Contains(mainGoroutine, "lockfs") {
		t.Errorf("expected a main goroutine that is locked to its thread and does not serve:\n%s", mainGoroutine)
	}
}
