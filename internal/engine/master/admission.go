package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group must fit on another node if this one dies. Above placement.Watermarks.Group it therefore grows only
// while a standby has room for it. At its limit, the resources that have made it large are refused. Their
// neighbors go on for half of placement.Watermarks.Group, which every node's memory reserve can still hold.
const (
	// A resource counts as congested from highLockCount locks, and highLocksPerMember for each member.
	highLockCount      = 32
	highLocksPerMember = 2
)

// countAcquisitionCells returns the most cells that an acquisition takes in the lock table.
func countAcquisitionCells(acquisition *peer.Acquisition) int {
	count := 1 + locktable.CountFileCells(acquisition.File) + int(acquisition.ItemCount)*locktable.LockCells
	if acquisition.Range != nil {
		count += locktable.RangeLockCells
	}
	if acquisition.File.Index == resource.DelegationFileIndex {
		count += newDelegateCells
	}
	return count
}

// canAdmit reports whether a request may take cellCount more cells.
func (m *Master) canAdmit(owner view.MemberID, acquisition *peer.Acquisition, cellCount int) bool {
	return m.Memory.CanAllocate(cellCount, m.getAdmissionLimit(owner, acquisition))
}

// getAdmissionLimit lets a successor use the reserve. It asks only for the seals and groups that its replay needs.
// A worker's request must leave the other servers' excesses free here, as a server's does on its own node.
func (m *Master) getAdmissionLimit(owner view.MemberID, acquisition *peer.Acquisition) int64 {
	if len(m.Network.Replaced) > 0 && m.FindPredecessor(owner) != 0 {
		return m.Memory.Rebuild
	}
	limitBytes := m.Memory.Admission - m.Memory.GetHeadroom(acquisition.HeadroomBits)
	if m.Memory.ClusterExcessBytes > 0 && m.Network.IsWorker(owner) {
		limitBytes -= m.Memory.ClusterExcessBytes
	}
	return limitBytes
}

// findExceededLimit returns the limit for which an acquisition may create no lock.
func (m *Master) findExceededLimit(cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition) peer.Limit {
	groupBytes := store.ToBytes(int(groupCopy.CellCount))
	switch {
	case !m.canAdmit(owner, acquisition, countAcquisitionCells(acquisition)):
		return peer.LimitAdmission
	case groupBytes < m.Memory.Group || acquisition.File.IsInternal():
		return peer.LimitNone
	case groupBytes < m.computeGroupLimit(cell):
		return peer.LimitNone
	case groupBytes >= m.computeGroupLimit(cell)+m.Memory.Group/2:
		return peer.LimitResource
	}
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		address := locktable.Address{Group: cell, File: acquisition.File, Kind: item.Kind}
		if m.Table.HasLocks(address, highLockCount+highLocksPerMember*m.CountRequesters()) {
			return peer.LimitResource
		}
	}
	return peer.LimitNone
}

// computeGroupLimit leaves a third of the memory below the shed watermark to the master's own clients.
func (m *Master) computeGroupLimit(cell arena.Cell) int64 {
	limitBytes := m.Memory.Shed * 2 / 3
	if reservedCells, isLimited := m.largeGroups.GetLimit(cell); isLimited {
		limitBytes = min(limitBytes, store.ToBytes(reservedCells))
	}
	return max(limitBytes, m.Memory.Group)
}

// updateStandby follows each change in the size of a group that is or was large.
func (m *Master) updateStandby(cell arena.Cell, groupCopy *Copy) {
	if store.ToBytes(int(groupCopy.CellCount)) < m.Memory.Group {
		m.largeGroups.Remove(cell)
	} else if groupCopy.State == Active {
		m.largeGroups.SetSize(cell, m.Groups.Get(groupCopy.Group).Hash, int(groupCopy.CellCount))
	}
}

// CountReservations returns the number of large groups for which the node is a standby.
func (m *Master) CountReservations() int { return m.reservations.CountReservations() }
