package master

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file takes slots back from the delegates of a round.

// prepareRequest recalls what a request needs. It gives the answer the numbers
// of the items that share one, and returns what the request must wait for.
func (m *Master) prepareRequest(
	cell arena.Cell, current *round, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) (cause waitCondition) {
	fileIndex := acquisition.File.Index
	for index, item := range acquisition.Items[:acquisition.ItemCount] {
		address := locktable.Address{Group: cell, File: acquisition.File, Kind: item.Kind}
		if isDelegable(acquisition, item) {
			m.redelegate(current, address, owner)
		}
		switch isShared := current.shared.Contains(fileIndex, item.Kind); {
		case isShared && isDelegable(acquisition, item):
			answer.SharedSequences[index] = cmp.Or(current.slotSequences.Get(fileIndex, item.Kind), current.sequence)
			if !current.delegated.Contains(fileIndex, item.Kind) && m.Now-current.recallPeriodStart > recallPeriod {
				m.countMiss(current, address)
			}
			continue
		case isShared:
			m.recallSlot(cell, current, fileIndex, item.Kind)
		case isDelegable(acquisition, item):
			m.countMiss(current, address)
		}
		if !cause.isPresent && current.held.Contains(fileIndex, item.Kind) {
			cause = m.findDelegateWait(current, fileIndex, item)
		}
	}
	return cause
}

// findDelegateWait returns what an item waits for whose slot a delegate has not returned. A demoted delegate has
// lost its service lease, and grants nothing more under this delegation. Only its present locks matter.
func (m *Master) findDelegateWait(current *round, fileIndex uint16, item peer.Item) waitCondition {
	isSilent := m.Network.HasDemotedMembers() && !m.mayDelegateGrant(current, fileIndex, item.Kind)
	if isSilent && resource.PR.Covers(item.Mode) {
		return waitCondition{}
	}
	return current.getWaitCondition(isSilent)
}

// mayDelegateGrant reports whether a delegate that is not demoted has yet to return a slot.
func (m *Master) mayDelegateGrant(current *round, fileIndex uint16, kind resource.Kind) bool {
	return slices.ContainsFunc(current.delegates, func(other delegate) bool {
		return other.held.Contains(fileIndex, kind) && !m.Network.IsDemoted(other.member)
	})
}

func (r *round) getWaitCondition(isSilent bool) waitCondition {
	return waitCondition{isPresent: true, isSilent: isSilent, lacksMemory: r.lacksRegistrationMemory, list: &r.parked}
}

// wakeAllRounds follows a change of view, which may have demoted or promoted a delegate.
func (m *Master) wakeAllRounds() {
	var cells []arena.Cell
	for key := range m.parked.lists {
		if cell, _ := m.findCopy(key.Reference); m.rounds[cell] != nil {
			cells = append(cells, cell)
		}
	}
	slices.Sort(cells)
	for _, cell := range cells {
		m.wakeParked(&m.rounds[cell].parked)
	}
}

func (m *Master) recallSlot(cell arena.Cell, current *round, fileIndex uint16, kind resource.Kind) {
	if m.Now-current.recallPeriodStart > recallPeriod {
		current.recallPeriodStart, current.recallCounts = m.Now, [resource.KindCount]int{}
	}
	current.recallCounts[kind]++
	current.shared.Remove(fileIndex, kind)
	current.delegated.Remove(fileIndex, kind)
	if current.recallCounts[kind] > maxRecallCount {
		clear(current.delegated[kind][:])
	}
	m.sendRecalls(cell)
}

func (m *Master) countMiss(current *round, address locktable.Address) {
	if m.Table.IsReadable(address) {
		current.missCount++
	}
	if current.missCount > missesPerDelegate*len(current.delegates) {
		m.endRound(address.Group, current)
	}
}

// endRound recalls everything. Until the last delegate has answered, the master's own grants keep the round's number.
func (m *Master) endRound(cell arena.Cell, current *round) {
	if current.delegated != (peer.Slots{}) {
		current.delegated = peer.Slots{}
		m.sendRecalls(cell)
	}
}

// retireSequence ends a round and the use of its number. Only a live delegate's seal locks keep a name from
// passing through another fragment, in which it may get a higher number.
func (m *Master) retireSequence(cell arena.Cell, current *round) {
	current.shared = peer.Slots{}
	m.endRound(cell, current)
}

func (m *Master) awaitRoundEnd(cell arena.Cell, current *round) waitCondition {
	m.endRound(cell, current)
	return current.getWaitCondition(false)
}

// RecallResource has the delegates register their locks on a resource. It returns the number that have yet to.
func (m *Master) RecallResource(address locktable.Address) (pendingCount int) {
	current := m.findRound(address.Group, m.GetCopy(address.Group))
	if current == nil || address.File.HasRanges() {
		return 0
	}
	current.delegated.Remove(address.File.Index, address.Kind)
	m.sendRecalls(address.Group)
	for index := range current.delegates {
		if current.delegates[index].held.Contains(address.File.Index, address.Kind) {
			pendingCount++
		}
	}
	return pendingCount
}

// sendRecalls tells the delegates of an active copy, whose cell may have been freed, of the slots that they must
// return.
func (m *Master) sendRecalls(cell arena.Cell) {
	current := m.rounds[cell]
	if current == nil || m.GetCopy(cell).State != Active {
		return
	}
	reference := m.GetReference(m.GetCopy(cell))
	m.Cells.AddWork(len(current.delegates))
	for index := range current.delegates {
		receiver := &current.delegates[index]
		switch kept := receiver.allowed; {
		case !kept.Intersect(&current.delegated):
		case m.Network.HasCredit(receiver.member, network.Notice):
			receiver.allowed, receiver.isWaiting = kept, false
			address := peer.LockAddress{Reference: reference, LockID: receiver.lockID}
			network.Send(m.Network, receiver.member, peer.Recall{LockAddress: address, Kept: kept})
		case !receiver.isWaiting:
			receiver.isWaiting = true
			m.recalls.Add(receiver.member, network.Notice, cell)
		}
	}
}

// CanResumeRecalls reports whether ResumeRecalls has work.
func (m *Master) CanResumeRecalls() bool { return m.recalls.CanResume() }

// ResumeRecalls sends the recalls that have waited for credit, while the work budget lasts.
func (m *Master) ResumeRecalls() { m.recalls.Resume(m.sendRecalls) }

func (m *Master) handleRecalled(sender view.MemberID, message peer.Recalled) {
	cell, _ := m.FindActiveCopy(message.Reference)
	if current := m.rounds[cell]; current != nil {
		if index := current.findDelegate(sender, message.LockID); index >= 0 &&
			current.delegates[index].refusalCount == message.RefusalCount {
			current.delegates[index].held.Intersect(&message.Kept)
			m.updateHeldSlots(current)
		}
	}
}

func (m *Master) updateHeldSlots(current *round) {
	previous := current.held
	current.held, current.lacksRegistrationMemory = peer.Slots{}, false
	for index := range current.delegates {
		current.held.Unite(&current.delegates[index].held)
	}
	m.Cells.AddWork(len(current.delegates))
	if previous.Intersect(&current.held) || m.Network.HasDemotedMembers() {
		m.wakeParked(&current.parked)
	}
}
