package engine

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// This file lets a simulation see what no client can.

// ListGroupCopies returns the node's master copies. It visits every record.
func (e *Engine) ListGroupCopies() []master.CopyDescription { return e.master.ListCopies() }

// FindRequestOfLock returns the unanswered request, not withdrawn, that has been sent for a lock of this node.
func (e *Engine) FindRequestOfLock(lockID uint32) (id SessionID, requestID uint32, isFound bool) {
	return e.requester.Inspector.FindRequestOfLock(lockID)
}

// CheckAccounting returns an error if a counter disagrees with the records. It visits every record.
func (e *Engine) CheckAccounting() error {
	return errors.Join(e.requester.Inspector.CheckAccounting(), e.master.CheckAccounting(), e.directory.CheckAccounting())
}

// HasDirectoryRecordOf reports whether a directory entry names a member. It visits every record.
func (e *Engine) HasDirectoryRecordOf(id view.MemberID) bool { return e.directory.HasRecordOf(id) }

// GetWatermarks returns the node's memory thresholds.
func (e *Engine) GetWatermarks() placement.Watermarks { return e.node.Memory.Watermarks }

// CountWork returns the number of record accesses so far.
func (e *Engine) CountWork() int { return e.node.Cells.CountWork() }

// CountRecordBytes returns the memory of the records and of all reservations.
func (e *Engine) CountRecordBytes() int64 {
	return store.ToBytes(e.node.Cells.Len() + e.node.Memory.IncomingCells)
}

// CountSpareBytes returns the most by which CountRecordBytes can exceed placement.Watermarks.Records.
func (e *Engine) CountSpareBytes() int64 {
	return store.ToBytes(node.SpareCells) + e.node.CapBytes/master.CapPerAbortReserve
}

// CountDelegatedGrants returns the number of locks that the node has granted as a delegate.
func (e *Engine) CountDelegatedGrants() uint64 { return e.requester.Counters.DelegatedGrantCount }

// IsUnconfirmed reports whether a master may still have a stronger mode for a handle than its client has.
func (e *Engine) IsUnconfirmed(handle uint32) bool {
	return e.requester.Inspector.IsUnconfirmed(handle)
}

// IsSessionEnding reports whether a master may still have a lock of a closed session.
func (e *Engine) IsSessionEnding(id SessionID) bool { return e.requester.Inspector.IsSessionEnding(id) }

// HasMovingGroups reports whether any of the node's copies is being moved or rebuilt.
func (e *Engine) HasMovingGroups() bool { return e.master.HasTransitions() }

// CountTakeovers returns the number of groups that the node has taken from demoted
// masters as their directory, and of the requests that it has served from partial copies.
func (e *Engine) CountTakeovers() (groupCount, partialGrantCount uint64) {
	return e.directory.TakeoverCount, e.master.Counters.PartialGrantCount
}

// CountMismatchedAnswers returns the number of answers that the node has ignored because they did not fit their request.
func (e *Engine) CountMismatchedAnswers() uint64 { return e.requester.Counters.MismatchCount }

// CountCombinedGrants returns the number of grants for which a master has seen only a carrier.
func (e *Engine) CountCombinedGrants() uint64 { return e.requester.Counters.CombinedGrantCount }
