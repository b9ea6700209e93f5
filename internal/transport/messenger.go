package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedMessageCount bounds the queue of one address. The oldest message is dropped.
	maxQueuedMessageCount = 64
	// flushTimeout bounds the time for which Messenger.Close sends the remaining messages.
	flushTimeout = 200 * time.Millisecond
	// maxPooledBufferLength holds the compressed state of a thousand members.
	maxPooledBufferLength = 128 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Message is one immutable datagram of a Messenger.
type Message interface {
	// AppendTo appends the encoded message to buffer.
	AppendTo(buffer []byte) []byte
	// Replaces reports whether the message makes earlier, a Message in the same queue, useless.
	Replaces(earlier any) bool
	// IsUrgent reports whether the receiver's connection must stay open while idle, and must never wait for others.
	IsUrgent() bool
}

// MessengerTimeouts holds the timeouts of a Messenger.
type MessengerTimeouts struct {
	// Dial bounds a dial with its handshake, and also a write.
	Dial time.Duration
	// A connection is replaced if the peer has sent nothing since a write a random time between MinAnswer
	// and MaxAnswer ago. After a partition, TCP's retransmission backoff could otherwise outlast a lease.
	MinAnswer, MaxAnswer time.Duration
	// Overload extends that time while the peer's kernel has acknowledged all data. The path then works, and a
	// handshake would add to the load that delays the answer.
	Overload time.Duration
	// MaxRedial bounds the backoff after failed dials, since the peer may be failing because of so many.
	MaxRedial time.Duration
	// Idle is the interval between two searches for unused connections and addresses.
	Idle time.Duration
}

// MessengerOptions configures a Messenger. Its functions are called from any goroutine. The handlers may call Send.
type MessengerOptions struct {
	Transport *Transport
	// Address is the one at which peers reach this node.
	Address     string
	GetTimeouts func() MessengerTimeouts
	// IdentifyPeer returns the nonzero ID of the process that has sent data, the first message on a connection.
	// If it is nil, all peers that claim one address count as the same.
	IdentifyPeer func(data []byte) uint64
	// HandleMessages receives encoded messages of one connection, oldest first, which are valid only during the call.
	// The first has waited for inputDelay behind other connections. An error closes the connection.
	HandleMessages func(messages [][]byte, inputDelay time.Duration) error
	// HandleDisconnect reports that the connection to address broke or could not be made.
	HandleDisconnect func(address string)
	// HandleRefusal reports instead that address refused an attempt that began dialDuration ago.
	HandleRefusal func(address string, dialDuration time.Duration)
}

// Messenger carries the messages of ChannelMembership on a best-effort basis. It uses the newest connection
// to an address, whichever side made it, and dials when there is none. It runs in goroutines of its own, so that
// no event loop can delay it, and is safe for concurrent use.
type Messenger struct {
	options MessengerOptions
	// ctx ends with Close.
	ctx              context.Context
	cancel           context.CancelFunc
	readers, writers sync.WaitGroup
	// turnMutex makes the connections without urgent messages take turns. An urgent message then waits for at most one turn.
	turnMutex sync.Mutex

	mutex     sync.Mutex
	isClosing bool
	outboxes  map[string]*outbox
	conns     map[*messengerConn]bool
}

// outbox is the queue of one address.
type outbox struct {
	address string
	conn    *messengerConn
	queue   []Message
	// conns has all connections under the address, oldest first. dialedOutbox uses only those that this node has
	// dialed. Both are set only in the outbox that Messenger.outboxes has.
	conns        []*messengerConn
	dialedOutbox *outbox
	// isDirect is set for the outbox of a single connection, which never dials.
	isDirect bool
	// hasWriter and hasDialer are set while such a goroutine runs, and isUrgent from the first urgent message.
	hasWriter, hasDialer, isUrgent bool
	// isIdle is set if the outbox has had no use and no connection since the last search.
	isIdle bool
	// dialError is the last of failureCount failed dials in a row. Refusals do not count.
	dialError    error
	failureCount int
}

