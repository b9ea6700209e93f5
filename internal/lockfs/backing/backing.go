// Package backing registers the backing files of FUSE passthrough.
package backing

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// FUSE_DEV_IOC_BACKING_OPEN and FUSE_DEV_IOC_BACKING_CLOSE.
const openCommand, closeCommand = 0x4010e501, 0x4004e502

// ID names a backing file in the reply to an open. It belongs to the connection, and outlives the process. Zero is none.
type ID int32

// Table has the backing files of one connection. The kernel requires the same one for all open files of a node. It is safe
// for concurrent use.
type Table struct {
	device   int
	mutex    sync.Mutex
	byNodeID map[uint64]registration
}

type registration struct {
	id          ID
	handleCount int
}

// NewTable returns a table for device, which is a descriptor of /dev/fuse whose INIT request has been answered. It fails
// unless the connection and the process can pass files through.
func NewTable(device int) (*Table, error) {
	table := &Table{device: device, byNodeID: map[uint64]registration{}}
	// The kernel checks its support, the negotiation and the privilege before the descriptor.
	if _, err := table.register(-1); !errors.Is(err, unix.EBADF) {
		return nil, err
	}
	return table, nil
}

func (t *Table) register(descriptor int) (ID, error) {
	request := fuse.BackingMap{Fd: int32(descriptor)}
	//nolint:gosec // Package unix has no function for this call.
	id, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t.device), openCommand, uintptr(unsafe.Pointer(&request)))
	if errno != 0 {
		return 0, os.NewSyscallError("FUSE_DEV_IOC_BACKING_OPEN", errno)
	}
	return ID(id), nil
}

// Acquire returns the backing file for a new handle of nodeID. It registers descriptor if the node has no other handle.
func (t *Table) Acquire(nodeID uint64, descriptor int) (id ID, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	registered := t.byNodeID[nodeID]
	if registered.handleCount == 0 {
		if registered.id, err = t.register(descriptor); err != nil {
			return 0, err
		}
	}
	t.byNodeID[nodeID] = registration{registered.id, registered.handleCount + 1}
	return registered.id, nil
}

// Restore is Acquire for a handle that another process has given id.
func (t *Table) Restore(nodeID uint64, id ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byNodeID[nodeID] = registration{id, t.byNodeID[nodeID].handleCount + 1}
}

// Release undoes Acquire or Restore. The last one closes the file, and so may wait for its file system.
func (t *Table) Release(nodeID uint64) {
	t.mutex.Lock()
	registered := t.byNodeID[nodeID]
	if registered.handleCount--; registered.handleCount > 0 {
		t.byNodeID[nodeID] = registered
	} else {
		delete(t.byNodeID, nodeID)
	}
	t.mutex.Unlock()
	if registered.handleCount == 0 {
		_ = unix.IoctlSetPointerInt(t.device, closeCommand, int(registered.id)) // It fails if the connection has ended.
	}
}
