package master

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A full fragment redirects requests for new files. The first request for its seal lock then seals it: the fragment
// keeps the files that have a lock or are delegated at that moment, and each other name belongs to a child. It stays sealed for as
// long as any node holds that lock, and a node uses a child only while it does. See requester/seal.go.

const (
	// A fragment is full with maxFragmentFiles files. Under a small cap it is full
	// from minFragmentFiles files that take half of placement.Watermarks.Group.
	maxFragmentFiles = peer.MaxSealLength / resource.FilterBytesPerLeaf
	minFragmentFiles = 64
)

var (
	sealFile  = resource.File{Index: resource.SealFileIndex}
	sealCells = store.CountHeapCells(peer.MaxSealLength)
)

func (m *Master) isFull(cell arena.Cell, groupCopy *Copy) bool {
	limit := cmp.Or(m.FragmentFileLimit, maxFragmentFiles)
	if store.ToBytes(int(groupCopy.CellCount)) > m.Memory.Group/2 {
		limit = min(limit, minFragmentFiles)
	}
	return int(groupCopy.CellCount) >= limit && m.countNamedFiles(cell, groupCopy) >= limit &&
		m.getDepth(groupCopy) < resource.MaxFragmentDepth && !m.Delegator.hasOnlyDemotedDelegates(cell, groupCopy)
}

// countNamedFiles includes the delegated files, and counts one twice that also has a lock.
func (m *Master) countNamedFiles(cell arena.Cell, groupCopy *Copy) int {
	count := m.Table.CountNamedFiles(cell)
	if current := m.Delegator.findTerm(cell, groupCopy); current != nil {
		count += current.CountNamedFiles()
	}
	return count
}

// hasFile reports whether a file has a lock or is delegated.
func (m *Master) hasFile(cell arena.Cell, groupCopy *Copy, file resource.File) bool {
	current := m.Delegator.findTerm(cell, groupCopy)
	return m.Table.HasFile(cell, file) || current != nil && current.HasFile(file)
}

// cachedDepth saves each redirected request of a burst the reading of its fragment's key, which may have 4 KB.
type cachedDepth struct {
	reference peer.Reference
	depth     int
}

// getDepth returns the number of a fragment's ancestors.
func (m *Master) getDepth(groupCopy *Copy) int {
	if reference := m.GetReference(groupCopy); reference != m.cachedDepth.reference {
		m.cachedDepth = cachedDepth{reference, resource.GetDepth(m.Groups.LoadKey(m.Groups.Get(groupCopy.Group)))}
	}
	return m.cachedDepth.depth
}

// IsInChild reports whether the locks of a file are in a child of the fragment.
func (m *Master) IsInChild(cell arena.Cell, file resource.File) bool {
	return m.GetCopy(cell).flags&isSealed != 0 && !m.seals[cell].Contains(file.Leaf)
}

// isRedirected reports whether a request for a client's file must go to a child, for which its node needs the seal.
func (m *Master) isRedirected(cell arena.Cell, groupCopy *Copy, file resource.File) bool {
	if len(file.Leaf) == 0 || groupCopy.flags&isSealed != 0 {
		return len(file.Leaf) > 0 && m.IsInChild(cell, file)
	}
	return m.isFull(cell, groupCopy) && !m.hasFile(cell, groupCopy, file)
}

