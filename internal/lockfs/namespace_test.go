package lockfs

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// threadsPerMount makes the callers of one node compete for the kernel's locks, too.
const threadsPerMount = 2

var (
	namespaceSources = flag.String("namespace-sources", "",
		"comma-separated mounts of one shared directory, one for each node of TestNamespace")
	namespaceBinary     = flag.String("namespace-binary", "", "the loftlock executable for -namespace-sources")
	namespaceRoundCount = flag.Int("namespace-rounds", 8, "repetitions of each race in TestNamespace")
)

// Each subtest expects what a local file system does. test/guest/nfs-names.sh runs them on NFS.
func TestNamespace(t *testing.T) {
	t.Parallel()
	// With Yama, this lets a mount without root read the system calls of this process. Without Yama it fails.
	_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0)
	runSubtests(t, newNamespaceFixture(t), map[string]func(*fixture){
		"SingleSuccess":        testSingleSuccess,
		"RandomChanges":        testRandomChanges,
		"MovingDirectories":    testMovingDirectories,
		"OpenOrCreate":         testOpenOrCreate,
		"RepeatedReplacement":  testRepeatedReplacement,
		"RemovedOpenFile":      testRemovedOpenFile,
		"WorkingDirectoryPath": testWorkingDirectoryPath,
		"LinkToRemovedFile":    testLinkToRemovedFile,
		"RemovalAfterClose":    testRemovalAfterClose,
		"RenameOntoOwnLink":    testRenameOntoOwnLink,
		"UnansweredRename":     testUnansweredRename,
		"OverlayMount":         testOverlayMount,
		"RenameBack":           testRenameBack,
		"Submount":             testSubmount,
	})
}

func newNamespaceFixture(t *testing.T, mountFlags ...string) *fixture {
	if *namespaceSources == "" {
		return newFixture(t, localcluster.Options{}, mountFlags...)
	}
	options := localcluster.Options{NodeCount: nodeCount, Binary: *namespaceBinary}
	f := &fixture{TB: t, cluster: clustertest.Start(t, options)}
	for index, source := range strings.Split(*namespaceSources, ",") {
		f.source = source
		f.mounts = append(f.mounts, f.startMount(index+1, t.TempDir(), mountFlags...))
	}
	return f
}

// createTree creates a directory through the first mount, and returns its path on each. A name that ends with a slash
// becomes a subdirectory.
func (f *fixture) createTree(names ...string) (paths []string) {
	f.Helper()
	root, err := os.MkdirTemp(f.mounts[0].mountpoint, "")
	f.check(err)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			f.check(os.MkdirAll(filepath.Join(root, name), 0o755))
		} else {
			f.writeFile(filepath.Join(root, name), name)
		}
	}
	for _, mount := range f.mounts {
		paths = append(paths, mount.getPath(filepath.Base(root))+"/")
	}
	return paths
}

// runThreads calls operation concurrently, threadsPerMount times for each of paths.
func runThreads(paths []string, operation func(path string, threadIndex int) error) []error {
	results, start := make([]error, len(paths)*threadsPerMount), make(chan struct{})
	var threads sync.WaitGroup
	for index := range results {
		threads.Go(func() {
			<-start
			results[index] = operation(paths[index%len(paths)], index)
		})
	}
	close(start)
	threads.Wait()
	return results
}

func openAndClose(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func renameWithFlags(oldPath, newPath string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, flags)
}

// supportsRenameFlags is false if any source is NFS.
func (f *fixture) supportsRenameFlags() bool {
	for index := range f.mounts {
		path := f.createTree("old")[index]
		if errors.Is(renameWithFlags(path+"old", path+"new", unix.RENAME_NOREPLACE), unix.EINVAL) {
			return false
		}
	}
	return true
}

