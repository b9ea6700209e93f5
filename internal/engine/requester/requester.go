// Package requester is the role that serves a node's own clients. It keeps a record of each
// lock that they hold or wait for. Those records are the truth: any master copy can be rebuilt from them.
//
// A request goes through client.go (checks and records), flush.go (to the master, or by locate.go to the
// directory first) and answer.go (the master's reply). An unlock goes through release.go.
//
// Invariants:
//   - The requester follows at most one generation of a group, which only rises, and ignores all others.
//   - It owns each request and release until a master has answered it, and repeats it to each new generation.
//   - Whatever an admitted lock can later need has been reserved, or waits: for credit, or in CanHandle.
package requester

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// SessionID identifies one client connection. It is never zero.
type SessionID uint16

// Output receives what the requester has for its clients. Its methods must not call the engine.
type Output interface {
	// DeliverEvent passes an event that is valid only during the call.
	DeliverEvent(SessionID, *wire.Event)
	// CloseSession reports a protocol violation. The caller must end the
	// connection and then close the session.
	CloseSession(session SessionID, reason error)
}

// Counters holds the requester's statistics.
type Counters struct {
	LocalGrantCount, RemoteGrantCount                     uint64
	LookupCount, RefusedCount, DeadlockCount              uint64
	DelegatedGrantCount, CombinedGrantCount, ReclaimCount uint64
	// MismatchCount counts the answers that were ignored because they did not fit their request. A correct master sends none.
	MismatchCount uint64
	// HeldLocks counts the locks that clients hold, and ClientLocks also those that are requested or being released.
	HeldLocks, ClientLocks int64
}

// Requester is the requester role of one node.
type Requester struct {
	*node.Node
	Counters Counters
	Delegate Delegate
	Replayer Replayer
	// Waits, if not nil, is told of the waiting requests that have an owner.
	Waits WaitObserver

	output      Output
	requests    *arena.Index
	attachments arena.Attachments
	combiner    combiner
	ranges      rangeStore
	sessions    sessionTable
	reclaim     reclaimState
	idle        node.IdleCache
	seals       map[arena.Cell]*seal // by group
	// refusedSeals holds the groups whose seal lock has been refused since the last housekeeping.
	refusedSeals map[arena.Cell]bool
	// postponedGroups holds the groups that stay blocked until the next housekeeping.
	postponedGroups map[arena.Cell]bool
	// heldBackGroups holds the groups with a store for a suspect. Their cells may have been freed or reused.
	heldBackGroups map[arena.Cell]bool

	// refusedGroups holds the groups with refused registrations.
	refusedGroups container.Queue[arena.Cell]

	// inGroup and inSession are the two orders in which locks are visited.
	inGroup, inSession traversal
	// passes holds the unfinished pass of each group that has one.
	passes                 map[arena.Cell]*pass
	blocked                network.WaitQueue[arena.Cell] // groups
	collections            network.WaitQueue[*collection]
	expedited              network.WaitQueue[*collection]
	inquiries              inquiryState
	collectionsByReference map[peer.Reference]*collection
	backoffs               backoffQueues
	relocation             relocationState
	protections            protectionState
	unsentStores           unsentStores

	// unreservedValueCount counts the copies of value blocks that are in flight for locks without lockReadsValue.
	unreservedValueCount int
	reclaimableCount     int
	backupCount          int

	// Scratch space that keeps the request path free of allocations.
	event       wire.Event
	keyBuffer   []byte
	leafBuffer  []byte
	values      [resource.KindCount]resource.Value
	entryWriter peer.EntryWriter
}

