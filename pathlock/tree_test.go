package pathlock_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestTreeLocks(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*fixture){
		"Conflicts":                  testTreeConflicts,
		"Sequences":                  testTreeSequences,
		"SequenceOfMissingPath":      testTreeSequenceOfMissingPath,
		"SequenceOfDelegatedReader":  testTreeSequenceOfDelegatedReader,
		"OtherMachine":               testTreeExcludesOtherMachine,
		"LinkToOwnAncestor":          testTreeThroughLinkToOwnAncestor,
		"BindMount":                  testTreeThroughBindMount,
		"SecondLockPassesWaiter":     testSecondLockPassesWaitingTree,
		"WaiterYieldsToUnrelatedJob": testWaitingTreeYields,
		"NoStarvation":               testTreeIsNotStarved,
		"OwnClient":                  testTreeAdmitsOwnClient,
		"Descendants":                testTreeAdmitsDescendants,
		"NestedMembers":              testTreeSetWithNestedMembers,
		"Reports":                    testTreeHoldersAreReported,
		"Refusals":                   testScopeRefusals,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

// pathRequest is a lock of the kind Write.
type pathRequest struct {
	path   string
	mode   loftlock.Mode
	isTree bool
}

func (f *fixture) acquire(client *loftlock.Client, request pathRequest, options ...loftlock.Option) (*pathlock.Lock, error) {
	return pathlock.AcquireScope(f.ctx, client, loftlock.File{Path: request.path}, loftlock.Write, request.mode,
		pathlock.Scope{Tree: request.isTree}, options...)
}

func (f *fixture) hold(client *loftlock.Client, request pathRequest, options ...loftlock.Option) *pathlock.Lock {
	f.Helper()
	lock, err := f.acquire(client, request, options...)
	f.requireSuccess(err)
	f.Cleanup(func() { _ = lock.Unlock(context.WithoutCancel(f.ctx)) })
	return lock
}

func (f *fixture) hasConflict(client *loftlock.Client, request pathRequest) bool {
	f.Helper()
	lock, err := f.acquire(client, request, loftlock.NoWait())
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return true
	}
	f.requireSuccess(err)
	f.requireSuccess(lock.Unlock(f.ctx))
	return false
}

// startTree has the second client lock and release the tree "a", and returns once it waits.
func (f *fixture) startTree() <-chan error {
	result := make(chan error, 1)
	go func() {
		lock, err := f.acquire(f.second, pathRequest{"a", loftlock.EX, true})
		if err == nil {
			err = lock.Unlock(f.ctx)
		}
		result <- err
	}()
	clustertest.WaitUntil(f, "the tree lock waits", func() bool {
		listing, err := f.second.ListLocks(f.ctx, loftlock.LockFilter{Node: f.second.Node(), WaitingOnly: true})
		return err == nil && len(listing.Locks) > 0
	})
	return result
}

// runShell runs script on the second client's node, with the program as $0.
func (f *fixture) runShell(script string) {
	f.Helper()
	var output strings.Builder
	command := exec.CommandContext(f.ctx, "sh", "-euc", script, f.binaryPath)
	command.Env = append(os.Environ(), loftlock.SocketVariable+"="+f.socketPath, "GORACE=atexit_sleep_ms=0")
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, time.Second
	if <-testprocess.Start(f, command); !command.ProcessState.Success() {
		f.Fatalf("%s: %v with output %q", script, command.ProcessState, &output)
	}
}

