package procfs

import (
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestParseStat(t *testing.T) {
	const fields = " Z 7 0 0 0 -1 0 0 0 0 0 0 0 0 0 20 0 2 0 12345 0 0\n"
	for _, command := range []string{"sleep", "", "a) S 1 (b"} {
		expected := Stat{Command: command, State: 'Z', ParentPID: 7, ThreadCount: 2, StartTicks: 12345}
		if actual, isValid := parseStat([]byte("42 (" + command + ")" + fields)); !isValid || actual != expected || actual.HasExited() {
			t.Errorf("stat is %+v (isValid %v), expected %+v, which has not exited", actual, isValid, expected)
		}
	}
	for _, content := range []string{"", "42 (sleep" + fields, "42 sleep)" + fields, "42 (sleep) S 7 "} {
		if stat, isValid := parseStat([]byte(content)); isValid {
			t.Errorf("%q was parsed as %+v, expected it to be invalid", content, stat)
		}
	}
}

func TestChildIsListedUntilItIsReaped(t *testing.T) {
	child := exec.Command("sleep", "100")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	pid := child.Process.Pid
	children, err := ScanChildren()
	if err != nil || !slices.Contains(children[os.Getpid()], pid) || HasChildLists() && !slices.Contains(ReadChildren(os.Getpid()), pid) {
		t.Errorf("error %v; expected both ScanChildren and ReadChildren to list process %d", err, pid)
	}
	if threads := ReadThreadStats(pid); len(threads) != 1 || threads[0].ParentPID != os.Getpid() {
		t.Errorf("threads are %+v, expected one whose parent is %d", threads, os.Getpid())
	}
	_, _ = child.Process.Kill(), child.Wait()
	if stat, err := ReadStat(pid); err == nil {
		t.Errorf("reaped process %d has the state %+v, expected an error", pid, stat)
	}
}
