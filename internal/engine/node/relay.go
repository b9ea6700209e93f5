package node

import (
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// minRelayingServerCount is the size from which a cluster uses relays. A smaller one would save few connections.
const minRelayingServerCount = 16

// ChooseRelay returns the server through which a server sends a small message to a member, or that member itself if
// their link is in use. The servers form a square, and the relay is in the sender's row and in the receiver's
// column, which for a worker follows from its ID. So messages between all pairs of N servers need about 2√N connections on each. Each attempt uses the next row.
func (n *Node) ChooseRelay(receiver view.MemberID, attempt int) view.MemberID {
	if len(n.View.Members) < minRelayingServerCount && !n.RelaysEagerly || n.Network.HasRecentFrame(receiver, IdleTimeout) {
		return receiver
	}
	servers := n.View.Members
	width := int(math.Ceil(math.Sqrt(float64(len(servers)))))
	compareID := func(server view.Member, id view.MemberID) int { return int(server.ID) - int(id) }
	ownIndex, _ := slices.BinarySearchFunc(servers, n.Self, compareID)
	column, isServer := slices.BinarySearchFunc(servers, receiver, compareID)
	if !isServer {
		column = int(receiver)
	}
	for row := ownIndex/width + attempt; row < ownIndex/width+attempt+width; row++ {
		switch relay := servers[(row*width+column%width)%len(servers)].ID; {
		case relay == n.Self:
			return receiver
		case !n.Network.IsSilent(relay):
			return relay
		}
	}
	return receiver
}
