package query

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file assembles a dump on the asking node.

// dumpEntryCost is the memory that an entry is charged, with its command.
const dumpEntryCost = 224

type dump struct {
	wire.LockDump
	entries []dumpEntry
	master  view.MemberID
	// isOutdated is set if an entry's worker has left the view. Its successor may have the lock.
	isOutdated       bool
	isDescribing     bool
	undescribedCount int
	// silentCount is the part of undescribedCount that belongs to other nodes that are demoted, or have lately left a dump unanswered.
	silentCount int
	labelBytes  int
}

type dumpEntry struct {
	wire.LockEntry
	owner         view.MemberID
	lockID        uint32
	requestedMode resource.Mode
	state         peer.LockState
	memberIndex   uint8
	isCarrier     bool
	isSilent      bool
}

// entryReference names an entry of the dump of the query with token.
type entryReference struct{ token, index uint32 }

func (s *Service) clearDump(cleared *dump) {
	*s.Memory.HeapBytes -= len(cleared.entries)*dumpEntryCost + cleared.labelBytes
	*cleared = dump{}
}

func (s *Service) handleQueryEntry(_ view.MemberID, message peer.QueryEntry) {
	pending, member := s.findQuery(message.Token), s.View.FindMember(message.Owner)
	switch {
	case pending == nil:
		return
	case member == nil && s.IsWorker && message.Node != 0:
		member = &view.Member{ID: message.Owner, Node: message.Node, Name: string(message.Host)}
	case member == nil:
		pending.dump.isOutdated = pending.dump.isOutdated || message.Node != 0
		return
	}
	s.addEntry(&pending.dump, dumpEntry{
		LockEntry: wire.LockEntry{
			Node: member.Node, Host: member.Name, Mode: message.Mode, Ticket: message.Ticket, Range: message.Range,
		},
		owner:         member.ID,
		lockID:        message.LockID,
		requestedMode: message.RequestedMode,
		isCarrier:     message.IsCarrier,
		isSilent:      (member.IsDemoted() || s.Now < s.silentUntil[member.ID]) && member.ID != s.Self,
	})
}

// addEntry reports false if it has only counted the entry.
func (s *Service) addEntry(result *dump, entry dumpEntry) bool {
	if count := len(result.entries); count >= maxDumpEntries || count >= minDumpEntries && !s.Memory.CanAllocate(0, s.Memory.Rebuild) {
		result.OmittedCount++
		return false
	}
	*s.Memory.HeapBytes += dumpEntryCost
	result.entries = append(result.entries, entry)
	return true
}

// describeMembers adds an entry for each further lock that the entry of a carrier stands for.
func (s *Service) describeMembers(pending *query, carrier dumpEntry, memberCount uint8) {
	carrier.isCarrier, carrier.isSilent = false, false
	for carrier.memberIndex = 1; carrier.memberIndex < memberCount; carrier.memberIndex++ {
		if index := len(pending.dump.entries); s.addEntry(&pending.dump, carrier) {
			pending.dump.undescribedCount++
			s.descriptions.Add(s.findDescriber(pending, carrier.owner), network.Bulk, entryReference{pending.message.Token, uint32(index)})
		}
	}
}

// describeEntries asks each entry's node for what only it knows.
func (s *Service) describeEntries(pending *query) {
	pending.dump.isDescribing, pending.deadline = true, s.Now+describeTimeout
	pending.dump.undescribedCount = len(pending.dump.entries)
	for index, entry := range pending.dump.entries {
		s.descriptions.Add(s.findDescriber(pending, entry.owner), network.Bulk, entryReference{pending.message.Token, uint32(index)})
		if entry.isSilent {
			pending.dump.silentCount++
		}
	}
	s.finishIfDescribed(pending)
}

// finishIfDescribed also shortens the wait once only silent nodes have yet to answer.
func (s *Service) finishIfDescribed(pending *query) {
	switch pending.dump.undescribedCount {
	case 0:
		s.finishQuery(pending, nil)
	case pending.dump.silentCount:
		pending.deadline = min(pending.deadline, s.Now+silentDescribeTimeout)
	}
}

// recordSilentOwners follows the timeout of the descriptions of result.
func (s *Service) recordSilentOwners(result *dump) {
	maps.DeleteFunc(s.silentUntil, func(_ view.MemberID, end time.Duration) bool { return end <= s.Now })
	for _, entry := range result.entries {
		if entry.state == peer.LockUndescribed && !entry.isSilent {
			s.silentUntil[entry.owner] = s.Now + silenceRetention
		}
	}
}

