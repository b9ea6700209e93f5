package daemon

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// notificationBytes is the memory of one entry of client.notifications.
const notificationBytes = 24

// notification is what a client that does not read has missed about one lock.
type notification struct {
	blockedModes, contendedModes resource.ModeSet
	isReclaimed                  bool
}

func (d *Daemon) listenForClients() error {
	if err := d.listenOnSocket(d.config.Socket.Path, func(descriptor int) { d.attachClient(descriptor) }); err != nil {
		return err
	}
	return d.listenForMounts()
}

func (d *Daemon) listenOnSocket(path string, accept func(descriptor int)) error {
	descriptor, err := unixsocket.Listen(path, d.access.permissions)
	if err != nil {
		return fmt.Errorf("create the client socket: %w", err)
	}
	listener, err := d.loop.Listen(descriptor, d.logger, accept)
	if err != nil {
		return err
	}
	d.addCleanup(func() {
		d.logCloseError(os.Remove(path))
		d.mutex.Lock()
		defer d.mutex.Unlock()
		listener.Close()
	})
	return nil
}

// attachClient serves descriptor, which it owns. It returns nil if it has closed the connection.
func (d *Daemon) attachClient(descriptor int) *client {
	accepted := &client{daemon: d}
	credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		eventloop.CloseDescriptor(descriptor)
	} else {
		accepted.pid, accepted.userID, accepted.isOperator = credentials.Pid, credentials.Uid, d.access.isOperator(descriptor, credentials)
		accepted.peer = registry.NewSocketPeer(descriptor, credentials.Uid)
		var stat unix.Stat_t
		_ = unix.Fstat(descriptor, &stat) // The client's socket is then unknown.
		accepted.acceptedInode = uint32(stat.Ino)
		accepted.connection, err = d.loop.Attach(descriptor, accepted, eventloop.ClientOptions)
	}
	if err != nil {
		d.logger.Warn("cannot accept a client", "error", err)
		return nil
	}
	d.clients[accepted] = struct{}{}
	if err := d.checkConnectionCount(accepted); err != nil && !d.exemptProxyOwner(accepted) {
		accepted.closeWithError(err)
		return nil
	}
	d.limitSocketQueue(accepted)
	return accepted
}

// HandleClose implements eventloop.Handler.
func (c *client) HandleClose(error) {
	c.hasPeerClosed = true
	if c.mount != nil {
		c.mount.handlePeerClose(c)
		return
	}
	c.close()
}

// sendEvent passes event to the client. While its socket is full, the events
// that it has not asked for are merged, so that they take bounded memory.
func (c *client) sendEvent(event *wire.Event) {
	switch {
	case c.isDisconnected || c.isOutputClosed:
	case c.connection == nil:
		c.receiver.DeliverEvent(event)
	case c.connection.IsBlocked() && c.deferEvent(event):
		c.connection.NotifyWritable()
	default:
		// A large payload is not copied into the shared buffer, which would keep its size.
		if len(event.Payload) > 0 {
			c.connection.Send(event.Append(nil))
			return
		}
		c.daemon.frame = event.Append(c.daemon.frame[:0])
		c.connection.Send(c.daemon.frame)
	}
}

func (c *client) deferEvent(event *wire.Event) (isDeferred bool) {
	if event.Type == wire.EventLease {
		c.needsLease = true
		return true
	}
	if event.Type != wire.EventBlocking && event.Type != wire.EventContended && event.Type != wire.EventReclaim {
		return false
	}
	if c.notifications == nil {
		c.notifications = make(map[uint32]notification)
	}
	missed := c.notifications[event.Handle]
	switch event.Type {
	case wire.EventBlocking:
		missed.blockedModes.Add(event.Mode)
	case wire.EventContended:
		missed.contendedModes.Add(event.Mode)
	default:
		missed.isReclaimed = true
	}
	c.notifications[event.Handle] = missed
	c.updateCharges()
	return true
}

// dropNotification forgets what is deferred about handle, which a later grant may reuse.
func (c *client) dropNotification(handle uint32) {
	if len(c.notifications) > 0 {
		delete(c.notifications, handle)
		if len(c.notifications) == 0 {
			c.notifications = nil
		}
		c.updateCharges()
	}
}

// HandleWritable implements eventloop.Handler. It sends deferred events.
func (c *client) HandleWritable() {
	const batchLength = 256
	c.noteLockStateEnd()
	c.requestTurn()
	if c.needsLease {
		c.needsLease = false
		c.sendEvent(&wire.Event{Type: wire.EventLease, LeaseDeadline: int64(c.daemon.leaseDeadline)})
	}
	count := 0
	for handle, missed := range c.notifications {
		if count++; count > batchLength {
			c.connection.NotifyWritable()
			return
		}
		c.dropNotification(handle)
		for mode := resource.NL; mode <= resource.EX; mode++ {
			if missed.blockedModes.Contains(mode) {
				c.sendEvent(&wire.Event{Type: wire.EventBlocking, Handle: handle, Mode: mode})
			}
			if missed.contendedModes.Contains(mode) {
				c.sendEvent(&wire.Event{Type: wire.EventContended, Handle: handle, Mode: mode})
			}
		}
		if missed.isReclaimed {
			c.sendEvent(&wire.Event{Type: wire.EventReclaim, Handle: handle})
		}
	}
}
