package localcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

const (
	// DefaultNodeCount is the size of a new cluster.
	DefaultNodeCount = 3
	// DefaultMemoryCap is the cap of each node of a new cluster.
	DefaultMemoryCap = 256 << 20
	// MaxNodeCount bounds Options.NodeCount.
	MaxNodeCount = membership.MaxMemberCount
	// IdleDaemonBytes is the memory that Options.LimitMemory allows a daemon beyond its cap.
	IdleDaemonBytes = 32 << 20
)

// Options describes a cluster. Only Directory is required. Nodes are numbered from 1.
type Options struct {
	// Directory holds the cluster's state. An existing cluster in it is restarted.
	Directory string
	// Binary is the loftlock executable. The default is the running program.
	Binary string
	// IsOtherVersion says that Binary was built from other sources. Directory must hold no cluster yet.
	// If that version has no roles and racks, all nodes are servers.
	IsOtherVersion bool
	// NodeCount and MemoryCap (bytes per node) default to the values with which
	// Directory was last used. NodeCount cannot change.
	NodeCount int
	MemoryCap int64
	// WorkerCount and RackCount are those of Topology. They have the same default as NodeCount, and cannot change.
	WorkerCount, RackCount int
	// Hosts, if set, places the nodes on several machines. FenceMethod is then "lease" by default.
	Hosts Hosts
	// NodeMemoryCaps overrides MemoryCap by node number.
	NodeMemoryCaps map[int]int64
	// SpareNodeCount leaves that many of the highest nodes stopped, so that
	// RestartNode makes them join later. They must not be initial voters.
	SpareNodeCount int
	// FailureTimeout is the daemon's default if zero.
	FailureTimeout time.Duration
	// FenceMethod is a value of config.Fence.Method. The default, "agent", uses
	// the local fence agent unless Settings has "fence.device".
	FenceMethod string
	// FenceTiming applies to the local fence agent.
	FenceTiming FenceTiming
	// Settings adds or replaces keys of every configuration file. A key in a
	// table is written with dots, as in "log.level". See ParseSettings. The
	// further key "group_digits" takes effect when the cluster is created.
	Settings map[string]any
	// NodeSettings does the same by node number, after Settings.
	NodeSettings map[int]map[string]any
	// ServeArguments, if set, replaces the argument "serve" of the daemons.
	ServeArguments []string
	// Environment adds NAME=VALUE entries to the daemons' environment.
	Environment []string
	// LimitMemory makes the kernel kill a daemon that uses more than its cap
	// plus IdleDaemonBytes. Start returns ErrNoCgroup where that is impossible.
	LimitMemory bool
	// UseProxies routes all traffic between nodes through this process, which
	// enables the network faults and adds latency.
	UseProxies bool
	// OnExit, if set, is called from another goroutine when a daemon has exited.
	OnExit func(Exit)
	// OnServing, if set, is called by WaitUntilServing, concurrently for several nodes, with the time since the daemon's start.
	OnServing func(number int, elapsed time.Duration)
}

// Exit describes the end of one daemon process.
type Exit struct {
	Node int
	PID  int
	// Status holds the exit code or the fatal signal.
	Status *os.ProcessState
	// IsRequested is true if a method of Cluster ended the daemon. It is false
	// after a crash or a fence.
	IsRequested bool
}

// validate checks the options, after the defaults are applied.
func (o *Options) validate() error {
	topology := o.GetTopology()
	if err := topology.Validate(); err != nil {
		return err
	}
	if maxCount := o.NodeCount - slices.Max(topology.ListVoters()); o.SpareNodeCount < 0 || o.SpareNodeCount > maxCount {
		return fmt.Errorf("spare node count %d is outside 0 to %d", o.SpareNodeCount, maxCount)
	}
	usesAgent := strings.EqualFold(o.FenceMethod, string(fence.MethodAgent))
	errs := []error{o.checkMemoryCap(o.MemoryCap), o.FenceTiming.validate(usesAgent)}
	if o.Hosts.IsSet() {
		errs = append(errs, o.Hosts.Validate(topology))
		if usesAgent && o.Settings["fence.device"] == nil {
			errs = append(errs, errors.New("the local fence agent cannot reach other hosts: use the fence method lease"))
		}
		if o.UseProxies || o.LimitMemory || o.IsOtherVersion {
			errs = append(errs, errors.New("network faults, memory cgroups and another version's daemons need a "+
				"cluster on one machine"))
		}
	}
	for number, capBytes := range o.NodeMemoryCaps {
		errs = append(errs, checkNodeNumber(number, o.NodeCount), o.checkMemoryCap(capBytes))
	}
	for number := range o.NodeSettings {
		errs = append(errs, checkNodeNumber(number, o.NodeCount))
	}
	return errors.Join(errs...)
}

// GetTopology returns the roles and racks of the cluster.
func (o *Options) GetTopology() Topology {
	return Topology{NodeCount: o.NodeCount, WorkerCount: o.WorkerCount, RackCount: o.RackCount}
}

// GetDefaultFenceMethod returns the method that applies if FenceMethod is empty.
func (o *Options) GetDefaultFenceMethod() string {
	if o.Hosts.IsSet() {
		return string(fence.MethodLease)
	}
	return string(fence.MethodAgent)
}

func (o *Options) getMemoryCap(number int) int64 {
	if capBytes, ok := o.NodeMemoryCaps[number]; ok {
		return capBytes
	}
	return o.MemoryCap
}

func checkNodeNumber(number, nodeCount int) error {
	if number < 1 || number > nodeCount {
		return fmt.Errorf("node %d does not exist: the cluster has nodes 1 to %d", number, nodeCount)
	}
	return nil
}

func (o *Options) checkMemoryCap(capBytes int64) error {
	if minBytes := max(engine.MinCapBytes, placement.ComputeMinCap(o.NodeCount)); capBytes < minBytes ||
		capBytes > engine.MaxCapBytes {
		return fmt.Errorf("memory cap %s is outside %s to %s, the range for %d nodes",
			bytesize.Size(capBytes), bytesize.Size(minBytes), bytesize.Size(engine.MaxCapBytes), o.NodeCount)
	}
	return nil
}
