package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// lockPath takes an exclusive path lock on node 1.
func (f *fixture) lockPath(name string) *pathlock.Lock {
	f.Helper()
	lock, err := pathlock.Acquire(clustertest.NewContext(f), clustertest.Dial(f, f.cluster, 1),
		loftlock.File{Path: f.mounts[0].getPath(name)}, loftlock.Write, loftlock.EX)
	f.check(err)
	return lock
}

func TestFlockAfterMoveToLockedPath(t *testing.T) {
	t.Parallel()
	shared := newFixture(t, localcluster.Options{})
	for name, change := range map[string]string{
		"Directory":    "mv staging published",
		"File":         "mkdir published; mv staging/file published",
		"SymbolicLink": "mkdir published; mv staging/file published; rmdir staging; ln -s published staging",
		"Link":         "mkdir published; ln staging/file published",
	} {
		t.Run(name, func(t *testing.T) {
			f := shared.forTest(t)
			f.check(os.MkdirAll(f.mounts[0].getPath(name+"/staging"), 0o755))
			file := f.openFile(f.mounts[1].getPath(name+"/staging/file"), os.O_CREATE)
			f.check(errors.Join(setFlock(file, unix.LOCK_EX), setFlock(file, unix.LOCK_UN)))
			lock := f.lockPath(name + "/published/file")
			f.runScript(`cd "$1/` + name + `"; ` + change)
			f.expectError("flock beside the path lock", setFlock(file, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
			f.check(errors.Join(lock.Unlock(t.Context()), setFlock(file, unix.LOCK_EX|unix.LOCK_NB)))
		})
	}
}

func TestFlockBesidePathLocks(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"MoveDuringWait":        testMoveDuringFlockWait,
		"TwoLocks":              testFlockBesideTwoPathLocksOfOneProcess,
		"RenamedFile":           testFlockOfRenamedFileNeedsNoSearch,
		"RestartedCall":         testRestartedFlockBesideOwnPathLock,
		"WaitingLock":           testFlockPassesWaitingPathLock,
		"WaitingLinks":          testFlockPassesWaitersOnTwoLinks,
		"DuringDirectoryRename": testFlockDuringDirectoryRename,
		"AfterDirectoryRename":  testFlockAfterMoveAndDirectoryRename,
		"Subdirectory":          testFlockOnMountOfSubdirectory,
	})
}

// Before the demotion of a silent delegate, a dump only counts it.
func TestFlockBesidePathLockOfSilentDelegate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FailureTimeout: 5 * time.Minute, Settings: map[string]any{"remastering.disabled": true}})
	observer, ctx := clustertest.Dial(t, f.cluster, 1), clustertest.NewContext(t)
	file := f.openFile(f.mounts[0].getPath("file"), os.O_CREATE)
	target := loftlock.Resource{Lockspace: DefaultLockspace, Name: "path/file"}
	_, lockErr := observer.Lock(ctx, target, loftlock.NL)
	location, err := observer.GetLocation(ctx, target)
	f.check(errors.Join(lockErr, err, observer.MoveGroup(ctx, target, 1)))
	silentNode := 3
	if location.DirectoryNode == 3 {
		silentNode = 2
	}
	client := clustertest.Dial(t, f.cluster, silentNode)
	var lock *loftlock.Lock
	clustertest.WaitUntil(t, "a delegate repeats a sequence number", func() bool {
		var previous uint64
		for range 100 {
			if lock != nil {
				previous = lock.Sequence()
				f.check(lock.Unlock(ctx))
			}
			lock, err = client.Lock(ctx, target, loftlock.PR, loftlock.AllowDelegation())
			f.check(err)
		}
		return lock.Sequence() == previous
	})
	f.check(f.cluster.PauseNode(silentNode))
	defer func() { f.check(f.cluster.ResumeNode(silentNode)) }()
	if setFlock(file, unix.LOCK_EX|unix.LOCK_NB) == nil {
		t.Error("flock was granted beside the path lock")
	}
}

func testMoveDuringFlockWait(f *fixture) {
	files := f.openOnEachMount("draft")
	f.check(setFlock(files[0], unix.LOCK_EX)) // The mount refuses the move of a file that another job holds.
	waiter := startOperation(func() error { return setFlock(files[1], unix.LOCK_EX) })
	client, target := clustertest.Dial(f, f.cluster, 1), f.getResource(flockFamily, "draft", loftlock.Write)
	f.waitForWaiters(client, target, 1)
	lock := f.lockPath("final")
	f.check(errors.Join(os.Rename(f.mounts[0].getPath("draft"), f.mounts[0].getPath("final")), setFlock(files[0], unix.LOCK_UN)))
	clustertest.WaitUntil(f, "the waiter has given the flock up", func() bool {
		f.expectPending("flock beside the path lock", waiter)
		dump, err := client.GetLocks(f.Context(), target)
		return err == nil && len(dump.Granted)+len(dump.Waiting) == 0
	})
	f.check(errors.Join(lock.Unlock(f.Context()), f.waitForResult(waiter)))
}

