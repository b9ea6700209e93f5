package eventloop

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
)

// When the other side of a connection spins for an answer, the loop opens the connection's input ring, and spins
// in place of sleeping for as long as input keeps arriving there. journal/rings.md has the measurements.

const (
	// ringIdleTimeout closes a ring without input.
	ringIdleTimeout = 50 * time.Microsecond
	// The kernel often queues a woken client on the loop's core, where a spinning loop with a high priority
	// would delay it by milliseconds. So the other clients' rings stay closed for wakeUpTime,
	// and those clients yield while they spin.
	wakeUpTime = 500 * time.Microsecond
	// maxOpenRingCount bounds the work of one iteration.
	maxOpenRingCount = 16
	// checksPerPoll loads of a ring take about as long as one poll of the sockets.
	checksPerPoll = 512
)

// connectionRings is the state of a Connection that has rings.
type connectionRings struct {
	*ring.Pair
	handleError func(error)
	backoff     ring.Backoff
	// inputTime is when the other side was last seen to use the rings.
	inputTime time.Duration
	// isOpen says that Input is open, and isPolled that a polledRing refers to the memory.
	isOpen, isPolled bool
}

// polledRing is all that Wait reads of a ring, since the owner may use the connection from another goroutine meanwhile.
type polledRing struct {
	connection *Connection
	input      ring.Reader
	offset     uint64
}

// ringPoller is the loop's state for the open rings.
type ringPoller struct {
	// polled changes only in Dispatch. It has every open ring.
	polled []polledRing
	// lastWoken is the local client that the loop has last sent to through its socket, at lastWakeTime.
	// otherWakeTime is the same time for any other one.
	lastWoken                   *Connection
	lastWakeTime, otherWakeTime time.Duration
	// deadline is the first time at which a ring is idle.
	deadline time.Duration
}

func (p *ringPoller) isActive() bool { return len(p.polled) > 0 }

func (p *ringPoller) recordWakeUp(woken *Connection) {
	if p.lastWoken != woken {
		p.lastWoken, p.otherWakeTime = woken, p.lastWakeTime
	}
	p.lastWakeTime = boottime.Now()
}

// hasWokenOther reports whether a client other than that of c was woken within wakeUpTime before now.
func (p *ringPoller) hasWokenOther(c *Connection, now time.Duration) bool {
	if p.lastWoken == c {
		return now-p.otherWakeTime < wakeUpTime
	}
	return now-p.lastWakeTime < wakeUpTime
}

