// Package delegation holds the state with which nodes grant shared locks without their master. It sends nothing.
// A Term is the master's record of one group's delegates and of the resources that each has. A Cache is one delegate's.
package delegation

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// MinTermBytes is the heap memory of a term with one delegate.
	MinTermBytes = termBytes + delegateBytes
	// These are the heap memory of the records, without keys and holder sets.
	termBytes, delegateBytes, resourceBytes, fileBytes = 640, 184, 40, 64

	// PopularReaderCount is the number of delegates that have asked for a resource, or of its locks, from which it is popular.
	PopularReaderCount = 4
	// ReadAheadFactor is the number of resources that a delegate which misses gets for each that it has.
	ReadAheadFactor = 3
	// From its second resource on, it also gets one for each delegatesPerReadAhead delegates, since a wide job repeats each miss on all of them.
	delegatesPerReadAhead = 8
	// The search passes at most maxSkippedCount other resources.
	maxSkippedCount = 1024

	// SpareLockCount is the number of unregistered locks that a worker may have, with one more for each of its first maxCountedResources resources.
	SpareLockCount, maxCountedResources = 32, 192
)

// ComputeWorkerLockLimit returns the number of unregistered locks that a master reserves for a worker with resourceCount resources.
func ComputeWorkerLockLimit(resourceCount int) int {
	return SpareLockCount + min(resourceCount, maxCountedResources)
}

// State says what a master may do with a delegated resource.
type State uint8

// The states, in the order in which a resource passes them. It ends with its last holder.
const (
	// Open is a resource that further delegates may get.
	Open State = iota
	// Returning is one that has been recalled, but whose Sequence the master still gives to requests that may share it.
	Returning
	// Revoked is one on which every request waits for the holders.
	Revoked
)

// Delegate is one delegation lock.
type Delegate struct {
	Member view.MemberID
	LockID uint32
	// RefusalCount counts the registrations for which the master had no memory.
	RefusalCount uint32
	// IsWorker makes the term count the delegate's unregistered locks, for which a server reserves its own memory.
	IsWorker bool
	// IsEnding is set once the delegate is to return everything.
	IsEnding bool

	index, heldCount int
	// mayReadAhead is set from a new resource until a read-ahead finds nothing.
	mayReadAhead bool
	// position is the file after which a delegate that reads in order misses next.
	position fileID
}

// Resource is a resource that at least one delegate holds. A pointer to one is valid until its term gains or loses a resource.
// It has no pointers itself, since a master may have a million.
type Resource struct {
	// Sequence is the number of each grant under the delegation.
	Sequence uint64
	State    State

	// The key is in Term.keys.
	keyLength                       uint8
	keyOffset                       int32
	index, holderCount, readerCount int32
	// blocker is the last holder that MayGrant has found in service. It has found none at checkedVersion minus 1.
	blocker        int32
	checkedVersion uint32
}

// Term lasts from a group's first delegate to its last. The zero value has none.
type Term struct {
	// IsEnding keeps further resources from being delegated.
	IsEnding bool
	// isImported is set if the delegates are those of an earlier master. The only resource then stands for all.
	isImported bool

	delegates   []*Delegate // with nil at freeIndexes
	freeIndexes []int
	byMember    map[view.MemberID][]*Delegate
	resources   []Resource // roughly in the order of their first reads
	files       map[fileID]File
	holders     bitMatrix
	keys        []byte

	keyBytes, peakFileCount, namedFileCount, workerLockCount int
	// These count the resources that are not open, and the popular ones.
	recalledCount, popularCount int
}

// CountDelegates returns the number of delegates.
func (t *Term) CountDelegates() int { return len(t.delegates) - len(t.freeIndexes) }

// CountBytes returns the term's heap memory, which follows its peak number of resources.
func (t *Term) CountBytes() int {
	return termBytes + len(t.delegates)*delegateBytes + cap(t.resources)*resourceBytes + t.peakFileCount*fileBytes + cap(t.keys) + t.holders.countBytes()
}

// CountWorkerLocks returns the most unregistered locks that the workers among the delegates may have.
func (t *Term) CountWorkerLocks() int { return t.workerLockCount }

// CountNamedFiles returns the number of files with a leaf and a delegated resource.
func (t *Term) CountNamedFiles() int { return t.namedFileCount }

// CountResources returns the number of delegated resources.
func (t *Term) CountResources() int { return len(t.resources) }

// ListDelegates returns the delegates in a deterministic order.
func (t *Term) ListDelegates() iter.Seq[*Delegate] {
	return func(yield func(*Delegate) bool) {
		for _, listed := range t.delegates {
			if listed != nil && !yield(listed) {
				return
			}
		}
	}
}

