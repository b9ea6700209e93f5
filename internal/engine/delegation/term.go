// Package delegation holds the state with which nodes grant shared locks without their master. It sends nothing.
// A Term is the master's record of one group's delegates and of the resources that each has. A Cache is one delegate's.
package delegation

import (
	"iter"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// MinTermBytes is the heap memory of a term with one delegate.
	MinTermBytes = termBytes + delegateBytes
	// These are the heap memory of the records, without keys and holder sets.
	termBytes, delegateBytes, resourceBytes = 512, 160, 192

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

// Resource is a resource that at least one delegate holds.
type Resource struct {
	// Sequence is the number of each grant under the delegation.
	Sequence uint64
	State    State

	key                             string
	holders                         bitSet // by Delegate.index
	index, holderCount, readerCount int
	// blocker is the last holder that MayGrant has found in service. It has found none at checkedVersion minus 1.
	blocker        int
	checkedVersion uint32
}

// Term lasts from a group's first delegate to its last. The zero value has none.
type Term struct {
	// IsEnding keeps further resources from being delegated.
	IsEnding bool

	delegates   []*Delegate // with nil at freeIndexes
	freeIndexes []int
	byMember    map[view.MemberID][]*Delegate
	resources   []*Resource // roughly in the order of their first reads
	byKey       map[string]*Resource
	// imported stands for every resource. Its holders are the delegates of an earlier master.
	imported Resource

	variableBytes, namedFileCount, workerLockCount int
	// These count the resources that are not open, and the popular ones.
	recalledCount, popularCount int
}

// CountDelegates returns the number of delegates.
func (t *Term) CountDelegates() int { return len(t.delegates) - len(t.freeIndexes) }

// CountBytes returns the term's heap memory.
func (t *Term) CountBytes() int {
	return termBytes + len(t.delegates)*delegateBytes + len(t.resources)*resourceBytes + t.variableBytes + t.imported.holders.countBytes()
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
		t.byMember, t.byKey = make(map[view.MemberID][]*Delegate), make(map[string]*Resource)
	}
	if len(t.freeIndexes) == 0 {
		t.freeIndexes, t.delegates = append(t.freeIndexes, len(t.delegates)), append(t.delegates, nil)
	}
	last := len(t.freeIndexes) - 1
	added := &Delegate{Member: member, LockID: lockID, IsWorker: isWorker, index: t.freeIndexes[last]}
	t.delegates[added.index], t.freeIndexes = added, t.freeIndexes[:last]
	t.byMember[member] = append(t.byMember[member], added)
	t.countLocks(added, SpareLockCount)
	return added
}

func (t *Term) countLocks(holder *Delegate, change int) {
	if holder.IsWorker {
		t.workerLockCount += change
	}
}

// ImportDelegate adds a delegate of an earlier master, which may hold any resource, and ends the term.
func (t *Term) ImportDelegate(member view.MemberID, lockID uint32) {
	added := t.AddDelegate(member, lockID, false)
	t.IsEnding, added.IsEnding, t.imported.State = true, true, Revoked
	t.imported.holders.add(added.index)
	t.imported.holderCount++
	t.imported.checkedVersion = 0
}

// FindImported returns the Resource that stands for everything that an earlier master may have delegated, or nil.
func (t *Term) FindImported() *Resource {
	if t.imported.holderCount == 0 {
		return nil
	}
	return &t.imported
}

