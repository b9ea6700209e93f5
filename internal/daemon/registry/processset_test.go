package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestKillDoesNotWaitForATracer(t *testing.T) {
	const childVariable = "LOFTLOCK_TEST_TRACEE"
	if os.Getenv(childVariable) != "" {
		fmt.Println("started")
		time.Sleep(time.Minute)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.StdoutPipe()
	if err = errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	_, readError := output.Read(make([]byte, 1))
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", child.Process.Pid))
	if err = errors.Join(readError, err); err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread() // The end of the test ends this thread, and so the tracing.
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); unix.PtraceAttach(id) != nil {
			t.Skip("the test needs ptrace")
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	process, _ := IdentifyProcess(int32(child.Process.Pid))
	victims := NewProcessSet(nil)
	if err := errors.Join(victims.AddProcess(process), victims.AddDescendants(ctx), victims.KillAll(ctx)); err != nil {
		t.Fatal(err)
	}
}

// createCgroup returns the directory of a new version 2 cgroup below that of this process, or skips the test.
func createCgroup(t *testing.T) string {
	t.Helper()
	mounts, mountsError := os.ReadFile("/proc/self/mounts")
	groups, groupsError := os.ReadFile("/proc/self/cgroup")
	mount := regexp.MustCompile(`(?m)^\S+ (\S+) cgroup2 `).FindSubmatch(mounts)
	group := regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(groups)
	if mount == nil || group == nil {
		t.Skipf("the test needs cgroup version 2: %v", errors.Join(mountsError, groupsError))
	}
	directory := filepath.Join(string(mount[1]), string(group[1]), fmt.Sprint("loftlock-test-", os.Getpid()))
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Skipf("the test needs root or a delegated cgroup: %v", err)
	}
	t.Cleanup(func() { _ = os.Remove(directory) })
	return directory
}

func TestKillDoesNotWaitForAFrozenCgroup(t *testing.T) {
	directory := createCgroup(t)
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	writeFile := func(name string, value int) error {
		return os.WriteFile(filepath.Join(directory, name), []byte(strconv.Itoa(value)), 0)
	}
	if err := errors.Join(writeFile("cgroup.procs", child.Process.Pid), writeFile("cgroup.freeze", 1)); err != nil {
		t.Skipf("the test needs the cgroup freezer: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for isFrozen := false; !isFrozen; time.Sleep(time.Millisecond) {
		events, err := os.ReadFile(filepath.Join(directory, "cgroup.events"))
		if err = errors.Join(err, ctx.Err()); err != nil {
			t.Fatal(err)
		}
		isFrozen = bytes.Contains(events, []byte("frozen 1"))
	}
	process, _ := IdentifyProcess(int32(child.Process.Pid))
	victims := NewProcessSet(nil)
	if err := errors.Join(victims.AddProcess(process), victims.AddDescendants(ctx), victims.KillAll(ctx)); err != nil {
		t.Fatal(err)
	}
	if process.IsRunning() {
		t.Fatal("the frozen process still runs")
	}
}
