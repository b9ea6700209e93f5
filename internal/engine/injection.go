package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
)

// ExhaustBulkCredit uses up the credit for bulk traffic to a peer until that acknowledges its input. A simulation
// has too few groups to do so by itself.
func (e *Engine) ExhaustBulkCredit(id view.MemberID) {
	links := e.node.Network
	if id == e.node.Self || !links.MayBeRunning(id) || !links.HasCredit(id, network.Bulk) {
		return
	}
	links.RequestAcknowledgement(id)
	for links.HasCredit(id, network.Bulk) {
		links.ChargeSlowMessage(id, network.Bulk)
	}
}
