package procfs

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// minCatchUpTimeout bounds the time after the first pass of VisitProcesses, unless that pass has taken longer.
const minCatchUpTimeout = 2 * time.Second

// VisitProcesses calls visit at least once for each process, including those that start meanwhile. So it finds a
// descriptor that a process passes to a new child before it exits. isComplete is false if processes start faster than
// visit handles them.
func VisitProcesses(visit func(pid int)) (isComplete bool) {
	return visitProcesses(ListPIDs, visit)
}

func visitProcesses(listPIDs func() ([]int, error), visit func(pid int)) (isComplete bool) {
	startTime, isVisited := time.Now(), map[int]bool{}
	var deadline time.Time
	var previousCursor *pidCursor
	for deadline.IsZero() || time.Now().Before(deadline) {
		cursor, previousCount := newPIDCursor(), len(isVisited)
		pids, err := listPIDs()
		for _, pid := range pids {
			if !isVisited[pid] {
				isVisited[pid] = true
				visit(pid)
			}
		}
		if err != nil || len(isVisited) == previousCount {
			return err == nil
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(max(minCatchUpTimeout, time.Since(startTime)))
		}
		// A process gets its PID before it is visible, so only the second listing after a cursor has all earlier ones.
		if previousCursor != nil && previousCursor.visitNewProcesses(visit, deadline) {
			return true
		}
		previousCursor = cursor
	}
	return false
}

// ListPIDs returns the processes in /proc.
func ListPIDs() (pids []int, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// pidCursor follows the kernel's allocation of PIDs. On a busy machine a process starts during every listing of /proc,
// but not during every read of the last PID.
type pidCursor struct {
	lastPID, pidLimit int
	// startForkCount is the number of processes and threads that the machine had created before the cursor.
	startForkCount int
}

// newPIDCursor returns nil if the kernel does not report the last PID, or /proc belongs to another PID namespace.
func newPIDCursor() *pidCursor {
	forkCount, forkErr := readForkCount()
	lastPID, lastErr := readLastPID()
	pidLimit, limitErr := readNumber("/proc/sys/kernel/pid_max", "")
	ownPID, ownErr := os.Readlink("/proc/self")
	if errors.Join(forkErr, lastErr, limitErr, ownErr) != nil || ownPID != strconv.Itoa(os.Getpid()) {
		return nil
	}
	return &pidCursor{lastPID, pidLimit, forkCount}
}

// visitNewProcesses visits the processes after the cursor, parents first, and returns true once no further one has started.
func (c *pidCursor) visitNewProcesses(visit func(pid int), deadline time.Time) (isComplete bool) {
	for {
		lastPID, err := readLastPID()
		if err != nil {
			return false
		}
		if lastPID == c.lastPID {
			// The last PID does not show a whole cycle of the allocation.
			forkCount, err := readForkCount()
			return err == nil && forkCount-c.startForkCount < c.pidLimit/2
		}
		for c.lastPID != lastPID {
			if time.Now().After(deadline) {
				return false
			}
			c.lastPID = (c.lastPID + 1) % c.pidLimit
			// Signal zero is not sent. ESRCH is the result for an unused PID, and for a thread other than the main one.
			if c.lastPID > 0 && !errors.Is(syscall.Tgkill(c.lastPID, c.lastPID, 0), syscall.ESRCH) {
				visit(c.lastPID)
			}
		}
	}
}

func readLastPID() (int, error) { return readNumber("/proc/sys/kernel/ns_last_pid", "") }

func readForkCount() (int, error) { return readNumber("/proc/stat", "\nprocesses ") }

// readNumber returns the number after the first label in the file at path.
func readNumber(path, label string) (number int, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, text, _ := strings.Cut(string(content), label)
		_, err = fmt.Sscan(text, &number)
	}
	return number, err
}
