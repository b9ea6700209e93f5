package callerinfo

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReusedThreadFileIsCurrent(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer output.Close()
	threadID := uint32(unix.Gettid())
	for range 3 {
		previousCount := ReadIOCounters(threadID).GetCount("syscw")
		_, err := output.WriteString("x")
		if requireNoError(t, err); ReadIOCounters(threadID).GetCount("syscw") <= previousCount {
			t.Errorf("syscw is still %d after a write", previousCount)
		}
	}
	child := exec.Command("sleep", "1000")
	requireNoError(t, child.Start())
	runningStatus := ReadFile(uint32(child.Process.Pid), "status")
	requireNoError(t, child.Process.Kill())
	_ = child.Wait() // It reports the signal.
	if status := ReadFile(uint32(child.Process.Pid), "status"); runningStatus == "" || status == runningStatus {
		t.Errorf("the status is %q before the exit and %q after it: expected a status, and then none", runningStatus, status)
	}
}

func TestDecodeTransfers(t *testing.T) {
	for content, expected := range map[string][]Transfer{
		fmt.Sprint(unix.SYS_PWRITEV2, " 0x3 0x1000 0x2 0x40 0x0 0x10 0x7ffc 0x4010\n"): {
			{TransferCall{IsWrite: true, IsVectored: true, hasOffset: true, hasFlags: true}, 3, 0x1000, 2, 0x40, unix.RWF_APPEND},
		},
		fmt.Sprint(unix.SYS_READ, " 0x3 0x1000 0x2 0x40 0x0 0x10 0x7ffc 0x4010\n"): {{TransferCall{}, 3, 0x1000, 2, CurrentOffset, 0}},
		fmt.Sprint(unix.SYS_READ, " 0x3 0x1000 0x2 0x40 0x0 0x10 0x0 0x0\n"):       nil, // a worker of io_uring
		"-1 0x7ffc 0x4010\n": nil, // a page fault
		"running\n":          nil,
	} {
		number, arguments, isKnown := ParseCallArguments(content)
		if actual := DecodeTransfers(0, number, arguments, isKnown); !slices.Equal(actual, expected) {
			t.Errorf("the transfers of %q are %+v: expected %+v", content, actual, expected)
		}
	}
}
