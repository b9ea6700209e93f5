package fusedev

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// notifyResend is FUSE_NOTIFY_RESEND, which queues the requests again that were read and not answered.
const notifyResend = -7

// CanResend reports whether the kernel has notifyResend.
func CanResend() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name)                                                               // The address is valid.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // An unknown release counts as old.
	return slices.Compare([]int{major, minor}, []int{6, 9}) >= 0
}

// ShareConnection returns a descriptor for the process that is to call DropPages and RejectRequests after the end of this
// one. If CanResend, it is a duplicate, so that the unanswered requests do not end with this process.
func (d Device) ShareConnection() (Device, error) {
	if !CanResend() {
		return d.Clone()
	}
	duplicate, err := unix.FcntlInt(uintptr(d), unix.F_DUPFD_CLOEXEC, 0)
	return Device(duplicate), os.NewSyscallError("fcntl", err)
}

// ResendRequests sends notifyResend. It does nothing if device is closed, or unless CanResend.
func ResendRequests(device *os.File) {
	if connection, err := device.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = Device(descriptor).sendNotification(notifyResend) })
	}
}
