package runner

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
)

const (
	waitTimeout   = 30 * time.Second
	testClusterID = "test"
	testSecret    = "hunter2-secret"
	testKey       = "the key"
)

// testCluster runs Runners over loopback, with real files and fence programs.
type testCluster struct {
	t         *testing.T
	directory string
	nodes     []*testNode
	// configure adjusts each node's configuration before it starts.
	configure func(*Options)
}

type testNode struct {
	node          uint32
	address       string
	port          *transport.Transport
	runner        *Runner
	incarnations  []uint64
	view          atomic.Pointer[view.View]
	leaseDeadline atomic.Int64
	isPaused      atomic.Bool
	isDead        atomic.Bool
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenForTest(t testing.TB, address, key string) *transport.Transport {
	t.Helper()
	port, err := transport.Listen(transport.Options{
		ClusterKey: []byte(key), ListenAddress: address, AcknowledgeTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	t.Cleanup(port.Close)
	return port
}

func startRunner(t testing.TB, config Options) *Runner {
	t.Helper()
	started, err := Start(config)
	requireNoError(t, err)
	config.Transport.Serve(map[transport.Channel]transport.Handler{transport.ChannelMembership: started.HandleConnection})
	return started
}

// newTestCluster bootstraps three voters. The fence agent fails while the file "fail" exists.
func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), configure: func(*Options) {}}
	var voters []replicated.Peer
	for index := range nodeCount {
		// A random loopback address keeps a stopped node's port from being given to another test.
		port := listenForTest(t, fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(250), rand.IntN(250), 1+index), testKey)
		n := &testNode{node: uint32(index + 1), address: port.Addr().String(), port: port}
		c.nodes = append(c.nodes, n)
		if index < 3 {
			voters = append(voters, replicated.Peer{Node: n.node, Address: n.address})
		}
	}
	for _, n := range c.nodes {
		requireNoError(t, membership.Bootstrap(c.getDataDirectory(n), membership.BootstrapConfig{ClusterID: testClusterID, Node: n.node, Voters: voters}))
	}
	t.Cleanup(c.stopAll)
	return c
}

func (c *testCluster) getDataDirectory(n *testNode) string {
	return filepath.Join(c.directory, fmt.Sprint("node-", n.node))
}

func (c *testCluster) startNode(n *testNode) {
	c.t.Helper()
	if n.port == nil {
		n.port = listenForTest(c.t, n.address, testKey)
	}
	n.view.Store(nil)
	n.leaseDeadline.Store(0)
	stopped := slices.Clone(n.incarnations)
	n.incarnations = append(n.incarnations, rand.Uint64()|1)
	config := Options{
		Config: membership.Config{
			ClusterID: testClusterID, Node: n.node, Incarnation: n.incarnations[len(stopped)], Address: n.address, CapBytes: 1 << 30,
			Seeds: []string{c.nodes[0].address, c.nodes[1].address, c.nodes[2].address}, FailureTimeout: 3 * time.Second,
			ListStoppedIncarnations: func() []uint64 { return stopped },
			Fence: fence.Config{
				Method: fence.MethodAgent,
				Devices: []fence.Device{{
					Agent: "sh", Arguments: []string{"-c", `cat; cd "$0" && test ! -e fail && echo "fence $LOFTLOCK_NODE" >>log`, c.directory},
					Parameters: map[string]string{"passwd": testSecret},
				}},
				PostFenceCommand: []string{"sh", "-c", `echo "replay $LOFTLOCK_NODE" >>"$0/log"`, c.directory},
			},
		},
		DataDirectory:  c.getDataDirectory(n),
		Transport:      n.port,
		OnView:         n.view.Store,
		OnLease:        func(deadline time.Duration) { n.leaseDeadline.Store(int64(deadline)) },
		OnPolicyPaused: n.isPaused.Store,
		OnDead: func(err error) {
			c.t.Logf("node %d: %v", n.node, err)
			n.isDead.Store(true)
		},
	}
	c.configure(&config)
	n.runner = startRunner(c.t, config)
}

func (c *testCluster) startAll() {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.runner == nil {
			c.startNode(n)
		}
	}
	c.waitUntilServing()
}

func (c *testCluster) stopNode(n *testNode) {
	if n.port != nil {
		n.port.Close()
	}
	if n.runner != nil {
		requireNoError(c.t, n.runner.Close())
	}
	n.port, n.runner = nil, nil
}

