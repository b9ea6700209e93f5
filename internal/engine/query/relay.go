package query

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A worker has no link to another worker. So the master that has sent it a dump relays its questions about their
// locks, and their answers. One that is dropped leaves its entry undescribed.

// maxRelayedCount bounds the questions that wait for credit.
const maxRelayedCount = maxDumpEntries

// relayedDescribe is a question for owner. Its Worker is the asking one.
type relayedDescribe struct {
	peer.Describe
	owner view.MemberID
}

func (s *Service) relayDescribe(origin view.MemberID, message peer.Describe) {
	relayed := relayedDescribe{Describe: message, owner: message.Worker}
	relayed.Worker = origin
	if s.relayed.Len() < maxRelayedCount && s.Memory.CanAllocate(1, s.Memory.Rebuild) {
		s.relayed.Add(relayed.owner, network.Bulk, relayed)
	}
}

func (s *Service) sendRelayed(relayed relayedDescribe) {
	network.Send(s.Network, relayed.owner, relayed.Describe)
}

func (s *Service) relayDescription(message peer.Description) {
	origin := message.Worker
	if message.Worker = 0; s.Network.HasCredit(origin, network.Reply) {
		network.Send(s.Network, origin, message)
	}
}
