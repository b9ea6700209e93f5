package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/intent"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A rebuild is served in part as soon as it lacks only users that it can omit: demoted ones whom the previous master's claim
// bounds, and those with a successor, which may have anything. The partial copy grants at once what the missing users cannot
// conflict with, takes replays and applies releases. Its queues stand still, and all other requests are parked.
// The rebuild ends as any other when each missing user has answered or has left the view.

// IsPartial reports whether a copy is served although it lacks the locks of some users.
func (m *Master) IsPartial(cell arena.Cell) bool {
	return m.partialCount > 0 && m.findPartial(cell) != nil
}

func (m *Master) findPartial(cell arena.Cell) *rebuild {
	if current := m.transitions[cell]; current != nil && current.rebuild != nil && current.rebuild.isPartial {
		return current.rebuild
	}
	if set := m.compact.findSet(m.compact.predecessors[cell]); set != nil {
		return &set.shared
	}
	return nil
}

// GetAbsentUser returns a node whose locks a partial copy lacks, or zero.
func (m *Master) GetAbsentUser(cell arena.Cell) view.MemberID {
	if partial := m.findPartial(cell); partial != nil && len(partial.awaited) > 0 {
		return partial.awaited[0]
	}
	return 0
}

// lacksUser reports whether a copy is partial and has yet to get the locks of user.
func (m *Master) lacksUser(cell arena.Cell, user view.MemberID) bool {
	return m.IsPartial(cell) && slices.Contains(m.findPartial(cell).awaited, user)
}

func (m *Master) canOmit(state *rebuild, user view.MemberID) bool {
	return m.IsReplaced(user) || intent.CanOmit(state.claim, m.View, user)
}

// CountPartial returns the number of partial copies.
func (m *Master) CountPartial() int { return m.partialCount }

func (m *Master) startPartialService(current *transition) {
	state := current.rebuild
	for _, user := range state.awaited {
		if m.IsReplaced(user) {
			state.bound = intent.NewFullBound()
		} else {
			state.bound.AddUser(state.claim, intent.FindIntents(state.claim, m.View, user))
		}
	}
	state.isPartial = true
	m.partialCount++
	m.RecordRebuild(m.CountBytes(m.GetCopy(current.cell)))
	m.GetCopy(current.cell).State = Active
	m.announceRebuild(current, func(owner view.MemberID) bool {
		_, isMissing := slices.BinarySearch(state.awaited, owner)
		return !isMissing
	})
	network.Send(m.Network, current.peer, peer.AssignResult{Reference: m.GetReference(m.GetCopy(current.cell))})
	m.compactCopy(current)
}

func (m *Master) endPartialService(current *transition) {
	if state := current.rebuild; state.isPartial {
		state.isPartial = false
		if m.partialCount--; state.hasPlaceholders {
			m.Purger.requirePurge()
		}
		m.Parked.wakeParked(&state.parked)
		m.Parked.wakeParked(&state.parkedBehindHolders)
	}
}

// checkPartialService returns the list in which a request must wait, or nil if the missing users cannot affect its outcome.
func (m *Master) checkPartialService(cell arena.Cell, state *rebuild, owner view.MemberID, request *peer.Acquisition) *[]parkedKey {
	if isDecided, isServed := m.checkPartialRouting(cell, state, owner, request); isDecided && isServed {
		return nil
	} else if isDecided || request.File.Index >= resource.MaxFileCount || request.Options&peer.OptionValue != 0 {
		return &state.parked
	}
	var list *[]parkedKey
	for _, item := range request.Items[:request.ItemCount] {
		address, ownCell, mode := locktable.Address{Group: cell, File: request.File, Kind: item.Kind}, m.Table.FindLock(cell, owner, item.LockID), item.Mode
		if ownCell != 0 {
			mode = mode.Join(m.Table.GetLock(ownCell).Mode)
		}
		if state.bound.MayConflict(request.File.Index, item.Kind, mode) || m.Table.HasQueueOrValue(address) {
			return &state.parked
		}
		if m.Table.HasConflictingHolder(address, ownCell, mode) {
			list = &state.parkedBehindHolders
		}
	}
	return list
}

// checkPartialRouting decides the requests that depend on the group's seal or on a replay.
func (m *Master) checkPartialRouting(cell arena.Cell, state *rebuild, owner view.MemberID, request *peer.Acquisition) (isDecided, isServed bool) {
	groupCopy, users := m.GetCopy(cell), state.awaited
	if current := m.transitions[cell]; current != nil {
		users = current.owners
	}
	switch {
	case request.File.Index == resource.SealFileIndex && slices.Contains(users, m.FindPredecessor(owner)):
		return true, groupCopy.flags&isSealed != 0 || state.allowsReplaySeal()
	case slices.ContainsFunc(state.awaited, m.IsReplaced):
		return true, false // a replay may add any lock, and may make a seal that differs from the predecessor's
	case groupCopy.flags&isSealed != 0:
		if request.File.Index == resource.SealFileIndex || m.Seals.isRedirected(cell, groupCopy, request.File) {
			return true, true
		}
	case len(request.File.Leaf) > 0 && state.bound.MayHaveSeal():
		return true, false // a missing user may have the only seal
	case m.Seals.isRedirected(cell, groupCopy, request.File):
		return true, false // a seal would need the missing users' files
	}
	return false, false
}

// retryBehindHolders follows a release or a downgrade in a copy.
func (m *Master) retryBehindHolders(cell arena.Cell) {
	if partial := m.findPartial(cell); partial != nil {
		m.Parked.wakeParked(&partial.parkedBehindHolders)
	}
}

// contradictsDeadHolder reports whether a user may have been granted entry by the previous master, which still ran, after that
// had released the lock of a dead node that the copy still has.
func (m *Master) contradictsDeadHolder(current *transition, entry *peer.Entry) bool {
	if entry.Range != nil {
		return current.rebuild.claim != nil && (m.Purger.IsPurging() || !current.rebuild.isPartial)
	}
	return m.Table.HasConflictingHolder(locktable.Address{Group: current.cell, File: entry.File, Kind: entry.Kind}, 0, entry.Mode)
}
