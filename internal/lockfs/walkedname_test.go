package lockfs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// test/guest/nfs-names.sh runs these on NFS.
func TestEnforcementBesideNameChanges(t *testing.T) {
	t.Parallel()
	_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0) // See TestNamespace.
	runSubtests(t, newNamespaceFixture(t), map[string]func(*fixture){
		"AppendsBesideSaves": testAppendsBesideSaves, "WaitAfterFailedWait": testWaitAfterFailedWait,
		"RemovedSecondLink": testRemovedSecondLink, "OpenWithoutName": testOpenWithoutName,
		"MissingNames": testChangesOfMissingNamesWait, "Bind": testBindBelowEnforcedTree,
		"RenamedDirectory": testOpenFileFollowsRenamedDirectory, "UncoveredWriters": testHolderIsRefusedFileOfUncoveredWriter,
		"AppendInReplacedDirectory": testAppendInReplacedDirectory, "MissingNameInReplacedDirectory": testMissingNameInReplacedDirectory,
	})
}

// createJobDirectory runs script in a new directory of the first mount, and returns the directory's name.
func (f *fixture) createJobDirectory(script string) string {
	f.Helper()
	name := strings.TrimPrefix(f.createTree()[0], f.mounts[0].mountpoint+"/")
	f.runScript(`cd "$1/` + name + `"; ` + script)
	return strings.TrimSuffix(name, "/")
}

func appendRecord(path, record string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(record)
	return errors.Join(err, file.Close())
}

func testAppendsBesideSaves(f *fixture) {
	const saveCount, writersPerMount = 40, 8
	name := f.createJobDirectory("touch notes") + "/notes"
	var appendCount atomic.Int64
	var stopWriters []func()
	for _, mount := range f.mounts[1:] { // This process is the job on node 1.
		for range writersPerMount {
			stopWriters = append(stopWriters, f.startLoop(func() error {
				time.Sleep(rand.N(20 * time.Millisecond))
				appendCount.Add(1)
				return appendRecord(mount.getPath(name), "x")
			}))
		}
	}
	client, path := clustertest.Dial(f, f.cluster, 1), f.mounts[0].getPath(name)
	for range saveCount {
		lock, err := pathlock.AcquireScope(f.Context(), client, loftlock.File{Path: path}, loftlock.Write, loftlock.EX, pathlock.Scope{Enforce: true})
		f.check(err)
		content, err := os.ReadFile(path)
		f.check(errors.Join(err, os.WriteFile(path+".new", content, 0o644), os.Rename(path+".new", path), lock.Unlock(f.Context())))
		time.Sleep(5 * time.Millisecond)
	}
	for _, stop := range stopWriters {
		stop()
	}
	if size := f.getStat(path).Size; size != appendCount.Load() {
		f.Errorf("the file has %d records: expected %d", size, appendCount.Load())
	}
}

func testWaitAfterFailedWait(f *fixture) {
	directory := f.createJobDirectory("touch removed saved")
	remover, saver, writer := f.startJob(1, "--enforce", directory+"/removed"), f.startJob(3, "--enforce", directory+"/saved"), f.startJob(2)
	remover.runLine("true")
	saver.runLine("cd " + directory)
	failed := writer.startLine("cd " + directory + "; ! true < removed")
	f.waitForAccessWaiters(1)
	remover.runLine("rm " + directory + "/removed")
	remover.finish()
	f.waitForResults(failed)
	appended := writer.startLine("echo appended >> saved")
	f.waitForAccessWaiters(1)
	saver.runLine("echo saved > new; mv new saved")
	saver.finish()
	f.waitForResults(appended)
	f.expectContent(f.mounts[0].getPath(directory+"/saved"), "saved\nappended\n")
}

// The mount cannot tell whether an open has used its restart if the thread's previous call has ended in ENOENT after one.
func testAppendInReplacedDirectory(f *fixture) {
	for _, flags := range []int{0, unix.O_CREAT, unix.O_NOFOLLOW} {
		directory := f.createJobDirectory("mkdir -p shot/v/logs new/logs; touch removed; echo old > shot/v/logs/a; echo new > new/logs/a")
		remover, publisher := f.startJob(1, "--enforce", directory+"/removed"), f.startJob(3, "--enforce", "--tree", directory+"/shot")
		remover.runLine("cd " + directory)
		publisher.runLine("cd " + directory)
		failed := make(chan error, 1)
		appended := startOperation(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			failed <- openAndClose(f.mounts[1].getPath(directory+"/removed"), unix.O_RDONLY)
			file, err := os.OpenFile(f.mounts[1].getPath(directory+"/shot/v/logs/a"), os.O_WRONLY|os.O_APPEND|flags, 0o644)
			if err != nil {
				return err
			}
			_, err = file.WriteString("appended\n")
			return errors.Join(err, file.Close())
		})
		f.waitForAccessWaiters(1)
		remover.runLine("rm removed")
		remover.finish()
		f.expectError("open", f.waitForResult(failed), unix.ENOENT)
		f.waitForAccessWaiters(1)
		publisher.runLine("mv shot/v old; mv new shot/v")
		publisher.finish()
		f.waitForResults(appended)
		f.expectContent(f.mounts[0].getPath(directory+"/shot/v/logs/a"), "new\nappended\n")
		f.expectContent(f.mounts[0].getPath(directory+"/old/logs/a"), "old\n")
	}
}

