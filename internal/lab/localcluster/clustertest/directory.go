package clustertest

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// CreateMemoryDirectory returns a temporary directory on tmpfs. Only there does a daemon trust the files of one that has crashed.
func CreateMemoryDirectory(t testing.TB) string {
	t.Helper()
	var fileSystem unix.Statfs_t
	if unix.Statfs("/dev/shm", &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		t.Skip("the test needs tmpfs on /dev/shm")
	}
	directory, err := os.MkdirTemp("/dev/shm", "loftlock-test-") //nolint:usetesting // TempDir may be on a disk.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
