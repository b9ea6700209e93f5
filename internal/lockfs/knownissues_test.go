package lockfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Each subtest requires the result of a local file system. journal/bug-mount-kernel-limits.md has the causes.
func TestKernelLimit(t *testing.T) {
	t.Parallel()
	for name, issue := range map[string]struct {
		mark    func(*testing.T, string)
		pattern string
		run     func(*fixture)
	}{
		"LocalDirectReadIntoMapping":  {knownissue.AllowFailure, "the equality of copy", testLocalDirectReadIntoMapping},
		"IOUringReadWithoutEntry":     {knownissue.AllowFailure, "the equality of copy", testIOUringReadWithoutEntry},
		"Syncfs":                      {knownissue.AllowFailure, "dirty pages after syncfs", testSyncfs},
		"IOUringNoAppendWithoutEntry": {knownissue.ExpectFailure, "oldnew", func(f *fixture) { f.writeWithoutAppend("io_uring_erased", f.mounts[1]) }},
		"LoadBesideUnmapping":         {knownissue.AllowFailure, `\[load, pread, load\] after`, testLoadBesideUnmapping},
		"StatBesideUpdateOfFile":      {knownissue.AllowFailure, "the change time is", testStatBesideUpdateOfFile},
		"IOUringAppendWithoutEntry":   {knownissue.ExpectFailure, "the content is", testIOUringAppendWithoutEntry},
		"OffsetAfterAppend":           {knownissue.ExpectFailure, "the offset is 6", testOffsetAfterAppend},
		"FaultBesideTruncation":       {knownissue.AllowFailure, `content are \(\[0, -7\]`, testFaultBesideTruncation},
		"PagesOfKilledNode":           {knownissue.ExpectFailure, "loaded the old byte", testPagesOfKilledNode},
		"PagesAfterManyDirtyOnes":     {knownissue.AllowFailure, "is still readable", testPagesAfterManyDirtyOnes},
		"Futex":                       {knownissue.AllowFailure, "was not woken", testFutex},
		"ExchangeKeepsMounts":         {knownissue.ExpectFailure, "is detached", testExchangeKeepsMounts},
		"NoReplaceError":              {knownissue.ExpectFailure, "returned file exists", testNoReplaceError},
		"EarlyCachedWrite":            {knownissue.ExpectFailure, "before its lock", testEarlyCachedWrite},
		"ChmodThroughPathDescriptor":  {knownissue.ExpectFailure, "operation not permitted", testChmodThroughPathDescriptor},
		"Inotify":                     {knownissue.ExpectFailure, "has no event", testInotify},
		"DescriptorPath":              {knownissue.ExpectFailure, "the descriptor's path", testDescriptorPath},
	} {
		t.Run(name, func(t *testing.T) {
			issue.mark(t, issue.pattern)
			issue.run(newPublicFixture(t))
		})
	}
}

func (f *fixture) skipWithoutDirectIO() {
	f.writeFile(f.source+"/probe", "")
	if err := openAndClose(f.source+"/probe", unix.O_DIRECT); err != nil {
		f.Skipf("the source has no direct I/O: %v", err)
	}
}

func testLocalDirectReadIntoMapping(f *fixture) {
	f.skipWithoutDirectIO()
	f.runMappedIOCheck("local_direct_read_after_load")
}

func testIOUringReadWithoutEntry(f *fixture) {
	f.skipWithoutIOUring()
	f.runMappedIOCheck("io_uring_erased_read_beside_mmap")
}

func testLoadBesideUnmapping(f *fixture) { f.runMappingCheck("system_calls_with_old_tlb") }