func testMissingNameInReplacedDirectory(f *fixture) {
	for node := 1; node <= 2; node++ {
		for _, removal := range []string{"rm -r shot/v", "mv shot/v old"} {
			directory := f.createJobDirectory("mkdir -p shot/v/geo new/geo/d; printf new > new/geo/a; touch new/geo/b")
			geo := f.mounts[node-1].getPath(directory) + "/shot/v/geo/"
			job := f.startJob(1, "--enforce", "--tree", directory+"/shot")
			job.runLine("cd " + directory)
			results := []<-chan error{
				f.startRead(geo + "a"),
				startOperation(func() error { return unix.Stat(geo+"a", new(unix.Stat_t)) }),
				startOperation(func() error { return os.Truncate(geo+"b", 0) }),
				startOperation(func() error { return openAndClose(geo+"d/created", unix.O_CREAT|unix.O_WRONLY) }),
			}
			f.waitForAccessWaiters(len(results))
			job.runLine(removal + "; mv new shot/v")
			job.finish()
			f.waitForResults(results...)
		}
	}
}

// expectTreeInUse expects an open file to block an enforced lock on tree.
func (f *fixture) expectTreeInUse(tree string) {
	f.Helper()
	f.startJob(1).runLine("$L run -n -E9 --enforce --tree " + tree + " true; [ $? = 9 ]")
}

func testRemovedSecondLink(f *fixture) {
	directory := f.createJobDirectory("mkdir staging; touch staging/cache; cp -al staging shot; sleep 2.2") // See conflictTimeout.
	writer := f.startJob(2)
	writer.runLine("cd " + directory + "; cat shot/cache staging/cache; rm staging/cache; exec 3>> shot/cache")
	f.expectTreeInUse(directory + "/shot")
	writer.finish()
}

// A link in /proc needs no lookup, like a bind mount.
func testOpenWithoutName(f *fixture) {
	directory := f.createJobDirectory("mkdir other; touch draft")
	opened := f.openFile(f.mounts[1].getPath(directory+"/draft"), unix.O_PATH)
	path := fmt.Sprint("/proc/self/fd/", opened.Fd())
	f.runScript(`cd "$1/` + directory + `"; mv draft other/scene`)
	job := f.startJob(1, "--enforce", directory+"/other/scene")
	job.runLine("cd " + directory + "/other; printf ne > scene")
	read := f.startRead(path)
	f.waitForAccessWaiters(1)
	job.runLine("printf w >> scene")
	job.finish()
	f.waitForResults(read)

	removed := f.openFile(f.mounts[1].getPath(directory+"/other/scene"), os.O_RDONLY)
	f.check(os.Remove(f.mounts[0].getPath(directory + "/other/scene")))
	f.expectContent(path, "new")
	f.check(removed.Close())
}

func testChangesOfMissingNamesWait(f *fixture) {
	for node := 1; node <= 2; node++ {
		directory := f.createJobDirectory("mkdir -p old new/geo other; touch new/a new/b new/c new/d new/e; cp -r new shot")
		shot := f.mounts[node-1].getPath(directory) + "/shot/"
		calls := []func() error{
			func() error { return openAndClose(shot+"geo/created", unix.O_CREAT|unix.O_WRONLY) },
			func() error { return openAndClose(shot+"geo/exclusive", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY) },
			func() error { return openAndClose(shot+"a", unix.O_NOFOLLOW) },
			func() error { return os.Mkdir(shot+"geo/geo", 0o755) },
			func() error { return os.Mkdir(shot+"directory", 0o755) },
			func() error { return os.Symlink("a", shot+"geo/symlink") },
			func() error { return os.Truncate(shot+"a", 0) },
			func() error { return unix.Unlink(shot + "b") },
			func() error { return unix.Rename(shot+"c", shot+"renamed") },
			func() error { return os.Link(shot+"d", shot+"link") },
			func() error { return os.Link(shot+"e", shot+"../other/e") },
			func() error { return bindSocket(shot, "geo/s") },
		}
		job := f.startJob(1, "--enforce", "--tree", directory+"/shot")
		job.runLine("cd " + directory + "; mv shot/* old")
		var results []<-chan error
		for _, call := range calls {
			results = append(results, startOperation(call))
		}
		f.waitForAccessWaiters(len(calls))
		job.runLine("mv new/* shot")
		job.finish()
		f.waitForResults(results...)
	}
}

// bindSocket avoids the length limit of a socket's path.
func bindSocket(directory, name string) error {
	parent, err := os.OpenFile(directory, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Bind(descriptor, &unix.SockaddrUnix{Name: getDescriptorPath(int(parent.Fd())) + "/" + name}), unix.Close(descriptor))
}

func testBindBelowEnforcedTree(f *fixture) {
	directory := f.createJobDirectory("true")
	job := f.startJob(1, "--enforce", "--tree", directory)
	job.runLine("true")
	f.expectError("bind", bindSocket(f.mounts[1].getPath(directory), "s"), unix.EBUSY)
	job.finish()
}
