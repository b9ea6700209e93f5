package network

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file holds the flow control of requests. A write costs the receiver far more than the messages in it, so the
// window counts writes: a sender keeps at most that many with a request unanswered, and collects the next requests
// meanwhile. A receiver then gets fewer and larger writes the slower it is. Each frame advertises its sender's window.

// The windows. A link that has received no frame has the first.
const (
	windowOpen = iota // maxWritesInFlight writes
	// windowCongested is one write. It says that the node lacks CPU, so that a second would only wait there.
	windowCongested
	// windowClosed says that the node lacks memory. It also has the sender slow its pipelining clients, for throttleTime.
	windowClosed
)

const (
	maxWritesInFlight = 2
	throttleTime      = 10 * time.Millisecond
	// A node is congested while its last averagedStepCount steps have written to congestedPeerCount peers on average.
	congestedPeerCount = 6
	averagedStepCount  = 8
)

type window struct {
	// requestOffsets holds the end of the last request of the last writes that had one, the oldest first.
	requestOffsets [maxWritesInFlight]uint64
	// lastRequestOffset is the end of the last request, which may be unwritten.
	lastRequestOffset uint64
	// A closed window slows only a node that has sent requests recently.
	requestedAt time.Duration
	isHeld      bool // output waits for an answer
}

// updateWindow chooses the window for a step that writes to peerCount peers.
func (n *Network) updateWindow(peerCount int) {
	n.recentWriteCount += min(peerCount, 4*congestedPeerCount) - n.recentWriteCount/averagedStepCount
	switch {
	case n.host.LacksMemory():
		n.Window = windowClosed
	case n.recentWriteCount >= congestedPeerCount*averagedStepCount:
		n.Window = windowCongested
	default:
		n.Window = windowOpen
	}
}

// applyWindow follows each frame from the member.
func (m *member) applyWindow() {
	if m.link.PeerWindow == windowClosed && *m.network.now < m.requestedAt+maxLazyDelay {
		m.network.throttledUntil = *m.network.now + throttleTime
	}
	if m.isHeld {
		m.releaseHeldOutput()
	}
}

// IsThrottled reports whether a peer has just answered with a closed window.
func (n *Network) IsThrottled() bool { return *n.now < n.throttledUntil }

func (m *member) isWindowOpen() bool {
	awaited := m.requestOffsets[0]
	if m.link.PeerWindow != windowOpen {
		awaited = m.requestOffsets[maxWritesInFlight-1]
	}
	return m.link.GetAcknowledgedOffset() >= awaited
}

func (m *member) releaseHeldOutput() {
	if m.isWindowOpen() {
		m.markReady()
	}
}

func (m *member) recordWrite() {
	if m.lastRequestOffset != m.requestOffsets[maxWritesInFlight-1] {
		copy(m.requestOffsets[:], m.requestOffsets[1:])
		m.requestOffsets[maxWritesInFlight-1] = m.lastRequestOffset
	}
	m.isHeld = false
}

// Acknowledge tells a member that its request, which is not answered yet, has arrived.
func (n *Network) Acknowledge(id view.MemberID) {
	if sender := n.findPeer(id); sender != nil {
		sender.sendAcknowledgement()
	}
}
