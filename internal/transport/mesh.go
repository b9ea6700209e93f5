package transport

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	// maxEagerMemberCount is the largest number of servers that all connect to each other. More servers, and
	// workers in any cluster, are connected on demand: a member dials when it has something to send.
	maxEagerMemberCount = 256
	// eagerDialSpacing spreads the handshakes of a new view over time.
	eagerDialSpacing = 4 * time.Millisecond
	// formationDelay defers eager dials if a node number is above maxEagerMemberCount:
	// the view is then probably that of a large cluster whose nodes are still joining.
	formationDelay = 15 * time.Second
	// firstConnectionTime bounds IsConnecting to three dials that time out. It delays
	// the removal of a member with broken links, which must end well within 30 s.
	firstConnectionTime = firstConnectTimeout + 2*connectTimeout
	// A connection on demand is closed after one to two times defaultIdleTimeout without data. Opening
	// the next costs a request three round trips, so the timeout outlasts the pauses within a job.
	defaultIdleTimeout = time.Minute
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
	// ReportRefused, if set, is called in the loop when nothing listens at the address of member, a server.
	ReportRefused func(member view.Member)
}

// Mesh keeps at most one lock connection to each other member. Dialing and handshakes
// run in goroutines; all methods but HandleConnection belong to the loop.
type Mesh struct {
	options   MeshOptions
	endpoint  Endpoint
	published atomic.Pointer[publishedView]
	// peers holds the members that are connected eagerly, and those with a connection or with output.
	peers     map[view.MemberID]*peer
	linkCount int
	// isEager is set on a server that connects to all other servers, and isLarge above maxEagerMemberCount members.
	isEager, isLarge bool
	// reservedBytes is the least that GetChargedBytes returns.
	reservedBytes int64
	idleTimeout   time.Duration

	dials sync.WaitGroup
	// Dials that have failed before have their own queue, so that they delay no others.
	firstDials, repeatedDials *taskQueue
	// pacedDials has a worker's first dials in a large cluster, whose workers may all start one job at once.
	pacedDials       *taskQueue
	pacer            *dialPacer
	redialTimerCount int

	// readyPeers have output to send in this iteration.
	readyPeers []*peer
	// recordBuffer holds the plaintext of the record that is being sent or received. Its
	// spare byte shows that a read has reached the end of a record.
	recordBuffer [sendRecordLength + 1]byte
}

// peer is the connection state of one other member.
type peer struct {
	member view.Member
	link   *link
	// dial is set while a dial waits or runs, and redialTimer while one is scheduled.
	dial        *dial
	redialTimer *time.Timer
	// failureCount counts failed dials and broken connections since the last stable one.
	failureCount int
	// failedHandshakeCount counts the latest dials that have all failed in their handshake, since the last connection.
	failedHandshakeCount int
	// segmentLength is the maximum segment size of the next dial, or zero.
	segmentLength int
	// connectingDeadline is zero until the first dial.
	connectingDeadline time.Time
	// hasFailed and hasConnected are never reset.
	hasFailed, hasConnected bool
	isReady                 bool
	isRemoved               bool
}

// NewMesh returns a Mesh that declines all connections until Start.
func NewMesh(options MeshOptions) *Mesh {
	compute, pacer := options.Transport.lockAndAdminHandshakes.compute, new(dialPacer)
	mesh := &Mesh{
		options: options, peers: make(map[view.MemberID]*peer), idleTimeout: defaultIdleTimeout,
		firstDials: newDialQueue(compute, pacer, dialStallAge), repeatedDials: newDialQueue(compute, pacer, dialStallAge),
		pacedDials: newDialQueue(compute, pacer, pacedDialStallAge), pacer: pacer,
	}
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
	previous := m.published.Load().view
	m.publishView(next, self)
	memberCount := len(next.Members) + next.Workers.Len()
	m.isLarge = memberCount > maxEagerMemberCount
	if next.Workers.Find(self) == nil {
		m.reservedBytes = placement.ComputeConnectionReserve(memberCount)
	}
	m.pacer.setMemberCount(memberCount)
	if previous != nil && previous.Epoch == next.Epoch {
		for before := range next.Workers.ListChanges(previous.Workers) {
			if before != nil && m.peers[before.ID] != nil {
				m.updatePeer(m.peers[before.ID], next)
			}
		}
		return
	}
	for _, peer := range m.peers {
		m.updatePeer(peer, next)
	}
	if m.isEager = len(next.Members) <= maxEagerMemberCount && next.Workers.Find(self) == nil; m.isEager {
		m.connectServers(next, self)
	}
}

// updatePeer removes peer if next lacks its incarnation or has a successor.
func (m *Mesh) updatePeer(peer *peer, next *view.View) {
	if member := next.FindMember(peer.member.ID); member == nil || member.Incarnation != peer.member.Incarnation || member.Successor != 0 {
		m.removePeer(peer)
	}
}

