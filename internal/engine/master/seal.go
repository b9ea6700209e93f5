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

// sealHost is what Seals needs of the master.
type sealHost interface {
	findServedCopy(sender view.MemberID, reference peer.Reference) (arena.Cell, *Copy)
	findPartial(cell arena.Cell) *rebuild
	IsPartial(cell arena.Cell) bool
	canAdmit(owner view.MemberID, acquisition *peer.Acquisition, cellCount int) bool
	chargeCopy(cell arena.Cell, groupCopy *Copy, previousLength int)
}

// Seals is the part of a master that seals its full fragments, and decides which files belong to their children.
type Seals struct {
	copyTable
	host      sealHost
	parked    *ParkedRequests
	delegator *Delegator

	filters     map[arena.Cell]resource.Filter // by copy
	cachedDepth cachedDepth
}

func (s *Seals) isFull(cell arena.Cell, groupCopy *Copy) bool {
	limit := cmp.Or(s.FragmentFileLimit, maxFragmentFiles)
	if store.ToBytes(int(groupCopy.CellCount)) > s.Memory.Group/2 {
		limit = min(limit, minFragmentFiles)
	}
	return int(groupCopy.CellCount) >= limit && s.countNamedFiles(cell, groupCopy) >= limit &&
		s.getDepth(groupCopy) < resource.MaxFragmentDepth && !s.delegator.hasOnlyDemotedDelegates(cell, groupCopy)
}

// countNamedFiles includes the delegated files, and counts one twice that also has a lock.
func (s *Seals) countNamedFiles(cell arena.Cell, groupCopy *Copy) int {
	count := s.Table.CountNamedFiles(cell)
	if current := s.delegator.findTerm(cell, groupCopy); current != nil {
		count += current.CountNamedFiles()
	}
	return count
}

// hasFile reports whether a file has a lock or is delegated.
func (s *Seals) hasFile(cell arena.Cell, groupCopy *Copy, file resource.File) bool {
	current := s.delegator.findTerm(cell, groupCopy)
	return s.Table.HasFile(cell, file) || current != nil && current.HasFile(file)
}

// cachedDepth saves each redirected request of a burst the reading of its fragment's key, which may have 4 KB.
type cachedDepth struct {
	reference peer.Reference
	depth     int
}

// getDepth returns the number of a fragment's ancestors.
func (s *Seals) getDepth(groupCopy *Copy) int {
	if reference := s.GetReference(groupCopy); reference != s.cachedDepth.reference {
		s.cachedDepth = cachedDepth{reference, resource.GetDepth(s.Groups.LoadKey(s.Groups.Get(groupCopy.Group)))}
	}
	return s.cachedDepth.depth
}

// IsInChild reports whether the locks of a file are in a child of the fragment.
func (s *Seals) IsInChild(cell arena.Cell, file resource.File) bool {
	return s.GetCopy(cell).flags&isSealed != 0 && !s.filters[cell].Contains(file.Leaf)
}

// isRedirected reports whether a request for a client's file must go to a child, for which its node needs the seal.
func (s *Seals) isRedirected(cell arena.Cell, groupCopy *Copy, file resource.File) bool {
	if len(file.Leaf) == 0 || groupCopy.flags&isSealed != 0 {
		return len(file.Leaf) > 0 && s.IsInChild(cell, file)
	}
	return s.isFull(cell, groupCopy) && !s.hasFile(cell, groupCopy, file)
}

