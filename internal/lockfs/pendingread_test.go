package lockfs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// A kernel that gets a smaller size zeroes the last page past it once that page is read, even if the file has grown since.
func TestPendingReadKeepsDataWrittenAfterTruncation(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"ReplyWithSharedLock": func(f *fixture) {
			checkPendingRead(f, "shared", true, func(descriptor int) error {
				return readCurrentStat(descriptor, new(unix.Statx_t))
			})
		},
		"ReplyWithoutLock": func(f *fixture) {
			checkPendingRead(f, "unlocked", false, func(descriptor int) error {
				return unix.Futimes(descriptor, []unix.Timeval{{Sec: 1}, {Sec: 1}})
			})
		},
	})
}

// checkPendingRead runs a truncation on node 2, call on node 1 and a write on node 3 in that order, while a page fault
// on node 1 waits for the write lock.
func checkPendingRead(f *fixture, name string, callNeedsWriteLock bool, call func(descriptor int) error) {
	f.writeFile(f.mounts[0].getPath(name), strings.Repeat("o", 9))
	files := f.openOnEachMount(name)
	descriptor, controlDirectory := int(files[0].Fd()), f.TempDir()
	mapper := f.newScript(`exec python3 testdata/mappings.py pending_read "$1/`+name+`" "$CONTROL_DIRECTORY"`, "python3")
	mapper.Env, mapper.Stderr = append(mapper.Environ(), "CONTROL_DIRECTORY="+controlDirectory), os.Stderr
	f.check(mapper.Start())
	f.Cleanup(func() { _ = mapper.Process.Kill() })
	mapperResult := startOperation(mapper.Wait)
	clustertest.WaitUntil(f, "the file is mapped", func() bool { return unix.Access(controlDirectory+"/mapped", unix.F_OK) == nil })

	client, target := clustertest.Dial(f, f.cluster, 1), f.getResource("inode", name, loftlock.Write)
	ctx, waiterCount := clustertest.NewContext(f), 0
	var heldLocks [3]*loftlock.Lock
	acquireLock := func(index int) (err error) {
		heldLocks[index], err = client.Lock(ctx, target, loftlock.EX)
		return err
	}
	enqueueOperation := func(operation func() error) <-chan error {
		result := startOperation(operation)
		waiterCount++
		f.waitForWaiters(client, target, waiterCount)
		return result
	}
	f.check(acquireLock(0))
	truncation := enqueueOperation(func() error { return files[1].Truncate(4) })
	var callResult <-chan error
	if callNeedsWriteLock {
		callResult = enqueueOperation(func() error { return call(descriptor) })
	}
	secondGrant := enqueueOperation(func() error { return acquireLock(1) })
	write := enqueueOperation(func() error {
		_, err := files[2].WriteAt([]byte("nn"), 4)
		return err
	})
	thirdGrant := enqueueOperation(func() error { return acquireLock(2) })
	f.check(os.Remove(controlDirectory + "/mapped"))
	clustertest.WaitUntil(f, "the page fault waits", func() bool {
		state, _ := callerinfo.ReadActivity(uint32(mapper.Process.Pid))
		return state == "D"
	})
	f.expectPending("the page fault", mapperResult)

	f.check(heldLocks[0].Unlock(ctx))
	f.check(f.waitForResult(truncation))
	f.check(f.waitForResult(secondGrant))
	if !callNeedsWriteLock {
		callResult = startOperation(func() error { return call(descriptor) })
		f.expectPending("the write", write) // The call gets its reply meanwhile.
	}
	f.check(heldLocks[1].Unlock(ctx))
	f.check(f.waitForResult(write))
	f.check(f.waitForResult(thirdGrant))
	var cached unix.Statx_t
	f.check(readCachedStat(descriptor, "", &cached))
	if cached.Size != 9 {
		f.Errorf("the kernel's size is %d while the read is pending: expected 9", cached.Size)
	}
	f.check(heldLocks[2].Unlock(ctx))
	f.check(f.waitForResult(callResult))
	if err := f.waitForResult(mapperResult); err != nil {
		f.Errorf("the mapping process failed: %v", err)
	}
	f.expectContent(f.mounts[1].getPath(name), "sooonn")
}

func TestDelayedZeroingKeepsLaterWrite(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*fixture){}
	for _, change := range []string{
		"remote_truncation", "remote_truncation_and_extension", "remote_truncation_and_allocation", "truncation", "hole", "two_truncations",
	} {
		tests[change] = func(f *fixture) {
			f.runScript(fmt.Sprintf(`python3 testdata/delayed_zeroing.py %s %q "$@"`, change, f.source), "python3")
		}
	}
	runSubtests(t, newFixture(t, localcluster.Options{}), tests)
}
