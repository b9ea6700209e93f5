package pathlock_test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

const conflictExitCode = 9

// bindMount skips the test if the caller may not mount.
func (f *fixture) bindMount(source, mountpoint string) {
	f.Helper()
	mountpoint = filepath.Join(f.root, mountpoint)
	if err := unix.Mount(source, mountpoint, "", unix.MS_BIND, ""); err != nil {
		f.Skipf("cannot bind-mount: %v", err)
	}
	f.Cleanup(func() { f.requireSuccess(unix.Unmount(mountpoint, unix.MNT_DETACH)) })
}

func testBindMountOfMissingDirectory(f *fixture) {
	f.bindMount("a", "b")
	f.holdPath("a/new/deep", loftlock.EX)
	f.expectConflict("b/new/deep", true)
	f.requireSuccess(os.Mkdir("a/new", 0o755), createFile("a/new/deep"))
	f.expectConflict("b/new/deep", true)
	f.expectConflict("b/new/other", false)
}

func testBindMountOfNewFile(f *fixture) {
	f.holdPath("a/missing", loftlock.EX)
	f.requireSuccess(createFile("a/missing"))
	f.bindMount("a/missing", "b/comp")
	f.expectConflict("b/comp", true)
}

func testValueOfOtherMountpoint(f *fixture) {
	f.bindMount("a", "b")
	f.holdPath("a/missing", loftlock.NL)
	for version, path := range []string{"a/missing", "b/missing"} {
		writer := f.holdPath(path, loftlock.EX)
		f.requireSuccess(createFile(path), writer.SetValue(loftlock.Value{byte(version)}), writer.Unlock(f.ctx))
		if value, isValid := f.readValue(f.root + "/a/missing"); isValid && value[0] != byte(version) || !isValid && version == 0 {
			f.Errorf("after a write through %q, value %d has isValid = %v", path, value[0], isValid)
		}
	}
}

func testLinkToHiddenPath(f *fixture) {
	f.holdPath("a/missing", loftlock.EX)
	f.requireSuccess(createFile("a/missing"), os.Link("a/missing", "b/link"))
	if err := unix.Mount("tmpfs", "a", "tmpfs", 0, ""); err != nil {
		f.Skipf("cannot mount: %v", err)
	}
	defer func() { f.requireSuccess(unix.Unmount("a", unix.MNT_DETACH)) }()
	f.expectConflict("b/link", true)
}

func testLinkToInaccessiblePath(f *fixture) {
	f.holdPath("a/missing", loftlock.EX)
	f.requireSuccess(createFile("a/missing"), os.Link("a/missing", "b/link"), os.Chmod("a", 0))
	defer func() { f.requireSuccess(os.Chmod("a", 0o755)) }()
	if os.Geteuid() != 0 {
		f.expectConflict("b/link", true)
		return
	}
	f.expectConflictInShell(`exec setpriv --bounding-set=-all "$0" run -n -E9 b/link true`)
}

func testOtherBootID(f *fixture) {
	f.holdPath("a/comp", loftlock.EX)
	f.requireSuccess(os.WriteFile("boot_id", []byte("11111111-2222-3333-4444-555555555555\n"), 0o644))
	f.expectConflictInShell(`mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$0" run -n -E9 b/hard true`)
}

func testChroot(f *fixture) {
	f.holdPath("new/deep", loftlock.EX)
	const prepare = `for path in /proc /usr /lib /lib64 "${0%/*}" "${LOFTLOCK_SOCKET%/*}"; do
		[ ! -e "$path" ] || { mkdir -p ".$path" && mount --rbind "$path" ".$path"; } || exit
	done; `
	const run = `chroot . "$0" run -n -E9 /new/deep /usr/bin/true`
	f.expectConflictInShell(prepare + run + ` 2>&1 | grep -q "not a mount point" && exit 9`)
	f.expectConflictInShell(`mount --bind . . && cd "$PWD" || exit; ` + prepare + run)
}

func testRootOfOtherNamespace(f *fixture) {
	f.holdPath("a/comp", loftlock.EX)
	f.expectConflict("/proc/self/cwd/a/comp", true)
	f.expectConflict("/proc/self/root"+f.root+"/a/comp", true)
	f.expectConflictInShell(`mount -t tmpfs tmpfs a && "$0" run -n "/proc/$PPID/root$PWD/a/comp" true 2>&1 |
		grep -q "another mount namespace" && exit 9`)
	f.expectConflictInShell(`mount -t tmpfs tmpfs a && mount --bind /proc b && "$0" run -n "b/$PPID/root$PWD/a/comp" true 2>&1 |
		grep -q "another mount namespace" && exit 9`)
}

func TestMissingPathBelowBindMountOfRoot(t *testing.T) {
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.holdPath("/missing/comp", loftlock.EX)
	f.expectConflictInShell(`mount --bind / b && exec "$0" run -n -E9 b/missing/comp true`)
	// The directory b stands for the root of a container's host. The holder has created its directory since.
	f.expectConflictInShell(`mount -t tmpfs tmpfs b && mkdir b/proc b/missing && "$0" run -n b/missing/comp true &&
		mount --rbind /proc b/proc && exec "$0" run -n -E9 b/missing/comp true`)
}

func TestMissingPathBelowBindMountOfNewDirectory(t *testing.T) {
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	directory := "/loftlock-test-" + rand.Text()
	f.holdPath(directory+"/comp", loftlock.EX)
	if err := os.Mkdir(directory, 0o755); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { f.requireSuccess(os.RemoveAll(directory)) })
	f.requireSuccess(createFile(directory+"/comp"), os.Link(directory+"/comp", directory+"/link"))
	f.expectConflict(directory+"/link", true)
	f.requireSuccess(os.Remove(directory + "/link"))
	f.bindMount(directory, "b")
	f.expectConflict("b/comp", true)
}

