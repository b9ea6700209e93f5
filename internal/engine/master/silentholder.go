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

func (p *ParkedRequests) isBlockedBySilentHolder(
	cell arena.Cell, owner view.MemberID, request *peer.Acquisition, parked *parkedRequest,
) (isBlocked bool) {
	if request.IsTry && len(p.Network.Replaced) == 0 || !p.host.canAdmit(owner, request, parkedCells+parkedListCells) {
		return false
	}
	isSilent := func(holder *locktable.Lock) bool {
		switch {
		case holder.Owner == owner || !p.Network.IsSilent(holder.Owner):
			return false
		case request.IsTry: // It waits only for a lock whose release may have been lost with its daemon.
			return p.IsReplaced(holder.Owner)
		}
		return parked == nil || p.Network.GetSilenceStart(holder.Owner) <= parked.parkedAt+p.FailureTimeout/lateSilenceDivisor
	}
	for _, item := range request.Items[:request.ItemCount] {
		if known := p.Table.FindLock(cell, owner, item.LockID); known != 0 {
			if lock := p.Table.GetLock(known); lock.IsWaiting() || lock.Mode.Covers(item.Mode) {
				return false // the request is a repetition
			}
		}
		address := locktable.Address{Group: cell, File: request.File, Kind: item.Kind}
		if request.Range != nil {
			requester := locktable.Holder{Owner: owner, Range: request.Range}
			return p.Table.HasRangeBlocker(&locktable.Request{Address: address, Holder: requester, Mode: item.Mode}, isSilent)
		}
		lockCell := p.Table.GetFirstLock(address)
		for count := 0; lockCell != 0 && count < maxHolderCheckCount && !isBlocked; count++ {
			holder := p.Table.GetLock(lockCell)
			if !holder.Mode.ConflictsWith(item.Mode) {
				break
			}
			isBlocked = isSilent(holder)
			lockCell = p.Table.GetNextLock(lockCell)
		}
	}
	return isBlocked
}

// RetrySilentWaits follows each change of the suspects or of the view.
func (m *Master) RetrySilentWaits() {
	m.Parked.wakeParked(&m.Parked.forSilentHolders)
	m.Backups.retryWaits()
}

// retrySilentWaitsOf follows a silent holder's release in a copy, and the end of the copy's service.
func (p *ParkedRequests) retrySilentWaitsOf(reference peer.Reference) {
	p.forSilentHolders = slices.DeleteFunc(p.forSilentHolders, func(key parkedKey) bool {
		if key.Reference == reference {
			p.waiting.Schedule(key)
		}
		return key.Reference == reference
	})
}

// CountSilentWaits returns the number of requests that are parked until a silent node answers or is fenced.
func (p *ParkedRequests) CountSilentWaits() (count int) {
	for key := range p.lists {
		if key.silentID != 0 {
			count++
		}
	}
	return count
}
