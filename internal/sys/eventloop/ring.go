package eventloop

import (
	"cmp"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/sharedring"
)

// A connection with a ring is polled in every iteration from its wake-up until the loop next waits.

var wakeupByte = []byte{0}

// OfferRing sends one zero byte. If the buffer limit allows, that carries the
// descriptor of a sharedring.Pair, which then replaces the socket's streams.
func (c *Connection) OfferRing() {
	if c.loop.GetBufferBytes()+int64(sharedring.RegionBytes) < c.loop.bufferLimitBytes/2 {
		if ring, descriptor, err := sharedring.Create(); err == nil {
			defer CloseDescriptor(descriptor)
			c.ring = ring
			c.loop.ringCount++
			// After a failure the other side has closed the connection.
			_ = unix.Sendmsg(c.descriptor, wakeupByte, unix.UnixRights(descriptor), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
			return
		}
	}
	c.Send(wakeupByte)
}

func (c *Connection) closeRing() {
	_ = c.ring.Close() // The mapping exists.
	c.loop.ringCount--
}

func (c *Connection) sendWakeup() {
	_, _ = sendBytes(c.descriptor, wakeupByte) // A full socket already holds one, and epoll reports a closed one.
}

func (c *Connection) handleWakeup() {
	if count, errno := receiveBytes(c.descriptor, c.loop.readBuffer, 0); count == 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		c.hasHungUp = true
		c.breakOutput()
	}
	c.startPolling()
}

func (c *Connection) startPolling() {
	if !c.isPolled {
		c.isPolled = true
		c.loop.polledConnections = append(c.loop.polledConnections, c)
	}
}

func (c *Connection) sendToRing() {
	for c.isBlocked = false; c.output.length > 0 && !c.isBlocked; {
		data := c.output.head.data[c.output.head.start:c.output.head.end]
		count, err := c.ring.Write(data)
		if err != nil {
			c.CloseOutput()
			return
		}
		c.output.discardBytes(&c.loop.pool, count)
		c.isBlocked = count < len(data)
	}
	if c.ring.TakeWakeupRequest() {
		c.sendWakeup()
	}
}

func (c *Connection) receiveFromRing(buffer []byte, flags uintptr) (int, error) {
	count, err := c.ring.Peek(buffer)
	if flags&unix.MSG_PEEK == 0 && c.ring.Discard(count) {
		c.sendWakeup()
	}
	if count == 0 && c.hasHungUp {
		err = cmp.Or(err, io.EOF)
	}
	return count, err
}

// getRingEvents returns what epoll would report for a socket in the ring's state.
func (c *Connection) getRingEvents() (events uint32) {
	if c.needsWritable && !c.isBlocked {
		events = unix.EPOLLOUT
	}
	if c.hasHungUp || !c.isPaused && !c.IsBacklogged() && c.ring.HasInput() {
		events |= unix.EPOLLIN
	}
	return events
}

func (l *Loop) dispatchRings() {
	for _, c := range l.polledConnections {
		if !c.isClosed && c.isBlocked {
			c.sendOutput()
		}
		if !c.isClosed {
			c.handleStreamEvents(c.getRingEvents())
		}
	}
}

// stopPollingRings reports whether the loop may wait.
func (l *Loop) stopPollingRings() bool {
	l.polledConnections = slices.DeleteFunc(l.polledConnections, func(c *Connection) bool {
		if c.isClosed {
			return true
		}
		c.ring.RequestWakeup()
		c.isPolled = c.getRingEvents() != 0
		return !c.isPolled
	})
	return len(l.polledConnections) == 0
}

// hasRingWork reports whether there is an event, or else arranges for a wake-up from each ring.
func (l *Loop) hasRingWork() bool {
	if len(l.polledConnections) == 0 {
		return false
	}
	l.pollEvents()
	hasEvents := func(c *Connection) bool { return !c.isClosed && c.getRingEvents() != 0 }
	return l.eventCount > 0 || slices.ContainsFunc(l.polledConnections, hasEvents) || !l.stopPollingRings()
}
