package registry

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// Process identifies one process within one boot.
type Process struct {
	// PID is UnknownPID for a client that could not be identified.
	PID int32
	// StartTicks is the start time in clock ticks since boot. It distinguishes
	// processes that had the same PID. It is zero if /proc hides the process.
	StartTicks uint64
}

// UnknownPID stands for a client in another PID namespace, or one that passed
// its connection on and exited. Only a reboot proves that it is gone.
const UnknownPID = -1

// IdentifyProcess returns the identity and the command name of process pid.
func IdentifyProcess(pid int32) (process Process, command string) {
	if pid <= 0 {
		return Process{PID: UnknownPID}, ""
	}
	stat, err := procfs.ReadStat(int(pid))
	switch {
	case err == nil && !stat.HasExited():
		return Process{PID: pid, StartTicks: stat.StartTicks}, stat.Command
	case err != nil && hasProcess(pid):
		return Process{PID: pid}, ""
	}
	return Process{PID: UnknownPID}, ""
}

// IsRunning reports whether the process may still run. A stopped process
// counts as running; a zombie does not.
func (p Process) IsRunning() bool {
	if p.PID == UnknownPID {
		return true
	}
	stat, err := procfs.ReadStat(int(p.PID))
	if err != nil {
		return hasProcess(p.PID)
	}
	return !stat.HasExited() && (p.StartTicks == 0 || p.StartTicks == stat.StartTicks)
}

func hasProcess(pid int32) bool { return !errors.Is(unix.Kill(int(pid), 0), unix.ESRCH) }

// host identifies the scope in which a Process is meaningful.
type host struct {
	MachineID    [32]byte
	BootID       [36]byte
	PIDNamespace [28]byte
}

func identifyHost() (host, error) {
	var current host
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return current, err
	}
	copy(current.BootID[:], bootID)
	namespace, err := os.Readlink("/proc/self/ns/pid")
	if err != nil {
		return current, err
	}
	copy(current.PIDNamespace[:], namespace)
	machineID, err := os.ReadFile("/etc/machine-id")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return current, err
	}
	copy(current.MachineID[:], machineID)
	return current, nil
}
