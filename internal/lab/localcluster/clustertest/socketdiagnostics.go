package clustertest

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// RequireSocketDiagnostics skips the test unless the kernel has unix_diag.
func RequireSocketDiagnostics(t *testing.T) {
	t.Helper()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	var stat unix.Stat_t
	if err := unix.Fstat(pair[0], &stat); err != nil {
		t.Fatal(err)
	}
	if !new(registry.SocketFinder).FindPeer(uint32(stat.Ino), int32(os.Getpid()), 0).IsOpen() {
		t.Skip("the test needs the kernel's unix_diag")
	}
}
