package transport

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/view"
)

const (
	// maxEagerMemberCount is the largest cluster whose members all connect to
	// each other. In a larger one a member dials when it has something to send.
	maxEagerMemberCount = 256
	// eagerDialSpacing spreads the handshakes of a new view over time.
	eagerDialSpacing = 4 * time.Millisecond

	// maxFirstDialCount bounds the first attempts that run at once. A survey writes
	// to every member, and unbounded handshakes would starve the lease renewals.
	// Redials are not counted, so an unreachable member delays the others only once.
	maxFirstDialCount = 4

	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 400 * time.Millisecond
	// failureLogCount is the number of failed dials in a row that is logged as a warning.
	failureLogCount = 8

	// linkBytes is the Go heap that one connection keeps, mostly in crypto/tls.
	linkBytes = 16 << 10
)

// Endpoint is the user of the lock channel. It retransmits by itself, so a
// connection may be replaced at any time. The lock engine implements it.
type Endpoint interface {
	// ResetConnection announces that a new connection replaces any earlier one.
	ResetConnection(peer view.MemberID)
	// Receive processes the next bytes from peer. An error closes the connection.
	Receive(peer view.MemberID, data []byte) error
	// TakeReadyPeers returns the peers that have new output.
	TakeReadyPeers() []view.MemberID
	// ReadOutput copies the next unsent bytes into buffer and returns their count.
	ReadOutput(peer view.MemberID, buffer []byte) int
	// HasOutput reports whether there is unsent or unacknowledged data for peer.
	HasOutput(peer view.MemberID) bool
}

// MeshOptions configures a Mesh.
type MeshOptions struct {
	Transport *Transport
	Loop      *eventloop.Loop
	Logger    *slog.Logger
	// ReportRefused, if set, is called in the loop when nothing listens at member's address.
	ReportRefused func(member view.Member)
}

// Mesh keeps one lock connection to each other member. Dialing and handshakes
// run in goroutines; all methods but HandleConnection belong to the loop.
type Mesh struct {
	options   MeshOptions
	endpoint  Endpoint
	published atomic.Pointer[publishedView]
	peers     map[view.MemberID]*peer
	linkCount int
	dials     sync.WaitGroup
	// deferredPeers wait until firstDialCount is below maxFirstDialCount.
	deferredPeers  []*peer
	firstDialCount int

	// readyPeers have output to send in this iteration.
	readyPeers []*peer
	plaintext  []byte
}

// peer is the connection state of one other member.
type peer struct {
	member view.Member
	link   *link
	// cancelDial is set while a dial runs, and redialTimer while one is scheduled.
	cancelDial   context.CancelFunc
	redialTimer  *time.Timer
	failureCount int
	isDeferred   bool
	isReady      bool
	isRemoved    bool
}

// NewMesh returns a Mesh that declines all connections until Start.
func NewMesh(options MeshOptions) *Mesh {
	mesh := &Mesh{options: options, peers: make(map[view.MemberID]*peer), plaintext: make([]byte, maxRecordBodyLength)}
	mesh.published.Store(&publishedView{replaced: make(chan struct{})})
	return mesh
}

// Start connects endpoint, which is member self, to the members of first.
func (m *Mesh) Start(endpoint Endpoint, self view.MemberID, first *view.View) {
	m.endpoint = endpoint
	m.applyView(first, self)
}

// ApplyView follows a change of members. next must contain this member.
func (m *Mesh) ApplyView(next *view.View) { m.applyView(next, m.published.Load().self) }

func (m *Mesh) applyView(next *view.View, self view.MemberID) {
	m.publishView(next, self)
	for id, peer := range m.peers {
		if member := next.FindMember(id); member == nil || member.Incarnation != peer.member.Incarnation {
			m.removePeer(peer)
		}
	}
	var delay time.Duration
	for _, member := range next.Members {
		if member.ID == self || m.peers[member.ID] != nil {
			continue
		}
		added := &peer{member: member}
		m.peers[member.ID] = added
		if m.isEager() && self > member.ID {
			m.scheduleDial(added, delay)
			delay += eagerDialSpacing
		}
	}
}

func (m *Mesh) publishView(next *view.View, self view.MemberID) {
	close(m.published.Swap(&publishedView{view: next, self: self, replaced: make(chan struct{})}).replaced)
}

func (m *Mesh) isEager() bool { return len(m.published.Load().view.Members) <= maxEagerMemberCount }

// Close closes every connection and declines new ones.
func (m *Mesh) Close() {
	m.publishView(nil, 0)
	for _, peer := range m.peers {
		m.removePeer(peer)
	}
	m.dials.Wait()
}

// CountLinks returns the number of established connections.
func (m *Mesh) CountLinks() int { return m.linkCount }

// IsComplete reports whether every connection that does not wait for demand is established.
func (m *Mesh) IsComplete() bool { return m.linkCount == len(m.peers) || !m.isEager() }

// GetMemoryBytes returns the memory of the connections that were made on demand.
// Eager connections are part of an idle daemon.
func (m *Mesh) GetMemoryBytes() int64 {
	if m.linkCount == 0 || m.isEager() {
		return 0
	}
	return int64(m.linkCount) * linkBytes
}

// SendOutput passes the endpoint's new output to the connections. Call it once
// per iteration, before Loop.Flush.
func (m *Mesh) SendOutput() {
	for _, id := range m.endpoint.TakeReadyPeers() {
		if peer := m.peers[id]; peer != nil {
			m.markReady(peer)
		}
	}
	for _, peer := range m.readyPeers {
		peer.isReady = false
		switch {
		case peer.link != nil:
			peer.link.sendOutput()
		case peer.redialTimer == nil || peer.failureCount == 0:
			m.startDial(peer)
		}
	}
	m.readyPeers = m.readyPeers[:0]
}

