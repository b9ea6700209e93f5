package unixsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DirectConn is a Unix connection for one reader and one writer at a time.
//
// It waits in the Go runtime's poller, but its transfers bypass the scheduler's system call
// bookkeeping. They do not block, and the bookkeeping would wake the runtime's monitor thread
// on every request of an otherwise idle process.
type DirectConn struct {
	connection    *net.UnixConn
	socket        syscall.RawConn
	input, output direction
	closeOnce     sync.Once
}

// direction holds the arguments and results of the transfers one way, so that
// the callbacks for syscall.RawConn are allocated only once.
type direction struct {
	trap     uintptr
	callback func(socket uintptr) (isDone bool)
	buffer   []byte
	mayWait  bool
	length   int
	errno    syscall.Errno
}

// NewDirectConn takes ownership of connection, also on an error.
func NewDirectConn(connection *net.UnixConn) (*DirectConn, error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	c := &DirectConn{connection: connection, socket: socket}
	c.input = direction{trap: unix.SYS_RECVFROM, callback: c.input.transferBytes, mayWait: true}
	c.output = direction{trap: unix.SYS_SENDTO, callback: c.output.transferBytes}
	return c, nil
}

func (d *direction) transferBytes(socket uintptr) (isDone bool) {
	for d.errno = unix.EINTR; d.errno == unix.EINTR; {
		//nolint:gosec // The kernel accesses only d.buffer.
		length, _, errno := unix.RawSyscall6(d.trap, socket, uintptr(unsafe.Pointer(unsafe.SliceData(d.buffer))),
			uintptr(len(d.buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		d.length, d.errno = int(length), errno
	}
	return d.errno != unix.EAGAIN || !d.mayWait
}

// Read implements io.Reader.
func (c *DirectConn) Read(buffer []byte) (int, error) {
	d := &c.input
	d.buffer = buffer
	switch err := c.socket.Read(d.callback); {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, os.NewSyscallError("read", d.errno)
	case d.length == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return d.length, nil
}

// TryWrite writes the prefix of data that fits in the socket buffer and returns
// its length. After an error it returns zero, and Write reports the error.
func (c *DirectConn) TryWrite(data []byte) int {
	length, _ := c.writeOnce(data, false)
	return length
}

func (c *DirectConn) writeOnce(data []byte, mayWait bool) (int, error) {
	d := &c.output
	d.buffer, d.mayWait = data, mayWait
	switch err := c.socket.Write(d.callback); {
	case err != nil || d.errno == unix.EAGAIN:
		return 0, err
	case d.errno != 0:
		return 0, os.NewSyscallError("write", d.errno)
	}
	return d.length, nil
}

// Write implements io.Writer.
func (c *DirectConn) Write(data []byte) (writtenLength int, err error) {
	for err == nil && writtenLength < len(data) {
		var length int
		length, err = c.writeOnce(data[writtenLength:], true)
		writtenLength += length
	}
	return writtenLength, err
}

// SetDeadline makes Read and Write fail from deadline on.
func (c *DirectConn) SetDeadline(deadline time.Time) error { return c.connection.SetDeadline(deadline) }

// Close interrupts Read and Write and closes the socket. It may be repeated.
func (c *DirectConn) Close() (err error) {
	c.closeOnce.Do(func() { err = c.connection.Close() })
	return err
}
