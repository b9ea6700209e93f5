package procfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// repeatVisit repeats an incomplete visit, as the callers do.
func repeatVisit(t *testing.T, listPIDs func() ([]int, error), visit func(pid int)) {
	t.Helper()
	if newPIDCursor() == nil {
		t.Skip("the kernel does not report the last PID")
	}
	for deadline := time.Now().Add(time.Minute); !visitProcesses(listPIDs, visit); {
		if time.Now().After(deadline) {
			t.Fatal("no visit was complete within a minute")
		}
	}
}

func TestVisitEndsAlthoughEachListingHasNewProcess(t *testing.T) {
	var newest *exec.Cmd
	stopNewest := func() {
		if newest != nil {
			_, _ = newest.Process.Kill(), newest.Wait() // Wait reports the signal.
		}
	}
	defer stopNewest()
	isVisited := map[int]bool{}
	repeatVisit(t, func() ([]int, error) {
		pids, err := ListPIDs()
		next := exec.Command("sleep", "600")
		if err := next.Start(); err != nil {
			t.Fatal(err)
		}
		stopNewest()
		newest = next
		return pids, err
	}, func(pid int) { isVisited[pid] = true })
	if !isVisited[newest.Process.Pid] {
		t.Errorf("process %d, which started after the last listing, was not visited", newest.Process.Pid)
	}
}

// Directly before its visit, the holder of a pipe passes it to a new child and closes its own descriptor.
func TestVisitFollowsDescriptorThroughForks(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	holder := exec.Command("python3", "-c", `
import os
os.write(1, b"%d\n" % os.getpid())
while os.read(0, 1):
    if child := os.fork():
        os.close(0)
        os.write(1, b"%d\n" % child)
        os.wait()
        break`)
	if holder.Stdin = reader; holder.Err != nil {
		t.Skip(holder.Err)
	}
	output, err := holder.StdoutPipe()
	if err := errors.Join(err, holder.Start(), reader.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = writer.Close(), holder.Wait() }()
	holderPID, remainingForkCount, isFound := 0, 20, false
	readHolderPID := func() {
		if _, err := fmt.Fscanln(output, &holderPID); err != nil {
			t.Fatal(err)
		}
	}
	readHolderPID()
	repeatVisit(t, ListPIDs, func(pid int) {
		switch {
		case pid != holderPID:
		case remainingForkCount == 0:
			isFound = true
		default:
			remainingForkCount--
			_, _ = writer.WriteString("x") // readHolderPID reports a failure.
			readHolderPID()
		}
	})
	if !isFound {
		t.Errorf("the visit ended without process %d, with %d forks left", holderPID, remainingForkCount)
	}
}
