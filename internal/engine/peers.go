package engine

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxLazyDelay is how long a link is silent before lazy output gets a write of its own.
const maxLazyDelay = time.Second

// peer is a member of the view, which may be the node itself.
type peer struct {
	engine *Engine
	id     view.MemberID
	link   *link.Link // nil for the node itself

	isReady bool // the peer is in peerTable.ready
	// hasLazyOutput is set while output waits for other traffic or for housekeeping.
	hasLazyOutput bool
	hasBulkOutput bool // the peer is in peerTable.bulkReceivers
	flushedAt     time.Duration
	loadSentAt    time.Duration
	flushedOffset uint64
	// announced and withdrawn are the last masterships of whose start and of whose end the peer was told.
	announced, withdrawn wire.Reference
	// inputError is an error from deferred input, for the next Receive to return.
	inputError error

	// progressAt is when the peer was last seen to have no backlog or to acknowledge up to progressOffset.
	progressAt     time.Duration
	progressOffset uint64

	// blockedGroups holds groups whose requests wait for room on the link.
	blockedGroups []arena.Cell
	// bulkBytes counts the recovery traffic, up to the stream offset bulkEnd, since all of it was last seen processed.
	bulkBytes int
	bulkEnd   uint64

	// criticalOffset is the end of the last message that the peer must process before the node finishes a survey's step.
	criticalOffset uint64

	collect     collectJob
	isScheduled bool // the peer is in peerTable.scheduled
}

type peerTable struct {
	byID          []*peer
	members       []*peer // in the order of the view
	ready         []view.MemberID
	taken         []view.MemberID
	blocked       []*peer // peers with blockedGroups
	bulkReceivers []*peer
	bulkFlushedAt time.Duration
	// scheduled holds the peers with unfinished jobs, whose lists take jobBytes.
	scheduled []*peer
	jobBytes  int

	// windowBytes is the backlog of a link above which new requests wait.
	windowBytes      int
	hasDeferredInput bool

	// local and localSpare each point to one of localQueues.
	local, localSpare *localQueue
	localQueues       [2]localQueue
	encoded           []byte
	received          [InputBatchLength]wire.Message
}

// findPeer returns the member with the given id, or nil if it is dead.
func (e *Engine) findPeer(id view.MemberID) *peer {
	if int(id) < len(e.peers.byID) {
		return e.peers.byID[id]
	}
	return nil
}

func (e *Engine) findLink(id view.MemberID) *link.Link {
	if known := e.findPeer(id); known != nil {
		return known.link
	}
	return nil
}

func (e *Engine) isAlive(id view.MemberID) bool { return e.findPeer(id) != nil }

// updatePeers makes the peers match the view and reports whether one was removed.
func (e *Engine) updatePeers() (hasRemoved bool) {
	peers := &e.peers
	for _, known := range peers.members {
		if e.view.FindMember(known.id) == nil {
			known.link.Close()
			e.clearCollectJob(known)
			peers.byID[known.id], hasRemoved = nil, true
		}
	}
	isRemoved := func(candidate *peer) bool { return !e.isAlive(candidate.id) }
	peers.blocked = slices.DeleteFunc(peers.blocked, isRemoved)
	peers.scheduled = slices.DeleteFunc(peers.scheduled, isRemoved)
	peers.ready = slices.DeleteFunc(peers.ready, func(id view.MemberID) bool { return !e.isAlive(id) })
	peers.members = peers.members[:0]
	for _, member := range e.view.Members {
		if missing := int(member.ID) + 1 - len(peers.byID); missing > 0 {
			peers.byID = append(peers.byID, make([]*peer, missing)...)
		}
		if !e.isAlive(member.ID) {
			added := &peer{engine: e, id: member.ID, progressAt: e.now}
			if member.ID != e.config.Self {
				added.link = link.New(&e.links, added)
			}
			peers.byID[member.ID] = added
		}
		peers.members = append(peers.members, peers.byID[member.ID])
	}
	// All windows together take at most 2% of the cap, if that leaves each enough to work.
	peers.windowBytes = int(min(max(e.config.CapBytes/50/int64(len(peers.members)), 2*link.AcknowledgeBytes), 256<<10))
	peers.hasDeferredInput = true
	return hasRemoved
}

// checkLinks flushes the lazy output and the acknowledgements of silent links, and notes each peer's progress.
func (e *Engine) checkLinks() {
	for _, member := range e.peers.members {
		if !member.collect.hasWork() {
			e.clearCollectJob(member)
		}
		if member.link == nil {
			continue
		}
		if e.now-member.flushedAt >= min(e.config.FailureTimeout/4, maxLazyDelay) {
			if member.hasLazyOutput {
				e.markReady(member)
			}
			e.acknowledgeInput(member, 1)
		}
		if offset := member.link.GetAcknowledgedOffset(); offset != member.progressOffset || member.link.GetBacklog() == 0 {
			member.progressAt, member.progressOffset = e.now, offset
		}
	}
}

// findUnreachablePeers returns the peers that have acknowledged nothing for the
// failure timeout while this node was able to receive.
func (e *Engine) findUnreachablePeers() (unreachable []view.MemberID) {
	for _, member := range e.peers.members {
		if e.canServe() && e.HasOutput(member.id) && member.link.GetAcknowledgedOffset() == member.progressOffset &&
			e.now-max(member.progressAt, e.leasedSince) > e.config.FailureTimeout+idleHousekeepingInterval {
			unreachable = append(unreachable, member.id)
		}
	}
	return unreachable
}
