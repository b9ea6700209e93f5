package membership

// Drain asks for a view in which this member is draining, once the other members have the memory for its groups.
func (m *Machine) Drain() {
	m.member.isDraining = true
	m.member.sendNow()
}

// ForceDrain is Drain, even if the other members lack the memory for this one's groups.
func (m *Machine) ForceDrain() {
	if !m.member.isDrainForced {
		m.member.isDrainForced = true
		m.Drain()
	}
}

// CancelDrain undoes Drain and Stop. It has no effect after Leave.
func (m *Machine) CancelDrain() {
	m.member.isDraining, m.member.offersVote, m.member.isDrainForced = m.member.isLeaving, false, false
	m.shutdown.keepsVote = m.shutdown.keepsVote && m.member.isLeaving
	m.member.sendNow()
}

// OfferVote asks the coordinator to remove this drained member from the voters, even without a replacement.
func (m *Machine) OfferVote() {
	if !m.member.offersVote {
		m.member.offersVote = true
		m.member.sendNow()
	}
}

// Leave ends the lease and asks for removal without a fence. The node must hold no lock.
func (m *Machine) Leave() {
	m.member.isLeaving = true
	m.member.setLease(0)
	m.Drain()
}

// CanFinishLeaving reports whether a coordinator still answers this member, or draining members still need its vote.
func (m *Machine) CanFinishLeaving() bool {
	return m.shutdown.isLingering || m.HasJoined() && m.member.hasCoordinator()
}
