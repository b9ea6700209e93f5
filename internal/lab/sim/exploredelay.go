package sim

import (
	"cmp"
	"slices"
	"strings"
)

// A bounded search is for configurations with too many orders. Each channel, each daemon's views and each client
// is a source of steps, and the first source that has a required step takes it. A delay, which may come at any point,
// moves that source behind all others. Faults and the other optional steps still come at any point, and cost no delay.

// getSource returns an ASCII character that identifies the source of a required step.
func (s exploredStep) getSource() rune {
	const sourceCount = exploredDaemonCount + 1 + exploredClientCount
	switch first := s.index * sourceCount; s.input.kind {
	case inputBytes:
		return rune(first + s.input.peer)
	case inputView:
		return rune(first + exploredDaemonCount)
	default:
		return rune(first + exploredDaemonCount + 1 + s.input.client)
	}
}

// visitDelay continues from state with a delay, if one is left. It returns the one of steps that is due without it.
func (x *explorer) visitDelay(state globalState, steps []exploredStep) []exploredStep {
	if len(steps) <= 1 {
		return steps
	}
	getRank := func(step exploredStep) int {
		return strings.LastIndexByte(state.delayedSources, byte(step.getSource()))
	}
	due := slices.MinFunc(steps, func(first, second exploredStep) int { return cmp.Compare(getRank(first), getRank(second)) })
	if len(state.delayedSources) < x.MaxDelayCount {
		state.delayedSources += string(due.getSource())
		x.visit(state)
	}
	return append(steps[:0], due)
}
