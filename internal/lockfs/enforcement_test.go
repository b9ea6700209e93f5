package lockfs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// shellJob is a shell in the root of a mount, which runs one line at a time.
type shellJob struct {
	f      *fixture
	pid    int
	input  io.WriteCloser
	output *bufio.Reader
	stderr outputBuffer
	exited <-chan struct{}
}

// startJob starts a shell on a node, under `loftlock run` with arguments if there are any. It has the program as $L.
func (f *fixture) startJob(node int, arguments ...string) *shellJob {
	f.Helper()
	if len(arguments) > 0 {
		arguments = slices.Concat([]string{f.cluster.GetBinary(), "run"}, arguments)
	}
	arguments = append(arguments, "sh")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = f.mounts[node-1].mountpoint
	command.Env = append(os.Environ(), loftlock.SocketVariable+"="+f.cluster.GetSocketPath(node), "L="+f.cluster.GetBinary(),
		"GORACE=atexit_sleep_ms=0")
	input, err := command.StdinPipe()
	f.check(err)
	reader, writer, err := os.Pipe()
	f.check(err)
	defer writer.Close()
	f.Cleanup(func() { _ = reader.Close() })
	job := &shellJob{f: f, input: input, output: bufio.NewReader(reader)}
	command.Stdout, command.Stderr = writer, &job.stderr
	job.exited = testprocess.Start(f, command)
	job.pid = command.Process.Pid
	return job
}

// startLine returns the outcome of line.
func (j *shellJob) startLine(line string) <-chan error {
	return startOperation(func() error {
		_, err := fmt.Fprintf(j.input, "{ %s; } </dev/null >&2; echo $?\n", line)
		if status, _ := j.output.ReadString('\n'); err != nil || status != "0\n" {
			return fmt.Errorf("%s: status %q: %s", line, status, &j.stderr)
		}
		return nil
	})
}

func (j *shellJob) runLine(line string) {
	j.f.Helper()
	j.f.check(j.f.waitForResult(j.startLine(line)))
}

func (j *shellJob) finish() {
	j.f.Helper()
	j.f.check(j.input.Close())
	clustertest.WaitUntil(j.f, "the job has exited", func() bool { return isClosed(j.exited) })
}

// waitForAccessWaiters returns once expectedCount requests wait for an access lock or an open lock.
func (f *fixture) waitForAccessWaiters(expectedCount int) {
	f.Helper()
	client := clustertest.Dial(f, f.cluster, 1)
	defer client.Close()
	clustertest.WaitUntil(f, fmt.Sprintf("%d requests wait", expectedCount), func() bool {
		listing, err := client.ListLocks(f.Context(), loftlock.LockFilter{WaitingOnly: true, Kind: new(loftlock.Open)})
		return err == nil && len(slices.DeleteFunc(listing.Locks, func(lock loftlock.ListedLock) bool {
			return !strings.HasPrefix(lock.Name, resource.AccessPrefix) && !strings.HasPrefix(lock.Name, inodeFamily)
		})) == expectedCount
	})
}

// startRead expects the content "new".
func (f *fixture) startRead(path string) <-chan error {
	const expected = "new"
	return startOperation(func() error {
		content, err := os.ReadFile(path)
		if err == nil && string(content) != expected {
			err = fmt.Errorf("%s has the content %q: expected %q", path, content, expected)
		}
		return err
	})
}

func (f *fixture) waitForResults(results ...<-chan error) {
	f.Helper()
	for _, result := range results {
		f.check(f.waitForResult(result))
	}
}

func TestEnforcedLocks(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Publish": testEnforcedPublish, "Shared": testSharedEnforcedLock, "Set": testEnforcedSet, "NewLink": testLinkWaitsForEnforcedFile,
		"Refusals": testEnforcementRefusals,
	})
}

func TestEnforcedTrees(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Changes": testEnforcedTreeHoldsBackChanges, "Replaced": testEnforcedTreeIsReplaced, "Signals": testSignalsEndEnforcedWait,
		"RenamedAncestor": testAncestorOfEnforcedLockKeepsItsName, "Listing": testListingBesideEnforcedTree,
	})
}

