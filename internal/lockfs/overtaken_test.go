package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// repeatRace runs round for raceDuration.
func repeatRace(round func(index int)) {
	const raceDuration = 1500 * time.Millisecond
	for index, start := 0, time.Now(); time.Since(start) < raceDuration; index++ {
		round(index)
	}
}

// expectCurrentAttributes runs change on name while other threads of the node request its attributes.
func (f *fixture) expectCurrentAttributes(name string, change func(path string, index int) error) {
	path := f.mounts[0].getPath(name)
	f.check(os.Mkdir(path, 0o755))
	for range 3 {
		f.repeatInBackground(func() error {
			return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		})
	}
	repeatRace(func(index int) {
		f.check(change(path, index))
		actual, expected := f.getStat(path), f.getStat(filepath.Join(f.source, name))
		if actual.Nlink != expected.Nlink || actual.Ctim != expected.Ctim {
			f.Fatalf("round %d: the attributes are %+v: expected %+v", index, actual, expected)
		}
	})
}

func TestOwnChangeOvertakesReply(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 { // Only root can run refreshSharedDirectory.
		knownissue.AllowFailure(t, "the attributes are")
	}
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Mkdir": func(f *fixture) {
			f.expectCurrentAttributes("mkdir", func(path string, index int) error {
				if index%2 == 1 {
					return unix.Rmdir(path + "/child")
				}
				return unix.Mkdir(path+"/child", 0o755)
			})
		},
		"SetXAttr": func(f *fixture) {
			if err := unix.Setxattr(f.source, "user.index", nil, 0); err != nil {
				f.Skipf("the source has no extended attributes: %v", err)
			}
			f.expectCurrentAttributes("xattr", func(path string, index int) error {
				return unix.Setxattr(path, "user.index", fmt.Append(nil, index), 0)
			})
		},
	})
}

// expectCurrentChangeTime calls stat at varying delays after a change of name, to meet the kernel's update for another thread.
func (f *fixture) expectCurrentChangeTime(name string) {
	if err := unix.Setxattr(f.source, "user.index", nil, 0); err != nil {
		f.Skipf("the source has no extended attributes: %v", err)
	}
	descriptor := int(f.openFile(f.mounts[0].getPath(name), os.O_RDONLY).Fd())
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f.check(readCurrentStat(descriptor, new(unix.Statx_t)))
	f.repeatInBackground(func() error { return readCurrentStat(descriptor, new(unix.Statx_t)) })
	for range 4 {
		repeatRace(func(index int) {
			f.check(unix.Fsetxattr(descriptor, "user.index", fmt.Append(nil, index), 0))
			for start := time.Now(); time.Since(start) < time.Duration(index%300*100); {
				continue
			}
			var actual unix.Stat_t
			f.check(unix.Fstat(descriptor, &actual))
			if expected := f.getStat(filepath.Join(f.source, name)); actual.Ctim != expected.Ctim {
				f.Fatalf("round %d: the change time is %v: expected %v", index, actual.Ctim, expected.Ctim)
			}
		})
	}
}

func TestStatBesideUpdateOfDirectory(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	f.makeDirectory("directory")
	f.expectCurrentChangeTime("directory")
}

func testStatBesideUpdateOfFile(f *fixture) {
	f.writeFile(f.source+"/file", "")
	f.expectCurrentChangeTime("file")
}

func TestUnlinkOvertakesReply(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	file := f.openFile(f.mounts[0].getPath("linked"), os.O_CREATE|os.O_RDWR)
	for range 3 {
		f.repeatInBackground(func() error { return readCurrentStat(int(file.Fd()), new(unix.Statx_t)) })
	}
	repeatRace(func(int) {
		f.check(errors.Join(os.Link(file.Name(), file.Name()+".link"), os.Remove(file.Name()+".link")))
	})
}

