package localcluster

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// ErrNoProxies is returned by the network faults of a cluster without Options.UseProxies.
var ErrNoProxies = errors.New("network faults need a cluster that was started with proxies")

// direction is the traffic from one node to another.
type direction struct{ source, target int }

// BlockLink stalls everything that node source sends to node target, including
// new connections and the closing of old ones. It makes one-way and partial partitions.
func (c *Cluster) BlockLink(source, target int) error {
	return c.network.update(func(n *network) { n.isBlocked[direction{source, target}] = true })
}

// Partition blocks all links between nodes on different sides, in addition to
// those already blocked. A node on no side reaches every node.
func (c *Cluster) Partition(sides ...[]int) error {
	sideIndexes := make(map[int]int)
	for index, side := range sides {
		for _, number := range side {
			sideIndexes[number] = index
		}
	}
	return c.network.update(func(n *network) {
		for source, sourceSide := range sideIndexes {
			for target, targetSide := range sideIndexes {
				if sourceSide != targetSide {
					n.isBlocked[direction{source, target}] = true
				}
			}
		}
	})
}

// IsolateNode blocks all links to and from node number.
func (c *Cluster) IsolateNode(number int) error {
	var others []int
	for _, node := range c.nodes {
		if node.number != number {
			others = append(others, node.number)
		}
	}
	return c.Partition([]int{number}, others)
}

// SetRoundTrip delays the connections that nodes first and second open from now on, so that a round trip takes roundTrip longer.
func (c *Cluster) SetRoundTrip(first, second int, roundTrip time.Duration) error {
	return c.network.update(func(n *network) {
		n.roundTrips[direction{first, second}], n.roundTrips[direction{second, first}] = roundTrip, roundTrip
	})
}

// Heal unblocks all links. Stalled bytes are then delivered, as TCP would deliver them.
func (c *Cluster) Heal() error {
	return c.network.update(func(n *network) { clear(n.isBlocked) })
}

// ResetConnections resets every connection between nodes first and second,
// discards the bytes in transit and returns the number of connections.
func (c *Cluster) ResetConnections(first, second int) (resetCount int, err error) {
	err = c.network.update(func(n *network) {
		for connection := range n.connections {
			if connection.direction == (direction{first, second}) ||
				connection.direction == (direction{second, first}) {
				n.resetConnection(connection)
				resetCount++
			}
		}
	})
	return resetCount, err
}

// network is one TCP proxy in front of each node. Daemons connect from their own
// loopback host, which identifies the source of a connection.
type network struct {
	nodeNumbers map[netip.Addr]int
	goroutines  sync.WaitGroup

	mutex sync.Mutex
	// changed is signaled when a link is unblocked or a connection is reset.
	changed     sync.Cond
	listeners   map[int]*net.TCPListener
	connections map[*proxiedConnection]struct{}
	isBlocked   map[direction]bool
	roundTrips  map[direction]time.Duration
	isClosed    bool
}

type proxiedConnection struct {
	// direction leads from the node that connected to the node that listens.
	direction direction
	sockets   []*net.TCPConn
	roundTrip time.Duration
	isReset   bool
}

func newNetwork(nodes []*node) *network {
	n := &network{
		nodeNumbers: make(map[netip.Addr]int),
		listeners:   make(map[int]*net.TCPListener),
		connections: make(map[*proxiedConnection]struct{}),
		isBlocked:   make(map[direction]bool),
		roundTrips:  make(map[direction]time.Duration),
	}
	n.changed.L = &n.mutex
	for _, node := range nodes {
		n.nodeNumbers[node.listenAddress.Addr()] = node.number
	}
	return n
}

// update calls change under the mutex. A nil network has no proxies.
func (n *network) update(change func(*network)) error {
	if n == nil {
		return ErrNoProxies
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(n)
	n.changed.Broadcast()
	return nil
}

// openProxy starts to accept the connections to target. A proxy listens only
// while its daemon runs, so that peers see a dead daemon refuse connections.
func (n *network) openProxy(target *node) error {
	if n == nil {
		return nil
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(target.advertisedAddress))
	if err != nil {
		return err
	}
	n.goroutines.Go(func() {
		for {
			socket, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(socket, target) })
		}
	})
	return n.update(func(n *network) { n.listeners[target.number] = listener })
}

func (n *network) closeProxy(target *node) {
	_ = n.update(func(n *network) { // It fails only if there is no proxy to close.
		if listener := n.listeners[target.number]; listener != nil {
			_ = listener.Close()
			delete(n.listeners, target.number)
		}
	})
}

// close resets all connections. Every proxy must be closed.
func (n *network) close() error {
	defer n.goroutines.Wait()
	return n.update(func(n *network) {
		n.isClosed = true
		for connection := range n.connections {
			n.resetConnection(connection)
		}
	})
}

func (n *network) serveConnection(sourceSocket *net.TCPConn, target *node) {
	connection := &proxiedConnection{direction: direction{target: target.number}}
	if source, ok := sourceSocket.RemoteAddr().(*net.TCPAddr); ok {
		connection.direction.source = n.nodeNumbers[source.AddrPort().Addr().Unmap()]
	}
	outbound, inbound := connection.direction, direction{target.number, connection.direction.source}
	defer func() { _ = n.update(func(n *network) { n.resetConnection(connection) }) }()
	// A TCP handshake needs both directions.
	if !n.addSocket(connection, sourceSocket) || !n.waitUntilOpen(connection, outbound) ||
		!n.waitUntilOpen(connection, inbound) {
		return
	}
	_ = n.update(func(n *network) { connection.roundTrip = n.roundTrips[outbound] })
	time.Sleep(connection.roundTrip)
	targetSocket, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(target.listenAddress))
	if err != nil || !n.addSocket(connection, targetSocket) {
		return
	}
	var copiers sync.WaitGroup
	copiers.Go(func() { n.copyBytes(connection, inbound, targetSocket, sourceSocket) })
	n.copyBytes(connection, outbound, sourceSocket, targetSocket)
	copiers.Wait()
}

// addSocket makes socket part of connection and reports whether that is still open.
func (n *network) addSocket(connection *proxiedConnection, socket *net.TCPConn) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	connection.sockets = append(connection.sockets, socket)
	if connection.isReset || n.isClosed {
		return false
	}
	n.connections[connection] = struct{}{}
	return true
}

// waitUntilOpen waits while link is blocked. It returns false if connection was reset.
func (n *network) waitUntilOpen(connection *proxiedConnection, link direction) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isBlocked[link] && !connection.isReset {
		n.changed.Wait()
	}
	return !connection.isReset
}

// copyBytes forwards one direction of connection, and finally its end.
func (n *network) copyBytes(connection *proxiedConnection, link direction, source, target *net.TCPConn) {
	buffer, reader := make([]byte, chunkLength), io.Reader(source)
	if connection.roundTrip > 0 {
		delayed := startDelayedReader(source, connection.roundTrip/2)
		defer close(delayed.stopped)
		reader = delayed
	}
	for {
		length, readErr := reader.Read(buffer)
		if !n.waitUntilOpen(connection, link) {
			return
		}
		if readErr != nil {
			_ = target.CloseWrite()
			return
		}
		if _, err := target.Write(buffer[:length]); err != nil {
			return // The other direction reports the end once its link is open.
		}
	}
}

// resetConnection closes the sockets of connection with a TCP reset. The caller holds the mutex.
func (n *network) resetConnection(connection *proxiedConnection) {
	connection.isReset = true
	delete(n.connections, connection)
	for _, socket := range connection.sockets {
		_ = socket.SetLinger(0)
		_ = socket.Close()
	}
}