func testSingleSuccess(f *fixture) {
	type race struct {
		operation     func(path string) error
		expectedError error
	}
	races := map[string]race{
		"create":  {func(path string) error { return openAndClose(path+"new", unix.O_CREAT|unix.O_EXCL) }, unix.EEXIST},
		"mkdir":   {func(path string) error { return unix.Mkdir(path+"new", 0o755) }, unix.EEXIST},
		"link":    {func(path string) error { return unix.Link(path+"file", path+"new") }, unix.EEXIST},
		"symlink": {func(path string) error { return unix.Symlink("file", path+"new") }, unix.EEXIST},
		"unlink":  {func(path string) error { return unix.Unlink(path + "file") }, unix.ENOENT},
		"rmdir":   {func(path string) error { return unix.Rmdir(path + "a") }, unix.ENOENT},

		"rename file":      {func(path string) error { return unix.Rename(path+"file", path+"new") }, unix.ENOENT},
		"move file":        {func(path string) error { return unix.Rename(path+"file", path+"b/new") }, unix.ENOENT},
		"rename directory": {func(path string) error { return unix.Rename(path+"a", path+"b") }, unix.ENOENT},
		"move directory":   {func(path string) error { return unix.Rename(path+"a", path+"b/new") }, unix.ENOENT},
	}
	if f.supportsRenameFlags() {
		races["rename without replacement"] = race{func(path string) error {
			return renameWithFlags(path+"file", path+"new", unix.RENAME_NOREPLACE)
		}, unix.ENOENT}
	}
	var durations []time.Duration
	for name, race := range races {
		for round := range *namespaceRoundCount {
			paths := f.createTree("file", "a/", "b/")
			for _, path := range paths[:round%(len(paths)+1)] { // These nodes cache the entries.
				for _, name := range []string{"file", "a", "b"} {
					f.getStat(path + name)
				}
			}
			start := time.Now()
			results := runThreads(paths, func(path string, _ int) error { return race.operation(path) })
			durations = append(durations, time.Since(start))
			others := slices.DeleteFunc(slices.Clone(results),
				func(err error) bool { return errors.Is(err, race.expectedError) })
			if len(others) != 1 || others[0] != nil {
				f.Errorf("%s returned %v in round %d: expected one success, and otherwise %q",
					name, results, round, race.expectedError)
				break
			}
		}
	}
	slices.Sort(durations)
	knownissue.Logf(f, "%d races took a median of %v, a p90 of %v and at most %v", len(durations), durations[len(durations)/2],
		durations[len(durations)*9/10], durations[len(durations)-1])
}

// No operation replaces a name, so the successes determine how many names remain.
func testRandomChanges(f *fixture) {
	type change struct {
		name          string
		run           func(first, second string) error
		addedCount    int64
		allowedErrors []error
	}
	changes := []change{
		{"create", func(path, _ string) error { return openAndClose(path, unix.O_CREAT|unix.O_EXCL) }, 1,
			[]error{unix.EEXIST}},
		{"mkdir", func(path, _ string) error { return unix.Mkdir(path, 0o755) }, 1, []error{unix.EEXIST}},
		{"symlink", func(path, _ string) error { return unix.Symlink("missing", path) }, 1, []error{unix.EEXIST}},
		{"link", unix.Link, 1, []error{unix.EEXIST, unix.ENOENT, unix.EPERM}},
		{"unlink", func(path, _ string) error { return unix.Unlink(path) }, -1, []error{unix.ENOENT, unix.EISDIR}},
		{"rmdir", func(path, _ string) error { return unix.Rmdir(path) }, -1, []error{unix.ENOENT, unix.ENOTDIR}},
		{"lstat", func(path, _ string) error { return unix.Lstat(path, new(unix.Stat_t)) }, 0, []error{unix.ENOENT}},
	}
	if f.supportsRenameFlags() {
		changes = append(changes,
			change{"rename", func(a, b string) error { return renameWithFlags(a, b, unix.RENAME_NOREPLACE) }, 0,
				[]error{unix.ENOENT, unix.EEXIST}},
			change{"exchange", func(a, b string) error { return renameWithFlags(a, b, unix.RENAME_EXCHANGE) }, 0,
				[]error{unix.ENOENT}})
	}
	names, paths := []string{"a/1", "a/2", "b/1", "b/2"}, f.createTree("a/", "b/")
	var expectedCount atomic.Int64
	f.check(errors.Join(runThreads(paths, func(path string, threadIndex int) error {
		random := rand.New(rand.NewPCG(uint64(*firstSeed), uint64(threadIndex)))
		for range 25 * *namespaceRoundCount {
			next := changes[random.IntN(len(changes))]
			err := next.run(path+names[random.IntN(len(names))], path+names[random.IntN(len(names))])
			if err == nil {
				expectedCount.Add(next.addedCount)
			} else if !slices.Contains(next.allowedErrors, err) {
				return fmt.Errorf("%s returned %w: expected success or one of %q", next.name, err, next.allowedErrors)
			}
		}
		return nil
	})...))
	for _, path := range paths {
		if found, err := filepath.Glob(path + "?/*"); err != nil || int64(len(found)) != expectedCount.Load() {
			f.Errorf("found %q with error %v: expected %d names", found, err, expectedCount.Load())
		}
	}
}

