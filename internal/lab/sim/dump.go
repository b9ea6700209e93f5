package sim

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// startDump requires a dump that reports no omission to list, for each node, as many locks as its clients hold throughout.
// One that names a third node as absent must do so for the exclusive locks of origin.
func (s *simulation) startDump(origin *node, name string) {
	state := s.model.getResource(resourceKey{name: name, kind: resource.Write})
	firstHolders, firstStep := slices.Clone(state.holders), s.step
	s.queryCounts[origin]++
	s.tracef("node %d dumps %s", origin.member.ID, name)
	origin.engine.DumpLocks(nil, []byte(name), resource.Write, func(dump wire.LockDump, err error) {
		hasLocalHolders := dump.DemotedNode != 0 && dump.DemotedNode != origin.member.Node && dump.DemotedNode != dump.MasterNode
		if s.queryCounts[origin]--; err != nil || dump.OmittedCount > 0 && !hasLocalHolders {
			return
		}
		listedCounts := make(map[uint32]int)
		for _, entry := range dump.Granted {
			listedCounts[entry.Node]++
		}
		for _, holder := range firstHolders {
			if !slices.Contains(state.holders, holder) || holder.mayLookLikeRequest(firstStep) {
				continue
			}
			number := holder.client.node.member.Node
			if dump.OmittedCount > 0 && (number != origin.member.Node || holder.mode != resource.EX) {
				continue
			}
			if listedCounts[number]--; listedCounts[number] < 0 {
				s.failf("dump: node %d omits a lock of %v on %s: %+v", origin.member.ID, holder.client, name, dump)
			}
		}
	})
}

// mayLookLikeRequest reports whether a lock has awaited a conversion from NL since firstStep.
// Only its node, which may be silent, can tell that from a new request.
func (l *heldLock) mayLookLikeRequest(firstStep int) bool {
	return l.mode == resource.NL && l.conversion != nil || l.nullConversionStep >= firstStep || l.nullConversionStep != 0 && l.handle == 0
}
