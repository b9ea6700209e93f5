package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestChangesUnderPathLocks(t *testing.T) {
	t.Parallel()
	f := newNamespaceFixture(t) // test/guest/nfs-names.sh runs it on NFS.
	runSubtests(t, f, map[string]func(*fixture){
		"Refused": testChangesThatGiveTwoHolders, "Admitted": testChangesWithOneHolder,
		"ArrivingFiles": testDirectoryBringsLockedFile, "CreatedFiles": testChangesOfCreatedFiles, "LaterFiles": testChangesAfterDirectoryRename,
		"LargeSet": testDirectoryOfLargeSetIsRenamed, "TraversedLinks": testTraversedLinksStay,
		"FinishedWriter": testChangesAfterWriterHasExited, "WaitingSet": testMemberOfWaitingSetIsRenamed,
		"ManyReaders": testChangesBesideManyReaders, "EnteredTree": testLockedFileEntersLockedTree,
		"WaitingDestination": testLockedFileArrivesAtPathOfWaiter,
	})
	testCreatedFileIsRenamed(f) // It replaces a mount, which must outlast a subtest.
}

// isBusy is a shell function that succeeds if its command fails with EBUSY.
const isBusy = `is_busy() { "$@" 2>&1 | grep 'resource busy'; }`

func testChangesThatGiveTwoHolders(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p refused/v1 refused/v2; cd refused; touch v1/comp v2/comp locked free; ln -s v1 current; ln -s v1/comp last`)
	shell := f.startJob(3)
	shell.runLine(isBusy + "; cd refused")
	for _, test := range []struct{ first, second, change string }{
		{"locked", "free", "mv locked free"},
		{"locked", "missing", "mv locked missing"},
		{"locked", "missing", "ln locked missing"},
		{"v1/comp", "v3/comp", "mv v1 v3"},
		{"locked", "missing", "ln -s locked missing"},
		{"v2/comp", "v3/comp", "ln -s v2 v3"},
		{"v2/comp", "current/comp", "ln -sfn v2 current"},
		{"v2/comp", "current/comp", "rm current"},
		{"v2/comp", "current/comp", "mv current previous"},
		{"v2/comp", "last", "ln -sfn v2/comp last"},
	} {
		first, second := f.startJob(1, "refused/"+test.first), f.startJob(2, "refused/"+test.second)
		first.runLine("true")
		second.runLine("true")
		shell.runLine("is_busy " + test.change)
		first.finish()
		second.finish()
	}
	shell.runLine(`$L run current/comp ln -sfn v2 current 2>&1 | grep 'resource busy'`)
	shell.runLine(`$L run --write current/comp --write free ln -sfn v2 current 2>&1 | grep 'resource busy'`)
}

func testTraversedLinksStay(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p traversed/show/shot; cd traversed; touch work; ln -s ../../work show/shot/scene; ln -s `+f.TempDir()+` outside`, "python3")
	clientDirectory, err := filepath.Abs("../../clients/python")
	f.check(err)
	python := "PYTHONPATH=" + clientDirectory + ` python3 -B -c 'import loftlock, os, sys
with loftlock.FileLock(sys.argv[1]): sys.exit(os.system(" ".join(sys.argv[2:])) != 0)'`
	shell := f.startJob(3)
	shell.runLine("cd traversed")
	for _, client := range []string{"$L run", python} {
		for _, test := range []struct{ locked, change string }{
			{"show/shot/scene", "mv show/shot old"}, {"show/shot/scene", "mv show old"}, {"outside/file", "ln -sfn show outside"},
		} {
			if _, err := os.Stat(clientDirectory); err == nil || client != python { // A guest has only the test's executable.
				shell.runLine(fmt.Sprintf(`%s %s %s 2>&1 | grep 'resource busy'`, client, test.locked, test.change))
			}
		}
	}
	shell.runLine("mv show old; rm outside")
}

