// Package node holds the context in which each role of a lock engine runs: the node's identity,
// view and clocks, its memory and its links. A role needs only a Node to be constructed and tested.
package node

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Config holds the settings of a lock engine.
type Config struct {
	Self     view.MemberID
	CapBytes int64
	// Seed determines every random choice.
	Seed uint64
	// FailureTimeout is how long a peer may acknowledge nothing before it is reported as unreachable.
	FailureTimeout time.Duration
	// DeadlockTimeout is how long a request with an owner waits before a search
	// for a deadlock. Zero disables the search.
	DeadlockTimeout time.Duration
	Policy          placement.Options
	// AllowsDemotion must be set on all members if a view may ever demote one. Without it the node
	// needs no service lease or claim, which keeps their messages out of tests of other rules.
	AllowsDemotion bool
	// SliceLength is the work of one background step, in units of about one cache miss. Zero
	// selects the default. A simulation shortens it, so that other events interrupt small tasks too.
	SliceLength int
	// FragmentFileLimit is the number of files at which a fragment is full. Zero
	// selects the default. A simulation lowers it, so that a few names reach the children.
	FragmentFileLimit int
	// BeforeSealRelease, unless it is nil, is called before the node releases a seal lock. It must not change the engine.
	BeforeSealRelease func()
	// DelegatesEagerly lets a master delegate a group that is also being written. It gains nothing
	// but recalls, which a simulation needs; see journal/delegation.md.
	DelegatesEagerly bool
	// ClaimsEagerly has a master narrow its claim at each request of another node, without delay. It gains nothing
	// but races, which a simulation needs; see journal/takeover.md.
	ClaimsEagerly bool
	// RelaysEagerly has a small cluster relay the requests of its rounds as a large one does. It gains nothing
	// but races, which a simulation needs; see journal/rounds.md.
	RelaysEagerly bool
	// LastToken precedes the first result of AllocateToken. A simulation raises it, so that the tokens wrap around.
	LastToken uint32
}

// MaxCapGrowth is the factor by which the cap can be raised while the node runs.
const MaxCapGrowth = 8

// SpareCells is the part of the arena above the record limit. It is for small allocations that cannot be refused.
const SpareCells = 128

// Node is one incarnation of one node.
type Node struct {
	Config
	View *view.View
	// Reserve is that of View.
	Reserve *placement.Reserve
	reserve reserveState
	surplus surplusState
	clock   clockRange
	// IsWorker and IsDraining describe the node's own member in View.
	IsWorker, IsDraining bool
	// WorkerChanges says how View differs from the previous view in its workers.
	WorkerChanges network.Changes
	// HasRack is set if the node is in a named rack, and a server is outside it.
	HasRack bool
	// IsRemote is set if the node is outside the primary site, and that has a server.
	IsRemote bool
	Random   *rand.Rand

	Now, StartedAt time.Duration
	// LeaseDeadline ends the lease that has been unbroken since LeasedSince, and was last extended at LeaseRenewedAt.
	LeaseDeadline, LeasedSince, LeaseRenewedAt time.Duration
	// No view demotes the node before ServiceLeaseDeadline.
	ServiceLeaseDeadline time.Duration
	// The node has not been demoted since ServiceEpoch, which is above every epoch while it is demoted.
	// On a worker it is a version of the worker table.
	ServiceEpoch uint32

	Cells   *arena.Arena
	Groups  *store.Groups
	Memory  store.Memory
	Network *network.Network
	Router  peer.Router

	// Placement makes the node's choices, from what Loads holds about the other nodes.
	Placement placement.Policy
	Loads     *placement.Loads
	Activity  Activity
	// NeedsBackpressure, if not nil, implements network.Host.LacksMemory.
	NeedsBackpressure func() bool

	lastToken uint32
}

// New returns a node without a view, for a cluster with shardCount directory shards.
func New(config Config, shardCount int, now time.Duration) (*Node, error) {
	n := &Node{
		Config:    config,
		View:      &view.View{Shards: make([]view.Shard, shardCount)},
		Random:    rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		Now:       now,
		StartedAt: now,
		lastToken: config.LastToken,
	}
	n.Loads = placement.NewLoads(n.Random)
	n.Placement = placement.NewPolicy(config.Policy, n.Loads)
	capacity := n.computeCapacity()
	var err error
	n.Cells, err = arena.New(capacity, min(MaxCapGrowth*capacity, arena.MaxCapacity))
	if err != nil {
		return nil, err
	}
	n.Groups, err = store.NewGroups(n.Cells, shardCount)
	if err != nil {
		n.Close()
		return nil, err
	}
	n.Network = network.New(config.Self, &n.Now, n.Cells, (*networkHost)(n))
	n.Memory = store.Memory{Cells: n.Cells, CapBytes: config.CapBytes, HeapBytes: &n.Network.BufferBytes}
	return n, nil
}

