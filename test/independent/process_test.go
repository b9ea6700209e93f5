package independent

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// process is a child of the harness.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// startProcess starts command with its standard error appended to logPath, and calls onExit before exited is closed.
func startProcess(command *exec.Cmd, logPath string, onExit func()) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stderr = logFile
	command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{command, make(chan struct{})}
	go func() {
		_ = command.Wait() // onExit reads ProcessState.
		onExit()
		close(p.exited)
	}()
	return p, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// hasEnded reports whether no thread of the process can run. isRunning stays true for longer, until onExit has returned.
func (p *process) hasEnded() bool {
	for _, stat := range readThreadFiles(p.command.Process.Pid, "stat") {
		if state, _ := parseStat(stat); state != "Z" && state != "X" {
			return p.command.Process.Signal(syscall.Signal(0)) != nil // Its ID may have been reused.
		}
	}
	return true
}

func (p *process) waitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// sendSignal has no effect on a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// killTree stops the process and its descendants, kills them, and returns once none can run.
func (p *process) killTree() {
	if p.command.Process.Signal(syscall.SIGSTOP) == nil {
		descendants := stopDescendants(p.command.Process.Pid)
		for _, descendant := range descendants {
			_ = descendant.Kill() // It may have exited.
		}
		for _, descendant := range descendants {
			waitForThreadStates(descendant.Pid, "ZX")
			_ = descendant.Release()
		}
		p.sendSignal(syscall.SIGKILL)
	}
	<-p.exited
}

// stopDescendants needs parentID to have been sent SIGSTOP. A stopped parent reaps no child, so the IDs are not reused.
func stopDescendants(parentID int) (descendants []*os.Process) {
	waitForThreadStates(parentID, "TZX")
	isStopped := map[int]bool{}
	// A child that exits meanwhile may leave orphans to parentID, so the list is read until it is stable.
	for previousCount := -1; previousCount != len(isStopped); {
		previousCount = len(isStopped)
		for _, childID := range listChildren(parentID) {
			if isStopped[childID] {
				continue
			}
			isStopped[childID] = true
			if child, err := os.FindProcess(childID); err == nil && child.Signal(syscall.SIGSTOP) == nil {
				descendants = append(append(descendants, child), stopDescendants(childID)...)
			}
		}
	}
	return descendants
}

// listChildren reads the kernel's lists of children, which exist only with CONFIG_PROC_CHILDREN, and otherwise scans.
func listChildren(parentID int) (childIDs []int) {
	lists := readThreadFiles(parentID, "children")
	if len(lists) == 0 {
		return scanChildren(parentID)
	}
	for field := range strings.FieldsSeq(strings.Join(lists, " ")) {
		if childID, err := strconv.Atoi(field); err == nil {
			childIDs = append(childIDs, childID)
		}
	}
	return childIDs
}

// scanChildren reads the parent of every process, which is slow on a busy machine.
func scanChildren(parentID int) (childIDs []int) {
	entries, _ := os.ReadDir("/proc") // TestChildrenAreFound fails without it.
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "stat")) // The process may have exited.
		if _, actualParentID := parseStat(string(stat)); actualParentID == parentID {
			childIDs = append(childIDs, processID)
		}
	}
	return childIDs
}

// parseStat returns zero values if stat is empty. The fields follow the command's name, which may contain parentheses.
func parseStat(stat string) (state string, parentID int) {
	_, _ = fmt.Sscan(stat[strings.LastIndexByte(stat, ')')+1:], &state, &parentID)
	return state, parentID
}

// waitForThreadStates waits until each thread's state is one of states. The wait is bounded, because
// a thread in vfork or in a FUSE request does not stop, and another process may send SIGCONT.
func waitForThreadStates(processID int, states string) {
	timeout := 10 * time.Second
	if strings.Contains(states, "T") {
		timeout = 200 * time.Millisecond
	}
	waitUntil(timeout, time.Millisecond, func() bool {
		for _, stat := range readThreadFiles(processID, "stat") {
			if state, _ := parseStat(stat); !strings.Contains(states, state) {
				return false
			}
		}
		return true
	})
}

func readThreadFiles(processID int, name string) (contents []string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", processID, name))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			contents = append(contents, string(content))
		}
	}
	return contents
}

// readResidentBytes returns zero for a process that has exited.
func readResidentBytes(processID int) int64 {
	var totalPages, residentPages int64
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	_, _ = fmt.Sscan(string(content), &totalPages, &residentPages)
	return residentPages * int64(os.Getpagesize())
}

func waitUntil(timeout, interval time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestChildrenAreFound(t *testing.T) {
	parent, err := startProcess(exec.Command("sh", "-c", "sleep 60 & sleep 60 & wait"), filepath.Join(t.TempDir(), "log"), func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer parent.killTree()
	var listed, scanned []int
	if !waitUntil(recoveryTimeout, 10*time.Millisecond, func() bool {
		listed, scanned = listChildren(parent.command.Process.Pid), scanChildren(parent.command.Process.Pid)
		return len(listed) == 2 && slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(scanned)))
	}) {
		t.Fatalf("listChildren returned %v and scanChildren %v, expected the same two processes", listed, scanned)
	}
}

func TestKillOfAnEndedClientIsNotRecorded(t *testing.T) {
	isReaped, mayReturn := make(chan struct{}), make(chan struct{})
	started, err := startProcess(exec.Command("sleep", "600"), filepath.Join(t.TempDir(), "log"), func() {
		close(isReaped)
		<-mayReturn
	})
	if err != nil {
		t.Fatal(err)
	}
	defer close(mayReturn)
	killCount := 0
	client := &clientProcess{process: started, recordEvent: func(event) { killCount++ }}
	client.recordKill()
	started.sendSignal(syscall.SIGKILL)
	<-isReaped
	if client.recordKill(); killCount != 1 {
		t.Errorf("%d kills were recorded, expected only that of the running process", killCount)
	}
}
