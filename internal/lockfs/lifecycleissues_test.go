package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// journal/bug-mount-open-issues.md explains the expected failures of this file.

func TestFlockOnDirectoryExcludesOtherNodes(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "a second flock returned <nil>")
	f := newFixture(t, localcluster.Options{})
	f.check(tryLockFunctions["flock"](f.openFile(f.mounts[0].mountpoint, os.O_RDONLY)))
	err := tryLockFunctions["flock"](f.openFile(f.mounts[1].mountpoint, os.O_RDONLY))
	if err == nil {
		for _, mount := range f.mounts[:2] { // The cleanup would take the warning for a failure.
			clustertest.WaitUntil(f, "the mount has warned of the lock", func() bool { return mount.stderr.takeThrough("or use `loftlock run`\n") != "" })
		}
	}
	f.expectError("a second flock", err, unix.EAGAIN)
}

// test/guest/local-locks.sh tests the refusal that --refuse-local-locks adds.
func TestLeaseIsRefusedOrBrokenByOtherNode(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the lease has outlasted another node's write")
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.source+"/file", "old")
	descriptor := f.openFile(f.mounts[0].getPath("file"), os.O_RDONLY).Fd()
	if _, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		f.Skipf("the kernel grants no lease: %v", err)
	}
	f.writeFile(f.mounts[1].getPath("file"), "new")
	if lease, err := unix.FcntlInt(descriptor, unix.F_GETLEASE, 0); lease == unix.F_RDLCK && err == nil {
		f.Error("the lease has outlasted another node's write")
	}
}

func TestOpenFileSurvivesCrashOfMount(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "transport endpoint is not connected")
	f := newFixture(t, localcluster.Options{})
	file := f.openFile(f.mounts[0].getPath("file"), os.O_CREATE|os.O_RDWR)
	f.killMount(f.mounts[0])
	f.startMount(1, f.mounts[0].mountpoint)
	f.check(file.Sync())
}

func TestCloseWithWritebackErrorEndsRecordLock(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the try-lock returned "+unix.EAGAIN.Error())
	f, _ := newFixtureOnFileSystem(t, "tmpfs", "size=1m")
	defer f.killMount(f.mounts[2]) // It reports the lost store, which the fixture's cleanup would take for a failure.
	runLine := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runLine(`import mmap; file = open_file("file"); os.write(file, b"o"); page = mmap.mmap(file, 1); ` +
		`fcntl.lockf(file, fcntl.LOCK_EX); page[0]`))
	f.check(errors.Join(os.Truncate(f.source+"/file", 0), os.Truncate(f.source+"/file", 1))) // The page has no reserved space.
	f.expectError("filling the source", os.WriteFile(f.source+"/filler", make([]byte, 2<<20), 0o644), unix.ENOSPC)
	if runLine(`page[0] = 1; os.close(file)`) == nil {
		t.Fatal("close succeeded: expected ENOSPC")
	}
	contender, err := f.openFile(f.mounts[1].getPath("file"), os.O_RDWR), error(unix.ENOLCK)
	clustertest.WaitUntil(t, "a try-lock is answered", func() bool {
		err = tryLockFunctions["posix"](contender)
		return !errors.Is(err, unix.ENOLCK)
	})
	f.expectError("the try-lock", err, nil)
}

func TestHandoverKeepsOrderOfWaiters(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the first waiter is on node 2")
	f := newFixture(t, restartOptions)
	files, client := f.openOnEachMount("lock"), clustertest.Dial(t, f.cluster, 1)
	target := f.getResource(flockFamily, "lock", loftlock.Write)
	f.check(setFlock(files[0], unix.LOCK_EX))
	var results []<-chan error
	for index, file := range []*os.File{files[2], files[1]} {
		results = append(results, startWithoutSignals(func() error { return errors.Join(setFlock(file, unix.LOCK_EX), setFlock(file, unix.LOCK_UN)) }))
		f.waitForWaiters(client, target, index+1)
	}
	f.restartMount(false)
	f.waitForWaiters(client, target, 2)
	dump, err := f.getLocks(client, target)
	f.check(errors.Join(err, setFlock(files[0], unix.LOCK_UN), f.waitForResult(results[0]), f.waitForResult(results[1])))
	if node := dump.Waiting[0].Node; node != 3 {
		t.Errorf("the first waiter is on node %d: expected 3", node)
	}
}

func TestSingleHungCallBlocksNoOtherNode(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "another node still waits")
	f, links := newLinkedFixture(t, "lease")
	defer f.startHungRename(links[2])()
	select {
	case err := <-f.startSecondRename():
		f.check(err)
	case <-time.After(30 * time.Second):
		t.Error("another node still waits after 30 s")
	}
}

func TestLateRequestOfKilledMountReplacesNothing(t *testing.T) {
	t.Parallel()
	knownissue.AllowFailure(t, `has content "first"`)
	f, links := newLinkedFixture(t, "")
	results := make(chan fuse.Status, 1)
	links[2].lateRenames.Store(&results)
	finishRename := f.startHungRename(links[2])
	f.killMount(f.mounts[2])
	f.check(f.waitForResult(f.startSecondRename()))
	finishRename()
	select {
	case <-results:
	case <-time.After(10 * time.Second): // The mount was killed before it sent the request.
	}
	f.expectContent(filepath.Join(f.source, "latest"), "second")
}

// restartDuringPageFault has a Python client on node 3 read a mapping, and so keep its interpreter's lock, while no
// daemon runs. dropPage must first remove that page from the node's cache.
func restartDuringPageFault(f *fixture, dropPage func(runLine func(string) error) error) (clientErr error) {
	packagePath, err := filepath.Abs("../../clients/python")
	f.writeFile(f.mounts[0].getPath("file"), "content")
	runLine := f.startInterpreter("/")
	f.check(errors.Join(err,
		runLine(fmt.Sprintf(`sys.dont_write_bytecode = True; sys.path.insert(0, %q); os.environ["LOFTLOCK_SOCKET"] = %q`,
			packagePath, f.cluster.GetSocketPath(3))),
		runLine(`import loftlock, mmap; lock = loftlock.Lock("shot"); lock.acquire()`),
		runLine(fmt.Sprintf(`descriptor = os.open(%q, os.O_RDONLY); page = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)`,
			f.mounts[2].getPath("file"))),
		dropPage(runLine), f.cluster.TerminateNode(3)))
	load := startOperation(func() error { return runLine(`assert page[0]`) })
	time.Sleep(200 * time.Millisecond)
	f.check(f.cluster.RestartNode(clustertest.NewContext(f), 3))
	return errors.Join(f.waitForResult(load), runLine(`lock.release()`))
}

func TestClientReplaysAfterPageFaultUnderCachedLock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	f.check(restartDuringPageFault(f, func(runLine func(string) error) error {
		return runLine(`os.pread(descriptor, 1, 0); os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)`)
	}))
}

func restartDuringBlockedPageFault(f *fixture) (clientErr error) {
	return restartDuringPageFault(f, func(func(string) error) error { return f.newScript(`printf C 1<>"$1/file"`).Run() })
}

func TestClientThatWaitsForTheMountFencesNobody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	if _ = restartDuringBlockedPageFault(f); f.isLastNodeFenced() {
		t.Error("node 3 was fenced")
	}
	f.expectContent(f.mounts[2].getPath("file"), "Content")
}

func TestClientThatWaitsForTheMountKeepsItsLocks(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	if err := restartDuringBlockedPageFault(newFixture(t, localcluster.Options{})); err != nil {
		t.Errorf("the client has lost its lock: %v", err)
	}
}
