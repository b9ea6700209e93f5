package membership

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// The epoch is the high part of every sequence number, so it must never repeat.
// Once all disks are restored, only the wall clock knows that time has passed.
// Two rules make that enough:
//
//  1. No view gets an epoch above the limit, which rises with the wall clock.
//  2. Voters that cannot show that their disks are current skip to the limit.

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
func getEpochLimit(wallTime time.Time, knownEpoch uint32) (limit uint32, isUsable bool) {
	floor, isPlausible := getEpochFloor(wallTime)
	limit = floor + maxEpochLead
	return limit, isPlausible && knownEpoch <= limit+maxEpochSkew
}

// boundLostEpochs returns an epoch that no lost view after knownEpoch exceeds.
// Without a usable clock it assumes that at most margin views were lost.
func boundLostEpochs(wallTime time.Time, knownEpoch, margin uint32) uint32 {
	if limit, isUsable := getEpochLimit(wallTime, knownEpoch); isUsable {
		return max(limit, knownEpoch)
	}
	return knownEpoch + margin
}

// findClockWaitCondition returns why the epochs that a copied disk has lost after knownEpoch have no bound, or "".
func (m *Machine) findClockWaitCondition(knownEpoch uint32) string {
	wallTime := m.config.GetWallTime()
	if _, isUsable := getEpochLimit(wallTime, knownEpoch); isUsable || m.provenance != store.ProvenanceCopied {
		return ""
	}
	return fmt.Sprintf("sequence numbers could repeat: %s is a restored copy, and the wall clock (%s) is wrong or is "+
		"behind its epoch %d; set the clock, or see `loftlock recover --min-epoch`",
		store.FileName, wallTime.Format(time.RFC3339), knownEpoch)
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
	if limit, isUsable := getEpochLimit(wallTime, epoch); !isUsable || epoch < limit {
		return false
	}
	c.planSoon(c.now + epochPeriod - wallTime.Sub(epochOrigin)%epochPeriod)
	return true
}
