package loftlock

import (
	"context"
	"fmt"
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Range is the bytes from offset Start to offset Last, both included.
type Range struct {
	Start uint64 `json:"start"`
	Last  uint64 `json:"last"`
}

// AllBytes returns the range that contains every other.
func AllBytes() Range { return Range{Last: math.MaxUint64} }

// Overlaps reports whether r and other have a byte in common.
func (r Range) Overlaps(other Range) bool { return r.Start <= other.Last && other.Start <= r.Last }

// Contains reports whether r has every byte of other.
func (r Range) Contains(other Range) bool { return r.Start <= other.Start && other.Last <= r.Last }

// String returns "START-LAST". LAST is "EOF" from the largest offset of a file on.
func (r Range) String() string {
	if r.Last >= math.MaxInt64 {
		return fmt.Sprintf("%d-EOF", r.Start)
	}
	return fmt.Sprintf("%d-%d", r.Start, r.Last)
}

func (r Range) toProtocol(ownerID uint32) *resource.Range {
	return &resource.Range{Start: r.Start, Last: r.Last, Owner: ownerID}
}

// EntryRange is the range of a [LockEntry].
type EntryRange struct {
	Start uint64 `json:"start"`
	Last  uint64 `json:"last"`
	// Owner is the ownerID of [WithRange].
	Owner uint32 `json:"owner,omitempty"`
}

// Bytes returns the range without its owner.
func (r *EntryRange) Bytes() Range { return Range{r.Start, r.Last} }

// WithRange makes a lock request in PR or EX cover only bytes. Range locks
// conflict only with overlapping range locks, never with a lock on the whole
// resource. Those of one Client with the same nonzero ownerID never conflict.
//
// The lock has no value block, and its only conversion is from EX to PR.
// [RangeOwner] also splits, merges and upgrades. This option allocates.
func WithRange(bytes Range, ownerID uint32) Option {
	return session.WithRange(bytes.toProtocol(ownerID))
}

// GetRangeLocks is [Client.GetLocks] for the range locks of target.
func (c *Client) GetRangeLocks(ctx context.Context, target Resource) (LockDump, error) {
	return c.getRangeConflicts(ctx, target, AllBytes().toProtocol(0), EX)
}

// getRangeConflicts returns the holders and waiters with which a request for queried in mode would conflict.
func (c *Client) getRangeConflicts(
	ctx context.Context, target Resource, queried *resource.Range, mode Mode,
) (dump LockDump, err error) {
	if err := c.getSession().CheckRangeSupport(); err != nil {
		return dump, err
	}
	command := wire.AdminRequest{Command: wire.AdminRanges, Range: queried, Mode: mode.toProtocol()}
	err = c.callAdminForResource(ctx, command, target, &dump)
	return dump, err
}
