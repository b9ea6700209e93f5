package daemon

// A session is marked as idle in the registry while it has no lock state, so that the next daemon does not wait for it.

// noteLockStateEnd is called when the client's last lock or request may have ended.
func (c *client) noteLockStateEnd() {
	if !c.mayBeIdle && !c.hasLockState() {
		c.mayBeIdle = true
		c.daemon.idleClients = append(c.daemon.idleClients, c)
	}
}

// markIdleSessions follows the flush of the clients' output. A client that has missed an answer would ask for a replay.
func (d *Daemon) markIdleSessions() {
	for _, c := range d.idleClients {
		switch c.mayBeIdle = false; {
		case c.connection == nil || c.isDisconnected || c.isOutputClosed || c.hasLockState() || c.resumption.phase != resumptionNone:
		case c.connection.GetOutputLength() > 0:
			c.connection.NotifyWritable()
		default:
			c.idleFlag.Set()
		}
	}
	clear(d.idleClients)
	d.idleClients = d.idleClients[:0]
}
