package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/view"
)

// futureViewTimeout is how long a connection waits for the view in which its
// sender has seen both members.
const futureViewTimeout = 2 * time.Second

// hello is the first message of a lock connection, from the dialer.
type hello struct {
	SenderID, ReceiverID                   view.MemberID
	SenderIncarnation, ReceiverIncarnation uint64
	Epoch                                  uint32
}

func encodeHello(message hello) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, message) // fails only for a type without a fixed size
	return encoded
}

// helloAnswer is the one-byte answer to hello.
type helloAnswer byte

const (
	answerAccepted helloAnswer = iota
	// answerNotMember: the receiver's view lacks one of the two incarnations.
	answerNotMember
	// answerDialing: the receiver has the lower ID and is dialing the sender.
	answerDialing
)

func (a helloAnswer) String() string {
	switch a {
	case answerNotMember:
		return "its view lacks one of the two incarnations"
	case answerDialing:
		return "it is dialing this node"
	}
	return fmt.Sprintf("answer %d", byte(a))
}

// publishedView is the mesh's view as goroutines outside the loop see it.
type publishedView struct {
	view *view.View
	self view.MemberID
	// replaced is closed when there is a newer publishedView.
	replaced chan struct{}
}

func (p *publishedView) matchesHello(message hello) bool {
	if p.view == nil || message.ReceiverID != p.self || message.SenderID == p.self {
		return false
	}
	sender, receiver := p.view.FindMember(message.SenderID), p.view.FindMember(p.self)
	return sender != nil && sender.Incarnation == message.SenderIncarnation && receiver.Incarnation == message.ReceiverIncarnation
}

// detachedConn is a connection on its way from a goroutine to the loop.
type detachedConn struct {
	records    recordLayer
	descriptor int
}

// detachConn runs exchange, which may block on conn, and then takes the socket
// from the Go runtime. It closes conn on failure.
func detachConn(ctx context.Context, conn *Conn, exchange func() error) (*detachedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, otherLimits.timeout)
	defer cancel()
	socket, _ := conn.Conn.(*net.TCPConn)
	defer conn.releaseCharge()
	defer socket.Close()
	conn.isDetaching = true
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := exchange(); err != nil {
		return nil, err
	}
	if len(conn.unread) > 0 || len(conn.partialRecord) > 0 || conn.readError != nil {
		return nil, errors.Join(errors.New("more input follows the hello or its answer"), conn.readError)
	}
	descriptor, err := eventloop.TakeDescriptor(socket)
	if err != nil {
		return nil, err
	}
	return &detachedConn{records: conn.records, descriptor: descriptor}, nil
}

// HandleConnection is the Handler of ChannelLock. It is safe for concurrent use.
func (m *Mesh) HandleConnection(ctx context.Context, conn *Conn) {
	var message hello
	detached, err := detachConn(ctx, conn, func() error { return binary.Read(conn, binary.LittleEndian, &message) })
	if err != nil {
		m.options.Logger.Debug("no hello on a lock connection", "address", conn.RemoteAddr(), "error", err)
		return
	}
	m.waitForView(ctx, message)
	if !m.options.Loop.Post(func() { m.acceptConnection(detached, message) }) {
		eventloop.CloseDescriptor(detached.descriptor)
	}
}

func (m *Mesh) waitForView(ctx context.Context, message hello) {
	ctx, cancel := context.WithTimeout(ctx, futureViewTimeout)
	defer cancel()
	for ctx.Err() == nil {
		current := m.published.Load()
		if current.matchesHello(message) || current.view != nil && current.view.Epoch >= message.Epoch {
			return
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
}
