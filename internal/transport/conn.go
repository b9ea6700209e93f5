package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxWriteLength is the most application data in one system call: the full
// records that fit into a recordBuffer beside a KeyUpdate.
const maxWriteLength = (len(recordBuffer{}) - recordOverhead - len(keyUpdateMessage)) / (sendRecordLength + recordOverhead) * sendRecordLength

// recordBuffer holds the largest record.
type recordBuffer [recordHeaderLength + maxRecordBodyLength]byte

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

func getRecordBuffer() *recordBuffer {
	buffer, _ := recordBuffers.Get().(*recordBuffer)
	return buffer
}

// Conn is an authenticated connection. It holds no buffer while it waits for
// input. It is safe for concurrent use, and must be closed.
type Conn struct {
	net.Conn
	rawConn   syscall.RawConn
	records   recordLayer
	transport *Transport
	isClosed  atomic.Bool

	readMutex sync.Mutex
	// unread is application data that did not fit into the caller's buffer.
	unread        []byte
	partialRecord []byte
	readError     error
	// isDetaching leaves all but the current record in the socket, for an event loop.
	isDetaching bool

	writeMutex sync.Mutex
	writeError error
}

// Read implements net.Conn. It can be called again after a timeout. It returns
// io.ErrUnexpectedEOF if the stream ends within a record. Like crypto/tls, it
// returns io.EOF for an end between records, with or without close_notify.
func (c *Conn) Read(destination []byte) (count int, err error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(c.unread) > 0 || len(destination) == 0 {
		return c.takeUnread(destination), nil
	}
	for count == 0 && c.readError == nil && err == nil {
		err = c.rawConn.Read(func(descriptor uintptr) (isDone bool) {
			count, isDone = c.receiveRecords(int(descriptor), destination)
			return isDone
		})
	}
	if count > 0 {
		return count, nil
	}
	return 0, c.selectReadError(err)
}

// ReadAvailable is Read, but returns zero bytes instead of waiting. If it neither
// fills destination nor fails, further input makes the socket of SyscallConn readable.
func (c *Conn) ReadAvailable(destination []byte) (count int, err error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if count = c.takeUnread(destination); count < len(destination) && c.readError == nil {
		err = c.rawConn.Read(func(descriptor uintptr) (isDone bool) {
			receivedCount, _ := c.receiveRecords(int(descriptor), destination[count:])
			count += receivedCount
			return true
		})
	}
	if count == len(destination) { // c.unread precedes c.readError.
		return count, nil
	}
	return count, c.selectReadError(err)
}

// SyscallConn returns the socket, for polling. Reading or writing it would corrupt the stream.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.rawConn, nil }

func (c *Conn) takeUnread(destination []byte) (count int) {
	count = copy(destination, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return count
}

// selectReadError prefers c.readError to socketError, and sends the peer the alert for it.
func (c *Conn) selectReadError(socketError error) error {
	if failure, ok := errors.AsType[*net.OpError](c.readError); ok && failure.Op == localAlertOperation {
		c.sendLastRecord(c.readError)
	}
	return cmp.Or(c.readError, socketError)
}

// receiveRecords reads once without blocking. isDone is false if there is no input.
func (c *Conn) receiveRecords(descriptor int, destination []byte) (count int, isDone bool) {
	buffer := getRecordBuffer()
	defer recordBuffers.Put(buffer)
	start, end := copy(buffer[:], c.partialRecord), len(buffer)
	if c.isDetaching {
		if end = recordHeaderLength; start >= end {
			end = getRecordLength(c.partialRecord)
		}
	}
	switch length, err := unix.Read(descriptor, buffer[start:end]); {
	case errors.Is(err, unix.EAGAIN):
		return 0, false
	case errors.Is(err, unix.EINTR):
	case err != nil:
		c.readError = &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", err)}
	case length > 0:
		count = c.openRecords(buffer[:start+length], destination)
	case start > 0:
		c.readError = io.ErrUnexpectedEOF
	default:
		c.readError = io.EOF
	}
	return count, true
}

// openRecords decrypts data into destination, and keeps what does not fit or is incomplete.
func (c *Conn) openRecords(data, destination []byte) (count int) {
	for {
		content, recordLength, err := c.records.openRecord(data)
		if c.readError = err; err != nil || recordLength == 0 {
			c.partialRecord = append([]byte(nil), data...)
			return count
		}
		copiedLength := copy(destination[count:], content)
		c.unread = append(c.unread, content[copiedLength:]...)
		count, data = count+copiedLength, data[recordLength:]
	}
}

// Write implements net.Conn. Every error is final, since a part of a record may have been sent.
func (c *Conn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeError != nil {
		return 0, c.writeError
	}
	buffer := getRecordBuffer()
	defer recordBuffers.Put(buffer)
	for part := range slices.Chunk(data, maxWriteLength) {
		if _, c.writeError = c.Conn.Write(c.records.appendData(buffer[:0], part)); c.writeError != nil {
			break
		}
		count += len(part)
	}
	return count, c.writeError
}

// Close implements net.Conn. It never blocks.
func (c *Conn) Close() error {
	c.sendLastRecord(nil)
	c.releaseCharge()
	return c.Conn.Close()
}

func (c *Conn) releaseCharge() {
	if !c.isClosed.Swap(true) {
		c.transport.usedBytes.Add(-connBytes)
	}
}

// sendLastRecord ends the output with an alert, unless a Write is in progress or the socket is full.
func (c *Conn) sendLastRecord(cause error) {
	if !c.writeMutex.TryLock() {
		return
	}
	defer c.writeMutex.Unlock()
	if c.writeError != nil {
		return
	}
	c.writeError = cmp.Or(cause, net.ErrClosed)
	_ = c.rawConn.Control(func(descriptor uintptr) { // Nothing depends on delivery.
		_ = unix.Send(int(descriptor), c.records.sealLastRecord(cause), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
}
