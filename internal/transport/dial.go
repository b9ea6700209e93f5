package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	// firstConnectTimeout is for the first dial to a peer. The first packet to
	// an address can take seconds, for address resolution or to open a tunnel.
	firstConnectTimeout = 5 * time.Second

	minRedialDelay = 10 * time.Millisecond
	// The longest redial delay is maxRedialDelay, or redialSpacing for each peer
	// that waits for a redial if that is more.
	maxRedialDelay = 400 * time.Millisecond
	redialSpacing  = 4 * time.Millisecond
	// A server that fails handshakes probably has too many, and each of a large cluster's members may be redialing it. So the
	// delay after such a failure is minHandshakeSpacing for each member, and doubles up to maxHandshakeSpacing.
	minHandshakeSpacing, maxHandshakeSpacing = 500 * time.Microsecond, 2 * time.Millisecond
	// failureLogCount is the number of failed dials in a row that is logged as a warning.
	failureLogCount = 8
)

// dial is one attempt to connect to a peer.
type dial struct {
	cancel context.CancelFunc
	// segmentLength is the maximum segment size, or zero.
	segmentLength int
	// isPaced is set for a dial in Mesh.pacedDials, where it may wait for longer than firstConnectionTime.
	isPaced bool
	// hasFailedHandshake is set before the dial finishes, if the peer has accepted the socket but not completed TLS.
	hasFailedHandshake bool
	// hasStarted is set once the dial has left its queue.
	hasStarted atomic.Bool
	// isDecided is set by whichever comes first: the dial's goroutine before the
	// TLS handshake, or the loop, which thereby withdraws the dial.
	isDecided atomic.Bool
}

// withdrawDial ends the peer's dial, unless its hello may already be on the way.
func (p *peer) withdrawDial() {
	if p.dial != nil && !p.dial.isDecided.Swap(true) {
		p.dial.cancel()
		p.dial = nil
	}
}

// noteConnectionError gives the next dial small segments if err may come from a path that drops large packets.
// That dial fails too after an outage, so the limit does not outlast one.
func (p *peer) noteConnectionError(err error) {
	if errors.Is(err, syscall.ETIMEDOUT) || errors.Is(err, context.DeadlineExceeded) {
		p.segmentLength = safeSegmentLength
	}
}

func (m *Mesh) stopRedialTimer(peer *peer) {
	if peer.redialTimer != nil {
		peer.redialTimer.Stop()
		peer.redialTimer = nil
		m.redialTimerCount--
	}
}

func (m *Mesh) scheduleDial(peer *peer, delay time.Duration) {
	m.stopRedialTimer(peer)
	var timer *time.Timer
	timer = m.options.Loop.PostAfter(delay, func() {
		if peer.redialTimer != timer {
			return
		}
		m.stopRedialTimer(peer)
		if !m.isOnDemand(peer) || m.endpoint.HasOutput(peer.member.ID) {
			m.startDial(peer)
		} else if peer.dial == nil && !peer.isReady {
			m.removePeer(peer)
		}
	})
	peer.redialTimer = timer
	m.redialTimerCount++
}

func (m *Mesh) scheduleRedial(peer *peer) {
	delay := computeRedialDelay(peer.failureCount, m.redialTimerCount)
	if current := m.published.Load().view; m.isLarge && peer.failedHandshakeCount > 0 {
		delay = max(delay, computeHandshakeDelay(peer.failedHandshakeCount, len(current.Members)+current.Workers.Len()))
	}
	peer.failureCount++
	peer.hasFailed = true
	m.scheduleDial(peer, delay)
}

// computeRedialDelay is exponential backoff with jitter. waitingCount is the
// number of other peers that wait for a redial.
func computeRedialDelay(failureCount, waitingCount int) time.Duration {
	delay := min(minRedialDelay<<min(failureCount, 16), max(maxRedialDelay, time.Duration(waitingCount)*redialSpacing))
	return delay/2 + rand.N(delay/2)
}

// computeHandshakeDelay is exponential backoff with jitter, after failureCount successive handshakes with one peer have failed.
func computeHandshakeDelay(failureCount, memberCount int) time.Duration {
	delay := min(minHandshakeSpacing<<min(failureCount-1, 16), maxHandshakeSpacing) * time.Duration(memberCount)
	return delay/2 + rand.N(delay/2)
}

