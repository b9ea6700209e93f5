package independent

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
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
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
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
		for _, content := range readThreadFiles(parentID, "children") {
			for field := range strings.FieldsSeq(content) {
				childID, err := strconv.Atoi(field)
				if err != nil || isStopped[childID] {
					continue
				}
				isStopped[childID] = true
				if child, err := os.FindProcess(childID); err == nil && child.Signal(syscall.SIGSTOP) == nil {
					descendants = append(append(descendants, child), stopDescendants(childID)...)
				}
			}
		}
	}
	return descendants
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
			if _, fields, _ := strings.Cut(stat, ") "); fields != "" && !strings.Contains(states, fields[:1]) {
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
