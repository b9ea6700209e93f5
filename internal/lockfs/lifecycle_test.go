package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func (f *fixture) waitForTryLock(lockType string, file *os.File) {
	f.Helper()
	clustertest.WaitUntil(f, "the "+lockType+" lock is released",
		func() bool { return tryLockFunctions[lockType](file) == nil })
}

func TestAdvisoryLocksOutliveTheMount(t *testing.T) {
	t.Parallel()
	shared := newFixture(t, localcluster.Options{})
	for name, endMount := range map[string]func(*mountProcess) error{
		"SIGTERM": func(mount *mountProcess) error { return mount.command.Process.Signal(syscall.SIGTERM) },
		"SIGKILL": func(mount *mountProcess) error { return mount.command.Process.Kill() },
		"Abort": func(mount *mountProcess) error {
			return unix.Unmount(mount.mountpoint,
				unix.MNT_FORCE|unix.MNT_DETACH)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "Abort" && os.Geteuid() != 0 {
				t.Skip("a forced unmount needs root")
			}
			f := shared.forTest(t)
			mount := f.startMount(1, t.TempDir())
			holders, contenders := map[string]*os.File{}, map[string]*os.File{}
			for lockType, tryLock := range tryLockFunctions {
				holders[lockType] = f.openFile(mount.getPath(name+lockType), os.O_CREATE|os.O_RDWR)
				contenders[lockType] = f.openFile(f.mounts[1].getPath(name+lockType), os.O_RDWR)
				f.check(tryLock(holders[lockType]))
			}
			// A request that waits when the mount ends must not become a lock.
			blocker := f.openFile(f.mounts[1].getPath(name+"awaited"), os.O_CREATE)
			f.check(setFlock(blocker, unix.LOCK_EX))
			awaited, client := f.openFile(mount.getPath(name+"awaited"), os.O_RDONLY), clustertest.Dial(f, f.cluster, 2)
			waiter := startOperation(func() error { return setFlock(awaited, unix.LOCK_EX) })
			f.waitForWaiters(client, f.getResource("flock", name+"awaited", loftlock.Write), 1)

			f.check(endMount(mount))
			f.waitForExit(mount)
			if f.waitForResult(waiter) == nil {
				t.Error("flock succeeded on a mount that has ended")
			}
			f.waitForWaiters(client, f.getResource("flock", name+"awaited", loftlock.Write), 0)
			// The write waits until the daemon has released what the old mount does not keep.
			f.writeFile(f.startMount(1, mount.mountpoint).getPath(name+"flock"), "content")
			for lockType, tryLock := range tryLockFunctions {
				f.expectError("a "+lockType+" lock", tryLock(contenders[lockType]), unix.EAGAIN)
				_ = holders[lockType].Close() // It reports that the mount has ended.
				f.waitForTryLock(lockType, contenders[lockType])
			}
		})
	}
}

func TestOrphanedLockEndsWithUnlockOrExit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	_, stopHolder := f.startHolder(f.mounts[0].getPath("exited"))
	exited, unlocked := f.openOnEachMount("exited"), f.openOnEachMount("unlocked")
	f.check(errors.Join(tryLockFunctions["flock"](unlocked[0]), tryLockFunctions["posix"](unlocked[0])))
	f.check(f.mounts[0].command.Process.Kill())
	f.waitForExit(f.mounts[0])
	f.check(errors.Join(setFlock(unlocked[0], unix.LOCK_UN), setRecordLock(unlocked[0], unix.F_SETLK, unix.F_UNLCK)))
	for _, lockType := range []string{"flock", "posix"} {
		f.waitForTryLock(lockType, unlocked[1])
		f.expectError("a "+lockType+" lock", tryLockFunctions[lockType](exited[1]), unix.EAGAIN)
	}
	stopHolder() // This process still has the file open on the old mount.
	f.waitForTryLock("flock", exited[1])
	f.waitForTryLock("posix", exited[1])
}

// With the lease method nothing stops the holder, which is this process.
func TestHolderOfLostLockCannotWrite(t *testing.T) {
	t.Parallel()
	t.Run("DaemonKilled", func(t *testing.T) { testHolderOfLostLock(t, false) })
	t.Run("BothKilled", func(t *testing.T) { testHolderOfLostLock(t, true) })
}

func testHolderOfLostLock(t *testing.T, isMountKilled bool) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FenceMethod: "lease"})
	lockFile := f.openFile(f.mounts[2].getPath("lock"), os.O_CREATE)
	unlockedFile := f.openFile(f.mounts[2].getPath("unlocked"), os.O_CREATE)
	f.check(errors.Join(setFlock(lockFile, unix.LOCK_EX), setFlock(unlockedFile, unix.LOCK_EX),
		setFlock(unlockedFile, unix.LOCK_UN)))
	if isMountKilled {
		f.killMount(f.mounts[2])
	}
	f.check(f.cluster.KillNode(3))
	f.waitForExit(f.mounts[2])
	records := listLostLockRecords(f.mounts[2].mountpoint)
	if len(records) == 0 {
		t.Fatal("the mount has left no record")
	}
	f.check(f.cluster.RestartNode(clustertest.NewContext(t), 3))
	f.commandPrefix = []string{"sh", "-c", `exec "$@" 2> /dev/null`, "sh"} // The mount warns.
	f.mounts[2] = f.startMount(3, f.mounts[2].mountpoint)
	f.expectError("a write by the holder", os.WriteFile(f.mounts[2].getPath("output"), nil, 0o644), unix.EIO)
	f.expectError("an open that allows mapped stores", openAndClose(f.mounts[2].getPath("unlocked"), os.O_RDWR), unix.EIO)
	f.runScript(`cat "$3/lock"; ! touch "$3/output"`)
	f.expectError("close", lockFile.Close(), unix.ENOTCONN)
	f.writeFile(f.mounts[2].getPath("output"), "")
	clustertest.WaitUntil(t, "the previous mount's records are removed", func() bool {
		return !slices.ContainsFunc(listLostLockRecords(f.mounts[2].mountpoint), func(path string) bool { return slices.Contains(records, path) })
	})
}

