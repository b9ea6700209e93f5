package mountlink

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	counterBytes = 8
	// disabledCount keeps a counter negative however many callers of Begin add to it.
	disabledCount = -1 << 62
)

// ChangeCounter is the number of requests that may be changing the source. It is in memory that a mount shares with its
// daemon, so the daemon reads its exact value even after the mount has been killed.
type ChangeCounter struct{ count *atomic.Int64 }

// NewChangeCounter returns a counter, and a descriptor for MapChangeCounter that the caller closes.
func NewChangeCounter() (counter *ChangeCounter, descriptor int, err error) {
	descriptor, err = unix.MemfdCreate("loftlock-change-counter", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, 0, fmt.Errorf("create the change counter: %w", err)
	}
	if err = unix.Ftruncate(descriptor, counterBytes); err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	}
	if err == nil {
		counter, err = MapChangeCounter(descriptor)
	}
	if err != nil {
		return nil, 0, errors.Join(err, unix.Close(descriptor))
	}
	return counter, descriptor, nil
}

// MapChangeCounter returns the counter of descriptor, which the caller may then close.
func MapChangeCounter(descriptor int) (*ChangeCounter, error) {
	// An access past the end of the file would raise SIGBUS.
	var stat unix.Stat_t
	seals, err := unix.FcntlInt(uintptr(descriptor), unix.F_GET_SEALS, 0)
	if err != nil || seals&unix.F_SEAL_SHRINK == 0 || unix.Fstat(descriptor, &stat) != nil || stat.Size != counterBytes {
		return nil, fmt.Errorf("the change counter is not a sealed memory file of %d bytes", counterBytes)
	}
	memory, err := unix.Mmap(descriptor, 0, counterBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the change counter: %w", err)
	}
	counter := &ChangeCounter{count: (*atomic.Int64)(unsafe.Pointer(&memory[0]))} //nolint:gosec // A page is aligned.
	runtime.AddCleanup(counter, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return counter, nil
}

// Begin counts a change, which End must follow. After Disable it returns false, and the change must not be made.
func (c *ChangeCounter) Begin() bool {
	defer runtime.KeepAlive(c)
	return c.count.Add(1) > 0
}

// End undoes a call of Begin that returned true.
func (c *ChangeCounter) End() {
	defer runtime.KeepAlive(c)
	c.count.Add(-1)
}

// GetCount returns the number of changes in progress.
func (c *ChangeCounter) GetCount() int {
	defer runtime.KeepAlive(c)
	return int(max(c.count.Load(), 0))
}

// Disable prevents all further changes and returns true, unless a change is in progress.
func (c *ChangeCounter) Disable() bool {
	defer runtime.KeepAlive(c)
	return c.count.CompareAndSwap(0, disabledCount) || c.count.Load() < 0
}

// Enable undoes Disable, if that has been called.
func (c *ChangeCounter) Enable() {
	defer runtime.KeepAlive(c)
	for count := c.count.Load(); count < 0; count = c.count.Load() {
		c.count.CompareAndSwap(count, 0)
	}
}