func testTreeConflicts(f *fixture) {
	const pr, ex = loftlock.PR, loftlock.EX
	for _, test := range []struct {
		tree, other pathRequest
		expected    bool
	}{
		{pathRequest{"a", ex, true}, pathRequest{"a/v2/frame", pr, false}, true},
		{pathRequest{"a", ex, true}, pathRequest{"a/v2/frame", loftlock.CR, false}, true},
		{pathRequest{"a", ex, true}, pathRequest{"a/v2/frame", loftlock.NL, false}, false},
		{pathRequest{"a", pr, true}, pathRequest{"a/v2/frame", pr, false}, false},
		{pathRequest{"a", pr, true}, pathRequest{"a/v2/frame", loftlock.CW, false}, true},
		{pathRequest{"a", pr, true}, pathRequest{"a/comp", ex, false}, true},
		{pathRequest{"a", ex, true}, pathRequest{"a", pr, false}, true},
		{pathRequest{"a", ex, true}, pathRequest{".", ex, false}, false},
		{pathRequest{"a", ex, true}, pathRequest{"ab/frame", ex, false}, false},
		{pathRequest{"a", ex, true}, pathRequest{"b/hard", ex, false}, false},
		{pathRequest{"a", ex, true}, pathRequest{"b/dangling", ex, false}, true},
		{pathRequest{"current", ex, true}, pathRequest{"latest/frame", ex, false}, true},
		{pathRequest{"a/new", ex, true}, pathRequest{"a/new/deep/frame", ex, false}, true},
		{pathRequest{"a", pr, true}, pathRequest{"a", pr, true}, false},
		{pathRequest{"a", pr, true}, pathRequest{"a/v2", pr, true}, false},
		{pathRequest{"a", pr, true}, pathRequest{"a/v2", ex, true}, true},
		{pathRequest{"a", ex, true}, pathRequest{"a/v2", pr, true}, true},
		{pathRequest{"a", ex, true}, pathRequest{"b", ex, true}, false},
	} {
		for _, pair := range [][2]pathRequest{{test.tree, test.other}, {test.other, test.tree}} {
			lock := f.hold(f.first, pair[0])
			if actual := f.hasConflict(f.second, pair[1]); actual != test.expected {
				f.Errorf("%+v beside %+v: conflict is %v, expected %v", pair[1], pair[0], actual, test.expected)
			}
			f.requireSuccess(lock.Unlock(f.ctx))
		}
	}
}

func testTreeSequences(f *fixture) {
	var lastSequence uint64
	for index := range 20 {
		client, request := f.first, pathRequest{fmt.Sprint("a/v2/frame", index), loftlock.EX, false}
		if index%2 == 1 {
			client, request = f.second, pathRequest{"a", loftlock.EX, true}
		}
		lock := f.hold(client, request)
		if lock.Sequence() <= lastSequence {
			f.Fatalf("the sequence of %+v is %d, expected more than %d", request, lock.Sequence(), lastSequence)
		}
		lastSequence = lock.Sequence()
		f.requireSuccess(lock.Unlock(f.ctx))
	}
}

func testTreeSequenceOfMissingPath(f *fixture) {
	for index := range 60 {
		directory := fmt.Sprint("/missing-", index%3, f.root)
		tree := f.hold(f.first, pathRequest{directory, loftlock.EX, true})
		f.requireSuccess(tree.Unlock(f.ctx))
		lock := f.hold(f.second, pathRequest{directory + "/v2/frame", loftlock.EX, false})
		if f.requireSuccess(lock.Unlock(f.ctx)); lock.Sequence() <= tree.Sequence() {
			f.Fatalf("a writer has the sequence %d after a tree lock with %d", lock.Sequence(), tree.Sequence())
		}
	}
}

func testTreeSequenceOfDelegatedReader(f *fixture) {
	members := []pathlock.Member{{File: loftlock.File{Path: f.root + "/a/v2/frame"}, Mode: loftlock.PR}}
	readFile := func(client *loftlock.Client) uint64 {
		lock := f.hold(client, pathRequest{members[0].File.Path, loftlock.PR, false}, loftlock.AllowDelegation())
		f.requireSuccess(lock.Unlock(f.ctx))
		set, err := pathlock.LockAll(f.ctx, client, members, loftlock.AllowDelegation())
		f.requireSuccess(err)
		f.requireSuccess(set.Unlock(f.ctx))
		return min(lock.Sequence(), set.Sequence())
	}
	for range 3 {
		for range 40 {
			readFile(f.first)
			readFile(f.second)
		}
		tree := f.hold(f.first, pathRequest{"a", loftlock.EX, true})
		f.requireSuccess(tree.Unlock(f.ctx))
		if sequence := min(readFile(f.first), readFile(f.second)); sequence <= tree.Sequence() {
			f.Fatalf("a reader has the sequence %d after a tree lock with %d", sequence, tree.Sequence())
		}
	}
}

