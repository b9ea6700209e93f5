package placement

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Cohort identifies the groups of one directory. Their requests are also counted together,
// so that they follow a node before each has earned a move. It is a hash, or zero for none.
type Cohort uint16

// ComputeCohort returns the cohort of the group with key. If the file name is a
// number, as an inode's is, ten consecutive groups form a cohort instead.
func ComputeCohort(key []byte) Cohort {
	shared := resource.GetParent(key)
	_, stem := resource.SplitGroupKey(key)
	fileName := stem[bytes.LastIndexByte(stem, '/')+1:]
	switch shape := resource.GetShape(key); {
	case shape == resource.Single:
		return 0
	case shape == resource.Sequence && len(fileName) > 0 && len(bytes.TrimLeft(fileName, "0123456789")) == 0:
		shared = stem[:len(stem)-1]
	}
	return max(Cohort(xxh3.Hash(shared)), 1)
}

// Cohorts holds the votes of the busiest cohorts, in a direct-mapped table.
type Cohorts struct {
	slots [4096]struct {
		cohort Cohort
		vote   Vote
	}
}

// Record counts a request for a group whose move costs cost, and reports whether user dominates its cohort.
func (c *Cohorts) Record(cohort Cohort, user view.MemberID, cost uint8) bool {
	slot := &c.slots[int(cohort)%len(c.slots)]
	if slot.cohort != cohort {
		if slot.vote.Lead > 0 {
			slot.vote.Lead-- // the busier of two cohorts keeps the slot
			return false
		}
		slot.cohort = cohort
	}
	return slot.vote.Record(user, max(cost, largeMoveCost), 0)
}
