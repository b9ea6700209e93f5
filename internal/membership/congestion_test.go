package membership

import "time"

// The costs of a machine with one processor behind a user-space tunnel, set on the slow side of what was measured.
const (
	// messageCost includes the TCP acknowledgement.
	messageCost   = 200 * time.Microsecond
	byteCost      = 20 * time.Nanosecond
	handshakeCost = 10 * time.Millisecond
	// maxFirstPacketDelay bounds the time for which a new link carries nothing.
	maxFirstPacketDelay = 3 * time.Second
)

// congestion makes each host handle its messages one after another, and charges for new links.
type congestion struct {
	*simulator
	// busyTimes and openTimes have when each host is next idle, and when each link opens.
	busyTimes  map[*simHost]time.Duration
	openTimes  map[[2]uint32]time.Duration
	maxBacklog time.Duration
}

func (s *simulator) enableCongestion() {
	s.congestion = &congestion{simulator: s, busyTimes: map[*simHost]time.Duration{}, openTimes: map[[2]uint32]time.Duration{}}
}

// addWork calls finish once host has done its earlier work and this.
func (c *congestion) addWork(host *simHost, cost time.Duration, finish func()) {
	c.busyTimes[host] = max(c.busyTimes[host], c.now) + cost
	c.maxBacklog = max(c.maxBacklog, c.busyTimes[host]-c.now)
	c.schedule(c.busyTimes[host]-c.now, finish)
}

// carryMessage calls deliver once message has passed the link and both hosts.
func (c *congestion) carryMessage(from, to *simHost, message *Message, deliver func()) {
	key := [2]uint32{min(from.node, to.node), max(from.node, to.node)}
	if _, exists := c.openTimes[key]; !exists {
		delay := c.drawDuration(maxFirstPacketDelay)
		c.openTimes[key] = c.now + delay
		c.schedule(delay, func() {
			c.addWork(from, handshakeCost, func() {})
			c.addWork(to, handshakeCost, func() {})
		})
	}
	cost := messageCost
	if u := message.Update; u != nil && (u.State != nil || len(u.Changes) > 0) {
		cost += byteCost * time.Duration(len(message.AppendTo(nil)))
	}
	c.schedule(max(0, c.openTimes[key]-c.now), func() {
		c.addWork(from, cost, func() { c.addWork(to, cost, deliver) })
	})
}