// runDuringChanges calls check on the other nodes while the first node repeats change.
func (f *fixture) runDuringChanges(paths []string, change, check func(path string) error) {
	f.Helper()
	var isFinished atomic.Bool
	f.check(errors.Join(runThreads(paths, func(path string, threadIndex int) (err error) {
		defer isFinished.Store(true)
		if threadIndex == 0 {
			for round := 0; round < 10**namespaceRoundCount && err == nil; round++ {
				err = change(path)
			}
			return err
		}
		for err == nil && !isFinished.Load() {
			err = check(path)
		}
		return err
	})...))
}

func testOpenOrCreate(f *fixture) {
	f.runDuringChanges(f.createTree("file"), func(path string) error {
		return errors.Join(os.Symlink("file", path+"staged"), unix.Rename(path+"staged", path+"name"),
			unix.Unlink(path+"name"))
	}, func(path string) error {
		return os.NewSyscallError("open", openAndClose(path+"name", unix.O_CREAT|unix.O_WRONLY))
	})
}

func testRepeatedReplacement(f *fixture) {
	f.runDuringChanges(f.createTree("file"), func(path string) error {
		return errors.Join(os.WriteFile(path+"staged", []byte("file"), 0o644), unix.Rename(path+"staged", path+"file"))
	}, func(path string) error {
		if content, err := os.ReadFile(path + "file"); err != nil || string(content) != "file" {
			return errors.Join(fmt.Errorf("read %q: expected \"file\"", content), err)
		}
		_, err := os.Stat(path + "file")
		return err
	})
}

func testRemovedOpenFile(f *fixture) {
	for _, script := range []string{
		`rm a/b/file; test -z "$(ls -A a/b)"`,
		`echo new > new; mv new a/b/file; test "$(ls -A a/b)" = file`,
		`ln a/b/file link; rm a/b/file link`,
		`rm -r a; test -z "$(ls -A)"`,
		`rm a/b/file; mkdir new; mv -T new a/b`,
	} {
		for readerIndex := range 2 {
			paths := f.createTree("a/b/", "a/b/file")
			reader := f.openFile(paths[readerIndex]+"a/b/file", os.O_RDONLY)
			inode := f.getStat(reader.Name()).Ino
			f.runScript(fmt.Sprintf("cd %q; %s", paths[0], script))
			if content, err := io.ReadAll(reader); err != nil || string(content) != "a/b/file" {
				f.Errorf("after %q, node %d read %q with error %v", script, readerIndex+1, content, err)
			}
			f.check(reader.Close())
			clustertest.WaitUntil(f, "the source no longer has the file", func() bool {
				output, err := f.newScript(fmt.Sprintf("find %q -inum %d",
					filepath.Join(f.source, filepath.Base(paths[0])), inode), "find").Output()
				return err == nil && len(output) == 0
			})
		}
	}
}

func testLinkToRemovedFile(f *fixture) {
	var usage unix.Statfs_t
	f.check(unix.Statfs(f.source, &usage))
	if _, _, err := unix.NameToHandleAt(unix.AT_FDCWD, f.source, 0); err != nil && usage.Type == unix.NFS_SUPER_MAGIC {
		f.Skipf("the NFS source has no file handles: %v", err)
	}
	paths := f.createTree("file")
	openPath := fmt.Sprintf("/proc/self/fd/%d", f.openFile(paths[1]+"file", os.O_RDONLY).Fd())
	var stat unix.Stat_t
	if f.check(errors.Join(unix.Unlink(paths[0]+"file"), unix.Stat(openPath, &stat))); stat.Nlink != 0 {
		f.Errorf("the removed file has %d links", stat.Nlink)
	}
	f.expectError("link", unix.Linkat(unix.AT_FDCWD, openPath, unix.AT_FDCWD, paths[1]+"new", unix.AT_SYMLINK_FOLLOW),
		unix.ENOENT)
}