// prepareSeal seals a fragment for the first request for its seal lock, if it can.
func (s *Seals) prepareSeal(
	cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition, answer *peer.Answer,
) waitCondition {
	switch current := s.delegator.findTerm(cell, groupCopy); {
	case groupCopy.flags&isSealed != 0:
	case !s.isFull(cell, groupCopy):
		answer.Outcome = peer.OutcomeWouldBlock
	case !s.host.canAdmit(owner, acquisition, sealCells+countAcquisitionCells(acquisition)):
		answer.Outcome, answer.Limit = peer.OutcomeRefused, peer.LimitAdmission
	case current != nil && current.FindImported() != nil:
		return s.delegator.awaitImportedDelegates(current)
	default:
		filterLength := min(s.countNamedFiles(cell, groupCopy)*resource.FilterBytesPerLeaf, peer.MaxSealLength)
		filter := make(resource.Filter, filterLength)
		if s.Table.EachLeaf(cell, filter.Add); current != nil {
			current.EachLeaf(filter.Add)
		}
		previousLength := s.Cells.Len()
		s.storeSeal(cell, groupCopy, filter)
		s.host.chargeCopy(cell, groupCopy, previousLength)
	}
	return waitCondition{}
}

// canRestoreSeal reports whether a copy has no seal, and awaits only predecessors, among them that of successor.
func (s *Seals) canRestoreSeal(cell arena.Cell, groupCopy *Copy, successor view.MemberID) bool {
	partial := s.host.findPartial(cell)
	return groupCopy.flags&isSealed == 0 && partial != nil && s.delegator.findTerm(cell, groupCopy) == nil &&
		slices.Contains(partial.awaited, s.FindPredecessor(successor)) && !slices.ContainsFunc(partial.awaited, s.MayBeRunning)
}

// handleSavedSeal restores the seal that a predecessor's lock has kept in force. It ignores the
// message if a successor without that seal has already replayed a file of a child into the copy.
func (s *Seals) handleSavedSeal(sender view.MemberID, message peer.SavedSeal) {
	cell, groupCopy := s.host.findServedCopy(sender, message.Reference)
	if groupCopy == nil || !s.canRestoreSeal(cell, groupCopy, sender) || !s.Memory.CanAllocate(sealCells, s.Memory.Rebuild) {
		return
	}
	// The sender has made this check for the servers, but may know no other worker.
	mayHaveIgnoredSeal := func(id view.MemberID) bool {
		worker := s.View.Workers.Find(id)
		return worker != nil && (worker.ReplayEndVersion > message.WorkerVersion || s.FindPredecessor(id) != 0)
	}
	if slices.ContainsFunc(s.Network.Replaced, mayHaveIgnoredSeal) {
		return
	}
	containsAllFiles := true
	s.Table.EachLeaf(cell, func(leaf []byte) { containsAllFiles = containsAllFiles && message.Filter.Contains(leaf) })
	if containsAllFiles {
		previousLength := s.Cells.Len()
		s.storeSeal(cell, groupCopy, message.Filter)
		s.host.chargeCopy(cell, groupCopy, previousLength)
		s.parked.wakeParked(&s.host.findPartial(cell).parked)
	}
}

func (s *Seals) storeSeal(cell arena.Cell, groupCopy *Copy, filter resource.Filter) {
	if groupCopy.flags&isSealed != 0 {
		if !bytes.Equal(s.filters[cell], filter) {
			panic(fmt.Sprintf("master: fragment %q has two different seals",
				s.Groups.LoadKey(s.Groups.Get(groupCopy.Group))))
		}
		return
	}
	s.filters[cell] = slices.Clone(filter)
	groupCopy.flags |= isSealed
	s.Cells.ReserveHeap(sealCells)
}

// deleteSealIfUnused follows each change of the locks of the file with the given index.
func (s *Seals) deleteSealIfUnused(cell arena.Cell, groupCopy *Copy, fileIndex uint16) {
	if fileIndex == resource.SealFileIndex { // this condition is inlined
		s.deleteSealWithoutLocks(cell, groupCopy)
	}
}

func (s *Seals) deleteSealWithoutLocks(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.flags&isSealed != 0 && !s.Table.HasFile(cell, sealFile) && !s.host.IsPartial(cell) {
		s.deleteSeal(cell, groupCopy)
	}
}

func (s *Seals) deleteSeal(cell arena.Cell, groupCopy *Copy) {
	if groupCopy.flags&isSealed != 0 {
		delete(s.filters, cell)
		groupCopy.flags &^= isSealed
		s.Cells.ReserveHeap(-sealCells)
	}
}
