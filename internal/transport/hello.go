package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// futureViewTimeout is how long a connection waits for the view in which its
// sender has seen both members.
const futureViewTimeout = 2 * time.Second

// hello is the first message of a lock connection, from the dialer.
type hello struct {
	SenderID, ReceiverID                   view.MemberID
	SenderIncarnation, ReceiverIncarnation uint64
	Epoch, WorkerVersion                   uint32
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
	return sender != nil && sender.Incarnation == message.SenderIncarnation &&
		receiver.Incarnation == message.ReceiverIncarnation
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
		isCurrent := current.view != nil && current.view.Epoch >= message.Epoch &&
			current.view.Workers.Version() >= message.WorkerVersion
		if isCurrent || current.matchesHello(message) {
			return
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
}
