package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// GetCachedLocation returns the nodes to which a request for a name would be sent now. It changes nothing.
func (i *Inspector) GetCachedLocation(lockspace, name []byte) (found wire.Location) {
	getNode := func(id view.MemberID) uint32 {
		if member := i.View.FindMember(id); member != nil {
			return member.Node
		}
		return 0
	}
	for key, file := resource.AppendGroupKey(nil, lockspace, name, i.View.GroupDigits); ; {
		hash := resource.HashKey(key)
		cell, location := i.findLocationByKey(hash, key)
		if parent := i.requester.findGrantedSeal(cell); location != nil && parent != nil && !parent.filter.Contains(file.Leaf) {
			key = resource.AppendChild(key, file.Leaf)
			continue
		}
		if location != nil && location.state == locationKnown {
			found.MasterNode = getNode(location.master)
		}
		found.DirectoryNode = getNode(i.GetDirectory(hash))
		return found
	}
}
