package membership

// CancelDrain undoes Drain. It has no effect after Leave.
func (m *Machine) CancelDrain() {
	m.member.isDraining = m.member.isLeaving
	m.member.sendNow()
}

// CancelDrain asks for a view in which this member is not draining. It has no effect after Leave.
func (r *Runner) CancelDrain() { r.step((*Machine).CancelDrain) }
