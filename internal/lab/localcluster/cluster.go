// Package localcluster runs a cluster of daemon processes on loopback, injects
// faults into it and fences its nodes.
//
// The process that calls Start is the supervisor. No daemon outlives it. The
// local fence agent never kills it or its ancestors, even if they are clients.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	layout
	options Options
	// nodes holds all nodes by number minus 1, and localNodes those of this machine.
	nodes, localNodes []*node
	// voters holds the numbers of the initial voters.
	voters []int
	// network is nil without Options.UseProxies.
	network *network

	// cleanups run in reverse order, after the daemons have exited.
	cleanups  []func() error
	closeOnce sync.Once
	closeErr  error
}

// Start starts the cluster in options.Directory and returns once every node
// serves. ctx bounds only the start. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.Directory == "" {
		return nil, errors.New("the cluster's directory is empty")
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{layout: layout(directory), options: options}
	if err = cluster.prepare(ctx); err == nil && options.IsOtherVersion {
		err = cluster.adaptToOtherVersion(ctx)
	}
	if err == nil {
		err = cluster.startNodes(ctx, slices.DeleteFunc(slices.Clone(cluster.localNodes), func(n *node) bool {
			return n.number > len(cluster.nodes)-options.SpareNodeCount
		}))
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// prepare acquires everything that the daemons need.
func (c *Cluster) prepare(ctx context.Context) error {
	directoryLock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, directoryLock.Close)
	saved, err := c.readManifest()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.applyDefaults(saved); err != nil {
		return err
	}
	if c.voters = c.GetTopology().ListVoters(); c.options.IsOtherVersion { // Its `init` makes the lowest nodes the voters.
		c.voters = Topology{NodeCount: c.GetTopology().CountServers()}.ListVoters()
	}
	if c.options.Hosts.IsSet() {
		if saved.Addresses, err = c.options.Hosts.resolveAddresses(ctx, c.GetTopology()); err != nil {
			return err
		}
	} else if len(saved.Addresses) != c.options.NodeCount {
		saved.Addresses = chooseAddresses(c.options.NodeCount)
	}
	for index, preferred := range saved.Addresses {
		if err := c.addNode(preferred); err != nil {
			return err
		}
		saved.Addresses[index] = c.nodes[index].advertisedAddress
	}
	if c.options.UseProxies {
		c.network = newNetwork(c.nodes)
		c.cleanups = append(c.cleanups, c.network.close)
	}
	if c.options.LimitMemory {
		if err := c.createCgroups(); err != nil {
			return err
		}
	}
	if err = c.writeConfigurations(); err == nil && saved.NodeCount == 0 {
		err = c.bootstrap()
	}
	if err != nil {
		return err
	}
	saved.NodeCount, saved.MemoryCap = c.options.NodeCount, c.options.MemoryCap
	saved.WorkerCount, saved.RackCount = c.options.WorkerCount, c.options.RackCount
	saved.Supervisor, _ = registry.IdentifyProcess(int32(os.Getpid()))
	if err := c.writeManifest(saved); err != nil {
		return err
	}
	return c.serveControlSocket()
}

func (c *Cluster) applyDefaults(saved manifest) (err error) {
	options := &c.options
	options.NodeCount = cmp.Or(options.NodeCount, saved.NodeCount, DefaultNodeCount)
	options.MemoryCap = cmp.Or(options.MemoryCap, saved.MemoryCap, DefaultMemoryCap)
	options.FenceMethod = cmp.Or(options.FenceMethod, options.GetDefaultFenceMethod())
	options.WorkerCount = cmp.Or(options.WorkerCount, saved.WorkerCount)
	options.RackCount = cmp.Or(options.RackCount, saved.RackCount)
	if saved.NodeCount != 0 && saved.NodeCount != options.NodeCount {
		return fmt.Errorf("directory %s holds a cluster of %d nodes, not %d",
			c.layout, saved.NodeCount, options.NodeCount)
	}
	if saved.NodeCount != 0 && (saved.WorkerCount != options.WorkerCount || saved.RackCount != options.RackCount) {
		return fmt.Errorf("directory %s holds a cluster of %d workers and %d racks, not %d and %d",
			c.layout, saved.WorkerCount, saved.RackCount, options.WorkerCount, options.RackCount)
	}
	if options.Binary == "" {
		options.Binary, err = os.Executable()
	} else {
		options.Binary, err = filepath.Abs(options.Binary)
	}
	return errors.Join(err, options.validate())
}

