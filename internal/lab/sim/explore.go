package sim

import (
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Configuration describes one exhaustive search over three real engines, of
// which node 0 is the directory. Each has one client that takes one resource in
// EX and then releases it.
//
// At the start Holder has the lock at Master, Waiter has a ticket, and a move to
// Target has been asked for. The search then takes every order of the
// deliveries, the releases, the changes of view and the optional steps below.
// Other timers fire only when no other step is possible.
type Configuration struct {
	Master, Target, Holder, Waiter int
	// HasLateRequest lets the third client send its request at any point.
	HasLateRequest bool
	// MayCrash lets any one node be fenced at any point. Its bytes in transit may still arrive.
	MayCrash bool
	// MayTimeOut lets the migration's timeout expire at Master at any point.
	MayTimeOut bool
	// MayCancel lets Waiter cancel at any point.
	MayCancel bool
	// HasDelegate starts with a PR that Holder has granted as a delegate. Waiter sends its request at any
	// point, and Holder takes PR once more after its release. SkipsMove leaves the group at Master.
	HasDelegate, SkipsMove bool
	// Sealing, unless it is zero, replaces that start and the clients' behavior; see exploreseal.go.
	Sealing Sealing
	// Takeover, unless it is zero, does the same, and lets a node be demoted at any point; see exploretakeover.go.
	Takeover Takeover
	// DelaysViews lets the other nodes learn of a demotion or a promotion at any point, and MayPromote lets
	// the promotion come at any point. Without them the former is at once, and the latter the last step.
	DelaysViews, MayPromote bool
	// RestartCount lets that many daemons be replaced, any one at any point; see explorerestart.go.
	RestartCount int
	// IsBounded takes only the orders with at most MaxDelayCount delays; see exploredelay.go.
	IsBounded     bool
	MaxDelayCount int
	// scenario, unless it is nil, replaces the start and the clients' behavior.
	scenario *exploredScenario
}

// Exploration counts what a search visited.
type Exploration struct {
	// StateCount counts global states, FinalCount those in which every client
	// has finished, and LocalStateCount the distinct states of single engines.
	StateCount, FinalCount, LocalStateCount int
	// TakeoverCount counts the final states in which a group has been taken over, and PartialCount served in part.
	TakeoverCount, PartialCount int
	// ReplayCount counts those with a replayed lock or request, and CombinedCount those with two grants under a carrier.
	ReplayCount, CombinedCount int
}

// maxReadCount counts a delegate's requests: one earns the delegation, one is held at the start, and one follows.
const maxReadCount = 3

// maxTickCount is the number of ticks within which every client must finish.
const maxTickCount = 8

// channel is an immutable queue of writes. Equal queues are one object.
type channel struct {
	first    string
	rest     *channel
	appended map[string]*channel
}

func (c *channel) append(data string) *channel {
	if c.appended[data] == nil {
		longer := &channel{first: data, rest: c, appended: map[string]*channel{}}
		if c.rest != nil {
			longer.first, longer.rest = c.first, c.rest.append(data)
		}
		c.appended[data] = longer
	}
	return c.appended[data]
}

type globalState struct {
	// nodes has nil for each daemon that is fenced, has exited or has not started.
	nodes [exploredDaemonCount]*localState
	// channels is indexed by sender and receiver.
	channels                      [exploredDaemonCount][exploredDaemonCount]*channel
	maxSequence, maxWriteSequence uint64
	// value is the only valid value block.
	value uint64
	// floors belongs to each client's unanswered request.
	floors [exploredNodeCount][exploredClientCount]requestFloors
	// changes lists the committed changes of view.
	changes    string
	hasCrashed bool
	// delayedSources lists the sources of steps that have been delayed, in that order.
	delayedSources string
}

type explorer struct {
	Configuration
	automata [exploredDaemonCount]automaton
	// programs and secondPrograms are those of each node's two clients, with Sealing or a scenario.
	programs, secondPrograms [exploredNodeCount][]inputKind
	successorRoots           map[successorStart]*localState
	demotedIndex             int
	emptyChannel             *channel
	seed                     maphash.Seed
	visited                  map[uint64]struct{}
	result                   Exploration
	path                     []exploredStep
}

type exploredStep struct {
	index int
	input input
}

// Explore visits every state that configuration allows and returns the first
// violation, with the steps that lead to it, as an error.
func Explore(configuration Configuration) (result Exploration, err error) {
	x := &explorer{
		Configuration: configuration, emptyChannel: &channel{appended: map[string]*channel{}},
		seed: maphash.MakeSeed(), visited: make(map[uint64]struct{}), successorRoots: make(map[successorStart]*localState),
	}
	if x.Takeover != 0 {
		x.scenario, x.demotedIndex = x.Takeover.getScenario()
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v in %+v after%s", cause, configuration, x.formatPath())
		}
		result = x.result
		result.StateCount = len(x.visited)
		for index := range x.automata {
			result.LocalStateCount += x.automata[index].stateCount
			x.automata[index].close()
		}
	}()
	x.visit(x.buildInitialState())
	return result, nil
}

