// Package lockrun implements `loftlock run`: a command and its descendants run
// only while a lock is valid.
//
// Three processes share one connection to the daemon:
//
//	frontend        the process that the user started; relays signals and the exit status
//	└ watchdog      outlives the frontend, in its own session; continues a stopped supervisor
//	  └ supervisor  connects, locks, and stops, continues or kills its descendants
//	    └ command   in the frontend's process group, so that the terminal treats them as one job
//
// All are subreapers, so no descendant can leave the tree. The supervisor has
// its own process group, so signals for the job do not reach it. If the frontend or
// the watchdog dies, the supervisor continues. If the supervisor dies, the descriptor
// of the nearest one keeps the lock until it has killed the descendants.
package lockrun

import (
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// NoTimeout makes Run wait for the lock without limit.
const NoTimeout time.Duration = -1

// sequenceVariable passes the grant's sequence number to the command.
const sequenceVariable = "LOFTLOCK_SEQUENCE"

// Options describes one run.
type Options struct {
	SocketPath string
	Resource   loftlock.Resource
	// IsExact makes Resource.Name an opaque name instead of a path.
	IsExact bool
	Mode    loftlock.Mode
	Scope   pathlock.Scope
	Labels  loftlock.Labels
	// Timeout bounds the wait for the lock. Zero does not queue.
	Timeout time.Duration
	// ConflictExitCode reports a conflict or a timeout.
	ConflictExitCode int
	// ReleasesOnExit ends the lock with the command, and leaves its remaining descendants alone.
	ReleasesOnExit bool
	// IsVerbose reports how long the lock took, or why it was not granted.
	IsVerbose bool
	// Command is the program and its arguments.
	Command []string
	// Set, unless it is nil, replaces Resource.Name. The supervisor expands it to members.
	Set     *SetOptions
	members []pathlock.Member
}

func (o Options) getFile() loftlock.File {
	return loftlock.File{Lockspace: o.Resource.Lockspace, Path: o.Resource.Name}
}

// Run runs the command under the lock and returns the process's exit code. The
// frontend executes the program again with the same arguments, which must lead
// to the same call in the supervisor.
func Run(options Options) (exitCode int, err error) {
	restoreIgnoredSignals()
	if !isSupervisor() {
		return runFrontend(), nil
	}
	if os.Getenv(watchdogVariable) != "" {
		if err := runWatchdog(); err != nil {
			return ExitUsage, err
		}
		return 0, nil
	}
	shared, control, err := takeDescriptors()
	if err != nil {
		return ExitUsage, err
	}
	runSupervisor(options, shared, control)
	return 0, nil
}
