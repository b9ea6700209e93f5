package lockfs

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// expectCleanAfterSyncfs runs change on a file whose source has a dirty page, which any flush of the file writes.
func (f *fixture) expectCleanAfterSyncfs(change string) {
	runLine := f.startInterpreter(f.mounts[0].mountpoint)
	f.check(runLine(`file = os.open("file", os.O_CREAT | os.O_RDWR); os.write(file, b"content")`))
	sourceFile := int(f.openFile(f.source+"/file", os.O_RDWR).Fd())
	f.check(writeFull(sourceFile, []byte("c"), 0))
	var before, after unix.Cachestat_t
	if err := unix.Cachestat(uint(sourceFile), &unix.CachestatRange{}, &before, 0); err != nil || before.Dirty == 0 {
		f.Skipf("the source reports no dirty page: %v", err)
	}
	f.check(runLine(change))
	f.check(unix.Syncfs(int(f.openFile(f.mounts[0].mountpoint, os.O_RDONLY).Fd())))
	if f.check(unix.Cachestat(uint(sourceFile), &unix.CachestatRange{}, &after, 0)); after.Dirty > 0 {
		f.Errorf("the source has %d dirty pages after syncfs", after.Dirty)
	}
}

func TestSyncfs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	for name, change := range map[string]string{
		"Write": `os.write(file, b"new")`, "Chmod": `os.fchmod(file, 0o600)`, "Truncate": `os.ftruncate(file, 3)`,
		"Fallocate": `os.posix_fallocate(file, 0, 100)`, "Copy": `os.copy_file_range(os.open("file", os.O_RDONLY), file, 1, 0, 5)`,
	} {
		t.Run(name, func(t *testing.T) { f.forTest(t).expectCleanAfterSyncfs(change) })
	}
}

// The source is ext4 on a disk image whose own file system is full.
func TestFsyncReportsFailedFlush(t *testing.T) {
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
