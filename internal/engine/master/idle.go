package master

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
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

// idleHost is what IdleCopies needs of the master.
type idleHost interface {
	IsStable(cell arena.Cell) bool
	deleteCopy(cell arena.Cell)
}

// IdleCopies is the part of a master that evicts empty groups.
type IdleCopies struct {
	copyTable
	host idleHost

	cache  node.IdleCache
	unused container.Queue[unusedCopy]
}

// listUnused lets the new copies be evicted that have had no use within firstUseTimeout.
func (i *IdleCopies) listUnused() {
	for i.unused.Len() > 0 && i.GetElapsed(i.unused.GetFirst().createdAt) > firstUseTimeout {
		if cell := i.unused.Pop().cell; i.Cells.HasTag(cell, store.TagCopy) {
			i.listIfIdle(cell, i.GetCopy(cell))
		}
	}
}

func (i *IdleCopies) listIfIdle(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.CellCount == 0 && groupCopy.flags&(isListedAsIdle|isPinned) == 0 && groupCopy.State == Active {
		groupCopy.flags |= isListedAsIdle
		i.cache.Add(cell, i.Groups.Get(groupCopy.Group).CountCells())
	}
}

// HasExcessIdleState reports whether memory that only saves lookups is about to be freed.
func (i *IdleCopies) HasExcessIdleState() bool { return i.cache.MustShrink() }

// CanEvict reports whether Evict has work.
func (i *IdleCopies) CanEvict() bool { return i.cache.CanEvict() }

// Evict drops empty groups while the work budget lasts.
func (i *IdleCopies) Evict() { i.cache.Evict(i.evictCopy) }

func (i *IdleCopies) evictCopy(cell arena.Cell, isForced bool) {
	if !i.Cells.HasTag(cell, store.TagCopy) || i.GetCopy(cell).flags&isListedAsIdle == 0 {
		return
	}
	groupCopy := i.GetCopy(cell)
	groupCopy.flags &^= isListedAsIdle
	switch {
	case groupCopy.CellCount != 0 || groupCopy.IsPinned() || !i.host.IsStable(cell):
	case !isForced && i.GetElapsed(groupCopy.UsedAt) <= node.IdleTimeout:
		i.listIfIdle(cell, groupCopy)
	default:
		// The message takes less memory than the records did, so it needs no credit.
		reference := i.GetReference(groupCopy)
		i.host.deleteCopy(cell)
		network.Send(i.Network, i.GetDirectory(reference.Hash), peer.Remove{Reference: reference})
	}
}