// ListDelegatesOf returns a member's delegates, the latest last. It has two while the release of one is on its way.
func (t *Term) ListDelegatesOf(member view.MemberID) []*Delegate { return t.byMember[member] }

// FindDelegate returns the delegate with the given lock, or nil.
func (t *Term) FindDelegate(member view.MemberID, lockID uint32) *Delegate {
	for _, listed := range t.byMember[member] {
		if listed.LockID == lockID {
			return listed
		}
	}
	return nil
}

// AddDelegate adds a delegate without a resource.
func (t *Term) AddDelegate(member view.MemberID, lockID uint32, isWorker bool) *Delegate {
	if t.byMember == nil {
		t.byMember, t.files = make(map[view.MemberID][]*Delegate), make(map[fileID]File)
	}
	if len(t.freeIndexes) == 0 {
		t.freeIndexes, t.delegates = append(t.freeIndexes, len(t.delegates)), append(t.delegates, nil)
	}
	last := len(t.freeIndexes) - 1
	added := &Delegate{Member: member, LockID: lockID, IsWorker: isWorker, index: t.freeIndexes[last]}
	added.SetPosition(resource.File{Index: resource.DelegationFileIndex}) // which precedes no file
	t.delegates[added.index], t.freeIndexes = added, t.freeIndexes[:last]
	t.byMember[member] = append(t.byMember[member], added)
	t.holders.addColumn(added.index)
	t.countLocks(added, SpareLockCount)
	return added
}

func (t *Term) countLocks(holder *Delegate, change int) {
	if holder.IsWorker {
		t.workerLockCount += change
	}
}

func (t *Term) countResources(holder *Delegate, change int) {
	t.countLocks(holder, ComputeWorkerLockLimit(holder.heldCount+change)-ComputeWorkerLockLimit(holder.heldCount))
	holder.heldCount += change
}

// ImportDelegate adds a delegate of an earlier master, which may hold any resource, to a term without other delegates.
func (t *Term) ImportDelegate(member view.MemberID, lockID uint32) {
	added := t.AddDelegate(member, lockID, false)
	if !t.isImported {
		t.Recall(t.Get(t.Open(resource.File{Index: resource.DelegationFileIndex}, File{}, 1, 0), 0), Revoked)
	}
	t.IsEnding, t.isImported, added.IsEnding = true, true, true
	t.addHolder(added, &t.resources[0])
}

// FindImported returns the Resource that stands for everything that an earlier master may have delegated, or nil.
func (t *Term) FindImported() *Resource {
	if !t.isImported || len(t.resources) == 0 {
		return nil
	}
	return &t.resources[0]
}

// RemoveDelegate returns all that a delegate holds, and visits at most every resource. It reports whether a wait may have ended.
func (t *Term) RemoveDelegate(removed *Delegate) (mayEndWait bool) {
	for index := len(t.resources) - 1; removed.heldCount > 0; index-- {
		if target := &t.resources[index]; t.IsHolder(removed, target) {
			mayEndWait = t.removeHolder(removed, target) || mayEndWait
		}
	}
	t.countLocks(removed, -SpareLockCount)
	t.delegates[removed.index], t.freeIndexes = nil, append(t.freeIndexes, removed.index)
	others := slices.DeleteFunc(t.byMember[removed.Member], func(listed *Delegate) bool { return listed == removed })
	if t.byMember[removed.Member] = others; len(others) == 0 {
		delete(t.byMember, removed.Member)
	}
	return mayEndWait
}

// File refers to the delegated kinds of one file. It is valid until its term loses a resource. The zero value has none.
type File struct {
	// numbers has each kind's index in Term.resources plus 1, or zero.
	numbers [resource.KindCount]int32
}

// GetKinds returns a bit for each delegated kind.
func (f File) GetKinds() (kinds uint8) {
	for kind, number := range f.numbers {
		if number != 0 {
			kinds |= 1 << kind
		}
	}
	return kinds
}

// FindFile returns the kinds of a file that a delegate may hold.
func (t *Term) FindFile(file resource.File) File {
	switch {
	case len(t.resources) == 0:
		return File{}
	case t.isImported:
		return File{[...]int32{1, 1, 1}}
	}
	return t.files[computeID(file)]
}

// Get returns the record of one kind of a file, or nil.
func (t *Term) Get(file File, kind resource.Kind) *Resource {
	if file.numbers[kind] == 0 {
		return nil
	}
	return &t.resources[file.numbers[kind]-1]
}

