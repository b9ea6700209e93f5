package processtree

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// Mark identifies the descendants of one process, also after its exit has made them orphans. It is their soft
// RLIMIT_LOCKS, which Linux does not enforce, fork and exec keep, and every user can set and read.
type Mark uint64

// minMark makes each mark an unreachable limit.
const minMark = 1 << 61

// ComputeMark returns the mark of the process that has pid in the caller's PID namespace, and has started at startTicks.
// For a process of a nested namespace, it is right only while that process runs.
func ComputeMark(pid int, startTicks uint64) Mark {
	directory, innerPID := "/proc/self", strconv.Itoa(pid)
	if stat, err := procfs.ReadStat(pid); err == nil && stat.StartTicks == startTicks {
		if pids, _ := readNamespacePIDs(innerPID); len(pids) > 1 {
			directory, innerPID = "/proc/"+innerPID, pids[len(pids)-1]
		}
	}
	namespace, _ := os.Readlink(directory + "/ns/pid") // No process has the resulting mark.
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %d", namespace, innerPID, startTicks))
	return minMark | Mark(binary.LittleEndian.Uint64(digest[:]))%minMark
}

// readNamespacePIDs returns the PIDs of the process /proc/name, from the namespace of /proc to its own.
func readNamespacePIDs(name string) ([]string, error) {
	status, err := os.ReadFile("/proc/" + name + "/status")
	_, pids, _ := strings.Cut(string(status), "\nNSpid:")
	pids, _, _ = strings.Cut(pids, "\n")
	return strings.Fields(pids), err
}

// MarkDescendants gives this process and its later descendants its mark. It fails under a finite hard limit.
func MarkDescendants() error {
	var limit unix.Rlimit
	stat, err := procfs.ReadStat(os.Getpid())
	if err == nil {
		err = unix.Getrlimit(unix.RLIMIT_LOCKS, &limit)
	}
	if err != nil {
		return err
	}
	limit.Cur = uint64(ComputeMark(os.Getpid(), stat.StartTicks))
	return unix.Setrlimit(unix.RLIMIT_LOCKS, &limit)
}

// ReadMark returns zero if process pid is gone or has no mark.
func ReadMark(pid int) (mark Mark) {
	limits, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/limits") // It has exited.
	_, line, _ := strings.Cut(string(limits), "\nMax file locks")
	_, _ = fmt.Sscan(line, &mark) // It is "unlimited".
	return mark
}
