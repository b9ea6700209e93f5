package daemon

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestSelectionKeepsTheHighestRanksWithinItsLimits(t *testing.T) {
	const lockCount, waiterCount, limit = 5000, 50, 1000
	random := rand.New(rand.NewPCG(1, 1))
	for _, maxNameLength := range []int{10, 4096} {
		var ranked []*wire.ListedLock
		expectedCount, nameBytes := 0, 0
		for index := range lockCount {
			lock := &wire.ListedLock{Name: make([]byte, 1+random.IntN(maxNameLength)), Age: time.Duration(lockCount - index)}
			if index < waiterCount { // They are younger than most holders.
				lock.IsWaiting, lock.Age = true, time.Duration(waiterCount-index)
			}
			ranked, nameBytes = append(ranked, lock), nameBytes+len(lock.Name)
			if index < limit && nameBytes <= maxListedNameBytes {
				expectedCount++
			}
		}
		selection := lockSelection{limit: limit}
		for _, index := range random.Perm(lockCount) {
			if lock := ranked[index]; selection.CountLock(lock.IsWaiting, lock.Age) {
				selection.AddLock(lock)
			}
		}
		if actual := selection.sortLocks(); !slices.Equal(actual, ranked[:expectedCount]) {
			t.Errorf("with names of up to %d bytes, the %d kept locks are not the first %d",
				maxNameLength, len(actual), expectedCount)
		}
	}
}
