package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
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
	// The terms of a node take at most 1/capPerTermBytes of its cap. Beyond 1/capPerSpeculativeBytes they get only
	// popular resources, whose further locks would take more memory than their records.
	capPerTermBytes, capPerSpeculativeBytes = 8, 32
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

// copyHost is what the Delegator needs of the master's copies.
type copyHost interface {
	GetCopy(cell arena.Cell) *Copy
	GetReference(groupCopy *Copy) peer.Reference
	FindActiveCopy(reference peer.Reference) (arena.Cell, *Copy)
	IsPartial(cell arena.Cell) bool
	chargeCopy(cell arena.Cell, groupCopy *Copy, previousLength int)
}

// Delegator is the part of a master that delegates resources and recalls them.
type Delegator struct {
	*node.Node
	table  *locktable.Table
	copies copyHost
	parked *ParkedRequests
	seals  *Seals

	terms     map[arena.Cell]*term // by copy
	heapCells int
	admission delegation.AdmissionFilter
	// endings holds the delegates that are to return everything, and whose links have lacked credit.
	endings network.WaitQueue[ending]
	// membersVersion counts the views that may have demoted or promoted a delegate.
	membersVersion uint32

	// resources is the buffer of the next peer.Delegation.
	resources peer.DelegatedResources
}

func newDelegator(host *node.Node, table *locktable.Table, copies copyHost, parked *ParkedRequests, seals *Seals) Delegator {
	return Delegator{
		Node: host, table: table, copies: copies, parked: parked, seals: seals,
		terms: make(map[arena.Cell]*term), endings: network.NewWaitQueue[ending](host.Network),
	}
}

// HasDelegates reports whether the copy has a term of delegation.
func (c *Copy) HasDelegates() bool { return c.flags&hasTerm != 0 }

// CountDelegates returns the number of delegates of a copy.
func (d *Delegator) CountDelegates(cell arena.Cell) int {
	if current := d.findTerm(cell, d.copies.GetCopy(cell)); current != nil {
		return current.CountDelegates()
	}
	return 0
}

func (d *Delegator) findTerm(cell arena.Cell, groupCopy *Copy) *term {
	if !groupCopy.HasDelegates() {
		return nil
	}
	return d.terms[cell]
}

func isDelegable(acquisition *peer.Acquisition, item peer.Item) bool {
	return acquisition.AllowsDelegation && resource.PR.Covers(item.Mode)
}

// recordUse counts a request for the policy, and reports whether its answer should offer a delegation.
func (d *Delegator) recordUse(cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition) bool {
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		if !isDelegable(acquisition, item) {
			if !groupCopy.HasDelegates() {
				groupCopy.flags |= maxWriteScore * writeScoreUnit
			}
			return false
		}
	}
	if groupCopy.flags >= writeScoreUnit && d.Random.Uint32()%2 == 0 {
		groupCopy.flags -= writeScoreUnit
	}
	return owner != d.Self && d.canDelegate(cell, groupCopy) &&
		(groupCopy.HasDelegates() || d.selectAffordableKinds(cell, acquisition.File, listDelegableKinds(acquisition)) != 0)
}

// hasSpeculativeMemory reports whether the terms may take resources that are not popular.
func (d *Delegator) hasSpeculativeMemory() bool {
	return store.ToBytes(d.heapCells) < d.Memory.EffectiveCap/capPerSpeculativeBytes
}

// selectAffordableKinds counts a read, and returns those of kinds that are worth a delegation. kinds has a bit for each kind of file.
func (d *Delegator) selectAffordableKinds(cell arena.Cell, file resource.File, kinds uint8) uint8 {
	if kinds == 0 || d.hasSpeculativeMemory() && d.admission.AdmitFile(d.Now, uint32(cell), file) {
		return kinds
	}
	for kind := range resource.Kind(resource.KindCount) {
		if kinds>>kind&1 != 0 && !d.table.HasLocks(locktable.Address{Group: cell, File: file, Kind: kind}, delegation.PopularReaderCount) {
			kinds &^= 1 << kind
		}
	}
	return kinds
}

// canDelegate reports whether a copy takes another delegate or resource.
func (d *Delegator) canDelegate(cell arena.Cell, groupCopy *Copy) bool {
	if current := d.findTerm(cell, groupCopy); current != nil && current.IsEnding || current == nil && d.isWrittenOften(groupCopy) {
		return false
	}
	return !d.Memory.IsUnderPressure() && !d.IsDraining && d.hasDelegationCapacity(groupCopy) && !d.copies.IsPartial(cell) &&
		store.ToBytes(d.heapCells) < d.Memory.EffectiveCap/capPerTermBytes
}

func (d *Delegator) isWrittenOften(groupCopy *Copy) bool {
	return groupCopy.flags >= writeScoreUnit && !d.DelegatesEagerly
}

// hasDelegationCapacity reports whether a group can take the unregistered locks that all members may grant.
func (d *Delegator) hasDelegationCapacity(groupCopy *Copy) bool {
	return store.ToBytes(int(groupCopy.CellCount)) < d.Memory.Group
}

func (d *Delegator) findOrCreateTerm(cell arena.Cell, groupCopy *Copy) *term {
	if !groupCopy.HasDelegates() {
		groupCopy.flags |= hasTerm
		d.terms[cell] = new(term)
	}
	return d.terms[cell]
}

// chargeTerm follows each change of a term, and precedes chargeCopy.
func (d *Delegator) chargeTerm(current *term) {
	d.reserveTermCells(current, store.CountHeapCells(current.CountBytes()), current.CountWorkerLocks())
}

func (d *Delegator) reserveTermCells(current *term, heapCells, lockCells int) {
	d.Cells.ReserveHeap(heapCells - current.heapCells)
	d.Cells.Reserve(lockCells - current.lockCells)
	d.heapCells += heapCells - current.heapCells
	current.heapCells, current.lockCells = heapCells, lockCells
}

