package network

import (
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A write costs the receiver far more than the messages in it. When a master falls behind, each requester therefore
// keeps at most maxWritesInFlight writes with requests unanswered, and collects the next requests meanwhile. The
// master then gets fewer and larger writes the slower it is. A link that is not busy never reaches the limit.
const maxWritesInFlight = 2

type pacing struct {
	// requestOffsets holds the ends of the last writes with requests, the oldest first.
	requestOffsets [maxWritesInFlight]uint64
	// hasRequest is set if the output since the last write has a request, and isHeld if it waits for an answer.
	hasRequest, isHeld bool
}

// SendRequest is SendAs, with pacing, for a message that the receiver answers or acknowledges at once.
func SendRequest[M peer.Message[M]](n *Network, id view.MemberID, class Class, message M) {
	if receiver := n.enqueue(id, class, peer.Encode(&n.encoder, message)); receiver != nil {
		receiver.hasRequest, receiver.isHeld = true, true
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
	if m.isHeld && m.link.GetAcknowledgedOffset() >= m.requestOffsets[0] {
		m.markReady()
	}
}

func (m *member) recordWrite() {
	if m.hasRequest {
		copy(m.requestOffsets[:], m.requestOffsets[1:])
		m.requestOffsets[maxWritesInFlight-1] = m.flushedOffset
	}
	m.hasRequest, m.isHeld = false, false
}

// Acknowledge tells a member that its request, which is not answered yet, has arrived.
func (n *Network) Acknowledge(id view.MemberID) {
	if sender := n.findPeer(id); sender != nil {
		sender.sendAcknowledgement()
	}
}
