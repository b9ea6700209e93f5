package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// An engine is deterministic, so its inputs so far identify its state. This file
// turns a real engine and one client into an automaton over those histories.
// Each transition runs on the engine once, however many global states share it.

const (
	exploredNodeCount = 3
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
	inputPlainRead // a request for PR that needs its own sequence number
	inputLeaseEnd  // of the service lease
)

type input struct {
	kind inputKind
	peer int
	data string
}

type clientPhase uint8

const (
	phaseIdle clientPhase = iota
	phaseWaiting
	phaseCanceling
	phaseHolding
	phaseDone
)

// observation is what the checks and the search need to know of a node.
type observation struct {
	phase            clientPhase
	handle           uint32
	ticket, sequence uint64
	epoch            uint32
	tickCount        int
	now              time.Duration
	// masteredDepths has a bit for the depth of each group that the node serves.
	masteredDepths uint8
	generation     uint64 // of the last of those groups
	mode           resource.Mode
	// value is the last grant's value block, or zero. A writer stores its sequence number there.
	value        uint64
	fillerHandle uint32
	isFilling    bool
	// operationCount is the number of the client's requests so far, with its idle periods.
	operationCount                                   int
	readCount                                        int
	delegatedCount, takeoverCount, partialGrantCount uint64
}

// localState is a node after the inputs on the path from its root.
type localState struct {
	observation
	parent *localState
	input  input
	// output holds the bytes that input caused for each node.
	output   [exploredNodeCount]string
	children map[input]*localState
}

type automaton struct {
	index          int
	name           string
	allowsDemotion bool
	stateCount     int
	// engine is in the state current, whose observation is in seen.
	engine  *engine.Engine
	session engine.SessionID
	current *localState
	seen    observation
}

func toMemberID(index int) view.MemberID { return view.MemberID(index + 1) }