// NewMessenger returns a Messenger without connections.
func NewMessenger(options MessengerOptions) *Messenger {
	m := &Messenger{options: options, outboxes: map[string]*outbox{}, conns: map[*messengerConn]bool{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.readers.Go(func() {
		for m.sleep(options.GetTimeouts().Idle) {
			m.removeIdleEntries()
		}
	})
	return m
}

// sleep returns false if the Messenger is closed before duration has passed.
func (m *Messenger) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-m.ctx.Done():
		return false
	}
}

// Send queues message for address. It never blocks.
func (m *Messenger) Send(address string, message Message) { m.SendToPeer(address, 0, message) }

// enqueueMessage requires m.mutex.
func (m *Messenger) enqueueMessage(box *outbox, message Message) {
	if m.isClosing {
		return
	}
	box.queue = slices.DeleteFunc(box.queue, func(earlier Message) bool { return message.Replaces(earlier) })
	box.queue = append(box.queue[max(0, len(box.queue)+1-maxQueuedMessageCount):], message)
	if conn := box.conn; conn != nil && m.isAnswerOverdue(conn) {
		_ = conn.Close() // Its reader then ends.
		detachConnection(conn)
	}
	m.scheduleOutbox(box)
}

// isAnswerOverdue requires m.mutex.
func (m *Messenger) isAnswerOverdue(conn *messengerConn) bool {
	if conn.answerDeadline.IsZero() {
		return false
	}
	delay := time.Since(conn.answerDeadline)
	return delay > 0 && (delay > m.options.GetTimeouts().Overload || conn.hasUnacknowledgedData())
}

// getOutbox requires m.mutex.
func (m *Messenger) getOutbox(address string) *outbox {
	if m.outboxes[address] == nil {
		m.outboxes[address] = &outbox{address: address}
	}
	m.outboxes[address].isIdle = false
	return m.outboxes[address]
}

// scheduleOutbox starts the writer or the dialer that box needs. They are separate, so that a dial that
// gets no answer does not delay the use of a connection from the peer. It requires m.mutex.
func (m *Messenger) scheduleOutbox(box *outbox) {
	switch {
	case len(box.queue) == 0 || m.ctx.Err() != nil:
	case box.conn != nil && !box.hasWriter:
		box.hasWriter = true
		m.writers.Go(func() { m.writeQueue(box) })
	case box.conn == nil && !box.hasDialer && !box.isDirect:
		box.hasDialer = true
		var delay time.Duration
		if box.failureCount > 0 && !box.isUrgent {
			const maxHalvingCount = 4
			delay = rand.N(1 + m.options.GetTimeouts().MaxRedial>>max(0, maxHalvingCount-box.failureCount))
		}
		m.writers.Go(func() { m.dialOutbox(box, delay) })
	}
}

