package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type earlyUser struct {
	hash uint32
	id   view.MemberID
}

// EarlyUsers keeps the requesters of the early forwards that a shard's backup may lack, for the shard's next owners. They outlast
// the copies of their groups and the shard's term, since only a later early forward shows that a backup has them.
type EarlyUsers struct {
	node *node.Node
	// byShard is nil before the first early forward. Each list has the latest user last.
	byShard [][]earlyUser
}

// accept records the requester of an early forward. It reports false for one of an earlier term, whose next owner may already
// have the node's report. The directory's epoch is at least that of the lookup.
func (e *EarlyUsers) accept(message *peer.Forward) bool {
	if message.EarlyCount == 0 {
		return true
	}
	if message.Epoch < e.node.GetShard(message.Hash).Epoch {
		return false
	}
	if e.byShard == nil {
		e.byShard = make([][]earlyUser, len(e.node.View.Shards))
	}
	users := &e.byShard[e.node.GetShardIndex(message.Hash)]
	loggedCount := max(len(*users)+1-int(message.EarlyCount), 0)
	*users = append(slices.Delete(*users, 0, loggedCount), earlyUser{message.Hash, message.Requester})
	return true
}

// HasUsers reports whether Report would send a message.
func (e *EarlyUsers) HasUsers(shardIndex int) bool {
	return e.byShard != nil && len(e.byShard[shardIndex]) > 0
}

// Report sends the users of a shard, for which HasUsers must hold, to its owner.
func (e *EarlyUsers) Report(shardIndex int) {
	shard := e.node.View.Shards[shardIndex]
	for _, user := range e.byShard[shardIndex] {
		network.Send(e.node.Network, shard.Owner, peer.EarlyUser{Hash: user.hash, ShardEpoch: shard.Epoch, User: user.id})
	}
	e.node.Cells.AddWork(len(e.byShard[shardIndex]))
}
