package pathlock_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestPathSets(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*fixture){
		"HasNamesOfSingleLocks":        testSetHasNamesOfSingleLocks,
		"FailureKeepsNoLock":           testSetFailureKeepsNoLock,
		"FilesChangeInWait":            testSetFilesChangeInWait,
		"WaitsForNewHardLink":          testSetWaitsForNewHardLink,
		"ReportsRetargetedLink":        testSetReportsRetargetedLink,
		"ReportsRenameFromOtherHolder": testSetReportsRenameFromOtherHolder,
		"LinkIntoLargeSet":             testLinkIntoLargeSet,
		"NoDeadlockWithSpellings":      testSetsDoNotDeadlockWithSpellings,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

func listMembers(paths ...string) (members []pathlock.Member) {
	for _, path := range paths {
		members = append(members, pathlock.Member{File: loftlock.File{Path: path}, Mode: loftlock.EX})
	}
	return members
}

func listFramePaths(directory string, count int) (paths []string) {
	for frame := range count {
		paths = append(paths, fmt.Sprintf("%s/beauty.%06d.exr", directory, frame))
	}
	return paths
}

func testSetHasNamesOfSingleLocks(f *fixture) {
	paths := append(listFramePaths("current", 100), "a/comp", "current/comp", f.root+"/b/hard", "b/dangling", "latest/../x", "latest/",
		"b/missing/deeper/x", "/", "/proc", "/proc/version", "/loftlock-missing/x", ".", "job")
	set, err := pathlock.LockAll(f.ctx, f.first, listMembers(paths...))
	f.requireSuccess(err)
	held, expected := set.Sequences(), map[pathlock.Name]bool{}
	for _, path := range paths {
		resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: path})
		f.requireSuccess(err)
		for _, name := range resolution.Names {
			if expected[name] = true; held[name] == 0 {
				f.Errorf("the set lacks the name %q of %q", name.Name, path)
			}
		}
	}
	if len(held) != len(expected) || !set.Valid() {
		f.Errorf("the set has %d names and validity %v, expected %d and true", len(held), set.Valid(), len(expected))
	}
	f.expectConflict("a/beauty.000099.exr", true)
	f.expectConflict("a/beauty.000100.exr", false)
	f.requireSuccess(set.Unlock(f.ctx))
	f.expectConflict("a/beauty.000099.exr", false)
}

func testSetFailureKeepsNoLock(f *fixture) {
	f.holdPath("a/comp", loftlock.PR)
	f.requireSuccess(os.Symlink("loop", "loop"))
	for path, expected := range map[string]error{"current/comp": loftlock.ErrWouldBlock, "loop": pathlock.ErrUnresolved, "": loftlock.ErrInvalid} {
		_, err := pathlock.LockAll(f.ctx, f.first, listMembers("a/before", path, "b/comp"), loftlock.NoWait())
		if failure, isMember := errors.AsType[*loftlock.SetError](err); !isMember || failure.Index != 1 || !errors.Is(err, expected) {
			f.Errorf("the set with %q has error %v, expected %v at index 1", path, err, expected)
		}
		for _, free := range []string{"a/before", "b/comp"} {
			lock, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: free}, loftlock.Write, loftlock.EX)
			f.requireSuccess(err)
			f.requireSuccess(lock.Unlock(f.ctx))
		}
	}
}

// startSet returns once the set waits. The result waits for its grant.
func (f *fixture) startSet(paths ...string) (waitForSet func() *pathlock.Set) {
	var isQueued atomic.Bool
	var set *pathlock.Set
	result := make(chan error, 1)
	go func() {
		var err error
		set, err = pathlock.LockAll(f.ctx, f.first, listMembers(paths...), loftlock.OnQueued(func(loftlock.QueuePosition) { isQueued.Store(true) }))
		result <- err
	}()
	clustertest.WaitUntil(f, "the set waits", isQueued.Load)
	return func() *pathlock.Set {
		f.requireSuccess(<-result)
		return set
	}
}

func testSetFilesChangeInWait(f *fixture) {
	holder := f.holdPath(f.root+"/b/new", loftlock.EX)
	waitForSet := f.startSet("b/new", "current/comp")
	f.requireSuccess(createFile("b/new"), os.Remove("current"), os.Symlink("b", "current"), holder.Unlock(f.ctx))
	set := waitForSet()
	f.requireSuccess(os.Rename("b/new", "b/renamed"))
	f.expectConflict("b/renamed", true)
	f.expectConflict("b/comp", true)
	f.requireSuccess(set.Unlock(f.ctx))
	f.expectConflict("a/comp", false)
}

