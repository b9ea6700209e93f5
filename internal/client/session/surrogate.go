package session

import "sync/atomic"

// These calls serve a process that runs the client for another one, as the helper of the C library does.

// ShareLeaseDeadline keeps target equal to the lease deadline, a boot time in nanoseconds. It is zero before the
// connection is closed, and lies ahead before a grant is returned.
func (c *Client) ShareLeaseDeadline(target *atomic.Int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sharedLeaseDeadline = target
	target.Store(c.leaseDeadline.Load())
}

// PauseReading reads no event until wait returns. The daemon then treats the client as a stopped process.
func (c *Client) PauseReading(wait func()) {
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	wait()
}

// WaitUntilClosed follows Close, and returns once the session needs no further connection to a daemon.
func (c *Client) WaitUntilClosed() { c.background.Wait() }
