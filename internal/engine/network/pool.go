package network

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// In a large cluster the even share of a link is a few kilobytes of credit, and most links are idle. So each node keeps a
// part of its link memory in a pool. A sender that runs out of credit takes a loan, which both ends cover from their pools:
// the sender holds the unacknowledged messages and the replies that it cannot process yet, and the receiver the reverse.
// No message depends on a loan, so an empty pool only costs round trips.

const (
	// A loan is at most 1/loanDivisor of what is left in either pool, so that many links can have one.
	loanDivisor                = 8
	minLoanBytes, maxLoanBytes = 16 << 10, 1 << 20
	// A loan is returned after loanIdleTime in which the link's own share was enough. A refused one is requested again after as long.
	loanIdleTime = time.Second
)

type loanPhase uint8

const (
	loanNone loanPhase = iota
	loanRequested
	loanHeld
	loanReturned
)

// loans is the part of a member that concerns the pools. Its bytes count in Network.reservedPoolBytes.
type loans struct {
	// This node's pool covers borrowedBytes of its own messages until the member has confirmed the return.
	phase         loanPhase
	borrowedBytes int64
	// neededAt is when the link last exceeded its own share, and no loan is requested before retryAt.
	neededAt, retryAt time.Duration
	// It covers lentBytes of the member's messages. After their return, that is until the member has processed the replies, up to returnOffset.
	lentBytes    int64
	returnOffset uint64
}

// reservePoolBytes returns the part of the pool that it has reserved, which is at most maxBytes and may be zero.
func (n *Network) reservePoolBytes(maxBytes int64) int64 {
	bytes := min(maxBytes, (n.linkMemory.PoolBytes-n.reservedPoolBytes)/loanDivisor)
	if bytes < minLoanBytes {
		return 0
	}
	n.reservedPoolBytes += bytes
	return bytes
}

// noteExhaustedShare is called when a class has used the credit that the link has without a loan.
func (m *member) noteExhaustedShare() {
	n := m.network
	if m.neededAt = *n.now; m.phase != loanNone || *n.now < m.retryAt {
		return
	}
	if m.borrowedBytes = n.reservePoolBytes(maxLoanBytes); m.borrowedBytes > 0 {
		m.phase, m.retryAt = loanRequested, *n.now+loanIdleTime
		// The network's encoder still holds the message that is being sent.
		m.sendLoanMessage(peer.Encode(new(peer.Coder), peer.LoanRequest{Bytes: uint32(m.borrowedBytes)}))
	}
}

// sendLoanMessage needs no credit, since each direction has one request at a time.
func (m *member) sendLoanMessage(encoded []byte) {
	m.link.Append(encoded)
	m.markReady()
}

// HandleLoanRequest is the handler of peer.LoanRequest.
func (n *Network) HandleLoanRequest(sender view.MemberID, request peer.LoanRequest) {
	m := n.findPeer(sender)
	if m == nil {
		return
	}
	var grantedBytes int64
	if request.Bytes > 0 {
		m.endLending() // The request acknowledges the replies of the previous loan.
		m.lentBytes = n.reservePoolBytes(int64(request.Bytes))
		grantedBytes = m.lentBytes
	}
	m.sendLoanMessage(peer.Encode(&n.encoder, peer.Loan{Bytes: uint32(grantedBytes)}))
	if request.Bytes == 0 {
		m.returnOffset = m.link.GetMessageEndOffset()
	}
	m.updateCredit()
}

// HandleLoan is the handler of peer.Loan.
func (n *Network) HandleLoan(sender view.MemberID, loan peer.Loan) {
	m := n.findPeer(sender)
	if m == nil || m.phase != loanRequested && m.phase != loanReturned {
		return
	}
	grantedBytes := min(int64(loan.Bytes), m.borrowedBytes)
	n.reservedPoolBytes -= m.borrowedBytes - grantedBytes
	if m.borrowedBytes, m.phase = grantedBytes, loanNone; grantedBytes > 0 {
		m.phase, m.neededAt = loanHeld, *n.now
	}
	m.updateCredit()
}

// getLoanedBytes returns the loans that add to the link's credit: for this node's messages, and for its replies to the member's.
func (l *loans) getLoanedBytes() (ownBytes, replyBytes int64) {
	if l.phase == loanHeld {
		ownBytes = l.borrowedBytes
	}
	if l.returnOffset == 0 {
		replyBytes = l.lentBytes
	}
	return ownBytes, replyBytes
}

// checkLoans returns a loan that the link no longer needs, and frees one that the member has returned.
func (m *member) checkLoans() {
	if m.phase == loanHeld && *m.network.now-m.neededAt >= loanIdleTime && !m.isReplaced {
		m.phase = loanReturned
		m.updateCredit()
		m.sendLoanMessage(peer.Encode(&m.network.encoder, peer.LoanRequest{}))
	}
	if m.returnOffset != 0 && m.link.GetAcknowledgedOffset() >= m.returnOffset {
		m.endLending()
	}
}

func (m *member) endLending() {
	m.network.reservedPoolBytes -= m.lentBytes
	m.lentBytes, m.returnOffset = 0, 0
}