func TestStalledMountIsKilled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[1].getPath("file"), "old")
	f.startHolder(f.mounts[1].getPath("lock"))
	reader := f.openFile(f.mounts[1].getPath("file"), os.O_RDONLY|unix.O_PATH)
	f.expectContent(f.mounts[1].getPath("file"), "old")
	f.check(localcluster.PauseProcess(f.mounts[1].command.Process.Pid))
	t.Cleanup(func() { _ = f.mounts[1].command.Process.Signal(syscall.SIGCONT) }) // It fails unless the test has failed.
	f.check(f.waitForResult(startOperation(func() error {
		return os.WriteFile(f.mounts[0].getPath("file"), nil,
			0o644)
	})))
	if code := f.waitForExit(f.mounts[1]); code != -1 {
		t.Errorf("the stalled mount exited with status %d: expected a signal", code)
	}
	_, err := reader.Stat()
	f.expectError("fstat on the killed mount", err, unix.ENOTCONN)
	contender := f.openFile(f.mounts[0].getPath("lock"), os.O_RDWR)
	f.expectError("flock on another node", tryLockFunctions["flock"](contender), unix.EAGAIN)
}

// runCommand runs the binary on node 2.
func (f *fixture) runCommand(arguments ...string) (output string, err error) {
	return f.startCommand(arguments...)()
}

// startCommand is runCommand, but returns once the program has started.
func (f *fixture) startCommand(arguments ...string) (waitForExit func() (output string, err error)) {
	arguments = append([]string{arguments[0], "--socket", f.cluster.GetSocketPath(2)}, arguments[1:]...)
	command, content := exec.CommandContext(clustertest.NewContext(f), f.cluster.GetBinary(), arguments...), new(strings.Builder)
	command.Stdout, command.Stderr = content, content
	err := command.Start()
	return func() (string, error) {
		if err == nil {
			err = command.Wait()
		}
		return content.String(), err
	}
}

func TestDrainServesTheMountUntilItIsIdle(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	mount := f.mounts[1]
	log := f.openFile(mount.getPath("render.log"), os.O_CREATE|os.O_WRONLY)
	expected := fmt.Sprintf("(process %d), which has open files of processes [%d]", mount.command.Process.Pid,
		os.Getpid())
	clustertest.WaitUntil(t, "the drain names "+expected, func() bool {
		output, err := f.runCommand("drain", "--timeout", "1s")
		return err != nil && strings.Contains(output, "is still draining") && strings.Contains(output, expected)
	})
	for frame := range 20 {
		f.writeFile(mount.getPath(fmt.Sprint("frame", frame)), "pixels")
		f.expectContent(f.mounts[0].getPath(fmt.Sprint("frame", frame)), "pixels")
	}
	// An exec closes the files of other tests' stalled mounts, which can take longer than the drain then lasts.
	waitForDrain := f.startCommand("drain")
	f.check(errors.Join(setFlock(log, unix.LOCK_EX), log.Close()))
	if output, err := waitForDrain(); err != nil || !strings.Contains(output, "node 2 has left") {
		t.Errorf("drain returned %v: %s", err, output)
	}
	if code := f.waitForExit(mount); code != 0 {
		t.Errorf("the mount exited with status %d: %s", code, &mount.stderr)
	}
	f.expectError("a write after the drain", os.WriteFile(mount.getPath("late"), nil, 0o644), unix.ENOTCONN)
}

func TestDrainCancellation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, ctx, target := clustertest.Dial(t, f.cluster,
		2), clustertest.NewContext(t), loftlock.Resource{Name: "probe"}
	if output, err := f.runCommand("drain", "--cancel"); err == nil || !strings.Contains(output, "not draining") {
		t.Errorf("drain --cancel without a drain returned %v: %s", err, output)
	}
	_, err := clustertest.Dial(t, f.cluster, 1).Lock(ctx, target, loftlock.PR)
	f.check(err)
	f.openFile(f.mounts[1].getPath("render.log"), os.O_CREATE)
	drain := startOperation(func() error { return client.Drain(ctx) })
	acceptsGroups := func() bool {
		return client.MoveGroup(ctx, target, 1) == nil && client.MoveGroup(ctx, target, 2) == nil
	}
	clustertest.WaitUntil(t, "node 2 declines groups", func() bool { return !acceptsGroups() })
	clustertest.WaitUntil(t, "this process, which has a file open, gets a lock during the drain", func() bool {
		lock, err := client.Lock(ctx, target, loftlock.PR)
		return err == nil && lock.Unlock(ctx) == nil
	})

	if output, err := f.runCommand("drain", "--cancel"); err != nil {
		t.Fatalf("drain --cancel returned %v: %s", err, output)
	}
	f.expectError("the canceled drain", f.waitForResult(drain), loftlock.ErrUnavailable)
	_, err = client.Lock(ctx, target, loftlock.PR)
	f.check(err)
	clustertest.WaitUntil(t, "node 2 accepts groups", acceptsGroups)
	f.writeFile(f.mounts[1].getPath("frame"), "pixels")
}
