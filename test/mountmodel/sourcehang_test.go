package mountmodel

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sourceSystemCalls are the calls with which a mount changes, reads or probes its source.
var sourceSystemCalls = []uint32{
	unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_PWRITEV2, unix.SYS_FTRUNCATE, unix.SYS_TRUNCATE, unix.SYS_FALLOCATE,
	unix.SYS_COPY_FILE_RANGE,
	unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT, unix.SYS_LINKAT, unix.SYS_MKDIRAT, unix.SYS_SYMLINKAT, unix.SYS_FCHMODAT,
	unix.SYS_FSTATFS,
}

// listenerSocket is the descriptor on which execWithFilter sends the filter's listener.
const listenerSocket = 3

// execWithFilter executes arguments under a seccomp filter that makes each of sourceSystemCalls wait for a sourceGate.
func execWithFilter(arguments []string) error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for index, number := range sourceSystemCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number,
			Jt: uint8(len(sourceSystemCalls) - index)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))) //nolint:gosec // x/sys has no wrapper.
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	if err := unix.Sendmsg(listenerSocket, []byte{0}, unix.UnixRights(int(listener)), nil, 0); err != nil {
		return err
	}
	unix.CloseOnExec(listenerSocket)
	return unix.Exec(arguments[0], arguments, os.Environ())
}

// sourceGate delays the calls of one mount to its source, as a lost path to the storage does.
type sourceGate struct {
	// openTime is the monotonic time until which calls wait.
	openTime  atomic.Int64
	isFailing atomic.Bool
	callCount int
}

// selectFailure returns the error of a system call of the mount with the first argument descriptor, or zero.
func (g *sourceGate) selectFailure(mountPID int, number, descriptor uint32) unix.Errno {
	// The model has no lost writeback, and a failed probe would count as a hang.
	if !g.isFailing.Load() || number == unix.SYS_PWRITE64 || number == unix.SYS_FSTATFS {
		return 0
	}
	errno := unix.ENOSPC
	if number == unix.SYS_PREAD64 {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", mountPID, descriptor)); strings.HasPrefix(path, "/proc/") {
			return 0
		}
		errno = unix.EIO
	}
	if g.callCount++; g.callCount%3 != 0 {
		return 0
	}
	return errno
}

func receiveListener(socket int) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:length])
	if err != nil || len(messages) != 1 {
		return 0, errors.Join(errors.New("the mount has sent no seccomp listener"), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

// serveListener lets each call continue once the gate is open. It returns when the mount has exited.
func (g *sourceGate) serveListener(listener, mountPID int) {
	defer unix.Close(listener)
	// message has room for struct seccomp_notif and struct seccomp_notif_resp, which both start with the ID.
	control := func(command uintptr, message *[10]uint64) bool {
		for {
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), command, uintptr(unsafe.Pointer(message))) //nolint:gosec // x/sys has no wrapper.
			if errno != unix.EINTR {
				return errno == 0
			}
		}
	}
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err != nil {
			continue
		}
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var notification [10]uint64
		if events[0].Revents&unix.POLLIN == 0 || !control(unix.SECCOMP_IOCTL_NOTIF_RECV, &notification) {
			continue
		}
		// The mount's watchdog inherits the filter, but does not use the source. The second word starts with the thread ID.
		isMountThread := unix.Tgkill(mountPID, int(uint32(notification[1])), 0) == nil
		for isMountThread && getMonotonicTime() < time.Duration(g.openTime.Load()) &&
			control(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &notification) {
			time.Sleep(time.Millisecond)
		}
		// The third word has the fields error and flags, in little-endian order. The call fails if the mount was killed.
		response := [10]uint64{notification[0], 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32}
		if errno := g.selectFailure(mountPID, uint32(notification[2]), uint32(notification[4])); errno != 0 && isMountThread {
			response[2] = uint64(-uint32(errno))
		}
		control(unix.SECCOMP_IOCTL_NOTIF_SEND, &response)
	}
}
