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
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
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

// Requester is the requester role of one node. Its own methods are the path of a request and of a release.
type Requester struct {
	recordTable
	Counters Counters
	// Waits, if not nil, is told of the waiting requests that have an owner.
	Waits WaitObserver

	Delegate     Delegate
	Replayer     Replayer
	Collector    Collector
	Inquirer     Inquirer
	Protector    Protector
	UnsentStores UnsentStores
	Reclaimer    Reclaimer
	Backoffs     Backoffs
	Inspector    Inspector
	combiner     combiner
	backups      backupStore

	output Output
	idle   node.IdleCache
	seals  map[arena.Cell]*seal // by group
	// refusedSeals holds the groups whose seal lock has been refused since the last housekeeping.
	refusedSeals map[arena.Cell]bool
	// postponedGroups holds the groups that stay blocked until the next housekeeping.
	postponedGroups map[arena.Cell]bool
	// refusedGroups holds the groups with refused registrations.
	refusedGroups container.Queue[arena.Cell]

	// passes holds the unfinished pass of each group that has one.
	passes     map[arena.Cell]*pass
	blocked    network.WaitQueue[arena.Cell] // groups
	relocation relocationState

	// unreservedValueCount counts the copies of value blocks that are in flight for locks without lockReadsValue.
	unreservedValueCount int

	// Scratch space that keeps the request path free of allocations.
	event     wire.Event
	keyBuffer []byte
}

// New returns the requester of host, and registers its message handlers there.
func New(host *node.Node, output Output) (*Requester, error) {
	r := &Requester{
		output:          output,
		idle:            host.NewIdleCache(),
		postponedGroups: make(map[arena.Cell]bool),
		refusedSeals:    make(map[arena.Cell]bool),
		seals:           make(map[arena.Cell]*seal),
		refusedGroups:   container.NewQueue[arena.Cell](host.Memory.HeapBytes),
		passes:          make(map[arena.Cell]*pass),
		blocked:         network.NewWaitQueue[arena.Cell](host.Network),
	}
	records := &r.recordTable
	if err := records.open(host); err != nil {
		return nil, err
	}
	r.Delegate, r.Replayer, r.Collector = newDelegate(r), newReplayer(r), newCollector(r)
	r.Inquirer, r.Backoffs = newInquirer(records), newBackoffs(host, r.endBackoff)
	r.Protector = newProtector(records, r, &r.Backoffs)
	r.UnsentStores = newUnsentStores(records, r, &r.Protector)
	r.Reclaimer, r.Inspector = Reclaimer{recordTable: records, requester: r}, Inspector{records, r}
	r.combiner, r.backups = combiner{Node: host, requester: r, rings: rings{host.Cells, r.attachments}}, backupStore{recordTable: records}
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
	peer.Handle(router, r.backups.handleValueBackup)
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
	peer.Handle(router, r.Collector.handleCollect)
	peer.Handle(router, r.Collector.handleExpediteCollection)
}

// CountRequests returns the number of unanswered requests.
func (r *Requester) CountRequests() int {
	return r.requests.Len() + r.Replayer.table.CountBatched() - r.sessions.byID[internalSession].requestCount
}

// selectFlags returns flags if condition holds, and else none.
func selectFlags[T ~uint8 | ~uint16](condition bool, flags T) T {
	if condition {
		return flags
	}
	return 0
}
