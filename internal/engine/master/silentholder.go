package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A request that a silent node's lock blocks may wait until that node's fence. In the queue it would block every later
// request that conflicts with it, so it is parked without a ticket, and queued when the node answers or is fenced.
// A node that falls silent much later does not keep it parked. In churn, some reader of a popular file is always silent.

const (
	// maxHolderCheckCount bounds the holders that one request examines.
	maxHolderCheckCount = 2048
	// A holder's silence counts if it has begun within FailureTimeout / lateSilenceDivisor of the request's parking.
	lateSilenceDivisor = 2
)

func (m *Master) isBlockedBySilentHolder(
	cell arena.Cell, owner view.MemberID, request *peer.Acquisition, parked *parkedRequest,
) (isBlocked bool) {
	if request.IsTry && len(m.Network.Replaced) == 0 || !m.canAdmit(owner, request, parkedCells+parkedListCells) {
		return false
	}
	isSilent := func(holder *locktable.Lock) bool {
		switch {
		case holder.Owner == owner || !m.Network.IsSilent(holder.Owner):
			return false
		case request.IsTry: // It waits only for a lock whose release may have been lost with its daemon.
			return m.IsReplaced(holder.Owner)
		}
		return parked == nil || m.Network.GetSilenceStart(holder.Owner) <= parked.parkedAt+m.FailureTimeout/lateSilenceDivisor
	}
	for _, item := range request.Items[:request.ItemCount] {
		if known := m.Table.FindLock(cell, owner, item.LockID); known != 0 {
			if lock := m.Table.GetLock(known); lock.IsWaiting() || lock.Mode.Covers(item.Mode) {
				return false // the request is a repetition
			}
		}
		address := locktable.Address{Group: cell, File: request.File, Kind: item.Kind}
		if request.Range != nil {
			requester := locktable.Holder{Owner: owner, Range: request.Range}
			return m.Table.HasRangeBlocker(&locktable.Request{Address: address, Holder: requester, Mode: item.Mode}, isSilent)
		}
		lockCell := m.Table.GetFirstLock(address)
		for count := 0; lockCell != 0 && count < maxHolderCheckCount && !isBlocked; count++ {
			holder := m.Table.GetLock(lockCell)
			if !holder.Mode.ConflictsWith(item.Mode) {
				break
			}
			isBlocked = isSilent(holder)
			lockCell = m.Table.GetNextLock(lockCell)
		}
	}
	return isBlocked
}

// RetrySilentWaits follows each change of the suspects or of the view.
func (m *Master) RetrySilentWaits() {
	m.wakeParked(&m.parked.forSilentHolders)
	for _, wait := range m.revocationWaits {
		m.wakeParked(&wait.parked)
	}
	m.backupScan.isDue = true
}

// retrySilentWaitsOf follows a silent holder's release in a copy, and the end of the copy's service.
func (m *Master) retrySilentWaitsOf(reference peer.Reference) {
	m.parked.forSilentHolders = slices.DeleteFunc(m.parked.forSilentHolders, func(key parkedKey) bool {
		if key.Reference == reference {
			m.parked.waiting.Schedule(key)
		}
		return key.Reference == reference
	})
}

// CountSilentWaits returns the number of requests that are parked until a silent node answers or is fenced.
func (m *Master) CountSilentWaits() (count int) {
	for key := range m.parked.lists {
		if key.silentID != 0 {
			count++
		}
	}
	return count
}
