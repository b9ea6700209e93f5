package sim

import (
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A daemon's exit commits the view with its successor, and the end of the replay commits the predecessor's removal.
// Each other daemon applies those views as steps of its own. The clients keep their locks and tickets for the checks throughout.

type replayPhase uint8

const (
	replayNone replayPhase = iota
	replayAwaitingLocks
	replayAwaitingEngine
	replayAwaitingView
)

// successorStart identifies the first state of a successor.
type successorStart struct {
	changes string
	clients exploredClients
}

// findPredecessorIndex returns -1 if the daemon with index has no predecessor in the view after changes.
func findPredecessorIndex(changes string, index int) int {
	members := buildExploredView(changes).Members
	if found := slices.IndexFunc(members, func(member view.Member) bool { return member.Successor == toMemberID(index) }); found >= 0 {
		return int(members[found].ID - 1)
	}
	return -1
}

// visitRestart continues from state with the exit of a daemon, whose last event the clients have or have not read.
// A daemon that exits while it has a predecessor is fenced, which visitCrash covers.
func (x *explorer) visitRestart(state *globalState, index int) {
	restartCount := strings.Count(state.changes, string(changeRestart))
	if restartCount == x.RestartCount || index >= exploredNodeCount && findPredecessorIndex(state.changes, index) >= 0 {
		return
	}
	exited, successorIndex, depth := state.nodes[index], exploredNodeCount+restartCount, len(x.path)
	for _, clients := range slices.Compact([]exploredClients{exited.clients, exited.clientsBeforeEvent}) {
		if clients.awaitAdoption() {
			continue // a session resumes only after its client has read the answers to its replays
		}
		next := x.stopDaemon(*state, changeRestart, index)
		start := successorStart{next.changes, clients}
		if x.successorRoots[start] == nil {
			x.successorRoots[start] = &localState{input: input{data: next.changes}, observation: observation{
				nodeIndex: exited.nodeIndex, predecessorIndex: index, clients: clients, replayPhase: replayAwaitingLocks,
			}}
		}
		next.nodes[successorIndex] = x.successorRoots[start]
		x.visit(x.takeStep(next, exploredStep{successorIndex, input{kind: inputReplay, data: next.changes}}))
		x.path = x.path[:depth]
	}
}

func (c *exploredClients) awaitAdoption() bool {
	return slices.ContainsFunc(c[:], func(client exploredClient) bool {
		return client.awaitsAdoption || client.mayRepeatTicket && client.isWaiting()
	})
}

func (a *automaton) replayHeldLocks() {
	for index := range a.seen.clients {
		switch client := &a.seen.clients[index]; client.phase {
		case phaseCanceling:
			client.phase = phaseDone
		case phaseHolding, phaseConverting:
			client.awaitsAdoption = true
			replay := wire.Replay{IsConverting: client.phase == phaseConverting && client.ticket != 0}
			replay.Sequences[resource.Write] = client.sequence
			a.sendReplay(index, exploredClient{mode: client.getHeldMode(), handle: client.handle, readCount: client.readCount}, replay)
		default:
		}
	}
	a.seen.clientsBeforeEvent = a.seen.clients
}

func (a *automaton) sendReplay(index int, client exploredClient, replay wire.Replay) {
	a.seen.replayedCount++
	request := a.buildRequest(index, client)
	replay.Handles[resource.Write], request.Replay = client.handle, &replay
	a.sendRequest(request)
}

// advanceReplay enters the next phase of a successor if it is due, and reports whether it was.
func (a *automaton) advanceReplay() bool {
	switch seen := &a.seen; {
	case seen.replayPhase == replayAwaitingLocks && !seen.clients.awaitAdoption():
		seen.replayPhase = replayAwaitingEngine
		for index := range seen.clients {
			if client := &seen.clients[index]; client.isWaiting() && client.ticket != 0 {
				client.mayRepeatTicket = true
				a.sendReplay(index, *client, wire.Replay{Ticket: client.ticket, Kind: resource.Write})
			}
		}
		a.engine.FinishReplay()
	case seen.replayPhase == replayAwaitingEngine && a.engine.IsReplayFinished():
		seen.replayPhase = replayAwaitingView
	case seen.replayPhase == replayAwaitingView && seen.members&(1<<seen.predecessorIndex) == 0:
		seen.replayPhase = replayNone
		for index, client := range seen.clients {
			if client.isWaiting() && client.ticket == 0 {
				a.sendRequest(a.buildRequest(index, client))
			}
		}
	default:
		return false
	}
	return true
}
