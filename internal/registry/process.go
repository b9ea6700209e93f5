package registry

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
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

// The indexes of the fields of /proc/PID/stat, counted after the command name.
const (
	stateField       = 0
	threadCountField = 17
	startTimeField   = 19
)

type processStat struct {
	command    string
	startTicks uint64
	hasExited  bool
}

// IdentifyProcess returns the identity and the command name of process pid.
func IdentifyProcess(pid int32) (process Process, command string) {
	if pid <= 0 {
		return Process{PID: UnknownPID}, ""
	}
	stat, err := readProcessStat(pid)
	switch {
	case err == nil && !stat.hasExited:
		return Process{PID: pid, StartTicks: stat.startTicks}, stat.command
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
	stat, err := readProcessStat(p.PID)
	if err != nil {
		return hasProcess(p.PID)
	}
	return !stat.hasExited && (p.StartTicks == 0 || p.StartTicks == stat.startTicks)
}

func hasProcess(pid int32) bool { return !errors.Is(unix.Kill(int(pid), 0), unix.ESRCH) }

func readProcessStat(pid int32) (processStat, error) {
	path := "/proc/" + strconv.Itoa(int(pid)) + "/stat"
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return processStat{}, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	var buffer [1024]byte
	length, err := unix.Read(descriptor, buffer[:])
	if err = errors.Join(err, unix.Close(descriptor)); err != nil {
		return processStat{}, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	// The command name may contain any byte, so it ends at the last parenthesis.
	data := buffer[:length]
	start, end := bytes.IndexByte(data, '('), bytes.LastIndexByte(data, ')')
	fields := bytes.Fields(data[end+1:])
	if start < 0 || end < start || len(fields) <= startTimeField {
		return processStat{}, fmt.Errorf("%s has an unknown format", path)
	}
	// A zombie main thread can leave other threads of its process running.
	state := fields[stateField][0]
	stat := processStat{
		command:   string(data[start+1 : end]),
		hasExited: state == 'X' || state == 'Z' && string(fields[threadCountField]) == "1",
	}
	stat.startTicks, err = strconv.ParseUint(string(fields[startTimeField]), 10, 64)
	return stat, err
}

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