// A change of view is one of these bytes, followed by the digit of a node's index.
const changeRemoval, changeDemotion, changePromotion = 'x', 'd', 'p'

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
	for change := range slices.Chunk([]byte(changes), 2) {
		built.Epoch++
		switch changed := built.FindMember(toMemberID(int(change[1] - '0'))); change[0] {
		case changeDemotion:
			changed.DemotedEpoch = built.Epoch
		case changePromotion:
			if changed.PromotedEpoch = built.Epoch; built.Shards[0].Epoch == changed.DemotedEpoch {
				built.Shards[0] = view.Shard{Owner: changed.ID, Epoch: built.Epoch}
			}
		default:
			id := changed.ID
			built.Members = slices.DeleteFunc(built.Members, func(member view.Member) bool { return member.ID == id })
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
		a.replay(from)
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
	a.seen.delegatedCount = a.engine.CountDelegatedGrants()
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

func (a *automaton) replay(state *localState) {
	if state.parent != nil {
		a.replay(state.parent)
		a.execute(state.input)
		return
	}
	a.close()
	var err error
	config := engine.Config{Self: toMemberID(a.index), CapBytes: engine.MinCapBytes, FailureTimeout: failureTimeout}
	config.FragmentFileLimit, config.AllowsDemotion, config.ClaimsEagerly = 1, a.allowsDemotion, true
	a.engine, err = engine.New(config, buildExploredView(""), a, 0)
	if err == nil {
		a.session, err = a.engine.OpenSession(0, "")
	}
	if err != nil {
		panic(violation(err.Error()))
	}
	a.engine.SetLease(time.Hour)
	a.engine.SetServiceLease(time.Hour)
	a.seen = observation{epoch: 1}
}

func (a *automaton) close() {
	if a.engine != nil {
		a.engine.Close()
		a.engine = nil
	}
}

func (a *automaton) execute(next input) (output [exploredNodeCount]string) {
	switch next.kind {
	case inputBytes:
		if err := a.engine.Receive(toMemberID(next.peer), []byte(next.data)); err != nil {
			panic(violation(err.Error()))
		}
	case inputView:
		a.seen.epoch++
		a.engine.ApplyView(buildExploredView(next.data))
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
	default:
		a.executeOperation(next.kind)
	}
	a.engine.SetTime(a.seen.now)
	for isBusy := true; isBusy; {
		isBusy = a.engine.Run() <= a.seen.now
	}
	var buffer [1024]byte
	for _, id := range a.engine.TakeReadyPeers() {
		for length := 1; length > 0; output[id-1] += string(buffer[:length]) {
			length = a.engine.ReadOutput(id, buffer[:])
		}
	}
	return output
}

func (a *automaton) executeOperation(kind inputKind) {
	seen := &a.seen
	seen.operationCount++
	switch kind {
	case inputLock:
		flags := wire.FlagReportQueued | wire.FlagValue
		if a.allowsDemotion {
			flags &^= wire.FlagValue // it would rule a takeover out
		}
		a.lock(a.name, resource.EX, flags)
	case inputRead:
		seen.readCount++
		a.lock(a.name, resource.PR, wire.FlagAllowDelegation)
	case inputPlainRead:
		a.lock(a.name, resource.PR, 0)
	case inputKeep:
		a.lock(a.name, resource.NL, 0)
	case inputFill:
		seen.isFilling = true
		a.lock(fillerName, resource.NL, 0)
	case inputUnfill:
		a.engine.HandleRequest(a.session, &wire.Request{Type: wire.RequestUnlock, Handle: seen.fillerHandle})
	case inputCancel:
		seen.phase = phaseCanceling
		a.engine.HandleRequest(a.session, &wire.Request{Type: wire.RequestCancel})
	case inputUnlock:
		seen.phase = phaseDone
		request := wire.Request{Type: wire.RequestUnlock, Handle: seen.handle}
		if seen.mode == resource.NL {
			request.Flags = wire.FlagAcknowledge // a lazy confirmation would keep the seal until the last timer
		} else if seen.mode == resource.EX && !a.allowsDemotion {
			request.Value = new(resource.Value)
			binary.LittleEndian.PutUint64(request.Value[:], seen.sequence)
		}
		a.engine.HandleRequest(a.session, &request)
	default:
		seen.now += idleDuration
	}
}

func (a *automaton) lock(name string, mode resource.Mode, flags wire.Flags) {
	a.seen.phase, a.seen.mode = phaseWaiting, mode
	a.engine.HandleRequest(a.session, &wire.Request{
		Type: wire.RequestLock, Name: []byte(name), Modes: selectWrite(mode), Flags: flags,
	})
}

// DeliverEvent implements engine.Output.
func (a *automaton) DeliverEvent(_ engine.SessionID, event *wire.Event) {
	switch seen := &a.seen; {
	case event.Type == wire.EventQueued && seen.phase == phaseWaiting && seen.ticket == 0:
		seen.ticket = event.Ticket
	case event.Type == wire.EventReleased:
	case event.Type == wire.EventGranted && seen.isFilling:
		seen.phase, seen.fillerHandle, seen.isFilling = phaseDone, event.Grants[0].Handle, false
	case event.Type == wire.EventGranted && seen.phase == phaseWaiting:
		seen.value = binary.LittleEndian.Uint64(cmp.Or(event.Grants[0].Value, new(resource.Value))[:])
		seen.phase, seen.handle, seen.sequence = phaseHolding, event.Grants[0].Handle, event.Grants[0].Sequence
	case event.Type == wire.EventFailed && event.Status == wire.StatusCanceled && seen.phase == phaseCanceling:
		seen.phase = phaseDone
	default:
		panic(violation(fmt.Sprintf("no loss: node %d got %+v in %+v", a.index, *event, *seen)))
	}
}

// CloseSession implements engine.Output.
func (a *automaton) CloseSession(_ engine.SessionID, reason error) { panic(violation(reason.Error())) }
