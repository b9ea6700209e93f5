package master

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file keeps empty groups for a while, so that their next use needs no new generation.

// firstUseTimeout is how long a new group cannot be evicted unless it has been used.
// Without that, a requester could create it again and again, and never find it there.
const firstUseTimeout = 2 * time.Second

type unusedCopy struct {
	cell      arena.Cell
	createdAt placement.ShortTick
}

// RunHousekeeping does the master's timed work.
func (m *Master) RunHousekeeping() {
	m.checkMigrations()
	m.repeatClaims()
	m.runReadOnlyAttempts()
	m.startBackupScanIfDue()
	m.largeGroups.RunHousekeeping()
	m.reservations.RunHousekeeping()
	for m.unused.Len() > 0 && m.GetElapsed(m.unused.GetFirst().createdAt) > firstUseTimeout {
		if cell := m.unused.Pop().cell; m.Cells.HasTag(cell, store.TagCopy) {
			m.listIfIdle(cell, m.GetCopy(cell))
		}
	}
}

func (m *Master) listIfIdle(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.CellCount == 0 && groupCopy.flags&(isListedAsIdle|isPinned) == 0 && groupCopy.State == Active {
		groupCopy.flags |= isListedAsIdle
		m.idle.Add(cell, m.Groups.Get(groupCopy.Group).CountCells())
	}
}

// HasExcessIdleState reports whether memory that only saves lookups is about to be freed.
func (m *Master) HasExcessIdleState() bool { return m.idle.MustShrink() }

// CanEvict reports whether Evict has work.
func (m *Master) CanEvict() bool { return m.idle.CanEvict() }

// Evict drops empty groups while the work budget lasts.
func (m *Master) Evict() { m.idle.Evict(m.evictCopy) }

func (m *Master) evictCopy(cell arena.Cell, isForced bool) {
	if !m.Cells.HasTag(cell, store.TagCopy) || m.GetCopy(cell).flags&isListedAsIdle == 0 {
		return
	}
	groupCopy := m.GetCopy(cell)
	groupCopy.flags &^= isListedAsIdle
	switch {
	case groupCopy.CellCount != 0 || groupCopy.IsPinned() || !m.IsStable(cell):
	case !isForced && m.GetElapsed(groupCopy.UsedAt) <= node.IdleTimeout:
		m.listIfIdle(cell, groupCopy)
	default:
		// The message takes less memory than the records did, so it needs no credit.
		reference := m.GetReference(groupCopy)
		m.deleteCopy(cell)
		network.Send(m.Network, m.GetDirectory(reference.Hash), peer.Remove{Reference: reference})
	}
}