func testSyncfs(f *fixture) {
	f.writeFile(f.mounts[0].getPath("file"), "content")
	sourceFile := f.openFile(f.source+"/file", os.O_RDONLY)
	var before, after unix.Cachestat_t
	if err := unix.Cachestat(uint(sourceFile.Fd()), &unix.CachestatRange{}, &before, 0); err != nil || before.Dirty == 0 {
		f.Skipf("the source reports no dirty page: %v", err)
	}
	f.check(unix.Syncfs(int(f.openFile(f.mounts[0].mountpoint, os.O_RDONLY).Fd())))
	if f.check(unix.Cachestat(uint(sourceFile.Fd()), &unix.CachestatRange{}, &after, 0)); after.Dirty > 0 {
		f.Errorf("the source has %d dirty pages after syncfs", after.Dirty)
	}
}

func testIOUringAppendWithoutEntry(f *fixture) {
	const zeros = "\x00\x00\x00\x00"
	content, err := f.writeBesideAppend(zeros, 0, f.newAsynchronousWriter("io_uring_erased", 0, unix.RWF_APPEND))
	if err == nil && content != "old"+zeros+"new" {
		f.Errorf("the content is %q", content)
	}
}

func testOffsetAfterAppend(f *fixture) {
	var offset int64
	content, err := f.writeBesideAppend("other", os.O_APPEND, func(file *os.File) (err error) {
		if _, err = file.WriteString("new"); err == nil {
			offset, err = file.Seek(0, io.SeekCurrent)
		}
		return err
	})
	if f.check(err); offset != int64(len(content)) {
		f.Errorf("the offset is %d: expected %d", offset, len(content))
	}
}

// The node that extends the file again does so by a truncation, during which its dirty page keeps the write lock there.
func testFaultBesideTruncation(f *fixture) {
	f.runScript(fmt.Sprintf(`python3 testdata/delayed_zeroing.py remote_truncation_and_store %q "$@"`, f.source), "python3")
}

func testPagesOfKilledNode(f *fixture) {
	runLine := f.startMapper("file")
	f.check(errors.Join(localcluster.PauseProcess(f.mounts[2].command.Process.Pid), f.cluster.PauseNode(3), f.cluster.KillNode(3)))
	f.killMount(f.mounts[2])
	f.writeFile(f.mounts[0].getPath("file"), "new")
	if runLine(`assert page[0] == ord("o")`) == nil {
		f.Error("the mapping has loaded the old byte")
	}
}

func testPagesAfterManyDirtyOnes(f *fixture) {
	firstPage, lastPage := f.suspendWithDirtyPages(2*maxBlockedInvalidationCount+2, 1, 1)
	clustertest.WaitUntil(f, "the node is suspended", func() bool { return !f.isResident(firstPage) })
	if time.Sleep(time.Second); f.isResident(lastPage) {
		f.Error("the last page is still readable")
	}
}

func testFutex(f *fixture) {
	f.runMappedIOCheck("shared_semaphore")
}

func testExchangeKeepsMounts(f *fixture) {
	paths := f.createTree("a/below/", "b/below/")
	for _, name := range []string{"a/below", "b/below"} {
		f.check(unix.Mount("tmpfs", paths[0]+name, "tmpfs", 0, ""))
	}
	f.check(unix.Renameat2(unix.AT_FDCWD, paths[1]+"a", unix.AT_FDCWD, paths[1]+"b", unix.RENAME_EXCHANGE))
	for _, name := range []string{"a/below", "b/below"} {
		if unix.Unmount(paths[0]+name, unix.MNT_DETACH) != nil {
			f.Errorf("the mount on %s is detached", name)
		}
	}
}

// The entry of the old name can expire before the rename, which then has the right result. Hence the rounds.
func testNoReplaceError(f *fixture) {
	for range 10 {
		f.expectError("the rename", f.renameBesideRename(func(oldPath, newPath string) error {
			f.cachePath(f.mounts[0], oldPath) // After a lookup of both names the mount restarts the call.
			return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
		}), unix.ENOENT)
		f.runScript(`cd "$1"; rm -r a b link`)
	}
}

