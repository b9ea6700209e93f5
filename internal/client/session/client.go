// Package session is the Go client's connection to its daemon: the requests in flight, the held locks, their replay
// after a restart of the daemon, and their transfer to another process. Package loftlock documents the exported calls.
package session

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// closeTimeout bounds the wait of Close for a daemon that does not read.
	closeTimeout = time.Second
)

// Client is a connection to a daemon.
type Client struct {
	connection io.ReadWriteCloser
	socket     *unixsocket.DirectConn // the connection, if callers may read it
	node       uint32                 // set before welcomed is closed
	welcomed   chan struct{}          // closed on EventWelcome
	done       chan struct{}          // closed when err is set
	closeOnce  sync.Once
	// leaseDeadline is a boot time in nanoseconds; zero once err is set.
	leaseDeadline atomic.Int64
	helloClock    boottime.Sample // taken before RequestHello is sent
	clockOffset   time.Duration   // this process's boot time minus the daemon's
	// These are set before welcomed is closed.
	supportsRanges, supportsLabels bool
	// isFencedByLease is that of the latest EventWelcome.
	isFencedByLease atomic.Bool

	// mutex guards the fields below and the mutable fields of every Lock. It is
	// never held across a callback or, except by an inlineConnection, a system call.
	mutex        sync.Mutex
	err          error
	output       outputQueue
	reader       eventReader
	requests     requestTable
	notifiable   map[uint32]*Lock    // the held locks that have a notification callback, by handle
	releases     map[uint32]*request // the requests that wait for EventReleased, by handle
	downgrades   map[uint32]*request // the requests that wait for EventDowngraded, by handle
	records      recordTable
	session      sessionState
	paused       *pausedState  // nil unless the daemon is restarting
	leaseChanged chan struct{} // nil until Lease is called
	watchers     map[*membershipWatcher]struct{}
	watchCursor  watchCursor
	// sharedLeaseDeadline is nil, or a copy of leaseDeadline.
	sharedLeaseDeadline *atomic.Int64
	// background counts the goroutines that may connect to a daemon after Close.
	background sync.WaitGroup
	// callerReadBackoff is the number of calls until a caller reads the socket again.
	callerReadBackoff int
	// unsupportedFlags holds the optional request flags that the daemon does not know.
	unsupportedFlags wire.Flags
	// requiredFlags holds the flags that each lock request and conversion needs for a replay.
	requiredFlags wire.Flags
}

// NewClient returns a Client that speaks the client protocol over connection and owns it, also on an error.
func NewClient(ctx context.Context, connection io.ReadWriteCloser) (*Client, error) {
	if socket, isSocket := connection.(*net.UnixConn); isSocket {
		direct, err := unixsocket.NewDirectConn(socket)
		if err != nil {
			return nil, err
		}
		connection = direct
	}
	return newClient(ctx, connection, Resumption{})
}

func allocateClient(resumption Resumption) *Client {
	c := &Client{
		session:    sessionState{Resumption: resumption},
		helloClock: boottime.TakeSample(),
		welcomed:   make(chan struct{}),
		done:       make(chan struct{}),
		notifiable: map[uint32]*Lock{},
		releases:   map[uint32]*request{},
		downgrades: map[uint32]*request{},
		watchers:   map[*membershipWatcher]struct{}{},
	}
	c.reader = eventReader{client: c, buffer: make([]byte, readBufferBytes)}
	return c
}

func newClient(ctx context.Context, connection io.ReadWriteCloser, resumption Resumption) (*Client, error) {
	c := allocateClient(resumption)
	c.setConnection(connection)
	hello := wire.Request{Type: wire.RequestHello, MinVersion: wire.MinClientVersion, MaxVersion: wire.MaxClientVersion}
	if resumption.Reconnect == nil {
		hello.MaxVersion = wire.ReplayVersion - 1
	}
	c.output.append(&hello)
	go c.readEvents()
	c.mutex.Lock()
	c.flushAndUnlock()
	select {
	case <-c.welcomed:
		return c, nil
	case <-c.done:
		return nil, c.Err()
	case <-ctx.Done():
		c.terminate(ErrClosed)
		return nil, fmt.Errorf("the daemon did not answer: %w", ctx.Err())
	}
}

func (c *Client) setConnection(connection io.ReadWriteCloser) {
	c.connection = connection
	if runtime.GOMAXPROCS(0) > 1 || c.socket != nil { // A single processor has no second thread to wake, and must not be blocked.
		c.socket, _ = connection.(*unixsocket.DirectConn)
	}
	c.output.nonblocking, _ = connection.(NonblockingWriter)
	c.output.inline, _ = connection.(inlineConnection)
}

// Node returns the number of the connected node.
func (c *Client) Node() uint32 { return c.node }

// IsFencedByLease reports whether the node has the fence method "lease".
func (c *Client) IsFencedByLease() bool { return c.isFencedByLease.Load() }

// Done returns a channel that is closed when the connection has ended.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err returns nil until Done is closed, and then an error that wraps [ErrClosed] and names the cause.
func (c *Client) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Close sends the buffered requests and ends the connection, which releases every lock and fails every unanswered request
// with [ErrClosed].
func (c *Client) Close() error {
	c.drainOutput(closeTimeout)
	c.mutex.Lock()
	connection, retained, leaseDeadline := c.connection, c.retainSocket(), c.session.lastLeaseDeadline
	c.invalidateLocks(ErrClosed)
	c.mutex.Unlock()
	c.closeConnection(connection)
	if retained != nil {
		_ = retained.CloseWrite() // It fails only if the daemon has closed the socket.
		c.background.Go(func() { c.confirmClose(retained, leaseDeadline) })
	}
	return nil
}

// terminate invalidates every lock and only then closes the connection. The
// reading goroutine then fails the unanswered requests. The first cause wins.
func (c *Client) terminate(cause error) {
	c.mutex.Lock()
	isFirst, connection := c.err == nil, c.connection
	c.invalidateLocks(cause)
	c.mutex.Unlock()
	if isFirst {
		c.closeConnection(connection)
	}
}

// invalidateLocks ends the session for the application, unless it has ended. The caller holds the mutex.
func (c *Client) invalidateLocks(cause error) {
	if c.err == nil {
		c.err = cause
		c.setLeaseDeadline(0)
		close(c.done)
	}
}

func (c *Client) closeConnection(connection io.Closer) {
	c.closeOnce.Do(func() { _ = connection.Close() }) // Client.err is the error to report.
}
