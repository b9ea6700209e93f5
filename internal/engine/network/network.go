// Package network carries one node's messages to the members of its view, itself included. It does no I/O.
// Each link has a credit for each class of traffic (credit.go) and can borrow more (pool.go), so the buffers have a fixed bound.
package network

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// maxLazyDelay is how long a link is silent before lazy output gets a write of its own.
const maxLazyDelay = time.Second

// Host is the node of a Network.
type Host interface {
	// CanReceive reports whether a frame with the given Lamport clock and worker version can be processed now.
	CanReceive(clock uint64, workerVersion uint32) bool
	// GetLoad returns the report that travels with the node's messages.
	GetLoad() peer.Load
	// LacksMemory reports whether the node is close to refusing locks, and needs time to move groups away.
	LacksMemory() bool
}

// member is a member of the view, which may be the node itself.
type member struct {
	network  *Network
	id       view.MemberID
	link     *link.Link // nil for the node itself
	index    int        // in Network.members
	isWorker bool
	capBytes int64
	// On a worker, peerWorkerCapacity is what the member reported at peerWorkerCapacityAt.
	peerWorkerCapacity   int
	peerWorkerCapacityAt time.Duration
	credit
	loans
	window
	suspicion

	isReady bool // the member is in Network.ready
	// hasLazyOutput is set while output waits for other traffic or for CheckLinks.
	hasLazyOutput bool
	hasBulkOutput bool // the member is in Network.bulkReceivers
	flushedAt     time.Duration
	flushedOffset uint64
	loadSentAt    time.Duration

	hasDeferredInput bool // the member is in Network.deferred
	hasDeclinedInput bool // the member is in Network.declined
	// inputError is an error from deferred input, for the next Receive to return.
	inputError error

	// progressAt is when the member was last seen to have no backlog or to acknowledge up to progressOffset.
	progressAt     time.Duration
	progressOffset uint64
}

// Network holds the links of one node.
type Network struct {
	link.Node
	// Dispatch processes whole messages from sender. It must be set before any input.
	Dispatch func(sender view.MemberID, messages []byte) error

	// Suspects lists the peers that leave a request unanswered, and SuspectedServers those of them that are servers.
	// Each change replaces the slices.
	Suspects, SuspectedServers []view.MemberID
	// Demoted lists the demoted servers of the view, and Replaced the servers and workers that have a successor.
	Demoted, Replaced  []view.MemberID
	demotedWorkerCount int
	// isReplaying is set while the node has a predecessor.
	isReplaying bool
	// silenceCheckAt is zero while no request is unanswered.
	silenceCheckAt time.Duration

	self  view.MemberID
	now   *time.Duration
	cells *arena.Arena // for its work budget
	host  Host

	byID           []*member
	members        []*member
	view           *view.View
	ownCapBytes    int64
	workerCapacity int
	linkMemory     placement.LinkMemory
	// reservedPoolBytes is the sum of all members' loans.
	reservedPoolBytes int64

	encoder peer.Coder
	// dropped takes the messages for dead and replaced members.
	dropped      []byte
	ready, taken []view.MemberID
	// recentWriteCount is averagedStepCount times the moving average of a step's writes.
	recentWriteCount int
	// throttledUntil is the time until which a peer has closed its window.
	throttledUntil time.Duration
	bulkReceivers  []*member
	bulkFlushedAt  time.Duration

	// deferred holds the members whose input waits for the work budget.
	deferred container.Queue[*member]
	// declined holds those whose input waits for RetryInput.
	declined []*member
	// Messages to the node itself are appended to localOutput, and processed from localInput[localOffset:].
	localOutput, localInput []byte
	localOffset             int
}

// New returns a network without members. It reads the time from now.
func New(self view.MemberID, now *time.Duration, cells *arena.Arena, host Host) *Network {
	n := &Network{self: self, now: now, cells: cells, host: host, view: &view.View{}}
	n.deferred = container.NewQueue[*member](&n.BufferBytes)
	return n
}

func (n *Network) findMember(id view.MemberID) *member {
	if int(id) < len(n.byID) {
		return n.byID[id]
	}
	return nil
}

// findPeer is findMember for a member other than the node itself.
func (n *Network) findPeer(id view.MemberID) *member {
	if id == n.self {
		return nil
	}
	return n.findMember(id)
}

// IsMember reports whether id is in the view.
func (n *Network) IsMember(id view.MemberID) bool { return n.findMember(id) != nil }

// MayBeRunning reports whether id is in the view and has no successor.
func (n *Network) MayBeRunning(id view.MemberID) bool {
	found := n.findMember(id)
	return found != nil && !found.isReplaced
}

// CheckLinks flushes the lazy output and the acknowledgements of silent links, and notes each peer's progress.
func (n *Network) CheckLinks(failureTimeout time.Duration) {
	for _, checked := range n.members {
		if checked.link == nil {
			continue
		}
		checked.expireWorkerCapacity()
		checked.checkLoans()
		isSilent := *n.now-checked.flushedAt >= min(failureTimeout/4, maxLazyDelay)
		if isSilent && (checked.hasLazyOutput || checked.link.CountUnadvertised() > 0) {
			checked.sendAcknowledgement()
		}
		offset := checked.link.GetAcknowledgedOffset()
		if offset != checked.progressOffset || checked.link.GetBacklog() == 0 {
			checked.progressAt, checked.progressOffset = *n.now, offset
		}
	}
}

// ListSilentPeers returns the peers that have had messages to acknowledge, and have not, since before the given time.
func (n *Network) ListSilentPeers(since time.Duration) (silent []view.MemberID) {
	for _, checked := range n.members {
		if n.HasOutput(checked.id) && checked.progressAt < since &&
			checked.link.GetAcknowledgedOffset() == checked.progressOffset {
			silent = append(silent, checked.id)
		}
	}
	return silent
}
