package lockrun

import (
	"context"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// sharedConnection holds the descriptors through which the frontend and the command keep the lock if the supervisor dies.
//
// They inherit socket. They cannot inherit the connection to a restarted daemon, so the supervisor sends that to
// receiver, which they also have and never read. A descriptor in a socket's queue stays open as long as that socket.
type sharedConnection struct {
	socket, receiver int
	// sender is the other end of receiver. The command does not inherit it.
	sender int
}

// reconnector opens the connections to the node's later daemons.
type reconnector struct {
	sharedConnection
	socketPath string
	// queuedCount is the number of connections in the queue of receiver.
	queuedCount int
}

func (r *reconnector) reconnect(ctx context.Context) (net.Conn, error) {
	socket, err := unixsocket.Create()
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(socket) }()
	connection, err := connectDuplicate(ctx, socket, r.socketPath)
	if err != nil {
		return nil, err
	}
	r.closeQueuedConnections()
	if err := unix.Sendmsg(r.sender, []byte{0}, unix.UnixRights(socket), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil {
		return nil, errors.Join(os.NewSyscallError("sendmsg", err), connection.Close())
	}
	r.queuedCount++
	return connection, nil
}

// closeQueuedConnections keeps only the newest connection in the queue. The kernel closes a descriptor that is read
// without a control buffer.
func (r *reconnector) closeQueuedConnections() {
	for ; r.queuedCount > 1; r.queuedCount-- {
		_, _, _ = unix.Recvfrom(r.receiver, make([]byte, 1), unix.MSG_DONTWAIT)
	}
}

// connectDuplicate connects socket, which stays open.
func connectDuplicate(ctx context.Context, socket int, socketPath string) (net.Conn, error) {
	duplicate, err := unix.FcntlInt(uintptr(socket), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)
	}
	return unixsocket.ConnectToDaemon(ctx, duplicate, socketPath)
}
