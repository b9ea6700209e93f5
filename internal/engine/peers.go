package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/link"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// loadInterval is the least time between two load reports on one link.
	loadInterval = 500 * time.Millisecond
	// maxLazyDelay is how long a link is silent before lazy output gets a write of its own.
	maxLazyDelay = time.Second
	// A busy node collects recovery messages until a link has bulkWriteBytes, or for bulkDelayPerMember for each member.
	bulkWriteBytes     = 8 << 10
	bulkDelayPerMember = 250 * time.Microsecond
)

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
	// Bulk traffic sends from bulkStart for one window, and then waits until bulkEnd is acknowledged.
	bulkStart, bulkEnd uint64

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

// send queues message for a member. A message for a dead member is dropped.
func (e *Engine) send(id view.MemberID, message *wire.Message) {
	switch receiver := e.enqueue(id, message); {
	case receiver == nil:
	case !message.Type.IsBulk() || receiver.link.GetMessageEndOffset()-receiver.flushedOffset >= bulkWriteBytes:
		e.markReady(receiver)
	case !receiver.hasBulkOutput:
		receiver.hasBulkOutput = true
		e.peers.bulkReceivers = append(e.peers.bulkReceivers, receiver)
	}
}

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

// hasRoom reports whether the link to receiver takes another new request.
func (e *Engine) hasRoom(receiver *peer) bool { return e.isBacklogBelow(receiver, e.peers.windowBytes) }

// hasSpareRoom reports whether the link to receiver takes a release or a
// forwarded lookup. Those can use room that the node's own requests cannot.
func (e *Engine) hasSpareRoom(receiver *peer) bool {
	return e.isBacklogBelow(receiver, e.peers.windowBytes+e.peers.windowBytes/2)
}

// isBacklogBelow compares the backlog with limitBytes or, once buffers reach into
// the last part of the cap, with the least amount that is acknowledged at once.
func (e *Engine) isBacklogBelow(receiver *peer, limitBytes int) bool {
	backlog := len(e.peers.local.encoded)
	if receiver.link != nil {
		backlog = receiver.link.GetBacklog()
	}
	return backlog < link.AcknowledgeBytes || backlog < limitBytes && e.canAllocate(0, e.memory.watermarks.Records)
}

// hasBulkRoom reports whether the link to receiver takes more recovery traffic.
// That traffic has its own, smaller window: it neither waits for a link that
// requests keep full, nor puts much in front of them.
func (e *Engine) hasBulkRoom(receiver *peer) bool { return e.hasBulkRoomWithin(receiver, 32<<10) }

func (e *Engine) hasBulkRoomWithin(receiver *peer, windowBytes int) bool {
	if receiver.link == nil {
		return e.hasRoom(receiver)
	}
	end := receiver.link.GetMessageEndOffset()
	if end-receiver.bulkStart < uint64(min(e.peers.windowBytes/2, windowBytes)) {
		return true
	}
	if receiver.bulkEnd == 0 {
		receiver.bulkEnd = end
	}
	if receiver.link.GetAcknowledgedOffset()+link.AcknowledgeBytes <= receiver.bulkEnd {
		return false
	}
	receiver.bulkStart, receiver.bulkEnd = end, 0
	return true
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

func (e *Engine) findLink(id view.MemberID) *link.Link {
	if known := e.findPeer(id); known != nil {
		return known.link
	}
	return nil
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

// Receive processes bytes from the connection to a peer. After an error the caller closes the connection.
func (e *Engine) Receive(id view.MemberID, data []byte) error {
	if e.findLink(id) == nil {
		return fmt.Errorf("member %d is not a peer in the view of epoch %d", id, e.view.Epoch)
	}
	sender := e.findPeer(id)
	err := sender.inputError
	if sender.inputError = nil; err == nil {
		err = sender.link.Receive(data)
	}
	e.acknowledgeInput(sender, link.AcknowledgeBytes)
	return err
}

// acknowledgeInput sends a frame if at least minBytes of input are unacknowledged.
func (e *Engine) acknowledgeInput(sender *peer, minBytes int) {
	if sender.link.CountUnadvertised() >= minBytes {
		e.sendAcknowledgement(sender)
	}
}

func (e *Engine) sendAcknowledgement(sender *peer) {
	sender.link.Append(nil)
	e.markReady(sender)
}

// resumeInput processes the frames that waited for a view or for the lease.
func (e *Engine) resumeInput() {
	if !e.peers.hasDeferredInput {
		return
	}
	e.peers.hasDeferredInput = false
	for _, sender := range e.peers.members {
		if sender.link != nil {
			sender.inputError = sender.link.Resume()
			e.acknowledgeInput(sender, link.AcknowledgeBytes)
		}
	}
}

// CanReceive implements link.Receiver. A frame from a later epoch waits for that
// view, so a receiver always knows every member and shard that the sender did.
func (p *peer) CanReceive(clock uint64) bool {
	return getEpoch(clock) <= p.engine.view.Epoch && p.engine.canServe()
}

// ReceiveFrame implements link.Receiver.
func (p *peer) ReceiveFrame(clock uint64, body []byte) error {
	p.engine.links.Clock = max(p.engine.links.Clock, clock)
	return p.engine.dispatchAll(p.id, body)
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
