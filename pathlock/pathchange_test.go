package pathlock_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestPathChanges(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	for name, test := range map[string]func(*fixture){
		"FileIsMovedToLockedPath":  testFileIsMovedToLockedPath,
		"SymbolicLinkIsRetargeted": testSymbolicLinkIsRetargeted,
		"LockedLinkIsSwitched":     testLockedLinkIsSwitched,
		"CoveredChanges":           testCoveredChanges,
		"WaiterForNewPath":         testWaiterForNewPath,
		"WaiterForEntry":           testWaiterBelowRenamedDirectory,
		"Run":                      testRunReportsPathChange,
		"MissingFilesSharePin":     testMissingFilesSharePin,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

// expectPathChange releases lock, which must report a change.
func (f *fixture) expectPathChange(lock *pathlock.Lock) {
	f.Helper()
	// A check that the daemon does not answer within 1 s has another error.
	clustertest.WaitUntil(f.T, "the lock reports the change", func() bool { return errors.Is(lock.CheckPath(f.ctx), pathlock.ErrPathChanged) })
	if isValid, err := lock.Valid(), lock.Unlock(f.ctx); isValid || !errors.Is(err, pathlock.ErrPathChanged) {
		f.Errorf("Valid = %v and Unlock = %v, expected false and ErrPathChanged", isValid, err)
	}
}

func testFileIsMovedToLockedPath(f *fixture) {
	first := f.holdPath("b/comp", loftlock.EX)
	second, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "a/missing"}, loftlock.Write, loftlock.EX)
	f.requireSuccess(err, os.Rename("b/comp", "a/missing"))
	clustertest.WaitUntil(f.T, "the second lock reports the change", func() bool { return errors.Is(second.CheckPath(f.ctx), pathlock.ErrPathChanged) })
	f.expectPathChange(first)
	f.expectPathChange(second)
	f.expectConflict("a/missing", false)
}

func testSymbolicLinkIsRetargeted(f *fixture) {
	existing, missing := f.holdPath("current/comp", loftlock.EX), f.holdPath(f.root+"/current/missing", loftlock.EX)
	f.requireSuccess(os.Remove("current"), existing.CheckPath(f.ctx), os.Symlink("b", "current"))
	f.expectPathChange(existing)
	f.expectPathChange(missing)
}

func testLockedLinkIsSwitched(f *fixture) {
	switchLink := func(target string) error { return errors.Join(os.Remove("current"), os.Symlink(target, "current")) }
	publisher := f.holdPath("current", loftlock.EX)
	if f.requireSuccess(switchLink("b")); publisher.Valid() {
		f.Error("the lock is valid for the new target")
	}
	f.requireSuccess(publisher.Unlock(f.ctx))
	reader := f.holdPath("current", loftlock.PR)
	f.requireSuccess(switchLink("a"))
	f.expectPathChange(reader)

	publisher = f.holdPath("current", loftlock.EX)
	other, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "b"}, loftlock.Write, loftlock.EX)
	f.requireSuccess(err, switchLink("b"))
	clustertest.WaitUntil(f.T, "the lock finds the other holder", func() bool { return strings.Contains(fmt.Sprint(publisher.CheckPath(f.ctx)), "leads to") })
	f.expectPathChange(publisher)
	f.requireSuccess(other.Unlock(f.ctx))
}

// waitForCheck returns the first result of CheckPath that the daemon has answered in time.
func (f *fixture) waitForCheck(lock *pathlock.Lock) (err error) {
	clustertest.WaitUntil(f.T, "the daemon answers", func() bool {
		err = lock.CheckPath(f.ctx)
		return !errors.Is(err, loftlock.ErrUnavailable)
	})
	return err
}

func TestRenameBesideSilentDaemonIsReported(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, FailureTimeout: 5 * time.Minute})
	f := newFixture(t, cluster)
	lock := f.holdPath("a/missing", loftlock.EX)
	_, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "b/comp"}, loftlock.Write, loftlock.EX)
	f.requireSuccess(err, os.Rename("b/comp", "a/missing"), cluster.PauseNode(1))
	isValid, released := lock.Valid(), make(chan error, 1)
	go func() { released <- lock.Unlock(f.ctx) }()
	time.Sleep(1200 * time.Millisecond) // The release's first query times out.
	f.requireSuccess(cluster.ResumeNode(1))
	if err := <-released; isValid || !errors.Is(err, pathlock.ErrPathChanged) {
		t.Errorf("Valid = %v and Unlock = %v, expected false and ErrPathChanged", isValid, err)
	}
}

func testCoveredChanges(f *fixture) {
	final, temporary := f.holdPath("a/missing", loftlock.EX), f.holdPath("b/comp", loftlock.EX)
	for index, change := range []func() error{
		func() error { return createFile("a/missing") },
		func() error { return os.Rename("b/comp", "a/missing") },
		func() error { return errors.Join(createFile("b/new"), os.Rename("b/new", "a/missing")) },
		func() error { return errors.Join(os.Chdir("/"), os.Rename(f.root+"/a", f.root+"/c")) },
	} {
		if err := errors.Join(change(), f.waitForCheck(final), f.waitForCheck(temporary)); err != nil {
			f.Errorf("change %d: %v", index, err)
		}
	}
	f.requireSuccess(final.Unlock(f.ctx), temporary.Unlock(f.ctx))
}