func testDirectoryBringsLockedFile(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p arriving/flocked arriving/linked arriving/symlink arriving/above; cd arriving
		touch work flocked/scene; ln work linked/scene; ln -s ../work symlink/scene; ln -s .. above/shot`)
	shell := f.startJob(3)
	shell.runLine(isBusy + "; cd arriving")
	f.check(setFlock(f.openFile(f.mounts[1].getPath("arriving/flocked/scene"), os.O_RDONLY), unix.LOCK_EX))
	for _, job := range []*shellJob{
		f.startJob(2, "arriving/work"),
		f.startJob(1, "--write", "arriving/next/scene", "--write", "arriving/next/shot/work", "--write", "arriving/next/created", "--"),
	} {
		job.runLine("true")
	}
	creator := f.startJob(2, "arriving/created")
	creator.runLine("cd arriving; touch created; mkdir new-link unlocked; ln created new-link; touch unlocked/scene; ln unlocked/scene backup")
	nested := f.startJob(2, "--tree", "arriving/tree", "--", f.cluster.GetBinary(), "run", "arriving/tree/file")
	nested.runLine(isBusy + "; cd arriving; mkdir tree; is_busy mv tree next")
	for _, directory := range []string{"flocked", "linked", "symlink", "above", "new-link"} {
		shell.runLine("is_busy mv " + directory + " next")
	}
	shell.runLine("mv unlocked next")
}

// A writer that has created its file lacks the name of the inode.
func testChangesOfCreatedFiles(f *fixture) {
	f.runScript(`cd "$1"; mkdir writers`)
	shell, other := f.startJob(3), f.startJob(2, "writers/other")
	other.runLine("true")
	for _, job := range []struct{ locked, line string }{{"first", "touch first"}, {"second", "touch second; ln second link"}, {"new/file", "mkdir new"}} {
		f.startJob(1, "writers/"+job.locked).runLine("cd writers; " + job.line)
	}
	shell.runLine(isBusy + "; cd writers")
	for _, change := range []string{"mv first moved", "ln first other", "ln link other", "mv link other", "rm second", "mv new renamed"} {
		shell.runLine("is_busy " + change)
	}
	f.startJob(1).runLine(isBusy + "; is_busy mv writers/first writers/moved")
	shell.runLine("ln first backup; mv backup older; rm older first")
}

func testChangesAfterDirectoryRename(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p later/existing-1 later/arriving-1`)
	shell := f.startJob(2)
	for _, test := range []struct{ name, before, after, contended string }{
		{"existing", "touch scene", "ln scene ../existing-link", "existing-link"},
		{"arriving", "true", "touch ../arriving-link; ln ../arriving-link new; mv new scene", "arriving-link"},
		{"linked", "touch scene; ln scene ../linked-link", "true", "linked-link"},
		{"replaced", "touch scene", "touch new; mv new scene", "replaced-2/scene"},
		{"created", "true", "touch scene", "created-2/scene"},
		{"moved", "true", "touch scene; mv scene ../moved", "moved"},
	} {
		job := f.startJob(1, "later/"+test.name+"-1/scene")
		job.runLine(fmt.Sprintf("mkdir -p later/%[1]s-1; cd later/%[1]s-1; %s; mv ../%[1]s-1 ../%[1]s-2 && { %[3]s; }", test.name, test.before, test.after))
		shell.runLine("$L run -n -E9 later/" + test.contended + " true; [ $? = 9 ]")
		file := f.openFile(f.mounts[2].getPath("later/"+test.contended), os.O_RDONLY)
		var err error
		clustertest.WaitUntil(f, "the try-lock has an answer within tryTimeout", func() bool {
			err = tryLockFunctions["flock"](file)
			return !errors.Is(err, errTryTimeout)
		})
		f.expectError("flock of "+test.contended, err, unix.EAGAIN)
		job.finish()
		shell.runLine("$L run -w60 later/" + test.contended + " true")
	}
}

func testChangesAfterWriterHasExited(f *fixture) {
	shell := f.startJob(1)
	for index, test := range []struct{ writer, next string }{
		{"touch staging/frame; mv staging final", "mv final/frame final/other"},
		{"touch staging/frame; mv staging final", "ln final/frame latest"},
		{"touch staging/frame; mv staging/frame first", "$L run second mv first second"},
		{"mv staging final", "$L run -n final/frame true"},
		{"mv staging final; touch final/frame", "flock -n final/frame true"},
	} {
		shell.runLine(fmt.Sprintf("(mkdir finished-%[1]d && cd finished-%[1]d && $L run staging/frame sh -ec 'mkdir staging; %s' && %s)",
			index, test.writer, test.next))
	}
}

