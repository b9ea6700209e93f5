package lockfs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var otherUser = credentials{Owner: fuse.Owner{Uid: 100, Gid: 200}}

// newPublicFixture returns mounts that otherUser can enter.
func newPublicFixture(t *testing.T) *fixture {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("a mount for other users needs root")
	}
	f := newFixture(t, localcluster.Options{}, "--allow-other")
	f.check(errors.Join(os.Chmod(filepath.Dir(f.source), 0o755), os.Chmod(f.source, 0o755)))
	return f
}

// Each name is an empty directory or missing, and the directories keep changing their parents.
func testMovingDirectories(f *fixture) {
	rename := func(first, second string) error { return os.NewSyscallError("rename", unix.Rename(first, second)) }
	calls := []func(first, second string) error{
		rename, rename, rename,
		func(path, _ string) error { return os.Mkdir(path, 0o755) },
		func(path, _ string) error { return os.Mkdir(path, 0o755) },
		func(path, _ string) error { return os.NewSyscallError("rmdir", unix.Rmdir(path)) },
		func(path, _ string) error { return os.NewSyscallError("chdir", unix.Chdir(path)) },
		func(path, _ string) error { return os.NewSyscallError("open", openAndClose(path, unix.O_DIRECTORY)) },
		func(path, _ string) error { return os.NewSyscallError("lstat", unix.Lstat(path, new(unix.Stat_t))) },
	}
	names := []string{"a/1", "a/2", "b/1", "c/1"}
	f.check(errors.Join(runThreads(f.createTree("a/", "b/", "c/"), func(path string, threadIndex int) (err error) {
		runtime.LockOSThread() // The thread gets its own working directory, and ends with the goroutine.
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		random := rand.New(rand.NewPCG(uint64(*firstSeed), uint64(threadIndex)))
		for round := 0; round < 40**namespaceRoundCount && err == nil; round++ {
			err = calls[random.IntN(len(calls))](path+names[random.IntN(len(names))], path+names[random.IntN(len(names))])
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EEXIST) {
				err = nil
			}
		}
		return errors.Join(err, unix.Chdir("/"))
	})...))
}

// A rename in the source gives the state in which a mount has not followed another node's rename yet.
func TestCallsBeforeMoveIsFollowed(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	moveDirectory := func(f *fixture) (path string, opened *os.File) {
		path = f.createTree("a/old/protected/", "a/old/public/", "b/")[0]
		f.check(errors.Join(os.Chmod(path, 0o755), os.Chmod(path+"a/old", 0o777), os.Chmod(path+"a/old/public", 0o777)))
		opened = f.openFile(path+"a/old", unix.O_DIRECTORY)
		sourcePath := filepath.Join(f.source, filepath.Base(path))
		f.check(os.Rename(sourcePath+"/a/old", sourcePath+"/b/new"))
		return path, opened
	}
	renameAsUser := func(oldPath, newPath string) error {
		return otherUser.run(func() error { return unix.Rename(oldPath, newPath) })
	}
	readPath := func(f *fixture, opened *os.File) string {
		path, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()))
		f.check(err)
		return path
	}
	runSubtests(t, f, map[string]func(*fixture){
		"RenameWithinParent": func(f *fixture) {
			path, _ := moveDirectory(f)
			f.check(renameAsUser(path+"b/new/protected", path+"b/new/renamed"))
		},
		"RenameToOtherParent": func(f *fixture) {
			path, _ := moveDirectory(f)
			f.expectError("rename", renameAsUser(path+"b/new/protected", path+"b/new/public/moved"), unix.EACCES)
		},
		"Chdir": func(f *fixture) {
			path, _ := moveDirectory(f)
			f.runScript(fmt.Sprintf(`test "$(env -C %q sh -c 'ls "$0"; readlink /proc/self/cwd' %[1]q)" = %[1]q`, path+"b/new/public"))
		},
		"Open": func(f *fixture) {
			path, first := moveDirectory(f)
			second := f.openFile(path+"b/new", unix.O_DIRECTORY)
			clustertest.WaitUntil(f, "the directory is moved", func() bool { return readPath(f, first) == path+"b/new" })
			if actual := readPath(f, second); actual != path+"b/new" {
				f.Errorf("the new descriptor has the path %q: expected %q", actual, path+"b/new")
			}
		},
		"ChdirBelowCoveredPath": func(f *fixture) {
			path, _ := moveDirectory(f)
			f.runScript(fmt.Sprintf(`top=%q; cd "$top/b"; mount -t tmpfs tmpfs "$top"; trap 'umount -l "$top"' EXIT
				test "$(env -C new readlink /proc/self/cwd)" = "${top}b/new"`, path), "mount")
		},
	})
}

// The kernel checks the owner for fchmod without a request.
func TestNewOwnerChangesOpenDirectory(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	for _, paths := range [][]string{f.createTree(), {f.mounts[0].mountpoint, f.mounts[1].mountpoint}} {
		opened := f.openFile(paths[1], unix.O_DIRECTORY)
		f.check(os.Chown(paths[0], int(otherUser.Uid), -1))
		f.check(otherUser.run(func() error { return opened.Chmod(0o711) }))
	}
}

