// Package processtree stops, continues and kills all descendants of the calling
// process, without root or cgroups.
package processtree

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

const (
	// cleanPassCount passes without a change end a stop. One is not enough,
	// because a process that is reparented during a pass can be missed by it.
	cleanPassCount  = 2
	minKillInterval = time.Millisecond
	maxKillInterval = 100 * time.Millisecond
)

// process identifies a process even if its PID is reused.
type process struct {
	pid        int
	startTicks uint64
}

// processStat is the part of /proc/PID/stat that the tree needs.
type processStat struct {
	process
	parentPID int
	isStopped bool
	// isHidden is true if /proc does not show the process, although it can be signaled. Only pid is then set.
	isHidden bool
}

func readProcessStat(pid int) (stat processStat, exists bool) {
	read, err := procfs.ReadStat(pid)
	if err != nil {
		return processStat{process: process{pid: pid}, isHidden: true}, syscall.Kill(pid, 0) == nil
	}
	return processStat{process: process{pid, read.StartTicks}, parentPID: read.ParentPID, isStopped: read.State == 'T'}, true
}

// sendSignal does nothing if the process is gone.
func (p process) sendSignal(number syscall.Signal) {
	handle, err := os.FindProcess(p.pid) // a pidfd, which makes the check below final
	if err != nil {
		return
	}
	if stat, exists := readProcessStat(p.pid); exists && stat.process == p {
		_ = handle.Signal(number)
		if number == syscall.SIGSTOP {
			procfs.StopThreads(p.pid)
		}
	}
	_ = handle.Release()
}

// Tree is the set of descendants of this process.
type Tree struct {
	rootPID int
	// hasChildLists is true if the kernel has /proc/PID/task/TID/children.
	// Otherwise each pass reads the parent of every process into scannedChildren.
	hasChildLists   bool
	scannedChildren map[int][]int
	// hiddenPIDs lists the processes of this pass whose children only a scan can find.
	hiddenPIDs []int
	excluded   []process
	// stopped lists the processes that StopAll has stopped, parents first.
	stopped   []process
	isStopped map[process]bool
}

// BecomeSubreaper makes orphaned descendants children of this process, so that
// none can leave the tree. It must precede the start of the first one.
func BecomeSubreaper() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// CheckProcfs returns an error if /proc does not have the process IDs of the caller's PID namespace.
func CheckProcfs() error {
	pids, err := readNamespacePIDs("self")
	if len(pids) > 1 {
		return errors.New("/proc belongs to another PID namespace, so the command could not be stopped: mount a new /proc")
	}
	return err
}

// New returns the tree of the calling process.
func New() *Tree {
	return &Tree{rootPID: os.Getpid(), hasChildLists: procfs.HasChildLists(), isStopped: map[process]bool{}}
}

// ExcludeChildren removes the current children other than keptPID from the tree.
func (t *Tree) ExcludeChildren(keptPID int) {
	for _, pid := range t.listChildren(t.rootPID) {
		if pid == keptPID {
			continue
		}
		if stat, exists := readProcessStat(pid); exists {
			t.excluded = append(t.excluded, stat.process)
		}
	}
}

func (t *Tree) listChildren(parentPID int) (pids []int) {
	if t.hasChildLists && !slices.Contains(t.hiddenPIDs, parentPID) {
		pids = procfs.ReadChildren(parentPID)
	} else {
		if parentPID == t.rootPID {
			t.scannedChildren, _ = procfs.ScanChildren()
		}
		pids = t.scannedChildren[parentPID]
	}
	for _, excluded := range t.excluded {
		if stat, _ := readProcessStat(excluded.pid); stat.process == excluded {
			pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == excluded.pid })
		}
	}
	return pids
}

// visitAll calls visit for each descendant before it lists that one's children.
// isComplete is false if a listed process had exited or been reparented.
func (t *Tree) visitAll(visit func(processStat)) (isComplete bool) {
	isComplete, t.hiddenPIDs = true, nil
	for parents := []int{t.rootPID}; len(parents) > 0; parents = parents[1:] {
		for _, pid := range t.listChildren(parents[0]) {
			stat, exists := readProcessStat(pid)
			if !exists || !stat.isHidden && stat.parentPID != parents[0] {
				// A process of another user that /proc hides would be listed forever.
				isComplete = isComplete && !exists && errors.Is(syscall.Kill(pid, 0), syscall.EPERM)
				continue
			}
			visit(stat)
			if stat.isHidden {
				t.scannedChildren, _ = procfs.ScanChildren()
				t.hiddenPIDs = append(t.hiddenPIDs, pid)
			}
			parents = append(parents, pid)
		}
	}
	return isComplete
}

