package loftlock

// Handle returns the number by which the daemon knows the lock on this connection, as in docs/protocol.md. A later
// lock may reuse it. It is a diagnostic.
func (l *Lock) Handle() uint32 { return l.handle }
