package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	gofusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// storageLink is one node's view of the source, which a test can suspend like a network path to a server.
type storageLink struct {
	fuse.RawFileSystem
	// renameGate delays renames while it is locked, and queryGate lookups, stat and statfs.
	renameGate, queryGate sync.RWMutex
	delayedRenameCount    atomic.Int32
	badRange              atomic.Pointer[byteRange]
	// writeGate delays the replies to writes.
	writeGate sync.RWMutex
	// lateRenames, if set, gets the result of each rename that has continued after the death of its caller, as on NFS.
	lateRenames atomic.Pointer[chan fuse.Status]
	// afterLookup, if set, is called once, before the reply to the next lookup.
	afterLookup atomic.Pointer[func()]
}

func passGate(gate *sync.RWMutex) {
	gate.RLock()
	defer gate.RUnlock()
}

func (l *storageLink) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if results := l.lateRenames.Load(); results != nil {
		if in.Flags != 0 { // NFS has none.
			return fuse.EINVAL
		}
		for !newCaller(cancel, &in.InHeader).isKilled() {
			time.Sleep(signalPollInterval)
		}
		go func(in fuse.RenameIn) {
			passGate(&l.renameGate)
			*results <- l.RawFileSystem.Rename(nil, &in, oldName, newName)
		}(*in)
		return fuse.EINTR
	}
	l.delayedRenameCount.Add(1)
	passGate(&l.renameGate)
	l.delayedRenameCount.Add(-1)
	return l.RawFileSystem.Rename(cancel, in, oldName, newName)
}

func (l *storageLink) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	passGate(&l.queryGate)
	status := l.RawFileSystem.Lookup(cancel, in, name, out)
	if callback := l.afterLookup.Swap(nil); callback != nil {
		(*callback)()
	}
	return status
}

func (l *storageLink) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	passGate(&l.queryGate)
	return l.RawFileSystem.GetAttr(cancel, in, out)
}

func (l *storageLink) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	passGate(&l.queryGate)
	return l.RawFileSystem.StatFs(cancel, in, out)
}

// newLinkedFixture is newFixture with a storageLink below each mount.
func newLinkedFixture(t *testing.T, fenceMethod string) (f *fixture, links []*storageLink) {
	t.Helper()
	skipWithoutFUSE(t)
	options := localcluster.Options{NodeCount: nodeCount, FenceMethod: fenceMethod}
	f, source := &fixture{TB: t, cluster: clustertest.Start(t, options)}, t.TempDir()
	for number := 1; number <= nodeCount; number++ {
		link, linkPath := f.mountStorageLink(source)
		f.source, links = linkPath, append(links, link)
		f.mounts = append(f.mounts, f.startMount(number, t.TempDir(), "--assume-coherent"))
	}
	f.source = source
	return f, links
}

func (f *fixture) mountStorageLink(source string) (link *storageLink, linkPath string) {
	f.Helper()
	root, err := gofusefs.NewLoopbackRoot(source)
	f.check(err)
	options := &gofusefs.Options{RootStableAttr: &gofusefs.StableAttr{Ino: f.getStat(source).Ino}} // The default is zero.
	link, linkPath = &storageLink{RawFileSystem: gofusefs.NewNodeFS(root, options)}, f.TempDir()
	// go-fuse's own mount would let the child processes inherit the device.
	device, err := fusedev.Mount(linkPath, fusedev.MountOptions{Source: source, Subtype: "link"})
	f.check(err)
	f.check(syscall.SetNonblock(int(device), false))
	server, err := fuse.NewServer(link, fmt.Sprint("/dev/fd/", device), nil)
	f.check(err)
	go server.Serve()
	f.Cleanup(func() { f.check(fusedev.Detach(linkPath)) })
	return link, linkPath
}

func (f *fixture) closeGate(gate *sync.RWMutex) (openGate func()) {
	gate.Lock()
	openGate = sync.OnceFunc(gate.Unlock)
	f.Cleanup(openGate)
	return openGate
}

func (f *fixture) waitForStatusText(expected string, flags ...string) {
	f.Helper()
	clustertest.WaitUntil(f, "the status contains "+expected, func() bool {
		time.Sleep(200 * time.Millisecond)
		output, _ := f.runCommand(append([]string{"status"}, flags...)...)
		return strings.Contains(output, expected)
	})
}

