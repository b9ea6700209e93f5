package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// maxDialCount bounds the memory of the handshakes with which a new coordinator calls its members.
const maxDialCount = 256

// runDialer dials until l has a connection or nothing to send.
func (n *network) runDialer(l *link) {
	for {
		n.mutex.Lock()
		if l.conn != nil || len(l.queue) == 0 || n.isClosed || n.runner.stopped.Err() != nil {
			l.isDialing = false
			n.mutex.Unlock()
			return
		}
		var delay time.Duration
		if l.dialError != nil && !l.isVoter && n.isLarge() { // The peer may be failing because of so many dials.
			delay = rand.N(l.dialBackoff.takeDelay(n.timeout/4, n.timeout+n.scaleBoundedInterval(n.timeout)))
		}
		needsSlot := !l.isVoter
		n.mutex.Unlock()

		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-n.runner.stopped.Done():
			}
		}
		if needsSlot {
			n.dialSlots <- struct{}{}
		}
		n.dial(l)
		if needsSlot {
			<-n.dialSlots
		}
	}
}

// dial makes one attempt, unless the peer has connected meanwhile. After a
// failure it drops the messages that preceded the attempt, and tells the machine.
func (n *network) dial(l *link) {
	n.mutex.Lock()
	if l.conn != nil || len(l.queue) == 0 {
		n.mutex.Unlock()
		return
	}
	last, timeout := l.queue[len(l.queue)-1], n.getHandshakeTimeout()
	n.mutex.Unlock()

	dialTime := n.runner.config.Now()
	ctx, cancel := context.WithTimeout(n.runner.stopped, timeout)
	defer cancel()
	var conn *connection
	raw, err := n.runner.config.Dial(ctx, last.To.Node, l.address)
	if err == nil {
		conn, _, err = n.openConnection(raw, true)
	}
	if err == nil {
		n.attachConnection(l.address, conn)
		return
	}
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	n.mutex.Lock()
	isNewFailure, hasConnection := l.dialError == nil && n.runner.stopped.Err() == nil, l.conn != nil
	if l.dialError = err; isRefused || hasConnection {
		l.dialError = nil
	}
	if !hasConnection {
		l.queue = slices.Delete(l.queue, 0, slices.Index(l.queue, last)+1)
	}
	n.mutex.Unlock()
	switch {
	case isRefused:
		n.runner.step(func(m *Machine) { m.HandleRefusal(l.address, dialTime) })
	case !hasConnection:
		if isNewFailure {
			n.runner.config.Logger.Warn("cannot connect for membership", "address", l.address, "error", err)
		}
		n.runner.step(func(m *Machine) { m.HandleDisconnect(l.address) })
	}
}

// getHandshakeTimeout is longer in a large cluster: an abandoned handshake has cost the peer as much as a finished one.
func (n *network) getHandshakeTimeout() time.Duration {
	if n.isLarge() {
		return 4 * n.timeout
	}
	return n.timeout
}

// getDialFailure describes one address that cannot be dialed, or returns "".
func (n *network) getDialFailure() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(n.links)) {
		if l := n.links[address]; l.dialError != nil && l.conn == nil {
			return fmt.Sprintf("cannot connect to %s: %v", address, l.dialError)
		}
	}
	return ""
}