// The file system must reuse inode numbers at once, as ext4 does, for this test to show the bug.
func TestLockInRemovedDirectoryCoversNoNewDirectory(t *testing.T) {
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	for _, name := range []string{"c", "d", "e", "f"} {
		f.requireSuccess(os.Mkdir(name, 0o755))
		f.holdPath(f.root+"/"+name+"/.lock", loftlock.PR)
		f.requireSuccess(os.Remove(name), os.Mkdir(name+"-next", 0o755))
		f.expectConflict(f.root+"/"+name+"-next/.lock", false)
	}
}

func testCoveredWorkingDirectory(f *fixture) {
	f.holdPath("a/comp", loftlock.EX)
	f.expectConflictInShell(`cd a && mount -t tmpfs tmpfs "$PWD" && "$0" run -n comp true 2>&1 | grep -q "covered" && exit 9`)
}

// expectConflictInShell runs script, in which $0 is the program, as root in a mount namespace of its own.
func (f *fixture) expectConflictInShell(script string) {
	f.Helper()
	if os.Geteuid() != 0 {
		f.Skip("needs root")
	}
	command := exec.CommandContext(f.ctx, "sh", "-c", script, f.binaryPath)
	command.Env = append(os.Environ(), loftlock.SocketVariable+"="+f.socketPath)
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != conflictExitCode {
		f.Errorf("%s: %v with output %q, expected a conflict", script, command.ProcessState, output)
	}
}

func TestFileIsRenamedUnderLock(t *testing.T) {
	knownissue.ExpectFailure(t, `try-lock of "b/renamed": error <nil>, expected a conflict`)
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.holdPath("a/missing", loftlock.EX)
	f.requireSuccess(createFile("a/missing"), os.Rename("a/missing", "b/renamed"))
	f.expectConflict("b/renamed", true)
}

func TestSymbolicLinkIsRetargetedUnderLock(t *testing.T) {
	knownissue.ExpectFailure(t, `try-lock of "b/comp": error <nil>, expected a conflict`)
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.holdPath("current/comp", loftlock.EX)
	f.requireSuccess(os.Remove("current"), os.Symlink("b", "current"))
	f.expectConflict("b/comp", true)
}

func TestWriterDiesOnOtherMountpointOfLocalDisk(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	f := newFixture(t, cluster)
	f.bindMount("a", "b")
	path := f.root + "/a/missing"
	f.holdPath(path, loftlock.NL)
	writer := f.holdPath(path, loftlock.EX)
	f.requireSuccess(writer.SetValue(loftlock.Value{1}), writer.Unlock(f.ctx))
	client := clustertest.Dial(t, cluster, 2)
	_, err := pathlock.Acquire(f.ctx, client, loftlock.File{Path: "b/missing"}, loftlock.Write, loftlock.EX)
	f.requireSuccess(err, client.Close())
	if value, isValid := f.readValue(path); isValid {
		t.Errorf("value %d is valid after its writer's death", value[0])
	}
}

func (f *fixture) readValue(path string) (loftlock.Value, bool) {
	f.Helper()
	reader, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: path}, loftlock.Write, loftlock.PR, loftlock.WithValue())
	f.requireSuccess(err)
	defer func() { f.requireSuccess(reader.Unlock(f.ctx)) }()
	return reader.Value()
}

func TestUnrelatedHiddenPathCausesNoDeadlock(t *testing.T) {
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.requireSuccess(os.Link("b/comp", "b/link"))
	// The inner run's command reports that it has started.
	f.expectConflictInShell(`exec "$0" run a/job sh -c 'mount -t tmpfs tmpfs a && "$0" run -w5 b/link -c "exit 9"' "$0"`)
	f.holdPath("a/job", loftlock.EX)
	f.requireSuccess(os.Link("b/comp", "b/later"))
	f.expectConflictInShell(`mount -t tmpfs tmpfs a && "$0" run -w20 b/link true 2>&1 | grep -q "cannot examine" && exit 9`)
}

func TestLinkToHiddenPathAfterRestart(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	f := newFixture(t, cluster)
	f.holdPath("a/missing", loftlock.EX)
	f.requireSuccess(createFile("a/missing"), os.Link("a/missing", "b/link"))
	time.Sleep(12 * time.Second) // The search allows 10 s between the clocks.
	for node := 1; node <= 2; node++ {
		f.requireSuccess(cluster.KillNode(node), cluster.StartNode(node))
		clustertest.WaitUntil(t, "the daemon answers", func() bool { _, err := cluster.GetNodeStatus(f.ctx, node); return err == nil })
		_, err := clustertest.Dial(t, cluster, node).Lock(f.ctx, loftlock.Resource{Name: "barrier"}, loftlock.NL)
		f.requireSuccess(err)
	}
	f.expectConflictInShell(`mount -t tmpfs tmpfs a && exec "$0" run -n -E9 b/link true`)
}

func TestValueIsInvalidAfterWriterOnOtherMachine(t *testing.T) {
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	path := f.root + "/b/comp"
	f.holdPath(path, loftlock.NL)
	writer := f.holdPath(path, loftlock.EX)
	f.requireSuccess(writer.SetValue(loftlock.Value{1}), writer.Unlock(f.ctx))
	// A writer on another machine shares only the absolute path.
	remote, err := f.second.Lock(f.ctx, loftlock.Resource{Name: path, Kind: loftlock.Write}, loftlock.EX)
	f.requireSuccess(err)
	f.requireSuccess(remote.SetValue(loftlock.Value{2}), remote.Unlock(f.ctx))
	if value, isValid := f.readValue(path); isValid {
		t.Errorf("value %d is valid, although the names disagree", value[0])
	}
}
