package session

import (
	"bytes"
	"net"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A daemon that exits before it has handled a Close leaves the session in its registry. The next one then waits for a
// replay while this process runs, and evicts it without one. So the client awaits a confirmation in the background.

// retainSocket returns a duplicate of the socket if the session's end must be confirmed. The caller holds the mutex.
func (c *Client) retainSocket() *net.UnixConn {
	socket, isSocket := c.connection.(*unixsocket.DirectConn)
	if !isSocket || c.err != nil || c.paused != nil || !c.session.mayBeRegistered {
		return nil
	}
	duplicate, _ := socket.Duplicate() // Without a free descriptor, the close is merely unconfirmed.
	return duplicate
}

// confirmClose ends the session on socket or, without a confirmation, with the next daemon.
func (c *Client) confirmClose(socket *net.UnixConn, leaseDeadline time.Duration) {
	confirmation := (&wire.Event{Type: wire.EventFatal, Payload: []byte(wire.CloseConfirmation)}).Append(nil)
	_ = socket.SetReadDeadline(time.Now().Add(leaseDeadline - boottime.Now())) // The read then fails too.
	buffer, tailLength := make([]byte, 4<<10), 0
	for err := error(nil); err == nil; {
		var length int
		length, err = socket.Read(buffer[tailLength:])
		length += tailLength
		tailLength = copy(buffer, buffer[max(0, length-len(confirmation)):length])
	}
	_ = socket.Close()
	if !bytes.Equal(buffer[:tailLength], confirmation) {
		next := &replayer{client: c, paused: new(pausedState)}
		_ = next.reconnectAndReplay() // After a failure no daemon waits for the session.
		next.closeConnection()
	}
}
