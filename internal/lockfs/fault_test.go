package lockfs

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The fence agent kills the mount of node 3 while all nodes append. It holds a flock.
func TestNodeKilledDuringAppends(t *testing.T) {
	t.Parallel()
	const recordCount, victim = 600, 2
	f := newFixture(t, localcluster.Options{})
	lockFiles := f.openOnEachMount("lock")
	f.check(setFlock(lockFiles[victim], unix.LOCK_EX))
	waiter := startOperation(func() error { return setFlock(lockFiles[0], unix.LOCK_EX) })
	f.expectPending("flock", waiter)
	var acknowledged [nodeCount]int
	f.runOnEachMount(func(index int, mount *mountProcess) error {
		file, err := os.OpenFile(mount.getPath("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		defer file.Close() //nolint:staticcheck // Close accepts nil.
		for err == nil && (acknowledged[index] < recordCount || index == victim) {
			if index == victim && acknowledged[index] == recordCount/4 {
				if err := f.cluster.KillNode(victim + 1); err != nil {
					return err
				}
			}
			if _, err = fmt.Fprintln(file, index, acknowledged[index]); err == nil {
				acknowledged[index]++
			}
		}
		if index == victim && acknowledged[index] >= recordCount/4 {
			return nil
		}
		return err
	})
	f.check(f.waitForResult(waiter))
	if code := f.waitForExit(f.mounts[victim]); code == 0 {
		t.Error("the mount of the killed node exited with status 0")
	}
	_, err := os.Stat(f.mounts[victim].getPath("log"))
	f.expectError("stat on the killed node", err, unix.ENOTCONN)

	f.check(f.cluster.RestartNode(clustertest.NewContext(t), victim+1))
	restarted := f.startMount(victim+1, f.mounts[victim].mountpoint)
	var found [nodeCount]int
	for lines := bufio.NewScanner(f.openFile(restarted.getPath("log"), os.O_RDONLY)); lines.Scan(); {
		var index, number int
		if _, err := fmt.Sscan(lines.Text(), &index, &number); err != nil || index >= nodeCount || number != found[index] {
			t.Fatalf("line %q follows the record counts %v", lines.Text(), found)
		}
		found[index]++
	}
	if found[victim] == acknowledged[victim]+1 {
		found[victim]-- // The process was killed between the write and its answer.
	}
	if found != acknowledged {
		t.Errorf("the log has %v records: expected %v", found, acknowledged)
	}
}

// With the lease method nothing kills the mount, so it must stop by itself.
func TestLockLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{FenceMethod: "lease"})
	f.writeFile(f.mounts[2].getPath("file"), "content")
	file := f.openFile(f.mounts[2].getPath("file"), os.O_RDWR)
	f.check(f.cluster.KillNode(3))
	if code := f.waitForExit(f.mounts[2]); code != 1 || !strings.Contains(f.mounts[2].stderr.String(), "the locks are lost") {
		t.Errorf("the mount exited with status %d and output %q", code, &f.mounts[2].stderr)
	}
	_, writeErr := file.WriteString("late")
	_, statErr := file.Stat()
	if createErr := os.WriteFile(f.mounts[2].getPath("new"), nil, 0o644); writeErr == nil || statErr == nil || createErr == nil {
		t.Errorf("write, fstat and create returned %v, %v and %v: expected errors", writeErr, statErr, createErr)
	}
	f.expectContent(f.mounts[0].getPath("file"), "content")
}

// Without a quorum node 1 is suspended, and nobody can declare it dead.
func TestSuspension(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client := clustertest.Dial(t, f.cluster, 1)
	file := f.openFile(f.mounts[0].getPath("file"), os.O_CREATE|os.O_RDWR)
	_, err := file.WriteString("old")
	f.check(errors.Join(err, f.cluster.PauseNode(2), f.cluster.PauseNode(3)))
	clustertest.WaitUntil(t, "node 1 is suspended", client.Suspended)
	write := startOperation(func() error { _, err := file.WriteAt([]byte("new"), 0); return err })
	stat := startOperation(func() error { _, err := file.Stat(); return err })
	f.expectPending("write", write)
	f.expectPending("fstat", stat)
	f.expectContent(filepath.Join(f.source, "file"), "old")
	f.check(errors.Join(f.cluster.ResumeNode(2), f.cluster.ResumeNode(3)))
	f.check(errors.Join(f.waitForResult(write), f.waitForResult(stat)))
	f.expectContent(f.mounts[0].getPath("file"), "new")
}

// A client fills the node. The mount gives up its idle locks, and waits until there is memory.
func TestMemoryPressure(t *testing.T) {
	f := newFixture(t, localcluster.Options{MemoryCap: 16 << 20})
	f.writeFile(f.mounts[0].getPath("idle"), "content")
	observer, filler, ctx := clustertest.Dial(t, f.cluster, 2), clustertest.Dial(t, f.cluster, 1), clustertest.NewContext(t)
	idle, isFull := f.getResource("inode", "idle", loftlock.Write), false
	fillerEnded := startOperation(func() error {
		for index := 0; ctx.Err() == nil && filler.Err() == nil; index++ {
			_, err := filler.Lock(ctx, loftlock.Resource{Name: fmt.Sprintf("%d/%4000s", index, "")}, loftlock.EX)
			if _, isRefusal := errors.AsType[*loftlock.MemoryLimitError](err); isRefusal {
				isFull = true
				return nil
			}
		}
		return ctx.Err()
	})
	if f.check(f.waitForResult(fillerEnded)); !isFull {
		t.Fatal("no lock was refused")
	}
	clustertest.WaitUntil(t, "the idle lock is reclaimed", func() bool {
		dump, err := observer.GetLocks(ctx, idle)
		return err == nil && len(dump.Granted) == 0
	})
	write := startOperation(func() (err error) {
		for index := 0; index < 200 && err == nil; index++ {
			err = os.WriteFile(f.mounts[0].getPath(fmt.Sprint("new", index)), []byte("content"), 0o644)
		}
		return err
	})
	time.Sleep(300 * time.Millisecond) // The writes meet refusals meanwhile.
	f.check(errors.Join(filler.Close(), f.waitForResult(write)))
	f.expectContent(f.mounts[1].getPath("new199"), "content")
}

