package lockfs

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The source is ext4 on a disk image whose own file system is full.
func TestFsyncReportsDiskError(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	f.mounts = []*mountProcess{{mountpoint: t.TempDir()}, {mountpoint: t.TempDir()}} // the pool and the source, for scripts
	for _, mount := range f.mounts {
		t.Cleanup(func() { _ = unix.Unmount(mount.mountpoint, unix.MNT_DETACH) })
	}
	if err := f.newScript(`mount -t tmpfs -o size=24m pool "$1"; head -c 20M /dev/zero >"$1/disk"
		mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$1/disk"; fallocate -l 20M "$1/disk"
		mount -o loop "$1/disk" "$2"; fstrim "$2"`).Run(); err != nil {
		t.Skipf("the test needs ext4 on a loop device: %v", err)
	}
	f.source, f.commandPrefix = f.mounts[1].mountpoint, []string{"sh", "-c", `exec "$@" 2> "$0"`, os.DevNull}
	path := f.startMount(1, t.TempDir(), "--lockspace", "thin").getPath("file")
	f.expectError("filling the pool", os.WriteFile(f.mounts[0].getPath("filler"), make([]byte, 24<<20), 0o644), unix.ENOSPC)
	f.check(os.WriteFile(path, make([]byte, 1<<20), 0o644))
	if f.openFile(path, os.O_RDONLY).Sync() == nil {
		t.Error("fsync has succeeded, although the disk has failed")
	}
}