// Find returns the record of a resource if a delegate may hold it, or nil.
func (t *Term) Find(file resource.File, kind resource.Kind) *Resource {
	return t.Get(t.FindFile(file), kind)
}

// HasFile reports whether any kind of a file is known to be delegated.
func (t *Term) HasFile(file resource.File) bool { return !t.isImported && t.FindFile(file) != File{} }

// IsFileRecalled reports whether any kind of a file is being returned.
func (t *Term) IsFileRecalled(file File) bool {
	return t.recalledCount > 0 &&
		slices.ContainsFunc(file.numbers[:], func(number int32) bool { return number != 0 && t.resources[number-1].State != Open })
}

// GetKey returns the key of a resource. It is valid as long as the pointer is.
func (t *Term) GetKey(target *Resource) peer.ResourceKey {
	return t.keys[target.keyOffset:][:target.keyLength]
}

// EachLeaf visits the leaf of each delegated resource.
func (t *Term) EachLeaf(visit func(leaf []byte)) {
	for index := range t.resources {
		file, _ := t.GetKey(&t.resources[index]).Split()
		visit(file.Leaf)
	}
}

// Open adds the kinds of a file that have a bit in kinds, all of which found lacks, and returns the new value of found.
// Each must get a holder at once.
func (t *Term) Open(file resource.File, found File, kinds uint8, sequence uint64) File {
	if len(file.Leaf) > 0 && found == (File{}) {
		t.namedFileCount++
	}
	if len(t.keys) > 2*t.keyBytes {
		t.compactKeys()
	}
	for kind := range resource.Kind(resource.KindCount) {
		if kinds>>kind&1 == 0 {
			continue
		}
		offset := len(t.keys)
		t.keys = peer.AppendResourceKey(t.keys, file, kind)
		added := Resource{Sequence: sequence, index: int32(len(t.resources)), keyOffset: int32(offset), keyLength: uint8(len(t.keys) - offset)}
		t.resources, t.keyBytes = append(t.resources, added), t.keyBytes+int(added.keyLength)
		found.numbers[kind] = added.index + 1
		t.holders.addRow()
	}
	t.files[computeID(file)] = found
	t.peakFileCount = max(t.peakFileCount, len(t.files))
	return found
}

// setNumber changes the entry of a resource in t.files.
func (t *Term) setNumber(target *Resource, number int32) {
	file, kind := t.GetKey(target).Split()
	id := computeID(file)
	found := t.files[id]
	if found.numbers[kind] = number; found != (File{}) {
		t.files[id] = found
		return
	}
	if delete(t.files, id); len(file.Leaf) > 0 {
		t.namedFileCount--
	}
}

func (t *Term) compactKeys() {
	keys := make([]byte, 0, t.keyBytes)
	for index := range t.resources {
		moved, offset := &t.resources[index], int32(len(keys))
		keys, moved.keyOffset = append(keys, t.GetKey(moved)...), offset
	}
	t.keys = keys
}

func (t *Term) deleteResource(target *Resource) {
	deleted, last := *target, t.resources[len(t.resources)-1]
	if target.State != Open {
		t.recalledCount--
	}
	if target.readerCount >= PopularReaderCount {
		t.popularCount--
	}
	t.holders.removeRow(int(target.index))
	last.index = target.index
	*target = last
	t.setNumber(&last, last.index+1)
	t.setNumber(&deleted, 0)
	t.resources, t.keyBytes = t.resources[:len(t.resources)-1], t.keyBytes-int(deleted.keyLength)
}

// AddHolder gives a delegate those open kinds of a file that have a bit in kinds. It returns the ones that the delegate has lacked.
func (t *Term) AddHolder(holder *Delegate, file File, kinds uint8) (added peer.DelegatedSequences) {
	for kind := range resource.Kind(resource.KindCount) {
		if target := t.Get(file, kind); kinds>>kind&1 != 0 && target != nil && target.State == Open && !t.IsHolder(holder, target) {
			t.addHolder(holder, target)
			added[kind] = target.Sequence
		}
	}
	return added
}

// AddReader is AddHolder for a delegate that has asked for the file.
func (t *Term) AddReader(reader *Delegate, file File, kinds uint8) peer.DelegatedSequences {
	added := t.AddHolder(reader, file, kinds)
	for kind, sequence := range added {
		if sequence == 0 {
			continue
		}
		target := t.Get(file, resource.Kind(kind))
		if target.readerCount++; target.readerCount == PopularReaderCount {
			t.popularCount++
		}
	}
	return added
}

