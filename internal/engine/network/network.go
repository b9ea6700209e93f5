// Package network carries one node's messages to the members of its view, itself included. It does no I/O.
// Each link has a fixed credit for each class of traffic (credit.go), so its buffers have a fixed bound.
package network

import (
	"slices"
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
	// CanReceive reports whether a frame with the given Lamport clock can be processed now.
	CanReceive(clock uint64) bool
	// GetLoad returns the report that travels with the node's messages.
	GetLoad() peer.Load
	// LacksMemory reports whether the node is close to refusing locks, and needs time to move groups away.
	LacksMemory() bool
}

// member is a member of the view, which may be the node itself.
type member struct {
	network *Network
	id      view.MemberID
	link    *link.Link // nil for the node itself
	credit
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

	// Suspects lists the peers that leave a request unanswered. Each change replaces the slice.
	Suspects []view.MemberID
	// Demoted lists the demoted members of the view, and Replaced those of them that have a successor.
	Demoted, Replaced []view.MemberID
	// silenceCheckAt is zero while no request is unanswered.
	silenceCheckAt time.Duration

	self  view.MemberID
	now   *time.Duration
	cells *arena.Arena // for its work budget
	host  Host

	byID    []*member
	members []*member // in the order of the view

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
	// Messages to the node itself are appended to localOutput, and processed from localInput[localOffset:].
	localOutput, localInput []byte
	localOffset             int
}

// New returns a network without members. It reads the time from now.
func New(self view.MemberID, now *time.Duration, cells *arena.Arena, host Host) *Network {
	n := &Network{self: self, now: now, cells: cells, host: host}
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

// SetMembers makes the links match a view and reports whether a member was removed.
func (n *Network) SetMembers(members []view.Member) (hasRemoved bool) {
	next := view.View{Members: members}
	for _, known := range n.members {
		if next.FindMember(known.id) == nil {
			known.link.Close()
			known.charges.Clear()
			n.byID[known.id], hasRemoved = nil, true
		}
	}
	n.ready = slices.DeleteFunc(n.ready, func(id view.MemberID) bool { return !n.IsMember(id) })
	n.members, n.Demoted, n.Replaced = n.members[:0], nil, nil
	ownCap := next.FindMember(n.self).CapBytes
	for _, listed := range members {
		current := n.findOrAddMember(listed.ID)
		current.setLimit(placement.ComputeLinkBytes(min(ownCap, listed.CapBytes), len(members)))
		n.members = append(n.members, current)
		current.startSilence()
		if current.isDemoted = listed.IsDemoted(); current.isDemoted {
			n.Demoted = append(n.Demoted, listed.ID)
		}
		if current.isReplaced = listed.Successor != 0; current.isReplaced {
			n.Replaced = append(n.Replaced, listed.ID)
		}
	}
	n.MaxFreeBytes = int(min(ownCap/200, 128<<10))
	n.RetryInput()
	return hasRemoved
}

func (n *Network) findOrAddMember(id view.MemberID) *member {
	if missing := int(id) + 1 - len(n.byID); missing > 0 {
		n.byID = append(n.byID, make([]*member, missing)...)
	}
	if n.byID[id] == nil {
		added := &member{network: n, id: id, progressAt: *n.now}
		added.charges = container.NewQueue[charge](&n.BufferBytes)
		if id != n.self {
			added.link = link.New(&n.Node, added)
		}
		n.byID[id] = added
	}
	return n.byID[id]
}

// CheckLinks flushes the lazy output and the acknowledgements of silent links, and notes each peer's progress.
func (n *Network) CheckLinks(failureTimeout time.Duration) {
	for _, checked := range n.members {
		if checked.link == nil {
			continue
		}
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
