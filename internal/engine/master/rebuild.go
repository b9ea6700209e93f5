package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A rebuild collects an orphaned group's locks from the nodes that the directory lists as its users, and waits for
// no other. The group's size is unknown at first, so the first attempt imports for as long as the node has memory to
// spare. If that ends, it only adds up the sizes, and the directory assigns the group to a node that reserves them.

// sortWork is the cost of taking one waiter from the heap, in record accesses.
const sortWork = 8

type rebuild struct {
	previousGeneration uint64
	// The first requestedCount owners have been sent a Collect. awaited holds the owners that have not finished.
	requestedCount int
	awaited        []view.MemberID
	hasReservation bool
	isExpedited    bool
	size           locktable.SizeEstimate
	sealCells      int
	waiters        container.Heap[arena.Cell] // by ticket
}

func (m *Master) handleAssign(directory view.MemberID, message peer.Assign) {
	if !m.IsFromCurrentDirectory(message.Reference) {
		return
	}
	if message.CellCount != 0 && m.reservations.Release(message.Hash) {
		message.IsForced = true
	}
	if outcome := m.evaluateAssignment(&message); outcome != peer.AssignRebuilt {
		network.Send(m.Network, directory, peer.AssignResult{Reference: message.Reference, Outcome: outcome})
		return
	}
	current := m.startTransition(&transition{
		cell:          m.createCopy(message.Reference, message.Key, rebuilding),
		peer:          directory,
		reservedCells: int(message.CellCount),
		owners:        make([]view.MemberID, 0, message.Users.Len()),
		rebuild: &rebuild{
			previousGeneration: message.PreviousGeneration,
			hasReservation:     message.CellCount != 0,
			waiters:            container.NewHeap[arena.Cell](m.Memory.HeapBytes),
		},
	})
	for index := range message.Users.Len() {
		if user := message.Users.Get(index); m.IsAlive(user) {
			current.addOwner(user)
		}
	}
	current.rebuild.awaited = slices.Clone(current.owners)
	if message.CellCount == 0 && m.countImportableCells(current) == 0 {
		m.GetCopy(current.cell).State = measuring
	}
	m.continueRebuild(current)
}

func (m *Master) evaluateAssignment(message *peer.Assign) peer.AssignOutcome {
	cellCount := store.CountHeapCells(transitionCost) + 1
	limitBytes := m.Memory.Records // measuring must be possible on a full node, whose entry shares the key
	if message.CellCount != 0 {
		cellCount += int(message.CellCount) + store.CountGroupCells(len(message.Key))
		limitBytes = m.Memory.Rebuild
	}
	switch {
	case !m.Memory.CanAllocate(cellCount, limitBytes*m.Placement.GetRebuildOvercommit()) &&
		(message.CellCount != 0 || len(m.transitions) > 0):
		return peer.AssignNoMemory
	case message.CellCount != 0 && !message.IsForced &&
		!m.Placement.PrefersRebuild(m.Describe(), store.ToBytes(cellCount)):
		return peer.AssignUnbalanced
	}
	return peer.AssignRebuilt
}

// countImportableCells returns the number of cells that a transition may still take.
func (m *Master) countImportableCells(current *transition) int {
	switch {
	case current.rebuild == nil:
		return arena.MaxCapacity
	case current.rebuild.hasReservation: // which is an estimate
		limitBytes := m.Memory.Rebuild * m.Placement.GetRebuildOvercommit()
		return current.reservedCells + int(max(limitBytes-m.GetLoadMetrics().UsedBytes, 0)/store.CellCost)
	}
	return int(max(m.Placement.CountSpareBytes(m.Describe()), 0) / store.CellCost)
}

// stopImport discards a rebuild's copy, which does not fit. A first attempt goes on to measure the group.
func (m *Master) stopImport(current *transition) {
	groupCopy := m.GetCopy(current.cell)
	reference := m.GetReference(groupCopy)
	if current.rebuild.hasReservation {
		m.deleteCopy(current.cell)
		network.Send(m.Network, current.peer, peer.AssignResult{Reference: reference, Outcome: peer.AssignNoMemory})
		return
	}
	current.cell = m.createCopy(reference, m.Groups.LoadKey(m.Groups.Get(groupCopy.Group)), measuring)
	m.startTransition(current)
}

func (m *Master) sendCollect(current *transition, user view.MemberID, previousGeneration uint64) {
	groupCopy := m.GetCopy(current.cell)
	collect := peer.Collect{Reference: m.GetReference(groupCopy), PreviousGeneration: previousGeneration}
	if previousGeneration == 0 {
		collect.Key = m.Groups.LoadKey(m.Groups.Get(groupCopy.Group))
	}
	network.Send(m.Network, user, collect)
}

func (m *Master) handleExpediteRebuild(_ view.MemberID, message peer.ExpediteRebuild) {
	current := m.findTransition(message.Reference, rebuilding, measuring)
	if current == nil || current.rebuild.isExpedited {
		return
	}
	current.rebuild.isExpedited = true
	for _, user := range current.rebuild.awaited {
		if m.Network.HasCredit(user, network.Notice) {
			network.Send(m.Network, user, peer.ExpediteCollection(message))
		}
	}
}

// handleKeyRequest needs no credit, since the directory's window of assignments counts their keys.
func (m *Master) handleKeyRequest(sender view.MemberID, message peer.KeyRequest) {
	if current := m.findTransition(message.Reference, rebuilding, measuring); current != nil {
		m.sendCollect(current, sender, 0)
	}
}

func (m *Master) handleCollectEnd(sender view.MemberID, message peer.CollectEnd) {
	m.importEntries(message.Reference, message.Payload)
	current := m.findTransition(message.Reference, rebuilding, measuring)
	if current == nil {
		return
	}
	current.rebuild.awaited = slices.DeleteFunc(current.rebuild.awaited,
		func(id view.MemberID) bool { return id == sender })
	if len(current.rebuild.awaited) == 0 {
		m.continueRebuild(current)
	}
}

// continueRebuild asks the users and, once all have answered, sorts the waiters and activates the copy.
func (m *Master) continueRebuild(current *transition) {
	state := current.rebuild
	for ; state.requestedCount < len(current.owners); state.requestedCount++ {
		user := current.owners[state.requestedCount]
		if !m.Network.HasCredit(user, network.Bulk) {
			m.transfers.Add(user, network.Bulk, current)
			return
		}
		m.sendCollect(current, user, state.previousGeneration)
	}
	if len(state.awaited) > 0 {
		return
	}
	for state.waiters.Len() > 0 {
		m.Table.MoveWaiterToEnd(state.waiters.Pop())
		m.Cells.AddWork(sortWork)
		if !m.Cells.HasWorkBudget() {
			m.transfers.Schedule(current)
			return
		}
	}
	m.finishRebuild(current)
}

func (m *Master) finishRebuild(current *transition) {
	groupCopy := m.GetCopy(current.cell)
	result := peer.AssignResult{Reference: m.GetReference(groupCopy)}
	if groupCopy.State == measuring {
		result.Outcome = peer.AssignMeasured
		result.CellCount = uint32(current.rebuild.size.CountCells() + current.rebuild.sealCells)
		m.deleteCopy(current.cell)
	} else {
		for _, owner := range current.owners {
			network.Send(m.Network, owner, peer.Rebuilt{Reference: result.Reference})
		}
		m.Counters.RebuiltCount++
		m.Cells.AddWork(len(current.owners))
		m.activate(current, result.Generation)
	}
	network.Send(m.Network, current.peer, result)
}
