package transport

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	maxAddressLength = 1 << 10
	// minBacklogDelay is the wait for a turn from which a peer may have sent a further message.
	minBacklogDelay = 100 * time.Millisecond
)

// messengerConn is a connection of a Messenger, whose mutex protects its fields.
type messengerConn struct {
	*Conn
	// outbox is that of the peer's address. directOutbox has the messages for this connection alone, or is nil.
	outbox, directOutbox *outbox
	isDialed             bool
	// peerID is the result of MessengerOptions.IdentifyPeer, and zero before the first message.
	peerID uint64
	// writeMutex keeps the frames of two outboxes apart. It is not protected by the Messenger's mutex.
	writeMutex sync.Mutex
	// answerDeadline is set by the first write after the last read, and is otherwise zero.
	answerDeadline time.Time
	// isIdle is set if the connection has carried nothing since the last search.
	isIdle bool
}

// HandleConnection is the Handler of ChannelMembership.
func (m *Messenger) HandleConnection(ctx context.Context, conn *Conn) {
	ctx, cancel := context.WithTimeout(ctx, membershipLimits.timeout)
	defer cancel()
	cancelClose := context.AfterFunc(ctx, func() { _ = conn.Close() })
	greeting, err := readFrame(conn, make([]byte, frameHeaderLength), maxAddressLength)
	cancelClose()
	address := string(greeting)
	if err == nil && (address == "" || strings.ContainsFunc(address, unicode.IsControl)) {
		err = fmt.Errorf("%w: the peer's address %q is empty or has a control character", errInvalidFrame, address)
	}
	if err != nil {
		m.logInvalidFrame(conn, err)
		_ = conn.Close()
		return
	}
	m.attachConnection(address, &messengerConn{Conn: conn})
}

func (m *Messenger) logInvalidFrame(conn *Conn, err error) {
	if errors.Is(err, errInvalidFrame) {
		m.options.Transport.options.Logger.Warn("closed a membership connection",
			"address", conn.RemoteAddr(), "error", err)
	}
}

func (m *Messenger) attachConnection(address string, conn *messengerConn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	box := m.getOutbox(address)
	// The peer may still send on the previous connection, which ends when it is idle.
	conn.outbox, m.conns[conn] = box, true
	box.conns, box.dialError, box.failureCount = append(box.conns, conn), nil, 0
	box.updateRoute(conn)
	m.scheduleOutbox(box)
	if dialed := box.dialedOutbox; dialed != nil && conn.isDialed {
		dialed.conn, dialed.dialError, dialed.failureCount = conn, nil, 0
		m.scheduleOutbox(dialed)
	}
	m.readers.Go(func() {
		m.logInvalidFrame(conn.Conn, m.receiveMessages(conn))
		m.dropConnection(conn)
	})
}

// receiveMessages returns the error that ends conn.
func (m *Messenger) receiveMessages(conn *messengerConn) error {
	reader := newFrameReader(conn.Conn)
	for {
		data, err := reader.readFrame()
		if err != nil {
			return err
		}
		if err := m.deliverMessages(conn, reader, data); err != nil {
			return fmt.Errorf("%w: %w", errInvalidFrame, err)
		}
	}
}

// deliverMessages passes first to the handler. After a long wait for its turn it adds what has arrived meanwhile, so that the
// handler can skip outdated messages. The delay of an overloaded receiver is then one round of turns, and does not accumulate.
func (m *Messenger) deliverMessages(conn *messengerConn, reader *frameReader, first []byte) error {
	peerID := conn.peerID // Only this goroutine writes it.
	if peerID == 0 && m.options.IdentifyPeer != nil {
		peerID = m.options.IdentifyPeer(first)
	}
	m.mutex.Lock()
	conn.answerDeadline, conn.isIdle, conn.peerID = time.Time{}, false, peerID
	conn.outbox.updateRoute(conn)
	m.scheduleOutbox(conn.outbox)
	isUrgent := conn.outbox.isUrgent
	m.mutex.Unlock()
	messages := [][]byte{first}
	if isUrgent {
		return m.options.HandleMessages(messages, 0)
	}
	arrivalTime := time.Now()
	m.turnMutex.Lock()
	defer m.turnMutex.Unlock()
	inputDelay := time.Since(arrivalTime)
	if inputDelay >= minBacklogDelay {
		messages = reader.appendArrivedFrames(messages)
	}
	return m.options.HandleMessages(messages, inputDelay)
}

func (m *Messenger) dropConnection(conn *messengerConn) {
	_ = conn.Close() // Nothing depends on delivery.
	m.mutex.Lock()
	delete(m.conns, conn)
	wasCurrent := conn.outbox.conn == conn
	detachConnection(conn)
	m.mutex.Unlock()
	if wasCurrent {
		m.options.HandleDisconnect(conn.outbox.address)
	}
}