func (x *explorer) formatPath() string {
	var text strings.Builder
	for _, step := range x.path {
		name := [...]string{
			"bytes from", "view", "move to", "tick", "lock", "cancel", "unlock", "read", "idle", "keep", "fill", "unfill",
			"plain read", "end of the service lease", "combined read", "convert", "replay",
		}[step.input.kind]
		if fmt.Fprintf(&text, "\nnode %d: %s", step.index, name); step.input.kind == inputView || step.input.kind == inputReplay {
			fmt.Fprintf(&text, " after %s", step.input.data)
		} else if step.input.kind <= inputMove {
			fmt.Fprintf(&text, " node %d", step.input.peer)
		} else if step.input.client != 0 {
			fmt.Fprintf(&text, " by client %d", step.input.client)
		}
	}
	return text.String()
}

func (x *explorer) buildInitialState() globalState {
	var state globalState
	for index := range x.automata {
		added := &x.automata[index]
		added.index, added.name = index, sequenceName
		if x.scenario != nil {
			added.allowsDemotion, added.omitsValues, added.usesRanges = true, !x.scenario.usesValues, x.scenario.usesRanges
		} else if x.Sealing != 0 {
			added.name = leafName
		}
		for receiver := range exploredDaemonCount {
			state.channels[index][receiver] = x.emptyChannel
		}
	}
	for index := range exploredNodeCount {
		state.nodes[index] = &localState{observation: observation{nodeIndex: index}}
	}
	for index := range exploredNodeCount {
		state = x.takeStep(state, exploredStep{index, input{kind: inputTick}})
	}
	if x.Sealing != 0 {
		return x.buildSealedState(state)
	}
	if x.scenario != nil {
		return x.buildScenarioState(state)
	}
	steps := []exploredStep{{x.Holder, input{kind: inputLock}}, {x.Waiter, input{kind: inputLock}}}
	if read := (exploredStep{x.Holder, input{kind: inputRead}}); x.HasDelegate {
		steps = []exploredStep{read, {x.Holder, input{kind: inputUnlock}}, read}
	}
	for _, step := range append([]exploredStep{newMoveStep(x.Master)}, steps...) {
		state = x.deliverAll(x.takeStep(x.deliverAll(state), step))
	}
	holder := state.nodes[x.Holder]
	if state.nodes[x.Master].masteredDepths == 0 || holder.clients[0].phase != phaseHolding ||
		state.nodes[x.Waiter].clients[0].ticket+holder.delegatedCount == 0 {
		panic(violation("the initial state was not reached"))
	}
	if x.SkipsMove {
		return state
	}
	return x.takeStep(state, newMoveStep(x.Target))
}

func (x *explorer) deliverAll(state globalState) globalState {
	for steps := x.listDeliveries(&state); len(steps) > 0; steps = x.listDeliveries(&state) {
		state = x.takeStep(state, steps[0])
	}
	return state
}

func (x *explorer) listDeliveries(state *globalState) (steps []exploredStep) {
	for sender, channels := range &state.channels {
		for receiver, queue := range channels {
			// A node defers the frames of a later epoch. Their delivery before the view only puts
			// them ahead of the node's background work for that view, which matters for seals.
			if queue != x.emptyChannel && (x.Sealing != 0 || getSenderEpoch(queue.first) <= state.nodes[receiver].epoch) {
				steps = append(steps, exploredStep{
					receiver, input{kind: inputBytes, peer: sender, data: queue.first[1:]},
				})
			}
		}
	}
	return steps
}

// getSenderEpoch returns the sender's epoch, which takeStep puts before each write.
func getSenderEpoch(write string) uint32 { return uint32(write[0]) }

// listRequiredSteps returns the steps that must eventually be taken.
func (x *explorer) listRequiredSteps(state *globalState) []exploredStep {
	steps := x.listDeliveries(state)
	for index, local := range state.nodes {
		if local == nil {
			continue
		}
		if length := 2 * int(local.epoch); length <= len(state.changes) {
			steps = append(steps, exploredStep{index, input{kind: inputView, data: state.changes[:length]}})
		}
		switch first := &local.clients[0]; {
		case local.replayPhase != replayNone:
		case x.Sealing != 0 || x.scenario != nil:
			steps = x.appendProgramSteps(steps, index, local)
		case first.phase == phaseHolding:
			steps = append(steps, exploredStep{index, input{kind: inputUnlock}})
		case first.phase == phaseDone && first.readCount > 0 && first.readCount < maxReadCount:
			steps = append(steps, exploredStep{index, input{kind: inputRead}})
		case first.phase == phaseIdle && (x.HasLateRequest || local.nodeIndex == x.Waiter):
			steps = append(steps, exploredStep{index, input{kind: inputLock}})
		}
	}
	return steps
}

