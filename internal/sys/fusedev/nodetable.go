package fusedev

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	nodeIDBytes = 8
	// maxNodeTableBytes exceeds the table of any process, whose open files are limited.
	maxNodeTableBytes = nodeIDBytes << 24
	unreachableSize   = 1 << 62
	// sizeUseTimeout bounds the time from the kernel's check of its attributes to the use of the size, as by lseek. It is shorter
	// than the time for which a killed server's locks stay.
	sizeUseTimeout = 750 * time.Millisecond
)

// NodeTable lists the nodes of which programs can reach the cached pages. The kernel keeps those pages when the server
// ends, so the table is a memory file that another process can pass to DropPages. It is not safe for concurrent use.
type NodeTable struct {
	File      *os.File
	offsets   map[uint64]int64
	freeSlots []int64
}

// NewNodeTable returns an empty table.
func NewNodeTable() (*NodeTable, error) {
	descriptor, err := unix.MemfdCreate("loftlock-node-table", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the node table: %w", err)
	}
	return &NodeTable{File: os.NewFile(uintptr(descriptor), "node table"), offsets: map[uint64]int64{}}, nil
}

// Add lists nodeID, unless it is listed.
func (t *NodeTable) Add(nodeID uint64) error {
	if _, isListed := t.offsets[nodeID]; isListed {
		return nil
	}
	if len(t.freeSlots) == 0 {
		t.freeSlots = append(t.freeSlots, int64(len(t.offsets))*nodeIDBytes)
	}
	lastIndex := len(t.freeSlots) - 1
	if _, err := t.File.WriteAt(binary.NativeEndian.AppendUint64(nil, nodeID), t.freeSlots[lastIndex]); err != nil {
		return err
	}
	t.offsets[nodeID], t.freeSlots = t.freeSlots[lastIndex], t.freeSlots[:lastIndex]
	return nil
}

// Remove lets a later node replace nodeID. Until then DropPages sends one needless notification for it.
func (t *NodeTable) Remove(nodeID uint64) {
	if offset, isListed := t.offsets[nodeID]; isListed {
		delete(t.offsets, nodeID)
		t.freeSlots = append(t.freeSlots, offset)
	}
}

// iterateNodeIDs reads table, which is the file of a NodeTable.
func iterateNodeIDs(table *os.File) iter.Seq[uint64] {
	return func(yield func(nodeID uint64) bool) {
		var nodeID uint64
		slots := bufio.NewReader(io.NewSectionReader(table, 0, maxNodeTableBytes))
		for binary.Read(slots, binary.NativeEndian, &nodeID) == nil {
			if !yield(nodeID) {
				return
			}
		}
	}
}

// InvalidateNodes drops the pages of the nodes in table, which is the file of a NodeTable whose server may continue. Each
// node with a dirty page or a pending read waits for that server, in one of maxThreadCount threads.
func (d Device) InvalidateNodes(table *os.File, maxThreadCount int) {
	var invalidations sync.WaitGroup
	threadSlots := make(chan struct{}, maxThreadCount)
	for nodeID := range iterateNodeIDs(table) {
		threadSlots <- struct{}{}
		invalidations.Go(func() {
			_ = d.InvalidateInode(nodeID, 0, 0) // It fails if the kernel has forgotten the node.
			<-threadSlots
		})
	}
	invalidations.Wait()
}

// DropPages drops the pages of the nodes in table, which is the file of a NodeTable whose server has ended, and then
// empties table. It waits for requests, so RejectRequests must run meanwhile.
//
// It also raises their sizes, since sendfile would otherwise report an end of file at the old one. A call that has had its reply
// must not see that size, so this waits for sizeUseTimeout first, or until locksReleased is closed.
func DropPages(device, table *os.File, locksReleased <-chan struct{}) error {
	connection, err := device.SyscallConn()
	if err != nil {
		return err
	}
	err = connection.Control(func(descriptor uintptr) {
		dropped := make(chan struct{})
		var resender sync.WaitGroup
		resender.Go(func() { Device(descriptor).resendRequests(dropped) })
		defer resender.Wait()
		defer close(dropped)
		// The notifications fail if the kernel has forgotten the node.
		hasInode := false
		for nodeID := range iterateNodeIDs(table) {
			hasInode = Device(descriptor).InvalidateInode(nodeID, 0, 0) == nil || hasInode
		}
		if hasInode {
			select {
			case <-locksReleased:
			case <-time.After(sizeUseTimeout):
			}
		}
		for nodeID := range iterateNodeIDs(table) {
			_ = Device(descriptor).RaiseSize(nodeID, unreachableSize)
		}
	})
	return errors.Join(err, table.Truncate(0))
}

// resendRequests queues the unanswered requests again, until done is closed. A killed server that cannot exit would keep
// them, and so their pages locked. Before Linux 6.9 only an abort ends them.
func (d Device) resendRequests(done <-chan struct{}) {
	const interval = 100 * time.Millisecond // A thread of the server may still read a request.
	for d.sendNotification(notifyResend) == nil {
		select {
		case <-done:
			return
		case <-time.After(interval):
		}
	}
}
