package session

import (
	"context"
	"fmt"
	"net"
	"path/filepath"

	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// Dial connects to the daemon at socketPath.
func Dial(ctx context.Context, socketPath string) (*Client, error) {
	connection, err := connectToPath(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	absolutePath, err := filepath.Abs(socketPath) // The working directory may change before a restart.
	if err != nil {
		absolutePath = socketPath
	}
	client, err := NewResumingClient(ctx, connection, Resumption{
		Reconnect:  func(ctx context.Context) (net.Conn, error) { return connectToPath(ctx, absolutePath) },
		SocketPath: absolutePath,
	})
	if err != nil {
		return nil, fmt.Errorf("socket %q: %w", socketPath, err)
	}
	return client, nil
}

func connectToPath(ctx context.Context, socketPath string) (net.Conn, error) {
	descriptor, err := unixsocket.Create()
	if err != nil {
		return nil, err
	}
	return unixsocket.ConnectToDaemon(ctx, descriptor, socketPath)
}

// Resumption tells a [Client] how to reach the node's next daemon.
type Resumption struct {
	// Reconnect returns a new *net.UnixConn. After an error it is called again, until the lease expires.
	Reconnect func(ctx context.Context) (net.Conn, error)
	// OnResumed, unless it is nil, is called once the locks have their new handles, and before the
	// calls that have waited continue. It must not wait for a call of the Client.
	OnResumed func()
	// SocketPath, unless it is empty, is the path to which Reconnect connects. A process that was stopped
	// through one restart, and continues during another, needs it to wait for the next daemon.
	SocketPath string
}

// NewResumingClient is [NewClient] for a *net.UnixConn, and returns a Client that keeps its locks across a restart of the
// daemon, like that of [Dial].
func NewResumingClient(ctx context.Context, connection net.Conn, resumption Resumption) (*Client, error) {
	direct, err := newDirectConn(connection)
	if err != nil {
		return nil, err
	}
	return newClient(ctx, direct, resumption)
}

// newDirectConn replaces connection, which it closes, also on an error.
func newDirectConn(connection net.Conn) (*unixsocket.DirectConn, error) {
	socket, isSocket := connection.(*net.UnixConn)
	if !isSocket {
		_ = connection.Close()
		return nil, fmt.Errorf("%w: the connection is a %T: expected a *net.UnixConn", ErrInvalid, connection)
	}
	return unixsocket.NewDirectConn(socket)
}
