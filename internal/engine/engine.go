// Package engine is the lock protocol of one node: requester, master and
// directory, migration and recovery. It is a deterministic state machine. Its
// caller supplies time, views, client requests and peer bytes, and carries away
// events and peer bytes. An Engine is not safe for concurrent use.
//
// docs/architecture.md follows a request, a migration and a recovery through
// these files.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// MinCapBytes and MaxCapBytes bound Config.CapBytes.
const (
	MinCapBytes = 256 << 10
	MaxCapBytes = 128 << 30
)

// SessionID identifies one client connection. It is never zero.
type SessionID uint16

// Output receives what the engine has for its clients. Its methods must not call the engine.
type Output interface {
	// DeliverEvent passes an event that is valid only during the call.
	DeliverEvent(SessionID, *wire.Event)
	// CloseSession reports a protocol violation. The caller must end the
	// connection and then call Engine.CloseSession.
	CloseSession(session SessionID, reason error)
}

// Config holds the settings of an Engine.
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
	// SliceLength is the work of one background step, in units of about one cache miss. Zero
	// selects the default. A simulation shortens it, so that other events interrupt small tasks too.
	SliceLength int
}

// Engine is the lock state and protocol of one incarnation of one node.
type Engine struct {
	config Config
	output Output
	random *rand.Rand
	view   *view.View

	now           time.Duration
	startedAt     time.Duration
	leaseDeadline time.Duration
	// leasedSince is the start of the present unbroken lease.
	leasedSince time.Duration
	// links holds the Lamport clock, which every frame carries.
	links link.Node

	cells       *arena.Arena
	groups      *arena.Index
	requests    *arena.Index
	attachments arena.Attachments
	table       *locktable.Table

	memory    memoryState
	peers     peerTable
	sessions  sessionTable
	directory directoryState
	survey    surveyState
	barrier   barrierState
	policy    policyState
	sweep     sweepState
	cohorts   cohortState
	deadlock  deadlockState
	timers    timerHeap
	// transitions holds the migration or rebuild of each master record that has one.
	transitions   map[arena.Cell]*transition
	queries       []*query
	purge         purgeState
	lastTaskIndex int // in recoveryTasks
	counters      counters

	lastToken          uint32
	nextHousekeepingAt time.Duration

	// Scratch space that keeps the request path free of allocations.
	event       wire.Event
	keyBuffer   []byte
	entryWriter wire.EntryWriter
	values      [resource.KindCount]resource.Value
	groupBuffer []arena.Cell
	cellBuffer  []arena.Cell
	prefetch    prefetchState
}

// New returns the engine of config.Self, which must be a member of firstView.
func New(config Config, firstView *view.View, output Output, now time.Duration) (*Engine, error) {
	if config.CapBytes < MinCapBytes || config.CapBytes > MaxCapBytes {
		return nil, fmt.Errorf("memory cap of %d bytes is outside %d to %d", config.CapBytes, MinCapBytes, int64(MaxCapBytes))
	}
	if firstView.FindMember(config.Self) == nil {
		return nil, fmt.Errorf("member %d is not in the view of epoch %d", config.Self, firstView.Epoch)
	}
	config.SliceLength = cmp.Or(config.SliceLength, defaultSliceLength)
	e := &Engine{
		config:      config,
		output:      output,
		random:      rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		view:        &view.View{Shards: make([]view.Shard, len(firstView.Shards))},
		now:         now,
		startedAt:   now,
		transitions: make(map[arena.Cell]*transition),
	}
	e.policy.loads = placement.NewLoads(e.random)
	e.policy.Policy = placement.NewPolicy(config.Policy, e.policy.loads)
	e.peers.local, e.peers.localSpare = &e.peers.localQueues[0], &e.peers.localQueues[1]
	if err := e.mapMemory(len(firstView.Shards)); err != nil {
		return nil, err
	}
	e.links.MaxFreeBytes = int(min(config.CapBytes/200, 128<<10))
	e.directory.shards = make([]shardState, len(firstView.Shards))
	e.deadlock.owners = make(map[ownerKey]*waitingOwner)
	e.ApplyView(firstView)
	return e, nil
}

