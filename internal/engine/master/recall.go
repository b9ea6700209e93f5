package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file takes resources back from their delegates.

// ending names a delegate. The copy's cell may have been freed or reused.
type ending struct {
	cell     arena.Cell
	delegate *delegation.Delegate
}

// prepareRequest delegates what a request reads, and recalls what else it needs. It gives the answer the numbers
// of the items that share one, and returns what the request must wait for. chargeCopy must follow.
func (m *Master) prepareRequest(
	cell arena.Cell, current *term, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) (cause waitCondition) {
	items := acquisition.Items[:acquisition.ItemCount]
	if readers := current.ListDelegatesOf(owner); len(readers) > 0 {
		if kinds := listDelegableKinds(acquisition); kinds != 0 {
			m.delegateResources(cell, current, readers[len(readers)-1], acquisition.File, kinds)
		}
	}
	found := current.FindFile(acquisition.File)
	for index, item := range items {
		target := current.Get(found, item.Kind)
		switch {
		case target == nil:
			continue
		case target.State == delegation.Revoked:
		case isDelegable(acquisition, item):
			answer.SharedSequences[index] = target.Sequence
			continue
		default:
			m.GetCopy(cell).flags |= maxWriteScore * writeScoreUnit
			m.recall(cell, current, target, delegation.Revoked)
		}
		if !cause.isPresent {
			cause = m.findDelegateWait(current, target, item.Mode)
		}
	}
	return cause
}

// listDelegableKinds returns a bit for the kind of each item, or zero unless all can be delegated.
func listDelegableKinds(acquisition *peer.Acquisition) (kinds uint8) {
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		if !isDelegable(acquisition, item) {
			return 0
		}
		kinds |= 1 << item.Kind
	}
	return kinds
}

// findDelegateWait returns what a request for a revoked resource waits for. A demoted delegate has
// lost its service lease, and grants nothing more under this delegation. Only its present locks matter.
func (m *Master) findDelegateWait(current *term, target *delegation.Resource, mode resource.Mode) waitCondition {
	isSilent := !m.mayDelegateGrant(current, target)
	if isSilent && resource.PR.Covers(mode) {
		return waitCondition{}
	}
	return current.getWaitCondition(isSilent)
}

// mayDelegateGrant reports whether a delegate that is not demoted has yet to return a recalled resource, which may be nil.
func (m *Master) mayDelegateGrant(current *term, target *delegation.Resource) bool {
	return target != nil && current.MayGrant(target, m.delegations.membersVersion, m.Network.IsDemoted)
}

func (t *term) getWaitCondition(isSilent bool) waitCondition {
	return waitCondition{isPresent: true, isSilent: isSilent, lacksMemory: t.lacksRegistrationMemory, list: &t.parked}
}

// wakeAllTerms follows a change of view, which may have demoted or promoted a delegate.
func (m *Master) wakeAllTerms() {
	m.delegations.membersVersion++
	var cells []arena.Cell
	for key := range m.parked.lists {
		if cell, _ := m.findCopy(key.Reference); m.delegations.terms[cell] != nil {
			cells = append(cells, cell)
		}
	}
	slices.Sort(cells)
	for _, cell := range cells {
		m.wakeParked(&m.delegations.terms[cell].parked)
	}
}

// recall moves a resource to a later state, and tells its holders unless that has been done.
// One whose link lacks credit returns its whole delegation later, which needs no record of what it has been told.
func (m *Master) recall(cell arena.Cell, current *term, target *delegation.Resource, state delegation.State) {
	if !current.Recall(target, state) {
		return
	}
	message := peer.Recall{LockAddress: peer.LockAddress{Reference: m.GetReference(m.GetCopy(cell))}, Key: current.GetKey(target)}
	m.Cells.AddWork(target.CountHolders())
	for holder := range current.ListHolders(target) {
		if !m.Network.HasCredit(holder.Member, network.Notice) {
			m.endDelegation(cell, holder)
		} else if message.LockID = holder.LockID; !holder.IsEnding {
			network.Send(m.Network, holder.Member, message)
		}
	}
}

// endDelegation has a delegate return everything.
func (m *Master) endDelegation(cell arena.Cell, holder *delegation.Delegate) {
	if !holder.IsEnding {
		holder.IsEnding = true
		m.delegations.endings.Add(holder.Member, network.Notice, ending{cell, holder})
	}
}

// endTerm recalls everything. Until a resource's last holder has answered, the master's own grants keep its number.
func (m *Master) endTerm(cell arena.Cell, current *term) {
	if current.IsEnding {
		return
	}
	current.IsEnding = true
	m.Cells.AddWork(current.CountDelegates())
	for holder := range current.ListDelegates() {
		m.endDelegation(cell, holder)
	}
}

// CanResumeRecalls reports whether ResumeRecalls has work.
func (m *Master) CanResumeRecalls() bool { return m.delegations.endings.CanResume() }

// ResumeRecalls sends the recalls of whole delegations, while the work budget lasts. A copy that is not active needs
// none, since the announcement of its next generation ends them.
func (m *Master) ResumeRecalls() {
	m.delegations.endings.Resume(func(due ending) {
		current, holder := m.delegations.terms[due.cell], due.delegate
		if current != nil && m.GetCopy(due.cell).State == Active && current.FindDelegate(holder.Member, holder.LockID) == holder {
			address := peer.LockAddress{Reference: m.GetReference(m.GetCopy(due.cell)), LockID: holder.LockID}
			network.Send(m.Network, holder.Member, peer.Recall{LockAddress: address})
		}
	})
}

// RecallResource has the delegates register their locks on a resource. It returns the number that have yet to.
func (m *Master) RecallResource(address locktable.Address) (pendingCount int) {
	current := m.findTerm(address.Group, m.GetCopy(address.Group))
	if current == nil || address.File.HasRanges() {
		return 0
	}
	target := current.Find(address.File, address.Kind)
	if target == nil {
		return 0
	}
	m.recall(address.Group, current, target, delegation.Returning)
	return target.CountHolders()
}

func (m *Master) handleRecalled(sender view.MemberID, message peer.Recalled) {
	cell, groupCopy := m.FindActiveCopy(message.Reference)
	current := m.delegations.terms[cell]
	if current == nil {
		return
	}
	switch holder, target := current.FindDelegate(sender, message.LockID), current.Find(message.Key.Split()); {
	case holder == nil || target == nil:
	case holder.RefusalCount != message.RefusalCount:
		m.endDelegation(cell, holder)
	default:
		previousLength := m.Cells.Len()
		if current.lacksRegistrationMemory = false; current.Return(holder, target) {
			m.wakeParked(&current.parked)
		}
		m.chargeTerm(current)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
}

// holdsDelegation reports whether member may have unregistered locks on a resource.
func (m *Master) holdsDelegation(current *term, member view.MemberID, file resource.File, kind resource.Kind) bool {
	target := current.Find(file, kind)
	return target != nil && slices.ContainsFunc(current.ListDelegatesOf(member), func(holder *delegation.Delegate) bool {
		return current.IsHolder(holder, target)
	})
}
