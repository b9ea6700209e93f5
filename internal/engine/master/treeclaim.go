package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Every path lock below a directory reads that directory's tree name, mostly under a delegation that the master does not hear of.
// A cluster without racks and workers has no read-only claims. So there a master narrows the claim of such a group as soon as it
// uses the group itself. Otherwise its silence would stop all of those locks.

// observeOwnTry precedes a try-lock of the node's own clients in such a cluster.
func (c *Claims) observeOwnTry(cell arena.Cell, groupCopy *Copy, request *peer.Acquisition) {
	if request.Items[request.ItemCount-1].Kind != resource.Open {
		return
	}
	narrowedAt := &c.findOrAddCounter(cell).narrowedAt[peer.DomainWrites]
	if c.GetElapsed(*narrowedAt) > narrowingInterval && c.usesTreeNames(groupCopy) {
		*narrowedAt = placement.ToShortTick(c.Now)
		c.narrowTreeClaim(cell, groupCopy)
		c.scheduleReadOnly(cell, 0) // the service lease may only follow this request
	}
}

func (c *Claims) usesTreeNames(groupCopy *Copy) bool {
	group := c.Groups.Get(groupCopy.Group)
	return group.Location != 0 && c.Groups.HasTreeNames(group)
}

// narrowTreeClaim reports whether the copy then has a claim that is not being widened.
func (c *Claims) narrowTreeClaim(cell arena.Cell, groupCopy *Copy) bool {
	if c.byCopy[cell] == nil && groupCopy.CellCount <= maxScannedCells && c.hasScanBudget() {
		c.narrowClaim(cell, groupCopy, 1<<peer.DomainWrites)
	}
	current := c.byCopy[cell]
	return current != nil && !current.isAwaited()
}
