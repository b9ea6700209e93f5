// Package master is the role that keeps the grant and wait queues of a node's groups.
//
// A request enters through acquire.go, or through lookup.go if it came by way of the directory. Package
// locktable decides it. source.go, target.go and rebuild.go move copies of groups between nodes.
// claim.go, partial.go and superseded.go let a group be taken from a master that is only demoted.
// backup.go and revocation.go let a value block outlast its master.
//
// Invariants:
//   - Only a copy in the state Active grants anything, and the directory activates one copy for each generation.
//   - Every request is answered, in a later step if it is parked, or redirected with NotMaster.
//   - A downgrade or a release needs no memory, and is never refused.
package master

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/standby"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Policy is told of the use of groups, and keeps its own state in each Copy.
type Policy interface {
	// RecordAccess counts a request of user for the file with fileIndex. It may start a migration.
	RecordAccess(cell arena.Cell, groupCopy *Copy, user view.MemberID, fileIndex uint16)
	// EncodeMigrationState returns the state that LoadMigrationState takes on the target.
	EncodeMigrationState(groupCopy *Copy) []byte
	LoadMigrationState(groupCopy *Copy, state []byte)
}

// Counters holds the master's statistics.
type Counters struct {
	GroupCount   int64
	RebuiltCount uint64
	// PartialGrantCount counts the requests that partial copies have served.
	PartialGrantCount uint64
	// MigrationCounts counts the groups that have left, and MigrationPause sums the time for which they were frozen.
	MigrationCounts [placement.TriggerCount]uint64
	MigrationPause  time.Duration
	// AcceptedOfferCount counts the migrations that the node has accepted as their target.
	AcceptedOfferCount uint64
	// OutgoingCount and OutgoingCells describe the migrations of which the node is the source.
	OutgoingCount, OutgoingCells int
}

// Master is the master role of one node. It decides requests, and moves and rebuilds copies. Its components have the other jobs.
type Master struct {
	copyTable
	Counters Counters
	// Policy may be nil.
	Policy Policy
	// IsHandingOver is set once the daemon is about to restart. The node then accepts no migration, and
	// declines new groups.
	IsHandingOver bool

	Parked     ParkedRequests
	Seals      Seals
	Delegator  Delegator
	Backups    ValueBackups
	Purger     Purger
	Idle       IdleCopies
	Doubts     Doubts
	EarlyUsers EarlyUsers
	Claims     Claims

	// transitions holds the migration or rebuild of each copy that has one.
	transitions      map[arena.Cell]*transition
	accepted         []*transition // the migrations that wait for canFreeze
	partialCount     int
	compact          compactState
	expansions       expansionQueue
	lastTransitionID uint32
	largeGroups      *standby.Groups
	reservations     *standby.Reservations

	// These hold the work that waits for credit or for a later step.
	queues    network.WaitQueue[arena.Cell]
	transfers network.WaitQueue[transitionKey]
	discards  network.WaitQueue[*discard]

	entryWriter peer.EntryWriter
	entry       peer.Entry
	// adoptedLocks holds the locks of one Replay until they are announced.
	adoptedLocks []arena.Cell
}

