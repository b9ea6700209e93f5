package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A master lets the nodes that read a resource grant NL, CR and PR on it themselves, to requests that allow it. A node is
// a delegate for as long as it holds the group's delegation lock, so delegations move and end with the other locks.
// It gets each resource with the answer to its first request for it, and others ahead of that; see readahead.go.
//
// A delegated resource has one sequence number, above that of every earlier grant, which all of its grants carry. A
// request that conflicts with PR or needs its own number first recalls the resource from its holders, which register
// their locks on it. The lock table then has all locks, and decides as for any other resource. See recall.go.

const (
	// A request that cannot be delegated keeps the group from being offered for about twice maxWriteScore that can.
	// Once the group has delegates, only a request that recalls a resource counts, and keeps further ones from being opened.
	maxWriteScore = 7
	// The terms of a node take at most 1/capPerTermBytes of its cap.
	capPerTermBytes = 32
)

var (
	delegationFile = resource.File{Index: resource.DelegationFileIndex}
	// newDelegateCells is the most that a delegation lock adds to the terms.
	newDelegateCells = store.CountHeapCells(delegation.MinTermBytes) + delegation.SpareLockCount
)

type term struct {
	delegation.Term
	// parked holds the requests that wait for a resource's holders.
	parked []parkedKey
	// lacksRegistrationMemory is set while a delegate cannot register a lock for lack of memory.
	lacksRegistrationMemory bool
	// heapCells and lockCells are what chargeTerm has reserved.
	heapCells, lockCells int
}

type delegationState struct {
	terms     map[arena.Cell]*term // by copy
	heapCells int
	// endings holds the delegates that are to return everything, and whose links have lacked credit.
	endings network.WaitQueue[ending]
	// membersVersion counts the views that may have demoted or promoted a delegate.
	membersVersion uint32

	resources peer.DelegatedResources
}

// HasDelegates reports whether the copy has a term of delegation.
func (c *Copy) HasDelegates() bool { return c.flags&hasTerm != 0 }

// CountDelegates returns the number of delegates of a copy.
func (m *Master) CountDelegates(cell arena.Cell) int {
	if current := m.findTerm(cell, m.GetCopy(cell)); current != nil {
		return current.CountDelegates()
	}
	return 0
}

func (m *Master) findTerm(cell arena.Cell, groupCopy *Copy) *term {
	if !groupCopy.HasDelegates() {
		return nil
	}
	return m.delegations.terms[cell]
}

func isDelegable(acquisition *peer.Acquisition, item peer.Item) bool {
	return acquisition.AllowsDelegation && resource.PR.Covers(item.Mode)
}

// recordUse counts a request for the policy, and reports whether its answer should offer a delegation.
func (m *Master) recordUse(cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition) bool {
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		if !isDelegable(acquisition, item) {
			if !groupCopy.HasDelegates() {
				groupCopy.flags |= maxWriteScore * writeScoreUnit
			}
			return false
		}
	}
	if groupCopy.flags >= writeScoreUnit && m.Random.Uint32()%2 == 0 {
		groupCopy.flags -= writeScoreUnit
	}
	return owner != m.Self && m.canDelegate(cell, groupCopy)
}

// canDelegate reports whether a copy takes another delegate or resource.
func (m *Master) canDelegate(cell arena.Cell, groupCopy *Copy) bool {
	if current := m.findTerm(cell, groupCopy); current != nil && current.IsEnding || current == nil && m.isWrittenOften(groupCopy) {
		return false
	}
	return !m.Memory.IsUnderPressure() && !m.IsDraining && m.hasDelegationCapacity(groupCopy) && !m.IsPartial(cell) &&
		store.ToBytes(m.delegations.heapCells) < m.CapBytes/capPerTermBytes
}

func (m *Master) isWrittenOften(groupCopy *Copy) bool {
	return groupCopy.flags >= writeScoreUnit && !m.DelegatesEagerly
}

// hasDelegationCapacity reports whether a group can take the unregistered locks that all members may grant.
func (m *Master) hasDelegationCapacity(groupCopy *Copy) bool {
	return store.ToBytes(int(groupCopy.CellCount)) < m.Memory.Group
}

func (m *Master) findOrCreateTerm(cell arena.Cell, groupCopy *Copy) *term {
	if !groupCopy.HasDelegates() {
		groupCopy.flags |= hasTerm
		m.delegations.terms[cell] = new(term)
	}
	return m.delegations.terms[cell]
}

// chargeTerm follows each change of a term, and precedes chargeCopy.
func (m *Master) chargeTerm(current *term) {
	m.reserveTermCells(current, store.CountHeapCells(current.CountBytes()), current.CountWorkerLocks())
}