// Another file system at the same path has other volume names, like another machine's.
func testTreeExcludesOtherMachine(f *fixture) {
	tree := f.hold(f.first, pathRequest{"a", loftlock.EX, true})
	f.expectConflictInShell(`mount -t tmpfs tmpfs a && exec "$0" run -n -E9 a/v2/frame true`)
	f.requireSuccess(tree.Unlock(f.ctx))
	f.holdPath(f.root+"/latest/frame", loftlock.EX)
	f.expectConflictInShell(`mount -t tmpfs tmpfs "$PWD" && exec "$0" run -n -E9 --tree "$PWD/latest" true`)
}

func testTreeThroughLinkToOwnAncestor(f *fixture) {
	f.requireSuccess(os.Symlink("..", "a/v2/parent"))
	f.hold(f.first, pathRequest{f.root + "/a/v2/parent", loftlock.EX, true}, loftlock.NoWait())
	f.expectConflict("a/comp", true)
}

func testTreeThroughBindMount(f *fixture) {
	f.bindMount("a/v2", "b")
	f.hold(f.first, pathRequest{"a", loftlock.EX, true})
	f.expectConflict("b/frame", true)
}

func testSecondLockPassesWaitingTree(f *fixture) {
	reader := f.hold(f.first, pathRequest{"a/comp", loftlock.PR, false})
	result := f.startTree()
	writer := f.hold(f.first, pathRequest{"a/v2/frame", loftlock.EX, false}, loftlock.NoWait())
	f.requireSuccess(reader.Unlock(f.ctx), writer.Unlock(f.ctx), <-result)

	reader = f.hold(f.second, pathRequest{"a/comp", loftlock.PR, false})
	result = f.startTree()
	f.runShell(`"$0" run -n a/v2/frame true`)
	f.requireSuccess(reader.Unlock(f.ctx), <-result)
}

func testWaitingTreeYields(f *fixture) {
	first := f.hold(f.first, pathRequest{"a/comp", loftlock.EX, false})
	result := f.startTree()
	second := f.hold(f.second, pathRequest{"a/v2/frame", loftlock.EX, false}) // Nothing relates it to the first.
	f.requireSuccess(first.Unlock(f.ctx), second.Unlock(f.ctx), <-result)
}

// The first client always holds at least one lock below the tree, unless it has to wait for the next.
func testTreeIsNotStarved(f *fixture) {
	ctx, cancel := context.WithCancel(f.ctx)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	held := f.hold(f.first, pathRequest{"a/frame", loftlock.EX, false})
	result := f.startTree()
	worker.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			next, err := f.acquire(f.first, pathRequest{fmt.Sprint("a/frame", index), loftlock.EX, false}, loftlock.NoWait())
			if _ = held.Unlock(f.ctx); err != nil {
				return
			}
			held = next
		}
		_ = held.Unlock(f.ctx)
	})
	f.requireSuccess(<-result)
}

func testTreeAdmitsOwnClient(f *fixture) {
	tree := f.hold(f.first, pathRequest{"a", loftlock.EX, true})
	below := f.hold(f.first, pathRequest{"a/v2/frame", loftlock.EX, false}, loftlock.NoWait())
	if !f.hasConflict(f.first, pathRequest{"a/v2/frame", loftlock.PR, false}) || !f.hasConflict(f.first, pathRequest{"a", loftlock.EX, true}) {
		f.Error("two locks of one client on one path do not conflict")
	}
	f.requireSuccess(tree.Unlock(f.ctx))
	if !f.hasConflict(f.second, pathRequest{"a", loftlock.PR, true}) {
		f.Error("a tree lock was granted beside a lock that has outlasted its own tree lock")
	}
	f.requireSuccess(below.Unlock(f.ctx))
	f.hold(f.second, pathRequest{"a", loftlock.EX, true}, loftlock.NoWait())
}

