package lockfs

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// The kernel interrupts a request only once, and the mount's successor waits for a second interrupt.
func TestInterruptedWaiterCanBeKilledAfterHandover(t *testing.T) {
	t.Parallel()
	knownissue.AllowFailure(t, "has not exited")
	f := newFixture(t, localcluster.Options{})
	job := f.startJob(1, "--enforce", "file")
	job.runLine("touch file")
	defer job.finish()
	waiter := f.startJob(3)
	opened := waiter.startLine("trap true USR1; true < file")
	f.waitForAccessWaiters(1)
	f.check(unix.Kill(waiter.pid, unix.SIGUSR1))
	f.expectPending("an open that has got SIGUSR1", opened)
	f.restartMount(false)
	f.waitForAccessWaiters(1)
	f.check(unix.Kill(waiter.pid, unix.SIGKILL))
	select {
	case <-waiter.exited:
	case <-time.After(2 * time.Second):
		t.Error("the waiter has not exited within 2 s of SIGKILL")
	}
}

// The mount does not negotiate FUSE_EXPORT_SUPPORT, so a handle works only while the kernel caches its inode.
func TestFileHandleSurvivesWriteOfOtherNode(t *testing.T) {
	t.Parallel()
	knownissue.AllowFailure(t, "open_by_handle_at returned "+unix.ESTALE.Error())
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("file"), "old")
	root := f.openFile(f.mounts[0].mountpoint, os.O_RDONLY)
	fileHandle, _, err := unix.NameToHandleAt(int(root.Fd()), "file", 0)
	f.check(err)
	f.writeFile(f.mounts[1].getPath("file"), "new")
	time.Sleep(2 * time.Second) // The mount then has the kernel forget the file.
	descriptor, err := unix.OpenByHandleAt(int(root.Fd()), fileHandle, unix.O_RDONLY|unix.O_CLOEXEC)
	if errors.Is(err, unix.EPERM) {
		t.Skip("open_by_handle_at needs CAP_DAC_READ_SEARCH")
	}
	if f.expectError("open_by_handle_at", err, nil); err == nil {
		f.check(unix.Close(descriptor))
	}
}

// Linux checks the sticky bit in its cached mode, before it refreshes the attributes.
func TestSetxattrFollowsOtherNodesClearingOfStickyBit(t *testing.T) {
	t.Parallel()
	knownissue.AllowFailure(t, "Operation not permitted")
	f := newPublicFixture(t)
	runLine := f.startInterpreter(f.mounts[1].mountpoint)
	f.check(runLine(`os.mkdir("directory"); os.chmod("directory", 0o1777); os.stat("directory")`))
	f.check(os.Chmod(f.mounts[0].getPath("directory"), 0o777))
	f.check(runLine(`os.setuid(100); os.setxattr("directory", "user.name", b"value")`))
}
