package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group must fit on another node if this one dies. Above placement.Watermarks.Group, only the resources
// that have made it large are refused, and their neighbors go on up to maxGroupFactor times that size.
const (
	maxGroupFactor = 5
	// A resource counts as crowded from crowdedLockCount locks, and crowdedLocksPerMember for each member.
	crowdedLockCount      = 32
	crowdedLocksPerMember = 2
)

// countAcquisitionCells returns the most cells that an acquisition takes in the lock table.
func countAcquisitionCells(acquisition *peer.Acquisition) int {
	count := 1 + locktable.CountFileCells(acquisition.File) + int(acquisition.ItemCount)*locktable.LockCells
	if acquisition.File.Index == resource.DelegationFileIndex {
		count += roundCells + delegateCells
	}
	return count
}

// canAdmit reports whether a request may take cellCount more cells.
func (m *Master) canAdmit(acquisition *peer.Acquisition, cellCount int) bool {
	return m.Memory.CanAllocate(cellCount, m.Memory.Admission-m.Memory.GetHeadroom(acquisition.HeadroomBits))
}

// findExceededLimit returns the limit for which an acquisition may create no lock.
func (m *Master) findExceededLimit(cell arena.Cell, groupCopy *Copy, acquisition *peer.Acquisition) peer.Limit {
	switch groupBytes := store.ToBytes(int(groupCopy.CellCount)); {
	case !m.canAdmit(acquisition, countAcquisitionCells(acquisition)):
		return peer.LimitAdmission
	case groupBytes < m.Memory.Group || acquisition.File.IsInternal():
		return peer.LimitNone
	case groupBytes >= maxGroupFactor*m.Memory.Group:
		return peer.LimitResource
	}
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		address := locktable.Address{Group: cell, File: acquisition.File, Kind: item.Kind}
		if m.Table.HasLocks(address, crowdedLockCount+crowdedLocksPerMember*len(m.View.Members)) {
			return peer.LimitResource
		}
	}
	return peer.LimitNone
}