func (m *Master) reserveTermCells(current *term, heapCells, lockCells int) {
	m.Cells.ReserveHeap(heapCells - current.heapCells)
	m.Cells.Reserve(lockCells - current.lockCells)
	m.delegations.heapCells += heapCells - current.heapCells
	current.heapCells, current.lockCells = heapCells, lockCells
}

// addDelegate precedes the answer that grants a delegation lock, which may repeat an earlier one.
func (m *Master) addDelegate(cell arena.Cell, groupCopy *Copy, lock *locktable.Lock) {
	if current := m.findOrCreateTerm(cell, groupCopy); current.FindDelegate(lock.Owner, lock.ID) == nil {
		current.AddDelegate(lock.Owner, lock.ID, m.Network.IsWorker(lock.Owner))
		m.chargeTerm(current)
	}
}

// importDelegate adds a delegate of an earlier master. It returns its delegation when it learns of the new generation.
func (m *Master) importDelegate(cell arena.Cell, groupCopy *Copy, entry *peer.Entry) {
	current := m.findOrCreateTerm(cell, groupCopy)
	current.ImportDelegate(entry.Owner, entry.LockID)
	m.chargeTerm(current)
}

// removeDelegate precedes the release of a delegation lock.
func (m *Master) removeDelegate(cell arena.Cell, groupCopy *Copy, lock *locktable.Lock) {
	current := m.delegations.terms[cell]
	m.Cells.AddWork(current.CountResources())
	if current.lacksRegistrationMemory = false; current.RemoveDelegate(current.FindDelegate(lock.Owner, lock.ID)) {
		m.wakeParked(&current.parked)
	}
	if m.chargeTerm(current); current.CountDelegates() == 0 {
		m.deleteTerm(cell, groupCopy)
	}
}

func (m *Master) deleteTerm(cell arena.Cell, groupCopy *Copy) {
	if current := m.findTerm(cell, groupCopy); current != nil {
		m.wakeParked(&current.parked)
		m.reserveTermCells(current, 0, 0)
		delete(m.delegations.terms, cell)
		groupCopy.flags &^= hasTerm
	}
}

func (m *Master) handleDelegationRequest(sender view.MemberID, message peer.DelegationRequest) {
	cell, groupCopy := m.FindActiveCopy(message.Reference)
	current := m.delegations.terms[cell]
	if current == nil || message.File.Index >= resource.MaxFileCount || m.isRedirected(cell, groupCopy, message.File) {
		return
	}
	previousLength := m.Cells.Len()
	m.delegateResources(cell, current, current.FindDelegate(sender, message.LockID), message.File, message.Kinds)
	m.chargeCopy(cell, groupCopy, previousLength)
}

// delegateResources gives reader, which may be nil, those kinds of a file that are readable. kinds has a bit for each.
func (m *Master) delegateResources(cell arena.Cell, current *term, reader *delegation.Delegate, file resource.File, kinds uint8) {
	groupCopy, state := m.GetCopy(cell), &m.delegations
	if reader == nil || reader.IsEnding || m.Network.IsDemoted(reader.Member) || !m.Network.HasCredit(reader.Member, network.Reply) ||
		!m.canDelegate(cell, groupCopy) {
		return
	}
	found, newKinds := current.FindFile(file), uint8(0)
	for kind := range resource.Kind(resource.KindCount) {
		if kinds>>kind&1 != 0 && current.Get(found, kind) == nil && m.Table.IsReadable(locktable.Address{Group: cell, File: file, Kind: kind}) {
			newKinds |= 1 << kind
		}
	}
	found = m.openResources(groupCopy, current, file, found, newKinds)
	state.resources = state.resources[:0].Append(file, current.AddReader(reader, found, kinds))
	class, readBytes := network.Reply, len(state.resources)
	if m.Network.HasCredit(reader.Member, network.Bulk) {
		m.readPopularFilesAhead(current, reader, found)
		if readBytes > 0 {
			m.readLockedFilesAhead(cell, current, reader, file, kinds)
		}
	}
	if len(state.resources) == 0 {
		return
	}
	if len(state.resources) > readBytes {
		class = network.Bulk
	}
	m.chargeTerm(current)
	address := peer.LockAddress{Reference: m.GetReference(groupCopy), LockID: reader.LockID}
	network.SendAs(m.Network, reader.Member, class, network.Immediate, peer.Delegation{LockAddress: address, Resources: state.resources})
}

// openResources adds readable kinds of a file to a term if it may, and returns the new value of found.
// It waits for the recall of the file's other kinds, or a request for several would never find all of them returned.
func (m *Master) openResources(groupCopy *Copy, current *term, file resource.File, found delegation.File, kinds uint8) delegation.File {
	if kinds &^= found.GetKinds(); kinds == 0 || m.isWrittenOften(groupCopy) || current.IsFileRecalled(found) {
		return found
	}
	return current.Open(file, found, kinds, m.AdvanceClock(1))
}
