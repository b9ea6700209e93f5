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
func (m *Master) observeOwnTry(cell arena.Cell, groupCopy *Copy, request *peer.Acquisition) {
	if request.Items[request.ItemCount-1].Kind != resource.Open {
		return
	}
	narrowedAt := &m.findOrAddCounter(cell).narrowedAt[peer.DomainWrites]
	if m.GetElapsed(*narrowedAt) > narrowingInterval && m.usesTreeNames(groupCopy) {
		*narrowedAt = placement.ToShortTick(m.Now)
		m.narrowTreeClaim(cell, groupCopy)
		m.scheduleReadOnly(cell, 0) // the service lease may only follow this request
	}
}

func (m *Master) usesTreeNames(groupCopy *Copy) bool {
	group := m.Groups.Get(groupCopy.Group)
	return group.Location != 0 && m.Groups.HasTreeNames(group)
}

// narrowTreeClaim reports whether the copy then has a claim that is not being widened.
func (m *Master) narrowTreeClaim(cell arena.Cell, groupCopy *Copy) bool {
	if m.claims.byCopy[cell] == nil && groupCopy.CellCount <= maxScannedCells && m.hasScanBudget() {
		m.narrowClaim(cell, groupCopy, 1<<peer.DomainWrites)
	}
	current := m.claims.byCopy[cell]
	return current != nil && !current.isAwaited()
}
