package launcher

import (
	"errors"
	"os"
	"strconv"
	"syscall"
)

// The exit codes for the failures of `run` itself. All but the last two are those of flock(1).
const (
	ExitUsage       = 64
	ExitLockError   = 65
	ExitNoDaemon    = 66
	ExitExecFailure = 69
	ExitSystemError = 71
	ExitMemoryLimit = 75
	ExitLockLost    = 76

	signalExitBase = 128
)

const (
	// supervisorVariable marks the supervisor and holds its control socket's descriptor.
	supervisorVariable = "LOFTLOCK_SUPERVISOR"
	// socketVariable holds the descriptor that the supervisor connects to the daemon.
	socketVariable = "LOFTLOCK_SUPERVISOR_SOCKET"
	// processorVariable limits the supervisor to processorCount, since the Go
	// runtime takes about five page faults to set up each processor. One of the
	// two can block in the command's exec. savedProcessorVariable holds the
	// caller's own value, if there is one, for the command.
	processorVariable      = "GOMAXPROCS"
	processorCount         = "2"
	savedProcessorVariable = "LOFTLOCK_SUPERVISOR_GOMAXPROCS"

	packetHeaderLength = 3
	maxPacketLength    = 16 << 10
)

// PacketType is the first byte of a Packet.
type PacketType uint8

// The packet types.
const (
	PacketSignal         PacketType = iota + 1 // the launcher got a signal for the command
	PacketTerminalSignal                       // the same, but the terminal also sent it to the command
	PacketNotice                               // the supervisor has a message for the user
	PacketExit                                 // the outcome; the supervisor exits next
	PacketDetach                               // the outcome; the supervisor stays for the remaining descendants
)

// Packet is one message between the launcher and the supervisor.
type Packet struct {
	Type     PacketType
	ExitCode int
	Signal   syscall.Signal
	Message  string
}

// NewSignalOutcome returns the outcome of a run that a signal has ended.
func NewSignalOutcome(number syscall.Signal) *Packet {
	return &Packet{ExitCode: signalExitBase + int(number), Signal: number}
}

// ControlSocket is one end of the socket pair between the launcher and the supervisor.
type ControlSocket struct{ *os.File }

func newControlSocket(descriptor int) ControlSocket {
	return ControlSocket{os.NewFile(uintptr(descriptor), "control socket")}
}

// SendPacket never blocks, even if the receiver is stopped. The packet is dropped if that is gone.
func (s ControlSocket) SendPacket(packet Packet) {
	data := append([]byte{byte(packet.Type), byte(packet.ExitCode), byte(packet.Signal)}, packet.Message...)
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.Sendto(int(descriptor), data, syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL, nil)
		})
	}
}

// ReceivePacket returns false once the other process has exited.
func (s ControlSocket) ReceivePacket() (Packet, bool) {
	data := make([]byte, maxPacketLength)
	length, err := s.Read(data)
	// ECONNRESET is reported once, before the queued packets, if the other process left some unread.
	if errors.Is(err, syscall.ECONNRESET) {
		length, err = s.Read(data)
	}
	if err != nil || length < packetHeaderLength {
		return Packet{}, false
	}
	return Packet{PacketType(data[0]), int(data[1]), syscall.Signal(data[2]), string(data[packetHeaderLength:length])}, true
}

// IsSupervisor reports whether a launcher has started this process.
func IsSupervisor() bool { return os.Getenv(supervisorVariable) != "" }

// TakeDescriptors returns what the supervisor has inherited: the unconnected
// socket, which stays inheritable, and its end of the control socket.
func TakeDescriptors() (socket int, control ControlSocket, err error) {
	socket, socketErr := strconv.Atoi(os.Getenv(socketVariable))
	descriptor, controlErr := strconv.Atoi(os.Getenv(supervisorVariable))
	if socketErr != nil || controlErr != nil || syscall.SetNonblock(descriptor, true) != nil {
		return 0, control, errors.New("the environment variable " + supervisorVariable + " is reserved: unset it")
	}
	syscall.CloseOnExec(descriptor)
	return socket, newControlSocket(descriptor), errors.Join(os.Unsetenv(supervisorVariable), os.Unsetenv(socketVariable),
		copyVariable(processorVariable, savedProcessorVariable), os.Unsetenv(savedProcessorVariable))
}

// copyVariable gives the environment variable target the value of source, or unsets it if source is unset.
func copyVariable(target, source string) error {
	if value, isSet := os.LookupEnv(source); isSet {
		return os.Setenv(target, value)
	}
	return os.Unsetenv(target)
}
