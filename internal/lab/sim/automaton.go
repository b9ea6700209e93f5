package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// An engine is deterministic, so its inputs so far identify its state. This file
// turns a real engine and its clients into an automaton over those histories.
// Each transition runs on the engine once, however many global states share it.

const (
	exploredNodeCount, exploredClientCount = 3, 2
	// The daemons that start with the nodes have the nodes' indexes. Each successor takes the next one.
	exploredDaemonCount = exploredNodeCount + 2
	// The clients use sequenceName or leafName. A lock on fillerName fills the first fragment of leafName's directory.
	sequenceName, leafName, fillerName = "/shot/a.00", "/tree/leaf", "/tree/filler"
	// idleDuration exceeds the time for which an engine keeps unused records.
	idleDuration = 25 * time.Second
	// tickDuration exceeds every backoff and the timeout of a migration's step.
	tickDuration = 600 * time.Millisecond
)

type inputKind uint8

const (
	inputBytes inputKind = iota // data from peer
	inputView                   // the view after the changes in data
	inputMove                   // an operator moves the group of the name in data to peer
	inputTick
	inputLock
	inputCancel
	inputUnlock
	inputRead // a request for PR that allows delegation
	inputIdle // idleDuration passes
	inputKeep // a request for NL, which keeps the value block
	inputFill
	inputUnfill
	inputPlainRead    // a request for PR that needs its own sequence number
	inputLeaseEnd     // of the service lease
	inputCombinedRead // both clients ask for PR, in one write
	inputConvert      // to EX
	inputReplay       // the clients connect to a successor
)

type input struct {
	kind         inputKind
	peer, client int
	data         string
}

// observation is what the checks and the search need to know of a daemon.
type observation struct {
	nodeIndex        int
	predecessorIndex int // of a successor
	// clientsBeforeEvent is the clients' state if they have not read the last event. A request implies that they have.
	clients, clientsBeforeEvent exploredClients
	replayPhase                 replayPhase
	epoch                       uint32
	tickCount                   int
	now                         time.Duration
	// members has a bit for the index of each daemon in the view.
	members uint8
	// masteredDepths has a bit for the depth of each group that the node serves.
	masteredDepths                                                                 uint8
	generation                                                                     uint64 // of the last of those groups
	delegatedCount, takeoverCount, partialGrantCount, combinedCount, replayedCount uint64
}

// localState is a node after the inputs on the path from its root.
type localState struct {
	observation
	parent *localState
	input  input
	// output holds the bytes that input caused for each node.
	output   [exploredDaemonCount]string
	children map[input]*localState
}

type automaton struct {
	index                                   int
	name                                    string
	allowsDemotion, omitsValues, usesRanges bool
	stateCount                              int
	// engine is in the state current, whose observation is in seen.
	engine  *engine.Engine
	session engine.SessionID
	current *localState
	seen    observation
	// leadingHandles holds the handles of those leading requests that were granted at once.
	leadingHandles [leadingRequestCount]uint32
}

func toMemberID(index int) view.MemberID { return view.MemberID(index + 1) }

// A change of view is one of these bytes, followed by the digit of a daemon's index.
const changeRemoval, changeDemotion, changePromotion, changeRestart = 'x', 'd', 'p', 'r'

func formatChange(change byte, index int) string { return fmt.Sprintf("%c%d", change, index) }

// buildExploredView returns the view after some changes of the first, in which node 0 is the directory.
func buildExploredView(changes string) *view.View {
	built := &view.View{
		Epoch: 1, GroupDigits: resource.DefaultGroupDigits, Shards: []view.Shard{{Owner: toMemberID(0), Epoch: 1}},
	}
	for index := range exploredNodeCount {
		built.Members = append(built.Members, view.Member{
			ID: toMemberID(index), Node: uint32(index + 1), CapBytes: engine.MinCapBytes,
		})
	}
	lastID := toMemberID(exploredNodeCount - 1)
	for change := range slices.Chunk([]byte(changes), 2) {
		built.Epoch++
		switch changed := built.FindMember(toMemberID(int(change[1] - '0'))); change[0] {
		case changeDemotion:
			changed.DemotedEpoch = built.Epoch
		case changePromotion:
			if changed.PromotedEpoch = built.Epoch; built.Shards[0].Epoch == changed.DemotedEpoch {
				built.Shards[0] = view.Shard{Owner: changed.ID, Epoch: built.Epoch}
			}
		case changeRestart:
			lastID++
			if !changed.IsDemoted() {
				changed.DemotedEpoch = built.Epoch
			}
			if changed.Successor = lastID; built.Shards[0].Owner == changed.ID {
				built.Shards[0] = view.Shard{Owner: lastID, Epoch: built.Epoch}
			}
			built.Members = append(built.Members, view.Member{ID: lastID, Node: changed.Node, CapBytes: changed.CapBytes})
		default:
			id := changed.ID
			built.Members = slices.DeleteFunc(built.Members, func(member view.Member) bool { return member.ID == id || member.Successor == id })
		}
		owners := slices.DeleteFunc(slices.Clone(built.Members), func(member view.Member) bool { return member.IsDemoted() })
		if !slices.ContainsFunc(owners, func(member view.Member) bool { return member.ID == built.Shards[0].Owner }) {
			built.Shards = view.AssignShards(built.Shards, owners, nil, built.Epoch)
		}
	}
	return built
}