// The other nodes have closed the files, but still cache their open locks.
func testRemovalAfterClose(f *fixture) {
	names := []string{"1", "2", "3", "4"}
	for range *namespaceRoundCount {
		paths := f.createTree(names...)
		for _, path := range paths {
			for _, name := range names {
				f.expectContent(path+name, name)
			}
		}
		for _, name := range names {
			f.check(unix.Unlink(paths[0] + name))
		}
		f.check(unix.Rmdir(paths[0]))
	}
}

// The kernel answers getcwd without a request, so the path must be right as soon as the rename has returned.
func testWorkingDirectoryPath(f *fixture) {
	paths := f.createTree("v1/sub/", "other/")
	f.runScript(fmt.Sprintf(`remote=%q own=%q long=%s
		expect_path() { actual=$(readlink /proc/self/cwd); test "$actual" = "$own$1" || { echo "$actual"; exit 1; }; }
		cd "$own/v1/sub"
		mv "$remote/v1" "$remote/v2"; expect_path v2/sub
		mkdir -p "$remote/$long/$long"; mv "$remote/v2" "$remote/$long/$long/v3"; expect_path "$long/$long/v3/sub"
		mv "$own/$long/$long/v3" "$own/v4"; mv "$remote/v4/sub" "$remote/other/moved"; expect_path other/moved
		test .. -ef "$own/other"`, paths[0], paths[1], strings.Repeat("n", 200)))
}

// The kernel of node 2 has the directory in its old parent, and cannot move it during a rename of its own.
func testRenameBack(f *fixture) {
	paths := f.createTree("a/moved/", "b/")
	f.openFile(paths[1]+"a/moved", unix.O_DIRECTORY)
	for range *namespaceRoundCount {
		f.check(unix.Rename(paths[0]+"a/moved", paths[0]+"b/moved"))
		f.check(unix.Rename(paths[1]+"b/moved", paths[1]+"a/moved"))
	}
}

// The renaming node's kernel keeps the old entry until the reply, which here waits for a watcher.
func testUnansweredRename(f *fixture) {
	paths := f.createTree("a/old/", "b/")
	location := f.getResource(locationFamily, filepath.Base(paths[0])+"/a/old", loftlock.Open)
	client := clustertest.Dial(f, f.cluster, 3)
	watcher, err := client.Lock(f.Context(), location, loftlock.PR)
	f.check(err)
	for range 10 { // A lookup is cached only once its locks have arrived.
		f.getStat(paths[0] + "a/old")
	}
	rename := startOperation(func() error { return unix.Rename(paths[0]+"a/old", paths[0]+"b/new") })
	clustertest.WaitUntil(f, "the rename waits for the watcher", func() bool {
		dump, err := f.getLocks(client, location)
		return err == nil && len(dump.Waiting) > 0
	})
	// A lookup would request the name lock, and so end the rename's wait.
	if entries, err := os.ReadDir(paths[1] + "b"); err != nil || len(entries) != 1 {
		f.Errorf("node 2 lists %v with error %v: expected the new name", entries, err)
	}
	stat := startOperation(func() error { return unix.Stat(paths[0]+"a/old", new(unix.Stat_t)) })
	f.expectPending("the rename", rename)
	f.check(errors.Join(watcher.Unlock(f.Context()), f.waitForResult(rename)))
	f.expectError("stat of the old name", f.waitForResult(stat), unix.ENOENT)
}

// Such a rename changes nothing, but the kernel may move its cached entry.
func testRenameOntoOwnLink(f *fixture) {
	paths := f.createTree("a/", "a/file", "b/")
	f.check(unix.Link(paths[0]+"a/file", paths[0]+"b/file"))
	f.getStat(paths[1] + "a/file")
	f.getStat(paths[1] + "a/file")
	f.check(errors.Join(unix.Rename(paths[1]+"a/file", paths[1]+"b/file"), unix.Unlink(paths[0]+"b/file")))
	f.expectError("stat", unix.Stat(paths[1]+"b/file", new(unix.Stat_t)), unix.ENOENT)
	f.expectContent(paths[1]+"a/file", "a/file")
}

