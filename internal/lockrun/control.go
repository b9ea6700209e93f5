package lockrun

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// minInheritedDescriptor leaves the descriptors that shell scripts use to them.
	minInheritedDescriptor = 32
	controlHeaderLength    = 3
	maxControlLength       = 16 << 10
)

// controlType is the first byte of a packet between the launcher and the supervisor.
type controlType uint8

const (
	controlSignal         controlType = iota + 1 // the launcher got a signal for the command
	controlTerminalSignal                        // the same, but the terminal also sent it to the command
	controlNotice                                // the supervisor has a message for the user
	controlExit                                  // the outcome; the supervisor exits next
	controlDetach                                // the outcome; the supervisor stays for the remaining descendants
)

// controlPacket is one message between the launcher and the supervisor.
type controlPacket struct {
	packetType controlType
	exitCode   int
	signal     syscall.Signal
	message    string
}

// controlSocket is one end of a sequenced-packet socket pair.
type controlSocket int

// sendPacket never blocks. The packet is dropped if the receiver is gone.
func (s controlSocket) sendPacket(packet controlPacket) {
	data := append([]byte{byte(packet.packetType), byte(packet.exitCode), byte(packet.signal)}, packet.message...)
	_ = unix.Sendto(int(s), data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil)
}

// receivePacket returns false once the other process has exited.
func (s controlSocket) receivePacket() (controlPacket, bool) {
	data := make([]byte, maxControlLength)
	for {
		length, err := unix.Read(int(s), data)
		// ECONNRESET is reported once, before the queued packets, if the other process left some unread.
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ECONNRESET) {
			continue
		}
		if err != nil || length < controlHeaderLength {
			return controlPacket{}, false
		}
		return controlPacket{controlType(data[0]), int(data[1]), syscall.Signal(data[2]), string(data[controlHeaderLength:length])}, true
	}
}

// makeInheritable replaces descriptor by a duplicate that survives exec.
func makeInheritable(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD, minInheritedDescriptor)
	return duplicate, errors.Join(os.NewSyscallError("fcntl(F_DUPFD)", err), unix.Close(descriptor))
}
