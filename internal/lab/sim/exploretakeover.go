package sim

import (
	"slices"
	"strings"
)

// Takeover selects a search in which one node is demoted and promoted, each at any point, and runs on meanwhile.
type Takeover uint8

// The variants differ in the role of that node.
const (
	TakeoverOfMaster       Takeover = iota + 1 // it masters a group with a holder and a waiter, and then asks for the lock too
	TakeoverOfMovingMaster                     // it is moving that group to another node
	TakeoverOfReader                           // it masters a group that it and another node read
	TakeoverOfWriter                           // it then writes that group
	TakeoverOfDelegate                         // it is a delegate of a group that another node reads and writes
	TakeoverOfDirectory                        // it is the directory of a new group that it and another node write
	TakeoverOfCommit                           // it is the directory and the only holder of a group that moves
)

// getScenario also returns the index of the node that is demoted.
func (t Takeover) getScenario() (*exploredScenario, int) {
	create := newMoveStep(1)
	read, write := []inputKind{inputPlainRead, inputUnlock}, []inputKind{inputLock, inputUnlock}
	queue := []exploredStep{create, newStep(2, inputLock), newStep(0, inputLock)}
	shared := []exploredStep{
		create, newStep(1, inputPlainRead), newStep(1, inputUnlock), newStep(2, inputPlainRead), newStep(2, inputUnlock),
	}
	delegation := []exploredStep{create, newStep(2, inputRead), newStep(2, inputUnlock)}
	selected := [...]struct {
		demotedIndex int
		setup        []exploredStep
		programs     [exploredNodeCount][]inputKind
		moveTarget   int
	}{
		TakeoverOfMaster:       {1, queue, [...][]inputKind{{inputUnlock}, write, {inputUnlock}}, 0},
		TakeoverOfMovingMaster: {1, queue, [...][]inputKind{{inputUnlock}, nil, {inputUnlock}}, 2},
		TakeoverOfReader:       {1, shared, [...][]inputKind{nil, read, read}, 0},
		TakeoverOfWriter:       {1, shared, [...][]inputKind{nil, write, read}, 0},
		TakeoverOfDelegate:     {2, delegation, [...][]inputKind{nil, slices.Concat(read, write), {inputRead, inputUnlock}}, 0},
		TakeoverOfDirectory:    {0, nil, [...][]inputKind{write, nil, write}, 0},
		TakeoverOfCommit:       {0, []exploredStep{create, newStep(0, inputLock)}, [...][]inputKind{{inputUnlock}, write, nil}, 2},
	}[t]
	return &exploredScenario{setup: selected.setup, programs: selected.programs, moveTarget: selected.moveTarget}, selected.demotedIndex
}

// visitDemotion continues from state with the next demotion or promotion, and reports whether the node is demoted.
func (x *explorer) visitDemotion(state globalState, isQuiescent bool) (isDemoted bool) {
	if x.Takeover == 0 || state.nodes[x.demotedIndex] == nil || strings.ContainsRune(state.changes, changePromotion) {
		return false
	}
	depth := len(x.path)
	switch isDemoted = strings.ContainsRune(state.changes, changeDemotion); {
	case !isDemoted:
		state = x.takeStep(state, exploredStep{x.demotedIndex, input{kind: inputLeaseEnd}})
		state.changes += formatChange(changeDemotion, x.demotedIndex)
	case x.MayPromote || isQuiescent:
		state.changes += formatChange(changePromotion, x.demotedIndex)
	default:
		return true
	}
	isPrompt := func(step exploredStep) bool {
		isOfOthers := step.index != x.demotedIndex && (step.input.kind == inputView || step.input.peer != x.demotedIndex)
		return step.input.kind <= inputView && (isDemoted && isQuiescent || isOfOthers && !x.DelaysViews)
	}
	for steps := x.listRequiredSteps(&state); slices.ContainsFunc(steps, isPrompt); steps = x.listRequiredSteps(&state) {
		state = x.takeStep(state, steps[slices.IndexFunc(steps, isPrompt)])
	}
	x.visit(state)
	x.path = x.path[:depth]
	return isDemoted
}
