package directory

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// arbiter lets an owner bypass a silent backup without waiting for a view. The owner's results then wait until the shard's
// arbiter has recorded that, and a backup asks the arbiter before its copy is inherited. It asks in the next term, so the
// owner learns of that term before any later record is acknowledged.
type arbiter struct {
	links *network.Network
	// bypassed has the last bypassed copy, by shard index.
	bypassed map[uint16]peer.CopyVersion
}

// isBypassed also holds for a copy that is earlier than the recorded one.
func (a *arbiter) isBypassed(checked peer.CopyVersion) bool {
	last := a.bypassed[checked.ShardIndex]
	return checked.Epoch < last.Epoch || checked.Epoch == last.Epoch && checked.Version <= last.Version
}

func (a *arbiter) handleBypass(_ view.MemberID, message peer.Bypass) {
	if !a.isBypassed(message.CopyVersion) {
		a.bypassed[message.ShardIndex] = message.CopyVersion
	}
}

func (a *arbiter) handleCopyCheck(sender view.MemberID, message peer.CopyCheck) {
	answer := peer.CopyEnd{ShardIndex: message.ShardIndex, Token: message.Token}
	if !a.isBypassed(message.CopyVersion) {
		answer.Version = message.Version
	}
	network.Send(a.links, sender, answer)
}