func (c *testCluster) stopAll() {
	for _, n := range c.nodes {
		c.stopNode(n)
	}
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.listRunning() {
				c.t.Logf("node %d: %+v", n.node, n.runner.GetLocalStatus())
			}
			c.t.Fatalf("expected within %v: %s", waitTimeout, description)
		}
	}
}

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.runner == nil })
}

func (c *testCluster) waitUntilServing() {
	c.t.Helper()
	running := c.listRunning()
	c.waitUntil("exactly the running nodes have leases in one view, with three voters", func() bool {
		first := running[0].view.Load()
		return first != nil && !slices.ContainsFunc(running, func(n *testNode) bool {
			v, voters := n.view.Load(), n.runner.GetLocalStatus().Voters
			return v == nil || v.Epoch != first.Epoch || len(v.Members) != len(running) || n.leaseDeadline.Load() < int64(boottime.Now()) ||
				len(voters) != 3 || slices.ContainsFunc(voters, func(node uint32) bool { return v.FindNode(node) == nil })
		})
	})
}

func (c *testCluster) findCoordinator() *testNode {
	var node uint32
	c.waitUntil("a coordinator", func() bool {
		node = c.listRunning()[0].runner.GetLocalStatus().CoordinatorNode
		return node != 0 && c.nodes[node-1].runner != nil
	})
	return c.nodes[node-1]
}

func TestRunnerFencesCoordinatorAndReadmitsIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5)
	c.startAll()
	coordinator := c.findCoordinator()
	c.stopNode(coordinator)
	c.waitUntilServing()
	log, err := os.ReadFile(filepath.Join(c.directory, "log"))
	requireNoError(t, err)
	fenceLine, replayLine := fmt.Sprintln("fence", coordinator.node), fmt.Sprintln("replay", coordinator.node)
	if !strings.HasPrefix(string(log), fenceLine) || !strings.HasSuffix(string(log), replayLine) {
		t.Errorf("log = %q, expected %q and then %q", log, fenceLine, replayLine)
	}
	c.startAll()
}

func TestRunnerRestartsWholeClusterWithOneEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.startAll()
	requireNoError(t, c.nodes[1].runner.SetPolicyPaused(t.Context(), true))
	epoch := c.nodes[0].view.Load().Epoch
	var stopping sync.WaitGroup
	for _, n := range c.nodes {
		stopping.Go(func() { c.stopNode(n) })
	}
	stopping.Wait()
	requireNoError(t, os.RemoveAll(c.getDataDirectory(c.nodes[1])))
	c.nodes[1].isPaused.Store(false)
	c.startAll()
	if actual := c.nodes[1].view.Load().Epoch; actual <= epoch || !c.nodes[1].isPaused.Load() {
		t.Errorf("the epoch went from %d to %d, and policy paused is %t", epoch, actual, c.nodes[1].isPaused.Load())
	}
}

func TestRunnerReportsFailedFenceUntilAcknowledged(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5)
	c.startAll()
	requireNoError(t, os.WriteFile(filepath.Join(c.directory, "fail"), nil, 0o600))
	c.stopNode(c.nodes[4])
	operator := c.nodes[3].runner
	var status membership.Status
	c.waitUntil("a failed attempt in the status", func() bool {
		status = operator.GetStatus(t.Context())
		return len(status.Fences) == 1 && status.Fences[0].LastError != ""
	})
	if text := string(codec.EncodeJSON(status)); strings.Contains(text, testSecret) || !strings.Contains(text, "passwd=[redacted]") || status.Node != 4 {
		t.Errorf("status = %s, expected node 4's with the secret redacted", text)
	}
	if c.nodes[3].view.Load().FindNode(5) == nil {
		t.Error("node 5 was removed without a fence")
	}
	if err := operator.AcknowledgeFence(t.Context(), 9); err == nil || !strings.Contains(err.Error(), "node 9 is not a member") {
		t.Errorf("acknowledgement for an unknown node: %v", err)
	}
	requireNoError(t, operator.AcknowledgeFence(t.Context(), 5))
	c.waitUntilServing()
}

func TestRunnerLeavesWithoutFence(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.startAll()
	leaving := c.findCoordinator()
	requireNoError(t, leaving.runner.Leave(t.Context()))
	c.stopNode(leaving)
	c.waitUntilServing()
	if _, err := os.Stat(filepath.Join(c.directory, "log")); !errors.Is(err, os.ErrNotExist) || leaving.leaseDeadline.Load() != 0 {
		t.Errorf("a fence program ran (%v), or the lease did not end", err)
	}
}

// discardingStorage is the disk of a node that never restarts.
type discardingStorage struct{ initial *store.State }