func (x *explorer) visit(state globalState) {
	fingerprint := maphash.Comparable(x.seed, state)
	if _, isVisited := x.visited[fingerprint]; isVisited {
		return
	}
	x.visited[fingerprint] = struct{}{}
	steps := x.listRequiredSteps(&state)
	if isDemoted := x.visitDemotion(state, len(steps) == 0); len(steps) == 0 && !isDemoted {
		x.visitAfterTimers(state)
	}
	if x.IsBounded {
		steps = x.visitDelay(state, steps)
	}
	if master := state.nodes[x.Master]; x.MayTimeOut && master != nil && master.tickCount == 1 {
		steps = append(steps, exploredStep{x.Master, input{kind: inputTick}})
	}
	if waiter := state.nodes[x.Waiter]; x.MayCancel && waiter != nil && waiter.clients[0].phase == phaseWaiting {
		steps = append(steps, exploredStep{x.Waiter, input{kind: inputCancel}})
	}
	depth := len(x.path)
	for _, step := range steps {
		x.visit(x.takeStep(state, step))
		x.path = x.path[:depth]
	}
	for index, local := range state.nodes {
		if local != nil {
			x.visitCrash(&state, index)
			x.visitRestart(&state, index)
		}
	}
}

func (x *explorer) visitCrash(state *globalState, index int) {
	if !x.MayCrash || state.hasCrashed {
		return
	}
	next := x.stopDaemon(*state, changeRemoval, index)
	if next.hasCrashed = true; state.nodes[index].clients[0].getHeldMode() == resource.EX {
		next.value = 0
	}
	x.visit(next)
}

// stopDaemon commits change for a daemon. The bytes that it has sent stay in transit.
func (x *explorer) stopDaemon(state globalState, change byte, index int) globalState {
	state.nodes[index] = nil
	state.changes += formatChange(change, index)
	for sender := range state.channels {
		state.channels[sender][index] = x.emptyChannel
	}
	return state
}

// visitAfterTimers continues from a state without a required step, unless every client has finished.
func (x *explorer) visitAfterTimers(state globalState) {
	isFinal := true
	for _, local := range state.nodes {
		isFinal = isFinal && (local == nil || local.replayPhase == replayNone && local.clients.areDone())
	}
	if isFinal {
		x.result.FinalCount++
		for _, local := range state.nodes {
			if local != nil {
				x.result.TakeoverCount += int(min(local.takeoverCount, 1))
				x.result.PartialCount += int(min(local.partialGrantCount, 1))
				x.result.ReplayCount += int(min(local.replayedCount, 1))
				x.result.CombinedCount += int(local.combinedCount / exploredClientCount)
			}
		}
		return
	}
	depth := len(x.path)
	for index, local := range state.nodes {
		if local == nil {
			continue
		}
		if local.tickCount > maxTickCount {
			panic(violation("no loss: a request is never answered"))
		}
		state = x.takeStep(state, exploredStep{index, input{kind: inputTick}})
	}
	x.visit(state)
	x.path = x.path[:depth]
}

// takeStep returns the checked successor of state.
func (x *explorer) takeStep(state globalState, step exploredStep) globalState {
	x.path = append(x.path, step)
	previous := state.nodes[step.index]
	local := x.automata[step.index].apply(previous, step.input)
	state.nodes[step.index] = local
	if incoming := &state.channels[step.input.peer][step.index]; step.input.kind == inputBytes {
		*incoming = (*incoming).rest
	}
	for peer, data := range local.output {
		if previous.members&^local.members&(1<<peer) != 0 {
			state.channels[peer][step.index] = x.emptyChannel
		}
		if outgoing := &state.channels[step.index][peer]; data != "" && state.nodes[peer] != nil {
			*outgoing = (*outgoing).append(string(rune(local.epoch)) + data)
		}
	}
	if local.replayPhase == replayAwaitingView && previous.replayPhase != replayAwaitingView {
		state.changes += formatChange(changeRemoval, findPredecessorIndex(state.changes, step.index))
	}
	state.checkMasters(step.index)
	state.checkClients(step.input, previous, local, x.scenario != nil)
	return state
}
