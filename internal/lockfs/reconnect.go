package lockfs

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// After a restart of the daemon, the mount opens a new link and describes itself again before any session resumes.
// So a daemon that adopts a lock can also keep it after the mount's death (journal/mount-daemon-restart.md).

const (
	// redialInterval separates the attempts of a new session to reach the next daemon.
	redialInterval = 20 * time.Millisecond
	// linkEndTimeout bounds the time between the ends of a connection and of its link, if the daemon has exited.
	linkEndTimeout = 500 * time.Millisecond
)

// linkConnection is the link to one daemon.
type linkConnection struct {
	*mountlink.Conn
	// ended is closed at the end of the input.
	ended chan struct{}
	// successorRecorded is closed instead when the rest of the input is for another process.
	successorRecorded chan struct{}
}

func newLinkConnection(connection *mountlink.Conn) *linkConnection {
	return &linkConnection{Conn: connection, ended: make(chan struct{}), successorRecorded: make(chan struct{})}
}

func (l *linkConnection) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// connector keeps a link to the node's current daemon.
type connector struct {
	socketPath string
	directives chan mountlink.Directive
	current    atomic.Pointer[linkConnection]
	// inheritedLink is that of a predecessor, which has described the mount.
	inheritedLink *linkConnection

	// mutex guards describers and the changes of current.
	mutex sync.Mutex
	// describers send what each daemon must know of the mount.
	describers []func(*linkConnection) error
}

// dialLink sets current. The caller holds the mutex, unless there is no link yet.
func (c *connector) dialLink(ctx context.Context) error {
	connection, err := mountlink.Dial(ctx, c.socketPath)
	if err != nil {
		return err
	}
	link := newLinkConnection(connection)
	for _, describe := range c.describers {
		if err := describe(link); err != nil {
			link.Close()
			return err
		}
	}
	if previous := c.current.Swap(link); previous != nil {
		previous.Close()
	}
	go c.receiveDirectives(link)
	return nil
}

func (c *connector) receiveDirectives(link *linkConnection) {
	for {
		var directive mountlink.Directive
		if link.Receive(&directive) != nil {
			close(link.ended)
			c.directives <- mountlink.Directive{} // A drain ends with its daemon.
			return
		}
		if directive.IsSuccessorRecorded {
			close(link.successorRecorded)
			return
		}
		c.directives <- directive
	}
}

// addDescriber calls describe for the current link and for each later one. A daemon takes the device over when the
// link is closed, so the describer that sends it must be the last, and must not fail afterwards.
func (c *connector) addDescriber(describe func(*linkConnection) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.describers = append(c.describers, describe)
	if c.inheritedLink != nil {
		return nil
	}
	return ignoreClosedLink(describe(c.current.Load()))
}

// ignoreClosedLink filters the error for a message that is repeated to the next daemon.
func ignoreClosedLink(err error) error {
	if mountlink.IsClosedError(err) {
		return nil
	}
	return err
}

// connectSession passes one end of a new socket pair to the daemon over link, and returns the other. It replaces only a
// link that the daemon has closed, which a running daemon never does first.
func (c *connector) connectSession(
	ctx context.Context, description mountlink.Session,
) (connection net.Conn, link *linkConnection, err error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, c.current.Load(), err
	}
	file := os.NewFile(uintptr(sockets[0]), "daemon connection")
	defer file.Close()
	defer closeDescriptor(sockets[1])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sendSession := func() error { return c.current.Load().Send(mountlink.Message{Session: &description}, sockets[1]) }
	if err = sendSession(); mountlink.IsClosedError(err) {
		if err = c.dialLink(ctx); err == nil {
			err = sendSession()
		}
	}
	if err == nil {
		connection, err = net.FileConn(file)
	}
	return connection, c.current.Load(), err
}

func (c *connector) newResumption(description mountlink.Session, onResumed func(*linkConnection)) loftlock.Resumption {
	var sessionLink atomic.Pointer[linkConnection]
	return loftlock.Resumption{
		Reconnect: func(ctx context.Context) (net.Conn, error) {
			connection, link, err := c.connectSession(ctx, description)
			sessionLink.Store(link)
			return connection, err
		},
		OnResumed: func() { onResumed(sessionLink.Load()) },
	}
}

// openClient returns a client that resumes after each restart, and waits if one is in progress. It calls onConnected
// with the session's link before it returns, and after each resumption as loftlock.Resumption.OnResumed.
func (c *connector) openClient(
	ctx context.Context, description mountlink.Session, onConnected func(*linkConnection),
) (*loftlock.Client, error) {
	var callbackMutex sync.Mutex
	hasResumed := false
	resumption := c.newResumption(description, func(link *linkConnection) {
		callbackMutex.Lock()
		defer callbackMutex.Unlock()
		hasResumed = true
		onConnected(link)
	})
	for {
		var client *loftlock.Client
		connection, link, err := c.connectSession(ctx, description)
		if err == nil {
			client, err = loftlock.NewResumingClient(ctx, connection, resumption)
		}
		if err == nil {
			callbackMutex.Lock()
			if !hasResumed {
				onConnected(link)
			}
			callbackMutex.Unlock()
			return client, nil
		}
		select {
		case <-link.ended:
		case <-time.After(linkEndTimeout):
			return nil, err
		}
		if sleepContext(ctx, redialInterval) != nil {
			return nil, err
		}
	}
}

// ioConnection says to which daemon the I/O session is connected.
type ioConnection struct {
	link *linkConnection
	// resumeTime is zero for the first daemon.
	resumeTime time.Duration
}

func (fs *fileSystem) handleIOConnection(link *linkConnection) {
	if !fs.daemon.io.CompareAndSwap(nil, &ioConnection{link: link}) {
		fs.daemon.io.Store(&ioConnection{link: link, resumeTime: boottime.Now()})
		fs.daemon.requestIncarnationUpdate()
	}
}

// requestIncarnationUpdate wakes recordIncarnations.
func (d *daemonLink) requestIncarnationUpdate() {
	select {
	case d.resumed <- struct{}{}:
	default:
	}
}

// isDelayedByRestart reports whether requests have waited for a restart of the daemon within the last duration, and the
// lease is still valid.
func (fs *fileSystem) isDelayedByRestart(duration time.Duration) bool {
	connection := fs.daemon.io.Load()
	return !fs.client.Suspended() && (connection.link.hasEnded() || boottime.Now()-connection.resumeTime < duration)
}
