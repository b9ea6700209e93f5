package procfs

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// ReadBootID returns the ID of the present boot, as this mount namespace shows it.
func ReadBootID() (string, error) {
	content, err := os.ReadFile(bootIDPath)
	return strings.TrimSpace(string(content)), err
}

// IsBootIDReplaced reports whether a file is mounted over the kernel's boot ID, as in some containers.
func IsBootIDReplaced() bool {
	var usage unix.Statfs_t
	return unix.Statfs(bootIDPath, &usage) == nil && usage.Type != unix.PROC_SUPER_MAGIC
}
