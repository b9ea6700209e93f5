package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A group that is taken from a demoted user, the absent node, is served in part as soon as all other users have answered.
// The absent node may hold PR on any resource, and anything on the slots of its claim. So the partial copy grants only
// shared locks outside the claim, and applies releases. Its queues stand still, and all other requests are parked.
// The rebuild ends as any other when the absent node answers or is fenced.
// A user that has a successor is left out in the same way. No claim bounds its locks, so such a copy takes only replays.

// IsPartial reports whether a copy is served although it lacks the locks of one node.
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
	partial := m.findPartial(cell)
	switch {
	case partial == nil:
		return 0
	case !m.IsAlive(partial.absentNode) && len(partial.awaited) > 0:
		return partial.awaited[0]
	}
	return partial.absentNode
}

// CountPartial returns the number of partial copies.
func (m *Master) CountPartial() int { return m.partialCount }

func (m *Master) startPartialService(current *transition) {
	if state := current.rebuild; len(state.awaited) > 1 || state.awaited[0] != state.absentNode {
		state.claim = peer.AllSlots()
	}
	current.rebuild.isPartial = true
	m.partialCount++
	m.GetCopy(current.cell).State = Active
	m.announceRebuild(current, func(owner view.MemberID) bool { return owner != current.rebuild.absentNode })
	network.Send(m.Network, current.peer, peer.AssignResult{Reference: m.GetReference(m.GetCopy(current.cell))})
	m.compactCopy(current)
}

func (m *Master) endPartialService(current *transition) {
	if state := current.rebuild; state.isPartial {
		state.isPartial = false
		if m.partialCount--; state.hasPlaceholders {
			m.requirePurge()
		}
		m.wakeParked(&state.parked)
	}
}

// canServePartially reports whether a request's outcome is independent of what the absent node has.
func (m *Master) canServePartially(cell arena.Cell, state *rebuild, owner view.MemberID, request *peer.Acquisition) bool {
	groupCopy, users := m.GetCopy(cell), state.awaited
	if current := m.transitions[cell]; current != nil {
		users = current.owners
	}
	switch {
	case request.File.Index == resource.SealFileIndex && slices.Contains(users, m.FindPredecessor(owner)):
		return groupCopy.flags&isSealed != 0 || state.allowsReplaySeal()
	case slices.ContainsFunc(state.awaited, m.IsReplaced):
		return false // a replay may add any lock, and may make a seal that differs from the predecessor's
	case groupCopy.flags&isSealed != 0:
		if request.File.Index == resource.SealFileIndex || m.isRedirected(cell, groupCopy, request.File) {
			return true
		}
	case len(request.File.Leaf) > 0 && state.claim.Contains(resource.SealFileIndex, resource.Meta):
		return false // the absent node may have the only seal
	case m.isRedirected(cell, groupCopy, request.File):
		return false // a seal would need the absent node's files
	}
	if request.File.Index >= resource.MaxFileCount || request.Options&peer.OptionValue != 0 {
		return false
	}
	for _, item := range request.Items[:request.ItemCount] {
		if !resource.PR.Covers(item.Mode) || state.claim.Contains(request.File.Index, item.Kind) ||
			!m.Table.IsReadable(locktable.Address{Group: cell, File: request.File, Kind: item.Kind}) {
			return false
		}
	}
	return true
}
