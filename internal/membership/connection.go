package membership

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// idleTimeoutFactor failure timeouts pass between two searches for idle connections and links.
const idleTimeoutFactor = 3

type connection struct {
	net.Conn
	// pollable and its socket are nil unless Conn is a PollableConn.
	pollable PollableConn
	socket   syscall.RawConn
	// link is set once the hellos have been exchanged.
	link *link
	// frames belongs to the reader, of which there is at most one.
	frames frameSplitter
	// answerDeadline is set by the first write after the last read, and is otherwise zero.
	answerDeadline time.Duration
	// isIdle is set if the connection has carried nothing since the last search.
	isIdle bool
}

func newConnection(raw net.Conn) *connection {
	if pollable, ok := raw.(PollableConn); ok {
		if socket, err := pollable.SyscallConn(); err == nil {
			return &connection{Conn: raw, pollable: pollable, socket: socket}
		}
	}
	return &connection{Conn: raw}
}

// serve returns once the connection has its own goroutine, or is closed.
func (n *network) serve(raw net.Conn) {
	conn, peer, err := n.openConnection(raw, false)
	if err == nil {
		n.attachConnection(peer.From.Address, conn)
	} else if !isConnectionError(err) {
		n.runner.config.Logger.Warn("rejected a membership connection", "remote_address", raw.RemoteAddr(), "error", err)
	}
}

func isConnectionError(err error) bool {
	var networkError net.Error
	return errors.As(err, &networkError) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrClosed)
}

// openConnection exchanges hellos. It closes raw on failure; otherwise attachConnection must follow.
func (n *network) openConnection(raw net.Conn, isDialer bool) (*connection, *hello, error) {
	timeout := 4 * n.timeout // An acceptor cannot know how many nodes are about to join.
	if isDialer {
		timeout = n.getHandshakeTimeout()
	}
	n.mutex.Lock()
	if n.isClosed {
		n.mutex.Unlock()
		return nil, nil, errors.Join(ErrClosed, raw.Close())
	}
	conn := newConnection(raw)
	n.conns[conn] = true
	n.readers.Add(1)
	err := raw.SetDeadline(time.Now().Add(timeout))
	n.mutex.Unlock()

	var peer *hello
	if err == nil {
		peer, err = n.exchangeHellos(conn, isDialer)
	}
	n.mutex.Lock()
	if err == nil && !n.isClosed { // Otherwise close has set a deadline that must stay.
		err = raw.SetDeadline(time.Time{})
	}
	n.mutex.Unlock()
	if err != nil {
		n.closeConnection(conn)
		return nil, nil, err
	}
	return conn, peer, nil
}

// exchangeHellos answers even an incompatible dialer, so that both sides can name the cause.
func (n *network) exchangeHellos(conn *connection, isDialer bool) (*hello, error) {
	frame := appendFrame(nil, &n.hello)
	if isDialer {
		if _, err := conn.Write(frame); err != nil {
			return nil, err
		}
	}
	body, err := readHelloFrame(conn)
	if err != nil {
		return nil, err
	}
	if !isDialer {
		if _, err := conn.Write(frame); err != nil {
			return nil, err
		}
	}
	peer, err := decodeJSON[hello](body)
	if err != nil {
		return nil, err
	}
	return peer, n.hello.checkPeer(peer)
}

func (n *network) attachConnection(address string, conn *connection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.getLink(address)
	// The peer may still send on the previous one, which ends when it is idle.
	conn.link, l.conn, l.dialError, l.dialBackoff = l, conn, nil, backoff{}
	n.scheduleLink(l)
	go n.runReader(conn) // The handshake has grown the stack of the present goroutine.
}

func (n *network) runDispatcher() {
	ticker := time.NewTicker(idleTimeoutFactor * n.runner.config.FailureTimeout)
	defer ticker.Stop()
	for {
		select {
		case frame := <-n.frames:
			n.dispatchFrame(frame)
		case <-ticker.C:
			n.closeIdleConnections()
			n.deleteIdleLinks()
		case <-n.runner.stopped.Done():
			return
		}
	}
}

// closeIdleConnections frees what a search for the coordinator has left.
// Connections between voters stay, since an election must not wait for handshakes.
func (n *network) closeIdleConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, l := range n.links {
		if l.isVoter && l.conn != nil {
			l.conn.isIdle = false
		}
	}
	for conn := range n.conns {
		if conn.isIdle {
			abortConnection(conn)
		}
		conn.isIdle = true
	}
}

// abortConnection makes the reader of conn close it. Close itself can block on a TLS alert.
func abortConnection(conn *connection) {
	_ = conn.SetDeadline(time.Unix(1, 0))
	if conn.socket != nil { // This wakes the poller, and sends nothing. It fails if conn has already ended.
		_ = conn.socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
}

func (n *network) dropConnection(conn *connection) {
	n.mutex.Lock()
	l := conn.link
	wasCurrent := l.conn == conn
	if wasCurrent {
		l.conn = nil
	}
	n.mutex.Unlock()
	abortConnection(conn)
	if wasCurrent {
		n.runner.step(func(m *Machine) { m.HandleDisconnect(l.address) })
	}
}

func (n *network) closeConnection(conn *connection) {
	_ = conn.Close() // Nothing depends on delivery.
	n.mutex.Lock()
	delete(n.conns, conn)
	n.mutex.Unlock()
	n.readers.Done()
}
