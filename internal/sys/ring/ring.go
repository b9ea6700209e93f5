// Package ring lets two processes pass the bytes of a stream socket through shared memory while the receiver spins.
//
// The socket remains the connection. A Reader opens its ring at the offset up to which it has received the stream, and
// closes it before it sleeps or reads the socket. A Writer uses the ring only if it is open at the offset up to which the
// stream is sent. So each byte takes one of the two routes, the order is kept, and no ring needs a wake-up.
//
// The other process may write anything into the memory at any time. docs/protocol.md has the layout.
package ring

import (
	"fmt"
	"math"
	"sync/atomic"
)

const (
	// Capacity is the most bytes that a ring holds.
	Capacity = 1920

	// openFlag is the lowest bit of ring.control.
	openFlag = 1
	// revokedOffset in ring.readOffset says that the Reader will never open the ring again.
	revokedOffset = math.MaxUint64
)

// ring is the shared memory of one direction. Offsets count the stream's bytes, on both routes, from the connection's start.
type ring struct {
	// control is twice the end offset of the bytes in data, plus openFlag.
	control atomic.Uint64
	// socketOffset is the end offset of the bytes that the Writer has last sent through the socket.
	socketOffset atomic.Uint64
	// yieldFlag is nonzero while the Writer asks a spinning Reader to yield its processor.
	yieldFlag atomic.Uint64
	_         [40]byte
	// readOffset is the offset up to which the Reader has copied the bytes.
	readOffset atomic.Uint64
	_          [56]byte
	// data has the byte of each offset at that offset modulo Capacity.
	data [Capacity]byte
}

func encodeOpenControl(offset uint64) uint64 { return offset<<1 | openFlag }

// Writer is the sending end of a ring.
type Writer struct {
	ring *ring
	// endOffset is the end of the last write.
	endOffset uint64
}

// IsOpen reports whether the Reader spins.
func (w *Writer) IsOpen() bool { return w.ring.control.Load()&openFlag != 0 }

// IsRevoked reports whether the Reader has called Revoke.
func (w *Writer) IsRevoked() bool { return w.ring.readOffset.Load() == revokedOffset }

// HasUnreadBytes reports whether the Reader has yet to copy some of what was written.
func (w *Writer) HasUnreadBytes() bool { return w.ring.readOffset.Load() < w.endOffset }

// TryWrite writes all of data, which starts at offset of the stream. If it returns false, data must go through the socket.
func (w *Writer) TryWrite(data []byte, offset uint64) bool {
	shared, endOffset := w.ring, offset+uint64(len(data))
	if len(data) > Capacity || shared.control.Load() != encodeOpenControl(offset) || endOffset-shared.readOffset.Load() > Capacity {
		return false
	}
	length := copy(shared.data[offset%Capacity:], data)
	copy(shared.data[:], data[length:])
	if !shared.control.CompareAndSwap(encodeOpenControl(offset), encodeOpenControl(endOffset)) {
		return false
	}
	w.endOffset = endOffset
	return true
}

// ReportSocketWrite tells a spinning Reader that the socket has the stream up to endOffset.
func (w *Writer) ReportSocketWrite(endOffset uint64) { w.ring.socketOffset.Store(endOffset) }

// RequestYield selects whether the Reader should yield its processor while it spins.
func (w *Writer) RequestYield(isRequested bool) {
	var flag uint64
	if isRequested {
		flag = 1
	}
	w.ring.yieldFlag.Store(flag)
}

// Reader is the receiving end of a ring. The parameter offset of its methods is the number of bytes received so far.
type Reader struct{ ring *ring }

// Open lets the Writer use the closed ring.
func (r Reader) Open(offset uint64) {
	r.ring.readOffset.Store(offset)
	r.ring.control.Store(encodeOpenControl(offset))
}

// Close makes the Writer use the socket. One call of Read must follow, for what was written before.
func (r Reader) Close() { r.ring.control.And(^uint64(openFlag)) }

// Revoke tells the Writer that the closed ring is of no further use.
func (r Reader) Revoke() { r.ring.readOffset.Store(revokedOffset) }

// HasChanged reports whether the ring is no longer open and empty. It may run concurrently with any method.
func (r Reader) HasChanged(offset uint64) bool {
	return r.ring.control.Load() != encodeOpenControl(offset)
}

// HasSocketInput reports whether the Writer has sent further bytes through the socket.
func (r Reader) HasSocketInput(offset uint64) bool { return r.ring.socketOffset.Load() > offset }

// ShouldYield returns the last argument of Writer.RequestYield.
func (r Reader) ShouldYield() bool { return r.ring.yieldFlag.Load() != 0 }

// Read moves all bytes of the ring into buffer, which has room for Capacity, and returns their number.
func (r Reader) Read(buffer []byte, offset uint64) (int, error) {
	shared := r.ring
	endOffset := shared.control.Load() >> 1
	if endOffset == offset {
		return 0, nil
	}
	if endOffset-offset > Capacity {
		return 0, fmt.Errorf("the ring ends at offset %d: expected %d to %d", endOffset, offset, offset+Capacity)
	}
	buffer = buffer[:endOffset-offset]
	length := copy(buffer, shared.data[offset%Capacity:])
	copy(buffer[length:], shared.data[:])
	shared.readOffset.Store(endOffset)
	return len(buffer), nil
}
