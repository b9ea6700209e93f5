package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

// pollableSocket is a PollableConn without TLS.
type pollableSocket struct{ *net.TCPConn }

func newPollableSocket(conn net.Conn) net.Conn {
	socket, _ := conn.(*net.TCPConn)
	return pollableSocket{socket}
}

func (s pollableSocket) ReadAvailable(buffer []byte) (count int, err error) {
	socket, socketError := s.SyscallConn()
	if socketError == nil {
		socketError = socket.Read(func(descriptor uintptr) bool {
			count, err = syscall.Read(int(descriptor), buffer)
			return true
		})
	}
	switch {
	case socketError != nil || errors.Is(err, syscall.EAGAIN):
		return 0, socketError
	case count <= 0:
		return 0, cmp.Or(err, io.EOF)
	}
	return count, nil
}

// connectPeer connects to n as a node with the given address.
func (c *testCluster) connectPeer(n *testNode, address string) net.Conn {
	c.t.Helper()
	conn, err := net.Dial("tcp", n.address)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	requireNoError(c.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = conn.Write(appendFrame(nil, hello{MinVersion: 1, MaxVersion: 1, ClusterID: testClusterID, From: Peer{Node: 9, Address: address}}))
	requireNoError(c.t, err)
	_, err = readHelloFrame(conn)
	requireNoError(c.t, err)
	return conn
}

func newStatusFrame(address string) []byte {
	return appendFrame(nil, &Message{From: Peer{Node: 9, Address: address}, Incarnation: 1, Request: &Request{ID: 1, Kind: RequestStatus}})
}

// exchangeBytes writes data and returns the error of waiting for a reply.
func exchangeBytes(t *testing.T, conn net.Conn, data []byte) error {
	t.Helper()
	_, err := conn.Write(data)
	requireNoError(t, err)
	if _, err = conn.Read(make([]byte, 64<<10)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection has neither a reply nor ended")
	}
	return err
}

func TestPolledConnectionsAreIndependent(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.configure = func(config *RunnerConfig) { config.FailureTimeout = DefaultFailureTimeout }
	c.startAll()
	coordinator := c.findCoordinator()
	n := coordinator.runner.network
	for index := range smallClusterSize {
		c.connectPeer(coordinator, fmt.Sprint("idle-", index))
	}
	conns := map[string]net.Conn{}
	for _, address := range []string{"partial", "complete", "malformed", "aborted", "voter"} {
		conns[address] = c.connectPeer(coordinator, address)
	}
	isPolled := func(address string) bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.poller == nil {
			return false
		}
		n.poller.mutex.Lock()
		defer n.poller.mutex.Unlock()
		return slices.ContainsFunc(slices.Collect(maps.Values(n.poller.conns)), func(conn *connection) bool { return conn.link.address == address })
	}
	for address := range conns {
		c.waitUntil("the poller takes connection "+address, func() bool { return isPolled(address) })
	}

	frame := newStatusFrame("partial")
	_, err := conns["partial"].Write(frame[:len(frame)/2])
	requireNoError(t, err)
	requireNoError(t, exchangeBytes(t, conns["complete"], newStatusFrame("complete")))
	requireNoError(t, exchangeBytes(t, conns["partial"], frame[len(frame)/2:]))

	n.mutex.Lock()
	abortConnection(n.links["aborted"].conn)
	n.links["voter"].isVoter = true
	n.mutex.Unlock()
	for address, input := range map[string][]byte{"malformed": appendFrame(nil, []int{1}), "aborted": nil} {
		if exchangeBytes(t, conns[address], input) == nil || isPolled(address) {
			t.Errorf("connection %s got a reply, or is still polled", address)
		}
	}
	requireNoError(t, exchangeBytes(t, conns["voter"], newStatusFrame("voter")))
	requireNoError(t, exchangeBytes(t, conns["voter"], newStatusFrame("voter")))
	if c.waitUntil("the next wait", func() bool { return isPolled("complete") }); isPolled("voter") {
		t.Error("the voter's connection has no reader of its own")
	}
}

func TestSplitFramesAcceptsAnyDivisionOfTheStream(t *testing.T) {
	var stream []byte
	var expected [][]byte
	for _, length := range []int{1, 40, 0, 7} {
		value := string(bytes.Repeat([]byte{'a'}, length))
		stream, expected = appendFrame(stream, value), append(expected, appendJSON(nil, value))
	}
	for chunkLength := 1; chunkLength <= len(stream); chunkLength++ {
		var splitter frameSplitter
		var actual [][]byte
		for chunk := range slices.Chunk(slices.Clone(stream), chunkLength) {
			requireNoError(t, splitter.splitFrames(chunk, func(body []byte) error {
				actual = append(actual, slices.Clone(body))
				return nil
			}))
			clear(chunk) // The caller reuses its buffer.
		}
		if !slices.EqualFunc(actual, expected, bytes.Equal) || splitter.partial != nil {
			t.Fatalf("chunkLength %d: bodies = %q with the rest %q, expected %q", chunkLength, actual, splitter.partial, expected)
		}
	}
}

func TestLinksOfUnusedAddressesAreDeleted(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.configure = func(config *RunnerConfig) { config.FailureTimeout = 700 * time.Millisecond }
	node := c.nodes[0]
	c.startNode(node)
	n := node.runner.network
	findLink := func(address string) *link {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.links[address]
	}
	c.connectPeer(node, "connected")
	departed := c.connectPeer(node, "departed")
	c.waitUntil("all links", func() bool {
		return findLink("connected") != nil && findLink("departed") != nil && findLink(c.nodes[1].address) != nil
	})
	// The links of voters keep their connections however idle they are.
	connected, dialed := findLink("connected"), findLink(c.nodes[1].address)
	n.mutex.Lock()
	connected.isVoter, n.links["departed"].isVoter = true, true
	n.mutex.Unlock()
	requireNoError(t, departed.Close())
	c.waitUntil("the deletion of the link", func() bool { return findLink("departed") == nil })
	if findLink("connected") != connected || findLink(c.nodes[1].address) != dialed {
		t.Error("a link that has a connection or is being dialed was deleted")
	}
}