func TestEnforcedLocksAndJobs(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"WaitsForOpenFile": testEnforcedLockWaitsForOpenFile, "Descendants": testEnforcedLockAdmitsDescendants,
		"OutlastingFile": testFileOutlastsItsEnforcedLock,
	})
}

func testEnforcedPublish(f *fixture) {
	f.runScript(`cd "$1"; mkdir publish links; cd publish; echo old | tee overwritten removed replaced linked other; ln linked ../links/link`)
	for _, test := range []struct{ name, readName, firstHalf, secondHalf string }{
		{"overwritten", "publish/overwritten", "printf ne > overwritten", "printf w >> overwritten"},
		{"missing", "publish/missing", "printf ne > missing", "printf w >> missing"},
		{"new/deep", "publish/new/deep", "mkdir new; printf ne > new/deep", "printf w >> new/deep"},
		{"replaced", "publish/replaced", "printf ne > replaced", "printf new > temporary; mv temporary replaced"},
		{"removed", "publish/removed", "rm removed; ! test -e removed", "printf new > removed"},
		{"linked", "links/link", "printf ne > linked", "printf w >> linked"},
	} {
		_, _ = os.ReadFile(f.mounts[1].getPath(test.readName)) // The mount then has cached locks.
		job := f.startJob(1, "--enforce", "publish/"+test.name)
		job.runLine("cd publish; " + test.firstHalf)
		local, remote := f.startRead(f.mounts[0].getPath(test.readName)), f.startRead(f.mounts[1].getPath(test.readName))
		f.waitForAccessWaiters(2)
		f.expectContent(f.mounts[1].getPath("publish/other"), "old\n")
		job.runLine(test.secondHalf)
		job.finish()
		f.waitForResults(local, remote)
	}
}