func TestRenameAfterCopyUp(t *testing.T) {
	t.Parallel()
	lower := t.TempDir()
	if err := os.Mkdir(lower+"/shot", 0o755); err != nil {
		t.Fatal(err)
	}
	f, _ := newFixtureOnFileSystem(t, "overlay", fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", lower, t.TempDir(), t.TempDir()))
	f.runScript(`cd "$1/shot"; touch frame; sleep 1.2; mv frame "$PWD/final"`)
}

func TestWorkingDirectoryFollowsRenameAfterReclaim(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{MemoryCap: 1 << 20})
	f.check(errors.Join(os.MkdirAll(f.source+"/review/shot", 0o755), os.Mkdir(f.source+"/unused", 0o755)))
	runLine := f.startInterpreter(f.mounts[1].getPath("review/shot"))
	f.getStat(f.mounts[1].getPath("unused"))
	client, unused := clustertest.Dial(t, f.cluster, 1), f.getResource(locationFamily, "unused", loftlock.Open)
	fileCount := 0
	clustertest.WaitUntil(t, "the watch of the unused directory is reclaimed", func() bool {
		for range 100 {
			fileCount++
			f.writeFile(filepath.Join(f.source, fmt.Sprint(fileCount)), "")
			f.expectContent(f.mounts[1].getPath(fmt.Sprint(fileCount)), "")
		}
		dump, err := client.GetLocks(t.Context(), unused)
		return err == nil && len(dump.Granted) == 0
	})
	f.check(os.Rename(f.mounts[0].getPath("review/shot"), f.mounts[0].getPath("final")))
	f.check(runLine(`assert os.getcwd().endswith("/final"), os.getcwd()`))
}

func TestRemoteChownKeepsMountOnFile(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	f.skipBeforeLinux(linuxVersion{6, 2})
	path, privatePath := f.mounts[0].getPath("file"), t.TempDir()+"/private"
	f.writeFile(f.source+"/file", "shared")
	f.writeFile(privatePath, "private")
	f.check(unix.Mount(privatePath, path, "", unix.MS_BIND, ""))
	defer unix.Unmount(path, unix.MNT_DETACH) //nolint:errcheck // It fails if the mount is detached.
	for range 20 {                            // A lookup is cacheable only once the name lock is granted.
		f.expectContent(path, "private")
		time.Sleep(lookupLockTimeout)
	}
	f.check(os.Chown(f.mounts[1].getPath("file"), -1, int(otherUser.Gid)))
	f.expectContent(path, "private")
}

func TestChmodOfFIFOAfterRemoteChown(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	f.check(unix.Mkfifo(f.mounts[0].getPath("fifo"), 0o644))
	fifo := f.openFile(f.mounts[0].getPath("fifo"), os.O_RDWR)
	f.check(os.Chown(f.mounts[1].getPath("fifo"), int(otherUser.Uid), -1))
	f.check(otherUser.run(func() error { return fifo.Chmod(0o600) }))
}

// The kernel cannot move the directory's entry during a rename between any two directories of that mount.
func TestLookupOfMovedDirectoryBelowOtherMount(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a mount of tmpfs needs root")
	}
	t.Run("RenameInSource", func(t *testing.T) {
		f, links := newLinkedFixture(t, "")
		f.lookUpCoveredDirectory(func() func() { return f.closeGate(&links[2].renameGate) },
			func() { f.waitForStatusText(`"change_count": 1`, "--json") })
	})
	t.Run("RenameWaitsForLock", func(t *testing.T) {
		f := newFixture(t, localcluster.Options{})
		ctx, client := clustertest.NewContext(f), clustertest.Dial(f, f.cluster, 1)
		getTarget := func() loftlock.Resource { return f.getResource(inodeFamily, "first/file", loftlock.Meta) }
		f.lookUpCoveredDirectory(func() func() {
			lock, err := client.Lock(ctx, getTarget(), loftlock.PR)
			f.check(err)
			return func() { _ = lock.UnlockAsync() } // A second call fails.
		}, func() { f.waitForWaiters(client, getTarget(), 1) })
	})
}

func (f *fixture) lookUpCoveredDirectory(blockRename func() (unblock func()), waitForRename func()) {
	f.runScript(`cd "$3"; mkdir -p top/a/old top/b first second; touch first/file`)
	top := f.mounts[2].getPath("top")
	f.openFile(top+"/a/old", unix.O_DIRECTORY)
	parent := f.openFile(top+"/b", unix.O_DIRECTORY)
	f.check(unix.Mount("tmpfs", top, "tmpfs", 0, ""))
	f.Cleanup(func() { f.check(unix.Unmount(top, unix.MNT_DETACH)) })
	f.runScript(`mv "$1/top/a/old" "$1/top/b/new"`)
	unblock := blockRename()
	rename := startOperation(f.newScript(`mv "$3/first/file" "$3/second/file"`).Run)
	waitForRename()
	defer time.AfterFunc(5*time.Second, unblock).Stop() // A correct lookup may wait for the rename.
	var err error
	for start := time.Now(); err == nil && time.Since(start) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
		err = unix.Fstatat(int(parent.Fd()), "new", new(unix.Stat_t), 0)
	}
	unblock()
	f.check(f.waitForResult(rename))
	f.expectError("stat", err, nil)
}