// prepareSeal seals a fragment for the first request for its seal lock, if it can.
func (m *Master) prepareSeal(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) waitCondition {
	switch current := m.Delegator.findTerm(cell, groupCopy); {
	case groupCopy.flags&isSealed != 0:
	case !m.isFull(cell, groupCopy):
		answer.Outcome = peer.OutcomeWouldBlock
	case !m.canAdmit(owner, acquisition, sealCells+countAcquisitionCells(acquisition)):
		answer.Outcome, answer.Limit = peer.OutcomeRefused, peer.LimitAdmission
	case current != nil && current.FindImported() != nil:
		return m.Delegator.awaitImportedDelegates(current)
	default:
		filterLength := min(m.countNamedFiles(cell, groupCopy)*resource.FilterBytesPerLeaf, peer.MaxSealLength)
		filter := make(resource.Filter, filterLength)
		if m.Table.EachLeaf(cell, filter.Add); current != nil {
			current.EachLeaf(filter.Add)
		}
		previousLength := m.Cells.Len()
		m.storeSeal(cell, groupCopy, filter)
		m.chargeCopy(cell, groupCopy, previousLength)
	}
	return waitCondition{}
}

// canRestoreSeal reports whether a copy has no seal, and awaits only predecessors, among them that of successor.
func (m *Master) canRestoreSeal(cell arena.Cell, groupCopy *Copy, successor view.MemberID) bool {
	partial := m.findPartial(cell)
	return groupCopy.flags&isSealed == 0 && partial != nil && m.Delegator.findTerm(cell, groupCopy) == nil &&
		slices.Contains(partial.awaited, m.FindPredecessor(successor)) && !slices.ContainsFunc(partial.awaited, m.MayBeRunning)
}

// handleSavedSeal restores the seal that a predecessor's lock has kept in force. It ignores the
// message if a successor without that seal has already replayed a file of a child into the copy.
func (m *Master) handleSavedSeal(sender view.MemberID, message peer.SavedSeal) {
	cell, groupCopy := m.findServedCopy(sender, message.Reference)
	if groupCopy == nil || !m.canRestoreSeal(cell, groupCopy, sender) || !m.Memory.CanAllocate(sealCells, m.Memory.Rebuild) {
		return
	}
	// The sender has made this check for the servers, but may know no other worker.
	mayHaveIgnoredSeal := func(id view.MemberID) bool {
		worker := m.View.Workers.Find(id)
		return worker != nil && (worker.ReplayEndVersion > message.WorkerVersion || m.FindPredecessor(id) != 0)
	}
	if slices.ContainsFunc(m.Network.Replaced, mayHaveIgnoredSeal) {
		return
	}
	containsAllFiles := true
	m.Table.EachLeaf(cell, func(leaf []byte) { containsAllFiles = containsAllFiles && message.Filter.Contains(leaf) })
	if containsAllFiles {
		previousLength := m.Cells.Len()
		m.storeSeal(cell, groupCopy, message.Filter)
		m.chargeCopy(cell, groupCopy, previousLength)
		m.wakeParked(&m.findPartial(cell).parked)
	}
}

func (m *Master) storeSeal(cell arena.Cell, groupCopy *Copy, filter resource.Filter) {
	if groupCopy.flags&isSealed != 0 {
		if !bytes.Equal(m.seals[cell], filter) {
			panic(fmt.Sprintf("master: fragment %q has two different seals",
				m.Groups.LoadKey(m.Groups.Get(groupCopy.Group))))
		}
		return
	}
	m.seals[cell] = slices.Clone(filter)
	groupCopy.flags |= isSealed
	m.Cells.ReserveHeap(sealCells)
}

// deleteSealIfUnused follows each change of the locks of the file with the given index.
func (m *Master) deleteSealIfUnused(cell arena.Cell, groupCopy *Copy, fileIndex uint16) {
	if fileIndex == resource.SealFileIndex { // this condition is inlined
		m.deleteSealWithoutLocks(cell, groupCopy)
	}
}

func (m *Master) deleteSealWithoutLocks(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.flags&isSealed != 0 && !m.Table.HasFile(cell, sealFile) && !m.IsPartial(cell) {
		m.deleteSeal(cell, groupCopy)
	}
}

func (m *Master) deleteSeal(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.flags&isSealed != 0 {
		delete(m.seals, cell)
		groupCopy.flags &^= isSealed
		m.Cells.ReserveHeap(-sealCells)
	}
}
