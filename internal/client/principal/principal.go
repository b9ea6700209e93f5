// Package principal identifies the process whose paths this process locks. That is this process itself, except in the
// helper of the C library.
package principal

import (
	"os"

	"golang.org/x/sys/unix"
)

// pid and procName are zero unless Set was called.
var (
	pid      int
	procName string
)

// Set makes another process the principal. otherProcName is its directory in /proc, which may belong to another PID
// namespace. Set must precede every other call.
func Set(otherPID int, otherProcName string) { pid, procName = otherPID, otherProcName }

// GetPID returns the principal's process ID.
func GetPID() int {
	if pid == 0 {
		return os.Getpid()
	}
	return pid
}

// GetWorkingDirectory returns the principal's working directory as the kernel reports it, and a link that leads there.
func GetWorkingDirectory() (directory, link string, err error) {
	if pid == 0 {
		directory, err = unix.Getwd()
		return directory, ".", err
	}
	link = "/proc/" + procName + "/cwd"
	directory, err = os.Readlink(link)
	return directory, link, err
}

// ReadLink returns the target that the principal sees for the symbolic link at the resolved path linkPath.
func ReadLink(linkPath string) (string, error) {
	switch {
	case pid != 0 && linkPath == "/proc/self":
		return procName, nil
	case pid != 0 && linkPath == "/proc/thread-self":
		return procName + "/task/" + procName, nil
	}
	return os.Readlink(linkPath)
}
