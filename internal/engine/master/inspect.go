package master

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file lets a simulation see what no client can. Its functions visit every record.

// CopyDescription describes a master copy of a group.
type CopyDescription struct {
	Key        string
	IsActive   bool
	Generation uint64
	// Waiters is in no particular order.
	Waiters []peer.Entry
}

// ListCopies returns the node's master copies.
func (m *Master) ListCopies() (copies []CopyDescription) {
	var cells []arena.Cell
	waiters := make(map[arena.Cell][]peer.Entry)
	for cell, tag := range m.Cells.All() {
		if tag == store.TagCopy && m.GetCopy(cell).State != discarded {
			cells = append(cells, cell)
		} else if tag == locktable.TagLock {
			if entry := m.Table.DescribeLock(cell); entry.IsWaiting() {
				group := m.Table.GetGroup(m.Table.GetLock(cell))
				waiters[group] = append(waiters[group], entry)
			}
		}
	}
	for _, cell := range cells {
		groupCopy := m.GetCopy(cell)
		key := m.Groups.LoadKey(m.Groups.Get(groupCopy.Group))
		copies = append(copies,
			CopyDescription{string(key), groupCopy.State == Active, groupCopy.generation.Load(), waiters[cell]})
	}
	return copies
}

// CheckAccounting returns an error if a counter disagrees with the records.
func (m *Master) CheckAccounting() error {
	var masteredCells, incomingCells int
	for cell, tag := range m.Cells.All() {
		if tag == store.TagCopy && m.GetCopy(cell).State != discarded {
			masteredCells += int(m.CountBytes(m.GetCopy(cell)) / store.CellCost)
		}
	}
	for _, current := range m.transitions {
		incomingCells += current.reservedCells
	}
	if masteredCells != m.Memory.MasteredCells || incomingCells+m.Memory.ReplayCells != m.Memory.IncomingCells {
		return fmt.Errorf("the master has %d cells and %d incoming ones, but counts %d and %d",
			masteredCells, incomingCells, m.Memory.MasteredCells, m.Memory.IncomingCells)
	}
	return nil
}