func testFlockPassesWaitingPathLock(f *fixture) {
	files, client := f.openOnEachMount("shared"), clustertest.Dial(f, f.cluster, 1)
	f.check(setFlock(files[2], unix.LOCK_SH))
	waitForRun := f.startCommand("run", f.mounts[1].getPath("shared"), "--", "true")
	f.waitForWaiters(client, f.getResource(flockFamily, "shared", loftlock.Write), 1)
	f.expectError("a second shared flock", setFlock(files[0], unix.LOCK_SH|unix.LOCK_NB), nil)
	f.check(errors.Join(setFlock(files[0], unix.LOCK_UN), setFlock(files[2], unix.LOCK_UN)))
	_, err := waitForRun()
	f.check(err)
}

func testFlockPassesWaitersOnTwoLinks(f *fixture) {
	files, client := f.openOnEachMount("link-a"), clustertest.Dial(f, f.cluster, 1)
	f.check(errors.Join(os.Link(f.mounts[0].getPath("link-a"), f.mounts[0].getPath("link-b")), setFlock(files[2], unix.LOCK_SH)))
	waitForFirst := f.startCommand("run", f.mounts[1].getPath("link-b"), "--", "true")
	f.waitForWaiters(client, f.getResource(flockFamily, "link-a", loftlock.Write), 1)
	waitForSecond := f.startCommand("run", f.mounts[1].getPath("link-a"), "--", "true")
	clustertest.WaitUntil(f, "both path locks wait", func() bool {
		listing, err := client.ListLocks(f.Context(), loftlock.LockFilter{WaitingOnly: true})
		return err == nil && len(listing.Locks) == 2
	})
	tryErr := setFlock(files[0], unix.LOCK_SH|unix.LOCK_NB)
	f.check(errors.Join(setFlock(files[0], unix.LOCK_UN), setFlock(files[2], unix.LOCK_UN)))
	_, firstErr := waitForFirst()
	_, secondErr := waitForSecond()
	f.check(errors.Join(firstErr, secondErr))
	f.expectError("a second shared flock", tryErr, nil)
}

func testFlockDuringDirectoryRename(f *fixture) {
	f.check(os.Mkdir(f.mounts[0].getPath("take0"), 0o755))
	lock := f.lockPath("take0/frame")
	file := f.openFile(f.mounts[1].getPath("take0/frame"), os.O_CREATE)
	for index := range 30 {
		rename := startOperation(func() error {
			return os.Rename(f.mounts[0].getPath(fmt.Sprint("take", index)), f.mounts[0].getPath(fmt.Sprint("take", index+1)))
		})
		for range 5 {
			f.expectError("flock beside the path lock", tryLockFunctions["flock"](file), unix.EAGAIN)
		}
		f.check(f.waitForResult(rename))
	}
	f.check(lock.Unlock(f.Context()))
}

func testFlockAfterMoveAndDirectoryRename(f *fixture) {
	for _, command := range []string{"mv", "ln"} {
		f.check(os.Mkdir(f.mounts[1].getPath(command), 0o755))
		lock := f.lockPath(command + "/frame")
		file := f.openFile(f.mounts[1].getPath(command+".frame"), os.O_CREATE)
		f.runScript(fmt.Sprintf(`cd "$1"; %s %[1]s.frame %[1]s/frame; mv %[1]s %[1]s.renamed`, command))
		if err := tryLockFunctions["flock"](file); !errors.Is(err, unix.EAGAIN) {
			f.Errorf("flock after %s returned %v: expected EAGAIN", command, err)
		}
		f.check(lock.Unlock(f.Context()))
	}
}

func testFlockBesideTwoPathLocksOfOneProcess(f *fixture) {
	file, client := f.openFile(f.mounts[1].getPath("temporary"), os.O_CREATE), clustertest.Dial(f, f.cluster, 1)
	result, temporary := f.lockPath("result"), f.lockPath("temporary")
	// This lock keeps the try-lock between its two attempts.
	barrier := f.getResource(closeFamily, "temporary", loftlock.Write)
	delay, err := client.Lock(f.Context(), barrier, loftlock.PR)
	f.check(errors.Join(err, os.Rename(f.mounts[0].getPath("temporary"), f.mounts[0].getPath("result"))))
	flock := startOperation(func() error { return tryLockFunctions["flock"](file) })
	clustertest.WaitUntil(f, "the first attempt has failed", func() bool {
		dump, err := client.GetLocks(f.Context(), barrier)
		return err == nil && len(dump.Waiting) > 0 || len(flock) > 0
	})
	if f.check(errors.Join(temporary.Unlock(f.Context()), delay.Unlock(f.Context()))); f.waitForResult(flock) == nil {
		f.Error("flock was granted beside the path lock")
	}
	f.check(result.Unlock(f.Context()))
}

func testFlockOfRenamedFileNeedsNoSearch(f *fixture) {
	client := clustertest.Dial(f, f.cluster, 1)
	for index := range 4100 { // A search fails above 4,096.
		lock, err := client.Lock(f.Context(), loftlock.Resource{Lockspace: DefaultLockspace, Name: fmt.Sprint("path/frame", index)}, loftlock.EX)
		f.check(err)
		defer func() { f.check(lock.Unlock(f.Context())) }()
	}
	file := f.openFile(f.mounts[1].getPath("log"), os.O_CREATE)
	f.check(errors.Join(os.Rename(f.mounts[0].getPath("log"), f.mounts[0].getPath("log.1")), setFlock(file, unix.LOCK_EX)))
}

