package pathlock_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// fixture is a directory of files and links, and clients on two nodes.
type fixture struct {
	*testing.T
	ctx           context.Context
	root          string
	first, second *loftlock.Client
	// binaryPath is the program, and socketPath the socket of the second client's node.
	binaryPath, socketPath string
}

func TestPathLocks(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*fixture){
		"Spellings":                   testSpellings,
		"RelativeNames":               testRelativeNames,
		"PlainResources":              testPlainResources,
		"ChangesWhenHeld":             testChangesWhenHeld,
		"ChangesInWait":               testChangesInWait,
		"NewHardLink":                 testNewHardLink,
		"LinkIsMovedDuringWait":       testLinkIsMovedDuringWait,
		"ValueOfOtherLink":            testValueOfOtherLink,
		"BindMount":                   testBindMount,
		"BindMountOfMissingDirectory": testBindMountOfMissingDirectory,
		"BindMountOfNewFile":          testBindMountOfNewFile,
		"ValueOfOtherMountpoint":      testValueOfOtherMountpoint,
		"LinkToHiddenPath":            testLinkToHiddenPath,
		"LinkToInaccessiblePath":      testLinkToInaccessiblePath,
		"OtherBootID":                 testOtherBootID,
		"Chroot":                      testChroot,
		"RootOfOtherNamespace":        testRootOfOtherNamespace,
		"CoveredWorkingDirectory":     testCoveredWorkingDirectory,
		"RenamedWorkingDirectory":     testRenamedWorkingDirectory,
		"Unresolved":                  testUnresolved,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

func newFixture(t *testing.T, cluster *localcluster.Cluster) *fixture {
	t.Helper()
	f := &fixture{
		T: t, ctx: clustertest.NewContext(t), root: t.TempDir(),
		first: clustertest.Dial(t, cluster, 1), second: clustertest.Dial(t, cluster, 2),
		binaryPath: clustertest.BuildBinary(t), socketPath: cluster.GetSocketPath(2),
	}
	t.Chdir(f.root)
	f.requireSuccess(os.MkdirAll("a/v2", 0o755), os.Mkdir("b", 0o755), createFile("a/comp"), createFile("b/comp"),
		os.Symlink("a", "current"), os.Symlink(f.root+"/a/v2", "latest"), os.Link("a/comp", "b/hard"),
		os.Symlink("../a/missing", "b/dangling"))
	return f
}

func createFile(path string) error { return os.WriteFile(path, nil, 0o644) }

func (f *fixture) requireSuccess(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) holdPath(path string, mode loftlock.Mode) *pathlock.Lock {
	f.Helper()
	lock, err := pathlock.Acquire(f.ctx, f.first, loftlock.File{Path: path}, loftlock.Write, mode)
	f.requireSuccess(err)
	f.Cleanup(func() { _ = lock.Unlock(context.WithoutCancel(f.ctx)) })
	return lock
}

// expectConflict try-locks path in EX.
func (f *fixture) expectConflict(path string, expected bool) {
	f.Helper()
	file := loftlock.File{Path: path}
	lock, err := pathlock.Acquire(f.ctx, f.second, file, loftlock.Write, loftlock.EX, loftlock.NoWait())
	if err == nil {
		err = lock.Unlock(f.ctx)
	}
	if expected && !errors.Is(err, loftlock.ErrWouldBlock) || !expected && err != nil {
		f.Errorf("try-lock of %q: error %v, expected a conflict: %v", path, err, expected)
	}
}

func testSpellings(f *fixture) {
	files := [][]string{
		{"a/comp", f.root + "/a//comp", f.root + "/current/comp", "latest/../comp", "b/hard"},
		{"a/missing", f.root + "/current/missing", "b/dangling"},
		{"a/new/deep", f.root + "/current/new/./deep"},
		{"a", "current/", f.root + "/a/."},
		{"b/comp"},
		{"b/missing"},
	}
	var lastSequence uint64
	for heldIndex, heldSpellings := range files {
		for _, held := range heldSpellings {
			lock := f.holdPath(held, loftlock.EX)
			if held != heldSpellings[0] && lock.Sequence() <= lastSequence {
				f.Errorf("sequence of %q is %d, expected more than %d", held, lock.Sequence(), lastSequence)
			}
			lastSequence = lock.Sequence()
			for index, spellings := range files {
				for _, spelling := range spellings {
					f.expectConflict(spelling, index == heldIndex)
				}
			}
			f.requireSuccess(lock.Unlock(f.ctx))
		}
	}
}

func testRelativeNames(f *fixture) {
	f.Chdir("a")
	f.requireSuccess(createFile("only-in-a"))
	for _, name := range []string{"comp", "job", "only-in-a"} {
		f.holdPath(name, loftlock.PR)
	}
	f.Chdir("../b")
	f.expectConflict("comp", false)
	f.expectConflict("job", true)
	f.expectConflict("only-in-a", true)
	f.expectConflict(f.root+"/b/job", false)
}

// A client that only cleans its path must conflict with the same spelling.
func testPlainResources(f *fixture) {
	for _, path := range []string{f.root + "/a/comp", f.root + "/current//comp", "./a/comp", "job", "/missing/a"} {
		for _, modes := range [][2]loftlock.Mode{{loftlock.EX, loftlock.PR}, {loftlock.PR, loftlock.EX}} {
			lock := f.holdPath(path, modes[0])
			_, err := f.second.TryLock(f.ctx, loftlock.File{Path: path}.Resource(loftlock.Write), modes[1])
			if !errors.Is(err, loftlock.ErrWouldBlock) {
				f.Fatalf("%q in modes %v: error %v, expected a conflict", path, modes, err)
			}
			f.requireSuccess(lock.Unlock(f.ctx))
		}
	}
}

func testChangesWhenHeld(f *fixture) {
	f.holdPath("b/dangling", loftlock.EX)
	f.holdPath("b/comp", loftlock.EX)
	f.requireSuccess(createFile("a/missing"), os.Rename("b/comp", "b/renamed"), createFile("b/comp"))
	for _, path := range []string{"a/missing", "b/renamed", f.root + "/b/comp"} {
		f.expectConflict(path, true)
	}
	// ext4 gives a new file the inode number that was freed last.
	f.requireSuccess(os.Remove("b/renamed"), createFile("b/unrelated"))
	f.expectConflict("b/unrelated", false)
}

func testChangesInWait(f *fixture) {
	holder := f.holdPath("b/hard", loftlock.EX)
	result := make(chan error, 1)
	go func() {
		_, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "current/comp"}, loftlock.Write, loftlock.EX)
		result <- err
	}()
	resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "a/comp"})
	f.requireSuccess(err)
	clustertest.WaitUntil(f.T, "the dump has the holder and the waiter once each", func() bool {
		dump, err := resolution.GetLocks(f.ctx, f.first, loftlock.Write)
		f.requireSuccess(err)
		return len(dump.Granted) == 1 && dump.Granted[0].Sequence == holder.Sequence() && len(dump.Waiting) == 1
	})
	f.requireSuccess(os.Remove("current"), os.Symlink("b", "current"), holder.Unlock(f.ctx), <-result)
	f.expectConflict("b/comp", true)
	f.expectConflict("a/comp", false)
}

