package requester

import (
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// While the node has a predecessor, its clients replay what they had with that daemon, and it takes no other request.
// A replay finds its master as any request does, but is sent as a peer.Replay. One of a request with a ticket is deferred
// until all held locks are adopted, which it might otherwise be granted against. It then continues as an ordinary request.

const (
	// replayCost is the memory that a replay is charged until it is adopted.
	replayCost = 112
	// deferredReplayCost is that of an item of replayState.deferred, with its share of the unused capacity.
	deferredReplayCost = 20
)

type replayState struct {
	requests map[arena.Cell]wire.Replay
	// deferred holds requests by the kind that they wait for, and by ticket. Their cells may have been freed or reused.
	deferred [resource.KindCount]container.Heap[arena.Cell]
	// deferredCount is the number of requests in requestDeferred.
	deferredCount int
	// hasNewSeal is set from the arrival of a seal until each submitted replay is adopted or, after a redirection, deferred again.
	// No other is submitted meanwhile, since it would reach a child ahead of those.
	hasNewSeal bool
	// savedSeals holds the predecessor's seals by group key, until the replay is finished.
	savedSeals map[string]*savedSeal
	// replayedMembers is the argument of RestoreSeals.
	replayedMembers ReplayedMembers
	// hasEnded is set once the clients have sent their last replay.
	hasEnded bool
}

// isHeldBack reports whether a request must wait for the predecessor's removal.
func (r *Requester) isHeldBack(request *wire.Request) bool {
	return request.Replay == nil && (request.Type == wire.RequestLock || request.Type == wire.RequestConvert) &&
		r.FindPredecessor(r.Self) != 0
}

// checkReplay takes a request that has a replay, and the number of its locks.
func (r *Requester) checkReplay(request *wire.Request, lockCount int) error {
	switch replay := request.Replay; {
	case r.FindPredecessor(r.Self) == 0 || r.replay.hasEnded:
		return errors.New("the daemon accepts no replay now")
	case request.Flags&(wire.FlagTry|wire.FlagIgnoreWaiters) != 0:
		return errors.New("a replay cannot be a try-lock")
	case replay.IsConverting && (lockCount != 1 || replay.Ticket != 0):
		return errors.New("a converting replay must be that of one held lock")
	case request.Type == wire.RequestConvert && replay.Ticket == 0:
		return errors.New("the replay of a conversion needs a ticket")
	case !r.IsBeforeStart(max(replay.Ticket, replay.Sequences[0], replay.Sequences[1], replay.Sequences[2])):
		return errors.New("a replay's ticket and sequence numbers must be of an earlier epoch")
	}
	return nil
}

// startReplay is submitRequest for a replay.
func (r *Requester) startReplay(groupCell, cell arena.Cell, replay *wire.Replay) {
	state := &r.replay
	if state.requests == nil {
		state.requests = make(map[arena.Cell]wire.Replay)
	}
	state.requests[cell] = *replay
	*r.Memory.HeapBytes += replayCost
	if replay.Ticket == 0 || state.hasEnded && !state.hasNewSeal {
		r.submitRequest(groupCell, cell)
		return
	}
	r.getRequest(cell).state = requestDeferred
	state.deferred[replay.Kind].Push(replay.Ticket, cell)
	state.deferredCount++
}

// findReplay returns the replay of a request that has not been adopted.
func (r *Requester) findReplay(request *requestRecord) (replay wire.Replay, isFound bool) {
	if r.replay.requests != nil {
		replay, isFound = r.replay.requests[r.getLock(r.getDetail(request.detail).locks[0]).parent]
	}
	return replay, isFound
}

func (r *Requester) isReplay(request *requestRecord) bool {
	_, isFound := r.findReplay(request)
	return isFound
}

func (r *Requester) deleteReplay(cell arena.Cell) {
	if _, isFound := r.replay.requests[cell]; isFound {
		delete(r.replay.requests, cell)
		if *r.Memory.HeapBytes -= replayCost; r.getRequest(cell).state == requestDeferred {
			r.replay.deferredCount--
		}
	}
	if r.IsReplayFinished() {
		r.replay.requests = nil
		r.deleteSavedSeals()
		for kind := range r.replay.deferred {
			r.replay.deferred[kind].Clear()
		}
	}
}

// sendReplay reports false if the request, whose items are in message, is no replay.
func (r *Requester) sendReplay(master view.MemberID, class network.Class, request *requestRecord, message *peer.Acquire) bool {
	replay, isFound := r.findReplay(request)
	if !isFound {
		return false
	}
	sent := peer.Replay{
		Reference: message.Reference, Acquisition: message.Acquisition,
		Ticket: replay.Ticket, WaitingKind: replay.Kind, IsConverting: replay.IsConverting, AreValuesConfirmed: replay.AreValuesConfirmed,
	}
	groupCell := r.getBinding(r.getDetail(request.detail).binding).group
	sent.HasSavedSeal = r.findUnofferedSeal(groupCell, message.Reference) != nil
	for index, item := range message.Items[:message.ItemCount] {
		sent.PreviousIDs[index] = replay.Handles[item.Kind]
	}
	network.SendAs(r.Network, master, class, network.Awaited, sent)
	return true
}

// acceptReplayAnswer reports false if handleAnswer must treat the answer, which it may have changed, as any other.
func (r *Requester) acceptReplayAnswer(groupCell, cell arena.Cell, answer *peer.Answer) bool {
	request := r.getRequest(cell)
	replay, isFound := r.findReplay(request)
	switch locks := r.getDetail(request.detail).getLocks(); {
	case !isFound:
		return false
	case answer.Outcome == peer.OutcomeWouldBlock:
		r.offerSavedSeal(groupCell, answer.Reference)
		r.postponeRequest(groupCell, cell)
	case answer.Outcome == peer.OutcomeRefused:
		r.postponeRequest(groupCell, cell)
	case answer.Outcome == peer.OutcomeAdopted:
		r.deleteReplay(cell)
		if r.acceptGrants(r.getLocation(groupCell).master, r.loadChain(new(requestChain), cell), answer) {
			break
		}
		switch kind := r.getLock(locks[request.grantedCount]).getKind(); {
		case answer.Sequence == replay.Ticket:
			r.recordTicket(locks[request.grantedCount], replay.Ticket)
		case kind > replay.Kind:
			r.reportTicket(request, replay.Kind, replay.Ticket) // the next restart must find the granted kinds
		// The predecessor has withdrawn the request. A master without HasMode may only have left out a ticket of several kinds.
		case request.has(requestHasOwner) && (answer.HasMode || len(locks) == 1):
			r.FailDeadlocked(cell)
			return true
		}
		r.unlistRequest(r.getLocation(groupCell), cell)
		r.submitRequest(groupCell, cell)
	default:
		for index, lockCell := range locks {
			answer.SharedSequences[index] = max(replay.Sequences[r.getLock(lockCell).getKind()], 1)
		}
		return false
	}
	return true
}

// FinishReplay says that the clients have sent their last replay.
func (r *Requester) FinishReplay() {
	r.replay.hasEnded = true
	r.deleteReplay(0)
}

// IsReplayFinished reports whether the masters have adopted all that the clients have replayed.
func (r *Requester) IsReplayFinished() bool { return r.replay.hasEnded && len(r.replay.requests) == 0 }

// CanSubmitReplays reports whether SubmitReplays has work.
func (r *Requester) CanSubmitReplays() bool {
	state := &r.replay
	return state.deferredCount > 0 && state.hasEnded && (!state.hasNewSeal || len(state.requests) == state.deferredCount)
}

// SubmitReplays submits the deferred replays while the work budget lasts. A request holds the kinds before the one that it
// waits for. So the last kind comes first, or a child without records would grant those kinds to their waiters.
func (r *Requester) SubmitReplays() {
	state := &r.replay
	state.hasNewSeal = false
	for kind := len(state.deferred) - 1; kind >= 0; kind-- {
		for state.deferred[kind].Len() > 0 && r.Cells.HasWorkBudget() {
			r.Cells.AddWork(1)
			ticket, cell := state.deferred[kind].GetLowestKey(), state.deferred[kind].Pop()
			if replay, isFound := state.requests[cell]; isFound && replay.Ticket == ticket && r.getRequest(cell).state == requestDeferred {
				r.submitDeferred(r.loadChain(new(requestChain), cell))
			}
		}
	}
}

// submitDeferred applies a seal that the node has got since it stored the replay. After a redirection, a waiter would
// reach the child behind later ones.
func (r *Requester) submitDeferred(chain *requestChain) {
	groupCell, lock := chain.binding.group, r.getLock(chain.detail.locks[0])
	if held := r.findGrantedSeal(groupCell); held != nil && !held.filter.Contains(r.getFile(chain.group, lock).Leaf) {
		r.moveToChild(groupCell, chain.cell)
	} else {
		r.replay.deferredCount--
		r.submitRequest(groupCell, chain.cell)
	}
}