func testRestartedFlockBesideOwnPathLock(f *fixture) {
	lock, threadIDs := f.lockPath("created"), make(chan int)
	file := f.openFile(f.mounts[0].getPath("created"), os.O_CREATE)
	waiter := startOperation(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		for {
			if err := setFlock(file, unix.LOCK_EX); !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	})
	threadID := <-threadIDs
	for range 8 {
		f.check(unix.Tgkill(os.Getpid(), threadID, unix.SIGURG))
		f.expectPending("flock beside the path lock", waiter)
	}
	f.check(errors.Join(lock.Unlock(f.Context()), f.waitForResult(waiter)))
}

func testFlockOnMountOfSubdirectory(f *fixture) {
	f.check(os.Mkdir(f.mounts[0].getPath("show"), 0o755))
	inner := f.withSource(filepath.Join(f.source, "show")).startMount(2, f.TempDir())
	lock := f.lockPath("show/shot/frame")
	f.runScript(`cd "$1/show"; mkdir shot; touch shot/frame other`)
	expectResult := func(name string, expected error) {
		file := f.openFile(inner.getPath(name), os.O_RDONLY)
		f.expectError("flock of "+name, setFlock(file, unix.LOCK_SH|unix.LOCK_NB), expected)
		f.check(setFlock(file, unix.LOCK_UN)) // The mount refuses a link from a locked path to a file that another job holds.
		if output, err := f.runCommand("run", "-sn", inner.getPath(name), "--", "true"); (err == nil) != (expected == nil) {
			f.Errorf("run on %s returned %v: %s", name, err, output)
		}
	}
	expectResult("shot/frame", unix.EAGAIN)
	f.runScript(`cd "$1/show"; ln shot/frame link; ln other other-link`)
	expectResult("link", unix.EAGAIN)
	expectResult("other-link", nil)
	f.check(lock.Unlock(f.Context()))
	expectResult("link", nil)
	f.lockPath("outside")
	f.runScript(`ln "$1/show/link" "$1/outside"`)
	for name, expected := range map[string]error{"link": unix.EAGAIN, "other-link": nil} {
		f.expectError("flock of "+name, setFlock(f.openFile(inner.getPath(name), os.O_RDONLY), unix.LOCK_SH|unix.LOCK_NB), expected)
	}
}

// A query for a group of a silent master lists no holder.
func TestFlockBesidePathLockOfSilentMaster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	client, ctx := clustertest.Dial(t, f.cluster, 3), clustertest.NewContext(t)
	target := loftlock.Resource{Lockspace: DefaultLockspace, Name: "path/file"}
	_, err := client.Lock(ctx, target, loftlock.EX)
	f.check(errors.Join(err, client.MoveGroup(ctx, target, 3)))
	file, observer := f.openFile(f.mounts[0].getPath("file"), os.O_CREATE), clustertest.Dial(t, f.cluster, 1)
	flock := f.getResource(flockFamily, "file", loftlock.Write)
	_, err = observer.Lock(ctx, flock, loftlock.NL)
	f.check(errors.Join(err, observer.MoveGroup(ctx, flock, 1), f.cluster.PauseNode(3)))
	defer func() { f.check(f.cluster.ResumeNode(3)) }()
	clustertest.WaitUntil(t, "node 3 is demoted", func() bool {
		dump, err := observer.GetLocks(ctx, target)
		return err == nil && dump.DemotedNode == 3
	})
	if setFlock(file, unix.LOCK_EX|unix.LOCK_NB) == nil && !f.isLastNodeFenced() {
		t.Error("flock was granted beside the path lock")
	}
}

func TestPathLockKeepsRemovedInodeAllocated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("version"), "")
	lock := f.lockPath("version")
	time.Sleep(2 * descriptorTimeout)
	f.check(os.Remove(f.mounts[1].getPath("version")))
	time.Sleep(2 * descriptorTimeout)
	isAllocated := func() bool {
		return f.hasRemovedFileOpen(f.mounts[0], "version") || f.hasRemovedFileOpen(f.mounts[1], "version")
	}
	if !isAllocated() {
		t.Error("the inode number of the locked file is free")
	}
	f.check(lock.Unlock(t.Context()))
	clustertest.WaitUntil(t, "the inode is free", func() bool { return !isAllocated() })
}

func TestFlockOfLinkInUnknownRenamedDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.check(os.Mkdir(f.mounts[0].getPath("old"), 0o755))
	lock, file := f.lockPath("old/frame"), f.openFile(f.mounts[1].getPath("frame"), os.O_CREATE)
	f.runScript(`cd "$1"; ln frame old; mv old new`)
	f.expectError("flock beside the path lock", tryLockFunctions["flock"](file), unix.EAGAIN)
	f.check(lock.Unlock(t.Context()))
}
