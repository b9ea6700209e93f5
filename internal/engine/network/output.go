package network

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// loadInterval is the least time between two load reports on one link.
	loadInterval = 500 * time.Millisecond
	// A busy node collects batched messages until a link has bulkWriteBytes, or for bulkDelayPerMember for each server.
	bulkWriteBytes     = 16 << 10
	bulkDelayPerMember = 250 * time.Microsecond
)

// Timing says when a message is written to its connection.
type Timing uint8

// The timings.
const (
	Immediate Timing = iota
	// Lazy is for a message that nobody waits for. It travels with the next one, which saves the receiver a wake-up.
	Lazy
	// Batched is for one of many messages of background work. FlushBatches decides when they are written.
	Batched
	// Paced waits while the receiver's window is full.
	Paced
	// Awaited is Paced for a message that the receiver answers or acknowledges at once. Its write takes a part of the window.
	Awaited
)

// Send queues message for a member, with the class and the timing of its type. A message for a dead member is dropped.
func Send[M peer.Message[M]](n *Network, id view.MemberID, message M) {
	encoded := peer.Encode(&n.encoder, message)
	copy(n.Allocate(id, classes[encoded[0]], timings[encoded[0]], len(encoded)), encoded)
}

// SendAs is Send with another class or timing.
func SendAs[M peer.Message[M]](n *Network, id view.MemberID, class Class, timing Timing, message M) {
	encoded := peer.Encode(&n.encoder, message)
	copy(n.Allocate(id, class, timing, len(encoded)), encoded)
}

var timings = [peer.TypeCount]Timing{
	peer.TypeForget: Lazy, peer.TypeDelegationRequest: Lazy, peer.TypeReport: Lazy, peer.TypeEarlyUser: Lazy,
	peer.TypeEntryUpdate: Lazy, peer.TypeEntryRemoval: Lazy, peer.TypeEntryCopy: Batched,
	peer.TypeCollect: Batched, peer.TypeKeyRequest: Batched,
	peer.TypeCollectEnd: Batched, peer.TypeRebuilt: Batched, peer.TypeRemove: Batched,
	peer.TypeAcknowledge: Paced,
}

// Allocate queues a message of length bytes for a member, and returns the buffer that the caller must fill at once.
func (n *Network) Allocate(id view.MemberID, class Class, timing Timing, length int) (buffer []byte) {
	receiver := n.findMember(id)
	if receiver == nil || receiver.isReplaced {
		n.dropped = slices.Grow(n.dropped, length)
		return n.dropped[:length]
	}
	receiver.used[class] += int32(length)
	switch {
	case receiver.link == nil:
		start := len(n.localOutput)
		if start+length > cap(n.localOutput) {
			n.setLocalOutput(slices.Grow(n.localOutput, length))
		}
		n.localOutput = n.localOutput[:start+length]
		return n.localOutput[start:]
	case receiver.link.HasFrameCapacity(length):
		buffer = receiver.link.ExtendFrame(length)
	default:
		buffer = receiver.link.Extend(length)
	}
	if !receiver.extendCharge(class, length) {
		receiver.finishCharge(class)
	}
	if timing == Awaited {
		receiver.lastRequestOffset, receiver.requestedAt = receiver.link.GetMessageEndOffset(), *n.now
		n.scheduleSilenceCheck()
	}
	if !receiver.isReady {
		receiver.scheduleWrite(timing)
	}
	return buffer
}

func (m *member) scheduleWrite(timing Timing) {
	switch {
	case timing == Paced || timing == Awaited:
		if !m.isHeld {
			m.isHeld = true
			m.releaseHeldOutput()
		}
	case timing == Lazy:
		m.hasLazyOutput = true
	case timing == Immediate || m.link.GetMessageEndOffset()-m.flushedOffset >= bulkWriteBytes:
		m.markReady()
	case !m.hasBulkOutput:
		m.hasBulkOutput = true
		m.network.bulkReceivers = append(m.network.bulkReceivers, m)
	}
}

func (n *Network) setLocalOutput(output []byte) {
	n.BufferBytes += cap(output) - cap(n.localOutput)
	n.localOutput = output
}

// FlushBatches releases the batched messages for writing. A node that has more background work
// collects them for a while, since a write to each peer would cost more than the slice of work that filled it.
func (n *Network) FlushBatches(isBusy bool) {
	if isBusy && *n.now-n.bulkFlushedAt < time.Duration(len(n.view.Members))*bulkDelayPerMember {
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
	if len(n.ready) == 0 {
		return nil
	}
	n.taken, n.ready = n.ready, n.taken[:0]
	n.updateWindow(len(n.taken))
	for _, id := range n.taken {
		receiver := n.findMember(id)
		if *n.now-receiver.loadSentAt >= loadInterval && receiver.link.GetMessageEndOffset() != receiver.flushedOffset && !n.IsWorker(n.self) {
			receiver.loadSentAt = *n.now
			receiver.link.Append(peer.Encode(&n.encoder, n.host.GetLoad()))
		}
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

// GetMessageEndOffset returns the position after the last message in the link to a peer, which must be in the view.
func (n *Network) GetMessageEndOffset(id view.MemberID) uint64 {
	return n.findPeer(id).link.GetMessageEndOffset()
}

// IsUnsent reports whether id is a peer, and no connection to it has carried the message that ends at offset.
func (n *Network) IsUnsent(id view.MemberID, offset uint64) bool {
	receiver := n.findPeer(id)
	return receiver != nil && receiver.link.IsUnsent(offset)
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
