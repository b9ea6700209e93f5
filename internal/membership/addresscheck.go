package membership

import "fmt"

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
	}
	return ""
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
