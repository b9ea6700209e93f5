package engine

import (
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file carries peers' bytes in and out.

// Receive processes bytes from the connection to a peer. After an error the caller closes the connection.
// All calls between two of Run share one work budget, and Run continues with the input that exceeded it.
func (e *Engine) Receive(id view.MemberID, data []byte) error {
	cells := e.node.Cells
	startWork := cells.CountWork()
	cells.SetWorkBudget(foregroundSliceCount*e.sliceWork - e.inputWork)
	err := e.node.Network.Receive(id, data)
	e.inputWork += cells.CountWork() - startWork
	return err
}

// TakeReadyPeers returns the peers that have new output. The result is valid until the next call.
func (e *Engine) TakeReadyPeers() []view.MemberID { return e.node.Network.TakeReadyPeers() }

// ReadOutput copies the next bytes for the connection to a peer into buffer,
// which must hold at least 8 bytes, and returns their number.
func (e *Engine) ReadOutput(id view.MemberID, buffer []byte) int {
	return e.node.Network.ReadOutput(id, buffer)
}

// HasOutput reports whether a peer has messages that it has not acknowledged.
func (e *Engine) HasOutput(id view.MemberID) bool { return e.node.Network.HasOutput(id) }

// ResetConnection starts a new connection to a peer. From then on the caller passes only that connection's bytes.
func (e *Engine) ResetConnection(id view.MemberID) { e.node.Network.ResetConnection(id) }

// dispatch routes messages to their handlers, in batches whose cache misses overlap.
func (e *Engine) dispatch(sender view.MemberID, messages []byte) error {
	const typicalMessageLength = 25
	for e.node.Groups.ShouldPrefetch(len(messages) / typicalMessageLength) {
		batch, rest := peer.Split(e.batch[:0], messages)
		if len(batch) == 0 {
			break
		}
		e.prefetchMessages(sender, batch)
		if err := e.node.Router.RouteAll(sender, messages[:len(messages)-len(rest)]); err != nil {
			return err
		}
		messages = rest
	}
	return e.node.Router.RouteAll(sender, messages)
}

// prefetchedParts gives the parts of its group that a message's handler reads, for the types that come in bursts.
var prefetchedParts = [math.MaxUint8 + 1]store.Parts{
	peer.TypeLookup:       store.PartKey | store.PartEntry,
	peer.TypeReport:       store.PartKey | store.PartEntry,
	peer.TypeCollect:      store.PartLocks,
	peer.TypeEntries:      store.PartCopy,
	peer.TypeCollectEnd:   store.PartCopy,
	peer.TypeRebuilt:      store.PartLocation,
	peer.TypeAssignResult: store.PartEntry,
}

func (e *Engine) prefetchMessages(sender view.MemberID, batch []peer.Encoded) {
	var parts store.Parts
	hashes := make([]uint32, 0, store.BatchLength)
	locks := make([]arena.Cell, 0, store.BatchLength)
	requests := make([]*peer.Encoded, 0, store.BatchLength)
	for index := range batch {
		switch message := &batch[index]; message.Type {
		case peer.TypeAcquire, peer.TypeRelease, peer.TypeUpdate:
			if e.master.Table.ShouldPrefetch() {
				requests = append(requests, message)
			} else if message.Type == peer.TypeAcquire {
				hash, _, _ := message.Peek()
				hashes, parts = append(hashes, hash), parts|store.PartCopy
			}
		case peer.TypeAnswer, peer.TypeReleased, peer.TypeUpdated:
			if sender != e.node.Self && e.requester.ShouldPrefetchLocks() { // an own request has just read the same records
				_, lockID, _ := message.Peek()
				locks = e.requester.AppendLockID(locks, lockID)
			}
		default:
			if messageParts := prefetchedParts[message.Type]; messageParts != 0 {
				hash, _, _ := message.Peek()
				hashes, parts = append(hashes, hash), parts|messageParts
			}
		}
	}
	e.requester.PrefetchLocks(locks)
	e.master.PrefetchLocks(sender, requests)
	e.node.Groups.Prefetch(hashes, parts)
}
