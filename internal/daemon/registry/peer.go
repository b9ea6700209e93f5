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
}

// NewPeer returns the peer of a connection that exists now, and for which SO_PEERCRED gives userID.
func NewPeer(userID uint32) Peer {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux has had this clock since 2.6.39.
	return Peer{userID, uint64(time.Duration(now.Nano()) / tickDuration)}
}

// Identify is IdentifyProcess, but returns UnknownPID for a process that started after NewPeer or that the peer's user
// could not kill. A fence kills a recorded process, and a later daemon takes its exit as the end of its locks.
func (p Peer) Identify(pid int32) (process Process, command string) {
	process, command = IdentifyProcess(pid)
	if p.maxStartTicks != 0 && process.StartTicks > p.maxStartTicks ||
		p.UserID != 0 && procfs.IsOtherUsersProcess(int(pid), p.UserID) {
		return Process{PID: UnknownPID}, ""
	}
	return process, command
}
