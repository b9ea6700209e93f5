// Package engine is the lock protocol of one node. It is a deterministic state machine: its caller supplies time,
// views, client requests and peer bytes, and carries away events and peer bytes. It is not safe for concurrent use.
//
// This package only dispatches input and schedules work. The three roles are in requester, master and directory, and
// talk to each other only by messages, also within a node. docs/architecture.md follows a request through them.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/deadlock"
	"github.com/lofthouse-pictures/loftlock/internal/engine/directory"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/query"
	"github.com/lofthouse-pictures/loftlock/internal/engine/rebalance"
	"github.com/lofthouse-pictures/loftlock/internal/engine/recovery"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// MinCapBytes and MaxCapBytes bound Config.CapBytes.
const (
	MinCapBytes = 256 << 10
	MaxCapBytes = 128 << 30
)

// InputBatchLength is the most requests that PrefetchRequests takes.
const InputBatchLength = store.BatchLength

type (
	// Config holds the settings of an Engine.
	Config = node.Config
	// SessionID identifies one client connection. It is never zero.
	SessionID = requester.SessionID
	// Output receives what the engine has for its clients.
	Output = requester.Output
	// ReplayedMembers describes the members that will send no further replay.
	ReplayedMembers = requester.ReplayedMembers
)

// Engine is the lock state and protocol of one incarnation of one node.
type Engine struct {
	node       *node.Node
	requester  *requester.Requester
	master     *master.Master
	directory  *directory.Directory
	recovery   *recovery.Recovery
	rebalancer *rebalance.Rebalancer
	deadlocks  *deadlock.Detector
	queries    *query.Service

	scheduler
	firstCapBytes int64
	// sweptMemberID is the view's LastMemberID at the last sweep, and sweptCopies the master's result.
	sweptMemberID view.MemberID
	sweptCopies   map[peer.Reference]bool
	batch         [store.BatchLength]peer.Encoded
}

// New returns the engine of config.Self, which must be a member of firstView.
func New(config Config, firstView *view.View, output Output, now time.Duration) (*Engine, error) {
	if config.CapBytes < MinCapBytes || config.CapBytes > MaxCapBytes {
		return nil, fmt.Errorf("memory cap of %d bytes is outside %d to %d",
			config.CapBytes, MinCapBytes, int64(MaxCapBytes))
	}
	if firstView.FindMember(config.Self) == nil {
		return nil, fmt.Errorf("member %d is not in the view of epoch %d", config.Self, firstView.Epoch)
	}
	host, err := node.New(config, len(firstView.Shards), now)
	if err != nil {
		return nil, err
	}
	e := &Engine{node: host, firstCapBytes: config.CapBytes}
	if err := e.createRoles(output); err != nil {
		e.Close()
		return nil, err
	}
	e.foreground.cells, e.background.cells = host.Cells, host.Cells
	e.sliceWork = cmp.Or(config.SliceLength, defaultSliceLength) * workPerSliceUnit
	e.ApplyView(firstView)
	return e, nil
}

func (e *Engine) createRoles(output Output) error {
	var errs [2]error
	e.requester, errs[0] = requester.New(e.node, output)
	e.master, errs[1] = master.New(e.node)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	e.directory = directory.New(e.node)
	e.recovery = recovery.New(e.node, e.requester, e.master, e.directory)
	e.rebalancer = rebalance.New(e.node, e.master)
	e.deadlocks = deadlock.New(e.node, e.requester, e.master)
	e.queries = query.New(e.node, e.requester, e.master, e.directory)
	peer.Handle(&e.node.Router, e.node.Network.HandleFlush)
	peer.Handle(&e.node.Router, e.node.Network.HandleLoanRequest)
	peer.Handle(&e.node.Router, e.node.Network.HandleLoan)
	e.node.Network.Dispatch, e.node.NeedsBackpressure = e.dispatch, e.rebalancer.NeedsBackpressure
	return nil
}

// Close unmaps the engine's memory.
func (e *Engine) Close() {
	if e.requester != nil {
		e.requester.Close()
	}
	if e.master != nil {
		e.master.Close()
	}
	e.node.Close()
}

// SetTime sets the clock. The caller sets it after each wake-up, before any other call.
func (e *Engine) SetTime(now time.Duration) { e.node.Now = max(e.node.Now, now) }

// SetLease lets the engine grant until deadline.
func (e *Engine) SetLease(deadline time.Duration) {
	if e.node.Now >= e.node.LeaseDeadline {
		e.node.LeasedSince = e.node.Now
		e.node.Network.RetryInput()
	}
	e.node.LeaseDeadline, e.node.LeaseRenewedAt = deadline, e.node.Now
}

// SetServiceLease tells the engine that no later view demotes it before deadline. The
// caller must have applied the node's last promotion, and must not call this for a demoted node.
func (e *Engine) SetServiceLease(deadline time.Duration) { e.node.ServiceLeaseDeadline = deadline }

// GetSuspects returns the peers that leave the node's messages unanswered. The result does not change afterwards.
func (e *Engine) GetSuspects() []view.MemberID { return e.node.Network.Suspects }

// HasSilentServers reports whether a server without a successor is a suspect or demoted.
func (e *Engine) HasSilentServers() bool {
	links := e.node.Network
	return len(links.SuspectedServers) > 0 || slices.ContainsFunc(links.Demoted, links.MayBeRunning)
}

