package membership

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedMessages bounds the queue of one address. The oldest message is dropped.
	maxQueuedMessages = 64
	// flushTimeout bounds the time for which Close sends the remaining messages.
	flushTimeout = 200 * time.Millisecond
	// readBufferLength holds a grant, and is small because a coordinator has one for each member.
	readBufferLength = 2 << 10
)

// network sends messages on a best-effort basis. It uses the newest connection
// to an address, whichever side made it, and dials when there is none.
type network struct {
	runner *Runner
	hello  hello
	// timeout bounds a dial, and the time for which a peer may answer nothing.
	timeout time.Duration

	mutex    sync.Mutex
	isClosed bool
	links    map[string]*link
	conns    map[net.Conn]bool
	writers  sync.WaitGroup
	readers  sync.WaitGroup
}

// link is the outgoing queue of one address.
type link struct {
	address   string
	conn      *connection
	queue     []*Message
	isWriting bool
	// dialError is the failure of the last dial, unless that was refused.
	dialError error
}

type connection struct {
	net.Conn
	reader *bufio.Reader
	// unansweredTime is the time of the first write after the last read, or zero.
	unansweredTime time.Duration
}

func newNetwork(r *Runner) *network {
	return &network{
		runner: r, timeout: r.config.FailureTimeout / 2, links: map[string]*link{}, conns: map[net.Conn]bool{},
		hello: hello{
			MinVersion: minProtocolVersion, MaxVersion: maxProtocolVersion,
			ClusterID: r.config.ClusterID, From: Peer{Node: r.config.Node, Address: r.config.Address},
		},
	}
}

// getLink requires n.mutex.
func (n *network) getLink(address string) *link {
	if n.links[address] == nil {
		n.links[address] = &link{address: address}
	}
	return n.links[address]
}

// send never blocks.
func (n *network) send(message *Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.getLink(message.To.Address)
	l.queue = append(l.queue[max(0, len(l.queue)+1-maxQueuedMessages):], message)
	if !l.isWriting {
		l.isWriting = true
		n.writers.Go(func() { n.writeQueue(l) })
	}
}

func (n *network) writeQueue(l *link) {
	for {
		conn, messages := n.takeQueue(l)
		if len(messages) == 0 {
			return
		}
		if conn == nil {
			if conn = n.dial(l, messages[0].To.Node); conn == nil {
				continue
			}
		}
		var buffer []byte
		for _, message := range messages {
			buffer = appendFrame(buffer, message)
		}
		_ = conn.SetWriteDeadline(time.Now().Add(n.timeout)) // If it fails, so does Write.
		if _, err := conn.Write(buffer); err != nil {
			n.dropConnection(l, conn)
		}
	}
}

// takeQueue returns the queued messages, and the connection for them or nil.
func (n *network) takeQueue(l *link) (*connection, []*Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	messages := l.queue
	if l.queue = nil; len(messages) == 0 || n.isClosed {
		l.isWriting = false
		return nil, nil
	}
	if l.conn == nil {
		return nil, messages
	}
	// After a partition TCP's retransmission backoff can outlast a lease, so a
	// connection on which the peer has gone silent is replaced.
	if now := n.runner.config.Now(); l.conn.unansweredTime == 0 {
		l.conn.unansweredTime = now
	} else if now-l.conn.unansweredTime > n.timeout {
		abortConnection(l.conn)
		l.conn = nil
	}
	return l.conn, messages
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

// dial returns nil after it has reported a failure to the machine.
func (n *network) dial(l *link, node uint32) *connection {
	dialTime := n.runner.config.Now()
	ctx, cancel := context.WithTimeout(n.runner.stopped, n.timeout)
	defer cancel()
	var conn *connection
	raw, err := n.runner.config.Dial(ctx, node, l.address)
	if err == nil {
		conn, _, err = n.openConnection(raw, true)
	}
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	n.mutex.Lock()
	isNewFailure := l.dialError == nil && n.runner.stopped.Err() == nil
	if l.dialError = err; isRefused {
		l.dialError = nil
	}
	n.mutex.Unlock()
	switch {
	case err == nil:
		n.attachConnection(l.address, conn)
		go n.readMessages(l, conn)
	case isRefused:
		n.runner.step(func(m *Machine) { m.HandleRefusal(l.address, dialTime) })
	default:
		if isNewFailure {
			n.runner.config.Logger.Warn("cannot connect for membership", "address", l.address, "error", err)
		}
		n.runner.step(func(m *Machine) { m.HandleDisconnect(l.address) })
	}
	return conn
}

// getDialFailure describes one address that cannot be dialed, or returns "".
func (n *network) getDialFailure() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(n.links)) {
		if l := n.links[address]; l.dialError != nil && l.conn == nil {
			return fmt.Sprintf("cannot connect to %s: %v", address, l.dialError)
		}
	}
	return ""
}

func (n *network) serve(raw net.Conn) {
	conn, peer, err := n.openConnection(raw, false)
	if err != nil {
		if !isConnectionError(err) {
			n.runner.config.Logger.Warn("rejected a membership connection", "remote_address", raw.RemoteAddr(), "error", err)
		}
		return
	}
	n.readMessages(n.attachConnection(peer.From.Address, conn), conn)
}

func isConnectionError(err error) bool {
	var networkError net.Error
	return errors.As(err, &networkError) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrClosed)
}

// openConnection exchanges hellos. It closes raw on failure; otherwise readMessages must follow.
func (n *network) openConnection(raw net.Conn, isDialer bool) (*connection, *hello, error) {
	n.mutex.Lock()
	if n.isClosed {
		n.mutex.Unlock()
		return nil, nil, errors.Join(ErrClosed, raw.Close())
	}
	n.conns[raw] = true
	n.readers.Add(1)
	err := raw.SetDeadline(time.Now().Add(n.timeout))
	n.mutex.Unlock()

	conn := &connection{Conn: raw, reader: bufio.NewReaderSize(raw, readBufferLength)}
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
	body, err := readFrame(conn.reader, maxHelloLength)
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

func (n *network) attachConnection(address string, conn *connection) *link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.getLink(address)
	l.conn = conn // The peer may still send on the previous one, which ends when either side drops it.
	return l
}

func (n *network) readMessages(l *link, conn *connection) {
	defer n.closeConnection(conn)
	defer n.dropConnection(l, conn)
	for {
		var message *Message
		body, err := readFrame(conn.reader, maxFrameLength)
		if err == nil {
			message, err = decodeMessage(body)
		}
		if err != nil {
			if !isConnectionError(err) {
				n.runner.config.Logger.Warn("closed a membership connection", "address", l.address, "error", err)
			}
			return
		}
		n.mutex.Lock()
		// Replies take the connection on which the peer was last heard.
		conn.unansweredTime, l.conn = 0, conn
		n.mutex.Unlock()
		n.runner.step(func(m *Machine) { m.Receive(message) })
	}
}

func (n *network) closeConnection(conn *connection) {
	_ = conn.Close() // Nothing depends on delivery.
	n.mutex.Lock()
	delete(n.conns, conn.Conn)
	n.mutex.Unlock()
	n.readers.Done()
}

// flush waits briefly for the queued messages. No send may follow.
func (n *network) flush() {
	flushed := make(chan struct{})
	go func() {
		n.writers.Wait()
		close(flushed)
	}()
	select {
	case <-flushed:
	case <-time.After(flushTimeout):
	}
}

func (n *network) close() {
	n.mutex.Lock()
	n.isClosed = true
	for conn := range n.conns {
		abortConnection(conn)
	}
	n.mutex.Unlock()
	n.readers.Wait()
	n.writers.Wait()
}
