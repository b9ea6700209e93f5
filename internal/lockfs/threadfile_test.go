package lockfs

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReusedThreadFileIsCurrent(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := &fixture{TB: t}
	output, threadID := f.openFile(os.DevNull, os.O_WRONLY), uint32(unix.Gettid())
	for range 3 {
		previousCount := readIOCounters(threadID).getCount("syscw")
		_, err := output.WriteString("x")
		if f.check(err); readIOCounters(threadID).getCount("syscw") <= previousCount {
			t.Errorf("syscw is still %d after a write", previousCount)
		}
	}
	child := exec.Command("sleep", "1000")
	f.check(child.Start())
	runningStatus := readThreadFile(uint32(child.Process.Pid), "status")
	f.check(child.Process.Kill())
	_ = child.Wait() // It reports the signal.
	if status := readThreadFile(uint32(child.Process.Pid), "status"); runningStatus == "" || status == runningStatus {
		t.Errorf("the status is %q before the exit and %q after it: expected a status, and then none", runningStatus, status)
	}
}
