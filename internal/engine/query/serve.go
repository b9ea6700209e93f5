package query

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// A dump lists at most maxDumpEntries locks, and at least minDumpEntries even on a full node.
	maxDumpEntries = 2048
	minDumpEntries = 16
	// entryBytes is the memory that a master needs free for each, and maxCountCount the dumps that it counts at once.
	entryBytes    = 64
	maxCountCount = 16
)

func (s *Service) endQuery(id peer.QueryID, result peer.QueryResult) {
	network.Send(s.Network, id.Origin, peer.QueryEnd{Token: id.Token, Result: result})
}

// findNodeNumber returns zero unless id is a member.
func (s *Service) findNodeNumber(id view.MemberID) uint32 {
	if member := s.View.FindMember(id); member != nil {
		return member.Node
	}
	return 0
}

// findAbsentNode returns a node whose locks the copy of group lacks, or zero. It prefers that of origin, which may need only its own.
func (s *Service) findAbsentNode(group arena.Cell, origin view.MemberID) uint32 {
	if number := s.findNodeNumber(origin); s.master.LacksNode(group, number) {
		return number
	}
	return s.findNodeNumber(s.master.GetAbsentUser(group))
}

// handleQuery passes a query from the directory to the group's master.
func (s *Service) handleQuery(_ view.MemberID, message peer.Query) {
	switch master, generation, result := s.directory.RouteQuery(&message); {
	case result == peer.QueryNoMaster && message.Action == peer.ActionDump:
		s.directory.SendEmptyDump(&message)
	case result != peer.QueryDone:
		network.Send(s.Network, message.Origin, peer.QueryEnd{Token: message.Token, Result: result, AbsentNode: s.findNodeNumber(master)})
	case !s.Network.HasCredit(master, network.Notice):
		s.endQuery(message.QueryID, peer.QueryRetry)
	default:
		s.directory.ForwardQuery(master, peer.QueryMaster{Query: message, Generation: generation})
	}
}

func (s *Service) handleQueryMaster(_ view.MemberID, message peer.QueryMaster) {
	cell, groupCopy := s.master.FindActiveCopy(peer.Reference{Hash: message.Hash, Generation: message.Generation})
	id, action, target := message.QueryID, message.Action, message.Target
	switch {
	case groupCopy == nil || action != peer.ActionDump && !s.master.IsStable(cell),
		message.Range != nil && s.master.IsPartial(cell):
		s.endQuery(id, peer.QueryRetry)
	case s.master.Seals.IsInChild(cell, message.File):
		// A replay may yet move the absent user's locks into the child.
		absentNode := s.findAbsentNode(cell, id.Origin)
		network.Send(s.Network, id.Origin, peer.QueryEnd{Token: id.Token, Result: peer.QueryRedirected, AbsentNode: absentNode})
	case action == peer.ActionDump:
		s.sendDump(cell, &message.Query)
	case target != 0 && !s.IsAlive(target):
		s.endQuery(id, peer.QueryDeclined)
	case target == 0 || target == s.Self:
		s.master.SetPinned(cell, action == peer.ActionPin || action == peer.ActionMove && groupCopy.IsPinned())
		s.endQuery(id, peer.QueryDone)
	default:
		migration := master.Migration{
			Target: target, Trigger: placement.TriggerOperator, PinsGroup: action == peer.ActionPin,
		}
		migration.Finish = func(result master.MigrationResult) { s.endQuery(id, migrationResults[result]) }
		if !s.master.StartMigration(cell, migration) {
			s.endQuery(id, peer.QueryRetry)
		}
	}
}

var migrationResults = [...]peer.QueryResult{
	master.MigrationCommitted: peer.QueryDone,
	master.MigrationRejected:  peer.QueryDeclined,
	master.MigrationAborted:   peer.QueryRetry,
}

// count counts the locks of a resource whose dump is incomplete.
type count struct {
	id     peer.QueryID
	end    peer.QueryEnd
	cursor arena.Cursor
	// omittedCount starts at minus the number of listed locks.
	omittedCount int
}

// sendDump sends the entries in one step, so that they describe one moment.
func (s *Service) sendDump(group arena.Cell, message *peer.Query) {
	id, address := message.QueryID, locktable.Address{Group: group, File: message.File, Kind: message.Kind}
	delegateCount := s.master.Delegator.RecallResource(address)
	if delegateCount > 0 && !message.SkipsDelegates ||
		!s.Network.HasCredit(id.Origin, network.Reply) || s.counts.Len() >= maxCountCount {
		s.endQuery(id, peer.QueryRetry)
		return
	}
	table := s.master.Table
	limit := int(min(max((s.Memory.Rebuild-s.Memory.GetUsedBytes())/entryBytes, minDumpEntries), maxDumpEntries))
	started := &count{id: id, end: peer.QueryEnd{Token: id.Token, IsPinned: s.master.GetCopy(group).IsPinned()}}
	started.end.OmittedCount = uint32(delegateCount) // each may hold a lock
	started.end.AbsentNode = s.findAbsentNode(group, id.Origin)
	var cells []arena.Cell
	if message.Range != nil {
		holder := locktable.Holder{Owner: id.Origin, Range: message.Range}
		request := locktable.Request{Address: address, Holder: holder, Mode: message.Mode}
		cells = table.ListConflictingRanges(&request, 2*maxDumpEntries) // further conflicts are not counted
		cells, started.omittedCount = cells[:min(len(cells), limit)], len(cells)-limit
	} else if cells = table.ListLocks(address, limit); len(cells) == limit {
		started.omittedCount = -limit
		table.Cursors.Set(&started.cursor, table.GetFirstLock(address))
	}
	for _, cell := range cells {
		entry := table.DescribeLock(cell)
		if entry.IsUnacknowledged {
			entry.Ticket = 0
		}
		sent := peer.QueryEntry{
			Token: id.Token, Owner: entry.Owner, LockID: entry.LockID, IsCarrier: entry.Options&peer.OptionCombined != 0,
			Mode: entry.Mode, RequestedMode: entry.RequestedMode, Ticket: entry.Ticket, Range: entry.Range,
		}
		if worker := s.View.Workers.Find(entry.Owner); worker != nil {
			sent.Node, sent.Host = worker.Node, []byte(worker.Name)
		}
		network.Send(s.Network, id.Origin, sent)
	}
	s.continueCount(started)
}

func (s *Service) continueCount(current *count) {
	table := s.master.Table
	for cell := table.Cursors.Take(&current.cursor); cell != 0; {
		cell = table.GetNextLock(cell)
		current.omittedCount++
		if !s.Cells.HasWorkBudget() {
			table.Cursors.Set(&current.cursor, cell)
			s.counts.Schedule(current)
			return
		}
	}
	current.end.OmittedCount += uint32(max(current.omittedCount, 0))
	network.Send(s.Network, current.id.Origin, current.end)
}

func (s *Service) handleDescribe(sender view.MemberID, message peer.Describe) {
	if message.Worker != 0 && !s.IsWorker {
		s.relayDescribe(sender, message)
		return
	}
	details := s.requester.Inspector.DescribeLock(&message)
	network.Send(s.Network, sender, peer.Description{
		Token: message.Token, EntryIndex: message.EntryIndex, LockDetails: details, Worker: message.Worker,
	})
}
