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

// A daemon that has exited keeps its locks until its successor has adopted those that the clients replay. Where the
// master has the predecessor's record, that only changes its owner. A group that has been rebuilt since lacks such
// records, and is a partial copy until the predecessor leaves the view. It takes each replay that no holder contradicts.

// adoption is the state of one Replay.
type adoption struct {
	*peer.Replay
	owner, predecessor view.MemberID
	cell               arena.Cell
	partial            *rebuild // nil unless the copy is partial
	// isRebuilt is set for a partial copy that lacks the predecessor's records.
	isRebuilt bool
	// isUndecided is set if the search for a waiter's position needs another step.
	isUndecided bool
}

// allowsReplaySeal reports whether a full partial copy may be sealed for a successor, whose predecessor may have had the
// only seal. The new one lacks the files that are not yet replayed, so no other node gets it while the copy is partial.
func (r *rebuild) allowsReplaySeal() bool {
	return len(r.awaited) == 1 && r.bound.MayHaveSeal()
}

func (m *Master) handleReplay(sender view.MemberID, message peer.Replay) {
	cell, groupCopy := m.findServedCopy(sender, message.Reference)
	if groupCopy == nil {
		return
	}
	current := adoption{Replay: &message, owner: sender, predecessor: m.FindPredecessor(sender), cell: cell, partial: m.findPartial(cell)}
	current.isRebuilt = current.partial != nil && slices.Contains(current.partial.awaited, current.predecessor)
	answer := peer.Answer{LockAddress: peer.LockAddress{Reference: message.Reference, LockID: message.Acquisition.Items[0].LockID}}
	answer.SetMode(&message.Acquisition, message.Acquisition.Items[0].Mode)
	m.adoptedLocks = m.adoptedLocks[:0]
	if !m.decideReplay(&current, groupCopy, &answer) {
		m.stopImport(m.expandCopy(cell))
		network.Send(m.Network, sender, peer.NotMaster{Reference: message.Reference})
		return
	}
	if answer.Outcome == peer.OutcomeGranted && len(message.Batch) > 0 {
		network.Send(m.Network, sender, peer.Adopted{LockAddress: answer.LockAddress, Count: m.adoptBatch(current, groupCopy)})
	}
	m.sendAnswer(sender, &answer)
	if len(m.adoptedLocks) == 0 {
		return
	}
	previousLength := m.Cells.Len()
	for _, lockCell := range m.adoptedLocks {
		m.Table.Announce(lockCell)
	}
	if m.chargeCopy(cell, groupCopy, previousLength); message.Acquisition.Options&peer.OptionValue != 0 {
		m.Claims.protectValues(cell)
	}
}

// adoptBatch adopts the replays in the batch of current up to the first that needs an answer of its own, and returns their number.
func (m *Master) adoptBatch(current adoption, groupCopy *Copy) (count uint16) {
	batch := current.Batch
	current.Replay = &peer.Replay{Reference: current.Reference}
	m.prefetchBatch(&current, batch)
	for ; len(batch) > 0; count++ {
		var answer peer.Answer
		rest, isValid := current.ReadFromBatch(batch)
		if batch = rest; !isValid || !m.decideReplay(&current, groupCopy, &answer) || answer.Outcome != peer.OutcomeGranted {
			break
		}
	}
	return count
}

// prefetchBatch overlaps the cache misses of a batch's searches. It overwrites current.Replay.
func (m *Master) prefetchBatch(current *adoption, batch []byte) {
	if !m.Table.ShouldPrefetch() {
		return
	}
	for len(batch) > 0 {
		rest, isValid := current.ReadFromBatch(batch)
		if batch = rest; !isValid {
			break
		}
		m.Table.AddPrefetchedFile(current.cell, current.Acquisition.File.Index)
		for index := range current.Acquisition.ItemCount {
			m.Table.AddPrefetchedLock(current.owner, current.Acquisition.Items[index].LockID)
			m.Table.AddPrefetchedLock(current.predecessor, current.PreviousIDs[index])
		}
	}
	m.Table.PrefetchAdded()
}

