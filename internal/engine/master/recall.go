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
func (d *Delegator) prepareRequest(
	cell arena.Cell, current *term, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) (cause waitCondition) {
	items := acquisition.Items[:acquisition.ItemCount]
	if readers := current.ListDelegatesOf(owner); len(readers) > 0 {
		if kinds := listDelegableKinds(acquisition); kinds != 0 {
			d.delegateResources(cell, current, readers[len(readers)-1], acquisition.File, kinds)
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
			d.copies.GetCopy(cell).flags |= maxWriteScore * writeScoreUnit
			d.recall(cell, current, target, delegation.Revoked)
		}
		if !cause.isPresent {
			cause = d.findDelegateWait(current, target, item.Mode)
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
func (d *Delegator) findDelegateWait(current *term, target *delegation.Resource, mode resource.Mode) waitCondition {
	isSilent := !d.mayDelegateGrant(current, target)
	if isSilent && resource.PR.Covers(mode) {
		return waitCondition{}
	}
	return current.getWaitCondition(isSilent)
}

// mayDelegateGrant reports whether a delegate that is not demoted has yet to return a recalled resource, which may be nil.
func (d *Delegator) mayDelegateGrant(current *term, target *delegation.Resource) bool {
	return target != nil && current.MayGrant(target, d.membersVersion, d.Network.IsDemoted)
}

func (t *term) getWaitCondition(isSilent bool) waitCondition {
	return waitCondition{isPresent: true, isSilent: isSilent, lacksMemory: t.lacksRegistrationMemory, list: &t.parked}
}

// wakeAllTerms follows a change of view, which may have demoted or promoted a delegate.
func (d *Delegator) wakeAllTerms() {
	d.membersVersion++
	for _, cell := range d.parked.listParkedCopies() {
		if current := d.terms[cell]; current != nil {
			d.parked.wakeParked(&current.parked)
		}
	}
}

// recall moves a resource to a later state, and tells its holders unless that has been done.
// One whose link lacks credit returns its whole delegation later, which needs no record of what it has been told.
func (d *Delegator) recall(cell arena.Cell, current *term, target *delegation.Resource, state delegation.State) {
	if !current.Recall(target, state) {
		return
	}
	message := peer.Recall{LockAddress: peer.LockAddress{Reference: d.copies.GetReference(d.copies.GetCopy(cell))}, Key: current.GetKey(target)}
	d.Cells.AddWork(target.CountHolders())
	for holder := range current.ListHolders(target) {
		if !d.Network.HasCredit(holder.Member, network.Notice) {
			d.endDelegation(cell, holder)
		} else if message.LockID = holder.LockID; !holder.IsEnding {
			network.Send(d.Network, holder.Member, message)
		}
	}
}

// endDelegation has a delegate return everything.
func (d *Delegator) endDelegation(cell arena.Cell, holder *delegation.Delegate) {
	if !holder.IsEnding {
		holder.IsEnding = true
		d.endings.Add(holder.Member, network.Notice, ending{cell, holder})
	}
}

// endTerm recalls everything. Until a resource's last holder has answered, the master's own grants keep its number.
func (d *Delegator) endTerm(cell arena.Cell, current *term) {
	if current.IsEnding {
		return
	}
	current.IsEnding = true
	d.Cells.AddWork(current.CountDelegates())
	for holder := range current.ListDelegates() {
		d.endDelegation(cell, holder)
	}
}

// CanResumeRecalls reports whether ResumeRecalls has work.
func (d *Delegator) CanResumeRecalls() bool { return d.endings.CanResume() }

// ResumeRecalls sends the recalls of whole delegations, while the work budget lasts. A copy that is not active needs
// none, since the announcement of its next generation ends them.
func (d *Delegator) ResumeRecalls() {
	d.endings.Resume(func(due ending) {
		current, holder := d.terms[due.cell], due.delegate
		if current != nil && d.copies.GetCopy(due.cell).State == Active && current.FindDelegate(holder.Member, holder.LockID) == holder {
			address := peer.LockAddress{Reference: d.copies.GetReference(d.copies.GetCopy(due.cell)), LockID: holder.LockID}
			network.Send(d.Network, holder.Member, peer.Recall{LockAddress: address})
		}
	})
}

// RecallResource has the delegates register their locks on a resource. It returns the number that have yet to.
func (d *Delegator) RecallResource(address locktable.Address) (pendingCount int) {
	current := d.findTerm(address.Group, d.copies.GetCopy(address.Group))
	if current == nil || address.File.HasRanges() {
		return 0
	}
	target := current.Find(address.File, address.Kind)
	if target == nil {
		return 0
	}
	d.recall(address.Group, current, target, delegation.Returning)
	return target.CountHolders()
}

func (d *Delegator) handleRecalled(sender view.MemberID, message peer.Recalled) {
	cell, groupCopy := d.copies.FindActiveCopy(message.Reference)
	current := d.terms[cell]
	if current == nil {
		return
	}
	switch holder, target := current.FindDelegate(sender, message.LockID), current.Find(message.Key.Split()); {
	case holder == nil || target == nil:
	case holder.RefusalCount != message.RefusalCount:
		d.endDelegation(cell, holder)
	default:
		previousLength := d.Cells.Len()
		if current.lacksRegistrationMemory = false; current.Return(holder, target) {
			d.parked.wakeParked(&current.parked)
		}
		d.chargeTerm(current)
		d.copies.chargeCopy(cell, groupCopy, previousLength)
	}
}

// holdsDelegation reports whether member may have unregistered locks on a resource.
func (d *Delegator) holdsDelegation(current *term, member view.MemberID, file resource.File, kind resource.Kind) bool {
	target := current.Find(file, kind)
	return target != nil && slices.ContainsFunc(current.ListDelegatesOf(member), func(holder *delegation.Delegate) bool {
		return current.IsHolder(holder, target)
	})
}

// recordRegistration has the requests that wait for a refused registration refused too.
func (d *Delegator) recordRegistration(current *term, member view.MemberID, hasMemory bool) {
	if current.lacksRegistrationMemory = !hasMemory; hasMemory {
		return
	}
	for _, refused := range current.ListDelegatesOf(member) {
		refused.RefusalCount++
	}
	d.parked.wakeParked(&current.parked)
}
