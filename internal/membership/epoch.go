package membership

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// The epoch is the high part of every sequence number, so it must never repeat.
// Once all disks are restored, only the wall clock knows that time has passed.
// Two rules make that enough:
//
//  1. No view gets an epoch above the limit, which rises with the wall clock.
//  2. Voters that cannot show that their disks are current skip to the limit.
//     If their clock is behind a known epoch, there is no limit, and they wait.
//
// A recovery at an epoch above the limit raises the limit by an offset, which every node of that generation stores.

// epochOrigin is the wall time at which the epoch floor is zero.
var epochOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// epochPeriod is the time in which the floor and the limit rise by one. It is
	// as short as the 30 bits of an epoch allow, since a view may have to wait for it.
	epochPeriod = 2 * time.Second
	// maxEpochLead is the distance from the floor to the limit: the longest burst of views that is not paced.
	maxEpochLead = 1 << 16
	// maxEpochFloor is reached in 2091. A later time counts as a wrong clock,
	// since an epoch that is too high can never be taken back.
	maxEpochFloor = view.MaxEpoch - 1<<25
	// maxEpochSkew is the number of periods by which another voter's clock may be ahead of this node's.
	maxEpochSkew = 1
)

// getEpochFloor returns the floor at wallTime, and false if the clock is implausible.
func getEpochFloor(wallTime time.Time) (floor uint32, isPlausible bool) {
	periodCount := wallTime.Sub(epochOrigin) / epochPeriod
	if wallTime.Before(epochOrigin) || periodCount > maxEpochFloor {
		return 0, false
	}
	return uint32(periodCount), true
}

// getEpochLimit returns the limit at wallTime, and false if the clock is implausible or is behind knownEpoch.
func getEpochLimit(wallTime time.Time, offset, knownEpoch uint32) (limit uint32, isUsable bool) {
	floor, isPlausible := getEpochFloor(wallTime)
	limit = floor + offset + maxEpochLead
	return limit, isPlausible && floor+offset <= maxEpochFloor && knownEpoch <= limit+maxEpochSkew
}

// boundLostEpochs returns an epoch that no lost view after knownEpoch exceeds.
// It returns false if the clock gives no such bound.
func (m *Machine) boundLostEpochs(knownEpoch uint32) (epoch uint32, isUsable bool) {
	limit, isUsable := getEpochLimit(m.config.GetWallTime(), m.epochOffset, knownEpoch)
	return max(limit, knownEpoch), isUsable
}

// findClockWaitCondition returns why the epochs that the disks may have lost after knownEpoch have no bound, or "".
func (m *Machine) findClockWaitCondition(knownEpoch uint32) string {
	if _, isUsable := m.boundLostEpochs(knownEpoch); isUsable {
		return ""
	}
	return fmt.Sprintf("sequence numbers could repeat: %s may have been restored, and the wall clock (%s) is wrong "+
		"or is behind epoch %d; set the clock, or see `loftlock recover --min-epoch`",
		store.FileName, m.config.GetWallTime().Format(time.RFC3339), knownEpoch)
}

// raiseSavedEpoch makes every view that this node plans or joins exceed epoch.
func (m *Machine) raiseSavedEpoch(epoch uint32) {
	if epoch > m.member.savedEpoch {
		m.member.savedEpoch = epoch
		m.disk.requestWrite()
	}
}

// mustAwaitEpoch reports whether the next view would exceed the limit, and then plans for the next period.
// A clock that is not usable delays nothing.
func (c *coordinator) mustAwaitEpoch() bool {
	epoch := max(c.getState().Epoch, c.member.savedEpoch)
	for _, join := range c.joins {
		epoch = max(epoch, join.Join.SavedEpoch)
	}
	wallTime := c.config.GetWallTime()
	if limit, isUsable := getEpochLimit(wallTime, c.epochOffset, epoch); !isUsable || epoch < limit {
		return false
	}
	c.planSoon(c.now + epochPeriod - wallTime.Sub(epochOrigin)%epochPeriod)
	return true
}
