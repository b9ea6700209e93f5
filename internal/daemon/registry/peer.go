package registry

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// tickDuration is the unit of Process.StartTicks, which is USER_HZ on every architecture that Go supports.
const tickDuration = 10 * time.Millisecond

// Peer describes the process that has connected to a Unix socket. That process may have exited since, and another one may
// have its PID. The zero value matches every process.
type Peer struct {
	UserID uint32
	// maxStartTicks is when the process had certainly started, or zero.
	maxStartTicks uint64
	// wasRunning says that the process had not exited at maxStartTicks.
	wasRunning bool
}

// NewPeer returns the peer of a connection that exists now, and for which SO_PEERCRED gives userID.
func NewPeer(userID uint32) Peer { return Peer{UserID: userID, maxStartTicks: readTicks()} }

// NewSocketPeer is NewPeer for the connection with descriptor. From Linux 6.5 on, the process may then change its user IDs.
func NewSocketPeer(descriptor int, userID uint32) Peer {
	peer := NewPeer(userID)
	if process, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PEERPIDFD); err == nil {
		exitCount, err := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, 0)
		peer.wasRunning = err == nil && exitCount == 0
		_ = unix.Close(process)
	}
	return peer
}

// loadTicks precedes every connection to this process. A process that started earlier has not taken over a peer's PID.
var loadTicks = readTicks()

func readTicks() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux has had this clock since 2.6.39.
	return uint64(time.Duration(now.Nano()) / tickDuration)
}

// Identify is IdentifyProcess, but returns UnknownPID for a process that started after NewPeer, or that may not be the
// peer and that the peer's user could not kill.
// A fence kills a recorded process, and a later daemon takes its exit as the end of its locks.
func (p Peer) Identify(pid int32) (process Process, command string) {
	process, command = IdentifyProcess(pid)
	if p.maxStartTicks != 0 && process.StartTicks > p.maxStartTicks ||
		p.UserID != 0 && !p.wasRunning && process.StartTicks >= loadTicks && procfs.IsOtherUsersProcess(int(pid), p.UserID) {
		return Process{PID: UnknownPID}, ""
	}
	return process, command
}
