package network

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// loadInterval is the least time between two load reports on one link.
	loadInterval = 500 * time.Millisecond
	// A busy node collects batched messages until a link has bulkWriteBytes, or for bulkDelayPerMember for each member.
	bulkWriteBytes     = 16 << 10
	bulkDelayPerMember = 250 * time.Microsecond
)

// Send queues message for the next write to a member. A message for a dead member is dropped.
func Send[M peer.Message[M]](n *Network, id view.MemberID, message M) {
	encoded := peer.Encode(&n.encoder, message)
	if receiver := n.enqueue(id, classes[encoded[0]], encoded); receiver != nil {
		receiver.markReady()
	}
}

// SendAs is Send with the credit of class, in place of the class of the message's type.
func SendAs[M peer.Message[M]](n *Network, id view.MemberID, class Class, message M) {
	if receiver := n.enqueue(id, class, peer.Encode(&n.encoder, message)); receiver != nil {
		receiver.markReady()
	}
}

// SendLazily queues a message that nobody waits for. It travels with the next
// other message, which saves the receiver a wake-up.
func SendLazily[M peer.Message[M]](n *Network, id view.MemberID, message M) {
	encoded := peer.Encode(&n.encoder, message)
	if receiver := n.enqueue(id, classes[encoded[0]], encoded); receiver != nil {
		receiver.hasLazyOutput = true
	}
}

// SendBatched queues one of many messages of background work. FlushBatches decides when they are written.
func SendBatched[M peer.Message[M]](n *Network, id view.MemberID, message M) {
	encoded := peer.Encode(&n.encoder, message)
	switch receiver := n.enqueue(id, classes[encoded[0]], encoded); {
	case receiver == nil:
	case receiver.link.GetMessageEndOffset()-receiver.flushedOffset >= bulkWriteBytes:
		receiver.markReady()
	case !receiver.hasBulkOutput:
		receiver.hasBulkOutput = true
		n.bulkReceivers = append(n.bulkReceivers, receiver)
	}
}

// enqueue queues an encoded message and returns the receiver if it has a link.
func (n *Network) enqueue(id view.MemberID, class Class, encoded []byte) *member {
	receiver := n.findMember(id)
	switch {
	case receiver == nil:
		return nil
	case receiver.link == nil:
		receiver.used[class] += int32(len(encoded))
		n.setLocalOutput(append(n.localOutput, encoded...))
		return nil
	}
	receiver.link.Append(encoded)
	receiver.chargeCredit(class, len(encoded))
	if *n.now-receiver.loadSentAt >= loadInterval {
		receiver.loadSentAt = *n.now
		receiver.link.Append(peer.Encode(&n.encoder, n.host.GetLoad()))
	}
	return receiver
}

func (n *Network) setLocalOutput(output []byte) {
	n.BufferBytes += cap(output) - cap(n.localOutput)
	n.localOutput = output
}

// FlushBatches releases the batched messages for writing. A node that has more background work
// collects them for a while, since a write to each peer would cost more than the slice of work that filled it.
func (n *Network) FlushBatches(isBusy bool) {
	if isBusy && *n.now-n.bulkFlushedAt < time.Duration(len(n.members))*bulkDelayPerMember {
		return
	}
	for _, receiver := range n.bulkReceivers {
		if n.IsMember(receiver.id) {
			receiver.markReady()
		}
		receiver.hasBulkOutput = false
	}
	n.bulkReceivers, n.bulkFlushedAt = n.bulkReceivers[:0], *n.now
}

func (m *member) markReady() {
	if !m.isReady {
		m.isReady = true
		m.network.ready = append(m.network.ready, m.id)
	}
}

// TakeReadyPeers returns the peers that have new output. The result is valid until the next call.
func (n *Network) TakeReadyPeers() []view.MemberID {
	n.taken, n.ready = n.ready, n.taken[:0]
	if len(n.taken) > 0 {
		n.recentWriteCount += min(len(n.taken), 4*crowdedPeerCount) - n.recentWriteCount/averagedStepCount
	}
	for _, id := range n.taken {
		receiver := n.findMember(id)
		receiver.isReady, receiver.hasLazyOutput = false, false
		receiver.flushedAt, receiver.flushedOffset = *n.now, receiver.link.GetMessageEndOffset()
		receiver.recordWrite()
	}
	return n.taken
}

// ReadOutput copies the next bytes for the connection to a peer into buffer,
// which must hold at least 8 bytes, and returns their number.
func (n *Network) ReadOutput(id view.MemberID, buffer []byte) int {
	if receiver := n.findPeer(id); receiver != nil {
		return receiver.link.Read(buffer)
	}
	return 0
}

// HasOutput reports whether a peer has messages that it has not acknowledged.
func (n *Network) HasOutput(id view.MemberID) bool {
	receiver := n.findPeer(id)
	return receiver != nil && receiver.link.GetBacklog() > 0
}

// ResetConnection starts a new connection to a peer. From then on the caller
// passes only that connection's bytes.
func (n *Network) ResetConnection(id view.MemberID) {
	if receiver := n.findPeer(id); receiver != nil {
		receiver.link.Reset()
		receiver.markReady()
	}
}
