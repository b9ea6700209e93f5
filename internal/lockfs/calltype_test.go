package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// A restarted creation that is taken for another call can get a second ESTALE, which reaches the program.
func TestEachCreatingCallIsRecognized(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	calls := []string{
		fmt.Sprintf(`%d, %d, b"file", os.O_CREAT, 0o644`, unix.SYS_OPENAT, unix.AT_FDCWD),
		fmt.Sprintf(`%d, %d, b"file", struct.pack("3q", os.O_CREAT, 0o644, 0), 24`, unix.SYS_OPENAT2, unix.AT_FDCWD),
	}
	if runtime.GOARCH == "amd64" {
		calls = append(calls, `2, b"file", os.O_CREAT, 0o644`, `85, b"file", 0o644`)
	}
	runLine, pidPath := f.startInterpreter(f.mounts[0].mountpoint), filepath.Join(t.TempDir(), "pid")
	f.check(runLine(fmt.Sprintf(`import ctypes; os.symlink(str(os.getpid()), %q)`, pidPath)))
	pidText, err := os.Readlink(pidPath)
	f.check(err)
	processID, err := strconv.ParseUint(pidText, 10, 32)
	f.check(err)
	ctx, client, target := clustertest.NewContext(t), clustertest.Dial(t, f.cluster, 3), f.getResource(inodeFamily, "", loftlock.Meta)
	for _, arguments := range calls {
		lock, err := client.Lock(ctx, target, loftlock.EX)
		f.check(err)
		result := startOperation(func() error { return runLine("os.close(ctypes.CDLL(None).syscall(" + arguments + "))") })
		f.waitForWaiters(client, target, 1)
		if kind := readCallType(uint32(processID)); kind != callCreate {
			t.Errorf("the type of syscall(%s) is %d: expected %d", arguments, kind, callCreate)
		}
		f.check(lock.Unlock(ctx))
		f.check(f.waitForResult(result))
	}
}