func (f *fixture) waitForFlockWaiter(job *shellJob) {
	f.Helper()
	client := clustertest.Dial(f, f.cluster, 3)
	defer client.Close()
	clustertest.WaitUntil(f, "the job waits for a flock name", func() bool {
		listing, err := client.ListLocks(f.Context(), loftlock.LockFilter{WaitingOnly: true, Directories: []string{flockFamily}})
		return err == nil && slices.ContainsFunc(listing.Locks, func(lock loftlock.ListedLock) bool {
			return slices.Contains(listProcesses(uint32(lock.PID)), int32(job.pid))
		})
	})
}

// Another job's flock can end during the rename, and the waiter would then find the replaced file.
func testLockedFileArrivesAtPathOfWaiter(f *fixture) {
	f.runScript(`cd "$1"; mkdir awaited; cd awaited; touch saved unlocked`)
	writer, other := f.startJob(1, "awaited/created"), f.startJob(2)
	other.runLine("cd awaited; exec 9<saved; flock 9")
	waiter := f.startJob(3, "awaited/saved")
	f.waitForFlockWaiter(waiter)
	writer.runLine(isBusy + "; cd awaited; touch created; is_busy mv created saved")
	other.runLine("mv unlocked saved; exec 9<&-")
	waiter.runLine("true")
	waiter.finish()

	writer.runLine("exec 9<saved; flock 9")
	waiter = f.startJob(3, "awaited/saved")
	f.waitForFlockWaiter(waiter)
	writer.runLine("mv created saved")
	writer.finish()
	waiter.runLine("true")
}

func testMemberOfWaitingSetIsRenamed(f *fixture) {
	f.runScript(`cd "$1"; mkdir waiting; touch waiting/first waiting/second`)
	shell := f.startJob(3)
	// The set first requests the lower flock name.
	names := []string{"waiting/first", "waiting/second"}
	slices.SortFunc(names, func(first, second string) int {
		var firstStat, secondStat unix.Stat_t
		f.check(errors.Join(unix.Stat(f.mounts[0].getPath(first), &firstStat), unix.Stat(f.mounts[0].getPath(second), &secondStat)))
		return strings.Compare(formatFlockName(firstStat.Ino), formatFlockName(secondStat.Ino))
	})
	flocked := f.openFile(f.mounts[0].getPath(names[0]), os.O_RDONLY)
	f.check(setFlock(flocked, unix.LOCK_EX))
	set := f.startJob(2, "--write", names[0], "--write", names[1], "--")
	f.waitForFlockWaiter(set)
	shell.runLine(isBusy + "; mv " + names[1] + " waiting/moved")
	f.check(setFlock(flocked, unix.LOCK_UN))
	set.runLine("$L run -w60 waiting/moved true")

	// The proxy waits behind the nested lock, under the process of the writer, whose second file has only its path.
	writer, nested := f.startJob(1, "waiting/created"), f.TempDir()
	writer.runLine("cd waiting; touch created; mv created renamed; touch created; mkfifo " + nested + "/start " + nested + "/stop")
	nestedResult := writer.startLine(fmt.Sprintf("$L run renamed sh -c 'echo >%[1]s/start; cat %[1]s/stop'", nested))
	shell.runLine("cat " + nested + "/start")
	f.waitForFlockWaiter(writer)
	shell.runLine("is_busy mv waiting/created waiting/stolen; status=$?; echo >" + nested + "/stop; [ $status = 0 ]")
	f.check(f.waitForResult(nestedResult))
}