func (e *Engine) mapMemory(shardCount int) (err error) {
	recordBytes := placement.ComputeRecordLimit(e.config.CapBytes) * e.policy.GetRebuildOvercommit()
	if e.cells, err = arena.New(int(recordBytes / cellCost)); err != nil {
		return err
	}
	var errs [4]error
	e.groups, errs[0] = arena.NewIndex(e.cells, 1, e.cells.Cap()/5, func(cell arena.Cell) uint32 {
		return e.getGroup(cell).hash
	})
	e.requests, errs[1] = arena.NewIndex(e.cells, 64, e.cells.Cap()/16, e.hashRequestRecord)
	e.attachments, errs[2] = arena.NewAttachments(e.cells, e.cells.Cap()/16)
	e.table, errs[3] = locktable.New(e.cells, (*tableListener)(e))
	if err = errors.Join(errs[:]...); err != nil {
		e.Close()
		return err
	}
	// Those bits are the shard. A directory's groups share a few values of them, and would share as few buckets.
	e.groups.SkipLowBits(bits.TrailingZeros(uint(shardCount)))
	return nil
}

// Close unmaps the engine's memory.
func (e *Engine) Close() {
	e.groups.Close()
	e.requests.Close()
	e.attachments.Close()
	if e.table != nil {
		e.table.Close()
	}
	e.cells.Close()
}

// SetTime sets the clock. The caller sets it after each wake-up, before any other call.
func (e *Engine) SetTime(now time.Duration) { e.now = max(e.now, now) }

// SetLease lets the engine grant until deadline.
func (e *Engine) SetLease(deadline time.Duration) {
	if e.now >= e.leaseDeadline {
		e.leasedSince, e.peers.hasDeferredInput = e.now, true
	}
	e.leaseDeadline = deadline
}

// Margins of the sequence counter within an epoch.
const (
	counterMask = 1<<view.CounterBits - 1
	// Past counterLimit the node waits for a new epoch. The rest of the range is
	// for what one input can still cause.
	counterLimit = counterMask - 1<<29
)

// canServe reports whether the node may process peer messages, its own
// included. Every grant is such a message, so a suspended node grants nothing.
func (e *Engine) canServe() bool {
	return e.now < e.leaseDeadline && e.links.Clock&counterMask < counterLimit
}

// advanceClock returns the first of count new values of the Lamport clock.
func (e *Engine) advanceClock(count int) uint64 {
	first := e.links.Clock + 1
	e.links.Clock += uint64(count)
	return first
}

func getEpoch(stamp uint64) uint32 { return uint32(stamp >> view.CounterBits) }

// allocateToken returns a nonzero number that identifies a lookup, offer or query.
func (e *Engine) allocateToken() uint32 {
	if e.lastToken++; e.lastToken == 0 {
		e.lastToken++
	}
	return e.lastToken
}

// Run processes local messages and due timers, and does one bounded slice of
// background work. The caller runs it after each batch of input, and again at
// the returned time, which may be the present.
func (e *Engine) Run() time.Duration {
	e.resumeInput()
	e.fireTimers()
	if e.now >= e.nextHousekeepingAt {
		e.runHousekeeping()
	}
	e.receiveLocalMessages()
	isBusy := e.releaseClosedSessions()
	if e.canServe() {
		e.reactToGrowth()
	}
	if e.canServe() && e.hasBackgroundTasks() {
		e.resumeBlockedGroups()
		e.runBackground()
		e.receiveLocalMessages()
		isBusy = isBusy || e.canServe() && e.hasUnblockedWork()
	}
	e.recordPeak()
	if e.flushBulkOutput(isBusy); isBusy {
		return e.now
	}
	if len(e.timers) > 0 {
		return min(e.timers[0].deadline, e.nextHousekeepingAt)
	}
	return e.nextHousekeepingAt
}

// Housekeeping runs at the first interval while the node is in use or sheds groups, and else at the second.
const (
	busyHousekeepingInterval = 250 * time.Millisecond
	idleHousekeepingInterval = time.Second
)

func (e *Engine) runHousekeeping() {
	e.updateRates()
	e.checkLinks()
	e.checkQueries()
	if e.canServe() {
		e.resumeAllLookups()
		e.checkMigrations()
		e.retrySurvey()
		e.updatePolicy()
		e.scheduleSweep()
	}
	e.memory.recentRefusals *= 0.8
	e.cells.Trim(8)
	e.nextHousekeepingAt = e.now + busyHousekeepingInterval
	if e.now-e.counters.lastActiveAt > 2*time.Second && e.policy.shedding.Trigger == placement.TriggerNone {
		e.links.Trim()
		e.nextHousekeepingAt = e.now + idleHousekeepingInterval
	}
}