func testEnforcedLockWaitsForOpenFile(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p open/shot; echo old | tee open/shot/frame open/shot/other`)
	for _, arguments := range [][]string{{"--enforce", "open/shot/frame"}, {"--enforce", "--tree", "open"}} {
		reader := f.startJob(2)
		reader.runLine("exec 3< open/shot/frame")
		f.startJob(3).runLine("$L run -n -E9 " + strings.Join(arguments, " ") + " true; [ $? = 9 ]")
		job := f.startJob(1, arguments...)
		started := job.startLine("true")
		f.waitForAccessWaiters(1)
		reader.runLine("cat open/shot/frame; echo more >> open/shot/other; $L run open/shot/frame true")
		f.expectPending("the enforced lock", started)
		reader.finish()
		f.waitForResults(started)
		job.finish()
	}
}

func testSharedEnforcedLock(f *fixture) {
	f.runScript(`cd "$1"; mkdir shared; echo old > shared/frame`)
	for _, arguments := range [][]string{{"-s", "--enforce", "shared/frame"}, {"-s", "--enforce", "--tree", "shared"}} {
		opened := f.openFile(f.mounts[1].getPath("shared/frame"), os.O_RDONLY)
		first, second := f.startJob(1, arguments...), f.startJob(3, arguments...)
		first.runLine("cat shared/frame")
		second.runLine("tee -a shared/frame 2>&1 | grep deadlock")
		f.expectContent(f.mounts[1].getPath("shared/frame"), "old\n")
		written := startOperation(func() error { return os.WriteFile(f.mounts[1].getPath("shared/frame"), []byte("old\n"), 0o644) })
		f.waitForAccessWaiters(1)
		first.finish()
		f.expectPending("the write", written)
		second.finish()
		f.waitForResults(written)
		f.check(opened.Close())
	}
}

// The changes of the job's own node arrive under the kernel's lock of a directory that the job uses.
func testEnforcedTreeHoldsBackChanges(f *fixture) {
	for node := 1; node <= 2; node++ {
		tree := fmt.Sprint("changes", node)
		f.runScript(`cd "$1"; mkdir -p ` + tree + `/empty; cd ` + tree + `; echo old | tee removed renamed truncated linked ../incoming`)
		lines := []string{
			"echo new > created", "mkdir directory", "rmdir empty", "rm removed", "mv renamed renamed2", "mv ../incoming .", "ln linked link",
			"ln -s linked symlink", "mkfifo fifo", "ls", "cd ..; mkdir " + tree + "/deeper",
		}
		var outsiders []*shellJob
		for range lines {
			outsiders = append(outsiders, f.startJob(node))
			outsiders[len(outsiders)-1].runLine("cd " + tree)
		}
		job := f.startJob(1, "--enforce", "--tree", tree)
		job.runLine("cd " + tree + `; before="$(ls)"`)
		results := []<-chan error{startOperation(func() error { return os.Truncate(f.mounts[node-1].getPath(tree+"/truncated"), 0) })}
		for index, line := range lines {
			results = append(results, outsiders[index].startLine(line))
		}
		f.waitForAccessWaiters(len(results))
		job.runLine(`echo job >> truncated && touch own && mv own ../own && [ "$(ls)" = "$before" ] && grep old truncated`)
		job.finish()
		f.waitForResults(results...)
	}
}

func testEnforcedTreeIsReplaced(f *fixture) {
	f.runScript(`cd "$1"; mkdir replaced; printf old > replaced/frame`)
	job := f.startJob(1, "--enforce", "--tree", "replaced")
	job.runLine("true")
	early := f.startRead(f.mounts[1].getPath("replaced/frame"))
	f.waitForAccessWaiters(1)
	job.runLine("mv replaced previous")
	between := f.startRead(f.mounts[0].getPath("replaced/frame"))
	f.waitForAccessWaiters(2)
	job.runLine("mkdir replaced; printf ne > replaced/frame")
	f.startJob(2).runLine("$L run -n --verbose --write 'replaced/####' --frames 1-100 -- true 2>&1 | grep 'failed to get lock'")
	late := f.startRead(f.mounts[2].getPath("replaced/frame"))
	f.waitForAccessWaiters(3)
	job.runLine("printf w >> replaced/frame")
	job.finish()
	f.waitForResults(early, between, late)
}

func testSignalsEndEnforcedWait(f *fixture) {
	// A shell cannot trap a signal that it has inherited as ignored, as under nohup. A handler is not inherited.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, unix.SIGHUP)
	defer signal.Stop(hangups)
	f.runScript(`cd "$1"; mkdir signals; echo old > signals/frame`)
	job := f.startJob(1, "--enforce", "--tree", "signals")
	job.runLine("true")
	for _, test := range []struct {
		line   string
		signal syscall.Signal
	}{
		{"exec cat signals/frame", unix.SIGKILL}, {"exec mkdir signals/new", unix.SIGTERM},
		{"trap 'exit 3' TERM; true < signals/frame", unix.SIGTERM}, {"trap 'exit 3' HUP; true > signals/new", unix.SIGHUP},
		{"trap 'exit 3' HUP; test -e signals/missing", unix.SIGHUP},
	} {
		outsider := f.startJob(2)
		outsider.startLine(test.line)
		f.waitForAccessWaiters(1)
		f.check(unix.Kill(outsider.pid, test.signal))
		clustertest.WaitUntil(f, test.line+" has exited", func() bool { return isClosed(outsider.exited) })
		f.waitForAccessWaiters(0)
	}
	outsider := f.startJob(2)
	opened := outsider.startLine("trap true USR1; true < signals/frame")
	f.waitForAccessWaiters(1)
	f.check(unix.Kill(outsider.pid, unix.SIGUSR1))
	f.expectPending("an open that has got SIGUSR1", opened)
	job.finish()
	f.waitForResults(opened)
}

func testEnforcedLockAdmitsDescendants(f *fixture) {
	f.runScript(`cd "$1"; mkdir job`)
	job := f.startJob(1, "--enforce", "job/frame")
	job.runLine(`$L run -n job/frame -c 'echo new > job/frame' && $L run -n -s job/frame cat job/frame`)
	job.runLine(`$L run -w60 --enforce job/frame cat job/frame && $L run -n --write job/frame --write job/other cat job/frame`)
	job.runLine(`$L run job/frame $L run -n -E9 job/frame true; [ $? = 9 ]`)
	job.finish()
	job = f.startJob(1, "--enforce", "--tree", "job")
	job.runLine(`$L run -w60 --enforce job/frame cat job/frame && $L run -w60 --enforce --tree job $L run -n job/frame cat job/frame`)
	job.finish()
}

func testFileOutlastsItsEnforcedLock(f *fixture) {
	f.runScript(`cd "$1"; mkdir outlast`)
	acquire := func(node int, options ...loftlock.Option) (*pathlock.Lock, error) {
		return pathlock.AcquireScope(f.Context(), clustertest.Dial(f, f.cluster, node), loftlock.File{Path: f.mounts[node-1].getPath("outlast")},
			loftlock.Write, loftlock.EX, pathlock.Scope{Tree: true, Enforce: true}, options...)
	}
	lock, err := acquire(1)
	f.check(err)
	opened := f.openFile(f.mounts[0].getPath("outlast/frame"), os.O_CREATE|os.O_WRONLY)
	f.check(lock.Unlock(f.Context()))
	_, err = acquire(2, loftlock.NoWait())
	f.expectError("an enforced lock beside an open file", err, loftlock.ErrWouldBlock)
	f.check(opened.Close())
	lock, err = acquire(2)
	f.check(err)
	f.check(lock.Unlock(f.Context()))
}

func testEnforcedSet(f *fixture) {
	f.runScript(`cd "$1"; mkdir set; printf old > set/frame.0400`)
	job := f.startJob(1, "--enforce", "--write", "set/frame.####", "--frames", "1-300", "--")
	job.runLine("printf ne > set/frame.0299")
	f.startJob(2).runLine("$L run -n -E9 set/frame.0001 true; [ $? = 9 ]") // Its lookup of a missing name does not wait.
	read := f.startRead(f.mounts[1].getPath("set/frame.0299"))
	f.waitForAccessWaiters(1)
	f.expectContent(f.mounts[1].getPath("set/frame.0400"), "old")
	job.runLine("printf w >> set/frame.0299")
	job.finish()
	f.waitForResults(read)
}

func testLinkWaitsForEnforcedFile(f *fixture) {
	f.runScript(`cd "$1"; mkdir link`)
	job := f.startJob(1, "--enforce", "link/frame")
	job.runLine("printf ne > link/frame")
	read := f.startJob(2).startLine("ln link/frame link/other && grep new link/other")
	f.waitForAccessWaiters(1)
	job.runLine("printf w >> link/frame")
	job.finish()
	f.waitForResults(read)
	f.startJob(1).runLine("$L run -s --enforce link/frame ln link/frame link/third")
}

func testAncestorOfEnforcedLockKeepsItsName(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p ancestor/shot`)
	outsider := f.startJob(2)
	outsider.runLine(isBusy)
	for _, arguments := range [][]string{{"--enforce", "ancestor/shot/frame"}, {"--tree", "ancestor/shot"}} {
		job := f.startJob(1, arguments...)
		job.runLine("mv ancestor moved && mv moved ancestor")
		outsider.runLine("is_busy mv ancestor moved && is_busy mv ancestor/shot ancestor/moved && is_busy rmdir ancestor/shot")
		job.finish()
	}
	outsider.runLine("mv ancestor moved")
}

