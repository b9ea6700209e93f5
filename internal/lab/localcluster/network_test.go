package localcluster

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"
)

// newProxiedCluster returns a cluster whose nodes have proxies and listeners, and no daemons.
func newProxiedCluster(t *testing.T) (*Cluster, map[int]net.Listener) {
	t.Helper()
	c := &Cluster{layout: layout(t.TempDir()), options: Options{UseProxies: true}}
	for _, address := range chooseAddresses(3) {
		requireNoError(t, c.addNode(address))
	}
	c.network = newNetwork(c.nodes)
	t.Cleanup(func() { requireNoError(t, errors.Join(c.network.close(), c.Close())) })
	listeners := make(map[int]net.Listener)
	for _, node := range c.nodes {
		listener, err := net.Listen("tcp", node.listenAddress.String())
		requireNoError(t, errors.Join(err, c.network.openProxy(node)))
		listeners[node.number] = listener
		t.Cleanup(func() {
			c.network.closeProxy(node)
			_ = listener.Close()
		})
	}
	return c, listeners
}

func dialNode(c *Cluster, source, target int) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: c.getNode(source).listenAddress.Addr().AsSlice()}}
	return dialer.Dial("tcp", c.getNode(target).advertisedAddress.String())
}

// readByte returns nil if connection delivers a byte within timeout.
func readByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestProxyFaults(t *testing.T) {
	c, listeners := newProxiedCluster(t)
	connect := func(source, target int) (sourceEnd, targetEnd net.Conn) {
		sourceEnd, err := dialNode(c, source, target)
		requireNoError(t, err)
		targetEnd, err = listeners[target].Accept()
		requireNoError(t, err)
		t.Cleanup(func() { _, _ = sourceEnd.Close(), targetEnd.Close() })
		return sourceEnd, targetEnd
	}
	send := func(connection net.Conn) {
		_, err := connection.Write([]byte{1})
		requireNoError(t, err)
	}
	requireRead := func(connection net.Conn, expected error) {
		t.Helper()
		timeout := time.Minute
		if errors.Is(expected, os.ErrDeadlineExceeded) {
			timeout = 100 * time.Millisecond
		}
		if err := readByte(connection, timeout); !errors.Is(err, expected) {
			t.Fatalf("read error = %v, expected %v", err, expected)
		}
	}
	firstEnd, secondEnd := connect(1, 2)
	thirdEnd, secondEndOfThird := connect(3, 2)

	requireNoError(t, c.BlockLink(1, 2))
	for _, connection := range []net.Conn{firstEnd, secondEnd, thirdEnd} {
		send(connection)
	}
	requireRead(firstEnd, nil)
	requireRead(secondEndOfThird, nil)
	requireRead(secondEnd, os.ErrDeadlineExceeded)
	requireNoError(t, c.Heal())
	requireRead(secondEnd, nil)

	requireNoError(t, errors.Join(c.IsolateNode(3), thirdEnd.Close()))
	requireRead(secondEndOfThird, os.ErrDeadlineExceeded)
	requireNoError(t, c.Heal())
	requireRead(secondEndOfThird, io.EOF)

	if resetCount, err := c.ResetConnections(2, 1); resetCount != 1 {
		t.Fatalf("reset %d connections with error %v, expected 1", resetCount, err)
	}
	requireRead(firstEnd, syscall.ECONNRESET)
	requireRead(secondEnd, syscall.ECONNRESET)
}

func TestAddressOfStoppedNodeIsReservedAndRefusesConnections(t *testing.T) {
	c, _ := newProxiedCluster(t)
	c.network.closeProxy(c.getNode(2))
	if _, err := dialNode(c, 1, 2); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dial error = %v, expected %v", err, syscall.ECONNREFUSED)
	}
	// Without the reservation, this many free ports would include the node's.
	address := c.getNode(2).advertisedAddress
	for range 50_000 {
		other, err := reserveAddress(netip.AddrPortFrom(address.Addr(), 0))
		requireNoError(t, errors.Join(err, other.release()))
		if other.address == address {
			t.Fatalf("the kernel gave away the reserved address %v", address)
		}
	}
}

func TestRoundTripDelaysBothDirections(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	c, listeners := newProxiedCluster(t)
	requireNoError(t, c.SetRoundTrip(2, 1, roundTrip))
	firstEnd, err := dialNode(c, 1, 2)
	requireNoError(t, err)
	defer firstEnd.Close()
	secondEnd, err := listeners[2].Accept()
	requireNoError(t, err)
	defer secondEnd.Close()
	for _, ends := range [][2]net.Conn{{firstEnd, secondEnd}, {secondEnd, firstEnd}} {
		startTime := time.Now()
		_, err := ends[0].Write([]byte{1})
		requireNoError(t, errors.Join(err, readByte(ends[1], time.Minute)))
		if delay := time.Since(startTime); delay < roundTrip/2 {
			t.Errorf("a byte arrived after %v, expected at least %v", delay, roundTrip/2)
		}
	}
}
