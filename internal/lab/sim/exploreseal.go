package sim

// Sealing selects a search in which a name moves between a fragment and its child.
//
// At the start node 0 masters a sealed fragment, and node 1 the child that has leafName. Node 2 keeps the value block
// with NL, and is the only node with the seal. Node 0 then empties the fragment, writes, fills it and writes again.
type Sealing uint8

// The variants add these steps.
const (
	SealingAlone       Sealing = iota + 1
	SealingWithWriter          // node 1 writes too
	SealingWithExpiry          // node 2 is idle for long enough to give up the seal
	SealingMovesParent         // the fragment moves to Configuration.Target
	SealingMovesChild          // the child does
)

// listSealingSetup returns the steps to the start.
func listSealingSetup() []exploredStep {
	steps := []exploredStep{
		{0, input{kind: inputFill}}, {1, input{kind: inputLock}}, {2, input{kind: inputKeep}}, {1, input{kind: inputUnlock}},
	}
	const idleCount = 3 // for the record of the child, the seal, and the confirmation of its release
	for index := range idleCount * exploredNodeCount {
		steps = append(steps, exploredStep{index % exploredNodeCount, input{kind: inputIdle}})
	}
	return steps
}

func (x *explorer) buildSealedState(state globalState) globalState {
	state = x.runSetup(state, listSealingSetup()...)
	if state.nodes[0].masteredDepths != 1 || state.nodes[1].masteredDepths != 2 || state.value == 0 {
		panic(violation("the initial state was not reached"))
	}
	x.programs[0] = append(x.programs[0], inputUnfill, inputLock, inputUnlock, inputFill, inputLock, inputUnlock)
	x.programs[2] = append(x.programs[2], inputUnlock)
	switch x.Sealing {
	case SealingWithWriter:
		x.programs[1] = append(x.programs[1], inputLock, inputUnlock)
	case SealingWithExpiry:
		x.programs[2] = append(x.programs[2], inputIdle, inputIdle)
	case SealingMovesParent:
		return x.takeStep(state, exploredStep{0, input{kind: inputMove, peer: x.Target, data: fillerName}})
	case SealingMovesChild:
		return x.takeStep(state, exploredStep{0, input{kind: inputMove, peer: x.Target, data: leafName}})
	default:
	}
	return state
}

func (x *explorer) appendProgramSteps(steps []exploredStep, index int, local *localState) []exploredStep {
	for client, program := range [...][]inputKind{x.programs[local.nodeIndex], x.secondPrograms[local.nodeIndex]} {
		state := &local.clients[client]
		hasStarted := client == 0 || state.phase != phaseIdle // by inputCombinedRead
		if hasStarted && !state.hasRequest() && state.operationCount < len(program) {
			steps = append(steps, exploredStep{index, input{kind: program[state.operationCount], client: client}})
		}
	}
	return steps
}

// runSetup takes the first steps of the clients' programs, each to its end.
func (x *explorer) runSetup(state globalState, steps ...exploredStep) globalState {
	for _, step := range steps {
		if state = x.takeStep(x.deliverAll(state), step); step.input.kind != inputMove {
			x.programs[step.index] = append(x.programs[step.index], step.input.kind)
		}
	}
	return x.deliverAll(state)
}