// ApplyView moves to a later view that contains the node. One of the same epoch takes time only for the workers that differ.
func (e *Engine) ApplyView(next *view.View) {
	e.startForegroundStep()
	defer e.sweepIfDue()
	if next.Workers.Find(e.node.Self) != nil {
		next = next.WithWorkers(next.Workers.Select(e.node.Self))
	}
	if next.Epoch == e.node.View.Epoch {
		e.node.SetWorkers(next)
		e.master.ApplyWorkers()
		e.directory.UpdateRounds()
		return
	}
	e.recovery.ApplyView(next)
	e.rebalancer.RecordViewChange()
	e.node.Activity.LastActiveAt, e.nextHousekeepingAt = e.node.Now, e.node.Now
}

// sweepIfDue deletes the records of removed members that nothing else would delete before their IDs are reused.
func (e *Engine) sweepIfDue() {
	if lastID := e.node.View.LastMemberID; lastID-e.sweptMemberID >= view.IDSweepDistance {
		e.sweptMemberID = lastID
		e.directory.StartSweep()
		e.sweptCopies = e.master.Sweep(e.sweptCopies)
	}
}

// SetCapBytes changes the memory cap, or returns the reason for which that needs a restart.
func (e *Engine) SetCapBytes(capBytes int64) error {
	memory, serverCount := &e.node.Memory, len(e.node.View.Members)
	minBytes := max(MinCapBytes, placement.ComputeMinWorkerCap(serverCount))
	if !e.node.IsWorker {
		minBytes = max(MinCapBytes, placement.ComputeMinCap(serverCount+e.node.View.Workers.Len()))
	}
	maxBytes := min(node.MaxCapGrowth*e.firstCapBytes, MaxCapBytes)
	if capBytes < minBytes || capBytes > maxBytes {
		return fmt.Errorf("a memory cap of %d bytes is outside %d to %d, the range of the running node",
			capBytes, minBytes, maxBytes)
	}
	// Freed memory may stay resident, so the peak is what must fit.
	if admissionBytes := e.node.ComputeWatermarks(capBytes).Admission; capBytes < memory.CapBytes &&
		(memory.PeakBytes > capBytes || !memory.CanAllocate(0, admissionBytes)) {
		return fmt.Errorf("a memory cap of %d bytes is too low for the %d bytes in use and the peak of %d",
			capBytes, memory.GetUsedBytes(), memory.PeakBytes)
	}
	if capBytes < memory.CapBytes && !e.node.IsWorker {
		servers := slices.Clone(e.node.View.Members)
		servers[slices.IndexFunc(servers, func(server view.Member) bool { return server.ID == e.node.Self })].CapBytes = capBytes
		if err := placement.CheckCapacity(servers, e.node.View.Workers.Len(), e.GetClusterUsedBytes()); err != nil {
			return err
		}
	}
	e.node.SetCapBytes(capBytes)
	return nil
}

// GetClusterUsedBytes returns the servers' usage in the last summary.
func (e *Engine) GetClusterUsedBytes() int64 { return e.node.Loads.GetUsedBytes() }

// CountStalledDumps returns the number of calls of DumpLocks and DumpRanges that wait for another node and use no memory.
func (e *Engine) CountStalledDumps() int { return e.queries.CountStalledDumps() }

// SetResidentHeapBytes has new locks refused while a Go heap of that size does not fit beside the records.
func (e *Engine) SetResidentHeapBytes(bytes int64) { e.node.Memory.ResidentHeapBytes = bytes }

// CountHeapBytes returns the part of the lock memory that is on the Go heap.
func (e *Engine) CountHeapBytes() int64 { return e.node.Memory.CountHeapBytes() }

// SetExternalBytes charges the caller's own buffers to the cap.
func (e *Engine) SetExternalBytes(bytes int64) { e.node.Memory.ExternalBytes = bytes }

// SetClusterLoad records the coordinator's summary of the load reports.
func (e *Engine) SetClusterLoad(load view.ClusterLoad) {
	e.node.SetClusterLoad(load)
	e.node.Placement.ReceiveSummary(load, e.node.Now)
}

// SetPolicyPaused stops or resumes automatic migrations. Draining and operators' moves continue.
func (e *Engine) SetPolicyPaused(isPaused bool) { e.rebalancer.IsPaused = isPaused }

// PollHandover precedes a planned restart, and is repeated until it reports true. It moves the groups with value blocks
// or seals to other nodes.
func (e *Engine) PollHandover() bool { return e.rebalancer.PollHandover() }

// SetPeersConnected tells PollHandover whether the silent members are only stalled, so that it can wait for them.
func (e *Engine) SetPeersConnected(areConnected bool) { e.rebalancer.ArePeersConnected = areConnected }

// IsDrained reports whether the node is draining, its clients have no lock and every release
// is confirmed, and it has no group or reservation left to hand over.
func (e *Engine) IsDrained() bool {
	return e.node.IsDraining && e.requester.Counters.ClientLocks == 0 &&
		(e.master.Counters.GroupCount == 0 && e.CountReservations() == 0 || !e.node.Loads.HasActiveMember())
}

// CountReservations returns the number of large groups for which the node is a standby.
func (e *Engine) CountReservations() int { return e.master.CountReservations() }
