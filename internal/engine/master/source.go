package master

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A migration is: Offer, Accept, the entries, TransferEnd, the target's Commit
// at the directory, CommitResult and MigrationEnd. The source serves the group
// until the Accept. To abort after that, it commits to itself. The directory
// accepts one commit per generation, so exactly one copy is activated.

const (
	// migrationTimeout is how long a source waits for each step of the target.
	migrationTimeout = 500 * time.Millisecond
	// An offer is larger than the group by 1/cellsPerGrowthCell and minGrowthCells, since it may grow until the answer.
	cellsPerGrowthCell = 8
	minGrowthCells     = 32
	// CapPerAbortReserve gives the memory above the record limit that a full source may reserve for its aborts.
	CapPerAbortReserve = 100
)

// MigrationResult is the end of a migration at its source.
type MigrationResult uint8

// The results.
const (
	MigrationCommitted MigrationResult = iota
	MigrationRejected                  // the target has vetoed it, and the copy is still active
	MigrationAborted
)

// Migration describes the move of one group.
type Migration struct {
	Target  view.MemberID
	Trigger placement.Trigger
	// Metric is the argument of the target's placement.Policy.AcceptsMigration.
	Metric    int64
	PinsGroup bool
	// Finish is called once, before a copy that has moved is deleted.
	Finish func(MigrationResult)
}

type outgoing struct {
	Migration
	offeredCells int
	// The directory shows that it is alive by processing its link up to probeOffset.
	directory   view.MemberID
	probeOffset uint64
	// progressAt is when the present step began.
	frozenAt, progressAt  time.Duration
	cursor                locktable.GroupCursor
	isExported, isAborted bool
	// mayBeActivated is set from the end of the transfer until the target says that it has not activated its copy.
	mayBeActivated bool
	// isUnreported is set while the copy has outlasted its directory, and the new one does not know of it.
	isUnreported bool
	// revocations must be effective before the end of the transfer.
	revocations []revocation
}

// countAnnouncementCells bounds the buffers in which a group's next master sends its key to every node with a lock.
func (m *Master) countAnnouncementCells(cellCount, keyLength int) int {
	const otherBytes = 32
	return min(cellCount, m.CountRequesters()) * (keyLength + otherBytes) / store.CellCost
}

// StartMigration offers a stable copy to another node. It reports false if that must wait for credit or memory.
func (m *Master) StartMigration(cell arena.Cell, migration Migration) bool {
	groupCopy := m.GetCopy(cell)
	group := m.Groups.Get(groupCopy.Group)
	cellCount := int(groupCopy.CellCount+groupCopy.CellCount/cellsPerGrowthCell) + minGrowthCells
	abortCells := m.countAnnouncementCells(cellCount, int(group.KeyLength))
	if m.Counters.OutgoingCount == 0 { // One announcement fits in each link's share, so a full node can always shed a group.
		abortCells = min(abortCells, int(m.CapBytes/CapPerAbortReserve/store.CellCost))
	}
	if !m.IsAlive(migration.Target) || m.Network.IsWorker(migration.Target) ||
		m.Network.IsSilent(migration.Target) || m.Network.IsDemoted(m.Self) ||
		m.Network.IsSilent(m.GetDirectory(group.Hash)) || !m.Network.HasCredit(migration.Target, network.Notice) ||
		m.Counters.OutgoingCount > 0 &&
			!m.Memory.CanAllocate(abortCells, m.Memory.Records+m.CapBytes/CapPerAbortReserve) {
		return false
	}
	started := m.startTransition(cell, &transition{
		peer: migration.Target, token: m.AllocateToken(), reservedCells: abortCells,
		outgoing: &outgoing{Migration: migration, offeredCells: cellCount, progressAt: m.Now},
	})
	started.outgoing.directory = m.GetDirectory(group.Hash)
	if started.outgoing.directory != migration.Target {
		started.outgoing.probeOffset = m.Network.Probe(started.outgoing.directory)
	}
	m.Counters.OutgoingCount++
	m.Counters.OutgoingCells += cellCount + abortCells
	network.Send(m.Network, migration.Target, peer.Offer{
		MigrationID: m.getMigrationID(started),
		Key:         m.Groups.LoadKey(group),
		CellCount:   uint32(cellCount),
		Trigger:     uint8(migration.Trigger),
		Metric:      migration.Metric,
	})
	return true
}

func (m *Master) getMigrationID(current *transition) peer.MigrationID {
	return peer.MigrationID{Reference: m.GetReference(m.GetCopy(current.cell)), Token: current.token}
}

func (m *Master) findOutgoing(id peer.MigrationID) *transition {
	if current := m.findTransition(id.Reference, Active, Frozen); current != nil && current.token == id.Token {
		return current
	}
	return nil
}

func (m *Master) handleAccept(sender view.MemberID, message peer.Accept) {
	switch current := m.findOutgoing(message.MigrationID); {
	case current == nil:
		network.Send(m.Network, sender, peer.Abort(message)) // the offer was withdrawn, or the copy was discarded
	case m.canFreeze(current):
		m.freeze(current)
	default:
		m.accepted = append(m.accepted, current)
	}
}

// canFreeze requires a sign of life from the directory, without which a frozen group could not return to service.
func (m *Master) canFreeze(current *transition) bool {
	return m.transitions[current.cell] != current || m.Network.HasProcessed(current.outgoing.directory, current.outgoing.probeOffset)
}

// CanResumeAccepted reports whether ResumeAccepted has work.
func (m *Master) CanResumeAccepted() bool { return len(m.accepted) > 0 && m.findFreezable() >= 0 }

