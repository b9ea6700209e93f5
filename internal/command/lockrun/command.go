package lockrun

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// defaultSearchPath is what execvp(3) searches if PATH is not set.
const defaultSearchPath = "/bin:/usr/bin"

// childEvent reports a change among the supervisor's children.
type childEvent struct {
	// commandPID is set once, when the command has started.
	commandPID int
	// outcome is set once, when the command has exited or could not start.
	outcome *controlPacket
	// isLast is set when no descendant is left.
	isLast bool
	// wasInterrupted is set if a signal has ended a child since the last event.
	wasInterrupted bool
}

// findProgram searches PATH as a shell does, including its relative entries.
func findProgram(name string) (string, error) {
	if _, isSet := os.LookupEnv("PATH"); !isSet {
		_ = os.Setenv("PATH", defaultSearchPath)
		defer os.Unsetenv("PATH")
	}
	path, err := exec.LookPath(name)
	if errors.Is(err, exec.ErrDot) {
		return path, nil
	}
	if failed, isLookupError := errors.AsType[*exec.Error](err); isLookupError {
		return "", newExecError(name, failed.Err)
	}
	return path, err
}

func newExecError(name string, cause error) error {
	return fmt.Errorf("cannot execute %q: %w", name, cause)
}

// runCommand starts the command in group and reaps children until none is
// left. It has its own goroutine because exec can block on a slow file system.
// With mustKeepUser, set-user-ID programs such as sudo gain no privilege.
func runCommand(path string, arguments []string, group jobGroup, mustKeepUser bool, events chan<- childEvent) {
	if mustKeepUser {
		runtime.LockOSThread() // The attribute belongs to the thread.
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			events <- childEvent{outcome: newFailureOutcome(failure{ExitSystemError, os.NewSyscallError("prctl(PR_SET_NO_NEW_PRIVS)", err)}), isLast: true}
			return
		}
	}
	commandPID, err := group.startProcess(path, arguments)
	if errors.Is(err, unix.ENOEXEC) { // As in execvp(3), a file without a header is a shell script.
		commandPID, err = group.startProcess("/bin/sh", append([]string{"sh", path}, arguments[1:]...))
	}
	if err != nil {
		outcome := newFailureOutcome(failure{ExitExecFailure, newExecError(arguments[0], err)})
		events <- childEvent{outcome: outcome, isLast: true}
		return
	}
	events <- childEvent{commandPID: commandPID}

	var event childEvent
	for waitFlags := unix.WCONTINUED; ; {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, waitFlags, nil)
		event.wasInterrupted = event.wasInterrupted || pid > 0 && isSignalStatus(status)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			event.isLast = true
			events <- event
			return
		case pid == 0 || status.Continued():
			events <- event
			event, waitFlags = childEvent{}, unix.WCONTINUED
		case pid == commandPID:
			// The outcome is sent once a poll has shown whether descendants remain.
			event.outcome, commandPID, waitFlags = newStatusOutcome(status), 0, unix.WNOHANG
		}
	}
}

// isSignalStatus reports whether a signal ended the process or, if that is a shell, its last command.
func isSignalStatus(status unix.WaitStatus) bool {
	return status.Signaled() || status.ExitStatus() > signalExitBase && status.ExitStatus() <= signalExitBase+maxSignal
}

func newStatusOutcome(status unix.WaitStatus) *controlPacket {
	if status.Signaled() {
		return newSignalOutcome(status.Signal())
	}
	return &controlPacket{ExitCode: status.ExitStatus()}
}

// releaseInheritedDescriptors closes what this process inherited, other than
// shared, so that a reader of the command's output does not wait for it.
func releaseInheritedDescriptors(shared sharedConnection) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0)
		isShared := descriptor == shared.socket || descriptor == shared.receiver
		if err == nil && flags&unix.FD_CLOEXEC == 0 && descriptor > unix.Stderr && !isShared {
			_ = unix.Close(descriptor)
		}
	}
	if null, err := unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0); err == nil {
		for descriptor := range unix.Stderr + 1 {
			_ = unix.Dup3(null, descriptor, 0)
		}
	}
	_ = unix.Chdir("/")
}
