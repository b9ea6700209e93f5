package pathlock

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A simultaneous rename also causes errOtherPath, so the walk is repeated.
const (
	maxWalkCount = 10
	walkInterval = 10 * time.Millisecond
)

var errOtherPath = errors.New("it may be removed, covered by a mount, or in another mount namespace")

// mayBeProcLink is true of the links of procfs that lead to an open file, whatever their text.
func mayBeProcLink(link *unix.Stat_t) bool { return link.Size == 0 || link.Mode&0o777 != 0o777 }

// checkSamePath returns an error if link does not lead to target, the path that the kernel reports for it.
func checkSamePath(link, target string) error {
	if identity := readPathIdentity(link); identity != "" && identity != readPathIdentity(target) {
		return fmt.Errorf("%q is not reachable as %q: %w", link, target, errOtherPath)
	}
	return nil
}

// readPathIdentity returns a text with the mount and the inode of filePath, or "" if it cannot be opened.
func readPathIdentity(filePath string) string {
	file, err := os.OpenFile(filePath, unix.O_PATH, 0)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	identity, _ := os.ReadFile(fmt.Sprint("/proc/thread-self/fdinfo/", file.Fd()))
	return string(identity)
}
