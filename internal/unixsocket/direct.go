package unixsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// DirectConn is a Unix connection whose Read and TryWrite bypass the
// scheduler's system call bookkeeping. The socket is non-blocking, so the calls
// are short, and the bookkeeping would wake the runtime's monitor thread on
// every request of an otherwise idle process. It supports one reader and one
// writer at a time.
type DirectConn struct {
	*net.UnixConn
	raw         syscall.RawConn
	read, write transfer
}

// transfer holds the arguments and results of one system call, so that the
// callback for syscall.RawConn is allocated only once.
type transfer struct {
	trap     uintptr
	buffer   []byte
	length   int
	errno    syscall.Errno
	callback func(descriptor uintptr) (isDone bool)
}

// NewDirectConn wraps connection.
func NewDirectConn(connection *net.UnixConn) (*DirectConn, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &DirectConn{UnixConn: connection, raw: raw}
	c.read = transfer{trap: syscall.SYS_READ, callback: func(descriptor uintptr) bool {
		c.read.invokeSystemCall(descriptor)
		return c.read.errno != syscall.EAGAIN
	}}
	c.write = transfer{trap: syscall.SYS_WRITE, callback: func(descriptor uintptr) bool {
		c.write.invokeSystemCall(descriptor)
		return true
	}}
	return c, nil
}

func (t *transfer) invokeSystemCall(descriptor uintptr) {
	for {
		length, _, errno := syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer))) //nolint:gosec // The kernel accesses only t.buffer.
		if errno != syscall.EINTR {
			t.length, t.errno = int(length), errno
			return
		}
	}
}

// Read implements io.Reader.
func (c *DirectConn) Read(buffer []byte) (int, error) {
	c.read.buffer = buffer
	switch err := c.raw.Read(c.read.callback); {
	case err != nil:
		return 0, err
	case c.read.errno != 0:
		return 0, os.NewSyscallError("read", c.read.errno)
	case c.read.length == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return c.read.length, nil
}

// TryWrite writes the prefix of data that fits in the socket buffer and returns
// its length. After an error it returns zero, and Write reports the error.
func (c *DirectConn) TryWrite(data []byte) int {
	c.write.buffer = data
	if err := c.raw.Write(c.write.callback); err != nil || c.write.errno != 0 {
		return 0
	}
	return c.write.length
}
