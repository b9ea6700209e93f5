package independent

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// link is one direction between two nodes.
type link struct{ sender, receiver int }

// drawForLinks calls draw for each link, in a fixed order.
func drawForLinks[T any](nodeCount int, draw func() T) map[link]T {
	values := map[link]T{}
	for index := range nodeCount * nodeCount {
		values[link{1 + index/nodeCount, 1 + index%nodeCount}] = draw()
	}
	return values
}

// network has one TCP proxy for each ordered pair of nodes. A blocked direction
// delays bytes and closes until it is healed, as TCP does.
type network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	isBlocked   func(sender, receiver int) bool
	meanDelays  map[link]time.Duration
	listeners   []net.Listener
	connections map[net.Conn]bool
	// byteTime is the time in nanoseconds for which each forwarded byte delays its connection.
	byteTime atomic.Int64
}

func newNetwork() *network {
	n := &network{connections: map[net.Conn]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// startProxy returns the address at which node dialer reaches node target, which listens on targetAddress.
func (n *network) startProxy(dialer, target int, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(inbound, dialer, target, targetAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) serveConnection(inbound net.Conn, dialer, target int, targetAddress string) {
	defer inbound.Close()
	n.waitUntilOpen(dialer, target)
	n.waitUntilOpen(target, dialer)
	outbound, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	n.mutex.Lock()
	n.connections[inbound] = true
	n.mutex.Unlock()
	go n.forwardBytes(outbound, inbound, target, dialer)
	n.forwardBytes(inbound, outbound, dialer, target)
	n.mutex.Lock()
	delete(n.connections, inbound)
	n.mutex.Unlock()
}

func (n *network) forwardBytes(source, destination net.Conn, sender, receiver int) {
	defer destination.Close()
	buffer := make([]byte, 16<<10)
	for {
		byteCount, readError := source.Read(buffer)
		time.Sleep(time.Duration(int64(byteCount)*n.byteTime.Load()) + n.drawDelay(link{sender, receiver}))
		n.waitUntilOpen(sender, receiver)
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
}

// drawDelay returns the delay of one read, which also holds back the bytes behind it. It is
// exponentially distributed, so messages on different links overtake each other, and at most five times the mean.
func (n *network) drawDelay(direction link) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Duration(min(5, rand.ExpFloat64()) * float64(n.meanDelays[direction]))
}

// setDelays replaces the links' mean delays, and returns the previous ones.
func (n *network) setDelays(meanDelays map[link]time.Duration) (previousDelays map[link]time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previousDelays, n.meanDelays = n.meanDelays, meanDelays
	return previousDelays
}

func (n *network) waitUntilOpen(sender, receiver int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isBlocked != nil && n.isBlocked(sender, receiver) {
		n.changed.Wait()
	}
}

// setPartition blocks the directions for which isBlocked is true. Nil heals all.
func (n *network) setPartition(isBlocked func(sender, receiver int) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked = isBlocked
	n.changed.Broadcast()
}

func (n *network) resetConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.connections {
		connection.Close()
	}
}

func (n *network) stopProxies() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.setPartition(nil)
	n.resetConnections()
}
