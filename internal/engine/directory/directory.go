// Package directory is the role that knows, for the groups of a node's hash shards, who masters each and who uses it.
//
// lookup.go answers requesters and decides migrations. orphan.go and assign.go have the groups of a dead
// master rebuilt, and takeover.go lets the same happen for one that is only demoted. backup.go logs each change to the shard's
// backup, and results.go holds the answers until that, or the arbiter of arbiter.go, has acknowledged. earlyforward.go
// and missingusers.go have the exception. copysender.go and copyreceiver.go copy whole shards. shard.go and round.go confirm or rebuild the entries of a shard that has changed hands.
//
// Invariants:
//   - Each change of a group's master takes a new generation, above every earlier one of its shard.
//   - In a complete shard, an entry's users include every node that has, or without another lookup could get, a lock in the group,
//     unless the entry has the flag mayLackUsers.
//   - A shard that is not complete rebuilds and creates no group.
//   - A complete copy of a shard that has not been bypassed has each change that a result has revealed, except the users of early forwards.
package directory

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Directory is the directory role of one node.
type Directory struct {
	*node.Node
	// TakeoverCount counts the groups that have been taken from a demoted master.
	TakeoverCount uint64

	shards          []shardState
	rounds          []*round
	stateCounts     [entryStateCount]int
	unmasteredCount int
	scan            scanState
	sweep           sweepState

	// orphans holds the groups in the state entryOrphaned.
	orphans network.WaitQueue[arena.Cell]
	// placedCount counts those that Place has assigned since the last housekeeping, and maxOrphanCount the most in this recovery.
	placedCount, maxOrphanCount int
	// assignedCells and assignedRequestBytes are sums over the assigned groups.
	assignedCells, assignedRequestBytes int
	// postponed is sorted by hash.
	postponed []peer.LookupID
	claims    map[arena.Cell]*peer.Intents // by group

	results  resultQueue
	sender   copySender
	receiver copyReceiver
	arbiter  arbiter
	encoder  peer.Coder
	// mustUpdateRounds is set until the rounds and the scan have followed the end of a wait for a copy, or a new need for users.
	mustUpdateRounds bool

	sortedUsers map[*entryRecord][]view.MemberID
	userBuffer  peer.MemberList
}

// New returns the directory of host, and registers its message handlers there.
func New(host *node.Node) *Directory {
	d := &Directory{
		Node:        host,
		shards:      make([]shardState, len(host.View.Shards)),
		orphans:     network.NewWaitQueue[arena.Cell](host.Network),
		sortedUsers: make(map[*entryRecord][]view.MemberID),
		claims:      make(map[arena.Cell]*peer.Intents),
	}
	d.results = resultQueue{links: host.Network, heapBytes: host.Memory.HeapBytes}
	d.sender = copySender{Node: host, source: d, copies: make([]outgoingCopy, len(d.shards)), barriers: make([]barrier, len(d.shards))}
	d.sender.earlyCounts = make([]uint8, len(d.shards))
	d.receiver = copyReceiver{Node: host, store: d, copies: make([]incomingCopy, len(d.shards)), queue: network.NewWaitQueue[uint16](host.Network)}
	d.arbiter = arbiter{links: host.Network, bypassed: make(map[uint16]peer.CopyVersion)}
	router := &host.Router
	peer.Handle(router, d.handleLookup)
	peer.Handle(router, d.handleBounce)
	peer.Handle(router, d.handleDecline)
	peer.Handle(router, d.handleRemove)
	peer.Handle(router, d.handleForget)
	peer.Handle(router, d.handleCommit)
	peer.Handle(router, d.handleAssignResult)
	peer.Handle(router, d.handleReport)
	peer.Handle(router, d.handleEarlyUser)
	peer.Handle(router, d.handleInquiry)
	peer.Handle(router, d.handleClaim)
	peer.Handle(router, d.handleCopyRequest)
	peer.Handle(router, d.receiver.handleCopyEnd)
	peer.Handle(router, d.arbiter.handleBypass)
	peer.Handle(router, d.arbiter.handleCopyCheck)
	peer.Handle(router, d.handleEntryCopy)
	peer.Handle(router, d.handleEntryUpdate)
	peer.Handle(router, d.handleEntryRemoval)
	return d
}

// CountEntries returns the number of entries, with the copied ones.
func (d *Directory) CountEntries() (total int) {
	for _, count := range d.stateCounts {
		total += count
	}
	return total
}

// CountRecovering returns the number of shards and groups that are not in service.
func (d *Directory) CountRecovering() int {
	count := d.CountEntries() - d.stateCounts[entryMastered]
	for _, current := range d.rounds {
		if count += current.incompleteCount; current.needsUsers {
			count += d.countIncompleteEntries(current)
		}
	}
	return count
}

// CountUnmastered returns the number of shards and groups that wait for memory.
func (d *Directory) CountUnmastered() int {
	count := d.unmasteredCount
	for _, current := range d.rounds {
		for _, index := range current.shardIndexes {
			if d.shards[index].wasTooLarge {
				count++
			}
		}
	}
	return count
}

// CheckAccounting returns an error if a counter disagrees with the records. It visits every record.
func (d *Directory) CheckAccounting() error {
	var counts [entryStateCount]int
	for cell, tag := range d.Cells.All() {
		if tag == store.TagEntry {
			counts[arena.Get[entryRecord](d.Cells, cell, tag).state]++
		}
	}
	if counts != d.stateCounts {
		return fmt.Errorf("the directory has %v entries by state, but counts %v", counts, d.stateCounts)
	}
	return nil
}