// RemoveDelegate returns all that a delegate holds, and visits at most every resource. It reports whether a wait may have ended.
func (t *Term) RemoveDelegate(removed *Delegate) (mayEndWait bool) {
	if t.imported.holders.contains(removed.index) {
		mayEndWait = t.imported.removeHolder(removed)
	}
	for index := len(t.resources) - 1; removed.heldCount > 0; index-- {
		mayEndWait = t.Return(removed, t.resources[index]) || mayEndWait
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
	if imported := t.FindImported(); imported != nil {
		return imported
	}
	return t.byKey[string(key)]
}

// HasFile reports whether any kind of the file of key is delegated. It changes the kind in key.
func (t *Term) HasFile(key peer.ResourceKey) bool {
	for other := range key.ListKinds() {
		if t.byKey[string(other)] != nil {
			return true
		}
	}
	return false
}

// IsFileRecalled reports whether any kind of the file of key is being returned. It changes the kind in key.
func (t *Term) IsFileRecalled(key peer.ResourceKey) bool {
	if t.recalledCount == 0 {
		return false
	}
	for other := range key.ListKinds() {
		if found := t.byKey[string(other)]; found != nil && found.State != Open {
			return true
		}
	}
	return false
}

// EachLeaf visits the leaf of each delegated resource.
func (t *Term) EachLeaf(visit func(leaf []byte)) {
	for _, listed := range t.resources {
		visit(listed.GetKey().GetLeaf())
	}
}

// Open adds a resource that Find lacks. AddReader must follow. It changes the kind in key.
func (t *Term) Open(key peer.ResourceKey, sequence uint64) *Resource {
	added := &Resource{Sequence: sequence, key: string(key), index: len(t.resources)}
	if len(key.GetLeaf()) > 0 && !t.HasFile(key) {
		t.namedFileCount++
	}
	t.resources, t.byKey[added.key] = append(t.resources, added), added
	t.variableBytes += len(added.key)
	return added
}

// AddReader gives an open resource to a delegate that has asked for it.
func (t *Term) AddReader(reader *Delegate, target *Resource) {
	if target.readerCount++; target.readerCount == popularReaderCount {
		t.popularCount++
	}
	t.addHolder(reader, target)
}

func (t *Term) addHolder(holder *Delegate, target *Resource) {
	t.variableBytes -= target.holders.countBytes()
	target.holders.add(holder.index)
	t.variableBytes += target.holders.countBytes()
	target.holderCount++
	holder.heldCount++
	holder.mayReadAhead = true
	t.countLocks(holder, 1)
}

// ReadAhead gives a delegate the popular resources that were first read after missed, for as long as accept takes them.
// Their number grows with what the delegate holds, so a node that reads a single file gets no other.
// A delegate also misses a resource that is on its way to it. ReadAhead returns the number of resources that it has visited.
func (t *Term) ReadAhead(reader *Delegate, missed *Resource, accept func(*Resource) bool) (visitCount int) {
	if !reader.mayReadAhead || t.popularCount == 0 {
		return 0
	}
	reader.mayReadAhead = false
	limit := reader.heldCount + readAheadFactor*(reader.heldCount-1)
	for skippedCount := 0; visitCount < len(t.resources) && skippedCount < maxSkippedCount && reader.heldCount < limit; {
		visitCount++
		next := t.resources[(missed.index+visitCount)%len(t.resources)]
		if next.State != Open || next.readerCount < popularReaderCount || next.IsHeldBy(reader) {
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
	if !target.IsHeldBy(holder) || target == &t.imported {
		return false
	}
	holder.heldCount--
	t.countLocks(holder, -1)
	if mayEndWait = target.removeHolder(holder); target.holderCount > 0 {
		return mayEndWait
	}
	lastIndex := len(t.resources) - 1
	last := t.resources[lastIndex]
	t.resources[target.index], last.index = last, target.index
	t.resources = slices.Delete(t.resources, lastIndex, lastIndex+1)
	delete(t.byKey, target.key)
	if target.State != Open {
		t.recalledCount--
	}
	if target.readerCount >= popularReaderCount {
		t.popularCount--
	}
	t.variableBytes -= len(target.key) + target.holders.countBytes()
	if key := target.GetKey(); len(key.GetLeaf()) > 0 && !t.HasFile(key) {
		t.namedFileCount--
	}
	return mayEndWait
}

func (r *Resource) removeHolder(holder *Delegate) (mayEndWait bool) {
	r.holders.remove(holder.index)
	r.holderCount--
	return r.State == Revoked && (r.holderCount == 0 || r.blocker == holder.index)
}

// ListHolders returns the delegates that hold a resource.
func (t *Term) ListHolders(target *Resource) iter.Seq[*Delegate] {
	return func(yield func(*Delegate) bool) {
		for index := target.holders.findNext(0); index >= 0 && yield(t.delegates[index]); {
			index = target.holders.findNext(index + 1)
		}
	}
}

// MayGrant reports whether a recalled resource has a holder that is not demoted. version must change with each
// demotion or promotion. While it does not, all calls of one recall together visit each holder about twice.
func (t *Term) MayGrant(target *Resource, version uint32, isDemoted func(view.MemberID) bool) bool {
	if target.checkedVersion == version+1 {
		return false
	}
	for _, firstIndex := range [...]int{target.blocker, 0} {
		for index := target.holders.findNext(firstIndex); index >= 0; index = target.holders.findNext(index + 1) {
			if !isDemoted(t.delegates[index].Member) {
				target.blocker = index
				return true
			}
		}
	}
	target.checkedVersion = version + 1
	return false
}

// GetKey returns a copy of the resource's key.
func (r *Resource) GetKey() peer.ResourceKey { return peer.ResourceKey(r.key) }

// CountHolders returns the number of delegates that hold the resource.
func (r *Resource) CountHolders() int { return r.holderCount }

// IsHeldBy reports whether a delegate may have unregistered locks on the resource.
func (r *Resource) IsHeldBy(holder *Delegate) bool { return r.holders.contains(holder.index) }