// ListChildren returns the children of the root, even unreaped ones.
func (t *Tree) ListChildren() []int { return t.listChildren(t.rootPID) }

// HasChildren reports whether the root has a child, even an unreaped one.
func (t *Tree) HasChildren() bool { return len(t.listChildren(t.rootPID)) > 0 }

// SendSignal signals the descendant pid, or every descendant if pid is zero.
func (t *Tree) SendSignal(pid int, number syscall.Signal) {
	t.visitAll(func(stat processStat) {
		if pid == 0 || stat.pid == pid {
			stat.sendSignal(number)
		}
	})
}

// StopAll sends SIGSTOP to every descendant that is not stopped. A process with
// that signal pending cannot fork, so passes repeat until they find no new one.
// Parents stop first, so that a shell does not see its job stop.
func (t *Tree) StopAll() {
	isVisited := map[process]bool{}
	for cleanCount := 0; cleanCount < cleanPassCount; {
		visitedCount := len(isVisited)
		isComplete := t.visitAll(func(stat processStat) {
			if !stat.isStopped && !isVisited[stat.process] {
				stat.sendSignal(syscall.SIGSTOP)
				if !t.isStopped[stat.process] {
					t.isStopped[stat.process], t.stopped = true, append(t.stopped, stat.process)
				}
			}
			isVisited[stat.process] = true
		})
		if cleanCount++; !isComplete || len(isVisited) != visitedCount {
			cleanCount = 0
		}
	}
}

// ContinueAll continues the processes that StopAll has stopped, children first.
// Those that job control had stopped stay stopped.
func (t *Tree) ContinueAll() {
	for _, member := range slices.Backward(t.stopped) {
		member.sendSignal(syscall.SIGCONT)
	}
	t.stopped = nil
	clear(t.isStopped)
}

// KillAll kills descendants until isEmpty returns true. All are stopped first, so that none reacts to the death of another.
// Any of them can hold a lock for its descendants, and a killed process finishes the write that it has begun. So each is
// killed only once its descendants have exited.
func (t *Tree) KillAll(isEmpty func() bool) {
	// members keeps the first parent of each process, since a pass can miss one that is being reparented.
	var members []processStat
	isMember, isKilled := map[process]bool{}, map[process]bool{}
	for interval := minKillInterval; !isEmpty(); interval = min(2*interval, maxKillInterval) {
		t.StopAll()
		t.visitAll(func(stat processStat) {
			if !isMember[stat.process] {
				isMember[stat.process], members = true, append(members, stat)
			}
		})
		hasActiveDescendant, isStalled := map[int]bool{}, interval == maxKillInterval
		for _, member := range slices.Backward(members) {
			// A descendant may wait for its FUSE server, even after SIGKILL.
			if !hasActiveDescendant[member.pid] || isStalled && isFUSEServer(member.pid) {
				if member.sendSignal(syscall.SIGKILL); !isKilled[member.process] {
					isKilled[member.process], interval = true, minKillInterval
				}
			}
			if hasActiveDescendant[member.pid] || member.mayWrite() {
				hasActiveDescendant[member.parentPID] = true
			}
		}
		time.Sleep(interval)
	}
}

// mayWrite is false for a hidden process, whose exit only its stopped parent could see.
func (p process) mayWrite() bool {
	stat, exists := readProcessStat(p.pid)
	return exists && !stat.isHidden && stat.process == p && !procfs.IsAwaitingOtherProcess(p.pid)
}

// isFUSEServer ignores a descriptor of the device that process pid may only have inherited.
func isFUSEServer(pid int) bool {
	return slices.ContainsFunc(procfs.ListOpenFiles(pid), func(file procfs.OpenFile) bool {
		return file.Path == "/dev/fuse" && file.Flags&unix.O_CLOEXEC != 0
	})
}
