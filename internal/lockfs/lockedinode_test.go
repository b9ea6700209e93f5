package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// removeLockedFile creates name, locks its inode as a path lock does, and removes it on node 3.
func (f *fixture) removeLockedFile(client *loftlock.Client, name string) *loftlock.Lock {
	f.Helper()
	f.writeFile(f.mounts[2].getPath(name), "")
	lock, err := client.Lock(f.Context(), f.getResource(flockFamily, name, loftlock.Write), loftlock.EX)
	f.check(errors.Join(err, os.Remove(f.mounts[2].getPath(name))))
	return lock
}

func (f *fixture) expectRetainedInode(name string) {
	f.Helper()
	time.Sleep(2 * descriptorTimeout)
	if !f.hasRemovedFileOpen(f.mounts[2], name) {
		f.Fatalf("the inode number of the locked file %q is free", name)
	}
}

func TestHandoverKeepsRemovedInodeAllocated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	lock := f.removeLockedFile(clustertest.Dial(t, f.cluster, 1), "version")
	time.Sleep(2 * descriptorTimeout)
	f.restartMount(false)
	f.expectRetainedInode("version")
	f.check(lock.Unlock(t.Context()))
	clustertest.WaitUntil(t, "the inode is free", func() bool { return !f.hasRemovedFileOpen(f.mounts[2], "version") })
}

func TestManyRemovedInodesStayAllocated(t *testing.T) {
	t.Parallel()
	removeManyLockedFiles(newFixture(t, localcluster.Options{}))
}

func TestRemovedInodesBeyondDescriptorShareStayAllocated(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `the inode number of the locked file "last" is free`)
	removeManyLockedFiles(newFixtureWithFewDescriptors(t))
}

// newFixtureWithFewDescriptors gives the mount of node 3 an RLIMIT_NOFILE of 1024.
func newFixtureWithFewDescriptors(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, localcluster.Options{})
	f.commandPrefix = []string{"sh", "-c", `ulimit -n 1024; exec "$@"`, "sh"}
	f.mounts[2] = f.startMount(3, t.TempDir())
	return f
}

func TestRetainedInodesLeaveDescriptorsFree(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFewDescriptors(t)
	client := clustertest.Dial(t, f.cluster, 1)
	f.runScript(fmt.Sprintf(`cd %q; touch $(seq 0 1023)`, f.source)) // A later file could get a locked inode number.
	for index := range 1024 {
		f.removeLockedFile(client, fmt.Sprint(index))
	}
	f.runScript(`cd "$3"; echo content >other; ls; cat other`)
}

func removeManyLockedFiles(f *fixture) {
	client := clustertest.Dial(f, f.cluster, 1)
	for index := range 256 {
		f.removeLockedFile(client, fmt.Sprint(index))
	}
	f.removeLockedFile(client, "last")
	for range 5 { // A loaded mount can close its other descriptor late.
		f.expectRetainedInode("last")
	}
}

func TestRemovalOfUnlockedFileKeepsNoDescriptor(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1}), source: t.TempDir()}
	fs := &fileSystem{
		lifetime: t.Context(), client: clustertest.Dial(t, f.cluster, 1), daemon: newDaemonLink(""),
		removals: removalTracker{retainedInodes: map[int]loftlock.Resource{}},
	}
	fs.connectComponents()
	self := &mountProcess{command: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}}
	for index := range 50 {
		name := fmt.Sprint(index)
		file := f.openFile(filepath.Join(f.source, name), os.O_CREATE)
		f.check(os.Remove(file.Name()))
		start := time.Now()
		fs.removals.retainLockedInode(&node{descriptor: int(file.Fd())})
		isAnswered := time.Since(start) < removalQueryTimeout
		if f.check(file.Close()); isAnswered && f.hasRemovedFileOpen(self, name) {
			t.Fatalf("file %d is still allocated after its removal", index)
		}
	}
}

func TestCrashOfMountKeepsRemovedInodeAllocated(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `the inode number of the locked file "version" is free`)
	f := newFixture(t, localcluster.Options{})
	f.removeLockedFile(clustertest.Dial(t, f.cluster, 1), "version")
	f.killMount(f.mounts[2])
	f.mounts[2] = f.startMount(3, f.mounts[2].mountpoint)
	f.expectRetainedInode("version")
}
