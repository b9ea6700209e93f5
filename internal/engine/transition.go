package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// transition is the state of a master record's migration or rebuild.
type transition struct {
	// peer is the other end of a migration, or the directory of a rebuild.
	peer          view.MemberID
	token         uint32
	reservedCells int
	// changedAt is when the present step began.
	changedAt time.Duration
	// isCommitSent and mustRecommit follow the node's commit at the directory.
	isCommitSent, mustRecommit bool

	// The source of a migration.
	isOutgoing        bool
	trigger           placement.Trigger
	offeredCells      int
	announcementCells int
	queryMember       view.MemberID // the node whose operator waits for the move
	queryToken        uint32
	pinsGroup         bool

	// A rebuild: holders[:awaitedCount] have not sent all of their records.
	holders      []view.MemberID
	awaitedCount int
}

// listTransitions returns the master records in transition, in a deterministic order.
func (e *Engine) listTransitions() []arena.Cell { return slices.Sorted(maps.Keys(e.transitions)) }

func (e *Engine) startIncoming(cell arena.Cell, state *transition) {
	state.changedAt = e.now
	e.memory.reservedCells += state.reservedCells
	e.transitions[cell] = state
}

// endTransition drops a master record's transition, if any, and gives a waiting operator the result.
func (e *Engine) endTransition(cell arena.Cell, result queryResult) {
	state := e.transitions[cell]
	if state == nil {
		return
	}
	delete(e.transitions, cell)
	e.memory.reservedCells -= state.reservedCells
	if state.isOutgoing {
		e.policy.outgoingCount--
		e.policy.outgoingCells -= state.offeredCells
		e.policy.announcementCells -= state.announcementCells
	}
	if state.queryMember != 0 {
		e.send(state.queryMember, &wire.Message{Type: wire.MessageQueryEnd, Token: state.queryToken, Code: result})
	}
}

// sendEntry adds one lock to the entries of a migration or a rebuild, which travel
// as the payloads of copies of message. flushEntries sends the last ones.
func (e *Engine) sendEntry(receiver view.MemberID, message *wire.Message, entry *locktable.Entry) {
	if e.entryWriter.IsFull() {
		e.flushEntries(receiver, message)
	}
	e.entryWriter.Append(&wire.Entry{
		Owner: entry.Owner, LockID: entry.ID, Options: uint8(entry.Options), File: entry.File, Kind: entry.Kind,
		Mode: entry.Mode, RequestedMode: entry.RequestedMode, Ticket: entry.Ticket,
		IsUnacknowledged: entry.IsUnacknowledged, Value: entry.Value,
	})
}

func (e *Engine) flushEntries(receiver view.MemberID, message *wire.Message) {
	message.Payload = e.entryWriter.TakePayload()
	e.send(receiver, message)
}

func (e *Engine) handleEntries(_ view.MemberID, message *wire.Message) {
	cell, master := e.findMaster(message.Reference)
	if master == nil || master.state != masterIncoming && master.state != masterRebuilding {
		return // the copy was discarded
	}
	state := e.transitions[cell]
	usedCells := min(e.importEntries(cell, message.Payload), state.reservedCells)
	state.reservedCells -= usedCells
	e.memory.reservedCells -= usedCells
}

// importEntries adds the locks in payload to a copy that is not active, and returns the number of cells that they take.
func (e *Engine) importEntries(cell arena.Cell, payload []byte) int {
	master, previousLength := e.getMaster(cell), e.cells.Len()
	fileLimit := e.getFileLimit(e.getGroup(master.group))
	reader := wire.NewEntryReader(payload)
	for entry := &reader.Entry; reader.Next() && int(entry.File) < fileLimit; {
		if entry.Value != nil && !e.canAllocate(locktable.ValueCells, e.memory.watermarks.Records) {
			entry.Value = nil // a holder may have set it after reporting its size
		}
		e.table.Import(cell, &locktable.Entry{
			Holder: locktable.Holder{Owner: entry.Owner, ID: entry.LockID, Options: locktable.Options(entry.Options)},
			File:   entry.File, Kind: entry.Kind, Mode: entry.Mode, RequestedMode: entry.RequestedMode,
			Ticket: entry.Ticket, IsUnacknowledged: entry.IsUnacknowledged, Value: entry.Value,
		})
	}
	e.chargeMaster(master, previousLength)
	return e.cells.Len() - previousLength
}

// activateMaster puts a complete copy into service. It tells the holders that a
// rebuild has collected, and every other node with a lock in the group, before
// anything else is sent to them.
func (e *Engine) activateMaster(cell arena.Cell, generation uint64, collected []view.MemberID) {
	master := e.getMaster(cell)
	group := e.getGroup(master.group)
	e.endTransition(cell, queryRetry)
	announcement := wire.Message{Type: wire.MessageRebuilt, Reference: e.getMasterReference(master), Stamp: generation}
	master.state = masterActive
	master.generation.Store(generation)
	previousLength, fileLimit, served := e.cells.Len(), e.getFileLimit(group), e.getMasterReference(master)
	announce := func(id view.MemberID) bool {
		member := e.findPeer(id)
		if member != nil && member.announced != served {
			member.announced = served
			e.send(id, &announcement)
		}
		return member != nil
	}
	for _, id := range collected {
		announce(id)
	}
	announcement = wire.Message{Type: wire.MessageMastered, Reference: served, Key: e.loadKey(group)}
	if group.requester != 0 {
		announce(e.config.Self)
	}
	e.table.Filter(cell, fileLimit, func(lock *locktable.Lock) bool { return announce(lock.Owner) })
	e.table.Resume(cell, fileLimit)
	e.chargeMaster(master, previousLength)
}
