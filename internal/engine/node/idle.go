package node

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

const (
	// IdleTimeout is how long an empty group and a cached location are kept after their last use.
	IdleTimeout = 20 * time.Second
	// An IdleCache takes at most the cap divided by the first of these, or under memory pressure by the second.
	capPerIdleCache          = 64
	capPerPressuredIdleCache = 2048
)

type idleEntry struct {
	cell      arena.Cell
	cellCount uint16
	addedAt   placement.ShortTick
}

// IdleCache bounds one role's records of groups without a lock, which only save later lookups. They are evicted in
// order, before they could count as memory pressure. A record that is used again stays listed until its turn.
type IdleCache struct {
	node      *Node
	entries   container.Queue[idleEntry]
	cellCount int
}

// NewIdleCache returns an empty cache.
func (n *Node) NewIdleCache() IdleCache {
	return IdleCache{node: n, entries: container.NewQueue[idleEntry](n.Memory.HeapBytes)}
}

// Add lists a record of cellCount cells that has become idle.
func (c *IdleCache) Add(cell arena.Cell, cellCount int) {
	c.entries.Push(idleEntry{cell, uint16(cellCount), placement.ToShortTick(c.node.Now)})
	c.cellCount += cellCount
}

// MustShrink reports whether the cache must evict a record even if that has been used recently.
func (c *IdleCache) MustShrink() bool {
	memory, bytes := &c.node.Memory, store.ToBytes(c.cellCount)
	return bytes > memory.EffectiveCap/capPerIdleCache || bytes > 0 && c.node.IsDraining ||
		bytes > memory.EffectiveCap/capPerPressuredIdleCache && memory.IsUnderPressure()
}

// CanEvict reports whether Evict has work.
func (c *IdleCache) CanEvict() bool {
	return c.entries.Len() > 0 && (c.MustShrink() || c.node.GetElapsed(c.entries.GetFirst().addedAt) > IdleTimeout)
}

// Evict unlists the records that are due, while the work budget lasts. evict frees each, or adds it again if it is
// idle, has been used since, and isForced is false. Its cell may have been freed or reused.
func (c *IdleCache) Evict(evict func(cell arena.Cell, isForced bool)) {
	for hasBudget := true; hasBudget && c.CanEvict(); hasBudget = c.node.Cells.HasWorkBudget() {
		isForced, entry := c.MustShrink(), c.entries.Pop()
		c.cellCount -= int(entry.cellCount)
		c.node.Cells.AddWork(1)
		evict(entry.cell, isForced)
	}
}