// decideReplay adopts what it can of one replay, and sets answer. It reports false, and changes nothing, if a rebuilt copy lacks the memory.
func (m *Master) decideReplay(current *adoption, groupCopy *Copy, answer *peer.Answer) bool {
	switch cell, partial, file := current.cell, current.partial, current.Acquisition.File; {
	case current.HasSavedSeal && m.Seals.canRestoreSeal(cell, groupCopy, current.owner):
		answer.Outcome = peer.OutcomeWouldBlock
	case m.Seals.IsInChild(cell, file), current.isRebuilt && partial.allowsReplaySeal() && m.Seals.isRedirected(cell, groupCopy, file):
		answer.Outcome = peer.OutcomeRedirected
	case current.isRebuilt && !m.hasAdoptionMemory(current):
		return false
	// The old copy of an absent node that still runs would release the predecessor's locks.
	case partial != nil && slices.ContainsFunc(partial.awaited, m.MayBeRunning),
		partial != nil && len(partial.awaited) == 0, // its waiters are being sorted
		m.Purger.IsPurging() && !m.Purger.purgeFile(cell, file), !current.isRebuilt && !m.hasAdoptionMemory(current):
		answer.Outcome, answer.Limit = peer.OutcomeRefused, peer.LimitParking
	default:
		previousLength := m.Cells.Len()
		m.adoptLocks(current, answer)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
	return true
}

func (a *adoption) buildRequest(index int) *locktable.Request {
	acquisition := &a.Acquisition
	item := acquisition.Items[index]
	return &locktable.Request{
		Address: locktable.Address{Group: a.cell, File: acquisition.File, Kind: item.Kind},
		Holder:  locktable.Holder{Owner: a.owner, ID: item.LockID, Options: acquisition.Options, Range: acquisition.Range},
		Mode:    item.Mode, IsTry: true, IgnoresWaiters: true, MayCreate: true,
	}
}

// mayHaveLostStore reports whether a client may have stored a value block that the predecessor has not passed on.
// A waiting request has stored none, unless it has failed unnoticed and its ID has become that of another client's lock.
func (a *adoption) mayHaveLostStore() bool {
	if a.Ticket != 0 {
		return a.Acquisition.ItemCount > 1 || a.Acquisition.Options&peer.OptionOwner != 0
	}
	return !a.AreValuesConfirmed && !a.IsConverting // a conversion is sent only after its lock's updates are confirmed
}

// hasAdoptionMemory always holds for held locks that only change their owner.
func (m *Master) hasAdoptionMemory(current *adoption) bool {
	if m.Memory.CanAllocate(countAcquisitionCells(&current.Acquisition), m.Memory.Rebuild) {
		return true
	}
	for index := range int(current.Acquisition.ItemCount) {
		request := current.buildRequest(index)
		lockCell := cmp.Or(m.Table.FindLock(current.cell, current.owner, request.ID), m.findPreviousLock(current, index, request))
		if !m.hasRequest(lockCell, request) {
			return false
		}
	}
	return !current.isRebuilt
}

// adoptLocks adopts the items in order, up to the first that waits or that the predecessor did not have, and adds them to m.adoptedLocks.
func (m *Master) adoptLocks(current *adoption, answer *peer.Answer) {
	locks, grantedCount := make([]arena.Cell, 0, resource.KindCount), 0
	for index, item := range current.Acquisition.Items[:current.Acquisition.ItemCount] {
		lockCell := m.adoptLock(current, index)
		if lockCell == 0 {
			break
		}
		locks = append(locks, lockCell)
		if lock := m.Table.GetLock(lockCell); lock.IsWaiting() && current.Ticket != 0 {
			answer.Sequence = m.Table.DescribeLock(lockCell).Ticket
			break
		} else if !lock.Mode.Covers(item.Mode) {
			break // the copy lacks this conversion, which the requester then sends as a new one
		}
		grantedCount++
	}
	switch {
	case current.isUndecided || m.awaitsDelegates(current, grantedCount, answer):
		answer.Outcome, answer.Limit, grantedCount = peer.OutcomeRefused, peer.LimitParking, 0
	case current.Ticket != 0:
		answer.Outcome = peer.OutcomeAdopted
	case grantedCount < int(current.Acquisition.ItemCount):
		answer.Outcome = peer.OutcomeLost
	}
	for _, lockCell := range locks[:grantedCount] {
		m.grantAdopted(current, m.Table.GetLock(lockCell), answer)
	}
	m.adoptedLocks = append(m.adoptedLocks, locks...)
}

// awaitsDelegates reports whether the first grantedCount items of a waiting request cannot get their sequence numbers
// before a running delegate has answered a recall. The requester then repeats the replay, and so keeps its ticket.
func (m *Master) awaitsDelegates(current *adoption, grantedCount int, answer *peer.Answer) bool {
	delegated, granted := m.Delegator.terms[current.cell], current.Acquisition
	if delegated == nil || current.Ticket == 0 || granted.Range != nil {
		return false // a held lock keeps its number
	}
	granted.ItemCount = uint8(grantedCount)
	m.Delegator.prepareRequest(current.cell, delegated, current.owner, &granted, answer)
	for index, item := range granted.Items[:grantedCount] {
		if answer.SharedSequences[index] == 0 && m.Delegator.mayDelegateGrant(delegated, delegated.Find(granted.File, item.Kind)) {
			return true
		}
	}
	return false
}

func (m *Master) grantAdopted(current *adoption, lock *locktable.Lock, answer *peer.Answer) {
	if answer.GrantedCount == 0 {
		answer.SetMode(&current.Acquisition, lock.Mode)
	}
	m.sendValue(current.Reference, lock, network.Reply)
	if current.Ticket != 0 {
		answer.SharedSequences[answer.GrantedCount] = cmp.Or(answer.SharedSequences[answer.GrantedCount], m.AdvanceClock(1))
		answer.NeedsAcknowledgement = answer.NeedsAcknowledgement || lock.NeedsAcknowledgement()
	}
	answer.GrantedCount++
}

// adoptLock returns the successor's lock for an item, or zero.
func (m *Master) adoptLock(current *adoption, index int) arena.Cell {
	request := current.buildRequest(index)
	lockCell := m.Table.FindLock(current.cell, current.owner, request.ID)
	if lockCell != 0 {
		m.Table.RepeatNotifications(lockCell)
	} else if lockCell = m.findPreviousLock(current, index, request); lockCell != 0 {
		if current.mayHaveLostStore() {
			m.Table.SetValue(m.Table.GetLock(lockCell), nil)
		}
		m.Table.ChangeOwner(lockCell, request, current.Ticket != 0 || current.IsConverting)
	}
	switch {
	case current.Ticket != 0 && request.Kind == current.WaitingKind && !m.hasRequest(lockCell, request):
		return m.adoptWaiter(current, lockCell, request)
	case lockCell != 0, current.Ticket != 0 && request.Kind > current.WaitingKind:
		return lockCell
	case current.isRebuilt || m.mayBeUnregistered(current, request):
	case !m.mayBeFromParent(current):
		return 0
	default:
		request.IgnoresWaiters = current.Ticket == 0
	}
	lockCell, _ = m.Table.Acquire(request)
	return lockCell
}

// hasRequest reports whether lockCell, which may be zero, waits or has the mode of request.
func (m *Master) hasRequest(lockCell arena.Cell, request *locktable.Request) bool {
	return lockCell != 0 && (m.Table.GetLock(lockCell).IsWaiting() || m.Table.GetLock(lockCell).Mode.Covers(request.Mode))
}

// adoptWaiter restores a request with a ticket of which the copy has no record. It converts lockCell unless that is zero.
// It returns the successor's lock, if any.
func (m *Master) adoptWaiter(current *adoption, lockCell arena.Cell, request *locktable.Request) arena.Cell {
	mayBeCombined := lockCell == 0 && current.Acquisition.ItemCount == 1 && request.Range == nil &&
		request.Options&(peer.OptionOwner|peer.OptionValue) == 0 && resource.PR.Covers(request.Mode)
	if m.IsPartial(current.cell) {
		if current.isRebuilt || mayBeCombined || m.mayBeFromParent(current) {
			return m.restoreWaiter(current, lockCell, request)
		}
		return lockCell
	}
	if mayBeCombined {
		var isDecided bool
		if lockCell, isDecided = m.Table.EnqueueBesideTicket(request, current.Ticket); lockCell != 0 || !isDecided {
			current.isUndecided = !isDecided
			return lockCell
		}
		if m.mayBeUnregistered(current, request) { // its carrier has been granted
			lockCell, _ = m.Table.Acquire(request)
			return lockCell
		}
	}
	if m.mayBeFromParent(current) { // the requests of such a file are all replays, and arrive in the order of their tickets
		return m.Table.EnqueueWithTicket(lockCell, request, current.Ticket)
	}
	return lockCell
}

// findPreviousLock returns the predecessor's record of an item, or zero. The ID of a request that
// has failed unnoticed may have been reused. Held locks are replayed first, so it cannot take one of those.
func (m *Master) findPreviousLock(current *adoption, index int, request *locktable.Request) arena.Cell {
	lockCell := m.Table.FindLock(current.cell, current.predecessor, current.PreviousIDs[index])
	if lockCell == 0 || !m.Table.IsOnResource(lockCell, request) {
		return 0
	}
	switch found := m.Table.DescribeLock(lockCell); {
	case current.Ticket == 0 && found.Mode.Covers(request.Mode):
	case current.Ticket != 0 && !found.IsWaiting() && found.Mode == request.Mode:
	case current.Ticket != 0 && found.Mode == resource.NL && found.RequestedMode == request.Mode &&
		(request.Kind > current.WaitingKind || found.Ticket == current.Ticket):
	default:
		return 0
	}
	return lockCell
}

// restoreWaiter gives a request its position in the suspended queue of a partial copy. lockCell may be zero.
func (m *Master) restoreWaiter(current *adoption, lockCell arena.Cell, request *locktable.Request) arena.Cell {
	lockCell, queue := m.Table.ImportWaiter(lockCell, request, current.Ticket)
	m.addRestoredWaiter(current.cell, lockCell, queue, current.Ticket)
	return lockCell
}

// mayBeUnregistered reports whether the predecessor may have granted a lock under a delegation or a carrier.
func (m *Master) mayBeUnregistered(current *adoption, request *locktable.Request) bool {
	if request.Range != nil || !resource.PR.Covers(request.Mode) {
		return false
	}
	if delegated := m.Delegator.terms[current.cell]; delegated != nil && current.Ticket == 0 &&
		m.Delegator.holdsDelegation(delegated, current.predecessor, request.File, request.Kind) {
		return true
	}
	lockCell := m.Table.GetFirstLock(request.Address)
	for count := 0; lockCell != 0 && m.Table.GetLock(lockCell).Mode.Covers(request.Mode); count++ {
		if m.Table.GetLock(lockCell).Owner == current.predecessor || count == maxHolderCheckCount {
			return true
		}
		lockCell = m.Table.GetNextLock(lockCell)
	}
	return false
}

// mayBeFromParent reports whether a lock may have been in the fragment's parent, before that was sealed for the replay.
func (m *Master) mayBeFromParent(current *adoption) bool {
	delegated := m.Delegator.terms[current.cell]
	return current.predecessor != 0 && m.isChild(current.cell) &&
		(delegated == nil || delegated.CountDelegates() == len(delegated.ListDelegatesOf(current.predecessor)))
}

// isChild reports whether a copy is that of a fragment with a parent.
func (m *Master) isChild(cell arena.Cell) bool {
	group := m.Groups.Get(m.GetCopy(cell).Group)
	return group.Shape == resource.Fragment && resource.GetDepth(m.Groups.LoadKey(group)) > 0
}
