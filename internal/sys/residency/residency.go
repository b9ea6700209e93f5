// Package residency keeps a process in memory and scheduled on a machine that is overloaded and swaps.
package residency

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// minNice gives each thread 87 times the CPU weight of an ordinary one (journal/residency.md).
	minNice = -20
	// minOOMScoreAdjustment exempts a process from the out-of-memory killer.
	minOOMScoreAdjustment = "-1000"
	// mlockOnFault is MLOCK_ONFAULT of mlock2(2), which package unix lacks.
	mlockOnFault = 1
)

// LockMemory keeps every page of the process resident from its first use on. It also loads the program's code,
// since recovery runs code that nothing has run before. It needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK.
func LockMemory() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_MEMLOCK: %w", err)
	}
	// A finite limit counts address space, and a later mmap that exceeds it would crash the process.
	// Under a limit of zero, mlockall succeeds only with the capability that lifts the limit.
	if limit.Max == unix.RLIM_INFINITY {
		limit.Cur = limit.Max
	} else {
		original := limit
		defer func() { _ = unix.Setrlimit(unix.RLIMIT_MEMLOCK, &original) }() // It matters only to child processes.
		limit.Cur = 0
	}
	if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return fmt.Errorf("set RLIMIT_MEMLOCK: %w", err)
	}
	if err := unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT); err != nil {
		return fmt.Errorf("mlockall needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK: %w", err)
	}
	return loadCode()
}

// loadCode makes the executable mappings of files resident.
func loadCode() error {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x r-xp", &start, &end); err != nil || !strings.Contains(line, "/") {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MLOCK, start, end-start, 0); errno != 0 {
			return fmt.Errorf("mlock %d bytes of code: %w", end-start, errno)
		}
	}
	return nil
}

// DiscardPages returns whole pages of a private anonymous mapping to the kernel, also after LockMemory.
// They then read as zeros, and are locked again by their next use.
func DiscardPages(pages []byte) error { return newPageRange(pages).discard() }

// RaisePriority gives every thread the lowest nice value, from which its I/O priority follows, and exempts the
// process from the out-of-memory killer. Threads and child processes inherit both. It needs root.
func RaisePriority() error {
	return errors.Join(setNice(), os.WriteFile("/proc/self/oom_score_adj", []byte(minOOMScoreAdjustment), 0))
}

// setNice repeats until it finds no thread to change, since a thread may start another one meanwhile.
func setNice() error {
	isChanged := make(map[int]bool)
	for previousCount := -1; previousCount != len(isChanged); {
		previousCount = len(isChanged)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			isChanged[threadID] = true
			err := unix.Setpriority(unix.PRIO_PROCESS, threadID, minNice)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the nice value %d: %w", minNice, err)
			}
		}
	}
	return nil
}
