package lockrun

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// The exit codes for the failures of `run` itself. All but the last three are those of flock(1).
const (
	ExitUsage       = 64
	ExitLockError   = 65
	ExitNoDaemon    = 66
	ExitExecFailure = 69
	ExitSystemError = 71
	ExitIOError     = 74
	ExitMemoryLimit = 75
	ExitLockLost    = 76

	signalExitBase = 128
)

const (
	// supervisorVariable marks the supervisor and holds its control socket's descriptor.
	supervisorVariable = "LOFTLOCK_SUPERVISOR"
	// socketVariable holds the descriptors of a sharedConnection.
	socketVariable = "LOFTLOCK_SUPERVISOR_SOCKET"

	packetHeaderLength = 3
	maxPacketLength    = 16 << 10
)

// packetType is the first byte of a controlPacket.
type packetType uint8

// The packet types.
const (
	packetSignal         packetType = iota + 1 // the frontend got a signal for the command
	packetTerminalSignal                       // the same, but the terminal also sent it to the command
	packetNotice                               // the supervisor has a message for the user
	packetExit                                 // the outcome; the supervisor exits next
	packetDetach                               // the outcome; the supervisor stays for the remaining descendants
)

// controlPacket is one message between the frontend and the supervisor.
type controlPacket struct {
	Type     packetType
	ExitCode int
	Signal   syscall.Signal
	Message  string
}

// newSignalOutcome returns the outcome of a run that a signal has ended.
func newSignalOutcome(number syscall.Signal) *controlPacket {
	return &controlPacket{ExitCode: signalExitBase + int(number), Signal: number}
}

// controlSocket is one end of the socket pair between the frontend and the supervisor.
type controlSocket struct{ *os.File }

func newControlSocket(descriptor int) controlSocket {
	return controlSocket{os.NewFile(uintptr(descriptor), "control socket")}
}

// sendPacket never blocks, even if the receiver is stopped. The packet is dropped if that is gone.
func (s controlSocket) sendPacket(packet controlPacket) {
	data := append([]byte{byte(packet.Type), byte(packet.ExitCode), byte(packet.Signal)}, packet.Message...)
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.Sendto(int(descriptor), data, syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL, nil)
		})
	}
}

// receivePacket returns false once the other process has exited.
func (s controlSocket) receivePacket() (controlPacket, bool) {
	data := make([]byte, maxPacketLength)
	length, err := s.Read(data)
	// ECONNRESET is reported once, before the queued packets, if the other process left some unread.
	if errors.Is(err, syscall.ECONNRESET) {
		length, err = s.Read(data)
	}
	if err != nil || length < packetHeaderLength {
		return controlPacket{}, false
	}
	message := string(data[packetHeaderLength:length])
	return controlPacket{packetType(data[0]), int(data[1]), syscall.Signal(data[2]), message}, true
}

// isSupervisor reports whether a frontend has started this process.
func isSupervisor() bool { return os.Getenv(supervisorVariable) != "" }

// takeDescriptors returns what the supervisor has inherited: the unconnected
// sharedConnection, which stays inheritable, and its end of the control socket.
func takeDescriptors() (shared sharedConnection, control controlSocket, err error) {
	_, socketErr := fmt.Sscan(os.Getenv(socketVariable), &shared.socket, &shared.receiver, &shared.sender)
	descriptor, controlErr := strconv.Atoi(os.Getenv(supervisorVariable))
	if socketErr != nil || controlErr != nil || syscall.SetNonblock(descriptor, true) != nil {
		return shared, control, errors.New("the environment variable " + supervisorVariable + " is reserved: unset it")
	}
	syscall.CloseOnExec(descriptor)
	syscall.CloseOnExec(shared.sender)
	err = errors.Join(os.Unsetenv(supervisorVariable), os.Unsetenv(socketVariable))
	return shared, newControlSocket(descriptor), err
}
