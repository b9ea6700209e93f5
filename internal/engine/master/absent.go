package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
)

// LacksNode reports whether a copy is partial and has yet to get the locks of any incarnation of nodeNumber.
func (m *Master) LacksNode(cell arena.Cell, nodeNumber uint32) bool {
	partial := m.findPartial(cell)
	return partial != nil && slices.ContainsFunc(partial.awaited, func(user view.MemberID) bool {
		member := m.View.FindMember(user)
		return member != nil && member.Node == nodeNumber
	})
}
