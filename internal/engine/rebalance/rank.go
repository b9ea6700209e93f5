package rebalance

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// busyTime is the time after a request for which a group is busy.
const busyTime = 2 * node.HousekeepingInterval

// rank orders groups by the cost of shedding them. A node sheds a rank only if the lower ones do not suffice.
type rank uint8

const (
	rankLarge   rank = iota // cold, and for balance also large, so that its move costs least for each byte
	rankCold                // without a recent request or a delegate
	rankBusy                // busy or delegated
	rankLocal               // busy, with the node's own clients as its only users
	rankMoved               // moved twice within the last seconds
	rankBlocked             // pinned, or moving all the time
	rankCount
)

// endPass chooses the highest rank for the sweep's next pass, from the groups that this one has left.
func (s *sheddingState) endPass() {
	s.passRank = rankLarge
	for bytes := s.leftBytes[rankLarge]; bytes < s.ExcessBytes && s.passRank < rankLocal; {
		s.passRank++
		bytes += s.leftBytes[s.passRank]
	}
	s.leftBytes = [rankCount]int64{}
}

// getMaxShedRank returns the highest rank that the node may shed now.
func (r *Rebalancer) getMaxShedRank() rank {
	switch shedding := &r.shedding; {
	case shedding.Trigger == placement.TriggerDrain:
		return rankBlocked
	case shedding.Trigger == placement.TriggerMemory && r.isCloseToRefusal(urgentPercent):
		return rankMoved
	case shedding.RejectsAffinity:
		return shedding.passRank
	default:
		return min(shedding.passRank, rankBusy) // affinity would bring a group of rankLocal back
	}
}

func (r *Rebalancer) rankGroup(groupCopy *master.Copy, bytes int64) rank {
	usage, idleTime := &groupCopy.Usage, r.GetElapsed(groupCopy.UsedAt)
	usage.Age(r.Now)
	switch {
	// Nearly full nodes, whose buffers change their order, would otherwise pass a group around without pause.
	case groupCopy.IsPinned(), usage.CountRecentMoves() == placement.MaxRecentMoves && idleTime < busyTime:
		return rankBlocked
	// The move frees little, and the delegates then register all their locks at a target that has not reserved them.
	case groupCopy.HasDelegates() && r.shedding.Trigger == placement.TriggerMemory && bytes < r.Memory.Group/2:
		return rankBlocked
	case usage.CountRecentMoves() > 1 && r.Placement.IsRateLimited():
		return rankMoved
	case groupCopy.HasDelegates():
		return rankBusy
	case usage.IsUsedLocally(r.Self, idleTime):
		return rankLocal
	case idleTime < busyTime:
		return rankBusy
	case r.shedding.Trigger != placement.TriggerBalance || r.isLargeGroup(bytes):
		return rankLarge
	}
	return rankCold
}

// isLargeGroup reports whether bytes is well above the node's mean, or close to the largest of the last groups tested.
func (r *Rebalancer) isLargeGroup(bytes int64) bool {
	r.shedding.largestBytes = max(bytes, r.shedding.largestBytes*99/100)
	meanBytes := store.ToBytes(r.Memory.MasteredCells) / r.master.Counters.GroupCount
	return bytes >= min(meanBytes*3/2, r.shedding.largestBytes*9/10)
}
