package lockfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestRenamedFileStaysLockedAfterUpConversion(t *testing.T) {
	t.Parallel()
	checkRenamedFileStaysLocked(t, loftlock.PW, loftlock.EX)
}

func TestRenamedFileStaysLockedAfterConversionDownAndUp(t *testing.T) {
	t.Parallel()
	checkRenamedFileStaysLocked(t, loftlock.EX, loftlock.PW, loftlock.EX)
}

// checkRenamedFileStaysLocked creates and renames a file under a lock in firstMode, and converts that to each of laterModes.
func checkRenamedFileStaysLocked(t *testing.T, firstMode loftlock.Mode, laterModes ...loftlock.Mode) {
	t.Helper()
	f := newFixture(t, localcluster.Options{})
	created := f.mounts[0].getPath("created")
	lock, err := pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 1), loftlock.File{Path: created}, loftlock.Write, firstMode)
	f.check(err)
	f.writeFile(created, "")
	f.check(os.Rename(created, f.mounts[0].getPath("moved")))
	for _, mode := range laterModes {
		f.check(lock.Convert(f.Context(), mode))
	}
	_, err = pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 2), loftlock.File{Path: f.mounts[1].getPath("moved")},
		loftlock.Write, loftlock.EX, loftlock.NoWait())
	f.expectError("the lock of the renamed file", err, loftlock.ErrWouldBlock)
}

func TestRenamedFileIsFreeBesideNextLockOfItsFirstPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	lock := f.lockPath("temporary")
	f.writeFile(f.mounts[0].getPath("temporary"), "")
	f.check(os.Rename(f.mounts[0].getPath("temporary"), f.mounts[0].getPath("final")))
	f.check(lock.Unlock(t.Context()))
	lock = f.lockPath("temporary")
	shell := f.startJob(2)
	shell.runLine("$L run -w30 final true")

	// Only their ages tell two converted locks apart.
	convertDownAndUp := func() {
		f.check(errors.Join(lock.Convert(t.Context(), loftlock.PW), lock.Convert(t.Context(), loftlock.EX)))
	}
	f.writeFile(f.mounts[0].getPath("temporary"), "")
	f.check(os.Rename(f.mounts[0].getPath("temporary"), f.mounts[0].getPath("second")))
	time.Sleep(2*grantTimeTolerance + 100*time.Millisecond)
	convertDownAndUp()
	shell.runLine("$L run -n -E9 second true; [ $? = 9 ]")
	f.check(lock.Unlock(t.Context()))
	lock = f.lockPath("temporary")
	convertDownAndUp()
	shell.runLine("$L run -w30 second true")
}

func TestRenamedFileStaysLockedAfterEndOfMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	shell := f.startJob(2)
	for node, signal := range map[int]os.Signal{1: unix.SIGKILL, 3: unix.SIGTERM} {
		name, mount := fmt.Sprint("final", node), f.mounts[node-1]
		job := f.startJob(node, "partial")
		job.runLine("touch partial; mv partial " + name)
		f.check(mount.command.Process.Signal(signal))
		f.waitForExit(mount)
		shell.runLine("test -e " + name + " && { $L run -w1 -E9 " + name + " true; [ $? = 9 ]; }")
		job.finish()
		shell.runLine("$L run -w30 " + name + " true")
	}
}

// crashMountOfWriter kills the mount of node 3, where one job has renamed its locked file to "final". It returns once the
// daemon has only that job's lock left of the mount's.
func (f *fixture) crashMountOfWriter() (writer, unrelated *shellJob) {
	f.Helper()
	writer, unrelated = f.startJob(3, "partial"), f.startJob(3, "--exact", "unrelated")
	writer.runLine("touch partial; mv partial final; cd /")
	unrelated.runLine("cd /")
	f.check(f.mounts[2].command.Process.Kill())
	f.waitForExit(f.mounts[2])
	clustertest.WaitUntil(f, "the registry has no record of the mount", func() bool {
		return !slices.ContainsFunc(registry.ReadSessions(f.cluster.GetDataDirectory(3)), func(session registry.Session) bool { return session.IsMount })
	})
	return writer, unrelated
}

// restartLastDaemon returns once the replay of node 3 has ended.
func (f *fixture) restartLastDaemon() {
	f.Helper()
	f.check(f.cluster.RestartNode(clustertest.NewContext(f), 3))
	client := clustertest.Dial(f, f.cluster, 3)
	_, err := client.Lock(clustertest.NewContext(f), loftlock.Resource{Name: "replayed"}, loftlock.NL)
	f.check(errors.Join(err, client.Close()))
}

func TestRenamedFileStaysLockedAcrossRestartsAfterCrashOfMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FailureTimeout: restartOptions.FailureTimeout, Directory: clustertest.CreateMemoryDirectory(t)})
	writer, unrelated := f.crashMountOfWriter()
	shell := f.startJob(2)
	for _, stopDaemon := range []func(int) error{f.cluster.KillNode, f.cluster.TerminateNode} {
		f.check(stopDaemon(3))
		f.restartLastDaemon()
		writer.runLine("true")
		unrelated.runLine("true")
		shell.runLine("$L run -n -E9 final true; [ $? = 9 ]")
	}
	writer.finish()
	shell.runLine("$L run -w30 final true")
}

func TestLostProxyOfCrashedMountEvictsOnlyItsWriter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FenceMethod: "lease"})
	writer, unrelated := f.crashMountOfWriter()
	f.check(f.cluster.TerminateNode(3))
	f.check(registry.SaveSessions(f.cluster.GetSocketPath(3), nil))
	f.restartLastDaemon()
	if !isClosed(writer.exited) {
		t.Error("the writer runs after the replay, without the lock of its renamed file")
	}
	unrelated.runLine("true")
	f.startJob(2).runLine("$L run -w30 final true")
}
