package network

import (
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A write costs the receiver far more than the messages in it. When a master falls behind, each requester therefore
// keeps at most maxWritesInFlight writes with requests unanswered, and collects the next requests meanwhile. The
// master then gets fewer and larger writes the slower it is. A link that is not busy never reaches the limit.
const maxWritesInFlight = 2

// A node is crowded while its recent steps have each written to crowdedPeerCount peers on average. Its requesters
// then keep only one write in flight, since a second would only wait at the node.
const (
	crowdedPeerCount  = 6
	averagedStepCount = 8
)

type pacing struct {
	// requestOffsets holds the end of the last request of the last writes that had one, the oldest first.
	requestOffsets [maxWritesInFlight]uint64
	// lastRequestOffset is the end of the last request, which may be unwritten.
	lastRequestOffset uint64
	isHeld            bool // output waits for an answer
	isCrowded         bool
}

// SendRequest is SendAs, with pacing, for a message that the receiver answers or acknowledges at once.
func SendRequest[M peer.Message[M]](n *Network, id view.MemberID, class Class, message M) {
	if receiver := n.enqueue(id, class, peer.Encode(&n.encoder, message)); receiver != nil {
		receiver.lastRequestOffset, receiver.isHeld = receiver.link.GetMessageEndOffset(), true
		receiver.releaseHeldOutput()
	}
}

// SendPaced is Send for a message that may wait for the next write of a busy link.
func SendPaced[M peer.Message[M]](n *Network, id view.MemberID, message M) {
	encoded := peer.Encode(&n.encoder, message)
	if receiver := n.enqueue(id, classes[encoded[0]], encoded); receiver != nil {
		receiver.isHeld = true
		receiver.releaseHeldOutput()
	}
}

func (m *member) releaseHeldOutput() {
	awaited := m.requestOffsets[0]
	if m.isCrowded {
		awaited = m.requestOffsets[maxWritesInFlight-1]
	}
	if m.isHeld && m.link.GetAcknowledgedOffset() >= awaited {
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

// IsCrowded reports whether the node's requesters should keep only one write in flight.
func (n *Network) IsCrowded() bool { return n.recentWriteCount >= crowdedPeerCount*averagedStepCount }

// SetCrowded records what a master's last answer has said.
func (n *Network) SetCrowded(id view.MemberID, isCrowded bool) {
	n.findMember(id).isCrowded = isCrowded
}

// Acknowledge tells a member that its request, which is not answered yet, has arrived.
func (n *Network) Acknowledge(id view.MemberID) {
	if sender := n.findPeer(id); sender != nil {
		sender.sendAcknowledgement()
	}
}
