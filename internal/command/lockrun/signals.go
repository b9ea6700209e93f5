package lockrun

import (
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/startsignals"
)

// maxSignal is SIGRTMAX.
const maxSignal = 64

// commandSignals are passed on to the command.
var commandSignals = []syscall.Signal{
	syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2,
}

// restoreIgnoredSignals ignores the signals that the caller ignored, so that children inherit that.
func restoreIgnoredSignals() {
	for number := syscall.Signal(1); number <= maxSignal; number++ {
		// Ignoring SIGCHLD would discard exit statuses, and the Go runtime needs SIGURG.
		if startsignals.WasIgnored(number) && number != syscall.SIGCHLD && number != syscall.SIGURG {
			signal.Ignore(number)
		}
	}
}

// catchSignals returns a channel for the signals that are meant for the command.
// A signal that the caller ignores, as under nohup, stays ignored for the command.
func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 16)
	for _, number := range commandSignals {
		if !signal.Ignored(number) {
			signal.Notify(signals, number)
		}
	}
	return signals
}

func relaySignals(control controlSocket, wasInterrupted *atomic.Bool) {
	for received := range catchSignals() {
		if received == syscall.SIGINT {
			wasInterrupted.Store(true)
		}
		control.sendPacket(newSignalPacket(received, isForegroundJob()))
	}
}

func newSignalPacket(received os.Signal, isForeground bool) controlPacket {
	packet := controlPacket{Type: packetSignal}
	packet.Signal, _ = received.(syscall.Signal)
	if (packet.Signal == syscall.SIGINT || packet.Signal == syscall.SIGQUIT) && isForeground {
		packet.Type = packetTerminalSignal
	}
	return packet
}

// isForegroundJob reports whether the controlling terminal sends its keyboard signals to this process group.
func isForegroundJob() bool {
	terminal, err := syscall.Open("/dev/tty", syscall.O_RDONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = syscall.Close(terminal) }()
	group, err := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP)
	return err == nil && int(group) == syscall.Getpgrp()
}