func testNewHardLink(f *fixture) {
	for _, path := range []string{"a/missing", "a/comp", "a/new/deep", f.root + "/current/other"} {
		holder := f.holdPath(path, loftlock.EX)
		f.requireSuccess(os.MkdirAll(filepath.Dir(path), 0o755), createFile("temporary"), os.Rename("temporary", path),
			os.Link(path, "b/link"), os.Link("b/comp", "b/unrelated"))
		f.expectConflict("b/link", true)
		f.expectConflict("b/unrelated", false)
		f.requireSuccess(holder.Unlock(f.ctx))
		f.expectConflict("b/link", false)
		f.requireSuccess(os.Remove("b/link"), os.Remove("b/unrelated"))
	}
}

func testLinkIsMovedDuringWait(f *fixture) {
	source, destination := f.holdPath("a/comp", loftlock.EX), f.holdPath("a/missing", loftlock.EX)
	result := make(chan error, 1)
	go func() {
		_, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "b/hard"}, loftlock.Write, loftlock.EX)
		result <- err
	}()
	waitForWaiter := func(path string) {
		resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: path})
		f.requireSuccess(err)
		clustertest.WaitUntil(f.T, "the request waits for "+path, func() bool {
			if len(result) > 0 {
				f.Fatalf("the request for b/hard returned %v while %s is locked", <-result, path)
			}
			dump, err := resolution.GetLocks(f.ctx, f.first, loftlock.Write)
			f.requireSuccess(err)
			return len(dump.Waiting) == 1
		})
	}
	waitForWaiter("a/comp")
	time.Sleep(20 * time.Millisecond) // The change time advances in ticks of up to 10 ms.
	f.requireSuccess(os.Rename("a/comp", "a/missing"), source.Unlock(f.ctx))
	waitForWaiter("a/missing")
	f.requireSuccess(destination.Unlock(f.ctx), <-result)
}

func testValueOfOtherLink(f *fixture) {
	for _, paths := range [][2]string{{"b/hard", "a/comp"}, {f.root + "/b/dangling", "a/missing"}} {
		f.holdPath(paths[0], loftlock.NL)
		for index, path := range paths {
			writer := f.holdPath(path, loftlock.EX)
			f.requireSuccess(writer.SetValue(loftlock.Value{byte(index)}), writer.Unlock(f.ctx))
			reader, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: paths[0]}, loftlock.Write, loftlock.PR,
				loftlock.WithValue())
			f.requireSuccess(err)
			if value, isValid := reader.Value(); isValid && value[0] != byte(index) || !isValid && index == 0 {
				f.Errorf("after a write through %q, value %d of %q has isValid = %v", path, value[0], paths[0], isValid)
			}
			f.requireSuccess(reader.Unlock(f.ctx))
		}
	}
}

func testBindMount(f *fixture) {
	f.bindMount("a", "b")
	for _, name := range []string{"comp", "missing"} {
		f.holdPath("a/"+name, loftlock.EX)
		f.expectConflict("b/"+name, true)
	}
	f.expectConflict("b/other", false)
}

func testRenamedWorkingDirectory(f *fixture) {
	f.Chdir("a/v2")
	paths, results := [2]string{f.root + "/a", f.root + "/renamed"}, make(chan error, 1)
	for index := range 200 {
		time.AfterFunc(time.Millisecond, func() { results <- os.Rename(paths[index%2], paths[1-index%2]) })
		for len(results) == 0 {
			_, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "comp"})
			f.requireSuccess(err)
		}
		f.requireSuccess(<-results)
	}
}

func testUnresolved(f *fixture) {
	f.requireSuccess(os.Symlink("loop", "loop"))
	_, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "loop/a"})
	if !errors.Is(err, pathlock.ErrUnresolved) || !errors.Is(err, unix.ELOOP) {
		f.Fatalf("error is %v, expected ErrUnresolved and ELOOP", err)
	}
}