// findDescriber returns the member that gets the questions about the locks of owner.
func (s *Service) findDescriber(pending *query, owner view.MemberID) view.MemberID {
	if s.IsWorker && !s.IsAlive(owner) {
		return pending.dump.master
	}
	return owner
}

func (s *Service) sendDescribe(reference entryReference) {
	if pending := s.findQuery(reference.token); pending != nil {
		entry := &pending.dump.entries[reference.index]
		message := peer.Describe{
			Hash: pending.message.Hash, FileIndex: pending.message.File.Index, Kind: pending.message.Kind,
			Token: reference.token, EntryIndex: reference.index, LockID: entry.lockID, MemberIndex: entry.memberIndex,
		}
		receiver := s.findDescriber(pending, entry.owner)
		if receiver != entry.owner {
			message.Worker = entry.owner
		}
		network.Send(s.Network, receiver, message)
	}
}

func (s *Service) handleDescription(_ view.MemberID, message peer.Description) {
	if message.Worker != 0 {
		s.relayDescription(message)
		return
	}
	pending := s.findQuery(message.Token)
	if pending == nil || int(message.EntryIndex) >= len(pending.dump.entries) {
		return
	}
	if described := pending.dump.entries[message.EntryIndex]; described.memberIndex == 0 {
		s.describeMembers(pending, described, message.MemberCount)
	}
	entry := &pending.dump.entries[message.EntryIndex]
	isListed := func(other dumpEntry) bool {
		return other.owner == entry.owner && other.lockID == message.GetRegisteredID()
	}
	if message.GetRegisteredID() != 0 && !slices.ContainsFunc(pending.dump.entries, isListed) {
		entry.lockID, entry.memberIndex, entry.isCarrier = message.GetRegisteredID(), 0, false
		s.descriptions.Add(s.findDescriber(pending, entry.owner), network.Bulk, entryReference{message.Token, message.EntryIndex})
		return
	}
	entry.state, entry.PID, entry.Command = message.State, int32(message.PID), string(message.Command)
	entry.Holder = wire.Holder{User: string(message.User), Labels: wire.Labels(message.Labels)}
	*s.Memory.HeapBytes += len(message.Labels)
	pending.dump.labelBytes += len(message.Labels)
	entry.Sequence, entry.AgeSeconds, entry.WasReplayed = message.Sequence, int64(message.AgeSeconds), message.WasReplayed
	entry.WasConverted = entry.owner == s.Self && s.requester.Inspector.WasConverted(entry.lockID)
	pending.dump.undescribedCount--
	if delete(s.silentUntil, entry.owner); entry.isSilent {
		pending.dump.silentCount--
	}
	s.finishIfDescribed(pending)
}

func (d *dump) buildResult() wire.LockDump {
	result := d.LockDump
	result.Granted, result.Waiting = []wire.LockEntry{}, []wire.LockEntry{}
	for _, entry := range d.entries {
		if entry.isCarrier && entry.state == peer.LockUndescribed {
			result.OmittedCount++ // only its silent node knows the number of its members
		}
		// A range that is gone may have been replaced by its pieces, so its bytes may have been locked throughout.
		if entry.state == peer.LockGone && (entry.Range == nil || entry.requestedMode != resource.NoMode) {
			continue
		}
		// At the master, a new request that waits holds NL.
		if entry.requestedMode == resource.NoMode || entry.Mode != resource.NL || entry.state == peer.LockGranted {
			holder := entry.LockEntry
			holder.Ticket = 0
			result.Granted = append(result.Granted, holder)
		}
		if entry.Ticket != 0 {
			waiter := entry.LockEntry
			waiter.Mode, waiter.Sequence, waiter.AgeSeconds, waiter.WasReplayed = entry.requestedMode, 0, 0, false
			result.Waiting = append(result.Waiting, waiter)
		}
	}
	slices.SortStableFunc(result.Granted, func(first, second wire.LockEntry) int {
		return cmp.Compare(first.Sequence, second.Sequence)
	})
	slices.SortFunc(result.Waiting, func(first, second wire.LockEntry) int {
		return cmp.Compare(first.Ticket, second.Ticket)
	})
	return result
}
