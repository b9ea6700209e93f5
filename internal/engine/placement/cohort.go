package placement

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Cohort identifies a set of groups whose requests are also counted together, so
// that they follow a node before each has earned a move. It is a hash, and never zero.
type Cohort uint16

// ComputeCohort returns the cohort of the group with key, which is that of its
// parent directory. If the file name is a number, as an inode's is, ten
// consecutive groups form a cohort instead. Files that do not group also need the
// same firstUser, which separates unrelated files in one directory.
func ComputeCohort(key []byte, firstUser view.MemberID) Cohort {
	shared, seed := resource.GetParent(key), uint64(0)
	_, stem := resource.SplitGroupKey(key)
	if fileName := stem[bytes.LastIndexByte(stem, '/')+1:]; !resource.HasDigits(key) {
		seed = uint64(firstUser)
	} else if len(fileName) > 0 && len(bytes.TrimLeft(fileName, "0123456789")) == 0 {
		shared = stem[:len(stem)-1]
	}
	return max(Cohort(xxh3.HashSeed(shared, seed)), 1)
}

// Cohorts holds the Usage of the busiest cohorts, in a direct-mapped table.
type Cohorts struct {
	slots [1024]cohortSlot
}

type cohortSlot struct {
	cohort Cohort
	usage  Usage
}

// FindOrCreate returns the usage of cohort, or nil if a busy cohort has its slot.
func (c *Cohorts) FindOrCreate(cohort Cohort, now Tick) *Usage {
	slot := &c.slots[int(cohort)%len(c.slots)]
	if slot.cohort != cohort {
		if slot.usage.GetRate(now) >= BusyRate {
			return nil
		}
		*slot = cohortSlot{cohort: cohort}
	}
	return &slot.usage
}
