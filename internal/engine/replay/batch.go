package replay

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// BatchCost is the memory that a batch is charged, apart from its replays.
	BatchCost = 160
	// maxPayloadLength keeps a batch within what one message may exceed a link's credit by.
	maxPayloadLength = 2 << 10
)

// Batch holds replays of held locks that have no request of their own. They travel in the message of their leader, an
// earlier replay of the same binding, and so follow its lookups and repetitions. Each is charged as a replay with a request.
type Batch struct {
	// Payload is that of peer.Replay.Batch, and requestIDs has the clients' ID for each of its replays.
	Payload    []byte
	requestIDs []uint32

	Leader, binding arena.Cell
}

type batchTable struct {
	byLeader map[arena.Cell]*Batch
	// open holds the batches that take further replays, by binding. last is one of them, or nil.
	open     map[arena.Cell]*Batch
	last     *Batch
	maxCount int
	// replayCount is the sum of the batches' lengths.
	replayCount int
}

// Len returns the number of replays, without the leader.
func (b *Batch) Len() int { return len(b.requestIDs) }

// CountBatched returns the number of replays in batches.
func (t *Table) CountBatched() int { return t.batches.replayCount }

// OpenBatch starts the batch of leader. binding must have no open one.
func (t *Table) OpenBatch(binding, leader arena.Cell) {
	batches := &t.batches
	if batches.byLeader == nil {
		batches.byLeader, batches.open = make(map[arena.Cell]*Batch), make(map[arena.Cell]*Batch)
	}
	batches.last = &Batch{Leader: leader, binding: binding}
	batches.byLeader[leader], batches.open[binding] = batches.last, batches.last
	*t.heapBytes += BatchCost
}

// FindOpenBatch returns the batch that takes the next replay of binding, or nil.
func (t *Table) FindOpenBatch(binding arena.Cell) *Batch {
	if last := t.batches.last; last == nil || last.binding != binding {
		t.batches.last = t.batches.open[binding]
	}
	return t.batches.last
}

// FindBatch returns the batch of leader, or nil.
func (t *Table) FindBatch(leader arena.Cell) *Batch { return t.batches.byLeader[leader] }

// CloseBatch makes batch take no further replay.
func (t *Table) CloseBatch(batch *Batch) {
	if t.batches.open[batch.binding] == batch {
		delete(t.batches.open, batch.binding)
		t.batches.last = nil
	}
}

// Append adds the replay of the client's request requestID to an open batch. It reports whether that has filled and closed the batch.
func (t *Table) Append(batch *Batch, requestID uint32, held *peer.Replay) (isFull bool) {
	batch.Payload, batch.requestIDs = held.AppendToBatch(batch.Payload), append(batch.requestIDs, requestID)
	t.countBatched(held, 1)
	t.countArrival()
	if isFull = batch.Len() >= t.batches.maxCount || len(batch.Payload) >= maxPayloadLength; isFull {
		t.CloseBatch(batch)
	}
	return isFull
}

// TakeFirst moves the first replay of a closed batch, which must not be empty, to held. It returns the ID of the client's request.
func (t *Table) TakeFirst(batch *Batch, held *peer.Replay) (requestID uint32) {
	batch.Payload, _ = held.ReadFromBatch(batch.Payload) // Append has encoded it.
	requestID, batch.requestIDs = batch.requestIDs[0], batch.requestIDs[1:]
	t.countBatched(held, -1)
	return requestID
}

func (t *Table) countBatched(held *peer.Replay, change int) {
	*t.heapBytes += change * (Cost + len(held.Acquisition.File.Leaf))
	t.batches.replayCount += change
}

func (t *Table) takeBatch(leader arena.Cell) *Batch {
	batch := t.batches.byLeader[leader]
	if batch != nil {
		t.CloseBatch(batch)
		delete(t.batches.byLeader, leader)
		*t.heapBytes -= BatchCost
	}
	return batch
}