// startHungRename returns once node 3 is renaming "first" to "latest" in its source.
func (f *fixture) startHungRename(link *storageLink) (finishRename func()) {
	f.Helper()
	f.writeFile(f.mounts[0].getPath("first"), "first")
	f.writeFile(f.mounts[0].getPath("second"), "second")
	openGate := f.closeGate(&link.renameGate)
	result := startOperation(f.newScript(`mv "$3/first" "$3/latest"`).Run)
	f.waitForStatusText(`"change_count": 1`, "--json")
	f.expectPending("the rename", result)
	return func() {
		openGate()
		_ = f.waitForResult(result) // It fails if the mount has ended.
	}
}

func (f *fixture) startSecondRename() <-chan error {
	return startOperation(f.newScript(`mv "$1/second" "$1/latest"`).Run)
}

func TestLocksOutlastAHungChange(t *testing.T) {
	t.Parallel()
	for name, stopMount := range map[string]func(*fixture) error{
		"Drain": func(f *fixture) error {
			client := clustertest.Dial(f, f.cluster, 3)
			startOperation(func() error { return client.Drain(f.Context()) })
			return nil
		},
		"SIGTERM": func(f *fixture) error { return f.mounts[2].command.Process.Signal(syscall.SIGTERM) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, links := newLinkedFixture(t, "")
			f.writeFile(f.mounts[2].getPath("unrelated"), "")
			unrelated := f.openFile(f.mounts[2].getPath("unrelated"), unix.O_PATH) // The mount does not see it as open.
			finishRename := f.startHungRename(links[2])
			f.check(stopMount(f))
			second := f.startSecondRename()
			time.Sleep(shutdownTimeout + time.Second)
			f.expectPending("a rename on another node", second)
			f.waitForStatusText("the mount on " + f.mounts[2].mountpoint + " has blocked a request")
			if name == "Drain" { // The mount still serves.
				f.check(unix.Fstat(int(unrelated.Fd()), new(unix.Stat_t)))
			}
			finishRename()
			f.check(f.waitForResult(second))
			if code := f.waitForExit(f.mounts[2]); code != 0 {
				t.Errorf("the mount abandoned its rename and exited with status %d: %s", code, &f.mounts[2].stderr)
			}
			f.expectContent(filepath.Join(f.source, "latest"), "second")
		})
	}
}

// blockRootDirectory makes node 1 wait for a lookup on node 3, whose source must hang.
func (f *fixture) blockRootDirectory() <-chan error {
	startOperation(f.newScript(`stat "$3/missing"`).Run)
	f.waitForStatusText("the source of " + f.mounts[2].mountpoint + " has hung")
	return startOperation(f.newScript(`touch "$1"`).Run)
}

func TestNodeWithHungSourceIsFenced(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "lease")
	openGate := f.closeGate(&links[2].queryGate)
	client := clustertest.Dial(t, f.cluster, 3)
	waiter := f.blockRootDirectory()
	f.expectPending("touch", waiter)
	if output, err := f.runCommand("locks", "--timeout=5s", f.mounts[1].getPath("file")); err != nil {
		t.Errorf("`locks` on a healthy node returned %v: %s", err, output)
	}
	f.check(f.waitForResult(waiter))
	if client.Err() == nil {
		t.Error("the daemon of node 3 still runs")
	}
	openGate()
	f.waitForExit(f.mounts[2])
}

func TestLeaseDoesNotFenceAHungChange(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "lease")
	finishRename := f.startHungRename(links[2])
	openGate := f.closeGate(&links[2].queryGate)
	second := f.startSecondRename()
	f.waitForStatusText("a fence by lease would not stop the changes")
	openGate()
	finishRename()
	f.check(f.waitForResult(second))
	f.expectContent(f.mounts[2].getPath("latest"), "second")
}

// Node 3 reconnects later than the others, which meanwhile wait for it.
func TestServerOutageFencesNobody(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "lease")
	var openGates []func()
	for _, link := range links {
		openGates = append(openGates, f.closeGate(&link.queryGate))
	}
	waiter := f.blockRootDirectory()
	for index := range 2 {
		f.waitForStatusText("the source of " + f.mounts[index].mountpoint + " has hung")
		openGates[index]()
	}
	f.waitForStatusText("has not been healthy on most other nodes")
	openGates[2]()
	f.check(errors.Join(f.waitForResult(waiter), os.Mkdir(f.mounts[2].getPath("new"), 0o755)))
}
