package loftlock

// Handle returns the number by which the daemon knows the lock on this connection, as in docs/protocol.md. A later
// lock may reuse it, and it changes when the daemon restarts. It is a diagnostic.
func (l *Lock) Handle() uint32 {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return l.getPrimary().getHandle()
}

// getHandle is Handle for a caller that holds the mutex.
func (l *Lock) getHandle() uint32 {
	if !l.hasState(stateRecorded) {
		return l.reference
	}
	return l.client.records.getRecord(l.reference).handles[l.Kind()]
}
