package membership

import "time"

// This file holds the simulator's packet filters, and a model of TCP under packet loss.

// The kernel's retransmission timeouts, and the transport's timeouts at the default failure timeout.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	synRetransmissionTimeout = time.Second
	simAcknowledgeTimeout    = 3 * time.Second
	// tlsFlightCount flights follow TCP's handshake before a connection carries messages.
	tlsFlightCount = 4
)

type filterAction int

const (
	filterAccept filterAction = iota
	filterDrop
	filterReject // resets connections and refuses new ones
	filterReset  // resets connections once they carry data
)

// packetNetwork carries the packets of hosts. Its functions may be nil.
type packetNetwork struct {
	*simulator
	getAction   func(from, to *simHost) filterAction
	getLossRate func(from, to *simHost) float64
	// arrivalTimes has the arrival of the last message of each direction, since TCP delivers in order.
	arrivalTimes map[[2]*simHost]time.Duration
}

func (n *packetNetwork) filterPacket(from, to *simHost) filterAction {
	if n.getAction == nil {
		return filterAccept
	}
	return n.getAction(from, to)
}

func (n *packetNetwork) drawRetransmissionDelay(from, to *simHost) (delay time.Duration) {
	for timeout := minRetransmissionTimeout; delay < simAcknowledgeTimeout && n.drawChance(n.getLossRate(from, to)); timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (n *packetNetwork) drawReconnectionDelay(from, to *simHost) (delay time.Duration) {
	for n.drawChance(n.getLossRate(from, to)) || n.drawChance(n.getLossRate(to, from)) {
		delay += synRetransmissionTimeout
	}
	for range tlsFlightCount {
		delay += n.drawRetransmissionDelay(from, to)
		from, to = to, from
	}
	return delay
}

// drawLossDelay returns the delay that packet loss adds to a message. isLost is set if its connection times out.
func (n *packetNetwork) drawLossDelay(from, to *simHost) (delay time.Duration, isLost bool) {
	if n.getLossRate == nil {
		return 0, false
	}
	forward, backward := [2]*simHost{from, to}, [2]*simHost{to, from}
	if n.now < n.arrivalTimes[forward] { // The message goes with the retransmission of earlier ones.
		return n.arrivalTimes[forward] - n.now, false
	}
	delay = n.drawRetransmissionDelay(from, to)
	isLost = delay >= simAcknowledgeTimeout
	if isLost {
		delay += n.drawReconnectionDelay(from, to)
		n.arrivalTimes[backward] = n.now + delay
	}
	n.arrivalTimes[forward] = n.now + delay
	return delay, isLost
}
