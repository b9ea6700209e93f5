package unixsocket

import (
	"cmp"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The methods of this file let two goroutines take turns at reading: one that
// waits for any input, and one that expects an answer soon. They serialize their
// calls of SetWaitEnabled and TryRead, and do not call Read.

// sharedInput holds their callbacks for syscall.RawConn, with the arguments and results, so that no call allocates.
type sharedInput struct {
	wait         func(epoll uintptr) (isDone bool)
	modify, read func(epoll uintptr)
	event        unix.EpollEvent
	timeout      unix.Timespec
	modifyError  error
	hasResult    bool
}

// WaitUntilReadable waits until the socket has input or has ended, and waiting is enabled. It may return early.
func (c *DirectConn) WaitUntilReadable() error {
	c.input.isWoken = false
	return c.input.epoll.Read(c.shared.wait)
}

func (d *direction) pollOnce(epoll uintptr) bool {
	wasWoken := d.isWoken
	d.isWoken = true
	return wasWoken || isReady(epoll)
}

// SetWaitEnabled selects whether input ends WaitUntilReadable. While it does not,
// input wakes no thread of the Go runtime.
func (c *DirectConn) SetWaitEnabled(isEnabled bool) error {
	c.shared.event.Events = 0
	if isEnabled {
		c.shared.event.Events = unix.EPOLLIN
	}
	err := c.input.epoll.Control(c.shared.modify)
	return cmp.Or(err, os.NewSyscallError("epoll_ctl", c.shared.modifyError))
}

func (c *DirectConn) modifyInputEvents(epoll uintptr) {
	c.shared.modifyError = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, c.socket, &c.shared.event)
}

// TryRead is Read, except that it returns zero if no input arrives within timeout
// or a signal comes first. It blocks its thread, and delays Close, for that time.
func (c *DirectConn) TryRead(buffer []byte, timeout time.Duration) (int, error) {
	c.input.buffer, c.shared.timeout = buffer, unix.NsecToTimespec(int64(timeout))
	if err := c.input.epoll.Control(c.shared.read); err != nil || !c.shared.hasResult {
		return 0, err
	}
	return c.input.getReadResult()
}

func (c *DirectConn) receiveWithTimeout(uintptr) {
	if c.shared.timeout != (unix.Timespec{}) {
		descriptors := [...]unix.PollFd{{Fd: int32(c.socket), Events: unix.POLLIN}}
		_, _ = unix.Ppoll(descriptors[:], &c.shared.timeout, nil) // The transfer reports any error of the socket.
	}
	c.shared.hasResult = c.receiveInput()
}
