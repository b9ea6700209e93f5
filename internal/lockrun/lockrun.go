// Package lockrun implements `loftlock run`: a command and its descendants run
// only while a lock is valid.
//
// Two processes share one connection to the daemon:
//
//	launcher      the process that the user started; relays signals and the exit status
//	└ supervisor  connects, locks, and stops, continues or kills its descendants
//	  └ command   in the launcher's process group, so that the terminal treats them as one job
//
// Both are subreapers, so no descendant can leave the tree. The supervisor has
// its own process group, so signals for the job do not reach it. If the launcher
// dies, the supervisor continues. If the supervisor dies, the launcher's
// descriptor keeps the lock until it has killed the descendants.
package lockrun

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The exit codes for the failures of `run` itself. All but the last two are those of flock(1).
const (
	ExitUsage       = 64
	ExitLockError   = 65
	ExitNoDaemon    = 66
	ExitExecFailure = 69
	ExitSystemError = 71
	ExitMemoryLimit = 75
	ExitLockLost    = 76

	signalExitBase = 128
)

// NoTimeout makes Run wait for the lock without limit.
const NoTimeout time.Duration = -1

const (
	// sequenceVariable passes the grant's sequence number to the command.
	sequenceVariable = "LOFTLOCK_SEQUENCE"
	// supervisorVariable marks the supervisor and names its two descriptors.
	supervisorVariable = "LOFTLOCK_SUPERVISOR"
)

// Options describes one run.
type Options struct {
	SocketPath string
	Resource   loftlock.Resource
	Mode       loftlock.Mode
	// Timeout bounds the wait for the lock. Zero does not queue.
	Timeout time.Duration
	// ConflictExitCode reports a conflict or a timeout.
	ConflictExitCode int
	// Command is the program and its arguments.
	Command []string
}

// Run runs the command under the lock and returns the exit code. It starts the
// supervisor by executing the running program again with the same arguments,
// which must lead to the same call. Messages go to standard error.
func Run(options Options) int {
	if descriptors := os.Getenv(supervisorVariable); descriptors != "" {
		return runSupervisor(options, descriptors)
	}
	exitCode, err := runLauncher()
	if err != nil {
		printMessage(err.Error())
	}
	return exitCode
}

func printMessage(message string) { fmt.Fprintln(os.Stderr, "loftlock:", message) }

// catchSignals returns a channel for the signals that are meant for the command.
// A signal that the caller ignores, as under nohup, stays ignored for the command.
func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 16)
	for _, number := range []syscall.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2} {
		if !signal.Ignored(number) {
			signal.Notify(signals, number)
		}
	}
	return signals
}

func becomeSubreaper() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// startProcess starts a child that has every descriptor of this process that is
// not closed on exec, under the same number.
func startProcess(path string, arguments, environment []string, attributes *syscall.SysProcAttr) (pid int, err error) {
	return syscall.ForkExec(path, arguments, &syscall.ProcAttr{Env: environment, Files: []uintptr{0, 1, 2}, Sys: attributes})
}
