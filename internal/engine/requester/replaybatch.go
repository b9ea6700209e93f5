package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/replay"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The held locks of one binding are replayed in one message. Only the first, the leader, gets a request. The others have
// lock records with their sequence number and without a mode, which every traversal skips, and are listed in the leader's
// replay.Batch. Those that are not adopted when the leader's request ends get requests of their own, for which the memory is
// reserved. A closed session's traversal reaches the leader first, and so finds those requests.

func (l *lockRequest) canJoinBatch() bool {
	return l.replay.Ticket == 0 && !l.replay.IsConverting && l.byteRange == nil && l.lockFlags&lockReadsValue == 0
}

// startBatch makes request a leader. If its master is unknown, the batch fills during the lookup.
func (p *Replayer) startBatch(groupCell, bindingCell arena.Cell, request *lockRequest) {
	r := p.requester
	cell := r.storeInBinding(bindingCell, request).cell
	p.table.Add(cell, request.replay)
	if p.table.OpenBatch(bindingCell, cell); r.getLocation(groupCell).state == locationKnown {
		p.deferRequest(cell)
	} else {
		r.submitRequest(groupCell, cell)
	}
}

func (p *Replayer) joinBatch(batch *replay.Batch, bindingCell arena.Cell, request *lockRequest) {
	r := p.requester
	var held peer.Replay
	held.AreValuesConfirmed = request.replay.AreValuesConfirmed
	acquisition, binding := &held.Acquisition, r.getBinding(bindingCell)
	for kind, mode := range request.modes {
		if mode != resource.NoMode {
			lockCell, lock := r.createLock(bindingCell, request.file.Index, resource.Kind(kind), request.lockFlags)
			lock.sequence.Store(request.replay.Sequences[kind])
			acquisition.Items[acquisition.ItemCount] = peer.Item{LockID: uint32(lockCell), Kind: resource.Kind(kind), Mode: mode}
			held.PreviousIDs[acquisition.ItemCount], acquisition.Options = request.replay.Handles[kind], lock.getOptions(binding)
			acquisition.ItemCount++
		}
	}
	acquisition.File = request.file
	p.reserveRequests(binding, 1)
	if p.table.Append(batch, request.id, &held) && p.table.Undefer(batch.Leader) {
		r.submitRequest(binding.group, batch.Leader)
	}
}

// reserveRequests reserves the cells of requestCount requests in binding, or returns them if it is negative.
func (p *Replayer) reserveRequests(binding *bindingRecord, requestCount int) {
	cellCount := requestCount * countRequestCells(binding.hasOwner)
	p.batchedCells += cellCount
	p.requester.reserveCells(cellCount)
}

// takeSequence returns and clears the sequence number that a batched lock has kept.
func takeSequence(lock *lockRecord) uint64 {
	sequence := lock.sequence.Load()
	lock.sequence.Store(0)
	return sequence
}

func (p *Replayer) handleAdopted(sender view.MemberID, message peer.Adopted) {
	r := p.requester
	var leader requestChain
	if !r.loadAddressedChain(&leader, &message.LockAddress, requestInFlight) {
		return
	}
	batch := p.table.FindBatch(leader.cell)
	if batch == nil || int(message.Count) > batch.Len() {
		r.Counters.MismatchCount++
		return
	}
	path, grantCount := leader.request.path, &r.Counters.LocalGrantCount
	if sender != r.Self {
		path, grantCount = path|wire.PathRemote, &r.Counters.RemoteGrantCount
	}
	p.reserveRequests(leader.binding, -int(message.Count))
	var held peer.Replay
	for rest := batch.Payload; len(rest) > 0; r.Cells.Prefetch(arena.Cell(held.Acquisition.Items[0].LockID), int(held.Acquisition.ItemCount)) {
		rest, _ = held.ReadFromBatch(rest)
	}
	for range message.Count {
		requestID := p.table.TakeFirst(batch, &held)
		var locks [resource.KindCount]arena.Cell
		for index, item := range held.Acquisition.Items[:held.Acquisition.ItemCount] {
			locks[index] = arena.Cell(item.LockID)
			lock := r.getLock(locks[index])
			r.recordGrant(lock, item.Mode, max(takeSequence(lock), 1))
		}
		*grantCount += uint64(held.Acquisition.ItemCount)
		r.deliverGrant(leader.binding.session, requestID, path, locks[:held.Acquisition.ItemCount])
	}
}

// expandBatch gives a deferred request to each replay that is left in the batch of leader.
func (p *Replayer) expandBatch(batch *replay.Batch, leader *requestChain) {
	r := p.requester
	p.reserveRequests(leader.binding, -batch.Len())
	var held peer.Replay
	for batch.Len() > 0 {
		created := r.createRequest(leader.detail.binding, p.table.TakeFirst(batch, &held), leader.request.flags&requestWasSent)
		replayed := wire.Replay{AreValuesConfirmed: held.AreValuesConfirmed}
		for index, item := range held.Acquisition.Items[:held.Acquisition.ItemCount] {
			lock := r.getLock(arena.Cell(item.LockID))
			replayed.Handles[item.Kind], replayed.Sequences[item.Kind] = held.PreviousIDs[index], takeSequence(lock)
			created.addLock(index, arena.Cell(item.LockID), lock, item.Mode)
		}
		p.table.Add(created.cell, &replayed)
		p.deferRequest(created.cell)
	}
}
