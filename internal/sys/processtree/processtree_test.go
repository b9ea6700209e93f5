package processtree

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func waitForStopState(t *testing.T, pid int, expected bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if stat, _ := readProcessStat(pid); stat.isStopped == expected {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until isStopped of process %d is %v", pid, expected)
		}
	}
}

func TestTreeContinuesOnlyWhatItStopped(t *testing.T) {
	for _, usesScan := range []bool{false, true} {
		tree := New()
		tree.hasChildLists = tree.hasChildLists && !usesScan
		tree.ExcludeChildren(0)
		var pids []int
		for range 2 {
			child := exec.Command("sleep", "100")
			if err := child.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _, _ = child.Process.Kill(), child.Wait() })
			pids = append(pids, child.Process.Pid)
		}
		if actual := tree.listChildren(tree.rootPID); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(pids))) {
			t.Fatalf("children are %v, expected %v", actual, pids)
		}
		runningPID, suspendedPID := pids[0], pids[1]
		_ = unix.Kill(suspendedPID, unix.SIGSTOP)
		waitForStopState(t, suspendedPID, true)
		tree.StopAll()
		waitForStopState(t, runningPID, true)
		tree.ContinueAll()
		waitForStopState(t, runningPID, false)
		if stat, _ := readProcessStat(suspendedPID); !stat.isStopped {
			t.Fatal("ContinueAll continued a process that job control had stopped")
		}
	}
}
