package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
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

func (m *Master) handleAcquire(sender view.MemberID, message peer.Acquire) {
	if cell, groupCopy := m.findServedCopy(sender, message.Reference); groupCopy != nil {
		m.receiveAcquisition(cell, groupCopy, sender, &message)
	}
}

func (m *Master) receiveAcquisition(cell arena.Cell, groupCopy *Copy, owner view.MemberID, message *peer.Acquire) {
	m.Activity.Master.Count += uint64(message.ItemCount)
	m.dropParked(owner, getFirstAddress(message))
	if m.isBehindParked(message) {
		m.park(owner, message, 0)
	} else if blocker, isAnswered := m.acquire(cell, groupCopy, owner, message); !isAnswered {
		m.park(owner, message, blocker)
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

// acquire takes the message's locks in order, up to the first that is not granted at once, and answers.
// If it cannot decide yet, it changes nothing and returns the member for whose credit the decision waits.
func (m *Master) acquire(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, message *peer.Acquire,
) (blocker view.MemberID, isAnswered bool) {
	previousLength := m.Cells.Len()
	answer := peer.Answer{LockAddress: getFirstAddress(message)}
	answer.Outcome, answer.Limit = m.routeInFragment(cell, groupCopy, message)
	if answer.Outcome != peer.OutcomeGranted {
		m.sendAnswer(owner, &answer)
		return 0, true
	}
	answer.Limit = m.findExceededLimit(cell, groupCopy, &message.Acquisition)
	request := locktable.Request{
		Address:        locktable.Address{Group: cell, File: message.File},
		Holder:         locktable.Holder{Owner: owner, Options: message.Options},
		IsTry:          message.IsTry,
		IgnoresWaiters: message.IgnoresWaiters,
		MayCreate:      answer.Limit == peer.LimitNone,
	}
	request.MayConvert = request.MayCreate || m.Memory.CanAllocate(locktable.ConversionCells, m.Memory.Rebuild)
	var locks [resource.KindCount]arena.Cell
	for index, item := range message.Items[:message.ItemCount] {
		request.Kind, request.ID, request.Mode = item.Kind, item.LockID, item.Mode
		lockCell, outcome := m.Table.Acquire(&request)
		if outcome == locktable.Undecided { // a conversion, which is the only item
			return m.Table.GetBlockingMember(m.Table.GetLock(lockCell)), false
		}
		locks[index], answer.Outcome = lockCell, answerOutcomes[outcome]
		if outcome != locktable.Granted {
			break
		}
		lock := m.Table.GetLock(lockCell)
		m.sendValue(message.Reference, lock, network.Reply)
		if message.File.Index == resource.SealFileIndex {
			network.Send(m.Network, owner, peer.Seal{LockAddress: answer.LockAddress, Filter: m.seals[cell]})
		}
		answer.NeedsAcknowledgement = answer.NeedsAcknowledgement || lock.NeedsAcknowledgement()
		answer.GrantedCount++
	}
	answer.Sequence = m.AdvanceClock(1)
	m.sendAnswer(owner, &answer)
	for _, lockCell := range locks {
		if lockCell != 0 {
			m.Table.Announce(lockCell)
		}
	}
	if answer.Outcome == peer.OutcomeWouldBlock {
		m.Table.NotifyFailedTry(&request)
	}
	m.deleteSealIfUnused(cell, groupCopy, message.File.Index)
	m.chargeCopy(cell, groupCopy, previousLength)
	if m.Policy != nil {
		m.Policy.RecordAccess(cell, groupCopy, owner)
	}
	groupCopy.UsedAt = placement.ToShortTick(m.Now)
	return 0, true
}

func (m *Master) sendAnswer(owner view.MemberID, answer *peer.Answer) {
	if answer.Outcome == peer.OutcomeRefused {
		answer.RetryMilliseconds = m.RecordRefusal()
	}
	answer.NeedsBackpressure = m.Policy != nil && m.Policy.NeedsBackpressure()
	network.Send(m.Network, owner, *answer)
}

// sendValue sends the value block that precedes the grant of a lock that reads it.
func (m *Master) sendValue(reference peer.Reference, lock *locktable.Lock, class network.Class) {
	if lock.Options&peer.OptionValue != 0 {
		address := peer.LockAddress{Reference: reference, LockID: lock.ID}
		network.SendAs(m.Network, lock.Owner, class, peer.Value{LockAddress: address, Value: m.Table.GetValue(lock)})
	}
}