// AttachRings sends message with the descriptor of new rings, and then uses them. The connection must have none.
// If the other side corrupts them, handleError is called in place of Handler.HandleInput, and must close the connection.
// After an error nothing of message is sent.
func (c *Connection) AttachRings(message []byte, handleError func(error)) error {
	if c.Flush(); c.IsBlocked() {
		return errors.New("the socket is full")
	}
	pair, descriptor, err := ring.CreatePair()
	if err != nil {
		return err
	}
	defer CloseDescriptor(descriptor)
	length, err := unix.SendmsgN(c.descriptor, message, unix.UnixRights(descriptor), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	if err != nil {
		pair.Unmap()
		return os.NewSyscallError("sendmsg", err)
	}
	c.rings = &connectionRings{Pair: pair, handleError: handleError, inputTime: boottime.Now()}
	c.recordSocketWrite(length)
	c.Send(message[length:])
	return nil
}

// HasRings reports whether the connection has rings.
func (c *Connection) HasRings() bool { return c.rings != nil }

// TryRevokeRings frees the connection's rings, if it has any, unless they were used after idleTime or hold unread output.
func (c *Connection) TryRevokeRings(idleTime time.Duration) (isFree bool) {
	if r := c.rings; r != nil && !r.isPolled && r.inputTime <= idleTime && !r.Output.HasUnreadBytes() {
		r.Input.Revoke()
		c.releaseRings()
	}
	return c.rings == nil
}

// releaseRings leaves rings that Wait may be reading to the next Dispatch.
func (c *Connection) releaseRings() {
	if r := c.rings; r != nil {
		r.Input.Close()
		if r.isOpen = false; !r.isPolled {
			r.Unmap()
			c.rings = nil
		}
	}
}

// recordSocketWrite follows each write to the socket.
func (c *Connection) recordSocketWrite(length int) {
	c.outputOffset += uint64(length)
	if c.options.IsLimited {
		c.loop.rings.recordWakeUp(c)
	}
	if c.rings != nil {
		c.rings.Output.ReportSocketWrite(c.outputOffset)
	}
}

// tryWriteRing reports whether the ring has taken all output.
func (c *Connection) tryWriteRing() bool {
	first, length := c.output.head, c.output.length
	if c.rings == nil || first != c.output.tail || !c.rings.Output.TryWrite(first.data[first.start:first.end], c.outputOffset) {
		return false
	}
	c.outputOffset += uint64(length)
	c.output.discardBytes(&c.loop.pool, length)
	return true
}

// canUseRing reports whether nothing restricts the connection's input. All limits are then applied on the socket alone.
func (c *Connection) canUseRing() bool {
	return c.input.length == 0 && !c.isPaused && !c.IsBlocked() && !c.hasHungUp && !c.isAboveLimit() &&
		(!c.loop.rings.hasWokenOther(c, c.loop.now) || ring.IsForced)
}

// openRing follows input from the socket, in Dispatch.
func (c *Connection) openRing() {
	r, poller := c.rings, &c.loop.rings
	if r == nil || r.isOpen || !r.Output.IsOpen() {
		return
	}
	r.inputTime = c.loop.now
	r.Output.RequestYield(poller.hasWokenOther(c, c.loop.now))
	if !c.canUseRing() || !r.isPolled && len(poller.polled) == maxOpenRingCount || !r.backoff.AllowSpin() {
		return
	}
	r.Input.Open(c.inputOffset)
	if !r.isPolled {
		poller.polled = append(poller.polled, polledRing{connection: c, input: r.Input})
	}
	r.isOpen, r.isPolled = true, true
}

// closeRing passes on the input that precedes the socket's.
func (c *Connection) closeRing() {
	if r := c.rings; r != nil && r.isOpen {
		r.Input.Close()
		r.isOpen = false
		c.readRing()
	}
}

// readRing passes a copy of the ring's bytes to the handler. The connection has at most ring.Capacity bytes of earlier input.
func (c *Connection) readRing() {
	r, buffer, pool := c.rings, c.loop.readBuffer, &c.loop.pool
	length, err := r.Input.Read(buffer[c.input.length:], c.inputOffset)
	if err != nil {
		r.handleError(err)
	}
	if length == 0 {
		return
	}
	c.inputOffset += uint64(length)
	r.inputTime = c.loop.now
	r.backoff.RecordInput()
	data := buffer[:c.input.moveBytes(pool, buffer)+length]
	if consumedLength := c.handler.HandleInput(data); !c.isClosed {
		c.input.appendBytes(pool, data[consumedLength:])
	}
}

// dispatchRings reads each open ring once.
func (l *Loop) dispatchRings() {
	for _, polled := range l.rings.polled {
		c := polled.connection
		r := c.rings
		if r.isOpen {
			c.readRing()
		}
		if r.isOpen && l.now-r.inputTime >= ringIdleTimeout {
			r.backoff.RecordTimeout()
			c.closeRing()
		} else if !c.canUseRing() {
			c.closeRing()
		}
	}
}

// updatePolledRings ends a Dispatch.
func (l *Loop) updatePolledRings() {
	p := &l.rings
	p.deadline = NoDeadline
	p.polled = slices.DeleteFunc(p.polled, func(polled polledRing) bool {
		c := polled.connection
		r := c.rings
		if r.isPolled = r.isOpen; c.isClosed {
			c.releaseRings()
		}
		return !r.isPolled
	})
	for index := range p.polled {
		c := p.polled[index].connection
		p.polled[index].offset, p.deadline = c.inputOffset, min(p.deadline, c.rings.inputTime+ringIdleTimeout)
	}
}

// releasePolledRings is called once no Wait can follow.
func (l *Loop) releasePolledRings() {
	for _, polled := range l.rings.polled {
		polled.connection.rings.isPolled = false
		polled.connection.releaseRings()
	}
	l.rings.polled = nil
}

// pollRings spins until a ring has changed, a socket has an event, a ring is idle, or until deadline.
func (l *Loop) pollRings(deadline time.Duration) {
	p := &l.rings
	l.waiter.setBusy(true)
	for l.pollEvents(); l.eventCount == 0; l.pollEvents() {
		for range checksPerPoll / len(p.polled) {
			for _, polled := range p.polled {
				if polled.input.HasChanged(polled.offset) {
					return
				}
			}
		}
		if boottime.Now() >= min(deadline, p.deadline) {
			return
		}
	}
}
