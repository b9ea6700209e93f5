// Package sharedring carries a byte stream each way between two processes through shared memory.
// A socket between them carries the wake-ups, and its end is the end of both streams.
//
// Neither side trusts the memory. Each keeps its own offsets privately, checks the other's, and
// copies data out before using it. Seals keep the file from being truncated under a mapping.
package sharedring

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Capacity is the number of bytes that one direction holds.
	Capacity = 32 << 10
	// RegionBytes is the shared memory of one Pair.
	RegionBytes = int(unsafe.Sizeof([2]direction{}))
)

// ErrCorrupt reports that the other process has stored an impossible offset.
var ErrCorrupt = errors.New("the offsets of the shared ring are invalid")

// sharedWord has a cache line of its own.
type sharedWord struct {
	atomic.Uint32
	_ [60]byte
}

type direction struct {
	writeOffset, readOffset          sharedWord
	isReaderWaiting, isWriterWaiting sharedWord
	data                             [Capacity]byte
}

// Pair is one side's view of both directions. It supports one reader and one writer at a time.
type Pair struct {
	region                  []byte
	input, output           *direction
	readOffset, writeOffset uint32
}

// Create returns a Pair, and a descriptor for the other side's Open, which the caller closes.
func Create() (pair *Pair, descriptor int, err error) {
	if descriptor, err = unix.MemfdCreate("loftlock-ring", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING); err != nil {
		return nil, 0, fmt.Errorf("memfd_create: %w", err)
	}
	if err = unix.Ftruncate(descriptor, int64(RegionBytes)); err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err == nil {
		pair, err = Open(descriptor)
	}
	if err != nil {
		return nil, 0, errors.Join(err, unix.Close(descriptor))
	}
	pair.input, pair.output = pair.output, pair.input
	return pair, descriptor, nil
}

// Open maps the descriptor that Create has returned.
func Open(descriptor int) (*Pair, error) {
	region, err := unix.Mmap(descriptor, 0, RegionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map a shared ring: %w", err)
	}
	directions := (*[2]direction)(unsafe.Pointer(&region[0])) //nolint:gosec // The region has this size.
	return &Pair{region: region, input: &directions[0], output: &directions[1]}, nil
}

// Close unmaps the memory.
func (p *Pair) Close() error { return unix.Munmap(p.region) }

// Write copies the prefix of data that fits. If that is not all, the reader is asked for a wake-up.
func (p *Pair) Write(data []byte) (length int, err error) {
	if length, err = p.writeOnce(data); err != nil || length == len(data) {
		return length, err
	}
	p.output.isWriterWaiting.Store(1)
	count, err := p.writeOnce(data[length:])
	return length + count, err
}

func (p *Pair) writeOnce(data []byte) (int, error) {
	usedLength := p.writeOffset - p.output.readOffset.Load()
	if usedLength > Capacity {
		return 0, ErrCorrupt
	}
	data = data[:min(len(data), int(Capacity-usedLength))]
	copy(p.output.data[:], data[copy(p.output.data[p.writeOffset%Capacity:], data):])
	p.writeOffset += uint32(len(data))
	p.output.writeOffset.Store(p.writeOffset)
	return len(data), nil
}

// Peek copies input without consuming it.
func (p *Pair) Peek(buffer []byte) (int, error) {
	length := p.input.writeOffset.Load() - p.readOffset
	if length > Capacity {
		return 0, ErrCorrupt
	}
	buffer = buffer[:min(len(buffer), int(length))]
	copy(buffer[copy(buffer, p.input.data[p.readOffset%Capacity:]):], p.input.data[:])
	return len(buffer), nil
}

// Discard consumes length bytes that Peek has returned, and reports whether the writer needs a wake-up.
func (p *Pair) Discard(length int) (needsWakeup bool) {
	if length == 0 {
		return false
	}
	p.readOffset += uint32(length)
	p.input.readOffset.Store(p.readOffset)
	return p.input.isWriterWaiting.takeFlag()
}

// HasInput reports whether Peek would return data or an error.
func (p *Pair) HasInput() bool { return p.input.writeOffset.Load() != p.readOffset }

// RequestWakeup asks for a wake-up after the next write. The caller then checks HasInput before it waits.
func (p *Pair) RequestWakeup() { p.input.isReaderWaiting.Store(1) }

// TakeWakeupRequest reports, after a write, whether the reader needs a wake-up.
func (p *Pair) TakeWakeupRequest() bool { return p.output.isReaderWaiting.takeFlag() }

func (w *sharedWord) takeFlag() bool { return w.Load() != 0 && w.Swap(0) != 0 }