func testEnforcementRefusals(f *fixture) {
	shell := f.startJob(1)
	shell.runLine(`mkdir refusals; $L run --enforce refusals true 2>&1 | grep 'needs a tree lock'`)
	shell.runLine(`$L run --enforce --lockspace other refusals/frame true 2>&1 | grep 'another lockspace'`)
	shell.runLine(`$L run --enforce --tree refusals true 2>&1 > refusals/log | grep 'descriptor 1 has'`)
}

func TestEnforcedLockOutlastsRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	f.runScript(`cd "$1"; mkdir shot used; printf old | tee shot/frame used/frame`)
	reader := f.startJob(nodeCount)
	reader.runLine("exec 3< used/frame")
	job := f.startJob(1, "--enforce", "--tree", "shot")
	job.runLine("printf ne > shot/frame")
	var results []<-chan error
	for _, mount := range f.mounts {
		results = append(results, f.startRead(mount.getPath("shot/frame")))
	}
	f.waitForAccessWaiters(nodeCount)
	f.restartMount(false)
	for _, node := range []int{1, nodeCount} {
		f.check(f.cluster.TerminateNode(node))
		f.check(f.cluster.RestartNode(f.Context(), node))
	}
	f.waitForAccessWaiters(nodeCount)
	job.runLine("$L run -n -E9 --enforce --tree used true; [ $? = 9 ]")
	job.runLine("printf w >> shot/frame")
	job.finish()
	f.waitForResults(results...)
}

func TestJobCanFlockItsEnforcedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("file"), "")
	outsider := f.startJob(2)
	for _, test := range []struct{ locked, preparation, name string }{
		{"file", "true", "file"}, {"created", "touch created", "created"}, {"temporary", "touch temporary; mv temporary moved", "moved"},
	} {
		job := f.startJob(1, "--enforce", test.locked)
		job.runLine("F=" + test.name + "; " + test.preparation)
		job.runLine("flock -n $F true && flock $F true && flock -n -s $F flock -n -s $F true")
		job.runLine("flock $F flock -n -E9 -s $F true; [ $? = 9 ]")
		job.runLine("flock $F $L run -n -E9 $F true; [ $? = 9 ]")
		job.runLine("$L run -w60 --enforce $F flock -n $F true")
		outsider.runLine("$L run -n -E9 " + test.locked + " true; [ $? = 9 ]")
		job.finish()
	}
	outsider.runLine("$L run file flock -n -E9 file true; [ $? = 9 ]") // A lock without --enforce forms no job.
	outsider.runLine("$L run -s --enforce file flock -n -E9 file true; [ $? = 9 ]")
	outsider.runLine("$L run --close --enforce file flock -n -E9 file true; [ $? = 9 ]") // The flock could outlast the job's lock.

	job := f.startJob(nodeCount, "--enforce", "file")
	job.runLine("exec 3< file; flock -n 3")
	f.restartMount(false)
	job.runLine("flock -n -E9 file true; [ $? = 9 ]")
	job.runLine("flock -u 3 && flock -n file true")
	job.finish()
}

func TestEnforcementFollowsRenameByHolder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`cd "$1"; mkdir -p other tree a/b; touch file target tree/frame a/b/frame; ln -s target link; ln -s target retargeted`)
	for index, test := range []struct{ arguments, change, name string }{
		{"file", "printf ne > file; mv file moved", "moved"},
		{"created", "printf ne > created; mv created other/first; mv other/first other/second", "other/second"},
		{"linked", "printf ne > linked; ln linked other/link; rm linked", "other/link"},
		{"--tree tree", "printf ne > tree/frame; mv tree moved-tree", "moved-tree/frame"},
		{"retargeted", "printf ne > next; ln -sfn next retargeted; sleep 2.2; ls -l", "retargeted"},
		{"link", "rm link; printf ne > link", "link"},
		// The source must not reuse the directories' inode numbers.
		{"a/b/frame", "mkdir -p c/b; rm -r a; mv c a; printf ne > a/b/frame", "a/b/frame"},
	} {
		_, _ = os.ReadFile(f.mounts[1].getPath(test.name)) // The mount then has cached locks.
		job := f.startJob(nodeCount, append([]string{"--enforce"}, strings.Fields(test.arguments)...)...)
		job.runLine(test.change)
		if index == 0 {
			f.restartMount(false)
		}
		local, remote := f.startRead(f.mounts[nodeCount-1].getPath(test.name)), f.startRead(f.mounts[1].getPath(test.name))
		f.waitForAccessWaiters(2)
		job.runLine("printf w >> " + test.name)
		job.runLine("$L run -w60 --enforce " + test.name + " grep new " + test.name)
		job.finish()
		f.waitForResults(local, remote)
	}
}

