package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A rebuild collects an orphaned group's locks from the nodes that the directory lists as its users, and waits for
// no other. The group's size is unknown at first, so the first attempt imports for as long as the node has memory to
// spare. If that ends, it only adds up the sizes, and the directory assigns the group to a node that reserves them.

// sortWork is the cost of taking one waiter from the heap, in record accesses.
const sortWork = 8

type rebuild struct {
	previousGeneration uint64
	// These hold the owners that have not finished, have not been sent a Collect, and not an ExpediteCollection, in ascending order.
	awaited, unrequested, unexpedited []view.MemberID
	hasReservation                    bool
	isExpedited                       bool
	size                              locktable.SizeEstimate
	otherCells                        int
	waiters                           container.Heap[arena.Cell] // by ticket
	// claim is that of the previous master, or nil. bound limits the users that the copy lacked when it became partial.
	claim     *peer.Intents
	bound     intent.Bound
	isPartial bool
	// The requests in parked wait for the missing users, and those in parkedBehindHolders for a release.
	parked, parkedBehindHolders []parkedKey
	hasDeadUsers                bool
	// lastUser is zero, or the missing user whose answer has completed the partial copy.
	lastUser view.MemberID
	// hasPlaceholders is set once the partial copy has kept a value block beyond the last lock that it knows.
	hasPlaceholders bool
	// blocker is zero, or the user for whose credit in blockedClass the transition is queued.
	blocker      view.MemberID
	blockedClass network.Class
	// expandedFor is zero, or the user for whose collection the copy has ceased to be compact.
	expandedFor view.MemberID
	// staysExpanded is set once the copy has ceased to be compact in order to park a request.
	staysExpanded bool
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
	current := m.startTransition(m.createCopy(message.Reference, message.Key, rebuilding), &transition{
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
	current.rebuild.awaited, current.rebuild.unrequested = slices.Clone(current.owners), slices.Clone(current.owners)
	if message.HasClaim {
		current.rebuild.claim = new(message.Claim)
	}
	if message.KeepsValues {
		m.GetCopy(current.cell).flags |= keepsValues
	}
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
	case current.rebuild.hasReservation, current.rebuild.isPartial: // a reservation is an estimate
		limitBytes := m.Memory.Rebuild * m.Placement.GetRebuildOvercommit()
		return current.reservedCells + int(max(limitBytes-m.GetLoadMetrics().UsedBytes, 0)/store.CellCost)
	}
	return int(max(m.Placement.CountSpareBytes(m.Describe()), 0) / store.CellCost)
}

// stopImport discards a rebuild's copy, which does not fit. A first attempt goes on to measure the group.
func (m *Master) stopImport(current *transition) {
	if current.rebuild.hasReservation || current.rebuild.isPartial {
		m.abandonRebuild(current, peer.AssignNoMemory)
		return
	}
	groupCopy := m.GetCopy(current.cell)
	m.startTransition(m.createCopy(m.GetReference(groupCopy), m.Groups.LoadKey(m.Groups.Get(groupCopy.Group)), measuring), current)
	if current.rebuild.blocker != 0 { // the queue has the old key
		m.transfers.Add(current.rebuild.blocker, current.rebuild.blockedClass, current.transitionKey)
	}
}

// abandonRebuild has the directory assign the group again.
func (m *Master) abandonRebuild(current *transition, outcome peer.AssignOutcome) {
	reference := m.GetReference(m.GetCopy(current.cell))
	m.deleteCopy(current.cell)
	network.Send(m.Network, m.GetDirectory(reference.Hash), peer.AssignResult{Reference: reference, Outcome: outcome})
}

// findRebuild returns the transition of a reference's copy if that is a rebuild, or nil.
func (m *Master) findRebuild(reference peer.Reference) *transition {
	if current := m.findTransition(reference, rebuilding, measuring, Active); current != nil && current.rebuild != nil {
		return current
	}
	return nil
}

func (m *Master) sendCollect(current *transition, user view.MemberID, previousGeneration uint64) {
	groupCopy := m.GetCopy(current.cell)
	collect := peer.Collect{Reference: m.GetReference(groupCopy), PreviousGeneration: previousGeneration}
	if previousGeneration == 0 {
		collect.Key = m.Groups.LoadKey(m.Groups.Get(groupCopy.Group))
	}
	if !current.rebuild.isExpedited {
		network.Send(m.Network, user, collect)
		return
	}
	network.SendAs(m.Network, user, network.Notice, network.Immediate, collect)
	network.Send(m.Network, user, peer.ExpediteCollection{Reference: collect.Reference})
}

// handleExpediteRebuild takes a rebuild that a request waits for out of the bulk traffic.
func (m *Master) handleExpediteRebuild(_ view.MemberID, message peer.ExpediteRebuild) {
	if current := m.findRebuild(message.Reference); current != nil && !current.rebuild.isExpedited {
		state := current.rebuild
		isUnrequested := func(user view.MemberID) bool { return slices.Contains(state.unrequested, user) }
		state.isExpedited, state.unexpedited = true, slices.DeleteFunc(slices.Clone(state.awaited), isUnrequested)
		m.continueRebuild(current)
	}
}

// requestCollections sends what the users have credit for, and has the rest sent later.
func (m *Master) requestCollections(current *transition) {
	state, class := current.rebuild, network.Bulk
	if state.isExpedited {
		class = network.Notice
	}
	state.unrequested = slices.DeleteFunc(state.unrequested, func(user view.MemberID) bool {
		hasCredit := m.Network.HasCredit(user, class)
		if hasCredit {
			m.sendCollect(current, user, state.previousGeneration)
		}
		return hasCredit
	})
	state.unexpedited = slices.DeleteFunc(state.unexpedited, func(user view.MemberID) bool {
		hasCredit := m.Network.HasCredit(user, class)
		if hasCredit {
			network.Send(m.Network, user, peer.ExpediteCollection{Reference: m.GetReference(m.GetCopy(current.cell))})
		}
		return hasCredit
	})
	var blocker view.MemberID
	if blockers := slices.Concat(state.unrequested, state.unexpedited); len(blockers) > 0 {
		// A demoted user must not delay the others.
		blocker = blockers[max(slices.IndexFunc(blockers, func(user view.MemberID) bool { return !m.canOmit(state, user) }), 0)]
	}
	if blocker != 0 && (blocker != state.blocker || class != state.blockedClass) {
		m.transfers.Add(blocker, class, current.transitionKey)
	}
	state.blocker, state.blockedClass = blocker, class
}

// handleKeyRequest needs no credit, since the directory's window of assignments counts their keys.
func (m *Master) handleKeyRequest(sender view.MemberID, message peer.KeyRequest) {
	if current := m.findRebuild(message.Reference); current != nil {
		m.sendCollect(current, sender, 0)
	}
}

func (m *Master) handleCollectEnd(sender view.MemberID, message peer.CollectEnd) {
	m.importEntries(message.Reference, message.Payload)
	current := m.findRebuild(message.Reference)
	if current == nil {
		return
	}
	state := current.rebuild
	if state.expandedFor == sender {
		m.expansions.endCollection(state)
	}
	state.awaited = slices.DeleteFunc(state.awaited, func(id view.MemberID) bool { return id == sender })
	if state.isPartial && len(state.awaited) == 0 {
		state.lastUser = sender
	} else if state.isPartial {
		m.announceRebuild(current, func(owner view.MemberID) bool { return owner == sender })
	}
	if state.claim != nil || len(state.awaited) <= 1+len(m.Network.Replaced) {
		m.continueRebuild(current)
	}
}

// continueRebuild asks the users and, once all have answered, sorts the waiters and activates the copy.
func (m *Master) continueRebuild(current *transition) {
	state := current.rebuild
	isRequired := func(id view.MemberID) bool { return !m.canOmit(state, id) }
	m.requestCollections(current)
	switch copyState := m.GetCopy(current.cell).State; {
	case len(state.awaited) == 0:
	case copyState == Active:
		m.compactCopy(current)
		return
	case slices.ContainsFunc(state.awaited, isRequired):
		return
	case copyState == rebuilding:
		m.startPartialService(current)
		return
	default: // the group is measured without the missing users, and must not count as empty
		state.otherCells++
	}
	for state.waiters.Len() > 0 {
		m.Table.MoveWaiterToEnd(current.cell, state.waiters.GetLowestKey(), state.waiters.Pop())
		m.Cells.AddWork(sortWork)
		if !m.Cells.HasWorkBudget() {
			m.transfers.Schedule(current.transitionKey)
			return
		}
	}
	m.finishRebuild(current)
}

func (m *Master) finishRebuild(current *transition) {
	state, groupCopy := current.rebuild, m.GetCopy(current.cell)
	result := peer.AssignResult{Reference: m.GetReference(groupCopy)}
	if groupCopy.State == measuring {
		result.Outcome, result.CellCount = peer.AssignMeasured, uint32(state.size.CountCells()+state.otherCells)
		m.deleteCopy(current.cell)
		network.Send(m.Network, current.peer, result)
		return
	}
	m.announceRebuild(current, func(owner view.MemberID) bool { return !state.isPartial || owner == state.lastUser })
	if !state.isPartial {
		m.RecordRebuild(m.CountBytes(groupCopy))
		network.Send(m.Network, current.peer, result)
	}
	m.endPartialService(current)
	m.Counters.RebuiltCount++
	groupCopy.State = rebuilding
	m.activate(current, result.Generation)
}

func (m *Master) announceRebuild(current *transition, isReceiver func(owner view.MemberID) bool) {
	announcement := peer.Rebuilt{Reference: m.GetReference(m.GetCopy(current.cell))}
	timing := network.Batched
	if current.rebuild.isExpedited {
		timing = network.Immediate
	}
	for _, owner := range current.owners {
		if isReceiver(owner) {
			network.SendAs(m.Network, owner, network.Reply, timing, announcement)
		}
	}
	m.Cells.AddWork(len(current.owners))
}
