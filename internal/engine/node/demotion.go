package node

import (
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// HasServiceLease reports whether the node may make a shared grant of which no other node hears, under a mastership
// or a delegation that was in force in the given epoch. A demotion since then may have ended it unnoticed.
func (n *Node) HasServiceLease(epoch uint32) bool {
	return !n.AllowsDemotion || n.Now < n.ServiceLeaseDeadline && epoch >= n.ServiceEpoch
}

// computeServiceEpoch returns the value of Node.ServiceEpoch for a member.
func computeServiceEpoch(member *view.Member) uint32 {
	if member.IsDemoted() {
		return math.MaxUint32
	}
	return member.PromotedEpoch
}

// IsDemotedBefore reports whether next, or a view between the node's and next, has the node as demoted.
func (n *Node) IsDemotedBefore(next *view.View) bool {
	return computeServiceEpoch(next.FindMember(n.Self)) > n.View.Epoch
}

// KnowsTakeoversOf reports whether the node, which is about to apply next, has learned
// of each of its groups that a directory has taken over.
func (n *Node) KnowsTakeoversOf(directory view.MemberID, next *view.View) bool {
	epoch := computeServiceEpoch(next.FindMember(n.Self))
	return epoch == 0 || n.Network.HasReceivedUpTo(directory, epoch)
}