func (m *Mesh) markReady(peer *peer) {
	if !peer.isReady {
		peer.isReady = true
		m.readyPeers = append(m.readyPeers, peer)
	}
}

func (m *Mesh) removePeer(peer *peer) {
	peer.isRemoved = true
	delete(m.peers, peer.member.ID)
	m.closeLink(peer)
	peer.stopRedialTimer()
	if peer.cancelDial != nil {
		peer.cancelDial()
	}
}

func (m *Mesh) closeLink(peer *peer) {
	if peer.link != nil {
		peer.link.connection.Close()
		peer.link = nil
		m.linkCount--
	}
}

func (p *peer) stopRedialTimer() {
	if p.redialTimer != nil {
		p.redialTimer.Stop()
		p.redialTimer = nil
	}
}

func (m *Mesh) scheduleDial(peer *peer, delay time.Duration) {
	peer.stopRedialTimer()
	var timer *time.Timer
	timer = m.options.Loop.PostAfter(delay, func() {
		if peer.redialTimer != timer {
			return
		}
		peer.redialTimer = nil
		if m.isEager() || m.endpoint.HasOutput(peer.member.ID) {
			m.startDial(peer)
		}
	})
	peer.redialTimer = timer
}

// scheduleRedial applies exponential backoff with jitter.
func (m *Mesh) scheduleRedial(peer *peer) {
	delay := min(minRedialDelay<<min(peer.failureCount, 16), maxRedialDelay)
	peer.failureCount++
	m.scheduleDial(peer, delay/2+rand.N(delay/2))
}

func (m *Mesh) startDial(peer *peer) {
	if peer.link != nil || peer.cancelDial != nil || peer.isRemoved || peer.isDeferred {
		return
	}
	peer.stopRedialTimer()
	isFirst := peer.failureCount == 0
	if isFirst && m.firstDialCount == maxFirstDialCount {
		peer.isDeferred, m.deferredPeers = true, append(m.deferredPeers, peer)
		return
	} else if isFirst {
		m.firstDialCount++
	}
	current := m.published.Load()
	message := hello{
		SenderID: current.self, SenderIncarnation: current.view.FindMember(current.self).Incarnation,
		ReceiverID: peer.member.ID, ReceiverIncarnation: peer.member.Incarnation,
		Epoch: current.view.Epoch,
	}
	ctx, cancel := context.WithCancel(context.Background())
	peer.cancelDial = cancel
	m.dials.Go(func() {
		defer cancel()
		detached, err := m.dialMember(ctx, peer.member.Address, message)
		finish := func() {
			m.finishDial(peer, detached, err)
			if isFirst {
				m.firstDialCount--
				m.startDeferredDials()
			}
		}
		if !m.options.Loop.Post(finish) && err == nil {
			eventloop.CloseDescriptor(detached.descriptor)
		}
	})
}

// startDeferredDials picks peers at random, so that two members rarely dial each other at once.
func (m *Mesh) startDeferredDials() {
	for len(m.deferredPeers) > 0 && m.firstDialCount < maxFirstDialCount {
		index := rand.N(len(m.deferredPeers))
		next := m.deferredPeers[index]
		m.deferredPeers, next.isDeferred = slices.Delete(m.deferredPeers, index, index+1), false
		m.startDial(next)
	}
}

// finishDial uses an accepted connection even if the peer has one already: the
// other side has made the same replacement.
func (m *Mesh) finishDial(peer *peer, detached *detachedConn, err error) {
	peer.cancelDial = nil
	if peer.isRemoved {
		if err == nil {
			eventloop.CloseDescriptor(detached.descriptor)
		}
		return
	}
	if err == nil {
		var dialed *link
		if dialed, err = m.newLink(detached); err == nil {
			m.installLink(peer, dialed)
		}
	}
	if peer.link != nil {
		return
	}
	if errors.Is(err, syscall.ECONNREFUSED) && m.options.ReportRefused != nil {
		m.options.ReportRefused(peer.member)
	}
	if peer.failureCount == failureLogCount {
		m.options.Logger.Warn("cannot connect to a member", "peer", peer.member.Node, "address", peer.member.Address, "error", err)
	}
	m.scheduleRedial(peer)
}

// acceptConnection answers message. When both members dial at once, the
// connection of the one with the lower ID wins.
func (m *Mesh) acceptConnection(detached *detachedConn, message hello) {
	accepted, err := m.newLink(detached)
	if err != nil {
		m.options.Logger.Warn("cannot accept a lock connection", "error", err)
		return
	}
	peer, answer := m.peers[message.SenderID], answerAccepted
	if !m.published.Load().matchesHello(message) {
		answer = answerNotMember
	} else if peer.cancelDial != nil && message.ReceiverID < message.SenderID {
		answer = answerDialing
	}
	if _, err := accepted.conn.Write([]byte{byte(answer)}); err != nil || answer != answerAccepted {
		accepted.connection.Close()
		return
	}
	m.installLink(peer, accepted)
}

func (m *Mesh) installLink(peer *peer, installed *link) {
	m.closeLink(peer)
	peer.stopRedialTimer()
	installed.peer, peer.link = peer, installed
	m.linkCount++
	m.endpoint.ResetConnection(peer.member.ID)
	m.markReady(peer)
}