// addNode adds the next node. For a local one it creates the directory and reserves the addresses.
func (c *Cluster) addNode(preferred netip.AddrPort) (err error) {
	added := &node{cluster: c, number: len(c.nodes) + 1, advertisedAddress: preferred, listenAddress: preferred}
	if c.nodes = append(c.nodes, added); !c.IsLocal(added.number) {
		return nil
	}
	c.localNodes = append(c.localNodes, added)
	if !preferred.Addr().IsLoopback() && c.options.Hosts.IsSet() {
		added.listenAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), preferred.Port())
	} else if !c.options.Hosts.IsSet() {
		if err := c.reserveAddresses(added); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.getNodePath(added.number, ""), 0o755); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(c.GetDataDirectory(added.number), 0o700),
		removeIfPresent(c.getPIDPath(added.number)), removeIfPresent(c.getFenceFaultPath(added.number)),
		removeIfPresent(c.getFenceTimePath(added.number)), removeIfPresent(c.getFenceStartPath(added.number)))
}

func (c *Cluster) reserveAddresses(added *node) (err error) {
	if added.advertisedAddress, err = c.reserveAddress(added.advertisedAddress); err != nil {
		return err
	}
	added.listenAddress = added.advertisedAddress
	if c.options.UseProxies {
		added.listenAddress, err = c.reserveAddress(netip.AddrPortFrom(added.advertisedAddress.Addr(), 0))
	}
	return err
}

func (c *Cluster) reserveAddress(preferred netip.AddrPort) (netip.AddrPort, error) {
	reserved, err := reserveAddress(preferred)
	if err == nil {
		c.cleanups = append(c.cleanups, reserved.release)
	}
	return reserved.address, err
}

// startNodes starts nodes and waits until all of them serve. It fails as soon as one exits.
func (c *Cluster) startNodes(ctx context.Context, nodes []*node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		if err := errors.Join(ctx.Err(), node.start()); err != nil {
			return err
		}
		go func() { results <- c.WaitUntilServing(ctx, node.number) }()
	}
	for range nodes {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

// Close stops every daemon and releases the directory, whose files it keeps.
func (c *Cluster) Close() error {
	c.closeOnce.Do(func() {
		c.closeErr = c.forEachNode((*node).close)
		for _, cleanup := range slices.Backward(c.cleanups) {
			c.closeErr = errors.Join(c.closeErr, cleanup())
		}
	})
	return c.closeErr
}

// forEachNode calls function for all nodes concurrently.
func (c *Cluster) forEachNode(function func(*node) error) error {
	errs := make([]error, len(c.nodes))
	var group sync.WaitGroup
	for index, node := range c.nodes {
		group.Go(func() { errs[index] = function(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// GetNodeCount returns the number of nodes, running or not.
func (c *Cluster) GetNodeCount() int { return len(c.nodes) }

// GetTopology returns the nodes' roles and racks.
func (c *Cluster) GetTopology() Topology { return c.options.GetTopology() }

// IsLocal reports whether node number is on this machine. No other node can be started, signaled or queried.
func (c *Cluster) IsLocal(number int) bool {
	return c.options.Hosts.GetHost(c.GetTopology(), number) == c.options.Hosts.Local
}

// ListLocalNodes returns the numbers of this machine's nodes, in ascending order.
func (c *Cluster) ListLocalNodes() (numbers []int) {
	for _, node := range c.localNodes {
		numbers = append(numbers, node.number)
	}
	return numbers
}

// GetBinary returns the path of the executable that the daemons run.
func (c *Cluster) GetBinary() string { return c.options.Binary }

// GetMemoryCap returns the cap of node number in bytes.
func (c *Cluster) GetMemoryCap(number int) int64 { return c.options.getMemoryCap(number) }

// GetListenAddress returns the address on which node number accepts peers.
func (c *Cluster) GetListenAddress(number int) string {
	return c.getNode(number).listenAddress.String()
}

// GetPID returns the process ID of the daemon of node number, or 0 if it does not run.
func (c *Cluster) GetPID(number int) int {
	if process := c.getNode(number).getProcess(); process.isRunning() {
		return process.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the daemon of node number exists, paused or not.
func (c *Cluster) IsRunning(number int) bool { return c.GetPID(number) != 0 }

// getNode panics if node number does not exist, which is a bug in the caller.
func (c *Cluster) getNode(number int) *node {
	if err := checkNodeNumber(number, len(c.nodes)); err != nil {
		panic(err)
	}
	return c.nodes[number-1]
}
