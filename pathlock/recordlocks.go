package pathlock

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// Closing any descriptor of a file ends the process's POSIX record locks on it. So such a file is revalidated and
// written through the descriptor that has the locks.

// recordLockPattern matches the device and inode of a record lock in a file of /proc/self/fdinfo.
var recordLockPattern = regexp.MustCompile(`(?m)^lock:.* POSIX .* ([0-9a-f]+:[0-9a-f]+:\d+) `)

// recordLockIndex finds the descriptors with record locks once, at its first use. It is safe for concurrent use.
type recordLockIndex struct {
	once        sync.Once
	descriptors map[string]int
}

func (r *recordLockIndex) findDescriptor(file *unix.Stat_t) (descriptor int, isFound bool) {
	r.once.Do(func() {
		r.descriptors = map[string]int{}
		entries, _ := os.ReadDir("/proc/self/fdinfo") // The path's resolution has needed procfs.
		for _, entry := range entries {
			details, _ := os.ReadFile("/proc/self/fdinfo/" + entry.Name()) // The descriptor has been closed.
			if match := recordLockPattern.FindSubmatch(details); match != nil {
				r.descriptors[string(match[1])], _ = strconv.Atoi(entry.Name())
			}
		}
	})
	descriptor, isFound = r.descriptors[fmt.Sprintf("%02x:%02x:%d", unix.Major(file.Dev), unix.Minor(file.Dev), file.Ino)]
	return descriptor, isFound
}