func TestCacheLimit(t *testing.T) {
	const maxCachedFiles = 20
	f := newFixture(t, localcluster.Options{}, "--max-cached-files", fmt.Sprint(maxCachedFiles))
	client := clustertest.Dial(t, f.cluster, 1)
	f.runScript(`mkdir -p "$1/a/b"; cd "$1/a/b"; for index in $(seq 200); do echo x > "$1/file$index"; done; touch here; test -e "$2/a/b/here"`)
	clustertest.WaitUntil(t, "the locks are within the limit", func() bool {
		status, err := client.GetNodeStatus(f.Context())
		return err == nil && status.Engine.HeldLocks <= (maxCachedFiles+1)*int64(slotCount)
	})
	// A descriptor would keep the space of an unlinked file allocated.
	f.expectContent(f.mounts[1].getPath("file1"), "x\n")
	f.check(os.Remove(f.mounts[0].getPath("file1")))
	clustertest.WaitUntil(t, "node 2 has closed the unlinked file", func() bool {
		links, _ := exec.Command("ls", "-l", fmt.Sprintf("/proc/%d/fd", f.mounts[1].command.Process.Pid)).Output()
		return len(links) > 0 && !strings.Contains(string(links), "file1 (deleted)")
	})
}

func TestUnmount(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	for index, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		mount := f.mounts[index]
		f.writeFile(mount.getPath("file"), "old")
		file := f.openFile(mount.getPath("file"), os.O_RDWR)
		f.check(setFlock(file, unix.LOCK_EX))
		expected := "old"
		pages, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if !errors.Is(err, unix.ENODEV) {
			f.check(err)
			expected = "new"
			copy(pages, expected)
		}
		f.check(mount.command.Process.Signal(signal))
		if code := f.waitForExit(mount); code != 0 {
			t.Errorf("after %v the mount exited with status %d: %s", signal, code, &mount.stderr)
		}
		if entries, err := os.ReadDir(mount.mountpoint); err != nil || len(entries) > 0 {
			t.Errorf("after %v the mountpoint has entries %v and error %v", signal, entries, err)
		}
		f.expectContent(f.mounts[2].getPath("file"), expected)
		// The flock, which the next round takes, lasts until the file is unmapped and closed.
		if pages != nil {
			f.check(unix.Munmap(pages))
		}
		f.expectError("close", file.Close(), unix.ENOTCONN)
	}
	f.check(fusedev.Detach(f.mounts[2].mountpoint))
	if code := f.waitForExit(f.mounts[2]); code != 0 {
		t.Errorf("after an external unmount the mount exited with status %d", code)
	}
}

func TestInvalidOptions(t *testing.T) {
	directory := t.TempDir()
	inner, file := filepath.Join(directory, "inner"), filepath.Join(directory, "file")
	if err := errors.Join(os.Mkdir(inner, 0o755), os.WriteFile(file, nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	for expected, options := range map[string]Options{
		"no such file":     {Source: directory + "/missing", Mountpoint: inner, MaxCachedFiles: 1},
		"not a directory":  {Source: inner, Mountpoint: file, MaxCachedFiles: 1},
		"is inside source": {Source: directory, Mountpoint: inner, MaxCachedFiles: 1},
		"at least 1":       {Source: inner, Mountpoint: directory},
		"at least 96MiB":   {Source: inner, Mountpoint: directory, MaxCachedFiles: 1, MemoryLimit: 1 << 20},
		"lockspace has":    {Source: inner, Mountpoint: directory, MaxCachedFiles: 1, Lockspace: strings.Repeat("x", 300)},
	} {
		if err := resolveOptions(&options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("options %+v returned %v: expected %q", options, err, expected)
		}
	}
}

// The kill is likely to find a thread of the mount in a page invalidation.
func TestKilledDuringPageInvalidation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.check(os.WriteFile(filepath.Join(f.source, "mapped"), make([]byte, 16<<20), 0o644))
	for range 3 {
		victim := f.mounts[0]
		writers := f.newScript(`for mount in "$1" "$1" "$1" "$2"; do python3 -c '
import mmap, random, sys, time
file = open(sys.argv[1], "r+b")
pages, deadline = mmap.mmap(file.fileno(), 0), time.monotonic() + 1.5
while time.monotonic() < deadline:
    pages[random.randrange(len(pages))] = 1' "$mount/mapped" & done; wait`, "python3")
		f.check(writers.Start())
		time.Sleep(time.Second)
		f.check(victim.command.Process.Kill())
		f.waitForExit(victim)
		f.check(f.waitForResult(startOperation(writers.Wait)))
		f.mounts[0] = f.startMount(1, victim.mountpoint)
	}
}