func (n *Node) computeCapacity() int {
	return int(placement.ComputeRecordLimit(n.CapBytes)*n.Placement.GetRebuildOvercommit()/store.CellCost) + SpareCells
}

// Close unmaps the node's memory.
func (n *Node) Close() {
	n.Groups.Close()
	n.Cells.Close()
}

// SetView moves to a view of a later epoch that contains the node, and reports whether it lacks an earlier server.
func (n *Node) SetView(next *view.View) (hasRemoved bool) {
	if next.Epoch <= n.View.Epoch {
		panic(fmt.Sprintf("view of epoch %d after epoch %d must be later", next.Epoch, n.View.Epoch))
	}
	servers := n.setView(next)
	n.setDomain()
	n.updateWatermarks()
	return servers.HasRemoved
}

// SetWorkers is SetView for a view that differs only in its worker table.
func (n *Node) SetWorkers(next *view.View) {
	previousCapacity := n.Network.GetWorkerCapacity()
	if n.setView(next); n.Network.GetWorkerCapacity() != previousCapacity {
		n.updateWatermarks()
	}
}

func (n *Node) updateWatermarks() {
	n.Reserve = placement.ComputeReserve(n.View.Members, n.Network.GetWorkerCapacity(), n.View.LostCapBytes)
	n.Loads.SetServers(n.View.Members, n.Reserve)
	n.SetCapBytes(n.CapBytes)
	n.resetReserve()
}

func (n *Node) setView(next *view.View) (servers network.Changes) {
	self := next.FindMember(n.Self)
	if next.Workers.Version() < n.View.Workers.Version() || self == nil {
		panic(fmt.Sprintf("view of epoch %d and worker version %d after version %d must not be earlier, and must contain member %d",
			next.Epoch, next.Workers.Version(), n.View.Workers.Version(), n.Self))
	}
	n.View, n.IsWorker, n.IsDraining, n.ServiceEpoch = next, self.IsWorker(), self.Draining, computeServiceEpoch(self)
	n.setClockRange()
	servers, n.WorkerChanges = n.Network.SetView(next)
	return servers
}

// SetCapBytes sets the cap and the watermarks.
func (n *Node) SetCapBytes(capBytes int64) {
	n.CapBytes, n.Memory.CapBytes = capBytes, capBytes
	n.Memory.Watermarks = n.ComputeWatermarks(capBytes)
	n.surplus = surplusState{watermarks: n.Memory.Watermarks}
	n.updateSurplus()
	n.Cells.Grow(n.computeCapacity())
}

// ComputeWatermarks returns the thresholds of a node with this node's role and capBytes.
func (n *Node) ComputeWatermarks(capBytes int64) placement.Watermarks {
	if n.IsWorker {
		return placement.ComputeWorkerWatermarks(capBytes, n.View.Members)
	}
	return n.Reserve.ComputeWatermarks(capBytes)
}

// CountRequesters returns a bound on the number of servers and workers.
func (n *Node) CountRequesters() int {
	if capacity := n.Network.GetWorkerCapacity(); capacity > 0 || !n.IsWorker {
		return len(n.View.Members) + capacity
	}
	return view.MaxMemberCount
}

// IsAlive reports whether id is a member of the view.
func (n *Node) IsAlive(id view.MemberID) bool { return n.Network.IsMember(id) }

// GetShardIndex returns the directory shard of a group's hash.
func (n *Node) GetShardIndex(hash uint32) int { return int(hash) & (len(n.View.Shards) - 1) }

// GetShard returns the assignment of the directory shard of a group's hash.
func (n *Node) GetShard(hash uint32) view.Shard { return n.View.Shards[n.GetShardIndex(hash)] }

// GetDirectory returns the member that holds the directory entries for hash.
func (n *Node) GetDirectory(hash uint32) view.MemberID { return n.GetShard(hash).Owner }

// IsFromCurrentDirectory reports whether a generation was issued under the present
// assignment of its shard. A node that has seen a new assignment may already
// have reported to the new directory, so it must not act for the old one.
func (n *Node) IsFromCurrentDirectory(reference peer.Reference) bool {
	return GetEpoch(reference.Generation) >= n.GetShard(reference.Hash).Epoch
}

// GetIndexLimit returns the bound on the indexes of those of a group's files that have no leaf.
func (n *Node) GetIndexLimit(group *store.Group) int {
	switch group.Shape {
	case resource.Single:
		return 1
	case resource.Sequence:
		return [...]int{1, 10, 100, 1000}[n.View.GroupDigits]
	default:
		return 0
	}
}

// GetElapsed returns the time since tick, modulo 68 minutes.
func (n *Node) GetElapsed(tick placement.ShortTick) time.Duration {
	return time.Duration(placement.ToShortTick(n.Now)-tick) * placement.TickDuration
}

// AllocateToken returns a nonzero number that identifies a lookup, offer or query. Tokens rise, modulo 2³².
func (n *Node) AllocateToken() uint32 {
	n.lastToken = max(n.lastToken+1, 1)
	return n.lastToken
}