// The mount finds the end of the first lock only by polling, so it still has that one's guard on the new name.
func TestEnforcementFollowsRenameUnderNextLockOfProcess(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, path := clustertest.Dial(f, f.cluster, 1), f.mounts[0].getPath("file")
	var lock *pathlock.Lock
	for range 2 {
		if lock != nil {
			f.check(lock.Unlock(f.Context()))
		}
		var err error
		lock, err = pathlock.AcquireScope(f.Context(), client, loftlock.File{Path: path}, loftlock.Write, loftlock.EX, pathlock.Scope{Enforce: true})
		f.check(err)
		f.writeFile(path, "ne")
		f.check(os.Rename(path, f.mounts[0].getPath("moved")))
	}
	read := f.startRead(f.mounts[1].getPath("moved"))
	f.waitForAccessWaiters(1)
	f.expectPending("the read", read)
	f.writeFile(f.mounts[0].getPath("moved"), "new")
	f.check(lock.Unlock(f.Context()))
	f.waitForResults(read)
}

func TestEnforcementCoversDirectoryThatReplacesRenamedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`cd "$1"; mkdir shot`)
	job := f.startJob(1, "--enforce", "shot/frame")
	job.runLine("mv shot previous; mkdir shot; printf ne > shot/frame")
	read := f.startRead(f.mounts[1].getPath("shot/frame"))
	f.waitForAccessWaiters(1)
	job.runLine("printf w >> shot/frame")
	job.finish()
	f.waitForResults(read)
}

// The test delays each attempt at the summary lock of the directory, and replaces the file meanwhile.
func TestEnforcedLockBesideIncessantReplacement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	path, client := f.mounts[0].getPath("file"), clustertest.Dial(f, f.cluster, 1)
	f.writeFile(path, "")
	summary := f.getResource("access", "", loftlock.Write)
	blocker, err := client.Lock(f.Context(), summary, loftlock.PR)
	f.check(err)
	started := f.startJob(2, "--enforce", "file").startLine("true")
	for attemptCount := 1; ; attemptCount++ {
		f.waitForWaiters(client, summary, 1)
		f.writeFile(path+".new", "")
		f.check(os.Rename(path+".new", path))
		results := make(chan loftlock.Result, 1)
		_, err := client.LockAsync(summary, loftlock.PR, func(result loftlock.Result) { results <- result })
		f.check(errors.Join(err, blocker.Unlock(f.Context())))
		select {
		case err := <-started:
			f.check(err)
			return
		case result := <-results:
			f.check(result.Err)
			blocker = result.Lock
		}
		if attemptCount == 20 {
			f.Fatalf("the enforced lock has given up %d attempts", attemptCount)
		}
	}
}

func TestCopyOfDirectoryOutlastsPublish(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "no such file")
	f := newFixture(t, localcluster.Options{})
	f.runScript(`cd "$1"; mkdir shot; touch shot/frame`)
	entries, err := os.ReadDir(f.mounts[1].getPath("shot")) // Like cp, it closes the directory before it examines the files.
	f.check(err)
	job := f.startJob(1, "--enforce", "--tree", "shot")
	job.runLine("mv shot/frame previous")
	examined := startOperation(func() error {
		_, err := entries[0].Info()
		return err
	})
	select {
	case err := <-examined:
		f.check(err)
	case <-time.After(clustertest.Timeout / 2):
	}
	job.finish()
}

func testListingBesideEnforcedTree(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p listed/shot; touch listed/shot/frame`)
	job := f.startJob(1, "--enforce", "--tree", "listed")
	job.runLine("exec 3< listed/shot/frame; flock 3")
	f.startJob(2).runLine(fmt.Sprintf("locks=$($L locks --directory listed) && echo $locks | grep flock/%d",
		f.getStat(f.mounts[1].getPath("listed/shot/frame")).Ino))
	job.finish()
}
