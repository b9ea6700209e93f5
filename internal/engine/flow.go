package engine

import "github.com/lofthouse-pictures/loftlock/internal/engine/link"

// This file holds the windows that bound what a node queues for a peer.

// The windows of recovery traffic, unless the cap is small.
const (
	// A master imports a collection as it arrives, which delays its requests.
	collectionWindowBytes = 32 << 10
	// That window bounds the work of importing, so a lock is charged the same whatever its encoded size.
	collectedLockBytes = 10
	// A directory queues the reports, so they can come in large writes.
	reportWindowBytes = 64 << 10
	// A holder processes announcements as they arrive, from all directories at once.
	announcementWindowBytes = link.AcknowledgeBytes
)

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
// That traffic has its own, smaller window, in which requests do not count: it
// neither waits for a link that they keep full, nor puts much in front of them.
func (e *Engine) hasBulkRoom(receiver *peer, windowBytes int) bool {
	if receiver.link != nil && receiver.link.GetAcknowledgedOffset()+link.AcknowledgeBytes > receiver.bulkEnd {
		receiver.bulkBytes = 0
	}
	return receiver.bulkBytes < min(e.peers.windowBytes/2, windowBytes)
}

// chargeBulkWindow counts a message, with contentBytes of names or entries, that has just been
// queued. Only what waits for hasBulkRoom is charged, so that nothing else can keep it waiting.
func (p *peer) chargeBulkWindow(contentBytes int) {
	const fixedBytes = 24 // about the size of the other fields
	if p.bulkBytes += fixedBytes + contentBytes; p.link != nil {
		p.bulkEnd = p.link.GetMessageEndOffset()
	}
}