func (m *Mesh) startDial(peer *peer) {
	if peer.link != nil || peer.dial != nil || peer.isRemoved {
		return
	}
	m.stopRedialTimer(peer)
	if peer.connectingDeadline.IsZero() {
		peer.connectingDeadline = time.Now().Add(firstConnectionTime)
	}
	current := m.published.Load()
	message := hello{
		SenderID: current.self, SenderIncarnation: current.view.FindMember(current.self).Incarnation,
		ReceiverID: peer.member.ID, ReceiverIncarnation: peer.member.Incarnation,
		Epoch: current.view.Epoch, WorkerVersion: current.view.Workers.Version(),
	}
	queue, timeout := m.firstDials, firstConnectTimeout
	if peer.hasFailed {
		timeout = connectTimeout
	}
	// The first failure may be the end of a working connection. But workers fall silent by the thousand.
	if peer.failureCount > 1 || peer.member.IsWorker() && current.view.FindMember(peer.member.ID).IsDemoted() {
		queue = m.repeatedDials
	} else if m.isLarge && !peer.hasConnected && current.view.Workers.Find(current.self) != nil {
		queue = m.pacedDials
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &dial{cancel: cancel, segmentLength: peer.segmentLength, isPaced: queue == m.pacedDials}
	peer.dial, peer.segmentLength = started, 0
	m.dials.Add(1)
	queue.submitTask(ctx, func(ctx context.Context) {
		defer m.dials.Done()
		defer cancel()
		started.hasStarted.Store(true)
		detached, err := m.dialMember(ctx, started, peer.member.Address, timeout, message)
		if !m.options.Loop.Post(func() { m.finishDial(peer, started, detached, err) }) && err == nil {
			eventloop.CloseDescriptor(detached.descriptor)
		}
	})
}

// dialMember opens a lock connection. It runs outside the loop.
func (m *Mesh) dialMember(
	ctx context.Context, attempt *dial, address string, timeout time.Duration, message hello,
) (*detachedConn, error) {
	transport := m.options.Transport
	transport.usedBytes.Add(dialBytes)
	defer transport.usedBytes.Add(-dialBytes)
	socket, err := transport.connectSocket(ctx, address, timeout, attempt.segmentLength)
	if err != nil {
		return nil, err
	}
	if attempt.isDecided.Swap(true) {
		_ = socket.Close()
		return nil, context.Canceled
	}
	conn, err := transport.runClientHandshake(ctx, socket, ChannelLock, encodeHello(message))
	if err != nil {
		attempt.hasFailedHandshake = true
		return nil, err
	}
	return detachConn(ctx, conn, func() error {
		var answer [1]byte
		if _, err := io.ReadFull(conn, answer[:]); err != nil {
			return fmt.Errorf("read the answer to the hello: %w", err)
		}
		if helloAnswer(answer[0]) != answerAccepted {
			return fmt.Errorf("the peer declined the connection: %v", helloAnswer(answer[0]))
		}
		return nil
	})
}

// finishDial uses an accepted connection even if the peer has one already: the
// other side has made the same replacement.
func (m *Mesh) finishDial(peer *peer, finished *dial, detached *detachedConn, err error) {
	if peer.dial != finished || peer.isRemoved {
		if err == nil {
			eventloop.CloseDescriptor(detached.descriptor)
		}
		return
	}
	peer.dial = nil
	if peer.failedHandshakeCount++; !finished.hasFailedHandshake {
		peer.failedHandshakeCount = 0
	}
	if err == nil {
		var dialed *link
		if dialed, err = m.newLink(detached); err == nil {
			m.installLink(peer, dialed)
			return
		}
	}
	if peer.link != nil {
		return
	}
	// The coordinator notices a worker's exit on its own connection, and needs no report from each server.
	if errors.Is(err, syscall.ECONNREFUSED) && m.options.ReportRefused != nil && !peer.member.IsWorker() {
		m.options.ReportRefused(peer.member)
	}
	if finished.isDecided.Load() {
		peer.noteConnectionError(err)
	}
	if peer.failureCount == failureLogCount && !peer.member.IsWorker() {
		m.options.Logger.Warn("cannot connect to a member", "peer", peer.member.Node, "address", peer.member.Address,
			"error", err)
	}
	m.scheduleRedial(peer)
}