func (m *Master) findFreezable() int { return slices.IndexFunc(m.accepted, m.canFreeze) }

// ResumeAccepted continues the migrations that have waited for their directory, while the work budget lasts.
func (m *Master) ResumeAccepted() {
	for index := m.findFreezable(); index >= 0 && m.Cells.HasWorkBudget(); index = m.findFreezable() {
		current := m.accepted[index]
		if m.accepted = slices.Delete(m.accepted, index, index+1); m.transitions[current.cell] == current {
			m.freeze(current)
		}
	}
}

func (m *Master) freeze(current *transition) {
	groupCopy := m.GetCopy(current.cell)
	if int(groupCopy.CellCount) > current.outgoing.offeredCells {
		m.abortMigration(current)
		return
	}
	groupCopy.State, current.outgoing.frozenAt = Frozen, m.Now
	m.Parked.retrySilentWaitsOf(m.GetReference(groupCopy))
	current.outgoing.cursor = m.Table.NewGroupCursor(current.cell, m.GetIndexLimit(m.Groups.Get(groupCopy.Group)))
	if groupCopy.flags&isSealed != 0 {
		network.Send(m.Network, current.peer, peer.SealCopy{Reference: m.GetReference(groupCopy), Filter: m.Seals.filters[current.cell]})
	}
	m.continueExport(current)
}

// continueExport sends the entries of a frozen copy. After an abort
// it sends none, but still prepares the copy for its own activation.
func (m *Master) continueExport(current *transition) {
	migration, groupCopy := current.outgoing, m.GetCopy(current.cell)
	if migration.isExported {
		return
	}
	migration.progressAt = m.Now
	reference, receiver := m.GetReference(groupCopy), current.peer
	if migration.isAborted {
		receiver = 0
	}
	for hasBudget := true; !migration.isExported; hasBudget = m.Cells.HasWorkBudget() {
		if !hasBudget || !m.Network.HasCredit(receiver, network.Bulk) {
			m.transfers.Add(receiver, network.Bulk, current.transitionKey)
			return
		}
		network.Send(m.Network, receiver, peer.Entries{Reference: reference, Payload: m.exportEntries(current)})
	}
	if migration.isAborted {
		m.sendCommit(current)
		return
	}
	if m.Backups.canEndTransfer(current) {
		m.sendTransferEnd(current)
	} else {
		m.Backups.exported = append(m.Backups.exported, current)
	}
}

func (m *Master) sendTransferEnd(current *transition) {
	migration, groupCopy := current.outgoing, m.GetCopy(current.cell)
	end := peer.TransferEnd{Reference: m.GetReference(groupCopy), KeepsValues: groupCopy.flags&keepsValues != 0}
	end.IsPinned = migration.PinsGroup || groupCopy.IsPinned() && migration.Trigger == placement.TriggerOperator
	if m.Policy != nil {
		end.PolicyState = m.Policy.EncodeMigrationState(groupCopy)
	}
	migration.mayBeActivated = true
	network.Send(m.Network, current.peer, end)
}

// exportEntries returns the next payload of a frozen copy.
func (m *Master) exportEntries(current *transition) []byte {
	for !m.entryWriter.IsFull() {
		queue, isFound := m.Table.Export(&current.outgoing.cursor, &m.entry)
		if !isFound {
			current.outgoing.isExported = true
			break
		}
		current.addQueue(queue)
		current.noteValues(&m.entry)
		current.addOwner(m.entry.Owner)
		if m.entryWriter.Append(&m.entry); m.entry.Value != nil {
			m.Backups.revokeExportedBackup(current, &m.entry)
		}
	}
	return m.entryWriter.TakePayload()
}

func (m *Master) handleReject(_ view.MemberID, message peer.Reject) {
	if current := m.findOutgoing(message.MigrationID); current != nil {
		m.endTransition(current.cell, MigrationRejected)
	}
}

func (m *Master) handleMigrationEnd(_ view.MemberID, message peer.MigrationEnd) {
	switch current := m.findOutgoing(message.MigrationID); {
	case current == nil:
	case message.IsCommitted:
		m.Counters.MigrationCounts[current.outgoing.Trigger]++
		m.Counters.MigrationPause += m.Now - current.outgoing.frozenAt
		m.endTransition(current.cell, MigrationCommitted)
		m.deleteCopy(current.cell)
	default:
		current.outgoing.mayBeActivated = false
		m.abortMigration(current)
	}
}

// abortMigration ends an outgoing migration without the target's help.
func (m *Master) abortMigration(current *transition) {
	if current.outgoing.isAborted {
		return
	}
	current.outgoing.isAborted = true
	network.Send(m.Network, current.peer, peer.Abort{MigrationID: m.getMigrationID(current)})
	switch {
	case m.GetCopy(current.cell).State == Active:
		m.endTransition(current.cell, MigrationAborted)
	case current.outgoing.isExported:
		m.sendCommit(current)
	default:
		m.transfers.Schedule(current.transitionKey)
	}
}

// checkMigrations repeats postponed commits and aborts migrations whose target is slow.
func (m *Master) checkMigrations() {
	for _, current := range m.listTransitions() {
		if current.mustRecommit {
			m.sendCommit(current)
		} else if current.outgoing != nil && m.Now-current.outgoing.progressAt > migrationTimeout {
			m.Network.Probe(current.peer) // a silent target then becomes a suspect
			m.abortMigration(current)
		}
	}
}
