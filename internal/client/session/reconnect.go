package session

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// These bound the delay between two attempts to reach the next daemon.
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = time.Second
	// reconnectDelayPerClient limits the rate of all attempts of a process.
	reconnectDelayPerClient = 5 * time.Millisecond
	// connectTimeout bounds the connect of each attempt.
	connectTimeout = time.Second
	// The client tries for restartTimeoutPercent of failure_timeout, but at most for overduePercent of it beyond its
	// lease. It must report a loss before 47% beyond, when another node may get the locks under lease fencing.
	restartTimeoutPercent = 105
	overduePercent        = 40
)

// errDaemonReport starts the error for an EventFatal.
var errDaemonReport = errors.New("the daemon reported")

// reconnectingCount is the number of this process's clients that wait for a daemon.
var reconnectingCount atomic.Int64

// replayer speaks to the next daemon while the client is paused.
type replayer struct {
	client *Client
	paused *pausedState

	connection *unixsocket.DirectConn
	// version, token and timeoutMilliseconds are those of the last EventWelcome.
	version             uint16
	token               uint64
	timeoutMilliseconds uint32
	// isResuming says that the daemon has accepted the old session.
	isResuming bool
	// input is the part of buffer that is read and not decoded yet.
	buffer, input []byte
	event         wire.Event

	// handles holds the new handles by record, and events the frames that the client applies after the pause.
	handles [][KindCount]uint32
	events  []byte
}

// reconnectAndReplay returns nil once the connection can take the client's requests.
func (p *replayer) reconnectAndReplay() error {
	c := p.client
	c.mutex.Lock()
	session := c.session
	c.mutex.Unlock()
	if err := p.reconnectSession(&session); err != nil {
		return err
	}
	if p.isResuming {
		if err := p.replaySession(); err != nil {
			return fmt.Errorf("the daemon has restarted, and the replay failed: %w", err)
		}
	}
	p.events = append(p.events, p.input...)
	return nil
}

// reconnectSession makes at least one attempt: the next daemon may be waiting although this process was stopped for
// longer than its lease. The locks are suspended from the end of the lease until a daemon accepts the session.
func (p *replayer) reconnectSession(session *sessionState) error {
	timeout := session.computeRestartTimeout()
	reconnectingCount.Add(1)
	defer reconnectingCount.Add(-1)
	for startTime := boottime.Now(); ; time.Sleep(computeReconnectDelay(boottime.Now()-startTime, timeout)) {
		if !session.mayBeRegistered && p.client.Err() != nil {
			return ErrClosed
		}
		isLastAttempt, previousToken := boottime.Now()-startTime >= timeout, p.token
		isRefused, err := p.openSession(session)
		if err == nil {
			return nil
		}
		p.closeConnection()
		switch {
		case isRefused && (p.paused.needsReplay || !session.mayBeRegistered):
			return fmt.Errorf("the daemon has exited or closed it, and the session cannot be resumed: %w", err)
		case isRefused:
			session.mayBeRegistered = false
		case p.token != previousToken: // A daemon has answered, and has exited in its turn.
			startTime = boottime.Now()
		case isLastAttempt:
			deadline := p.client.readProxyLease()
			if deadline <= session.lastLeaseDeadline {
				return fmt.Errorf("the daemon has exited or closed it, and did not return in time: %w", err)
			}
			session.lastLeaseDeadline, startTime = deadline, boottime.Now()
			timeout = session.computeRestartTimeout()
		}
	}
}

// readProxyLease returns the last lease deadline of a daemon that has kept the locks for this process, or zero.
// It extends only the wait for the next daemon: the locks stay suspended.
func (c *Client) readProxyLease() time.Duration {
	c.mutex.Lock()
	socket, isSocket := c.connection.(*unixsocket.DirectConn)
	socketPath, clockOffset := c.session.SocketPath, c.clockOffset
	c.mutex.Unlock()
	if !isSocket || socketPath == "" {
		return 0
	}
	content, _ := os.ReadFile(socketPath + wire.ProxyLeaseSuffix) // The file exists only beside such a client.
	if deadline := wire.DecodeProxyLease(content, socket.GetInode()); deadline != 0 {
		return deadline + clockOffset
	}
	return 0
}

// computeRestartTimeout returns the time for which the client waits for the next daemon.
func (s *sessionState) computeRestartTimeout() time.Duration {
	remainingLease := s.lastLeaseDeadline - boottime.Now()
	failureTimeout := time.Duration(s.timeoutMilliseconds) * time.Millisecond
	if failureTimeout == 0 { // The lease fence of such a daemon ends at 111% of a whole lease.
		return remainingLease / 100 * restartTimeoutPercent
	}
	return min(failureTimeout/100*restartTimeoutPercent, remainingLease+failureTimeout/100*overduePercent)
}