// The kernel checks the permission before it sends the request, which then waits for the directory's lock.
func TestChangeAfterRemovalOfPermission(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	client := clustertest.Dial(t, f.cluster, 2)
	for index, script := range []string{"rm file", "mv file new", "ln file new", "mkdir new", ": > new"} {
		name := fmt.Sprint(index)
		path, sourcePath := f.makeDirectory(name, "file")[0], filepath.Join(f.source, name)
		f.check(errors.Join(os.Chmod(sourcePath, 0o777), os.Chmod(sourcePath+"/file", 0o666)))
		meta := f.getResource(inodeFamily, name, loftlock.Meta)
		lock, err := client.Lock(t.Context(), meta, loftlock.PR)
		f.check(err)
		command := f.newScript(fmt.Sprintf("cd %q; (%s) 2>&1 | grep 'Permission denied'", path, script))
		command.Dir, command.Env = "/", append(os.Environ(), "LC_ALL=C")
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 100, Gid: 200}}
		result := startOperation(command.Run)
		f.waitForWaiters(client, meta, 1)
		f.check(errors.Join(os.Chmod(sourcePath, 0o755), lock.Unlock(t.Context())))
		if f.waitForResult(result) != nil {
			t.Errorf("%q did not fail with EACCES", script)
		}
	}
}

// A node that the kernel has forgotten can outlast the creation of its successor. Their locks conflict.
func TestClaimsOfTwoNodesOfOneInode(t *testing.T) {
	file := identity{inode: 7}
	_, err := new(fileSystem).connectComponents().locks.pinLocks(caller{},
		claimMeta(&node{identity: file}, loftlock.PR), claimMeta(&node{identity: file}, loftlock.PW))
	if !errors.Is(err, unix.ESTALE) {
		t.Errorf("pinLocks returned %v: expected ESTALE", err)
	}
}

// overlayfs changes entries without a lookup before each, and does not repeat a change after ESTALE.
func testOverlayMount(f *fixture) {
	path, mountpoint := f.createTree("lower/", "lower/file", "upper/", "work/")[0], f.TempDir()
	options := fmt.Sprintf("lowerdir=%slower,upperdir=%[1]supper,workdir=%[1]swork", path)
	for round := range 40 {
		err := unix.Mount("overlay", mountpoint, "overlay", 0, options)
		if round == 0 && err != nil && !errors.Is(err, unix.ESTALE) {
			f.Skipf("cannot mount overlayfs: %v", err)
		}
		f.check(err)
		f.check(errors.Join(unix.Rename(mountpoint+"/file", mountpoint+"/new"),
			unix.Rename(mountpoint+"/new", mountpoint+"/file"), unix.Unmount(mountpoint, unix.MNT_DETACH)))
	}
}

func testSubmount(f *fixture) {
	paths := f.createTree("published/scratch/", "staged/", "full/", "full/file")
	if err := unix.Mount("tmpfs", paths[1]+"published/scratch", "tmpfs", 0, ""); err != nil {
		f.Skipf("cannot mount tmpfs: %v", err)
	}
	f.writeFile(paths[1]+"published/scratch/file", "local")
	for _, names := range [][2]string{{"staged", "published"}, {"published", "full"}} {
		f.expectError("rename", unix.Rename(paths[0]+names[0], paths[0]+names[1]), unix.ENOTEMPTY)
		f.expectContent(paths[1]+"published/scratch/file", "local")
	}
	f.check(unix.Rename(paths[0]+"published", paths[0]+"staged/archived"))
	f.expectError("stat", unix.Stat(paths[1]+"published", new(unix.Stat_t)), unix.ENOENT)
	f.expectContent(paths[1]+"staged/archived/scratch/file", "local")
	f.check(unix.Unmount(paths[1]+"staged/archived/scratch", unix.MNT_DETACH))
}
