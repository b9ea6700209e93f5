package master

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file holds what a migration and a rebuild have in common: receiving a copy, and putting it into service.

const (
	// mapEntryBytes bounds an entry of Master.transitions in a map that has just grown.
	mapEntryBytes = 40
	// transitionBytes is the memory of the larger kind of transition, apart from its lists.
	transitionBytes = int(mapEntryBytes + unsafe.Sizeof(transition{}) + max(unsafe.Sizeof(rebuild{})+unsafe.Sizeof(peer.Intents{}), unsafe.Sizeof(outgoing{})))
	// transitionCost adds the allocator's rounding and the garbage collector's slack.
	transitionCost = transitionBytes + transitionBytes/3
	// rebuildUserCost is charged for each user of a rebuild, who can be in four lists.
	rebuildUserCost = 5 * int(unsafe.Sizeof(view.MemberID(0)))
)

// transitionKey names a transition in a queue. A pointer would keep its memory after its end.
type transitionKey struct {
	cell arena.Cell
	id   uint32
}

// transition is the state of a copy's migration or rebuild.
type transition struct {
	transitionKey
	chargedBytes int
	// peer is the other end of a migration, or the directory of a rebuild.
	peer  view.MemberID
	token uint32
	// reservedCells is the transition's part of store.Memory.IncomingCells.
	reservedCells int
	// owners holds the nodes that the activation must be announced to, in ascending order.
	owners []view.MemberID
	// queues holds the suspended queues of the lock table.
	queues container.Queue[arena.Cell]
	// hasValues is set once an entry has had or asked for a value block.
	hasValues bool
	// isCommitSent and mustRecommit follow the node's commit at the directory.
	isCommitSent, mustRecommit bool

	// At most one of these is set. The target of a migration has neither.
	outgoing *outgoing
	rebuild  *rebuild
}

func (t *transition) addOwner(id view.MemberID) {
	if index, isListed := slices.BinarySearch(t.owners, id); !isListed {
		t.owners = slices.Insert(t.owners, index, id)
	}
}

func (t *transition) noteValues(entry *peer.Entry) {
	t.hasValues = t.hasValues || entry.Value != nil || entry.Options&peer.OptionValue != 0
}

func (t *transition) addQueue(queue arena.Cell) {
	if queue != 0 {
		t.queues.Push(queue)
	}
}

// IsStable reports whether a copy is active and has not been offered to another node.
func (m *Master) IsStable(cell arena.Cell) bool {
	return m.GetCopy(cell).State == Active && m.transitions[cell] == nil && !m.IsPartial(cell)
}

// HasTransitions reports whether any copy is being moved or rebuilt.
func (m *Master) HasTransitions() bool { return len(m.transitions)+m.partialCount > 0 }

// listTransitions returns the transitions in a deterministic order.
func (m *Master) listTransitions() []*transition {
	return slices.SortedFunc(maps.Values(m.transitions), func(first, second *transition) int {
		return cmp.Compare(first.cell, second.cell)
	})
}

// findTransition returns the transition of a reference's copy if that is in one of the given states, or nil.
func (m *Master) findTransition(reference peer.Reference, states ...State) *transition {
	if cell, groupCopy := m.findCopy(reference); groupCopy != nil && slices.Contains(states, groupCopy.State) {
		return m.transitions[cell]
	}
	return nil
}

func (m *Master) startTransition(cell arena.Cell, started *transition) *transition {
	m.lastTransitionID++
	started.transitionKey = transitionKey{cell, m.lastTransitionID}
	started.chargedBytes = transitionCost + rebuildUserCost*cap(started.owners)
	started.queues = container.NewQueue[arena.Cell](m.Memory.HeapBytes)
	m.transitions[started.cell] = started
	m.Memory.IncomingCells += started.reservedCells
	*m.Memory.HeapBytes += started.chargedBytes
	return started
}

// endTransition drops a copy's transition, if any.
func (m *Master) endTransition(cell arena.Cell, result MigrationResult) {
	ended := m.transitions[cell]
	if ended == nil {
		return
	}
	delete(m.transitions, cell)
	m.Memory.IncomingCells -= ended.reservedCells
	*m.Memory.HeapBytes -= ended.chargedBytes
	ended.queues.Clear()
	if ended.rebuild != nil {
		ended.rebuild.waiters.Clear()
		m.expansions.endCollection(ended.rebuild)
		m.endPartialService(ended)
	}
	if ended.outgoing != nil {
		m.Counters.OutgoingCount--
		m.Counters.OutgoingCells -= ended.outgoing.offeredCells + ended.reservedCells
		ended.outgoing.Finish(result)
	}
	m.Idle.listIfIdle(cell, m.GetCopy(cell))
}

// CanResumeTransfers reports whether ResumeTransfers has work.
func (m *Master) CanResumeTransfers() bool { return m.transfers.CanResume() }

// ResumeTransfers continues migrations and rebuilds while the work budget lasts.
func (m *Master) ResumeTransfers() {
	m.transfers.Resume(func(key transitionKey) {
		switch resumed := m.transitions[key.cell]; {
		case resumed == nil || resumed.id != key.id:
		case resumed.outgoing != nil:
			m.continueExport(resumed)
		default:
			m.continueRebuild(resumed)
		}
	})
}