// apply returns the state that follows from on next.
func (a *automaton) apply(from *localState, next input) *localState {
	if known := from.children[next]; known != nil {
		return known
	}
	if a.current != from {
		a.restoreState(from)
	}
	a.current = &localState{parent: from, input: next, output: a.execute(next)}
	a.seen.masteredDepths = 0
	for _, group := range a.engine.ListGroupCopies() {
		a.seen.generation = group.Generation
		if key := []byte(group.Key); group.IsActive && resource.GetShape(key) == resource.Fragment {
			a.seen.masteredDepths |= 1 << resource.GetDepth(key)
		} else if group.IsActive {
			a.seen.masteredDepths |= 1
		}
	}
	a.seen.takeoverCount, a.seen.partialGrantCount = a.engine.CountTakeovers()
	a.seen.delegatedCount, a.seen.combinedCount = a.engine.CountDelegatedGrants(), a.engine.CountCombinedGrants()
	a.current.observation = a.seen
	if err := a.engine.CheckAccounting(); err != nil {
		panic(violation(err.Error()))
	}
	if from.children == nil {
		from.children = make(map[input]*localState)
	}
	from.children[next] = a.current
	a.stateCount++
	return a.current
}

// restoreState runs the inputs of state on a new engine. The input of a root has the changes before its first view.
func (a *automaton) restoreState(state *localState) {
	if state.parent != nil {
		a.restoreState(state.parent)
		a.execute(state.input)
		return
	}
	a.close()
	var err error
	config := engine.Config{Self: toMemberID(a.index), CapBytes: engine.MinCapBytes, FailureTimeout: failureTimeout}
	config.FragmentFileLimit, config.AllowsDemotion, config.ClaimsEagerly = 1, a.allowsDemotion, true
	firstView := buildExploredView(state.input.data)
	a.engine, err = engine.New(config, firstView, a, 0)
	if err == nil {
		a.session, err = a.engine.OpenSession(0, "")
	}
	if err != nil {
		panic(violation(err.Error()))
	}
	a.engine.SetLease(time.Hour)
	a.engine.SetServiceLease(time.Hour)
	a.seen = state.observation
	a.seen.recordView(firstView)
}

func (o *observation) recordView(current *view.View) {
	o.epoch, o.members = current.Epoch, 0
	for _, member := range current.Members {
		o.members |= 1 << (member.ID - 1)
	}
}

func (a *automaton) close() {
	if a.engine != nil {
		a.engine.Close()
		a.engine = nil
	}
}

func (a *automaton) execute(next input) (output [exploredDaemonCount]string) {
	switch next.kind {
	case inputBytes:
		if err := a.engine.Receive(toMemberID(next.peer), []byte(next.data)); err != nil {
			panic(violation(err.Error()))
		}
	case inputView:
		nextView := buildExploredView(next.data)
		a.seen.recordView(nextView)
		a.engine.ApplyView(nextView)
		if strings.HasSuffix(next.data, formatChange(changePromotion, a.index)) {
			a.engine.SetServiceLease(time.Hour)
		}
	case inputLeaseEnd:
		a.engine.SetServiceLease(0)
	case inputMove:
		a.engine.Remaster(wire.RemasterMove, nil, []byte(next.data), uint32(next.peer+1), func(error) {})
	case inputTick:
		a.seen.tickCount++
		a.seen.now += tickDuration
	case inputReplay:
		a.replayHeldLocks()
	default:
		a.executeOperation(next.client, next.kind)
	}
	a.engine.SetTime(a.seen.now)
	for isBusy := true; isBusy; {
		isBusy = a.engine.Run() <= a.seen.now || a.advanceReplay()
	}
	var buffer [1024]byte
	for _, id := range a.engine.TakeReadyPeers() {
		for length := 1; length > 0; output[id-1] += string(buffer[:length]) {
			length = a.engine.ReadOutput(id, buffer[:])
		}
	}
	return output
}

// CloseSession implements engine.Output.
func (a *automaton) CloseSession(_ engine.SessionID, reason error) { panic(violation(reason.Error())) }