// New returns the master of host, and registers its message handlers there.
func New(host *node.Node) (*Master, error) {
	m := &Master{
		largeGroups:  standby.NewGroups(host),
		reservations: standby.NewReservations(host),
		transitions:  make(map[arena.Cell]*transition),
		queues:       network.NewWaitQueue[arena.Cell](host.Network),
		transfers:    network.NewWaitQueue[transitionKey](host.Network),
		expansions:   newExpansionQueue(host.Network),
		discards:     network.NewWaitQueue[*discard](host.Network),
	}
	table, err := locktable.New(host.Cells, (*tableListener)(m))
	if err != nil {
		return nil, err
	}
	copies := copyTable{host, table}
	m.copyTable = copies
	m.Parked = newParkedRequests(copies, m, &m.Seals)
	m.Seals = Seals{copyTable: copies, host: m, parked: &m.Parked, delegator: &m.Delegator, filters: make(map[arena.Cell]resource.Filter)}
	m.Delegator = newDelegator(host, table, m, &m.Parked, &m.Seals)
	m.Backups = ValueBackups{copyTable: copies, host: m, parked: &m.Parked, transitions: m.transitions}
	m.Purger = Purger{copyTable: copies, host: m, parked: &m.Parked}
	m.Idle = IdleCopies{copyTable: copies, host: m, cache: host.NewIdleCache(), unused: container.NewQueue[unusedCopy](host.Memory.HeapBytes)}
	m.Doubts = Doubts{Node: host, byShard: make(map[int]doubt)}
	m.EarlyUsers = EarlyUsers{node: host}
	m.Claims.initialize(copies, m, &m.Parked, &m.Counters)
	m.registerHandlers(&host.Router)
	return m, nil
}

func (m *Master) registerHandlers(router *peer.Router) {
	peer.HandleFrequent(router, m.handleAcquire)
	peer.Handle(router, m.handleUpdate)
	peer.HandleFrequent(router, m.handleRelease)
	peer.Handle(router, m.handleAcknowledge)
	peer.Handle(router, m.Delegator.handleDelegationRequest)
	peer.Handle(router, m.Delegator.handleRecalled)
	peer.Handle(router, m.handleRegister)
	peer.Handle(router, m.handleReplay)
	peer.Handle(router, m.handleForward)
	peer.Handle(router, m.handleCreate)
	peer.Handle(router, m.handleOffer)
	peer.Handle(router, m.handleAccept)
	peer.Handle(router, m.handleReject)
	peer.Handle(router, m.handleEntries)
	peer.Handle(router, m.handleSealCopy)
	peer.Handle(router, m.Seals.handleSavedSeal)
	peer.Handle(router, m.handleTransferEnd)
	peer.Handle(router, m.handleCommitResult)
	peer.Handle(router, m.handleMigrationEnd)
	peer.Handle(router, m.handleAbort)
	peer.Handle(router, m.handleAssign)
	peer.Handle(router, m.handleExpediteRebuild)
	peer.Handle(router, m.handleKeyRequest)
	peer.Handle(router, m.handleCollectEnd)
	peer.Handle(router, m.Claims.handleClaimed)
	peer.Handle(router, m.handleSuperseded)
}

// RunHousekeeping does the master's timed work.
func (m *Master) RunHousekeeping() {
	m.checkMigrations()
	m.Claims.repeatClaims()
	m.Claims.runReadOnlyAttempts()
	m.Backups.startBackupScanIfDue()
	m.largeGroups.RunHousekeeping()
	m.reservations.RunHousekeeping()
	m.Idle.listUnused()
}

// Close unmaps the indexes.
func (m *Master) Close() { m.Table.Close() }

// PrefetchLocks loads what the given acquisitions, updates and releases of sender will read.
func (m *Master) PrefetchLocks(sender view.MemberID, messages []*peer.Encoded) {
	var hashes, lockIDs [store.BatchLength]uint32
	var files [store.BatchLength]uint16
	for index, message := range messages {
		hashes[index], lockIDs[index], files[index] = message.Peek()
		m.Groups.PrefetchBucket(hashes[index])
		m.Table.PrefetchLock(sender, lockIDs[index])
	}
	cells := m.Groups.Prefetch(hashes[:len(messages)], store.PartCopy)
	for index, message := range messages {
		if message.Type != peer.TypeAcquire {
			m.Cells.Prefetch(m.Table.GetLockCandidate(sender, lockIDs[index]), 1)
			cells[index] = 0
		} else if cells[index] != 0 {
			cells[index] = m.Groups.Get(cells[index]).Copy
			m.Table.PrefetchFile(cells[index], files[index])
		}
	}
	for index, cell := range cells {
		if cell != 0 {
			m.Cells.Prefetch(m.Table.GetFileCandidate(cell, files[index]), 1)
		}
	}
}
