package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// relocationState follows the pass over all groups that a member's removal or demotion starts.
type relocationState struct {
	isRunning bool
	cursor    int
	// Lookups before firstToken were sent before the removal and may be lost.
	firstToken uint32
}

// StartRelocation has everything repeated that a dead master or directory may have lost of the node's messages.
func (r *Requester) StartRelocation() {
	r.relocation = relocationState{isRunning: true, firstToken: r.AllocateToken()}
}

// IsRelocating reports whether ContinueRelocation has work.
func (r *Requester) IsRelocating() bool { return r.relocation.isRunning }

// ContinueRelocation visits groups while the work budget lasts.
func (r *Requester) ContinueRelocation() {
	r.relocation.cursor = r.Cells.Scan(r.relocation.cursor, store.TagGroup, func(groupCell arena.Cell) {
		location := r.findLocationByCell(groupCell)
		needsProtection := r.Protector.byGroup[groupCell] != nil
		if location == nil || r.isFollowing(location) && !needsProtection && (!r.hasDemotedMaster(location) || !r.isAwaited(location)) {
			return
		}
		if token := location.getLookupToken(); token != 0 && int32(token-r.relocation.firstToken) < 0 {
			location.state = locationUnknown
		}
		if location.state != locationKnown || needsProtection {
			location.flags &^= isBlocked // it may wait for the credit of a former directory
		}
		r.flushGroup(groupCell)
	})
	r.relocation.isRunning = r.relocation.cursor != 0
}

// PrepareReport reports whether the new directory of a group's shard must list the node as a user. If not,
// the node will not use the group before that directory has answered a lookup. The group may be deleted.
func (r *Requester) PrepareReport(groupCell arena.Cell) (isUser bool) {
	location := r.findLocationByCell(groupCell)
	switch {
	case location == nil:
		return false
	case location.bindings == 0:
		r.deleteLocation(groupCell)
		return false
	case r.isFollowing(location):
		return true
	}
	// If locks that are being released counted, no release could free memory for a shard that does not fit.
	if r.mayHaveLock(location, r.isDurable) {
		return true
	}
	location.flags &^= isVerified
	if location.state == locationLookup {
		location.state = locationUnknown // the earlier directory may still answer
	}
	r.flushGroup(groupCell)
	return false
}