func testTreeAdmitsDescendants(f *fixture) {
	f.runShell(`export L="$0"
		expect() { status=0; code=$1; shift; "$@" || status=$?; [ $status = $code ] || { echo "$*: status $status, expected $code"; exit 1; }; }
		expect 0 $L run --tree a $L run -n a/v2/frame true
		expect 0 $L run --tree a $L run -n --tree a/v2 $L run -n a/v2/frame true
		expect 0 $L run --tree a $L run -n --tree current $L run -n a/comp $L run -n b/comp true
		expect 0 $L run --tree a $L run -n a true
		expect 0 $L run -s --tree a $L run -n -s a/comp true
		expect 9 $L run --tree a $L run a/comp $L run -n -E9 a/comp true
		expect 9 $L run --tree a $L run a $L run -n -E9 a true
		expect 9 $L run --tree a $L run a/comp $L run -n -E9 --tree a true
		expect 9 $L run --tree --close a $L run -n -E9 a true
		expect 65 $L run -s --tree a $L run a/comp true
		expect 65 $L run -s --tree a $L run a true

		# The job holds the file, but not its new path.
		touch first
		expect 9 $L run --tree first -c 'mv first second; $L run second -c "rm second; env -u LOFTLOCK_JOBS $L run -n -E9 second true"'

		# A copy of the environment does not make a process a descendant.
		mkfifo jobs end
		$L run --tree a -c 'echo "$LOFTLOCK_JOBS" > jobs; cat end' &
		export LOFTLOCK_JOBS="$(cat jobs)"
		expect 9 $L run -n -E9 a/comp true
		expect 9 $L run -n -E9 a true
		: > end; wait`)
}

func testScopeRefusals(f *fixture) {
	f.hold(f.first, pathRequest{"a/comp", loftlock.EX, false})
	_, err := pathlock.AcquireScope(f.ctx, f.second, loftlock.File{Path: "a/comp"}, loftlock.Write, loftlock.EX, pathlock.Scope{Enforce: true})
	if !errors.Is(err, pathlock.ErrNotEnforceable) || !strings.Contains(err.Error(), "Loftlock mount") {
		f.Errorf("an enforced lock outside a mount returned %v", err)
	}
	if _, err := f.acquire(f.second, pathRequest{"b", loftlock.PW, true}); !errors.Is(err, loftlock.ErrInvalid) {
		f.Errorf("a tree lock in PW returned %v", err)
	}
}

func testTreeSetWithNestedMembers(f *fixture) {
	f.runShell(`"$0" run -n --tree --write a --write a/v2 -- "$0" run -n a/v2/frame true
		"$0" run -n --tree --write a --read a/v2 -- "$0" run -n -s a/v2/frame true
		"$0" run -n --tree --read a --read a/v2 -- true
		"$0" run --tree --read a --write a/v2 -- true 2>&1 | grep 'below the shared tree'`)
}

func testTreeHoldersAreReported(f *fixture) {
	tree := f.hold(f.first, pathRequest{"a", loftlock.PR, true})
	resolution, err := pathlock.Resolve(f.ctx, loftlock.File{Path: "a/v2/frame"})
	f.requireSuccess(err)
	clustertest.WaitUntil(f, "the listing has the tree's holder", func() bool { // Its search has a short timeout.
		dump, err := resolution.GetLocks(f.ctx, f.second, loftlock.Write)
		return err == nil && len(dump.Granted) == 1 && dump.Granted[0].Mode == loftlock.PR && int(dump.Granted[0].PID) == os.Getpid()
	})
	f.requireSuccess(tree.Unlock(f.ctx))
	f.hold(f.first, pathRequest{"a/v2/frame", loftlock.PR, false})
	f.runShell(`"$0" run -n --verbose --tree a true 2>&1 | grep 'a path below the directory is locked'`)
}