// writeQueue writes the messages that box has now.
func (m *Messenger) writeQueue(box *outbox) {
	timeouts := m.options.GetTimeouts()
	m.mutex.Lock()
	conn, messages := box.conn, box.queue
	if conn != nil {
		box.queue, conn.isIdle = nil, false
		if conn.answerDeadline.IsZero() {
			conn.answerDeadline = time.Now().Add(timeouts.MinAnswer + rand.N(1+timeouts.MaxAnswer-timeouts.MinAnswer))
		}
	}
	m.mutex.Unlock()

	if conn != nil && writeFrames(conn, messages, timeouts.Dial) != nil {
		m.dropConnection(conn)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	box.hasWriter = false
	m.scheduleOutbox(box)
}

func writeFrames(conn *messengerConn, messages []Message, timeout time.Duration) error {
	buffer, _ := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	data := (*buffer)[:0]
	for _, message := range messages {
		start := len(data)
		data = message.AppendTo(append(data, make([]byte, frameHeaderLength)...))
		binary.LittleEndian.PutUint32(data[start:], uint32(len(data)-start-frameHeaderLength))
	}
	if cap(data) <= maxPooledBufferLength {
		*buffer = data
	}
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	_ = conn.SetWriteDeadline(time.Now().Add(timeout)) // If it fails, so does Write.
	_, err := conn.Write(data)
	return err
}

// dialOutbox makes one attempt after delay, unless the peer has connected meanwhile.
func (m *Messenger) dialOutbox(box *outbox, delay time.Duration) {
	m.sleep(delay)
	m.mutex.Lock()
	if box.conn == nil && len(box.queue) > 0 {
		last := box.queue[len(box.queue)-1]
		m.mutex.Unlock()
		startTime := time.Now()
		if conn, err := m.dial(box.address); err == nil {
			m.attachConnection(box.address, &messengerConn{Conn: conn, isDialed: true})
		} else {
			m.handleDialFailure(box, last, startTime, err)
		}
		m.mutex.Lock()
	}
	box.hasDialer = false
	m.scheduleOutbox(box)
	m.mutex.Unlock()
}

// dial sends this node's address as the first frame, so that the peer can reply on the same connection.
func (m *Messenger) dial(address string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(m.ctx, m.options.GetTimeouts().Dial)
	defer cancel()
	socket, err := m.options.Transport.connectSocket(ctx, address, connectTimeout, safeSegmentLength)
	if err != nil {
		return nil, err
	}
	greeting := binary.LittleEndian.AppendUint32(nil, uint32(len(m.options.Address)))
	greeting = append(greeting, m.options.Address...)
	return m.options.Transport.runClientHandshake(ctx, socket, ChannelMembership, greeting)
}

// handleDialFailure drops the messages up to last, which preceded the attempt at startTime, and reports err.
func (m *Messenger) handleDialFailure(box *outbox, last Message, startTime time.Time, err error) {
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	m.mutex.Lock()
	if box.conn != nil || m.ctx.Err() != nil {
		m.mutex.Unlock()
		return
	}
	isFirstFailure := box.failureCount == 0
	box.queue = slices.Delete(box.queue, 0, slices.Index(box.queue, last)+1)
	box.dialError, box.failureCount = err, box.failureCount+1
	if isRefused {
		box.dialError, box.failureCount = nil, 0
	}
	m.mutex.Unlock()
	if isRefused {
		m.options.HandleRefusal(box.address, time.Since(startTime))
		return
	}
	if isFirstFailure {
		m.options.Transport.options.Logger.Warn("cannot connect for membership", "address", box.address, "error", err)
	}
	m.options.HandleDisconnect(box.address)
}

// GetDialError returns the failure of one address that cannot be dialed, or nil.
func (m *Messenger) GetDialError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(m.outboxes)) {
		if err := m.outboxes[address].dialError; err != nil {
			return fmt.Errorf("cannot connect to %s: %w", address, err)
		}
	}
	return nil
}

// removeIdleEntries closes the connections that a search for the coordinator or a probe has
// left, and forgets unused addresses, since replaced machines may each have a new one.
func (m *Messenger) removeIdleEntries() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for conn := range m.conns {
		if isUrgent := conn.outbox.isUrgent && conn.outbox.conn == conn; conn.isIdle && !isUrgent {
			_ = conn.Close()
		}
		conn.isIdle, conn.outbox.isIdle = true, false
	}
	for address, box := range m.outboxes {
		if box.isIdle && !box.isSending() {
			delete(m.outboxes, address)
		}
		box.isIdle = true
	}
}

// Close waits briefly for the queued messages, closes all connections, and returns once no handler runs.
func (m *Messenger) Close() {
	m.mutex.Lock()
	m.isClosing = true
	m.mutex.Unlock()
	for deadline := time.Now().Add(flushTimeout); m.isSending() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	m.mutex.Lock()
	m.cancel()
	for conn := range m.conns {
		_ = conn.Close()
	}
	m.mutex.Unlock()
	m.writers.Wait()
	m.readers.Wait()
}

func (m *Messenger) isSending() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, box := range m.outboxes {
		if box.isSending() {
			return true
		}
	}
	return false
}

func (box *outbox) isSending() bool {
	return box.hasWriter || box.hasDialer || box.dialedOutbox != nil && box.dialedOutbox.isSending()
}