func (t *Term) addHolder(holder *Delegate, target *Resource) {
	t.holders.toggle(int(target.index), holder.index)
	target.holderCount++
	holder.mayReadAhead = true
	t.countResources(holder, 1)
}

func (t *Term) removeHolder(holder *Delegate, target *Resource) (mayEndWait bool) {
	t.holders.toggle(int(target.index), holder.index)
	target.holderCount--
	t.countResources(holder, -1)
	mayEndWait = target.State == Revoked && (target.holderCount == 0 || int(target.blocker) == holder.index)
	if target.holderCount == 0 {
		t.deleteResource(target)
	}
	return mayEndWait
}

// ReadAhead gives a delegate the popular resources that were first read after missed, for as long as accept
// takes them. Their number grows with what the delegate holds, so a node that reads a single file gets no other.
// A delegate also misses a resource that is on its way to it. ReadAhead returns the number of resources that it has visited.
func (t *Term) ReadAhead(reader *Delegate, missed File, accept func(*Resource) bool) (visitCount int) {
	missedIndex := int(slices.Max(missed.numbers[:])) - 1
	if !reader.mayReadAhead || t.popularCount == 0 || missedIndex < 0 {
		return 0
	}
	reader.mayReadAhead = false
	limit := reader.heldCount + ReadAheadFactor*(reader.heldCount-1)
	if reader.heldCount > bits.OnesCount8(missed.GetKinds()) {
		limit += t.CountDelegates() / delegatesPerReadAhead
	}
	for skippedCount := 0; visitCount < len(t.resources) && skippedCount < maxSkippedCount && reader.heldCount < limit; {
		visitCount++
		next := &t.resources[(missedIndex+visitCount)%len(t.resources)]
		if next.State != Open || next.readerCount < PopularReaderCount || t.IsHolder(reader, next) {
			skippedCount++
			continue
		}
		if !accept(next) {
			break
		}
		t.addHolder(reader, next)
	}
	return visitCount
}

// Recall moves a resource to state, unless it is in a later one. It reports whether the resource was open.
func (t *Term) Recall(target *Resource, state State) (wasOpen bool) {
	if wasOpen = target.State == Open; wasOpen {
		t.recalledCount++
	}
	target.State = max(target.State, state)
	return wasOpen
}

// Return takes a resource from a delegate if that holds it. It reports whether a wait for the holders may have ended.
func (t *Term) Return(holder *Delegate, target *Resource) (mayEndWait bool) {
	return !t.isImported && t.IsHolder(holder, target) && t.removeHolder(holder, target)
}

// IsHolder reports whether a delegate may have unregistered locks on a resource.
func (t *Term) IsHolder(holder *Delegate, target *Resource) bool {
	return t.holders.contains(int(target.index), holder.index)
}

// ListHolders returns the delegates that hold a resource.
func (t *Term) ListHolders(target *Resource) iter.Seq[*Delegate] { return t.listHoldersFrom(target, 0) }

func (t *Term) listHoldersFrom(target *Resource, firstIndex int) iter.Seq[*Delegate] {
	return func(yield func(*Delegate) bool) {
		for index := t.holders.findNext(int(target.index), firstIndex); index >= 0 && yield(t.delegates[index]); {
			index = t.holders.findNext(int(target.index), index+1)
		}
	}
}

// MayGrant reports whether a recalled resource has a holder that is not demoted. version must change with each
// demotion or promotion. While it does not, all calls of one recall together visit each holder about twice.
func (t *Term) MayGrant(target *Resource, version uint32, isDemoted func(view.MemberID) bool) bool {
	if target.checkedVersion == version+1 {
		return false
	}
	for _, firstIndex := range [...]int{int(target.blocker), 0} {
		for holder := range t.listHoldersFrom(target, firstIndex) {
			if !isDemoted(holder.Member) {
				target.blocker = int32(holder.index)
				return true
			}
		}
	}
	target.checkedVersion = version + 1
	return false
}

// SetPosition records the last file that the delegate has missed, or has got ahead in order.
func (d *Delegate) SetPosition(file resource.File) { d.position = computeID(file) }

// IsAtPosition reports whether file is that of the last SetPosition.
func (d *Delegate) IsAtPosition(file resource.File) bool { return d.position == computeID(file) }

// CountResources returns the number of resources that the delegate holds.
func (d *Delegate) CountResources() int { return d.heldCount }

// CountHolders returns the number of delegates that hold the resource.
func (r *Resource) CountHolders() int { return int(r.holderCount) }