func (m *Master) handleEntries(_ view.MemberID, message peer.Entries) {
	m.importEntries(message.Reference, message.Payload)
}

// findImport returns the transition of a reference's copy if that receives entries, or nil.
func (m *Master) findImport(reference peer.Reference) *transition {
	if current := m.findRebuild(reference); current != nil {
		return current
	}
	return m.findTransition(reference, incoming)
}

// importEntries adds the locks in payload to a copy, unless that has been discarded.
func (m *Master) importEntries(reference peer.Reference, payload []byte) {
	current := m.findImport(reference)
	if current == nil {
		return
	}
	groupCopy, previousLength := m.GetCopy(current.cell), m.Cells.Len()
	limit, isFull := previousLength+m.countImportableCells(current), groupCopy.State == measuring
	reader := peer.NewEntryReader(payload)
	for entry := &reader.Entry; reader.Next(); {
		if current.rebuild != nil {
			current.rebuild.size.Add(entry)
			if !isFull && current.rebuild.hasDeadUsers && m.contradictsDeadHolder(current, entry) {
				m.chargeImport(current, groupCopy, previousLength)
				m.abandonRebuild(current, peer.AssignUnbalanced)
				return
			}
		}
		if isFull = isFull || m.Cells.Len()+locktable.CountEntryCells(entry) > limit; !isFull {
			m.importEntry(current, groupCopy, entry)
		}
	}
	m.chargeImport(current, groupCopy, previousLength)
	if isFull && groupCopy.State != measuring {
		m.stopImport(current)
	}
}

func (m *Master) importEntry(current *transition, groupCopy *Copy, entry *peer.Entry) {
	lockCell, queue := m.Table.Import(current.cell, entry)
	current.addQueue(queue)
	current.noteValues(entry)
	if entry.File.Index == resource.DelegationFileIndex {
		m.Delegator.importDelegate(current.cell, groupCopy, entry)
	}
	if current.rebuild == nil {
		current.addOwner(entry.Owner)
	} else if entry.IsWaiting() {
		current.rebuild.waiters.Push(entry.Ticket, lockCell)
	}
}

func (m *Master) handleSealCopy(_ view.MemberID, message peer.SealCopy) {
	current := m.findImport(message.Reference)
	if current == nil {
		return
	}
	if current.rebuild != nil {
		current.rebuild.otherCells = sealCells
		m.Parked.wakeParked(&current.rebuild.parked)
	}
	switch groupCopy := m.GetCopy(current.cell); {
	case groupCopy.State == measuring:
	case groupCopy.flags&isSealed == 0 && m.countImportableCells(current) < sealCells:
		m.stopImport(current)
	default:
		previousLength := m.Cells.Len()
		m.Seals.storeSeal(current.cell, groupCopy, message.Filter)
		m.chargeImport(current, groupCopy, previousLength)
	}
}

// chargeImport is chargeCopy for memory that the transition has reserved.
func (m *Master) chargeImport(current *transition, groupCopy *Copy, previousLength int) {
	usedCells := min(m.Cells.Len()-previousLength, current.reservedCells)
	current.reservedCells -= usedCells
	m.Memory.IncomingCells -= usedCells
	m.chargeCopy(current.cell, groupCopy, previousLength)
}

// finishImport protects the value blocks that a copy has received, and has its locks of dead nodes purged.
func (m *Master) finishImport(current *transition) {
	if current.hasValues {
		m.Claims.protectValues(current.cell)
		m.Backups.scan.isDue = true
	}
	if slices.ContainsFunc(current.owners, func(id view.MemberID) bool { return !m.IsAlive(id) }) {
		m.Purger.requirePurge()
	}
}

// activate puts a complete copy into service. The caller has announced generation to its owners.
func (m *Master) activate(current *transition, generation uint64) {
	groupCopy, previousLength := m.GetCopy(current.cell), m.Cells.Len()
	if previous := groupCopy.generation.Load(); generation < previous || groupCopy.State == Active {
		panic(fmt.Sprintf("master: a copy of generation %#x in state %d is activated as %#x",
			previous, groupCopy.State, generation))
	}
	groupCopy.State = Active
	if generation != groupCopy.generation.Load() {
		m.Claims.deleteClaim(current.cell) // as the directory has done
	}
	groupCopy.generation.Store(generation)
	m.finishImport(current)
	m.Seals.deleteSealIfUnused(current.cell, groupCopy, resource.SealFileIndex)
	m.chargeCopy(current.cell, groupCopy, previousLength)
	if aborted := m.Delegator.findTerm(current.cell, groupCopy); aborted != nil {
		aborted.IsEnding = true // the announcement ends the delegations
		m.Parked.wakeParked(&aborted.parked)
	}
	for current.queues.Len() > 0 {
		if queue := current.queues.Pop(); m.Cells.HasWorkBudget() {
			m.resumeQueue(queue)
		} else {
			m.queues.Schedule(queue)
		}
	}
	m.endTransition(current.cell, MigrationAborted)
	m.Claims.attemptReadOnly(current.cell, 0)
}
