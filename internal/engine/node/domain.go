package node

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func (n *Node) setDomain() {
	self := n.View.FindMember(n.Self)
	n.HasRack = self.Rack != "" && slices.ContainsFunc(n.View.Members, func(server view.Member) bool { return !server.SharesRack(self) })
	n.IsRemote = self.Site != "" && view.HasPrimaryServer(n.View.Members)
}

// IsInOwnRack reports whether HasRack is set and a member is in that rack, so that it may fail together with the node.
func (n *Node) IsInOwnRack(id view.MemberID) bool {
	if !n.HasRack {
		return false
	}
	member := n.View.FindMember(id)
	return member != nil && member.SharesRack(n.View.FindMember(n.Self))
}
