package lockfs

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// startMapper returns an interpreter that has loaded "old" from page, a mapping of the new file name on node 3.
func (f *fixture) startMapper(name string) (runLine func(string) error) {
	f.writeFile(f.mounts[0].getPath(name), "old")
	runLine = f.startInterpreter("/")
	f.check(runLine(fmt.Sprintf(`import mmap; page = mmap.mmap(os.open(%q, os.O_RDWR), 0); page[0]`, f.mounts[2].getPath(name))))
	return runLine
}

// freezeWithMappings stops the mount of node 3, calls endLease, and waits until a clean page is dropped. The mapper has a
// dirty page in an earlier file, for which the page guard then waits.
func (f *fixture) freezeWithMappings(endLease func() error) (runInMapper func(string) error) {
	pid := f.mounts[2].command.Process.Pid
	process, _ := unix.PidfdOpen(pid, 0) // The next call fails without it.
	descriptor, err := unix.PidfdGetfd(process, 0, 0)
	if err := errors.Join(err, unix.Close(process), unix.Close(descriptor)); err != nil {
		f.Skipf("the test needs pidfd_getfd: %v", err)
	}
	runInMapper = f.startMapper("dirty")
	f.writeFile(f.mounts[0].getPath("clean"), "old")
	file := f.openFile(f.mounts[2].getPath("clean"), os.O_RDONLY)
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	f.check(errors.Join(err, file.Close(), runInMapper(`page[0] = ord("O")`)))
	defer unix.Munmap(page) //nolint:errcheck // The mapping exists.
	if !f.isResident(page) {
		f.Fatal("the page is not cached after MAP_POPULATE")
	}
	f.check(errors.Join(localcluster.PauseProcess(pid), endLease()))
	clustertest.WaitUntil(f, "the page is dropped", func() bool { return !f.isResident(page) })
	return runInMapper
}

func TestFrozenMountLosesPagesAndKeepsStores(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.restartMount(false) // A successor has its own page guard.
	runInMapper := func() func(string) error {
		defer func() {
			f.check(errors.Join(f.mounts[2].command.Process.Signal(syscall.SIGCONT), f.cluster.ResumeNode(1), f.cluster.ResumeNode(2)))
		}()
		return f.freezeWithMappings(func() error { return errors.Join(f.cluster.PauseNode(1), f.cluster.PauseNode(2)) })
	}()
	f.expectContent(f.mounts[0].getPath("dirty"), "Old")
	f.restartMount(false)
	f.writeFile(f.mounts[0].getPath("dirty"), "new")
	f.check(runInMapper(`import time; time.sleep(2); assert page[:] == b"new"`)) // A watchdog would abort after 1 s.
}

func TestBlockedPageGuardEndsWithFrozenNode(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a forced unmount needs root")
	}
	f := newFixture(t, localcluster.Options{FenceMethod: "lease"})
	f.writeFile(f.source+"/unread", "old")
	runInReader := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runInReader(`unread = os.open("unread", os.O_RDONLY)`))
	func() {
		defer func() { f.check(errors.Join(f.cluster.KillNode(3), f.mounts[2].command.Process.Kill())) }()
		f.freezeWithMappings(func() error { // The readahead keeps its page locked.
			return errors.Join(runInReader(`os.posix_fadvise(unread, 0, 0, os.POSIX_FADV_WILLNEED)`), f.cluster.PauseNode(3))
		})
	}()
	f.waitForExit(f.mounts[2])
	_ = f.waitForResult(startOperation(func() error { return unix.Statfs(f.mounts[2].mountpoint, new(unix.Statfs_t)) }))
	if !isStaleMount(f.mounts[2].mountpoint) {
		t.Error("the connection has not ended")
	}
}
