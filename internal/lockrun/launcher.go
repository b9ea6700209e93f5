package lockrun

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/unixsocket"
)

// signalDeliveryTimeout bounds the wait for a fatal signal that the process sent to itself.
const signalDeliveryTimeout = time.Second

// runLauncher starts the supervisor and returns the outcome that it reports.
func runLauncher() (exitCode int, err error) {
	control, supervisorPID, err := startSupervisor()
	if err != nil {
		return ExitSystemError, fmt.Errorf("start the supervisor process: %w", err)
	}
	// Children from before exec, such as a shell's process substitutions, are not the command's.
	tree := newProcessTree()
	tree.excludeChildren(supervisorPID)

	var wasInterrupted atomic.Bool
	go relaySignals(control, &wasInterrupted)
	for {
		packet, isOpen := control.receivePacket()
		if !isOpen {
			return handleSupervisorDeath(tree, supervisorPID)
		}
		if packet.message != "" {
			printMessage(packet.message)
		}
		if packet.packetType == controlNotice {
			continue
		}
		if packet.packetType == controlExit {
			waitForChild(supervisorPID)
		}
		if packet.signal == unix.SIGINT && wasInterrupted.Load() {
			// A shell ends a loop only if its child died of the SIGINT that both received.
			signal.Reset(unix.SIGINT)
			_ = unix.Kill(os.Getpid(), unix.SIGINT)
			time.Sleep(signalDeliveryTimeout)
		}
		return packet.exitCode, nil
	}
}

// startSupervisor creates the socket that the supervisor connects. This process
// keeps its descriptor, and with it the lock, until it exits.
func startSupervisor() (control controlSocket, pid int, err error) {
	if err := becomeSubreaper(); err != nil {
		return 0, 0, err
	}
	socket, err := unixsocket.Create()
	if err != nil {
		return 0, 0, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, 0, os.NewSyscallError("socketpair", err)
	}
	socket, socketErr := makeInheritable(socket)
	supervisorEnd, controlErr := makeInheritable(pair[1])
	if err := errors.Join(socketErr, controlErr); err != nil {
		return 0, 0, err
	}
	_ = os.Unsetenv(supervisorVariable) // An empty value would hide the new one.
	environment := append(os.Environ(), fmt.Sprintf("%s=%d,%d", supervisorVariable, socket, supervisorEnd))
	pid, err = startProcess("/proc/self/exe", os.Args, environment, nil)
	return controlSocket(pair[0]), pid, errors.Join(err, unix.Close(supervisorEnd))
}

func relaySignals(control controlSocket, wasInterrupted *atomic.Bool) {
	for received := range catchSignals() {
		packet := controlPacket{packetType: controlSignal}
		packet.signal, _ = received.(syscall.Signal)
		if packet.signal == unix.SIGINT {
			wasInterrupted.Store(true)
		}
		if (packet.signal == unix.SIGINT || packet.signal == unix.SIGQUIT) && isForegroundJob() {
			packet.packetType = controlTerminalSignal
		}
		control.sendPacket(packet)
	}
}

// isForegroundJob reports whether the controlling terminal sends its keyboard signals to this process group.
func isForegroundJob() bool {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(terminal) }()
	group, err := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP)
	return err == nil && int(group) == unix.Getpgrp()
}

func waitForChild(pid int) (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(pid, &status, 0, nil); !errors.Is(err, unix.EINTR) {
			return status
		}
	}
}

// handleSupervisorDeath kills the descendants, which are now this process's.
func handleSupervisorDeath(tree *processTree, supervisorPID int) (exitCode int, err error) {
	status := waitForChild(supervisorPID)
	tree.killAll(func() bool {
		for pid := 1; pid > 0; {
			pid, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
		}
		return len(tree.listChildren(tree.rootPID)) == 0
	})
	switch {
	case status.Signaled() && status.Signal() == unix.SIGKILL:
		return ExitLockLost, errors.New("lock lost: the supervisor process was killed, by a fence or by a user; the command was killed")
	case status.Signaled(): // The signal came before the supervisor had a handler, and so before the command.
		return signalExitBase + int(status.Signal()), nil
	}
	return ExitSystemError, fmt.Errorf("the supervisor process exited with status %d; the command was killed", status.ExitStatus())
}
