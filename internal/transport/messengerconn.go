package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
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
	outbox *outbox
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
	m.attachConnection(address, conn)
}

func (m *Messenger) logInvalidFrame(conn *Conn, err error) {
	if errors.Is(err, errInvalidFrame) {
		m.options.Transport.options.Logger.Warn("closed a membership connection",
			"address", conn.RemoteAddr(), "error", err)
	}
}

func (m *Messenger) attachConnection(address string, established *Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		_ = established.Close()
		return
	}
	box := m.getOutbox(address)
	// The peer may still send on the previous connection, which ends when it is idle.
	conn := &messengerConn{Conn: established, outbox: box}
	m.conns[conn] = true
	box.conn, box.dialError, box.failureCount = conn, nil, 0
	m.scheduleOutbox(box)
	m.readers.Go(func() {
		m.logInvalidFrame(established, m.receiveMessages(conn))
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
	m.mutex.Lock()
	// Replies take the connection on which the peer was last heard.
	conn.answerDeadline, conn.isIdle, conn.outbox.conn = time.Time{}, false, conn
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
	if wasCurrent {
		conn.outbox.conn = nil
	}
	m.mutex.Unlock()
	if wasCurrent {
		m.options.HandleDisconnect(conn.outbox.address)
	}
}
