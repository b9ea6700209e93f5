// Package procfs reads the state and the children of processes from /proc.
package procfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// The indexes of the fields of a stat file, counted after the command name.
const (
	stateField       = 0
	parentField      = 1
	flagsField       = 6
	threadCountField = 17
	startTimeField   = 19
)

var errUnknownFormat = errors.New("unknown format")

// Stat is a part of /proc/PID/stat.
type Stat struct {
	Command string
	// State is the letter of proc(5), such as 'T' for a stopped process.
	State       byte
	ParentPID   int
	ThreadCount int
	// StartTicks is the start time in clock ticks since boot. It distinguishes
	// processes that had the same PID.
	StartTicks uint64
}

// HasExited reports whether the process is a zombie or dead. A zombie main
// thread can leave other threads running; that process has not exited.
func (s Stat) HasExited() bool { return s.State == 'X' || s.State == 'Z' && s.ThreadCount == 1 }

func getDirectory(pid int) string { return "/proc/" + strconv.Itoa(pid) }

// ReadStat returns the state of process pid. It returns the zero Stat and an
// error if the process is gone or /proc hides it.
func ReadStat(pid int) (Stat, error) { return readStatFile(getDirectory(pid) + "/stat") }

// ReadThreadStats returns the state of each thread of process pid that still exists.
func ReadThreadStats(pid int) (stats []Stat) {
	for _, directory := range listThreadDirectories(pid) {
		if stat, err := readStatFile(directory + "/stat"); err == nil {
			stats = append(stats, stat)
		}
	}
	return stats
}

// IsAwaitingOtherProcess holds for a killed process whose exit only another process delays, which may be its frozen parent:
// its tracer, or for the first process of a PID namespace, one that has to reap a process of that namespace.
func IsAwaitingOtherProcess(pid int) bool {
	return matchesAllThreads(pid, func(directory string, thread Stat) bool {
		return thread.State == 't' || readWaitChannel(directory) == "zap_pid_ns_processes"
	})
}

// IsExitingInFUSE holds for a process that has left all system calls, and waits for a FUSE server to close one of its files.
func IsExitingInFUSE(pid int) bool {
	return matchesAllThreads(pid, func(directory string, _ Stat) bool {
		const exitingFlag = 0x4                        // PF_EXITING
		content, _ := os.ReadFile(directory + "/stat") // It fails if the thread is gone.
		fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
		if len(fields) <= flagsField {
			return false
		}
		flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 32) // The kernel has written it.
		function := readWaitChannel(directory)
		return flags&exitingFlag != 0 && (function == "request_wait_answer" || strings.Contains(function, "fuse_"))
	})
}

// matchesAllThreads reports whether process pid exists, and each of its threads is a zombie or satisfies isMatch.
func matchesAllThreads(pid int, isMatch func(directory string, thread Stat) bool) (exists bool) {
	for _, directory := range listThreadDirectories(pid) {
		if thread, err := readStatFile(directory + "/stat"); err == nil {
			if exists = true; thread.State != 'Z' && !isMatch(directory, thread) {
				return false
			}
		}
	}
	return exists
}

// readWaitChannel returns the kernel function in which the thread of directory sleeps, if the caller may know it.
func readWaitChannel(directory string) string {
	content, _ := os.ReadFile(directory + "/wchan")     // It fails if the thread is gone.
	function, _, _ := strings.Cut(string(content), ".") // The compiler may have added a suffix.
	return function
}

// StopThreads sends SIGSTOP to each thread of process pid. A signal for the process stops none while the thread that
// gets it waits for a file system, and only one until a tracer passes it on.
func StopThreads(pid int) {
	for _, directory := range listThreadDirectories(pid) {
		threadID, _ := strconv.Atoi(filepath.Base(directory)) // The kernel has written it.
		_ = syscall.Tgkill(pid, threadID, syscall.SIGSTOP)    // It fails if the thread is gone.
	}
}

// HasChildLists reports whether the kernel has the files that ReadChildren reads.
func HasChildLists() bool {
	return syscall.Access("/proc/self/task/"+strconv.Itoa(os.Getpid())+"/children", syscall.F_OK) == nil
}

// ReadChildren returns the children of process pid; see HasChildLists.
func ReadChildren(pid int) (pids []int) {
	for _, directory := range listThreadDirectories(pid) {
		content, _ := os.ReadFile(directory + "/children") // It fails if the thread is gone.
		for _, field := range bytes.Fields(content) {
			if childPID, err := strconv.Atoi(string(field)); err == nil {
				pids = append(pids, childPID)
			}
		}
	}
	return pids
}

// ScanChildren reads the parent of every process, and returns the children by parent.
func ScanChildren() (map[int][]int, error) {
	pids, err := ListPIDs()
	children := map[int][]int{}
	for _, pid := range pids {
		if stat, err := ReadStat(pid); err == nil {
			children[stat.ParentPID] = append(children[stat.ParentPID], pid)
		}
	}
	return children, err
}

func listThreadDirectories(pid int) (directories []string) {
	parent := getDirectory(pid) + "/task/"
	threads, _ := os.ReadDir(parent) // It fails if the process is gone.
	for _, thread := range threads {
		directories = append(directories, parent+thread.Name())
	}
	return directories
}

// readStatFile makes three system calls, since the daemon's event loop calls it for each client.
func readStatFile(path string) (Stat, error) {
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return Stat{}, &os.PathError{Op: "open", Path: path, Err: err}
	}
	var buffer [1024]byte
	length, err := syscall.Read(descriptor, buffer[:])
	if err = errors.Join(err, syscall.Close(descriptor)); err != nil {
		return Stat{}, &os.PathError{Op: "read", Path: path, Err: err}
	}
	stat, isValid := parseStat(buffer[:length])
	if !isValid {
		return Stat{}, &os.PathError{Op: "parse", Path: path, Err: errUnknownFormat}
	}
	return stat, nil
}

func parseStat(content []byte) (stat Stat, isValid bool) {
	// The command name may contain any byte, so it ends at the last parenthesis.
	start, end := bytes.IndexByte(content, '('), bytes.LastIndexByte(content, ')')
	fields := bytes.Fields(content[end+1:])
	if start < 0 || end <= start || len(fields) <= startTimeField {
		return Stat{}, false
	}
	stat = Stat{Command: string(content[start+1 : end]), State: fields[stateField][0]}
	var errs [3]error
	stat.ParentPID, errs[0] = strconv.Atoi(string(fields[parentField]))
	stat.ThreadCount, errs[1] = strconv.Atoi(string(fields[threadCountField]))
	stat.StartTicks, errs[2] = strconv.ParseUint(string(fields[startTimeField]), 10, 64)
	return stat, errors.Join(errs[:]...) == nil
}

// maxAncestorCount ends a walk that reused process IDs have turned into a cycle.
const maxAncestorCount = 1024

// ListAncestors returns the parent of process or thread pid, the parent of that, and so on, as far as /proc shows them.
func ListAncestors(pid int) (ancestors []int32) {
	for stat, _ := ReadStat(pid); stat.ParentPID > 0 && len(ancestors) < maxAncestorCount; stat, _ = ReadStat(stat.ParentPID) {
		ancestors = append(ancestors, int32(stat.ParentPID))
	}
	return ancestors
}