func testSetWaitsForNewHardLink(f *fixture) {
	holder := f.holdPath("a/first", loftlock.EX)
	f.requireSuccess(createFile("a/first"), os.Link("a/first", "b/first"), createFile("a/second"), os.Link("a/second", "b/second"))
	waitForSet := f.startSet("b/first", "b/second")
	f.requireSuccess(holder.Unlock(f.ctx))
	f.requireSuccess(waitForSet().Unlock(f.ctx))
}

func testSetReportsRetargetedLink(f *fixture) {
	set, err := pathlock.LockAll(f.ctx, f.first, listMembers("b/other", "current/comp"))
	f.requireSuccess(err, os.Remove("current"), os.Symlink("b", "current"))
	if isValid, err := set.Valid(), set.Unlock(f.ctx); isValid || !errors.Is(err, pathlock.ErrPathChanged) {
		f.Errorf("validity is %v and Unlock returned %v, expected false and ErrPathChanged", isValid, err)
	}
}

func testSetsDoNotDeadlockWithSpellings(f *fixture) {
	f.requireSuccess(os.Symlink("a", "path"), os.Symlink("a", "entry"))
	sets := [][]string{
		{"a/comp", "b/comp", "a/new"}, {f.root + "/b/comp", f.root + "/current/comp"}, {"current/new", "b/dangling", "path/new"},
		{"a/comp"}, {f.root + "/current/new"}, {"b/comp"}, {"path/new"}, {"entry/new"}, {"entry/new", "a/missing"},
	}
	var workers sync.WaitGroup
	for index, paths := range sets {
		workers.Go(func() {
			client := []*loftlock.Client{f.first, f.second}[index%2]
			for range 15 {
				var lock interface{ Unlock(context.Context) error }
				var err error
				if len(paths) == 1 {
					lock, err = pathlock.Acquire(f.ctx, client, loftlock.File{Path: paths[0]}, loftlock.Write, loftlock.EX)
				} else {
					lock, err = pathlock.LockAll(f.ctx, client, listMembers(paths...))
				}
				if err == nil {
					err = lock.Unlock(f.ctx)
				}
				if err != nil {
					f.Errorf("lock %q: %v", paths, err)
					return
				}
			}
		})
	}
	workers.Wait()
}

// BenchmarkLockAll also reports the time without the release. A worker has only remote masters.
func BenchmarkLockAll(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Options{NodeCount: 4, WorkerCount: 1, MemoryCap: 1500 << 20})
	for _, count := range []int{2, 2000, 100_000} {
		for _, state := range []string{"missing", "existing"} {
			members := listMembers(listFramePaths(b.TempDir(), count)...)
			for index := 0; index < count && state == "existing"; index++ {
				if err := createFile(members[index].File.Path); err != nil {
					b.Fatal(err)
				}
			}
			for role, node := range map[string]int{"server": 1, "worker": 4} {
				b.Run(fmt.Sprint(role, "/", state, "/", count), func(b *testing.B) {
					client, lockTime := clustertest.Dial(b, cluster, node), time.Duration(0)
					for b.Loop() {
						startTime := time.Now()
						set, err := pathlock.LockAll(b.Context(), client, members)
						if lockTime += time.Since(startTime); err != nil || set.Unlock(b.Context()) != nil {
							b.Fatal(err)
						}
					}
					b.ReportMetric(lockTime.Seconds()*1000/float64(b.N), "lock-ms/op")
				})
			}
		}
	}
}

func testSetReportsRenameFromOtherHolder(f *fixture) {
	frames := listFramePaths("a", 40)
	for _, isRenamed := range []bool{false, true} {
		set, err := pathlock.LockAll(f.ctx, f.second, listMembers(frames...))
		f.requireSuccess(err)
		for _, frame := range frames {
			f.requireSuccess(createFile(frame))
		}
		if isRenamed {
			f.holdPath("b/comp", loftlock.PR)
			f.requireSuccess(os.Rename("b/comp", frames[20]))
		}
		if err := set.Unlock(f.ctx); errors.Is(err, pathlock.ErrPathChanged) != isRenamed {
			f.Errorf("Unlock returned %v, and isRenamed is %v", err, isRenamed)
		}
		for _, frame := range frames {
			f.requireSuccess(os.Remove(frame))
		}
	}
}

// testLinkIntoLargeSet has more path locks on one node than a listing holds.
func testLinkIntoLargeSet(f *fixture) {
	frames := listFramePaths("a", 4200)
	set, err := pathlock.LockAll(f.ctx, f.first, listMembers(frames...))
	f.requireSuccess(err, createFile(frames[4199]), os.Link(frames[4199], "b/last"))
	f.expectConflict("b/last", true)
	f.expectConflict("b/hard", false)
	f.requireSuccess(set.Unlock(f.ctx))
}
