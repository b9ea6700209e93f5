package network

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Class is a kind of traffic. Each has its own credit on each link, so that none can starve another. A message uses
// credit until its receiver has processed it. A sender checks HasCredit first, and without credit leaves the message
// implied by its records and joins a WaitQueue.
type Class uint8

// The classes.
const (
	Request Class = iota // acquisitions and lookups
	Urgent               // releases, and the requests of a connection that has few unanswered ones
	Notice               // what a master or a directory sends unasked
	Bulk                 // migrations, recoveries and searches
	// Reply is for messages that cannot wait. Each answers a message of about its size,
	// which the peer's credit has bounded, or uses memory that was reserved for it.
	Reply
	classCount
)

var classes = func() (classes [peer.TypeCount]Class) {
	for index := range classes {
		classes[index] = Reply
	}
	for class, types := range [...][]peer.Type{
		Request: {peer.TypeAcquire, peer.TypeLookup},
		Urgent:  {peer.TypeUpdate, peer.TypeRelease, peer.TypeRegister, peer.TypeQuery},
		Notice: {
			peer.TypeGranted, peer.TypeTicket, peer.TypeBlocking, peer.TypeForward, peer.TypeCreate, peer.TypeOffer,
			peer.TypeQueryMaster, peer.TypeRecall, peer.TypeExpediteRebuild, peer.TypeExpediteCollection,
		},
		Bulk: {
			peer.TypeEntries, peer.TypeSealCopy, peer.TypeCollect, peer.TypeKeyRequest, peer.TypeCollectEnd,
			peer.TypeReport, peer.TypeForget, peer.TypeDescribe, peer.TypeProbeWaiter, peer.TypeProbeHolder,
		},
	} {
		for _, messageType := range types {
			classes[messageType] = Class(class)
		}
	}
	return classes
}()

const (
	// A link's memory is divided into creditsPerLink equal parts: one for each of the four classes that wait,
	// as many for the replies to the peer's, and as many again for input that the node cannot process yet.
	creditsPerLink = 16
	// The bounds of one part. Bulk traffic has less, so that it puts little in front of a request.
	minCreditBytes     = 1536
	maxCreditBytes     = 128 << 10
	maxBulkCreditBytes = 32 << 10
	// chargeBytes is the granularity with which credit returns.
	chargeBytes = 512
)

// charge is the credit that the stream from startOffset to endOffset uses.
type charge struct {
	startOffset, endOffset uint64
	bytes                  [classCount]uint16
}

type credit struct {
	limits, used [classCount]int32
	charges      container.Queue[charge]
	// requestedOffset is the end of the last Flush.
	requestedOffset uint64
}

func (c *credit) setLimit(linkBytes int64) {
	part := int32(min(max(linkBytes/creditsPerLink, minCreditBytes), maxCreditBytes))
	c.limits = [classCount]int32{
		Request: part, Urgent: part, Notice: part, Bulk: min(part, maxBulkCreditBytes), Reply: 4 * part,
	}
}

// HasCredit reports whether a message of class may be sent to a member. One for a dead member may, and is dropped.
func (n *Network) HasCredit(id view.MemberID, class Class) bool {
	receiver := n.findMember(id)
	return receiver == nil || receiver.used[class] < receiver.limits[class]
}

// chargeCredit counts a message of length bytes that has just been appended to the link.
func (m *member) chargeCredit(class Class, length int) {
	end := m.link.GetMessageEndOffset()
	if m.charges.Len() == 0 || end-m.charges.GetLast().startOffset > chargeBytes {
		m.charges.Push(charge{startOffset: end - uint64(length)})
	}
	last := m.charges.GetLast()
	last.endOffset = end
	last.bytes[class] += uint16(length)
	m.used[class] += int32(length)
	m.requestCredit(class)
}

// returnCredit releases the credit of the messages that the peer has acknowledged.
func (m *member) returnCredit() {
	for m.charges.Len() > 0 && m.charges.GetFirst().endOffset <= m.link.GetAcknowledgedOffset() {
		for class, bytes := range m.charges.Pop().bytes {
			m.used[class] -= int32(bytes)
		}
	}
	for class := range classCount {
		m.requestCredit(class)
	}
}

// requestCredit asks for an acknowledgement once half of a credit is used, so that no sender waits for a timer.
func (m *member) requestCredit(class Class) {
	if m.used[class] >= m.limits[class]/2 && m.requestedOffset <= m.link.GetAcknowledgedOffset() {
		m.network.RequestAcknowledgement(m.id)
	}
}

var encodedFlush = peer.Encode(new(peer.Coder), peer.Flush{})

// RequestAcknowledgement has a peer acknowledge all output so far. It returns the argument for HasProcessed.
func (n *Network) RequestAcknowledgement(id view.MemberID) (offset uint64) {
	receiver := n.findPeer(id)
	if receiver == nil {
		return 0
	}
	receiver.link.Append(encodedFlush)
	receiver.requestedOffset = receiver.link.GetMessageEndOffset()
	receiver.markReady()
	return receiver.requestedOffset
}

// HasProcessed reports whether a member has processed the output up to offset. The node's own later messages
// follow the earlier ones in any case.
func (n *Network) HasProcessed(id view.MemberID, offset uint64) bool {
	receiver := n.findPeer(id)
	return receiver == nil || receiver.link.GetAcknowledgedOffset() >= offset
}

// HandleFlush is the handler of peer.Flush.
func (n *Network) HandleFlush(sender view.MemberID, _ peer.Flush) {
	n.Acknowledge(sender)
}

func (m *member) sendAcknowledgement() {
	m.link.Append(nil)
	m.markReady()
}
