package registry

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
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
