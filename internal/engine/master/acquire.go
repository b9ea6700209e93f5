package master

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// findServedCopy is FindActiveCopy for a requester's message. It redirects the requester if the copy is not served.
func (m *Master) findServedCopy(sender view.MemberID, reference peer.Reference) (arena.Cell, *Copy) {
	cell, groupCopy := m.FindActiveCopy(reference)
	if groupCopy == nil {
		network.Send(m.Network, sender, peer.NotMaster{Reference: reference})
	}
	return cell, groupCopy
}

func (m *Master) handleAcquire(sender view.MemberID, message *peer.Acquire) {
	if cell, groupCopy := m.findServedCopy(sender, message.Reference); groupCopy != nil {
		m.receiveAcquisition(cell, groupCopy, sender, message)
	}
}

func (m *Master) receiveAcquisition(cell arena.Cell, groupCopy *Copy, owner view.MemberID, message *peer.Acquire) {
	m.Activity.Master.Count += uint64(message.ItemCount)
	m.Parked.dropParked(owner, getFirstAddress(message))
	key := parkedKey{Reference: message.Reference, fileIndex: message.File.Index}
	if len(m.Parked.lists) > 0 && m.Parked.findParkedPredecessors(cell, message, &key) {
		m.Parked.park(key, owner, message, waitCondition{})
		m.Parked.shortenParkedList(key)
	} else if cause := m.acquire(cell, groupCopy, owner, message, nil); cause.isPresent {
		m.Parked.park(key, owner, message, cause)
	}
}

func getFirstAddress(message *peer.Acquire) peer.LockAddress {
	return peer.LockAddress{Reference: message.Reference, LockID: message.Items[0].LockID}
}

var answerOutcomes = [...]peer.Outcome{
	locktable.Granted:    peer.OutcomeGranted,
	locktable.Queued:     peer.OutcomeQueued,
	locktable.WouldBlock: peer.OutcomeWouldBlock,
	locktable.Deadlock:   peer.OutcomeDeadlock,
	locktable.Refused:    peer.OutcomeRefused,
}

// acquire decides and answers a request, or returns what keeps it from being decided. parked is nil for a new one.
func (m *Master) acquire(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, message *peer.Acquire, parked *parkedRequest,
) waitCondition {
	switch {
	case !m.Purger.IsPurging():
	case !m.Purger.purgeFile(cell, delegationFile) || !m.Purger.purgeFile(cell, message.File):
		return waitCondition{isPresent: true}
	case !m.Purger.purgeBlockers(cell, owner, message):
		return waitCondition{isPresent: true, list: &m.Parked.forPurge}
	}
	var answer peer.Answer // a composite literal would be built and then copied
	answer.LockAddress, answer.WasParked = getFirstAddress(message), parked != nil
	answer.SetMode(&message.Acquisition, message.Items[0].Mode)
	switch cause := m.prepareGroup(cell, groupCopy, owner, &message.Acquisition, parked, &answer); {
	case cause.lacksMemory:
		answer.Outcome, answer.Limit = peer.OutcomeRefused, peer.LimitParking
	case cause.isRevocation && parked == nil && m.Backups.mustPostponeWriter(&message.Acquisition):
		answer.Outcome, answer.Limit = peer.OutcomeRefused, peer.LimitParking // without a retry hint
		answer.Put(m.Network.Allocate(owner, network.Reply, network.Immediate, answer.Len()))
		return waitCondition{}
	case cause.isPresent:
		return cause
	}
	if answer.Outcome != peer.OutcomeGranted {
		m.sendAnswer(owner, &answer)
		return waitCondition{}
	}
	previousLength := m.Cells.Len()
	cause := m.takeLocks(cell, groupCopy, owner, &message.Acquisition, &answer)
	m.Seals.deleteSealIfUnused(cell, groupCopy, message.File.Index)
	m.chargeCopy(cell, groupCopy, previousLength)
	// Each move has the waiting requests repeated. If they counted, they could cause the next move.
	isRepeated := answer.Outcome == peer.OutcomeQueued && m.Cells.Len() == previousLength
	if m.Policy != nil && !cause.isPresent && !isRepeated && !message.File.IsInternal() {
		m.Policy.RecordAccess(cell, groupCopy, owner, message.File.Index)
	}
	groupCopy.UsedAt = placement.ToShortTick(m.Now)
	return cause
}

