// Package faultydisk is a FUSE file system for tests, whose fsync can be made slow, to hang or to fail.
package faultydisk

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Fault describes how a Disk misbehaves.
type Fault struct {
	// SyncDelay is added to each fsync.
	SyncDelay time.Duration
	// IsUninterruptible keeps even a killed caller in that delay.
	IsUninterruptible bool
	// SyncError and WriteError, unless zero, are the results of fsync and of write.
	SyncError, WriteError syscall.Errno
}

// Stall makes fsync hang until the fault is removed.
var Stall = Fault{SyncDelay: 24 * time.Hour}

type activeFault struct {
	Fault
	removed chan struct{}
}

// Disk is a mounted file system that stores its files in a temporary directory.
type Disk struct {
	fuse.RawFileSystem
	fault            atomic.Pointer[activeFault]
	delayedSyncCount atomic.Int64
}

// Mount mounts an empty disk at mountPoint until the test ends. It skips the test without FUSE.
func Mount(t testing.TB, mountPoint string) *Disk {
	t.Helper()
	return MountDirectory(t, t.TempDir(), mountPoint)
}

// MountDirectory is Mount for a disk that stores its files in sourceDirectory.
func MountDirectory(t testing.TB, sourceDirectory, mountPoint string) *Disk {
	t.Helper()
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		t.Fatal(err)
	}
	root, err := fs.NewLoopbackRoot(sourceDirectory)
	if err != nil {
		t.Fatal(err)
	}
	timeout := time.Second
	disk := &Disk{RawFileSystem: fs.NewNodeFS(root, &fs.Options{AttrTimeout: &timeout, EntryTimeout: &timeout})}
	server, err := fuse.NewServer(disk, mountPoint, &fuse.MountOptions{DirectMount: true})
	if err != nil {
		t.Skipf("the test needs FUSE: %v", err)
	}
	go server.Serve()
	if err := server.WaitMount(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		// A mount namespace that any process has created meanwhile has a copy of the mount, for
		// whose end Unmount would wait. MNT_FORCE aborts the connection, but needs root.
		if syscall.Unmount(mountPoint, syscall.MNT_FORCE|syscall.MNT_DETACH) == nil {
			server.Wait()
		} else if err := server.Unmount(); err != nil {
			t.Errorf("unmount %s: %v", mountPoint, err)
		}
	})
	return disk
}

// InjectFault applies fault until remove is called, which also ends the delays in progress.
func (d *Disk) InjectFault(fault Fault) (remove func()) {
	active := &activeFault{fault, make(chan struct{})}
	d.fault.Store(active)
	return func() {
		d.fault.Store(nil)
		close(active.removed)
	}
}

// CountDelayedSyncs returns the number of calls of fsync that have met a fault.
func (d *Disk) CountDelayedSyncs() int64 { return d.delayedSyncCount.Load() }

// Fsync implements fuse.RawFileSystem.
func (d *Disk) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if fault := d.fault.Load(); fault != nil {
		if d.delayedSyncCount.Add(1); fault.IsUninterruptible {
			cancel = nil
		}
		select {
		case <-time.After(fault.SyncDelay):
		case <-fault.removed:
		case <-cancel: // A signal, such as a fence's, has interrupted the caller.
			return fuse.EINTR
		}
		if fault.SyncError != 0 {
			return fuse.Status(fault.SyncError)
		}
	}
	return d.RawFileSystem.Fsync(cancel, input)
}

// Write implements fuse.RawFileSystem.
func (d *Disk) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if fault := d.fault.Load(); fault != nil && fault.WriteError != 0 {
		return 0, fuse.Status(fault.WriteError)
	}
	return d.RawFileSystem.Write(cancel, input, data)
}
