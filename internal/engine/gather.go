package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the directory's own rebuild of an orphan, from the records
// that the holders send with their reports.

const (
	// gatherSliceBytes is the length of the reports that one background step applies.
	gatherSliceBytes = 256
	// maxQueuedHoldingBytes bounds the reports that wait, unless the cap is small.
	maxQueuedHoldingBytes = 256 << 10
)

// holdingQueue holds encoded reports that are not yet applied, from offset on.
// One read can bring milliseconds of work, which must not delay lock traffic.
type holdingQueue struct {
	messages []byte
	offset   int
}

func (q *holdingQueue) countBytes() int { return len(q.messages) - q.offset }

func (e *Engine) handleHolding(_ view.MemberID, message *wire.Message) {
	if message.Epoch != e.view.Epoch {
		return
	}
	queue := &e.survey.holdings
	if queue.offset >= queue.countBytes() {
		queue.messages, queue.offset = append(queue.messages[:0], queue.messages[queue.offset:]...), 0
	}
	queue.messages = message.Append(queue.messages)
	// Past the limit, the link's acknowledgements wait for this work and so slow the holders.
	for int64(queue.countBytes()) > min(e.config.CapBytes/1000, maxQueuedHoldingBytes) {
		e.continueGathering()
	}
}

func (e *Engine) canContinueGathering() bool { return e.survey.holdings.countBytes() > 0 }

func (e *Engine) continueGathering() {
	queue := &e.survey.holdings
	var (
		batch  [backgroundBatchLength]wire.Message
		hashes [backgroundBatchLength]uint32
	)
	count, reader := 0, wire.NewReader(queue.messages[queue.offset:])
	for ; count < len(batch) && reader.Len() > max(queue.countBytes()-gatherSliceBytes, 0); count++ {
		_ = batch[count].Decode(&reader) // the node has encoded it
		hashes[count] = batch[count].Hash
	}
	queue.offset = len(queue.messages) - reader.Len()
	e.prefetchGroups(hashes[:count], partEntry)
	for index := range count {
		e.applyHolding(&batch[index])
	}
}

// applyHolding notes a holder of an orphan. A report under the orphan's last
// generation is exact, and no message of an earlier master can change the records
// in it, so the directory gathers them. Any other report counts for every orphan
// with its hash: a node that is listed wrongly only answers an empty collection.
func (e *Engine) applyHolding(message *wire.Message) {
	if groupCell := e.findEntry(message.Reference, entryOrphaned); groupCell != 0 && message.Generation != 0 {
		e.gatherRecords(groupCell, message)
		e.addHolder(e.getEntry(groupCell), message.Member, message.Count)
		return
	}
	for cell := e.groups.GetFirst(message.Hash); cell != 0; cell = e.groups.GetNext(cell) {
		if e.getGroup(cell).hash == message.Hash && e.hasEntryInState(cell, entryOrphaned) {
			e.requireCollection(cell)
			e.addHolder(e.getEntry(cell), message.Member, message.Count)
		}
	}
}

// gatherRecords adds a holder's records to the directory's own copy of an orphan, if it has memory to spare.
func (e *Engine) gatherRecords(groupCell arena.Cell, message *wire.Message) {
	group := e.getGroup(groupCell)
	cell, cellCount := e.findGatheredCopy(group), 1+wire.CountEntries(message.Payload)*locktable.RequestCells
	// The holders of an unmastered group complete their releases by themselves, which a copy would miss.
	if e.getEntry(groupCell).flags&(entryNeedsCollection|entryUnmastered) != 0 || cell != group.master ||
		!e.policy.GathersOrphan(e.describeSelf(), toBytes(cellCount)) {
		e.requireCollection(groupCell)
		return
	}
	if cell == 0 {
		cell = e.addMaster(groupCell, message.Generation, masterGathering)
	}
	e.importEntries(cell, message.Payload)
}

// requireCollection makes an orphan wait for an assignment, whose target asks every holder.
func (e *Engine) requireCollection(groupCell arena.Cell) {
	e.getEntry(groupCell).flags |= entryNeedsCollection
	e.discardGatheredCopy(e.getGroup(groupCell))
}

// findGatheredCopy returns the master record that the directory has built from reports, or zero.
func (e *Engine) findGatheredCopy(group *groupRecord) arena.Cell {
	if group.master != 0 && e.getMaster(group.master).state == masterGathering {
		return group.master
	}
	return 0
}

func (e *Engine) discardGatheredCopy(group *groupRecord) {
	if cell := e.findGatheredCopy(group); cell != 0 {
		e.deleteMaster(cell)
	}
}