// computeReconnectDelay grows with elapsedTime, so that thousands of clients leave the next daemon the CPU time to start.
// It is at most a fifth of timeout, because that daemon evicts a late client, and the last attempt is at timeout.
func computeReconnectDelay(elapsedTime, timeout time.Duration) time.Duration {
	delay := elapsedTime/2 + time.Duration(reconnectingCount.Load())*reconnectDelayPerClient
	return max(min(delay, timeout/5, timeout-elapsedTime, maxReconnectDelay), minReconnectDelay)
}

// openSession connects, and resumes session if it may be registered. isRefused says that another attempt would fail too.
func (p *replayer) openSession(session *sessionState) (isRefused bool, err error) {
	c := p.client
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	connection, err := session.Reconnect(ctx)
	if err != nil {
		return false, err
	}
	if p.connection, err = newDirectConn(connection); err != nil {
		return false, err
	}
	helloClock := boottime.TakeSample()
	hello := wire.Request{Type: wire.RequestHello, MinVersion: wire.ReplayVersion, MaxVersion: wire.MaxClientVersion}
	if err := p.exchangeFrames(&hello, wire.EventWelcome); err != nil {
		return false, err
	}
	welcome := p.event
	if welcome.Node != c.node || welcome.Token == 0 {
		return true, fmt.Errorf("the daemon of node %d answered with token %d: expected node %d and a nonzero token",
			welcome.Node, welcome.Token, c.node)
	}
	p.version, p.token, p.timeoutMilliseconds = welcome.Version, welcome.Token, welcome.RetryMilliseconds
	c.isFencedByLease.Store(welcome.IsFencedByLease)
	c.mutex.Lock()
	c.helloClock = helloClock
	c.compareClocks(welcome.Clock)
	c.mutex.Unlock()
	if !session.mayBeRegistered {
		p.applyLease(welcome.LeaseDeadline)
		return false, nil
	}
	err = p.exchangeFrames(&wire.Request{Type: wire.RequestResume, Token: session.token}, wire.EventResuming)
	p.isResuming = err == nil
	return errors.Is(err, errDaemonReport), err
}

// exchangeFrames sends message, and reads its answer into p.event.
func (p *replayer) exchangeFrames(message *wire.Request, expectedType wire.EventType) error {
	_, _ = p.connection.Write(message.Append(nil)) // The read then fails too, and may get the daemon's reason.
	for {
		frame, err := p.readEvent()
		if err != nil || frame != nil && p.event.Type == expectedType {
			return err
		}
		if frame != nil {
			return fmt.Errorf("%w: event type %d: expected type %d", wire.ErrMalformed, p.event.Type, expectedType)
		}
	}
}

// readEvent decodes the next frame into p.event and returns it. It handles EventLease and EventFatal itself.
// If no frame is complete, it waits for more input and returns nil.
func (p *replayer) readEvent() (frame []byte, err error) {
	body, rest, err := wire.SplitFrame(p.input, wire.MaxEventFrameLength)
	if err != nil {
		return nil, err
	}
	if body == nil {
		if len(p.input) == len(p.buffer) {
			p.buffer = make([]byte, max(2*len(p.buffer), readBufferBytes))
		}
		keptLength := copy(p.buffer, p.input)
		length, err := p.connection.Read(p.buffer[keptLength:])
		p.input = p.buffer[:keptLength+length]
		return nil, err
	}
	frame, p.input = p.input[:len(p.input)-len(rest)], rest
	switch err := p.event.Decode(body); {
	case err != nil:
		return nil, err
	case p.event.Type == wire.EventFatal:
		return nil, fmt.Errorf("%w: %s", errDaemonReport, p.event.Payload)
	case p.event.Type != wire.EventLease:
		return frame, nil
	case p.isResuming: // An earlier lease does not cover the old locks.
		p.applyLease(p.event.LeaseDeadline)
	}
	return nil, nil
}

// hasEvent reports whether readEvent would not wait.
func (p *replayer) hasEvent() bool {
	body, _, _ := wire.SplitFrame(p.input, wire.MaxEventFrameLength)
	return body != nil
}

func (p *replayer) applyLease(deadline int64) {
	c := p.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.setLeaseDeadline(deadline)
	}
}

func (p *replayer) closeConnection() {
	if p.connection != nil {
		_ = p.connection.Close() // Nothing more is expected of it.
	}
	p.connection, p.input = nil, nil
}
