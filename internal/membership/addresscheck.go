package membership

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A daemon with a copy of another machine's configuration advertises an address that is not its own. It learns that
// the address is its own from an address check, which arrives only on a connection that its sender has dialed.
// Any other node may send one, since the coordinator may be unable to dial. The daemon's own dial would prove nothing:
// a machine commonly resolves its host name to itself.

func (m *Machine) sendAddressCheck(request *Message) {
	m.reply(request, &Message{AddressCheck: &struct{}{}, RequiresDial: true})
}

func (m *Machine) handleAddressCheck() {
	if m.isAddressVerified {
		return
	}
	m.isAddressVerified = true
	m.member.sendNow()
	if m.catchUp != nil {
		m.catchUp.advance()
	}
}

// mayBeClone reports whether another machine may run with this daemon's address and the original of its disk.
func (m *Machine) mayBeClone() bool {
	return !m.isAddressVerified && !m.hasOriginalDisk && len(m.listWitnesses()) > 0
}

// needsAddressCheck reports whether this joiner has a predecessor, and the coordinator's own dial has not sufficed.
func (m *member) needsAddressCheck() bool {
	if m.predecessor == 0 || m.isAddressVerified {
		return false
	}
	return m.coordinator != nil && m.mayBeClone() ||
		m.now >= m.firstContactTime+m.timing.heartbeat+scaleInterval(m.timing.renewal, m.EstimateClusterSize())
}

// findCloneWaitCondition returns why an only voter may still run on another machine, or "". No quorum would stop it.
func (c *catchUp) findCloneWaitCondition() string {
	switch {
	case c.diskCheck == nil || !c.hasOwnLog():
	case c.member.isDuplicate:
		return fmt.Sprintf("the only voter has run beside this daemon, so this data directory is a copy%s", RecoveryHint)
	case c.mayBeClone() && c.diskCheck.hasAddressChecker():
		return fmt.Sprintf("this node is the only voter, and no connection to its address %s has reached it",
			c.config.Address)
	case c.diskCheck.findRemotePredecessor() != nil:
		return fmt.Sprintf("this node is the only voter, and its last daemon may still run on another machine at %s: "+
			"if that machine is off, run `loftlock fence ack %d` on this one", c.diskCheck.findRemotePredecessor().Address, c.config.Node)
	}
	return ""
}

// findRemotePredecessor returns this only voter's last member if that may still run on another machine, or nil.
// Its silence proves nothing, since it needs no other node for its lease.
func (d *diskCheck) findRemotePredecessor() *replicated.Record {
	member := d.state.FindNode(d.config.Node)
	if member == nil || member.IsIdle || member.Incarnation == d.acknowledgedPredecessor || len(d.listWitnesses()) == 0 {
		return nil
	}
	if d.memberHost.IsOtherMachine(d.config.Host) || !d.hasOriginalDisk && getHost(member.Address) != getHost(d.config.Address) {
		return member
	}
	return nil
}

// acknowledgeMove reports whether request confirms the fence of the result of findRemotePredecessor, and records that.
func (m *Machine) acknowledgeMove(request *Request) bool {
	if request.Kind != RequestFenceAck || request.Node != m.config.Node || m.catchUp == nil || m.catchUp.diskCheck == nil {
		return false
	}
	member := m.catchUp.diskCheck.findRemotePredecessor()
	if member != nil {
		m.logger.Warn("an operator has confirmed that this node's previous machine is off", "address", member.Address)
		m.acknowledgedPredecessor = member.Incarnation
		m.catchUp.queryNow()
	}
	return member != nil
}

// hasAddressChecker reports whether a node that has answered sends address checks, which an earlier release does not.
func (d *diskCheck) hasAddressChecker() bool {
	for _, message := range d.reports {
		if message.WitnessReport.SendsAddressChecks {
			return true
		}
	}
	return false
}