// expectCurrentPermissions changes the mode of name on node 2, and has otherUser check it on node 1.
func (f *fixture) expectCurrentPermissions(name string) {
	repeatRace(func(index int) {
		f.check(os.Chmod(f.mounts[1].getPath(name), [...]os.FileMode{0o755, 0o700}[index%2]))
		err := otherUser.run(func() error {
			return unix.Faccessat2(unix.AT_FDCWD, f.mounts[0].getPath(name), unix.R_OK, unix.AT_EACCESS)
		})
		f.expectError(fmt.Sprint("access in round ", index), err, [...]error{nil, unix.EACCES}[index%2])
	})
}

func TestPermissionCheckBesideChanges(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*fixture){}
	for _, index := range []int{0, 2} {
		tests[fmt.Sprint("WriteOnNode", index+1)] = func(f *fixture) {
			name := fmt.Sprint("file-", index)
			file := f.openFile(f.mounts[index].getPath(name), os.O_CREATE|os.O_WRONLY)
			f.repeatInBackground(func() error { return writeFull(int(file.Fd()), []byte{1}, 0) })
			f.expectCurrentPermissions(name)
		}
		tests[fmt.Sprint("MkdirOnNode", index+1)] = func(f *fixture) {
			name := fmt.Sprint("directory-", index)
			child := f.makeDirectory(name)[index] + "/child"
			f.repeatInBackground(func() error { return errors.Join(os.Mkdir(child, 0o755), os.Remove(child)) })
			f.expectCurrentPermissions(name)
		}
	}
	runSubtests(t, newPublicFixture(t), tests)
}

// The kernel's root has mode 0 until it accepts a reply. The second waiter makes an invalidation follow that reply at once.
func TestFirstPermissionCheckOfRoot(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	client, target := clustertest.Dial(t, f.cluster, 1), f.getResource(inodeFamily, "", loftlock.Meta)
	for range 20 {
		ctx, mount := clustertest.NewContext(t), f.startMount(1, t.TempDir(), "--allow-other")
		first, err := client.Lock(ctx, target, loftlock.EX)
		f.check(err)
		access := startOperation(func() error {
			runtime.LockOSThread() // The thread ends with this goroutine.
			return errors.Join(unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 10), otherUser.run(func() error {
				return unix.Faccessat2(unix.AT_FDCWD, mount.mountpoint, unix.X_OK, unix.AT_EACCESS)
			}))
		})
		f.waitForWaiters(client, target, 1)
		second := startOperation(func() error {
			lock, err := client.Lock(ctx, target, loftlock.EX)
			if err != nil {
				return err
			}
			return lock.Unlock(ctx)
		})
		f.waitForWaiters(client, target, 2)
		f.check(errors.Join(first.Unlock(ctx), f.waitForResult(access), f.waitForResult(second), mount.command.Process.Signal(unix.SIGTERM)))
		f.waitForExit(mount)
	}
}

// The restarted rename gets an alias of the file that it replaces, so the kernel lacks that inode until the lookup's reply.
func TestLookupBesideRenameOverLinkedFile(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	directory, otherLink := f.makeDirectory("a", "new", "current")[2], f.makeDirectory("b")[2]+"/version"
	ctx, client, target := clustertest.NewContext(t), clustertest.Dial(t, f.cluster, 1), f.getResource(inodeFamily, "a/new", loftlock.Meta)
	lock, err := client.Lock(ctx, target, loftlock.PR)
	f.check(err)
	rename := startOperation(func() error { return unix.Rename(directory+"/new", directory+"/current") })
	f.waitForWaiters(client, target, 1)
	f.writeFile(f.source+"/b/version", "")
	f.check(errors.Join(os.Remove(f.source+"/a/current"), os.Link(f.source+"/b/version", f.source+"/a/current")))
	openGate := f.closeGate(&links[2].renameGate)
	f.check(lock.Unlock(ctx))
	time.Sleep(time.Second) // A rename that has not reached the gate yet only makes the test weaker.
	lookup := startOperation(func() error { return unix.Stat(otherLink, new(unix.Stat_t)) })
	time.Sleep(200 * time.Millisecond)
	openGate()
	f.check(errors.Join(f.waitForResult(rename), f.waitForResult(lookup)))
	if linkCount := f.getStat(otherLink).Nlink; linkCount != 1 {
		t.Errorf("the link count is %d: expected 1", linkCount)
	}
}