func (s *discardingStorage) Load() (*store.State, error) { return s.initial, nil }
func (*discardingStorage) Save(*store.State) error       { return nil }
func (*discardingStorage) Close() error                  { return nil }

// stallingStorage blocks in Save while its mutex is held.
type stallingStorage struct {
	store.Storage
	sync.Mutex
}

func (s *stallingStorage) Save(stored *store.State) error {
	s.Lock()
	defer s.Unlock()
	return s.Storage.Save(stored)
}

func TestRunnerSurvivesStalledDiskOfCoordinator(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	storages := map[uint32]*stallingStorage{}
	c.configure = func(config *Options) {
		storage, err := store.OpenFile(config.DataDirectory)
		requireNoError(t, err)
		storages[config.Node] = &stallingStorage{Storage: storage}
		config.Storage = storages[config.Node]
	}
	c.startAll()
	stalled := c.findCoordinator()
	storages[stalled.node].Lock()
	defer storages[stalled.node].Unlock()
	requireNoError(t, c.nodes[3].runner.SetPolicyPaused(t.Context(), true))
	c.waitUntil("the replacement of the stalled voter", func() bool { return !stalled.runner.GetLocalStatus().IsVoter })
	c.waitUntilServing()
}

func TestRunnerLearnsOfItsDeath(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	var stallDuration atomic.Int64
	c.configure = func(config *Options) {
		if config.Node == 4 {
			config.GetStallDuration = func() time.Duration { return time.Duration(stallDuration.Load()) }
		}
	}
	c.startAll()
	stallDuration.Store(int64(time.Hour))
	c.waitUntil("the call of OnDead", c.nodes[3].isDead.Load)
	if err := c.nodes[3].runner.Leave(t.Context()); !errors.Is(err, membership.ErrDeclaredDead) {
		t.Errorf("Leave = %v, expected ErrDeclaredDead", err)
	}
}

// Above 64 nodes, timeouts are longer and joiners search one seed at a time.
func TestRunnerServesLargeClusterThroughFailover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 80)
	c.configure = func(config *Options) {
		config.FailureTimeout = membership.DefaultFailureTimeout
		if config.Node > 5 {
			config.Storage = &discardingStorage{}
		}
	}
	c.startAll()
	c.stopNode(c.findCoordinator())
	c.waitUntilServing()
}

func TestRunnerNamesAWrongKey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.configure = func(config *Options) {
		if config.Node == 4 {
			config.Transport = listenForTest(t, "127.0.0.1:0", "another key")
		}
	}
	for _, n := range c.nodes {
		c.startNode(n)
	}
	c.waitUntil("the cause in the wait reason", func() bool {
		return strings.Contains(c.nodes[3].runner.GetLocalStatus().WaitReason, transport.ErrWrongKey.Error())
	})
	c.stopNode(c.nodes[3])
	c.waitUntilServing()
}

// The second daemon advertises the address of node 4, and listens at another.
func TestDaemonWithCopiedConfigurationEvictsNobody(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.startAll()
	original := c.nodes[3]
	duplicate := &testNode{node: original.node, address: original.address, port: listenForTest(t, "127.0.0.1:0", testKey)}
	c.configure = func(config *Options) { config.DataDirectory = t.TempDir() }
	c.startNode(duplicate)
	defer c.stopNode(duplicate)
	renewedDeadline := original.leaseDeadline.Load() + int64(4*time.Second)
	c.waitUntil("renewals of node 4 beside the second daemon", func() bool {
		if original.isDead.Load() || duplicate.view.Load() != nil {
			t.Fatal("the second daemon has evicted node 4")
		}
		return original.leaseDeadline.Load() > renewedDeadline &&
			strings.Contains(duplicate.runner.GetLocalStatus().WaitReason, "belongs to the live member")
	})
}

func TestDaemonAtAnotherPortSucceedsItsPredecessor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.configure = func(config *Options) { config.ListReplaceableIncarnations = config.ListStoppedIncarnations }
	c.startAll()
	moved := c.nodes[3]
	host, _, _ := strings.Cut(moved.address, ":")
	port := listenForTest(t, host+":0", testKey)
	c.stopNode(moved)
	moved.port, moved.address = port, port.Addr().String()
	c.startNode(moved)
	c.waitUntil("a view", func() bool { return moved.view.Load() != nil })
	if members := moved.view.Load().Members; len(members) != 5 {
		t.Errorf("members = %+v, expected the four nodes and a predecessor", members)
	}
}
