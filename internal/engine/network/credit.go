package network

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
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
		Request: {peer.TypeAcquire, peer.TypeLookup, peer.TypeReplay},
		Urgent:  {peer.TypeUpdate, peer.TypeRelease, peer.TypeRegister, peer.TypeDelegationRequest, peer.TypeQuery, peer.TypeInquiry},
		Notice: {
			peer.TypeGranted, peer.TypeTicket, peer.TypeBlocking, peer.TypeForward, peer.TypeCreate, peer.TypeOffer,
			peer.TypeQueryMaster, peer.TypeRecall, peer.TypeExpediteRebuild, peer.TypeExpediteCollection,
			peer.TypeClaim,
		},
		Bulk: {
			peer.TypeEntries, peer.TypeSealCopy, peer.TypeCollect, peer.TypeKeyRequest, peer.TypeCollectEnd,
			peer.TypeReport, peer.TypeEarlyUser, peer.TypeForget, peer.TypeDescribe, peer.TypeProbeWaiter, peer.TypeProbeHolder,
			peer.TypeCopyRequest, peer.TypeCopyCheck, peer.TypeEntryCopy, peer.TypeEntryRemoval,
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
	minCreditBytes       = 1536
	maxCreditBytes       = 128 << 10
	maxBulkCreditBytes   = 32 << 10
	maxReplayCreditBytes = 2 << 20
	// chargeBytes is the granularity with which credit returns.
	chargeBytes = 512
)

// charge is the credit that the stream from startOffset to endOffset uses.
type charge struct {
	startOffset, endOffset uint64
	bytes                  [classCount]int32
}

type credit struct {
	limits, used [classCount]int32
	// shareLimit is the limit of a class without a loan.
	shareLimit int32
	// The stream is divided into charges, of which the last is open.
	charges container.Queue[charge]
	open    charge
	// requestedOffset is the end of the last Flush.
	requestedOffset uint64
}

// setLimit gives the replays of a successor a whole part, since they need all of a long link and its node sends no other request.
func (m *member) setLimit(shareBytes int64, isReplaying bool) {
	computePart := func(linkBytes, maxBytes int64) int32 {
		return int32(min(max(linkBytes/creditsPerLink, minCreditBytes), maxBytes))
	}
	ownBytes, replyBytes := m.getLoanedBytes()
	part := computePart(shareBytes+ownBytes, maxCreditBytes)
	m.shareLimit, m.limits = computePart(shareBytes, maxCreditBytes), [classCount]int32{
		Request: part, Urgent: part, Notice: part, Bulk: min(part, maxBulkCreditBytes), Reply: 4 * computePart(shareBytes+replyBytes, maxCreditBytes),
	}
	if isReplaying {
		m.limits[Request] = computePart(shareBytes+ownBytes, maxReplayCreditBytes)
	}
}

// HasCredit reports whether a message of class may be sent to a member. One for a dead member may, and is dropped.
func (n *Network) HasCredit(id view.MemberID, class Class) bool {
	receiver := n.findMember(id)
	return receiver == nil || receiver.used[class] < receiver.limits[class] || receiver.isReplaced
}

// CanOverdraw is HasCredit with twice the credit. It is for a message that continues work which a credit has admitted.
func (n *Network) CanOverdraw(id view.MemberID, class Class) bool {
	return n.HasCredit(id, class) || n.findMember(id).used[class]/2 < n.findMember(id).limits[class]
}

// GetCreditLimit returns the credit of class on the link to a member, in bytes.
func (n *Network) GetCreditLimit(id view.MemberID, class Class) int {
	if receiver := n.findMember(id); receiver != nil {
		return int(receiver.limits[class])
	}
	return 0
}

// ChargeSlowMessage precedes a message that takes its receiver long to process. It uses credit beyond the message's
// length, so that at most maxSlowCount of them are in front of a request.
func (n *Network) ChargeSlowMessage(id view.MemberID, class Class) {
	const maxSlowCount = 512
	if receiver := n.findMember(id); receiver != nil && !receiver.isReplaced {
		bytes := receiver.limits[class] / maxSlowCount
		if receiver.used[class] += bytes; receiver.link != nil {
			receiver.open.bytes[class] += bytes
		}
	}
}

// extendCharge counts a message of length bytes that has just been added to the link.
// It reports false if finishCharge must follow.
func (m *member) extendCharge(class Class, length int) bool {
	m.open.endOffset = m.link.GetMessageEndOffset()
	m.open.bytes[class] += int32(length)
	return m.open.endOffset-m.open.startOffset < chargeBytes && m.used[class] < m.limits[class]>>1
}

func (m *member) finishCharge(class Class) {
	if m.open.endOffset-m.open.startOffset >= chargeBytes {
		m.charges.Push(m.open)
		m.open = charge{startOffset: m.open.endOffset}
	}
	if m.requestCredit(class); m.used[class] >= m.shareLimit && class != Reply {
		m.noteExhaustedShare()
	}
}

// returnCredit releases the credit of the messages that the peer has acknowledged.
func (m *member) returnCredit() {
	for m.charges.Len() > 0 && m.charges.GetFirst().endOffset <= m.link.GetAcknowledgedOffset() {
		for class, bytes := range m.charges.Pop().bytes {
			m.used[class] -= bytes
		}
	}
	if m.charges.Len() == 0 && m.open.endOffset <= m.link.GetAcknowledgedOffset() {
		m.used, m.open = [classCount]int32{}, charge{startOffset: m.link.GetAcknowledgedOffset()}
		return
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
	n.scheduleSilenceCheck()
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
