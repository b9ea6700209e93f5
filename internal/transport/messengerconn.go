package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	// A frame is a little-endian 32-bit length and that many bytes.
	frameHeaderLength = 4
	maxFrameLength    = 64 << 20
	maxAddressLength  = 1 << 10
	// readBufferLength holds a renewal. It is small because a coordinator has one buffer for each member.
	readBufferLength = 1 << 10
)

var errInvalidFrame = errors.New("invalid frame")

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

// readFrame returns the body of the next frame, in buffer if it fits.
func readFrame(reader io.Reader, buffer []byte, maxLength int) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:frameHeaderLength]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(buffer))
	if length > maxLength {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", errInvalidFrame, length, maxLength)
	}
	if length > len(buffer) {
		buffer = make([]byte, length)
	}
	_, err := io.ReadFull(reader, buffer[:length])
	return buffer[:length], err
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
	buffer := make([]byte, readBufferLength)
	for {
		data, err := readFrame(conn, buffer, maxFrameLength)
		if err != nil {
			return err
		}
		if err := m.deliverMessage(conn, data); err != nil {
			return fmt.Errorf("%w: %w", errInvalidFrame, err)
		}
	}
}

func (m *Messenger) deliverMessage(conn *messengerConn, data []byte) error {
	peerID := conn.peerID // Only this goroutine writes it.
	if peerID == 0 && m.options.IdentifyPeer != nil {
		peerID = m.options.IdentifyPeer(data)
	}
	m.mutex.Lock()
	conn.answerDeadline, conn.isIdle, conn.peerID = time.Time{}, false, peerID
	conn.outbox.updateRoute(conn)
	m.scheduleOutbox(conn.outbox)
	isUrgent := conn.outbox.isUrgent
	m.mutex.Unlock()
	if !isUrgent {
		m.turnMutex.Lock()
		defer m.turnMutex.Unlock()
	}
	return m.options.HandleMessage(data)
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