// prepareGroup applies the group's claim, seal and delegations to a request.
// It sets the answer's outcome if the request does not reach the lock table.
func (m *Master) prepareGroup(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition, parked *parkedRequest, answer *peer.Answer,
) (cause waitCondition) {
	if m.IsPartial(cell) {
		partial := m.findPartial(cell)
		if list := m.checkPartialService(cell, partial, owner, acquisition); list != nil {
			// A restart has every waiter repeated, and parking takes several times the memory of the waiter.
			if !slices.ContainsFunc(partial.awaited, m.MayBeRunning) && m.isWaiting(cell, owner, answer.LockID) {
				return waitCondition{} // the lock table answers that it still waits
			}
			return waitCondition{isPresent: true, isSilent: true, list: m.prepareParking(cell, partial, list)}
		}
		m.Counters.PartialGrantCount++
	}
	if cause = m.Claims.checkClaim(cell, groupCopy, owner, acquisition, parked != nil); cause.isPresent {
		return cause
	}
	current := m.Delegator.findTerm(cell, groupCopy)
	switch {
	case acquisition.File.Index == resource.SealFileIndex:
		return m.Seals.prepareSeal(cell, groupCopy, owner, acquisition, answer)
	case acquisition.File.Index == resource.DelegationFileIndex:
		if !m.Delegator.canDelegate(cell, groupCopy) && m.Table.FindLock(cell, owner, answer.LockID) == 0 {
			answer.Outcome = peer.OutcomeWouldBlock
		}
	case m.Seals.isRedirected(cell, groupCopy, acquisition.File):
		if current != nil && current.FindImported() != nil && groupCopy.flags&isSealed == 0 {
			return m.Delegator.awaitImportedDelegates(current) // as the request for the seal would
		}
		answer.Outcome = peer.OutcomeRedirected
	case current != nil && acquisition.Range == nil && !m.isWaiting(cell, owner, answer.LockID):
		previousLength := m.Cells.Len()
		cause = m.Delegator.prepareRequest(cell, current, owner, acquisition, answer)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
	if !cause.isPresent && m.Network.HasSilentMembers() && m.Parked.isBlockedBySilentHolder(cell, owner, acquisition, parked) {
		return waitCondition{isPresent: true, isSilent: true, list: &m.Parked.forSilentHolders}
	}
	if m.Table.HasValues() && !cause.isPresent && answer.Outcome == peer.OutcomeGranted {
		return m.Backups.revokeBackups(cell, owner, acquisition)
	}
	return cause
}

// isWaiting reports whether a lock is in its queue, so that a request for it is a repetition.
func (m *Master) isWaiting(cell arena.Cell, owner view.MemberID, lockID uint32) bool {
	lockCell := m.Table.FindLock(cell, owner, lockID)
	return lockCell != 0 && m.Table.GetLock(lockCell).IsWaiting()
}

// takeLocks takes a request's locks in order, up to the first that is not granted at once, and answers.
func (m *Master) takeLocks(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) waitCondition {
	answer.Limit = m.findExceededLimit(cell, groupCopy, owner, acquisition)
	var request locktable.Request
	request.Group, request.File = cell, acquisition.File
	request.Owner, request.Options, request.Range = owner, acquisition.Options, acquisition.Range
	request.IsTry, request.IgnoresWaiters = acquisition.IsTry, acquisition.IgnoresWaiters
	request.MayCreate = answer.Limit == peer.LimitNone
	request.MayConvert = request.MayCreate || m.Memory.CanAllocate(locktable.ConversionCells, m.Memory.Admission)
	var locks [resource.KindCount]arena.Cell
	for index, item := range acquisition.Items[:acquisition.ItemCount] {
		request.Kind, request.ID, request.Mode = item.Kind, item.LockID, item.Mode
		lockCell, outcome := m.Table.Acquire(&request)
		if outcome == locktable.Undecided { // a conversion or a range, which is the only item
			return waitCondition{isPresent: true, member: m.Table.GetBlockingMember(lockCell)}
		}
		locks[index], answer.Outcome = lockCell, answerOutcomes[outcome]
		if outcome != locktable.Granted {
			break
		}
		lock := m.Table.GetLock(lockCell)
		if index == 0 {
			answer.SetMode(acquisition, lock.Mode)
		}
		switch acquisition.File.Index {
		case resource.SealFileIndex:
			network.Send(m.Network, owner, peer.Seal{LockAddress: answer.LockAddress, Filter: m.Seals.filters[cell]})
		case resource.DelegationFileIndex:
			m.Delegator.addDelegate(cell, groupCopy, lock)
		default:
			m.sendValue(answer.Reference, lock, network.Reply)
		}
		answer.NeedsAcknowledgement = answer.NeedsAcknowledgement || lock.NeedsAcknowledgement()
		answer.GrantedCount++
	}
	answer.Sequence = m.AdvanceClock(acquisition.Options.CountSequences())
	answer.OffersDelegation = acquisition.File.Index < resource.MaxFileCount &&
		m.Delegator.recordUse(cell, groupCopy, owner, acquisition)
	m.sendAnswer(owner, answer)
	for _, lockCell := range locks[:acquisition.ItemCount] {
		if lockCell != 0 {
			if m.Table.Announce(lockCell); m.Table.HasValues() {
				m.Backups.sendMissingBackup(m.Table.GetLock(lockCell).GetResource())
			}
		}
	}
	if answer.Outcome == peer.OutcomeWouldBlock {
		m.Table.NotifyFailedTry(&request)
	}
	return waitCondition{}
}

func (m *Master) sendAnswer(owner view.MemberID, answer *peer.Answer) {
	if answer.Outcome == peer.OutcomeRefused {
		answer.Limit, answer.RetryMilliseconds = cmp.Or(answer.Limit, peer.LimitResource), m.RecordRefusal()
	}
	answer.Put(m.Network.Allocate(owner, network.Reply, network.Immediate, answer.Len()))
}

// sendValue sends the value block that precedes the grant of a lock that reads it.
func (m *Master) sendValue(reference peer.Reference, lock *locktable.Lock, class network.Class) {
	if lock.Options&peer.OptionValue != 0 {
		address := peer.LockAddress{Reference: reference, LockID: lock.ID}
		network.SendAs(m.Network, lock.Owner, class, network.Immediate, peer.Value{LockAddress: address, Value: m.Table.GetValue(lock)})
	}
}
