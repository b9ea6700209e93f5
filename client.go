package loftlock

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

const (
	// SocketVariable is the environment variable that names the daemon's socket.
	SocketVariable = "LOFTLOCK_SOCKET"
	// DefaultSocketPath is the daemon's socket if SocketVariable is not set.
	DefaultSocketPath = unixsocket.DefaultPath
)

// Client is a connection to a daemon. It is safe for concurrent use.
//
// When the daemon exits, the locks stay valid until the node's lease expires. If the node's next daemon starts by
// then, the client keeps its locks and queue positions, and its calls only wait. Otherwise the connection has ended.
type Client session.Client

func (c *Client) getSession() *session.Client { return (*session.Client)(c) }

// ResolveSocketPath returns socketPath, or if that is empty the value of
// [SocketVariable], or if that is empty [DefaultSocketPath].
func ResolveSocketPath(socketPath string) string {
	return cmp.Or(socketPath, os.Getenv(SocketVariable), DefaultSocketPath)
}

// Dial connects to the daemon at [ResolveSocketPath](socketPath). ctx bounds
// only the connection setup. A node that has not joined yet counts as suspended.
func Dial(ctx context.Context, socketPath string) (*Client, error) {
	client, err := session.Dial(ctx, ResolveSocketPath(socketPath))
	return (*Client)(client), err
}

// NewClient returns a Client that speaks the client protocol over connection and
// owns it, also on an error. Close on connection must interrupt Read and Write.
// A *net.UnixConn is replaced by a duplicate, which only [Client.Close] closes.
// See [NonblockingWriter] for how a connection avoids a goroutine switch per write.
// The client's locks end with connection; see [NewResumingClient].
func NewClient(ctx context.Context, connection io.ReadWriteCloser) (*Client, error) {
	client, err := session.NewClient(ctx, connection)
	return (*Client)(client), err
}

// NonblockingWriter is an optional interface of the connection given to
// [NewClient]. With it, the requesting goroutine writes its own request.
type NonblockingWriter interface {
	// TryWrite writes a prefix of data without blocking and returns its length.
	// The client passes the rest to Write on another goroutine.
	TryWrite(data []byte) int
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

// NewResumingClient is [NewClient] for a *net.UnixConn, and returns a Client
// that keeps its locks across a restart of the daemon, like that of [Dial].
func NewResumingClient(ctx context.Context, connection net.Conn, resumption Resumption) (*Client, error) {
	client, err := session.NewResumingClient(ctx, connection, session.Resumption(resumption))
	return (*Client)(client), err
}

// Node returns the number of the connected node.
func (c *Client) Node() uint32 { return c.getSession().Node() }

// IsFencedByLease reports whether the node has the fence method "lease". No fence then stops its processes, so each
// must stop writing by itself while it is suspended. The result does not become true while the client holds a lock.
func (c *Client) IsFencedByLease() bool { return c.getSession().IsFencedByLease() }

// Done returns a channel that is closed when the connection has ended.
func (c *Client) Done() <-chan struct{} { return c.getSession().Done() }

// Err returns nil until Done is closed, and then an error that wraps
// [ErrClosed] and names the cause.
func (c *Client) Err() error { return c.getSession().Err() }

// Close sends the buffered requests and ends the connection, which releases
// every lock and fails every unanswered request with [ErrClosed]. It does not
// wait for the releases. The value block of a lock that is still held in PW or
// EX becomes invalid. Close always returns nil and may be repeated.
func (c *Client) Close() error { return c.getSession().Close() }

// Suspended reports whether the node's lease has expired or the connection has
// ended. No lock may be used meanwhile. It needs no answer from the daemon.
func (c *Client) Suspended() bool { return c.getSession().Suspended() }

// Lease returns the time for which the locks stay valid without a renewal, and a
// channel that is closed on the next renewal or when the connection ends.
func (c *Client) Lease() (remaining time.Duration, changed <-chan struct{}) {
	return c.getSession().Lease()
}

// WaitUntilActive returns nil once the node is not suspended, at once and
// without locking if it is not. It returns an error if ctx or the connection ends.
func (c *Client) WaitUntilActive(ctx context.Context) error {
	return c.getSession().WaitUntilActive(ctx)
}

// WatchSuspension returns a channel that receives true when the node is
// suspended, also if it is already, and false when it has resumed. A slow
// receiver may miss a whole suspension. The channel is closed when ctx or the
// connection ends.
func (c *Client) WatchSuspension(ctx context.Context) (<-chan bool, error) {
	return c.getSession().WatchSuspension(ctx)
}

// BeginBatch buffers the asynchronous requests of all goroutines until the
// matching EndBatch, so that one system call carries them. A synchronous call
// or 32 KiB of requests writes the buffer early. Batches may nest and overlap.
// Requests made by completion callbacks are batched without it.
func (c *Client) BeginBatch() { c.getSession().BeginBatch() }

// EndBatch ends one BeginBatch and writes the buffered requests.
func (c *Client) EndBatch() { c.getSession().EndBatch() }