func testWaiterForNewPath(f *fixture) {
	holder := f.holdPath("b/comp", loftlock.EX)
	resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "b/comp"})
	f.requireSuccess(err, os.Rename("b/comp", "b/done"))
	result := make(chan error, 1)
	go func() {
		waiter, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: f.root + "/b/done"}, loftlock.Write, loftlock.EX)
		if err == nil {
			err = waiter.Unlock(f.ctx)
		}
		result <- err
	}()
	clustertest.WaitUntil(f.T, "the second caller waits for the inode", func() bool {
		dump, _ := f.first.GetLocks(f.ctx, resolution.Names[len(resolution.Names)-1].Resource(loftlock.Write))
		return len(dump.Waiting) > 0
	})
	f.requireSuccess(holder.Unlock(f.ctx), <-result)
}

func testWaiterBelowRenamedDirectory(f *fixture) {
	holder := f.holdPath("b/comp", loftlock.EX)
	resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "b/comp"})
	f.requireSuccess(err, os.Rename("b", "c"))
	result := make(chan error, 1)
	go func() {
		_, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: f.root + "/c/comp"}, loftlock.Write, loftlock.EX)
		result <- err
	}()
	clustertest.WaitUntil(f.T, "the second caller waits for the entry", func() bool {
		dump, _ := f.first.GetLocks(f.ctx, resolution.Names[len(resolution.Names)-2].Resource(loftlock.Write))
		return len(dump.Waiting) > 0
	})
	f.requireSuccess(holder.Unlock(f.ctx), <-result)
}

func testRunReportsPathChange(f *fixture) {
	for script, expectedCode := range map[string]int{
		`"$0" run a/missing "$0" run b/comp mv b/comp a/missing`: 0,
		`"$0" run current ln -sfn b current`:                     0,
		`"$0" run latest/comp ln -sfn b latest`:                  76,
	} {
		command := exec.CommandContext(f.ctx, "sh", "-c", script, f.binaryPath)
		command.Env = append(os.Environ(), loftlock.SocketVariable+"="+f.socketPath)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expectedCode || strings.Contains(string(output), "leads to") != (expectedCode != 0) {
			f.Errorf("%s: %v with output %q, expected status %d", script, command.ProcessState, output, expectedCode)
		}
	}
}

func testMissingFilesSharePin(f *fixture) {
	countPins := func() (count int) {
		entries, err := os.ReadDir("/proc/self/fd")
		f.requireSuccess(err)
		for _, entry := range entries {
			if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == f.root+"/b" {
				count++
			}
		}
		return count
	}
	var locks []*pathlock.Lock
	for frame := range 3 {
		locks = append(locks, f.holdPath(fmt.Sprint("b/frame.", frame), loftlock.EX))
	}
	for _, lock := range locks {
		if count := countPins(); count != 1 {
			f.Errorf("the directory has %d descriptors, expected 1", count)
		}
		f.requireSuccess(lock.Unlock(f.ctx))
	}
	if count := countPins(); count != 0 {
		f.Errorf("the directory has %d descriptors after the releases", count)
	}
}

func TestDumpMarksAnAgeThatCountsFromARestart(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	f := newFixture(t, cluster)
	target := loftlock.Resource{Name: f.root + "/b/comp"}
	f.holdPath(target.Name, loftlock.EX)
	hasHolder := func(wasReplayed bool) bool {
		dump, _ := f.second.GetLocks(f.ctx, target)
		return len(dump.Granted) == 1 && dump.Granted[0].Sequence != 0 && dump.Granted[0].WasReplayed == wasReplayed
	}
	clustertest.WaitUntil(t, "the dump has an unmarked holder", func() bool { return hasHolder(false) })
	f.requireSuccess(cluster.KillNode(1), cluster.StartNode(1))
	clustertest.WaitUntil(t, "the dump has a marked holder", func() bool { return hasHolder(true) })
}

// journal/bug-rename-is-not-reported.md
func TestLargeSetReportsRenameOfItsLastFile(t *testing.T) {
	knownissue.ExpectFailure(t, "expected ErrPathChanged")
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	members := make([]pathlock.Member, 300)
	for index := range members {
		members[index] = pathlock.Member{File: loftlock.File{Path: fmt.Sprint("b/frame.", index)}, Mode: loftlock.EX}
		f.requireSuccess(createFile(members[index].File.Path))
	}
	f.holdPath("a/missing", loftlock.EX)
	set, err := pathlock.LockAll(f.ctx, f.second, members)
	f.requireSuccess(err, os.Rename("b/frame.299", "a/missing"))
	if err := set.Unlock(f.ctx); !errors.Is(err, pathlock.ErrPathChanged) {
		t.Errorf("Unlock = %v, expected ErrPathChanged", err)
	}
}
