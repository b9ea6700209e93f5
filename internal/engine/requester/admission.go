package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// lockRequest is a checked request for new locks.
type lockRequest struct {
	id        uint32
	owner     Owner
	file      resource.File
	byteRange *resource.Range // nil unless file has ranges
	// modes is indexed by kind.
	modes        [resource.KindCount]resource.Mode
	lockCount    int
	lockFlags    lockFlags
	requestFlags requestFlags
	path         wire.Path
	replay       *wire.Replay
}

// countCells returns the most cells that the request takes or reserves in a group that has a location.
func (l *lockRequest) countCells() int {
	lockCells := 1
	if l.lockFlags&lockReadsValue != 0 {
		lockCells += locktable.ValueCells
	} else if l.byteRange != nil {
		lockCells += rangeCells
	}
	count := bindingCells + countRequestCells(l.owner.ID != 0) + lockCells*l.lockCount
	if len(l.file.Leaf) > 0 {
		count += arena.CountNameCells(len(l.file.Leaf))
	}
	return count
}

// admitRequest starts a request in the group with the given key, or in
// the descendant that holds its file. It reports false after a refusal.
func (r *Requester) admitRequest(hash uint32, key []byte, request *lockRequest) bool {
	cellCount := request.countCells() + store.CountGroupCells(len(key)+resource.MaxFragmentDepth)
	if request.replay == nil || !r.Replayer.canAdmit(cellCount) {
		if limit := r.checkAdmission(request.owner.Session, cellCount); limit != peer.LimitNone {
			r.reportFailure(request.owner.Session, request.id, r.recordRefusal(limit, r.Self, 0))
			return false
		}
	}
	groupCell := r.findOrCreateLocation(hash, key, request.file)
	switch {
	case request.replay != nil:
		r.Replayer.startLocks(groupCell, request)
	case request.requestFlags&requestAllowsDelegation != 0 && r.Delegate.grantAsDelegate(groupCell, request):
	case request.canCombine() && r.combiner.combineRequest(groupCell, request):
	default:
		r.startRequest(groupCell, request)
	}
	return true
}

// checkAdmission returns the limit that cellCount more cells of a session would exceed.
func (r *Requester) checkAdmission(id SessionID, cellCount int) peer.Limit {
	memory := &r.Memory
	headroom := memory.GetHeadroom(r.sessions.byID[id].getHeadroomBits())
	switch {
	case store.ToBytes(memory.RequesterCells+cellCount) > memory.Requester-headroom,
		memory.IsFragmentedAt(memory.Requester - headroom):
		return peer.LimitRequester
	case !memory.CanAllocate(cellCount, memory.Admission-headroom-r.Replayer.countReserveBytes()):
		return peer.LimitAdmission
	case memory.ClusterExcessBytes > 0 && !memory.CanAllocate(cellCount, memory.Admission-headroom-memory.ClusterExcessBytes):
		return peer.LimitCluster
	}
	return peer.LimitNone
}

// prepareBinding returns the binding to which a request's locks must be appended next.
func (r *Requester) prepareBinding(groupCell arena.Cell, request *lockRequest) arena.Cell {
	bindingCell := r.findOrCreateBinding(groupCell, request.owner)
	if len(request.file.Leaf) > 0 {
		r.addLeaf(r.getBinding(bindingCell), request.file.Leaf)
	}
	return bindingCell
}

// startRequest stores a request with its locks, and sends it. It returns the first lock.
func (r *Requester) startRequest(groupCell arena.Cell, request *lockRequest) arena.Cell {
	created := r.storeRequest(groupCell, request)
	firstLock := created.locks[0]
	r.submitRequest(groupCell, created.cell)
	return firstLock
}

func (r *Requester) storeRequest(groupCell arena.Cell, request *lockRequest) newRequest {
	return r.storeInBinding(r.prepareBinding(groupCell, request), request)
}

func (r *Requester) storeInBinding(bindingCell arena.Cell, request *lockRequest) newRequest {
	created := r.createRequest(bindingCell, request.id, request.requestFlags)
	created.path = request.path
	for index, kind := 0, resource.Kind(0); index < request.lockCount; kind++ {
		if mode := request.modes[kind]; mode != resource.NoMode {
			lockCell, lock := r.createLock(bindingCell, request.file.Index, kind, request.lockFlags)
			created.addLock(index, lockCell, lock, mode)
			index++
		}
	}
	r.storeRange(created.locks[0], request.byteRange)
	return created
}

// recordRefusal returns the failure for a limit of member, with a retry hint of at least minMilliseconds.
func (r *Requester) recordRefusal(limit peer.Limit, member view.MemberID, minMilliseconds uint16) failure {
	r.Counters.RefusedCount++
	if limit != peer.LimitResource {
		r.Reclaimer.interval.wasRefused = true
	}
	return failure{
		status:            wire.StatusMemoryLimit,
		limit:             limit,
		retryMilliseconds: max(r.RecordRefusal(), minMilliseconds),
		node:              r.View.FindMember(member).Node,
	}
}

var limitDescriptions = [...]string{
	peer.LimitRequester: "node %d is at its requester limit: its own clients hold too many locks for its memory_cap",
	peer.LimitAdmission: "node %d is at the admission watermark of its memory_cap",
	peer.LimitResource:  "node %d is at the limit for the locks and waiters of one resource",
	peer.LimitDirectory: "node %d has no memory under its memory_cap for the directory entry",
	peer.LimitParking:   "node %d has no memory under its memory_cap for a request that must wait for other nodes",
	peer.LimitCluster:   "node %d has found no node with memory under its memory_cap to master the resource",
}
