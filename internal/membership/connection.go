package membership

import (
	"bufio"
	"errors"
	"io"
	"net"
	"time"
)

const (
	// readBufferLength holds a renewal, and is small because a coordinator has one for each member.
	readBufferLength = 576
	// maxQueuedFrames bounds the frames that wait for the dispatcher.
	maxQueuedFrames = 256
	// idleTimeoutFactor failure timeouts pass between two searches for idle connections.
	idleTimeoutFactor = 3
)

type connection struct {
	net.Conn
	// answerDeadline is set by the first write after the last read, and is otherwise zero.
	answerDeadline time.Duration
	// isIdle is set if the connection has carried nothing since the last search.
	isIdle bool
}

type receivedFrame struct {
	link *link
	conn *connection
	body []byte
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
	conn := &connection{Conn: raw}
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
	body, err := readFrame(conn, maxHelloLength)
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
	l.conn, l.dialError, l.dialBackoff = conn, nil, backoff{}
	n.scheduleLink(l)
	go n.readFrames(l, conn) // The handshake has grown the stack of the present goroutine.
}

// readFrames leaves the frames of a coordinator's members to the dispatcher, so
// that its own stack stays small and the voters' frames need not wait for them.
func (n *network) readFrames(l *link, conn *connection) {
	defer n.closeConnection(conn)
	defer n.dropConnection(l, conn)
	reader := bufio.NewReaderSize(conn, readBufferLength)
	for {
		body, err := readFrame(reader, maxFrameLength)
		if err != nil {
			if !isConnectionError(err) {
				n.logClosure(l, err)
			}
			return
		}
		n.mutex.Lock()
		// Replies take the connection on which the peer was last heard.
		conn.answerDeadline, conn.isIdle, l.conn = 0, false, conn
		isDirect := l.isVoter || len(n.conns) <= smallClusterSize
		n.mutex.Unlock()
		frame := receivedFrame{link: l, conn: conn, body: body}
		if isDirect {
			n.dispatchFrame(frame)
			continue
		}
		select {
		case n.frames <- frame:
		case <-n.runner.stopped.Done():
			return
		}
	}
}

func (n *network) logClosure(l *link, err error) {
	n.runner.config.Logger.Warn("closed a membership connection", "address", l.address, "error", err)
}

func (n *network) dispatchFrame(frame receivedFrame) {
	message, err := decodeMessage(frame.body)
	if err != nil {
		n.logClosure(frame.link, err)
		abortConnection(frame.conn)
		return
	}
	n.runner.step(func(m *Machine) { m.Receive(message) })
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
func abortConnection(conn net.Conn) { _ = conn.SetDeadline(time.Unix(1, 0)) }

func (n *network) dropConnection(l *link, conn *connection) {
	n.mutex.Lock()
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