// renameBesideRename runs rename on a file with two links. Another node makes the same change between its two lookups.
func (f *fixture) renameBesideRename(rename func(oldPath, newPath string) error) error {
	oldPath, newPath := f.makeDirectory("a", "file")[0]+"/file", f.makeDirectory("b")[0]+"/file"
	f.check(os.Link(f.source+"/a/file", f.source+"/link"))
	ctx, client, target := clustertest.NewContext(f), clustertest.Dial(f, f.cluster, 3), f.getResource(inodeFamily, "b", loftlock.Meta)
	lock, err := client.Lock(ctx, target, loftlock.EX)
	f.check(err)
	result := startOperation(func() error { return rename(oldPath, newPath) })
	f.waitForWaiters(client, target, 1) // The permission check of the directory waits.
	previous := lock
	nextGrant := startOperation(func() (err error) {
		lock, err = client.Lock(ctx, target, loftlock.EX)
		return err
	})
	f.waitForWaiters(client, target, 2)
	f.check(errors.Join(previous.Unlock(ctx), f.waitForResult(nextGrant)))
	f.waitForWaiters(client, target, 1)
	f.check(errors.Join(os.Rename(f.source+"/a/file", f.source+"/b/file"), lock.Unlock(ctx)))
	return f.waitForResult(result)
}

type linuxVersion struct{ major, minor int }

func (f *fixture) isLinuxBefore(version linuxVersion) bool {
	var system unix.Utsname
	var major, minor int
	f.check(unix.Uname(&system))
	_, err := fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	f.check(err)
	return major*100+minor < version.major*100+version.minor
}

func (f *fixture) skipBeforeLinux(version linuxVersion) {
	if f.isLinuxBefore(version) {
		f.Skipf("the test needs Linux %d.%d", version.major, version.minor)
	}
}

func testEarlyCachedWrite(f *fixture) {
	if !f.isLinuxBefore(linuxVersion{6, 6}) {
		f.Skip("the test needs Linux before 6.6")
	}
	f.check(os.WriteFile(f.mounts[0].getPath("file"), make([]byte, pageBytes), 0o644))
	file := f.openFile(f.mounts[0].getPath("file"), os.O_RDWR)
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	f.check(err)
	unlock := f.lockData("file")
	result := startOperation(func() error { return writeFull(int(file.Fd()), make([]byte, pageBytes), 0) })
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 3), f.getResource(inodeFamily, "file", loftlock.Write), 1)
	if f.isResident(page) {
		f.Error("the written page is readable before its lock is granted")
	}
	unlock()
	f.check(errors.Join(f.waitForResult(result), unix.Munmap(page)))
}

func testChmodThroughPathDescriptor(f *fixture) {
	f.writeFile(f.source+"/file", "")
	file := f.openFile(f.mounts[0].getPath("file"), unix.O_PATH)
	f.check(os.Chown(f.mounts[1].getPath("file"), int(otherUser.Uid), -1))
	f.skipBeforeLinux(linuxVersion{6, 6}) // for fchmodat2
	f.check(otherUser.run(func() error { return unix.Fchmodat(int(file.Fd()), "", 0o600, unix.AT_EMPTY_PATH) }))
}

func testInotify(f *fixture) {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	f.check(err)
	defer closeDescriptor(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, f.mounts[0].mountpoint, unix.IN_CREATE)
	f.check(err)
	f.writeFile(f.mounts[1].getPath("file"), "")
	if _, err := unix.Read(descriptor, make([]byte, unix.PathMax)); err != nil {
		f.Errorf("the watch has no event: %v", err)
	}
}

func testDescriptorPath(f *fixture) {
	file := f.openFile(f.mounts[0].getPath("old"), os.O_CREATE)
	f.check(os.Rename(f.mounts[1].getPath("old"), f.mounts[1].getPath("new")))
	if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())); filepath.Base(path) != "new" {
		f.Errorf("the descriptor's path is %q, with error %v", path, err)
	}
}
