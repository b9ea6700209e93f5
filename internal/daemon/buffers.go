package daemon

import "time"

// This file bounds the memory that other processes can make the daemon hold outside
// the engine, and charges it to the cap. journal/buffer-limit.md has the reasons.

const (
	// bufferLimitPercent of the cap is the limit of all buffers together. It fits above the
	// highest usage that the engine's records and links can reach.
	bufferLimitPercent = 4
	// minClientShareBytes lets a node with a tiny cap serve one client at full speed.
	minClientShareBytes = 32 << 10

	// clientBytes is the Go heap that one client takes, apart from its buffers.
	clientBytes = 1280

	// The kernel's queue of the nth connection may take the cap divided by n times capPerQueueByte, except for the
	// first fullQueueCount. So the sum grows with the logarithm of n, until each has the kernel's minimum.
	capPerQueueByte = 24
	fullQueueCount  = 4

	// Above overflowUsagePercent of the cap, the client with the most unread events loses its output.
	overflowUsagePercent = 97
	// That is checked each time the charge has grown by the cap divided by overflowCheckDivisor.
	overflowCheckDivisor = 200
)

// bufferLimits divides the total limit, so that no kind of buffer can displace another.
type bufferLimits struct {
	// socketBytes is for incomplete frames and unsent events.
	socketBytes int64
	// deferredBytes is for lock requests that wait in front of the engine.
	deferredBytes int64
	// adminBytes is for unanswered admin requests.
	adminBytes int64
	// handshakeBytes is for peer connections that are not authenticated yet.
	handshakeBytes int64
	// metricsBytes is for HTTP connections.
	metricsBytes int64
}

func computeBufferLimits(capBytes int64) bufferLimits {
	shareBytes := capBytes * bufferLimitPercent / 100 / 5
	clientShareBytes := max(shareBytes, minClientShareBytes)
	return bufferLimits{
		socketBytes: clientShareBytes, deferredBytes: clientShareBytes, adminBytes: clientShareBytes,
		handshakeBytes: shareBytes, metricsBytes: shareBytes,
	}
}

// bufferAccount is guarded by Daemon.mutex.
type bufferAccount struct {
	limits bufferLimits
	// clientCharges is the sum over all clients.
	clientCharges
	adminBytes int64
	// chargedBytes is what the engine was last told.
	chargedBytes int64
	// checkedBytes is the lowest charge since the last check for an overflow.
	checkedBytes  int64
	nextHeapCheck time.Duration
}

// clientCharges is the memory of requests and events that the daemon keeps for a client.
type clientCharges struct {
	deferredBytes int64
	// lockBytes belongs to requests and locks that the engine has admitted, so its watermarks bound it.
	lockBytes int64
}

// setMemoryCap applies capBytes to everything but the engine and membership.
func (d *Daemon) setMemoryCap(capBytes int64) {
	d.capBytes.Store(capBytes)
	d.buffers.limits = computeBufferLimits(capBytes)
	// Reading stops adding to the buffers at half of their limit. The rest is for admin answers.
	d.loop.SetBufferLimit(d.buffers.limits.socketBytes / 2)
	d.transport.SetHandshakeLimit(d.buffers.limits.handshakeBytes)
}

// limitSocketQueue keeps the kernel's queues of all clients together below the cap.
func (d *Daemon) limitSocketQueue(newest *client) {
	if count := len(d.clients); count > fullQueueCount {
		newest.connection.LimitSendBuffer(d.capBytes.Load() / capPerQueueByte / int64(count))
	}
}

func (c *client) updateCharges() {
	charges := clientCharges{
		deferredBytes: c.deferred.countBytes(),
		lockBytes: c.pending.countBytes() - int64(c.deferred.count*pendingRequestBytes) +
			int64(len(c.notifications)*notificationBytes) + c.labels.countBytes() + c.mount.countBytes() + c.proxy.countOriginBytes(),
	}
	total := &c.daemon.buffers
	total.deferredBytes += charges.deferredBytes - c.charges.deferredBytes
	total.lockBytes += charges.lockBytes - c.charges.lockBytes
	c.charges = charges
}

// chargeBuffers tells the engine how much of the cap the daemon uses.
func (d *Daemon) chargeBuffers() {
	buffers := &d.buffers
	if d.now >= buffers.nextHeapCheck {
		d.checkHeap()
	}
	totalBytes := d.loop.GetBufferBytes() + buffers.deferredBytes + buffers.adminBytes + buffers.lockBytes +
		int64(len(d.clients))*clientBytes + d.mesh.GetChargedBytes() + d.rings.countBytes()
	for m := range d.mounts {
		totalBytes += int64(len(m.holders))*mountHolderBytes + m.originBytes
	}
	// A few handshakes and scrapes can run under any cap. What they take above their share is part of an idle daemon.
	totalBytes += min(d.transport.GetHandshakeBytes(), buffers.limits.handshakeBytes)
	totalBytes += min(d.metricsConnections.countBytes(), buffers.limits.metricsBytes)
	if totalBytes != buffers.chargedBytes {
		buffers.chargedBytes = totalBytes
		d.engine.SetExternalBytes(totalBytes)
	}
	buffers.checkedBytes = min(buffers.checkedBytes, totalBytes)
	if (totalBytes-buffers.checkedBytes)*overflowCheckDivisor > d.capBytes.Load() {
		buffers.checkedBytes = totalBytes
		if d.isUsageAbove(overflowUsagePercent) {
			d.discardLargestOutput()
		}
	}
}

func (d *Daemon) isUsageAbove(percent int64) bool {
	return d.engine != nil && d.engine.GetLoadReport().UsedBytes > d.capBytes.Load()*percent/100
}

// discardLargestOutput is the last resort against events that nobody asked for, such as blocking
// notifications for a million locks of a stopped process. The client keeps its locks until it
// closes the connection, which it does after it has read the end of file.
func (d *Daemon) discardLargestOutput() {
	largest, largestBytes, totalBytes := d.findLargestOutput()
	if totalBytes <= d.buffers.limits.socketBytes {
		return
	}
	d.logger.Warn("ending the connection of a client whose unread events would exceed memory_cap",
		"pid", largest.pid, "command", largest.command, "unread_bytes", largestBytes)
	largest.connection.CloseOutput()
	largest.isOutputClosed = true
	largest.notifications = nil
	largest.updateCharges()
}

// findLargestOutput returns the client with the most unread events, or nil, and the memory of its and of all such events.
func (d *Daemon) findLargestOutput() (largest *client, largestBytes, totalBytes int64) {
	for client := range d.clients {
		if client.connection == nil || !client.connection.IsBlocked() {
			continue
		}
		unreadBytes := int64(client.connection.GetOutputLength() + len(client.notifications)*notificationBytes)
		totalBytes += unreadBytes
		if unreadBytes > largestBytes {
			largest, largestBytes = client, unreadBytes
		}
	}
	return largest, largestBytes, totalBytes
}
