package unixsocket

import (
	"cmp"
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

// DirectConn is a Unix connection with the fewest wake-ups. It supports one
// reader and one writer at a time.
//
// The socket is not in the Go runtime's poller, which always asks for EPOLLOUT:
// the kernel would then wake this process each time the other side reads. The
// poller watches one epoll instance per direction instead.
//
// Transfers bypass the scheduler's system call bookkeeping. They do not block,
// and the bookkeeping would wake the runtime's monitor thread on every request
// of an otherwise idle process.
type DirectConn struct {
	// socket is used only in a callback of input or output, which Close waits for.
	socket        int
	input, output direction
	shared        sharedInput
	rings         directRings
	closeOnce     sync.Once
}

// direction holds the arguments and results of the transfers one way, so that
// the callback for syscall.RawConn is allocated only once.
type direction struct {
	epollFile *os.File
	epoll     syscall.RawConn
	callback  func(epoll uintptr) (isDone bool)
	buffer    []byte
	length    int
	errno     syscall.Errno
	// offset is the number of bytes transferred.
	offset uint64
	// isWoken says that the callback runs after a wait.
	isWoken bool
}

// NewDirectConn replaces connection, which it closes, also on an error.
func NewDirectConn(connection *net.UnixConn) (*DirectConn, error) {
	defer connection.Close()
	c := &DirectConn{socket: -1}
	c.shared = sharedInput{wait: c.input.pollOnce, modify: c.modifyInputEvents, read: c.receiveWithTimeout}
	c.rings.open, c.rings.spin = c.openRing, c.spinOnRing
	raw, err := connection.SyscallConn()
	if err == nil {
		controlError := raw.Control(func(original uintptr) {
			// A program that has closed a standard stream may still print to its number.
			c.socket, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
		})
		err = cmp.Or(controlError, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err))
	}
	if err != nil {
		return nil, err
	}
	if err = errors.Join(c.input.open(c.receiveBytes), c.output.open(c.sendBytes)); err == nil {
		err = c.controlEpoll(&c.input, unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (d *direction) open(callback func(uintptr) bool) error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	// NewFile registers only a non-blocking descriptor with the runtime's
	// poller, and only a registered file accepts a deadline.
	nonblockError := unix.SetNonblock(epoll, true)
	d.epollFile, d.callback = os.NewFile(uintptr(epoll), "socket"), callback
	d.epoll, err = d.epollFile.SyscallConn()
	return errors.Join(nonblockError, err, d.epollFile.SetDeadline(time.Time{}))
}

func (c *DirectConn) controlEpoll(d *direction, operation int, events uint32) (err error) {
	controlError := d.epoll.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), operation, c.socket, &unix.EpollEvent{Events: events})
	})
	return cmp.Or(controlError, os.NewSyscallError("epoll_ctl", err))
}

// isReady reports whether the socket in epoll has an event. If not, the next one wakes the runtime's poller.
func isReady(epoll uintptr) bool {
	var event unix.EpollEvent
	//nolint:gosec // The kernel writes one event.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return count > 0 || errno != 0
}

// transferBytes returns false if the socket is not ready.
func (d *direction) transferBytes(trap uintptr, socket int) bool {
	//nolint:gosec // The kernel accesses only d.buffer.
	length, _, errno := unix.RawSyscall6(trap, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(d.buffer))),
		uintptr(len(d.buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return d.storeResult(int(length), errno)
}

// storeResult returns false if the socket was not ready.
func (d *direction) storeResult(length int, errno syscall.Errno) bool {
	if d.length, d.errno = length, errno; errno == 0 {
		d.offset += uint64(length)
	}
	return errno != unix.EAGAIN && errno != unix.EINTR
}

// receiveBytes makes two system calls for a message: one that finds nothing, and the read after the wait.
func (c *DirectConn) receiveBytes(epoll uintptr) bool {
	for d := &c.input; d.isWoken || isReady(epoll); d.isWoken = false {
		if c.receiveInput() {
			return true
		}
	}
	c.input.isWoken = true
	return false
}

func (c *DirectConn) sendBytes(uintptr) bool {
	if d := &c.output; c.rings.tryWrite(d.buffer, d.offset) {
		d.storeResult(len(d.buffer), 0)
	} else {
		d.transferBytes(unix.SYS_SENDTO, c.socket)
	}
	return true
}

// Read implements io.Reader.
func (c *DirectConn) Read(buffer []byte) (int, error) {
	d := &c.input
	d.buffer, d.isWoken = buffer, false
	if err := d.epoll.Read(d.callback); err != nil {
		return 0, err
	}
	return d.getReadResult()
}

func (d *direction) getReadResult() (int, error) {
	switch {
	case d.errno != 0:
		return 0, os.NewSyscallError("read", d.errno)
	case d.length == 0 && len(d.buffer) > 0:
		return 0, io.EOF
	}
	return d.length, nil
}

// TryWrite writes the prefix of data that fits in the socket buffer and returns
// its length. After an error it returns zero, and Write reports the error.
func (c *DirectConn) TryWrite(data []byte) int {
	length, _ := c.writeOnce(data)
	return length
}

func (c *DirectConn) writeOnce(data []byte) (int, error) {
	d := &c.output
	d.buffer = data
	switch err := d.epoll.Write(d.callback); {
	case err != nil || d.errno == unix.EAGAIN || d.errno == unix.EINTR:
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
		length, err = c.writeOnce(data[writtenLength:])
		if writtenLength += length; err == nil && writtenLength < len(data) {
			err = c.waitUntilWritable()
		}
	}
	return writtenLength, err
}

func (c *DirectConn) waitUntilWritable() error {
	if err := c.controlEpoll(&c.output, unix.EPOLL_CTL_ADD, unix.EPOLLOUT); err != nil {
		return err
	}
	return cmp.Or(c.output.epoll.Read(isReady), c.controlEpoll(&c.output, unix.EPOLL_CTL_DEL, 0))
}

// Duplicate returns another connection for the same socket, which stays open after Close.
func (c *DirectConn) Duplicate() (*net.UnixConn, error) {
	var descriptor int
	var err error
	controlError := c.output.epoll.Control(func(uintptr) {
		descriptor, err = unix.FcntlInt(uintptr(c.socket), unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = cmp.Or(controlError, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)); err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer func() { _ = file.Close() }()
	connection, err := net.FileConn(file)
	duplicate, _ := connection.(*net.UnixConn)
	return duplicate, err
}

// GetInode returns the socket's inode number, or zero after Close.
func (c *DirectConn) GetInode() uint32 {
	var stat unix.Stat_t
	_ = c.output.epoll.Control(func(uintptr) { _ = unix.Fstat(c.socket, &stat) }) // A failure leaves zero.
	return uint32(stat.Ino)
}

// SetDeadline makes Read and Write fail from deadline on.
func (c *DirectConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.input.epollFile.SetDeadline(deadline), c.output.epollFile.SetDeadline(deadline))
}

// Close interrupts Read and Write and closes the socket. It may be repeated.
func (c *DirectConn) Close() (err error) {
	c.closeOnce.Do(func() {
		err = errors.Join(c.input.epollFile.Close(), c.output.epollFile.Close(),
			os.NewSyscallError("close", unix.Close(c.socket)))
		c.rings.replacePair(nil)
	})
	return err
}
