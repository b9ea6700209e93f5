package lockfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func (f *fixture) killMount(mount *mountProcess) {
	f.Helper()
	f.check(mount.command.Process.Kill())
	f.waitForExit(mount)
}

func TestRemountKeepsTheDirectoryCovered(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Failure": testFailedRemount,
		"Success": testRemountBesideWriter,
	})
}

func testFailedRemount(f *fixture) {
	for _, mountpoint := range []string{f.TempDir(), f.source} {
		mount := f.startMount(1, mountpoint)
		f.writeFile(mount.getPath("frame"), "pixels")
		f.killMount(mount)
		output, err := f.runCommand("mount", "--socket", filepath.Join(f.TempDir(), "missing"), f.source, mountpoint)
		if err == nil {
			f.Fatalf("a mount without a daemon succeeded: %s", output)
		}
		f.expectError("a write after the failed mount", os.WriteFile(mount.getPath("late"), nil, 0o644), unix.ENOTCONN)
		mount = f.startMount(1, mountpoint)
		f.expectContent(mount.getPath("frame"), "pixels")
		f.check(errors.Join(os.Remove(mount.getPath("frame")), mount.command.Process.Signal(syscall.SIGTERM)))
		f.waitForExit(mount)
	}
}

func testRemountBesideWriter(f *fixture) {
	if os.Geteuid() != 0 {
		f.Skip("see TestUnprivilegedRemountBesideWriter")
	}
	remountBesideWriter(f)
}

func TestUnprivilegedRemountBesideWriter(t *testing.T) {
	t.Parallel()
	if os.Geteuid() == 0 {
		t.Skip("root does not use fusermount3")
	}
	knownissue.AllowFailure(t, "the directory below the mount has entries")
	remountBesideWriter(newFixture(t, localcluster.Options{}))
}

func remountBesideWriter(f *fixture) {
	mount := f.startMount(1, f.TempDir())
	var isFinished atomic.Bool
	path := mount.getPath("directory")
	writer := startOperation(func() error {
		for !isFinished.Load() {
			_ = os.Mkdir(path, 0o755) // It fails while the mount is stale.
		}
		return nil
	})
	for range 3 {
		f.killMount(mount)
		mount = f.startMount(1, mount.mountpoint)
	}
	isFinished.Store(true)
	f.check(errors.Join(f.waitForResult(writer), mount.command.Process.Signal(syscall.SIGTERM)))
	f.waitForExit(mount)
	if entries, err := os.ReadDir(mount.mountpoint); err != nil || len(entries) > 0 {
		f.Errorf("the directory below the mount has entries %v and error %v", entries, err)
	}
}
