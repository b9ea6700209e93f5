package independent

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// network has one TCP proxy for each ordered pair of nodes. A blocked direction
// delays bytes and closes until it is healed, as TCP does.
type network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	isBlocked   func(sender, receiver int) bool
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
		time.Sleep(time.Duration(int64(byteCount) * n.byteTime.Load()))
		n.waitUntilOpen(sender, receiver)
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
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
