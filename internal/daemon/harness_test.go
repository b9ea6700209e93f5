package daemon

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const testTimeout = 30 * time.Second

// reserveAddress returns a free port of a random loopback address, which no
// other test and no outgoing connection is likely to take.
func reserveAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
	checkError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testwait.UntilTimeout(t, testTimeout, description, condition)
}

func waitForClose(t *testing.T, description string, channel <-chan struct{}) {
	t.Helper()
	select {
	case <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("timeout waiting until %s", description)
	}
}

// createConfigs prepares a cluster whose nodes are all voters. Its fence agent
// always fails, so that no test passes by way of an unexpected fence.
func createConfigs(t testing.TB, nodeCount int) []*config.Config {
	t.Helper()
	directory, key := t.TempDir(), config.NewKey()
	keyFile := filepath.Join(directory, config.KeyFileName)
	checkError(t, key.Write(keyFile))
	bootstrap := membership.BootstrapConfig{ClusterID: key.GetClusterID(), GroupDigits: resource.DefaultGroupDigits}
	var seeds []string
	for index := range nodeCount {
		seeds = append(seeds, reserveAddress(t))
		bootstrap.Voters = append(bootstrap.Voters, replicated.Peer{Node: uint32(index + 1), Address: seeds[index]})
	}
	var configs []*config.Config
	for _, voter := range bootstrap.Voters {
		settings := config.Default()
		settings.Node, settings.Address, settings.Listen, settings.Seeds = voter.Node, voter.Address, voter.Address, append([]string(nil), seeds...)
		settings.KeyFile, settings.DataDirectory = keyFile, filepath.Join(directory, fmt.Sprint(voter.Node))
		settings.Socket.Path = filepath.Join(settings.DataDirectory, "socket")
		settings.MemoryCap, settings.FailureTimeout, settings.Metrics.Listen = 64*bytesize.MiB, 3*time.Second, ""
		settings.Fence = config.Fence{Method: fence.MethodAgent, Devices: []config.FenceDevice{{Agent: "false"}}}
		bootstrap.Node = voter.Node
		checkError(t, os.Mkdir(settings.DataDirectory, 0o700))
		checkError(t, membership.Bootstrap(settings.DataDirectory, bootstrap))
		configs = append(configs, settings)
	}
	return configs
}

func startDaemon(t testing.TB, settings *config.Config) *Daemon {
	t.Helper()
	node, err := Start(settings, Options{Logger: NewLogger(t.Output(), settings.Log)})
	checkError(t, err)
	t.Cleanup(node.Close)
	return node
}

// startDaemons returns once the nodes are ready and connected to each other.
func startDaemons(t *testing.T, configs []*config.Config) (nodes []*Daemon) {
	t.Helper()
	for _, settings := range configs {
		nodes = append(nodes, startDaemon(t, settings))
	}
	for _, node := range nodes {
		waitForClose(t, "the node is ready", node.Ready())
		waitUntil(t, "the node is connected", func() bool { return getStatus(t, node).Process.PeerCount >= len(nodes)-1 })
	}
	return nodes
}

func getStatus(t *testing.T, node *Daemon) wire.NodeStatus {
	t.Helper()
	status, err := node.GetNodeStatus()
	checkError(t, err)
	return status
}

func countRecords(t *testing.T, node *Daemon) int {
	t.Helper()
	snapshot, err := registry.Read(node.config.DataDirectory)
	checkError(t, err)
	return len(snapshot.Clients)
}

// testClient speaks the client protocol without a library in between.
type testClient struct {
	t      *testing.T
	conn   *net.UnixConn
	reader *bufio.Reader
	lastID uint32
}

func dialDaemon(t *testing.T, node *Daemon) *testClient {
	t.Helper()
	conn, err := unixsocket.Dial(t.Context(), node.config.Socket.Path)
	checkError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return &testClient{t: t, conn: conn, reader: bufio.NewReader(conn)}
}

func connectClient(t *testing.T, node *Daemon) *testClient {
	t.Helper()
	client := dialDaemon(t, node)
	client.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 9})
	client.expectEvent(wire.EventWelcome)
	return client
}

func (c *testClient) sendRequest(request wire.Request) {
	c.t.Helper()
	_, err := c.conn.Write(request.Append(nil))
	checkError(c.t, err)
}

func newLockRequest(id uint32, name string, flags wire.Flags) wire.Request {
	modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.EX, resource.NoMode}
	return wire.Request{Type: wire.RequestLock, ID: id, Flags: flags, Modes: modes, Name: []byte(name)}
}

func (c *testClient) sendLock(name string, flags wire.Flags) (id uint32) {
	c.t.Helper()
	c.lastID++
	c.sendRequest(newLockRequest(c.lastID, name, flags))
	return c.lastID
}

func (c *testClient) acquireLock(name string) wire.Grant {
	c.t.Helper()
	c.sendLock(name, 0)
	return c.expectEvent(wire.EventGranted).Grants[0]
}

func (c *testClient) sendAdmin(request wire.AdminRequest) {
	c.t.Helper()
	payload, err := json.Marshal(request)
	checkError(c.t, err)
	c.lastID++
	c.sendRequest(wire.Request{Type: wire.RequestAdmin, ID: c.lastID, Payload: payload})
}

func (c *testClient) callAdmin(request wire.AdminRequest, result any) {
	c.t.Helper()
	c.sendAdmin(request)
	checkError(c.t, json.Unmarshal(c.expectEvent(wire.EventAdmin).Payload, result))
}

func (c *testClient) readEvent() (event wire.Event) {
	c.t.Helper()
	var length uint32
	checkError(c.t, binary.Read(c.reader, binary.LittleEndian, &length))
	body := make([]byte, length)
	_, err := io.ReadFull(c.reader, body)
	checkError(c.t, err)
	checkError(c.t, event.Decode(body))
	return event
}

// expectEvent returns the next event, and skips lease renewals unless one is expected.
func (c *testClient) expectEvent(expected wire.EventType) wire.Event {
	c.t.Helper()
	checkError(c.t, c.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	for {
		if event := c.readEvent(); event.Type == expected {
			return event
		} else if event.Type != wire.EventLease {
			c.t.Fatalf("expected event type %d, got type %d with status %d and payload %q", expected, event.Type, event.Status, event.Payload)
		}
	}
}

func (c *testClient) expectFailure(expected wire.Status) {
	c.t.Helper()
	if event := c.expectEvent(wire.EventFailed); event.Status != expected {
		c.t.Fatalf("status is %d (%q); expected %d", event.Status, event.Payload, expected)
	}
}