func testLockedFileEntersLockedTree(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p entered/exclusive/shot entered/shared entered/free entered/staging; cd entered; touch written read own sibling staging/frame`)
	exclusive, shared := f.startJob(1, "--tree", "entered/exclusive"), f.startJob(1, "-s", "--tree", "entered/shared")
	shell := f.startJob(3)
	for _, job := range []*shellJob{
		exclusive, shared, shell, f.startJob(2, "entered/written"), f.startJob(2, "-s", "entered/read"), f.startJob(2, "entered/staging/frame"),
	} {
		job.runLine(isBusy + "; cd entered")
	}
	for _, change := range []string{"written exclusive/shot", "read exclusive", "staging exclusive", "written shared", "staging shared"} {
		shell.runLine("is_busy mv " + change)
	}
	exclusive.runLine("is_busy mv written exclusive")
	exclusive.runLine("$L run own mv own exclusive/shot && $L run exclusive/shot/own mv exclusive/shot/own exclusive")
	exclusive.runLine(`mkfifo start stop; { $L run sibling sh -c 'echo >start; cat stop' & }; cat start; mv sibling exclusive; status=$?; echo >stop; wait; [ $status = 0 ]`)
	shell.runLine("mv read shared && mv written staging free")
}

// The readers exceed the size of a dump.
func testChangesBesideManyReaders(f *fixture) {
	const readerCount = 2100
	f.runScript(`cd "$1"; mkdir -p readers/assets; touch readers/assets/texture`)
	client, shell := clustertest.Dial(f, f.cluster, 2), f.startJob(1)
	defer client.Close()
	resolution, err := pathlock.Resolve(f.Context(), loftlock.File{Path: f.mounts[1].getPath("readers/assets/texture")})
	f.check(err)
	var members []loftlock.SetMember
	for _, name := range resolution.Names {
		members = append(members, loftlock.SetMember{Resource: name.Resource(loftlock.Write), Mode: loftlock.PR})
		if strings.HasPrefix(name.Name, sourceFamily) {
			name.Name = resource.FormatTreeName(strings.TrimSuffix(name.Name, "/texture"))
			members = append(members, loftlock.SetMember{Resource: name.Resource(loftlock.Open), Mode: loftlock.CR})
		}
	}
	for _, member := range members {
		results := make(chan error, readerCount)
		for range readerCount {
			_, err := client.LockAsync(member.Resource, member.Mode, func(result loftlock.Result) { results <- result.Err })
			f.check(err)
		}
		for range readerCount {
			f.check(f.waitForResult(results))
		}
	}
	shell.runLine(isBusy + "; cd readers; ln assets/texture link && rm link && mv assets/texture old && mv old assets/texture")
	shell.runLine("mv assets other && mv other assets.old")
	f.startJob(3, "readers/locked").runLine("true")
	shell.runLine("is_busy mv assets.old/texture locked")
}

func TestSaveOfLinkedFilePassesSilentWorkerWithoutLocks(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	const worker = nodeCount + 1
	options := localcluster.Options{NodeCount: worker, WorkerCount: 1, FailureTimeout: restartOptions.FailureTimeout}
	f := &fixture{TB: t, cluster: clustertest.Start(t, options), source: t.TempDir()}
	f.mounts = append(f.mounts, f.startMount(1, t.TempDir()))
	job := f.startJob(1, "saved")
	job.runLine("touch cached; ln cached temporary")
	f.check(f.cluster.PauseNode(worker))
	job.runLine("mv temporary saved")
	if _, isFenced := f.cluster.GetFenceTime(worker); isFenced {
		t.Fatal("the rename has waited for the worker's fence")
	}
	f.check(f.cluster.ResumeNode(worker))
}

// The names exceed the size of one listing.
func testDirectoryOfLargeSetIsRenamed(f *fixture) {
	parent := "large" + strings.Repeat("/"+strings.Repeat("d", 250), 12)
	f.check(os.MkdirAll(f.mounts[0].getPath(parent), 0o755))
	job, shell := f.startJob(1, "--write", parent+"/partial/###", "--frames", "1-200", "--"), f.startJob(2)
	job.runLine("cd " + parent + "; mkdir partial; seq -f partial/%03g 200 | xargs touch; mv partial final")
	client := clustertest.Dial(f, f.cluster, 2)
	for frame := 1; frame <= 200; frame += 3 {
		file := loftlock.File{Path: f.mounts[1].getPath(fmt.Sprintf("%s/final/%03d", parent, frame))}
		_, err := pathlock.Acquire(f.Context(), client, file, loftlock.Write, loftlock.EX, loftlock.NoWait())
		f.expectError(fmt.Sprint("the lock of frame ", frame), err, loftlock.ErrWouldBlock)
	}
	job.finish()
	shell.runLine("$L run -w60 --write '" + parent + "/final/###' --frames 1-200 -- true")
}

// A partial copy lists none of the silent node's locks.
func TestRenameWaitsForLocksOfSilentNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FailureTimeout: restartOptions.FailureTimeout, Settings: map[string]any{"remastering.disabled": true}})
	f.writeFile(f.mounts[0].getPath("first"), "")
	f.lockPath("first")
	resolution, err := pathlock.Resolve(t.Context(), loftlock.File{Path: f.mounts[0].getPath("latest")})
	f.check(err)
	client, observer, ctx := clustertest.Dial(t, f.cluster, 3), clustertest.Dial(t, f.cluster, 2), clustertest.NewContext(t)
	target := resolution.Names[len(resolution.Names)-1].Resource(loftlock.Write)
	_, err = client.Lock(ctx, target, loftlock.PR)
	f.check(errors.Join(err, client.MoveGroup(ctx, target, 3)))
	for range 50 { // The master then claims no writes, so a reader gets a partial copy.
		lock, err := observer.TryLock(ctx, target, loftlock.PR)
		f.check(err)
		f.check(lock.Unlock(ctx))
		time.Sleep(50 * time.Millisecond)
	}
	_, err = observer.Lock(ctx, target, loftlock.NL)
	f.check(errors.Join(err, f.cluster.PauseNode(3)))
	lock, err := observer.Lock(ctx, target, loftlock.PR)
	f.check(err)
	f.check(lock.UnlockAsync())
	renamed := startOperation(func() error { return os.Rename(f.mounts[0].getPath("first"), f.mounts[0].getPath("latest")) })
	time.Sleep(time.Second) // A slower rename only hides a failure.
	resumeErr := f.cluster.ResumeNode(3)
	if err := f.waitForResult(renamed); !f.isLastNodeFenced() {
		f.check(resumeErr)
		f.expectError("the rename", err, unix.EBUSY)
	}
}

func testChangesWithOneHolder(f *fixture) {
	f.runScript(`cd "$1"; mkdir -p admitted/v1 admitted/v2; cd admitted; touch v1/comp shared other`)
	shell := f.startJob(1)
	shell.runLine("cd admitted")
	for _, line := range []string{
		`$L run saved -c 'touch temporary; mv temporary saved'`,
		`$L run saved $L run temporary -c 'touch temporary; mv temporary saved'`,
		`$L run --write saved --write temporary -- sh -c 'touch temporary; mv temporary saved'`,
		`$L run linked ln other linked`,
		`$L run new -c 'touch new; mv new away; mv away new'`,
		`$L run made -c 'touch made; mv made moved; $L run -w20 moved true'`,
		`$L run saved -c 'exec 9>temporary; flock 9; mv temporary saved'`,
		`$L run v1/comp -c 'mv v1 v3; mv v3 v1'`,
		`$L run current ln -s v1 current`,
		`$L run current ln -sfn v2 current`,
	} {
		shell.runLine(line)
	}
	reader := f.startJob(2, "-s", "admitted/shared")
	reader.runLine("true")
	shell.runLine(`$L run -s other mv shared other`)
	reader.finish()

	// A second publisher waits for the link.
	publisher := f.startJob(1, "admitted/current")
	publisher.runLine("true")
	next := f.startJob(2, "admitted/current")
	f.waitForPathWaiter()
	publisher.runLine("ln -sfn v1 admitted/current")
	publisher.finish()
	next.runLine("true")
	next.finish()
}

func testCreatedFileIsRenamed(f *fixture) {
	f.runScript(`cd "$1"; mkdir created`)
	job, shell := f.startJob(nodeCount, "created/temporary"), f.startJob(2)
	job.runLine("cd created; touch temporary; mv temporary final")
	file := f.openFile(f.mounts[0].getPath("created/final"), os.O_RDONLY)
	f.restartMount(false)
	shell.runLine("$L run -n -E9 created/final true; [ $? = 9 ]")
	f.expectError("flock beside the path lock", tryLockFunctions["flock"](file), unix.EAGAIN)
	job.finish()
	shell.runLine("$L run -n created/final true")

	for _, test := range []struct{ locked, change, moved string }{
		{"a/file", "mkdir a; touch a/file; mv a/file from-a", "from-a"},
		{"b/file", "mkdir b; touch b/file; mv b c", "c/file"},
		{"nested", "touch nested; mv nested relocked; $L run relocked true; flock relocked true", "relocked"},
		{"unlinked", "touch unlinked; ln unlinked link; rm unlinked", "link"},
	} {
		job = f.startJob(1, "created/"+test.locked)
		job.runLine("cd created; " + test.change)
		shell.runLine("$L run -n -E9 created/" + test.moved + " true; [ $? = 9 ]")
		job.finish()
		shell.runLine("$L run -w60 created/" + test.moved + " true")
	}

	job = f.startJob(1, "created/second")
	job.runLine("cd created; touch second; mv second final")
	waiter := shell.startLine("$L run created/final true")
	f.waitForPathWaiter()
	job.finish()
	f.waitForResults(waiter)
}

// tryPathLocksDuringRename returns the error of each try-lock, while the source delays node 3's rename of "first" to "latest" after
// the mount's queries. The paths are resolved earlier, as they are if the kernel has cached them.
func (f *fixture) tryPathLocksDuringRename(link *storageLink, names ...string) (errs []error) {
	sets := make([][]loftlock.SetMember, len(names))
	for index, name := range names {
		resolution, err := pathlock.Resolve(f.Context(), loftlock.File{Path: f.mounts[2].getPath(name)})
		f.check(err)
		for _, resolved := range resolution.Names {
			sets[index] = append(sets[index], loftlock.SetMember{Resource: resolved.Resource(loftlock.Write), Mode: loftlock.EX})
		}
	}
	openGate := f.closeGate(&link.renameGate)
	renamed := startOperation(f.newScript(`mv "$3/first" "$3/latest"`).Run)
	clustertest.WaitUntil(f, "the source has the rename", func() bool { return link.delayedRenameCount.Load() > 0 })
	for _, members := range sets {
		_, err := clustertest.Dial(f, f.cluster, 3).LockAll(f.Context(), members, loftlock.NoWait())
		errs = append(errs, err)
	}
	openGate()
	f.waitForResults(renamed)
	return errs
}

func TestPathLockDuringRename(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	for _, test := range []struct{ held, requested string }{{"first", "latest"}, {"latest", "first"}} {
		f.runScript(`cd "$1"; touch first latest`)
		job := f.startJob(1, test.held)
		job.runLine("true")
		f.expectError("the lock of "+test.requested, f.tryPathLocksDuringRename(links[2], test.requested)[0], loftlock.ErrWouldBlock)
		job.finish()
	}
}

func TestTwoPathLocksDuringRename(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	f.runScript(`cd "$1"; touch first latest`)
	f.expectError("one of the two locks", errors.Join(f.tryPathLocksDuringRename(links[2], "first", "latest")...), loftlock.ErrWouldBlock)
}

// The file gets a locked name while the flock's mount looks up its only other one.
func TestFlockDuringChangeOfNames(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	file := f.openFile(f.mounts[1].getPath("draft"), os.O_CREATE)
	f.runScript(`cd "$1"; chmod 600 draft; touch other`) // Node 2 then pins no lock during its check.
	lock := f.lockPath("final")
	linked := make(chan error, 1)
	links[1].afterLookup.Store(new(func() { linked <- os.Link(f.mounts[0].getPath("draft"), f.mounts[0].getPath("final")) }))
	result := startOperation(func() error { return setFlock(file, unix.LOCK_EX) })
	f.check(f.waitForResult(linked))
	clustertest.WaitUntil(t, "the flock waits for the path lock", func() bool {
		f.expectPending("flock beside the path lock", result)
		listing, err := clustertest.Dial(t, f.cluster, 2).ListLocks(t.Context(), loftlock.LockFilter{Node: 2, WaitingOnly: true, Kind: new(loftlock.Write)})
		return err == nil && slices.ContainsFunc(listing.Locks, func(lock loftlock.ListedLock) bool { return strings.HasSuffix(lock.Name, "/final") })
	})
	f.check(errors.Join(lock.Unlock(t.Context()), f.waitForResult(result)))
}

func TestRenameOntoPathWithLockOfKindMeta(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`cd "$1"; touch first`)
	for node, name := range []string{"first", "latest"} {
		_, err := pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, node+1), loftlock.File{Path: f.mounts[node].getPath(name)}, loftlock.Meta, loftlock.EX)
		f.check(err)
	}
	f.expectError("the rename", os.Rename(f.mounts[2].getPath("first"), f.mounts[2].getPath("latest")), unix.EBUSY)
}

// waitForPathWaiter returns once a path lock of node 2 waits.
func (f *fixture) waitForPathWaiter() {
	f.Helper()
	client := clustertest.Dial(f, f.cluster, 2)
	clustertest.WaitUntil(f, "a path lock waits", func() bool {
		listing, err := client.ListLocks(f.Context(), loftlock.LockFilter{Node: 2, WaitingOnly: true, Kind: new(loftlock.Write)})
		return err == nil && slices.ContainsFunc(listing.Locks, func(lock loftlock.ListedLock) bool {
			return strings.HasPrefix(lock.Command, "run:")
		})
	})
}
