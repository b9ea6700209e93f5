package lockfs

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestChangesUnderPathLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	runSubtests(t, f, map[string]func(*fixture){"Refused": testChangesThatGiveTwoHolders, "Admitted": testChangesWithOneHolder})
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
	knownissue.ExpectFailure(t, "one of the two locks")
	f, links := newLinkedFixture(t, "")
	f.runScript(`cd "$1"; touch first latest`)
	f.expectError("one of the two locks", errors.Join(f.tryPathLocksDuringRename(links[2], "first", "latest")...), loftlock.ErrWouldBlock)
}

func TestRenameOntoPathWithLockOfKindMeta(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the rename")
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
