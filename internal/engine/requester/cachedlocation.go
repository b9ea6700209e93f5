package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// GetCachedLocation returns the nodes to which a request for a name would be sent now. It changes nothing.
func (r *Requester) GetCachedLocation(lockspace, name []byte) (found wire.Location) {
	getNode := func(id view.MemberID) uint32 {
		if member := r.View.FindMember(id); member != nil {
			return member.Node
		}
		return 0
	}
	for key, file := resource.AppendGroupKey(nil, lockspace, name, r.View.GroupDigits); ; {
		hash := resource.HashKey(key)
		cell, location := r.findLocationByKey(hash, key)
		if parent := r.findGrantedSeal(cell); location != nil && parent != nil && !parent.filter.Contains(file.Leaf) {
			key = resource.AppendChild(key, file.Leaf)
			continue
		}
		if location != nil && location.state == locationKnown {
			found.MasterNode = getNode(location.master)
		}
		found.DirectoryNode = getNode(r.GetDirectory(hash))
		return found
	}
}
