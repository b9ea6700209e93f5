//nolint:gosec // Raw system calls take their pointers through package unsafe.
package eventloop

import (
	"cmp"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls of the request path are raw: they do not tell the Go
// scheduler, which would wake its monitor thread. Only waitEpoll can block (see blocking.go).

// noTimeout makes waitEpoll block.
const noTimeout = -1

func waitEpoll(descriptor int, events []unix.EpollEvent, timeoutMilliseconds int) (int, unix.Errno) {
	return checkResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), uintptr(timeoutMilliseconds), 0, 0))
}

func receiveBytes(descriptor int, buffer []byte, flags uintptr) (int, unix.Errno) {
	return checkResult(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|flags, 0, 0))
}

func sendBytes(descriptor int, data []byte) (int, unix.Errno) {
	return checkResult(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0))
}

func sendVector(descriptor int, vector []unix.Iovec) (int, unix.Errno) {
	message := unix.Msghdr{Iov: unsafe.SliceData(vector)}
	message.SetIovlen(len(vector))
	return checkResult(unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor),
		uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL))
}

func isWritable(descriptor int) bool {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}
	var timeout unix.Timespec
	// After a failure Revents is zero, and the caller waits for epoll's answer.
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return request.Revents != 0
}

func setTimer(descriptor int, deadline time.Duration) unix.Errno {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor),
		unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno
}

func checkResult(result, _ uintptr, errno unix.Errno) (int, unix.Errno) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

func duplicateDescriptor(descriptor int) (int, error) {
	return unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

// Socket is a connection or a listener of package net.
type Socket interface {
	syscall.Conn
	Close() error
}

// TakeDescriptor closes socket and returns a descriptor for the same socket
// that the Go runtime does not poll.
func TakeDescriptor(socket Socket) (descriptor int, err error) {
	defer socket.Close()
	conn, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := conn.Control(func(original uintptr) { descriptor, err = duplicateDescriptor(int(original)) })
	return descriptor, cmp.Or(controlError, err)
}

// CloseDescriptor closes a socket's descriptor, which cannot fail in a way that
// leaves it open.
func CloseDescriptor(descriptor int) { _ = unix.Close(descriptor) }
