package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file queues messages for peers and decides when they are written.

const (
	// loadInterval is the least time between two load reports on one link.
	loadInterval = 500 * time.Millisecond
	// A busy node collects recovery messages until a link has bulkWriteBytes, or for bulkDelayPerMember for each member.
	bulkWriteBytes     = 8 << 10
	bulkDelayPerMember = 250 * time.Microsecond
)

// send queues message for a member. A message for a dead member is dropped.
func (e *Engine) send(id view.MemberID, message *wire.Message) {
	receiver := e.enqueue(id, message)
	if !message.Type.IsBulk() {
		if receiver != nil {
			e.markReady(receiver)
		}
		return
	}
	if (message.Type.IsReport() || message.Type == wire.MessageRebuilt) && e.isAlive(id) {
		e.findPeer(id).chargeBulkWindow(len(message.Key) + len(message.Payload))
	}
	switch {
	case receiver == nil:
	case message.Type.IsReport():
		// No report is of use before the barrier, whose flush writes the rest.
		if receiver.hasLazyOutput = true; receiver.countUnflushedBytes() >= reportWindowBytes/2 {
			e.markReady(receiver)
		}
	case receiver.countUnflushedBytes() >= bulkWriteBytes:
		e.markReady(receiver)
	case !receiver.hasBulkOutput:
		receiver.hasBulkOutput = true
		e.peers.bulkReceivers = append(e.peers.bulkReceivers, receiver)
	}
}

func (p *peer) countUnflushedBytes() uint64 { return p.link.GetMessageEndOffset() - p.flushedOffset }

// flushBulkOutput releases the recovery messages for writing. A node that has
// more background work collects them for a while, since a write to each peer
// would cost more than the slice of work that filled it.
func (e *Engine) flushBulkOutput(isBusy bool) {
	peers := &e.peers
	if isBusy && e.now-peers.bulkFlushedAt < time.Duration(len(peers.members))*bulkDelayPerMember {
		return
	}
	for _, receiver := range peers.bulkReceivers {
		if e.isAlive(receiver.id) {
			e.markReady(receiver)
		}
		receiver.hasBulkOutput = false
	}
	peers.bulkReceivers, peers.bulkFlushedAt = peers.bulkReceivers[:0], e.now
}

// sendLazily queues a message that nobody waits for. It travels with the next
// other message, which saves the receiver a wake-up.
func (e *Engine) sendLazily(id view.MemberID, message *wire.Message) {
	if receiver := e.enqueue(id, message); receiver != nil {
		receiver.hasLazyOutput = true
	}
}

// enqueue queues message and returns the receiver if it has a link.
func (e *Engine) enqueue(id view.MemberID, message *wire.Message) *peer {
	if id == e.config.Self {
		e.peers.local.appendMessage(message)
		return nil
	}
	receiver := e.findPeer(id)
	if receiver == nil {
		return nil
	}
	e.peers.encoded = e.peers.encoded[:0]
	if e.now-receiver.loadSentAt >= loadInterval {
		receiver.loadSentAt = e.now
		e.peers.encoded = e.appendLoadMessage(e.peers.encoded)
	}
	e.peers.encoded = message.Append(e.peers.encoded)
	receiver.link.Append(e.peers.encoded)
	return receiver
}

func (e *Engine) markReady(receiver *peer) {
	if !receiver.isReady {
		receiver.isReady = true
		e.peers.ready = append(e.peers.ready, receiver.id)
	}
}

// TakeReadyPeers returns the peers that have new output. The result is valid until the next call.
func (e *Engine) TakeReadyPeers() []view.MemberID {
	e.peers.taken, e.peers.ready = e.peers.ready, e.peers.taken[:0]
	for _, id := range e.peers.taken {
		receiver := e.findPeer(id)
		receiver.isReady, receiver.hasLazyOutput, receiver.flushedAt = false, false, e.now
		receiver.flushedOffset = receiver.link.GetMessageEndOffset()
	}
	return e.peers.taken
}

// ReadOutput copies the next bytes for the connection to a peer into buffer,
// which must hold at least 8 bytes, and returns their number.
func (e *Engine) ReadOutput(id view.MemberID, buffer []byte) int {
	if peerLink := e.findLink(id); peerLink != nil {
		return peerLink.Read(buffer)
	}
	return 0
}

// HasOutput reports whether a peer has messages that it has not acknowledged.
func (e *Engine) HasOutput(id view.MemberID) bool {
	peerLink := e.findLink(id)
	return peerLink != nil && peerLink.GetBacklog() > 0
}

// ResetConnection starts a new connection to a peer. From then on the caller
// passes only that connection's bytes.
func (e *Engine) ResetConnection(id view.MemberID) {
	if peerLink := e.findLink(id); peerLink != nil {
		peerLink.Reset()
		e.markReady(e.findPeer(id))
	}
}
