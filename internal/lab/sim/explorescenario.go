package sim

// exploredScenario gives the start of a search and the programs of its clients.
type exploredScenario struct {
	setup []exploredStep
	// programs and secondPrograms are those of each node's two clients after the setup.
	programs, secondPrograms [exploredNodeCount][]inputKind
	// moveTarget, unless it is zero, is the node to which a move has been asked for.
	moveTarget int
	// usesValues lets the writers use the value block, which rules a takeover out. usesRanges locks one byte.
	usesValues, usesRanges bool
}

func newStep(index int, kind inputKind) exploredStep { return exploredStep{index, input{kind: kind}} }

func newMoveStep(target int) exploredStep {
	return exploredStep{0, input{kind: inputMove, peer: target, data: sequenceName}}
}

func (x *explorer) buildScenarioState(state globalState) globalState {
	x.secondPrograms, state = x.scenario.secondPrograms, x.runSetup(state, x.scenario.setup...)
	for index, program := range x.scenario.programs {
		x.programs[index] = append(x.programs[index], program...)
	}
	if x.scenario.moveTarget == 0 {
		return state
	}
	return x.takeStep(state, newMoveStep(x.scenario.moveTarget))
}