func (m *Mesh) connectServers(next *view.View, self view.MemberID) {
	var delay time.Duration
	if slices.ContainsFunc(next.Members, func(member view.Member) bool { return member.Node > maxEagerMemberCount }) {
		delay = formationDelay
	}
	for _, member := range next.Members {
		if member.ID == self || member.Successor != 0 || m.peers[member.ID] != nil {
			continue
		}
		added := m.getPeer(member.ID)
		m.options.Transport.prefetchHost(member.Address)
		if self > member.ID {
			m.scheduleDial(added, delay)
			delay += eagerDialSpacing
		}
	}
}

// getPeer returns the state of member id, which it creates if necessary. It returns nil unless that member may run.
func (m *Mesh) getPeer(id view.MemberID) *peer {
	found := m.peers[id]
	if current := m.published.Load().view; found == nil && current != nil {
		if member := current.FindMember(id); member != nil && member.Successor == 0 {
			found = &peer{member: *member}
			m.peers[id] = found
		}
	}
	return found
}

func (m *Mesh) isOnDemand(peer *peer) bool { return !m.isEager || peer.member.IsWorker() }

func (m *Mesh) publishView(next *view.View, self view.MemberID) {
	close(m.published.Swap(&publishedView{view: next, self: self, replaced: make(chan struct{})}).replaced)
}

// Close closes every connection and declines new ones.
func (m *Mesh) Close() {
	m.publishView(nil, 0)
	for _, peer := range m.peers {
		m.removePeer(peer)
	}
	m.pacer.setMemberCount(0) // A canceled dial ends only when it has started.
	m.resumeDials()
	m.dials.Wait()
}

// RecordRenewal reports a lease that the node has requested age ago. From maxAge on it is late, and dials start maxAge apart.
func (m *Mesh) RecordRenewal(age, maxAge time.Duration) {
	m.pacer.recordRenewal(age, maxAge)
	m.resumeDials()
}

func (m *Mesh) resumeDials() {
	for _, queue := range [...]*taskQueue{m.pacedDials, m.firstDials, m.repeatedDials} {
		queue.resumeTasks()
	}
}

// CountLinks returns the number of established connections.
func (m *Mesh) CountLinks() int { return m.linkCount }

// IsComplete reports whether every server is connected, apart from those that wait for demand and have not failed.
func (m *Mesh) IsComplete() bool {
	for _, peer := range m.peers {
		if peer.link == nil && !peer.member.IsWorker() && (m.isEager || peer.failureCount > 1) {
			return false
		}
	}
	return true
}

// IsConnecting reports whether the first connection on demand to member id is
// still being opened. Its silence is then no sign of a partition: either side
// may have a thousand other handshakes to do. Nor is it while a late lease holds the dial back.
func (m *Mesh) IsConnecting(id view.MemberID) bool {
	peer := m.peers[id]
	if peer != nil && peer.dial != nil && !peer.dial.hasStarted.Load() && m.pacer.isSlowing() {
		return true
	}
	if peer == nil || !m.isOnDemand(peer) || peer.hasConnected {
		return false
	}
	return peer.dial != nil && peer.dial.isPaced && !peer.hasFailed || time.Now().Before(peer.connectingDeadline)
}

// SendOutput passes the endpoint's new output to the connections. Call it once
// per iteration, before Loop.Flush.
func (m *Mesh) SendOutput() {
	for _, id := range m.endpoint.TakeReadyPeers() {
		if peer := m.getPeer(id); peer != nil {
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
	m.stopRedialTimer(peer)
	if peer.dial != nil {
		peer.dial.cancel()
	}
}

func (m *Mesh) closeLink(peer *peer) {
	if peer.link != nil {
		peer.link.connection.Close()
		peer.link.idleTimer.Stop()
		peer.link = nil
		m.linkCount--
	}
}

// acceptConnection answers message. When both members dial at once, the
// connection that is ahead wins, or else that of the member with the lower ID.
func (m *Mesh) acceptConnection(detached *detachedConn, message hello) {
	accepted, err := m.newLink(detached)
	if err != nil {
		m.options.Logger.Warn("cannot accept a lock connection", "error", err)
		return
	}
	var peer *peer
	if m.published.Load().matchesHello(message) {
		peer = m.getPeer(message.SenderID)
	}
	answer := answerAccepted
	if peer == nil {
		answer = answerNotMember
	} else if peer.withdrawDial(); peer.dial != nil && message.ReceiverID < message.SenderID {
		answer = answerDialing
	}
	accepted.sendRecord([]byte{byte(answer)})
	if answer != answerAccepted {
		accepted.connection.Close()
		return
	}
	m.installLink(peer, accepted)
}

func (m *Mesh) installLink(peer *peer, installed *link) {
	m.closeLink(peer)
	m.stopRedialTimer(peer)
	installed.peer, peer.link = peer, installed
	m.linkCount++
	peer.hasConnected, peer.failedHandshakeCount = true, 0
	installed.scheduleIdleCheck()
	m.endpoint.ResetConnection(peer.member.ID)
	m.markReady(peer)
	installed.HandleInput(nil) // crypto/tls may have read past the hello or its answer.
}
