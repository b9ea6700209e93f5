// Package libraryhelper is the helper process of the C library in clients/c. It runs the Go client for the library's
// host process, on connections that the host makes and also keeps open (journal/c-library.md).
package libraryhelper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/principal"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// hostTimeout is the time without an answer after which the host counts as stopped.
const hostTimeout = 500 * time.Millisecond

// Options are the arguments that the library passes.
type Options struct {
	Version string
	// HostPID is the host's process ID, and HostProcName its directory in /proc.
	HostPID      int
	HostProcName string
	SocketPath   string
}

// Run serves the host until that closes its client or exits, or until the locks are lost.
func Run(options Options) error {
	ignoreJobSignals()
	principal.Set(options.HostPID, options.HostProcName)
	host, err := openHostLink(options.HostPID)
	if err != nil {
		return err
	}
	leaseDeadline, err := mapLeaseDeadline()
	if options.Version != protocolVersion {
		err = fmt.Errorf("the library has protocol version %q, and the program loftlock %q: upgrade the program", options.Version, protocolVersion)
	}
	if err = errors.Join(err, os.Chdir("/")); err != nil { // The working directory would keep its file system busy.
		host.sendMessage(message{messageType: controlLost, value: statusSystem, text: err.Error()})
		return err
	}
	server := newServer(host)
	go host.readMessages(server.handleMessage)
	if server.client, err = openSession(host, options.SocketPath); err != nil {
		host.sendMessage(message{messageType: controlLost, value: statusUnavailable, text: fmt.Sprintf("socket %q: %v", options.SocketPath, err)})
		return err
	}
	client := (*session.Client)(server.client)
	client.ShareLeaseDeadline(leaseDeadline)
	close(server.ready)
	host.sendMessage(message{messageType: controlReady, number: uint64(boottime.Now())})
	go reportRenewals(client, host)
	select {
	case <-client.Done():
		host.sendMessage(message{messageType: controlLost, value: statusLost, text: client.Err().Error()})
	case <-host.closed:
	case <-host.ended.Done():
	}
	closeSession(client, host)
	return nil
}

// ignoreJobSignals is needed because a scheduler signals all processes of a job, and the host may need its locks to save its work.
func ignoreJobSignals() {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	// The runtime discards the other real-time signals, but leaves glibc's SIGRTMIN to the C library, even after signal.Ignore.
	const firstRealTimeSignal, ignoreHandler, signalSetBytes = 34, 1, 8
	action := [5]uintptr{ignoreHandler} // struct sigaction
	//nolint:gosec // The kernel only reads action.
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, firstRealTimeSignal, uintptr(unsafe.Pointer(&action)), 0, signalSetBytes, 0, 0)
}

func mapLeaseDeadline() (*atomic.Int64, error) {
	defer func() { _ = unix.Close(leaseDescriptor) }()
	memory, err := unix.Mmap(leaseDescriptor, 0, int(unsafe.Sizeof(atomic.Int64{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*atomic.Int64)(unsafe.Pointer(&memory[0])), nil //nolint:gosec // The mapping is aligned and permanent.
}

func openSession(host *hostLink, socketPath string) (*loftlock.Client, error) {
	connection, err := adoptConnection(daemonDescriptor)
	if err != nil {
		return nil, err
	}
	return loftlock.NewResumingClient(host.ended, connection, loftlock.Resumption{
		// A stopped host delays the attempt without limit, as it would if it ran the client itself.
		Reconnect:  func(context.Context) (net.Conn, error) { return host.requestConnection() },
		OnResumed:  func() { host.sendMessage(message{messageType: controlResumed}) },
		SocketPath: socketPath,
	})
}

// reportRenewals wakes the host's thread after each change of the lease. A stopped host cannot connect to the next daemon.
// So the helper then stops reading, which makes the daemon save the locks as for any stopped client.
func reportRenewals(client *session.Client, host *hostLink) {
	for client.Err() == nil {
		_, changed := client.Lease()
		go host.sendMessage(message{messageType: controlRenewed}) // Blocking events can fill the socket of a stopped host.
		select {
		case <-host.alive:
		case <-time.After(hostTimeout):
			client.PauseReading(func() {
				select {
				case <-host.alive:
				case <-client.Done():
				}
			})
		}
		<-changed
	}
}

// closeSession waits for the session's end while the host can connect, since the next daemon would otherwise evict the host.
func closeSession(client *session.Client, host *hostLink) {
	_ = client.Close() // It cannot fail.
	closed := make(chan struct{})
	go func() {
		client.WaitUntilClosed()
		close(closed)
	}()
	select {
	case <-closed:
	case <-host.ended.Done():
	}
}
