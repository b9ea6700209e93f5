package lockrun

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/processtree"
)

const (
	// minInheritedDescriptor leaves the descriptors that shell scripts use to them.
	minInheritedDescriptor = 32
	// signalDeliveryTimeout bounds the wait for a fatal signal that the process sent to itself.
	signalDeliveryTimeout = time.Second
)

// runFrontend starts the supervisor and returns the exit code that it reports.
func runFrontend() int {
	control, watchdogPID, err := startSupervisor()
	if err != nil {
		printMessage("cannot start the supervisor process: " + err.Error())
		return ExitSystemError
	}
	var wasInterrupted atomic.Bool
	go relaySignals(control, &wasInterrupted)
	// Children from before exec, such as a shell's process substitutions, are not the command's.
	tree := processtree.New()
	tree.ExcludeChildren(watchdogPID)
	for {
		packet, isOpen := control.receivePacket()
		if !isOpen {
			packet = handleSupervisorExit(tree, waitForChild(watchdogPID, 0))
		}
		if packet.Message != "" {
			printMessage(packet.Message)
		}
		if packet.Type == packetNotice {
			continue
		}
		if packet.Type == packetExit {
			waitForChild(watchdogPID, 0)
		}
		if packet.Signal == syscall.SIGINT && wasInterrupted.Load() {
			// A shell ends a loop only if its child died of the SIGINT that both received.
			signal.Reset(syscall.SIGINT)
			_ = syscall.Kill(os.Getpid(), syscall.SIGINT)
			time.Sleep(signalDeliveryTimeout)
		}
		return packet.ExitCode
	}
}

func printMessage(message string) { _, _ = os.Stderr.WriteString("loftlock: " + message + "\n") }

// startProcess starts a child that has every descriptor of this process that is
// not closed on exec, under the same number.
func startProcess(path string, arguments []string, attributes *syscall.SysProcAttr) (pid int, err error) {
	return syscall.ForkExec(path, arguments,
		&syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: attributes})
}

// startSupervisor creates the socket that the supervisor connects. This process
// keeps its descriptor, and with it the lock, until it exits. pid is the watchdog's.
func startSupervisor() (control controlSocket, pid int, err error) {
	socket, socketErr := syscall.Socket(syscall.AF_UNIX,
		syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	pair, pairErr := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_CLOEXEC, 0)
	queue, queueErr := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_CLOEXEC, 0)
	err = errors.Join(os.NewSyscallError("socket", socketErr), os.NewSyscallError("socketpair", cmp.Or(pairErr, queueErr)),
		processtree.BecomeSubreaper(), processtree.CheckProcfs())
	if err != nil {
		return control, 0, err
	}
	socket, socketErr = makeInheritable(socket)
	supervisorEnd, pairErr := makeInheritable(pair[1])
	receiver, receiverErr := makeInheritable(queue[0])
	sender, senderErr := makeInheritable(queue[1])
	err = errors.Join(socketErr, pairErr, receiverErr, senderErr, os.Setenv(watchdogVariable, "1"),
		os.Setenv(socketVariable, fmt.Sprint(socket, receiver, sender)), os.Setenv(supervisorVariable, strconv.Itoa(supervisorEnd)))
	if err != nil {
		return control, 0, err
	}
	pid, err = startProcess("/proc/self/exe", os.Args, nil)
	return newControlSocket(pair[0]), pid, errors.Join(err, syscall.Close(supervisorEnd))
}

// makeInheritable replaces descriptor by a duplicate that survives exec.
func makeInheritable(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD, minInheritedDescriptor)
	if err != nil {
		return 0, os.NewSyscallError("fcntl(F_DUPFD)", err)
	}
	return duplicate, syscall.Close(descriptor)
}

func waitForChild(pid, waitFlags int) (status syscall.WaitStatus) {
	for {
		if _, err := syscall.Wait4(pid, &status, waitFlags, nil); !errors.Is(err, syscall.EINTR) {
			return status
		}
	}
}

// handleSupervisorExit returns the outcome of a supervisor that has reported
// none, after killing its descendants, which are now this process's.
func handleSupervisorExit(tree *processtree.Tree, status syscall.WaitStatus) controlPacket {
	tree.KillAll(func() bool {
		for pid := 1; pid > 0; {
			pid, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
		}
		return !tree.HasChildren()
	})
	switch {
	case !status.Signaled(): // It has printed the help, a usage error or a panic.
		return controlPacket{ExitCode: status.ExitStatus()}
	case status.Signal() == syscall.SIGKILL:
		message := "lock lost: the supervisor process was killed, by a fence or by a user; the command was killed"
		return controlPacket{ExitCode: ExitLockLost, Message: message}
	}
	return *newSignalOutcome(status.Signal())
}
