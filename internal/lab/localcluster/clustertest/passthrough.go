package clustertest

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// SkipWithoutPassthrough skips t unless this process can start a mount with --passthrough.
func SkipWithoutPassthrough(t testing.TB) {
	t.Helper()
	const allUserIDs = "4294967295"
	if userMap, _ := os.ReadFile("/proc/self/uid_map"); os.Geteuid() != 0 || !strings.Contains(string(userMap), allUserIDs) {
		t.Skip("FUSE passthrough needs root in the initial user namespace")
	}
	mountpoint := t.TempDir()
	device, err := fusedev.Mount(mountpoint, fusedev.MountOptions{Source: "probe", Subtype: "probe"})
	if err != nil {
		t.Skipf("the test needs FUSE: %v", err)
	}
	request := make(fusedev.Request, 2*fusedev.MaxRequestBytes)
	_, readErr := unix.Read(int(device), request)
	if err := errors.Join(unix.Close(int(device)), fusedev.Detach(mountpoint)); err != nil {
		t.Fatal(err)
	}
	if readErr != nil || request.GetCapabilities()&fuse.CAP_PASSTHROUGH == 0 {
		t.Skipf("the kernel does not offer FUSE passthrough; its INIT request has the error %v", readErr)
	}
}
