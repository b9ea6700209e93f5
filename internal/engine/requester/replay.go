package requester

import (
	"cmp"
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/replay"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// While the node has a predecessor, its clients replay what they had with that daemon, and it takes no other request.
// A replay finds its master as any request does, but is sent as a peer.Replay. One of a request with a ticket is deferred
// until all held locks are adopted. It then continues as an ordinary request. replaybatch.go has the shortcut for held locks.

// maxBatchCount keeps a batch within one background step of its master.
const maxBatchCount = 128

// replayMarginBytes covers what the admission of a replay assumes beyond what it then takes.
const replayMarginBytes = 4 << 10

// Replayer is the part of the requester that passes its clients' replays to the masters.
type Replayer struct {
	*recordTable
	requester *Requester
	table     replay.Table
	// savedSeals holds the predecessor's seals by group key, until the replay is finished.
	savedSeals map[string]*savedSeal
	// replayedMembers is the argument of RestoreSeals.
	replayedMembers ReplayedMembers
	// batchedCells is the number of cells that are reserved for the requests of batched replays.
	batchedCells int
	// expectedBytes is the memory that the whole replay takes, until the clients have sent it.
	expectedBytes int64
}

func newReplayer(r *Requester) Replayer {
	return Replayer{
		recordTable: &r.recordTable, requester: r,
		table: replay.NewTable(r.Memory.HeapBytes, min(cmp.Or(r.SliceLength, maxBatchCount), maxBatchCount)),
	}
}

// isHeldBack reports whether a request must wait for the predecessor's removal.
func (p *Replayer) isHeldBack(request *wire.Request) bool {
	return request.Replay == nil && (request.Type == wire.RequestLock || request.Type == wire.RequestConvert) &&
		p.requester.FindPredecessor(p.requester.Self) != 0
}

// checkRequest takes a request that has a replay, and the number of its locks.
func (p *Replayer) checkRequest(request *wire.Request, lockCount int) error {
	switch r, replayed := p.requester, request.Replay; {
	case r.FindPredecessor(r.Self) == 0 || p.table.HasEnded():
		return errors.New("the daemon accepts no replay now")
	case request.Flags&(wire.FlagTry|wire.FlagIgnoreWaiters) != 0:
		return errors.New("a replay cannot be a try-lock")
	case replayed.IsConverting && (lockCount != 1 || replayed.Ticket != 0):
		return errors.New("a converting replay must be that of one held lock")
	case request.Type == wire.RequestConvert && replayed.Ticket == 0:
		return errors.New("the replay of a conversion needs a ticket")
	case !r.IsBeforeStart(max(replayed.Ticket, replayed.Sequences[0], replayed.Sequences[1], replayed.Sequences[2])):
		return errors.New("a replay's ticket and sequence numbers must be of an earlier epoch")
	}
	return nil
}

// canAdmit allows more than any other record gets, so that none of those can take a replay's last memory.
func (p *Replayer) canAdmit(cellCount int) bool {
	memory := &p.requester.Memory
	p.updateReservation()
	return memory.CanAllocate(cellCount+store.CountHeapCells(replay.Cost+replay.BatchCost)-memory.ReplayCells, memory.Records)
}

// CountReplayBytes returns the memory that a successor would need for the replays of the node's clients.
func (p *Replayer) CountReplayBytes() int64 {
	r := p.requester
	return store.ToBytes(r.Memory.RequesterCells) + int64(r.requests.Len())*(replay.Cost+replay.DeferredCost)
}

// Reserve keeps groups and directory entries out of the memory that the predecessor's CountReplayBytes has returned.
// They arrive at the pace of other nodes' replays, and could otherwise fill the node before its own.
func (p *Replayer) Reserve(bytes int64) {
	if r := p.requester; bytes > 0 && r.FindPredecessor(r.Self) != 0 && !p.table.HasEnded() {
		p.expectedBytes = min(bytes+replayMarginBytes, r.Memory.Rebuild)
		p.updateReservation()
	}
}

func (p *Replayer) updateReservation() {
	memory := &p.requester.Memory
	cellCount := int(max(p.expectedBytes-p.CountReplayBytes(), 0) / store.CellCost)
	memory.IncomingCells, memory.ReplayCells = memory.IncomingCells+cellCount-memory.ReplayCells, cellCount
}

// countReserveBytes returns the memory below the admission watermark that a successor would need to replay the
// unanswered requests, all of which it defers at once. They first use the memory reserve, apart from the size of a large group.
func (p *Replayer) countReserveBytes() int64 {
	r := p.requester
	availableBytes := max(r.Memory.Rebuild-r.Memory.Admission-r.Memory.Group, 0)
	return max(int64(r.requests.Len())*(replay.Cost+replay.DeferredCost)-availableBytes, 0)
}

// startLocks stores and starts an admitted replay of a lock request.
func (p *Replayer) startLocks(groupCell arena.Cell, request *lockRequest) {
	r := p.requester
	bindingCell := r.prepareBinding(groupCell, request)
	if !request.canJoinBatch() {
		p.startRequest(groupCell, r.storeInBinding(bindingCell, request).cell, request.replay)
	} else if batch := p.table.FindOpenBatch(bindingCell); batch != nil {
		p.joinBatch(batch, bindingCell, request)
	} else {
		p.startBatch(groupCell, bindingCell, request)
	}
}

// startRequest is submitRequest for a replay.
func (p *Replayer) startRequest(groupCell, cell arena.Cell, replayed *wire.Replay) {
	if p.table.Add(cell, replayed); replayed.Ticket != 0 && p.table.MustDeferWaiter() {
		p.deferRequest(cell)
	} else {
		p.requester.submitRequest(groupCell, cell)
	}
}

func (p *Replayer) deferRequest(cell arena.Cell) {
	p.requester.getRequest(cell).state = requestDeferred
	p.table.Defer(cell)
}

// isReplay reports whether the request in cell is a replay that has not been adopted.
func (p *Replayer) isReplay(cell arena.Cell) bool {
	_, isFound := p.table.Find(cell)
	return isFound
}

// deleteReplay makes a request an ordinary one.
func (p *Replayer) deleteReplay(chain *requestChain) {
	if batch := p.table.Delete(chain.cell); batch != nil {
		p.expandBatch(batch, chain)
	}
	p.freeIfFinished()
}

func (p *Replayer) freeIfFinished() {
	if p.table.IsFinished() {
		p.table.FreeMemory()
		p.deleteSavedSeals()
	}
}

// sendRequest reports false if the request, whose items are in message, is no replay.
func (p *Replayer) sendRequest(chain *requestChain, class network.Class, message *peer.Acquire) bool {
	replayed, isFound := p.table.Find(chain.cell)
	if !isFound {
		return false
	}
	sent := peer.Replay{
		Reference: message.Reference, Acquisition: message.Acquisition,
		Ticket: replayed.Ticket, WaitingKind: replayed.Kind, IsConverting: replayed.IsConverting, AreValuesConfirmed: replayed.AreValuesConfirmed,
	}
	sent.HasSavedSeal = p.findUnofferedSeal(chain.binding.group, message.Reference) != nil
	for index, item := range message.Items[:message.ItemCount] {
		sent.PreviousIDs[index] = replayed.Handles[item.Kind]
	}
	if batch := p.table.FindBatch(chain.cell); batch != nil {
		p.table.CloseBatch(batch)
		sent.Batch = batch.Payload
	}
	network.SendAs(p.requester.Network, chain.location.master, class, network.Awaited, sent)
	return true
}

// acceptAnswer reports false if handleAnswer must treat the answer, which it may have changed, as any other.
func (p *Replayer) acceptAnswer(sender view.MemberID, chain *requestChain, answer *peer.Answer) bool {
	r, cell, groupCell, request := p.requester, chain.cell, chain.binding.group, chain.request
	replayed, isFound := p.table.Find(cell)
	switch locks := chain.detail.getLocks(); {
	case !isFound:
		return false
	case answer.Outcome == peer.OutcomeWouldBlock:
		p.offerSavedSeal(groupCell, answer.Reference)
		r.postponeRequest(groupCell, cell)
	case answer.Outcome == peer.OutcomeRefused:
		r.postponeRequest(groupCell, cell)
	case answer.Outcome == peer.OutcomeAdopted:
		p.deleteReplay(chain)
		if r.acceptGrants(sender, chain, answer) {
			break
		}
		switch kind := r.getLock(locks[request.grantedCount]).getKind(); {
		case answer.Sequence == replayed.Ticket:
			r.recordTicket(locks[request.grantedCount], replayed.Ticket)
		case kind > replayed.Kind:
			r.reportTicket(request, replayed.Kind, replayed.Ticket) // the next restart must find the granted kinds
		// The predecessor has withdrawn the request. A master without HasMode may only have left out a ticket of several kinds.
		case request.has(requestHasOwner) && (answer.HasMode || len(locks) == 1):
			r.FailDeadlocked(cell)
			return true
		}
		r.unlistRequest(chain.location, cell)
		r.submitRequest(groupCell, cell)
	default:
		for index, lockCell := range locks {
			answer.SharedSequences[index] = max(replayed.Sequences[r.getLock(lockCell).getKind()], 1)
		}
		return false
	}
	return true
}

// Finish says that the clients have sent their last replay.
func (p *Replayer) Finish() {
	p.table.End()
	p.expectedBytes = 0
	p.updateReservation()
	p.freeIfFinished()
}

// IsFinished reports whether the masters have adopted all that the clients have replayed.
func (p *Replayer) IsFinished() bool { return p.table.IsFinished() }

// CanSubmit reports whether Submit has work.
func (p *Replayer) CanSubmit() bool { return p.table.CanSubmit() }

// Submit submits the deferred replays while the work budget lasts.
func (p *Replayer) Submit() { p.table.SubmitDeferred(p.requester.Cells, p.submitDeferred) }

// submitDeferred applies a seal that the node has got since it stored the replay. After a redirection, a waiter would
// reach the child behind later ones.
func (p *Replayer) submitDeferred(cell arena.Cell) {
	r := p.requester
	chain := r.loadChain(new(requestChain), cell)
	groupCell, lock := chain.binding.group, r.getLock(chain.detail.locks[0])
	switch held := r.findGrantedSeal(groupCell); {
	case r.getRequestSession(chain).isClosing: // it is about to be withdrawn
	case held != nil && !held.filter.Contains(r.getFile(chain.group, lock).Leaf):
		r.moveToChild(groupCell, cell)
	default:
		r.submitRequest(groupCell, cell)
	}
}
