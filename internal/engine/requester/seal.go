package requester

import (
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A node uses the children of a sealed fragment only while it holds the fragment's seal lock, whose grant carries the
// filter. It keeps that lock for as long as it has a record of a child. The master keeps the filter for as long as
// any node has the lock, and a rebuild gets it back from them. So all nodes agree on the group of each name.

type seal struct {
	lock   arena.Cell
	filter resource.Filter
	// childCount is the number of the fragment's children of which the node has a record.
	childCount int
}

// sealCells is the memory that is reserved for a seal.
var sealCells = store.CountHeapCells(peer.MaxSealLength)

// findGrantedSeal returns the seal of a group if the node holds its seal lock, or nil.
func (r *Requester) findGrantedSeal(groupCell arena.Cell) *seal {
	if held := r.seals[groupCell]; held != nil && r.getLock(held.lock).isHeld() {
		return held
	}
	return nil
}

// redirectRequest handles a new request that the master has not taken, because its file belongs to a child.
func (r *Requester) redirectRequest(groupCell, cell arena.Cell) {
	id := r.getBinding(r.getDetail(r.getRequest(cell).detail).binding).session
	if id == internalSession {
		r.combiner.dissolveCarrier(groupCell, r.getDetail(r.getRequest(cell).detail).locks[0])
		return
	}
	if r.findGrantedSeal(groupCell) != nil {
		r.moveToChild(groupCell, cell)
		return
	}
	if r.getRequest(cell).has(requestAwaitsSeal) && r.seals[groupCell] != nil {
		r.postponeRequest(groupCell, cell) // it has overtaken the request for the seal lock, which the master has parked
		return
	}
	if r.getRequest(cell).has(requestAwaitsSeal) && r.refusedSeals[groupCell] {
		r.failRequest(cell, r.recordRefusal(peer.LimitAdmission, r.getLocation(groupCell).master, 0))
		return
	}
	if r.seals[groupCell] == nil {
		request := newInternalRequest(r.AllocateToken(), resource.SealFileIndex)
		cellCount := sealCells + request.countCells()
		if limit := r.checkAdmission(id, cellCount); limit != peer.LimitNone && (!r.Replayer.isReplay(cell) || !r.Replayer.canAdmit(cellCount)) {
			r.failRequest(cell, r.recordRefusal(limit, r.Self, 0))
			return
		}
		r.reserveHeapCells(sealCells)
		r.seals[groupCell] = &seal{lock: r.startRequest(groupCell, &request)}
	}
	r.getRequest(cell).flags |= requestAwaitsSeal
	r.resubmitRequest(groupCell, cell) // its next answer follows that to the request for the seal lock
}

// moveToChild starts a request again, which the seal now routes to a child.
func (r *Requester) moveToChild(groupCell, cell arena.Cell) {
	request, group := *r.getRequest(cell), r.Groups.Get(groupCell)
	replay, isReplay := r.Replayer.table.Find(cell)
	var detail requestDetail
	r.deleteRequest(cell, &detail)
	first := r.getLock(detail.locks[0])
	if first.getMode() != resource.NoMode {
		panic(fmt.Sprintf("requester: lock %d holds %v in a fragment that lacks its file",
			detail.locks[0], first.getMode()))
	}
	moved := lockRequest{
		id:           detail.id,
		owner:        r.getOwner(detail.binding),
		file:         r.getFile(group, first),
		byteRange:    r.loadRange(detail.locks[0], first),
		modes:        [...]resource.Mode{resource.NoMode, resource.NoMode, resource.NoMode},
		lockCount:    len(detail.getLocks()),
		lockFlags:    first.flags &^ lockHasValue,
		requestFlags: request.flags &^ (requestInLookup | requestAwaitsSeal),
		path:         request.path | wire.PathFirstUse,
	}
	if isReplay {
		moved.replay = new(replay)
	}
	moved.file.Leaf = slices.Clone(moved.file.Leaf) // the next getFile would overwrite it
	for index, lockCell := range detail.getLocks() {
		moved.modes[r.getLock(lockCell).getKind()] = request.modes[index]
		r.deleteLock(lockCell)
	}
	r.keyBuffer = append(r.keyBuffer[:0], r.Groups.LoadKey(group)...)
	r.admitRequest(resource.HashKey(r.keyBuffer), r.keyBuffer, &moved)
}

func (r *Requester) handleSeal(_ view.MemberID, message peer.Seal) {
	if cell, groupCell := r.findAddressedRequest(message.LockAddress, requestInFlight); cell != 0 {
		r.seals[groupCell].filter = slices.Clone(message.Filter)
		r.Replayer.table.RecordSeal()
	}
}

// findParent returns the cell and the seal of the parent of the fragment with the given key, or nil if it has none.
func (r *Requester) findParent(key []byte) (arena.Cell, *seal) {
	if resource.GetDepth(key) == 0 {
		return 0, nil
	}
	parentKey := resource.GetParentKey(key)
	parentCell := r.Groups.Find(resource.HashKey(parentKey), parentKey)
	return parentCell, r.seals[parentCell]
}

// countKeptSealCells returns the memory that the record of a group keeps in use in its own seal, and its share of the parent's.
func (r *Requester) countKeptSealCells(groupCell arena.Cell, group *store.Group) (cellCount int) {
	if group.Shape != resource.Fragment || len(r.seals) == 0 {
		return 0
	}
	if own := r.seals[groupCell]; own != nil && own.childCount == 0 {
		cellCount = sealCells
	}
	if _, parent := r.findParent(r.Groups.LoadKey(group)); parent != nil {
		cellCount += sealCells / parent.childCount
	}
	return cellCount
}

// leaveParent notes that the node no longer has a record of the fragment with the given key.
func (r *Requester) leaveParent(key []byte) {
	parentCell, parent := r.findParent(key)
	if parent == nil {
		return
	}
	parent.childCount--
	if parent.childCount == 0 {
		r.listAsIdle(parentCell)
	}
}

// releaseUnusedSeal keeps the seal while the group has requests, since one of them may have asked for it.
func (r *Requester) releaseUnusedSeal(groupCell arena.Cell) {
	held := r.findGrantedSeal(groupCell)
	if held != nil && held.childCount == 0 && r.getLocation(groupCell).requests == 0 &&
		r.Delegate.delegations[groupCell] == nil {
		if r.BeforeSealRelease != nil {
			r.BeforeSealRelease()
		}
		r.releaseInternalLock(groupCell, held.lock)
	}
}
