// Package delegation holds the state with which nodes grant shared locks without their master. It sends nothing.
// A Term is the master's record of one group's delegates and of the resources that each has. A Cache is one delegate's.
package delegation

import (
	"iter"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// MinTermBytes is the heap memory of a term with one delegate.
	MinTermBytes = termBytes + delegateBytes
	// These are the heap memory of the records, without keys and holder sets.
	termBytes, delegateBytes, resourceBytes = 640, 160, 88

	// A resource is popular once popularReaderCount delegates have asked for it. Only such a one is read ahead.
	popularReaderCount = 4
	// A delegate that misses gets up to readAheadFactor resources for each that it has. The search passes at most maxSkippedCount others.
	readAheadFactor, maxSkippedCount = 3, 1024

	// SpareLockCount is the number of unregistered locks that a worker may have beyond one for each of its resources.
	SpareLockCount = 32
)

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
	indexes     map[resourceID]int32
	holders     bitMatrix
	keys        []byte

	keyBytes, namedFileCount, workerLockCount int
	// These count the resources that are not open, and the popular ones.
	recalledCount, popularCount int
}

// CountDelegates returns the number of delegates.
func (t *Term) CountDelegates() int { return len(t.delegates) - len(t.freeIndexes) }

// CountBytes returns the term's heap memory, which follows its peak number of resources.
func (t *Term) CountBytes() int {
	return termBytes + len(t.delegates)*delegateBytes + cap(t.resources)*resourceBytes + cap(t.keys) + t.holders.countBytes()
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
		t.byMember, t.indexes = make(map[view.MemberID][]*Delegate), make(map[resourceID]int32)
	}
	if len(t.freeIndexes) == 0 {
		t.freeIndexes, t.delegates = append(t.freeIndexes, len(t.delegates)), append(t.delegates, nil)
	}
	last := len(t.freeIndexes) - 1
	added := &Delegate{Member: member, LockID: lockID, IsWorker: isWorker, index: t.freeIndexes[last]}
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

// ImportDelegate adds a delegate of an earlier master, which may hold any resource, to a term without other delegates.
func (t *Term) ImportDelegate(member view.MemberID, lockID uint32) {
	added := t.AddDelegate(member, lockID, false)
	if !t.isImported {
		t.Recall(t.Open(nil, 0), Revoked)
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

// Find returns the record of a resource if a delegate may hold it, or nil.
func (t *Term) Find(key peer.ResourceKey) *Resource {
	if t.isImported || len(t.resources) == 0 {
		return t.FindImported()
	}
	return t.findID(computeID(key))
}

func (t *Term) findID(id resourceID) *Resource {
	if index, isFound := t.indexes[id]; isFound {
		return &t.resources[index]
	}
	return nil
}

// hasKind reports whether the file of id has a delegated resource in minState or a later one.
func (t *Term) hasKind(id resourceID, minState State) bool {
	for kind := range resource.Kind(resource.KindCount) {
		if found := t.findID(id.withKind(kind)); found != nil && found.State >= minState {
			return true
		}
	}
	return false
}

// HasFile reports whether any kind of the file of key is delegated.
func (t *Term) HasFile(key peer.ResourceKey) bool { return t.hasKind(computeID(key), Open) }

// IsFileRecalled reports whether any kind of the file of key is being returned.
func (t *Term) IsFileRecalled(key peer.ResourceKey) bool {
	return t.recalledCount > 0 && t.hasKind(computeID(key), Returning)
}

// GetKey returns the key of a resource. It is valid as long as the pointer is.
func (t *Term) GetKey(target *Resource) peer.ResourceKey {
	return t.keys[target.keyOffset:][:target.keyLength]
}

// EachLeaf visits the leaf of each delegated resource.
func (t *Term) EachLeaf(visit func(leaf []byte)) {
	for index := range t.resources {
		visit(t.GetKey(&t.resources[index]).GetLeaf())
	}
}

// Open adds a resource that Find lacks. AddReader must follow.
func (t *Term) Open(key peer.ResourceKey, sequence uint64) *Resource {
	id, index := computeID(key), int32(len(t.resources))
	if len(key.GetLeaf()) > 0 && !t.hasKind(id, Open) {
		t.namedFileCount++
	}
	if len(t.keys) > 2*t.keyBytes {
		t.compactKeys()
	}
	added := Resource{Sequence: sequence, index: index, keyOffset: int32(len(t.keys)), keyLength: uint8(len(key))}
	t.resources, t.indexes[id] = append(t.resources, added), index
	t.keys, t.keyBytes = append(t.keys, key...), t.keyBytes+len(key)
	t.holders.addRow()
	return &t.resources[index]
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
	key, last := t.GetKey(target), t.resources[len(t.resources)-1]
	if target.State != Open {
		t.recalledCount--
	}
	if target.readerCount >= popularReaderCount {
		t.popularCount--
	}
	t.holders.removeRow(int(target.index))
	last.index = target.index
	*target, t.indexes[computeID(t.GetKey(&last))] = last, last.index
	id := computeID(key)
	delete(t.indexes, id)
	t.resources, t.keyBytes = t.resources[:len(t.resources)-1], t.keyBytes-len(key)
	if len(key.GetLeaf()) > 0 && !t.hasKind(id, Open) {
		t.namedFileCount--
	}
}

// AddReader gives an open resource to a delegate that has asked for it.
func (t *Term) AddReader(reader *Delegate, target *Resource) {
	if target.readerCount++; target.readerCount == popularReaderCount {
		t.popularCount++
	}
	t.addHolder(reader, target)
}

func (t *Term) addHolder(holder *Delegate, target *Resource) {
	t.holders.toggle(int(target.index), holder.index)
	target.holderCount++
	holder.heldCount++
	holder.mayReadAhead = true
	t.countLocks(holder, 1)
}

func (t *Term) removeHolder(holder *Delegate, target *Resource) (mayEndWait bool) {
	t.holders.toggle(int(target.index), holder.index)
	target.holderCount--
	holder.heldCount--
	t.countLocks(holder, -1)
	mayEndWait = target.State == Revoked && (target.holderCount == 0 || int(target.blocker) == holder.index)
	if target.holderCount == 0 {
		t.deleteResource(target)
	}
	return mayEndWait
}

// ReadAhead gives a delegate the popular resources that were first read after the one at missedIndex, for as long as accept
// takes them. Their number grows with what the delegate holds, so a node that reads a single file gets no other.
// A delegate also misses a resource that is on its way to it. ReadAhead returns the number of resources that it has visited.
func (t *Term) ReadAhead(reader *Delegate, missedIndex int, accept func(*Resource) bool) (visitCount int) {
	if !reader.mayReadAhead || t.popularCount == 0 {
		return 0
	}
	reader.mayReadAhead = false
	limit := reader.heldCount + readAheadFactor*(reader.heldCount-1)
	for skippedCount := 0; visitCount < len(t.resources) && skippedCount < maxSkippedCount && reader.heldCount < limit; {
		visitCount++
		next := &t.resources[(missedIndex+visitCount)%len(t.resources)]
		if next.State != Open || next.readerCount < popularReaderCount || t.IsHolder(reader, next) {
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

// GetIndex returns the resource's position in its term. It changes only when the term loses a resource.
func (r *Resource) GetIndex() int { return int(r.index) }

// CountHolders returns the number of delegates that hold the resource.
func (r *Resource) CountHolders() int { return int(r.holderCount) }
