package runner

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// RenewLease asks for a lease at once.
func (r *Runner) RenewLease() { r.step((*membership.Machine).RenewLease) }

// IsReplaceable reports whether the node's next daemon could join as a successor now.
func (r *Runner) IsReplaceable() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.IsReplaceable()
}

// GetMaxFailureTimeout returns the longest failure timeout of any member.
func (r *Runner) GetMaxFailureTimeout() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetMaxFailureTimeout()
}

// RepairStorage calls store.File.Repair, if the state is in a file.
func (r *Runner) RepairStorage() error {
	if file, isFile := r.config.Storage.(*store.File); isFile {
		return file.Repair()
	}
	return nil
}

// DisableFence makes every fence of this incarnation fail.
func (r *Runner) DisableFence() { r.step((*membership.Machine).DisableFence) }

// OfferVote asks for the removal of this drained member from the voters.
func (r *Runner) OfferVote() { r.step((*membership.Machine).OfferVote) }