// addDelegate precedes the answer that grants a delegation lock, which may repeat an earlier one.
func (d *Delegator) addDelegate(cell arena.Cell, groupCopy *Copy, lock *locktable.Lock) {
	if current := d.findOrCreateTerm(cell, groupCopy); current.FindDelegate(lock.Owner, lock.ID) == nil {
		current.AddDelegate(lock.Owner, lock.ID, d.Network.IsWorker(lock.Owner))
		d.chargeTerm(current)
	}
}

// importDelegate adds a delegate of an earlier master. It returns its delegation when it learns of the new generation.
func (d *Delegator) importDelegate(cell arena.Cell, groupCopy *Copy, entry *peer.Entry) {
	current := d.findOrCreateTerm(cell, groupCopy)
	current.ImportDelegate(entry.Owner, entry.LockID)
	d.chargeTerm(current)
}

// removeDelegate precedes the release of a delegation lock.
func (d *Delegator) removeDelegate(cell arena.Cell, groupCopy *Copy, lock *locktable.Lock) {
	current := d.terms[cell]
	d.Cells.AddWork(current.CountResources())
	if current.lacksRegistrationMemory = false; current.RemoveDelegate(current.FindDelegate(lock.Owner, lock.ID)) {
		d.parked.wakeParked(&current.parked)
	}
	if d.chargeTerm(current); current.CountDelegates() == 0 {
		d.deleteTerm(cell, groupCopy)
	}
}

func (d *Delegator) deleteTerm(cell arena.Cell, groupCopy *Copy) {
	if current := d.findTerm(cell, groupCopy); current != nil {
		d.parked.wakeParked(&current.parked)
		d.reserveTermCells(current, 0, 0)
		delete(d.terms, cell)
		groupCopy.flags &^= hasTerm
	}
}

func (d *Delegator) handleDelegationRequest(sender view.MemberID, message peer.DelegationRequest) {
	cell, groupCopy := d.copies.FindActiveCopy(message.Reference)
	current := d.terms[cell]
	if current == nil || message.File.Index >= resource.MaxFileCount || d.seals.isRedirected(cell, groupCopy, message.File) {
		return
	}
	previousLength := d.Cells.Len()
	d.delegateResources(cell, current, current.FindDelegate(sender, message.LockID), message.File, message.Kinds)
	d.copies.chargeCopy(cell, groupCopy, previousLength)
}

// delegateResources gives reader, which may be nil, those kinds of a file that are readable. kinds has a bit for each.
func (d *Delegator) delegateResources(cell arena.Cell, current *term, reader *delegation.Delegate, file resource.File, kinds uint8) {
	groupCopy := d.copies.GetCopy(cell)
	if reader == nil || reader.IsEnding || d.Network.IsDemoted(reader.Member) || !d.Network.HasCredit(reader.Member, network.Reply) ||
		!d.canDelegate(cell, groupCopy) {
		return
	}
	found, newKinds := current.FindFile(file), uint8(0)
	for kind := range resource.Kind(resource.KindCount) {
		if kinds>>kind&1 != 0 && current.Get(found, kind) == nil && d.table.IsReadable(locktable.Address{Group: cell, File: file, Kind: kind}) {
			newKinds |= 1 << kind
		}
	}
	found = d.openResources(groupCopy, current, file, found, d.selectAffordableKinds(cell, file, newKinds))
	d.resources = d.resources[:0].Append(file, current.AddReader(reader, found, kinds))
	class, readBytes := network.Reply, len(d.resources)
	if d.Network.HasCredit(reader.Member, network.Bulk) {
		d.readPopularFilesAhead(current, reader, found)
		if readBytes > 0 {
			d.readLockedFilesAhead(cell, current, reader, file, kinds)
		}
	}
	if len(d.resources) == 0 {
		return
	}
	if len(d.resources) > readBytes {
		class = network.Bulk
	}
	d.chargeTerm(current)
	address := peer.LockAddress{Reference: d.copies.GetReference(groupCopy), LockID: reader.LockID}
	network.SendAs(d.Network, reader.Member, class, network.Immediate, peer.Delegation{LockAddress: address, Resources: d.resources})
}

// openResources adds readable kinds of a file to a term if it may, and returns the new value of found.
// It waits for the recall of the file's other kinds, or a request for several would never find all of them returned.
// It must not use the lock table, whose buffer may hold file.Leaf.
func (d *Delegator) openResources(groupCopy *Copy, current *term, file resource.File, found delegation.File, kinds uint8) delegation.File {
	if kinds &^= found.GetKinds(); kinds == 0 || d.isWrittenOften(groupCopy) || current.IsFileRecalled(found) {
		return found
	}
	return current.Open(file, found, kinds, d.AdvanceClock(1))
}

// hasOnlyDemotedDelegates reports whether a seal would have to wait for a fence. The fragment then grows instead.
func (d *Delegator) hasOnlyDemotedDelegates(cell arena.Cell, groupCopy *Copy) bool {
	current := d.findTerm(cell, groupCopy)
	if current == nil || current.FindImported() == nil {
		return false
	}
	for holder := range current.ListHolders(current.FindImported()) {
		if !d.Network.IsDemoted(holder.Member) || d.IsReplaced(holder.Member) {
			return false
		}
	}
	return true
}

// awaitImportedDelegates is for a seal, which must keep the files of an earlier master's delegates. Those are unknown.
func (d *Delegator) awaitImportedDelegates(current *term) waitCondition {
	d.mayDelegateGrant(current, current.FindImported()) // so that the return of the last one in service wakes the request
	return current.getWaitCondition(false)
}
