package pathlock

import (
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// checkProcLink returns an error if link is one of /proc that does not lead to target, its text.
func checkProcLink(link, target string) error {
	if !strings.Contains(link, "/proc/") || !path.IsAbs(target) {
		return nil
	}
	if identity := readPathIdentity(link); identity != "" && identity != readPathIdentity(target) {
		return fmt.Errorf("%q leads to a removed file or into another mount namespace, and not to %q", link, target)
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