// New returns the requester of host, and registers its message handlers there.
func New(host *node.Node, output Output) (*Requester, error) {
	r := &Requester{
		Node:            host,
		output:          output,
		idle:            host.NewIdleCache(),
		postponedGroups: make(map[arena.Cell]bool),
		heldBackGroups:  make(map[arena.Cell]bool),
		refusedSeals:    make(map[arena.Cell]bool),
		seals:           make(map[arena.Cell]*seal),
		refusedGroups:   container.NewQueue[arena.Cell](host.Memory.HeapBytes),
		passes:          make(map[arena.Cell]*pass),
		blocked:         network.NewWaitQueue[arena.Cell](host.Network),
		collections:     network.NewWaitQueue[*collection](host.Network),
		expedited:       network.NewWaitQueue[*collection](host.Network),
		inquiries:       newInquiryState(host),
	}
	r.collections.FinishesLists, r.collectionsByReference = true, make(map[peer.Reference]*collection)
	r.protections.byGroup, r.protections.byLock = make(map[arena.Cell]*protection), make(map[*lockRecord]*protection)
	r.sessions.byID = []*session{internalSession: {}}
	r.sessions.closing = container.NewQueue[SessionID](host.Memory.HeapBytes)
	r.inGroup.getNext, r.inSession.getNext = r.getNextInGroup, r.getNextInSession
	r.Replayer = newReplayer(r)
	for level := range r.backoffs.levels {
		r.backoffs.levels[level] = container.NewQueue[backoff](host.Memory.HeapBytes)
	}
	const initialBuckets, cellsPerBucket = 64, 16
	var errs [2]error
	r.requests, errs[0] = arena.NewIndex(host.Cells, initialBuckets, cellsPerBucket, r.hashRequestRecord)
	r.attachments, errs[1] = arena.NewAttachments(host.Cells, cellsPerBucket)
	if err := errors.Join(errs[:]...); err != nil {
		r.Close()
		return nil, err
	}
	r.ranges = rangeStore{Cells: host.Cells, Attachments: r.attachments, Tag: store.TagRange}
	r.combiner = combiner{Node: host, requester: r, rings: rings{host.Cells, r.attachments}}
	r.Delegate = newDelegate(r)
	r.registerHandlers(&host.Router)
	return r, nil
}

func (r *Requester) registerHandlers(router *peer.Router) {
	peer.HandleFrequent(router, r.handleAnswer)
	peer.Handle(router, r.handleGranted)
	peer.Handle(router, r.Replayer.handleAdopted)
	peer.Handle(router, r.handleTicket)
	peer.Handle(router, r.handleBlocking)
	peer.Handle(router, r.handleValue)
	peer.Handle(router, r.handleValueBackup)
	peer.Handle(router, r.handleSeal)
	peer.Handle(router, r.Delegate.handleDelegation)
	peer.Handle(router, r.Delegate.handleRecall)
	peer.Handle(router, r.handleRegistrationRefused)
	peer.Handle(router, r.handleUpdated)
	peer.HandleFrequent(router, r.handleReleased)
	peer.Handle(router, r.handleLocated)
	peer.Handle(router, r.handleMastered)
	peer.Handle(router, r.handleRebuilt)
	peer.Handle(router, r.handleNotMaster)
	peer.Handle(router, r.handleRetry)
	peer.Handle(router, r.handleUnmastered)
	peer.Handle(router, r.handleCollect)
	peer.Handle(router, r.handleExpediteCollection)
}

// Close unmaps the indexes.
func (r *Requester) Close() {
	r.requests.Close()
	r.attachments.Close()
}

// CountRequests returns the number of unanswered requests.
func (r *Requester) CountRequests() int {
	return r.requests.Len() + r.Replayer.table.CountBatched() - r.sessions.byID[internalSession].requestCount
}

func (r *Requester) allocateCell(tag arena.Tag) arena.Cell {
	r.Memory.RequesterCells++
	return r.Cells.Allocate(tag)
}

func (r *Requester) freeCell(cell arena.Cell) {
	r.Memory.RequesterCells--
	r.Cells.Free(cell)
}

// reserveCells reserves cellCount cells, or returns them if it is negative.
func (r *Requester) reserveCells(cellCount int) {
	r.Memory.RequesterCells += cellCount
	r.Cells.Reserve(cellCount)
}

// selectFlags returns flags if condition holds, and else none.
func selectFlags[T ~uint8 | ~uint16](condition bool, flags T) T {
	if condition {
		return flags
	}
	return 0
}
