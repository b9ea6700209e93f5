package mountmodel

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxSearchStateCount bounds the search of one history.
const maxSearchStateCount = 300_000

// checkedCall is an executed call with what the model needs to know about the rest of its history.
type checkedCall struct {
	*call
	blockSize, nfsVersion int
	// newInode is the inode that the call creates, if it creates one.
	newInode                         uint8
	isConcurrent, overlapsLinkChange bool
	exemptions
}

// searchState is a point in the search for an order of steps. The search branches only on steps that change the
// model's state. For the others, it keeps every position that they can have reached within the current call.
type searchState struct {
	model          *modelState
	finishedCounts [processCount]int
	positions      [processCount][]progress
}

// transition is a step that changes the model's state. positions is nil if it finishes its call.
type transition struct {
	model     *modelState
	positions []progress
}

type checker struct {
	calls    [processCount][]*checkedCall
	hashSeed maphash.Seed
	visited  map[uint64]bool
	// failedCall is the call with the latest end that the search could not get past.
	failedCall *call
}

// checkHistory returns nil if a local file system could have given the results of history, and otherwise the call
// at which every order fails. isDecided is false if the search exceeded maxSearchStateCount.
func checkHistory(history []call, p *program) (failedCall *call, isDecided bool) {
	k := checker{hashSeed: maphash.MakeSeed(), visited: map[uint64]bool{}}
	inodeCount := rootInode + 1
	for index := range history {
		c := &checkedCall{call: &history[index], blockSize: p.blockSize, nfsVersion: p.nfsVersion}
		if c.Kind != callClose && c.hasNoEffect || c.isIndeterminate && c.isOneOf(readOnlyKinds) {
			continue
		}
		canCreate := c.Kind == callMkdir || c.Kind == callSymlink || c.Kind == callOpen && c.Flags&unix.O_CREAT != 0
		if canCreate && c.canHaveEffect() {
			c.newInode = uint8(inodeCount)
			inodeCount++
		}
		c.overlapsLinkChange = slices.ContainsFunc(listEffects(history, c.Result.Start, c.Result.End),
			func(other *call) bool { return other.isOneOf(linkKinds) })
		if p.isMount {
			c.exemptions = findExemptions(history, c.call, p.features)
		}
		c.isConcurrent = p.isConcurrent && c.phase == bodyPhase
		k.calls[c.Process] = append(k.calls[c.Process], c)
	}
	if k.search(searchState{model: newModelState(inodeCount)}) {
		return findTimestampMismatch(history, p.nfsVersion != 0), true
	}
	if len(k.visited) >= maxSearchStateCount {
		return nil, false
	}
	return k.failedCall, true
}

func (c *call) canHaveEffect() bool {
	return (c.Result.Errno == 0 || c.isIndeterminate) && !c.isOneOf(readOnlyKinds)
}

// listEffects returns the calls that can have had an effect between start and end.
func listEffects(history []call, start, end time.Duration) (calls []*call) {
	for index := range history {
		if c := &history[index]; c.Result.Start <= end && c.Result.End >= start && c.canHaveEffect() {
			calls = append(calls, c)
		}
	}
	return calls
}

// findTimestampMismatch returns a stat whose timestamps differ from the previous stat of its file although nothing
// has changed. It stops at a call that can change timestamps after its end, by writeback or by deleting a placeholder.
func findTimestampMismatch(history []call, isNFS bool) *call {
	previousStats := map[uint64]result{}
	for index := range history {
		c := &history[index]
		if c.Kind == callMappedStore || isNFS && c.isOneOf(linkKinds) {
			break
		}
		if !c.isOneOf(statKinds) || c.Result.Errno != 0 {
			continue
		}
		previous, isFound := previousStats[c.Result.InodeNumber]
		if isFound && (previous.ModifyTime != c.Result.ModifyTime || previous.ChangeTime != c.Result.ChangeTime) &&
			len(listEffects(history, previous.Start, max(previous.End, c.Result.End))) == 0 {
			return c
		}
		previousStats[c.Result.InodeNumber] = c.Result
	}
	return nil
}

func (k *checker) getCurrentCall(state *searchState, process int) *checkedCall {
	if index := state.finishedCounts[process]; index < len(k.calls[process]) {
		return k.calls[process][index]
	}
	return nil
}

// listRunnableCalls returns the unfinished calls that started before any unfinished call ended, sorted by their ends.
func (k *checker) listRunnableCalls(state *searchState) (calls []*checkedCall) {
	for process := range processCount {
		if c := k.getCurrentCall(state, process); c != nil {
			calls = append(calls, c)
		}
	}
	slices.SortFunc(calls, func(a, b *checkedCall) int { return cmp.Compare(a.Result.End, b.Result.End) })
	return slices.DeleteFunc(calls, func(c *checkedCall) bool { return c.Result.Start > calls[0].Result.End })
}

func (s *searchState) finishCall(process int) {
	s.finishedCounts[process]++
	s.positions[process] = nil
}

// advanceCall performs the steps of c that change nothing, and returns each possible other step.
// If the former suffice to give the recorded result, it finishes the call in state and returns true.
func advanceCall(state *searchState, c *checkedCall) (successors []transition, isFinished bool) {
	positions := slices.Clone(state.positions[c.Process])
	if len(positions) == 0 {
		positions = []progress{{}}
	}
	for index := 0; index < len(positions); index++ {
		for choice, lastChoice := 0, 0; choice <= lastChoice; choice++ {
			x := execution{modelState: state.model, checkedCall: c, progress: positions[index], choice: choice}
			status := x.runCall()
			isExpected := min(status, 0) == failWith(c.Result.Errno) || c.isIndeterminate && x.hasUpdated
			switch {
			case x.hasUpdated && (status == suspended || isExpected):
				successor := transition{model: x.modelState}
				if status == suspended {
					successor.positions = []progress{x.progress}
				}
				successors = append(successors, successor)
			case isExpected:
				state.finishCall(c.Process)
				return nil, true
			case status == suspended && !x.hasStepped:
				positions[index] = x.progress
			case status == suspended && !slices.ContainsFunc(positions, x.hasSameSteps):
				positions = append(positions, x.progress)
			}
			lastChoice = x.lastChoice
		}
	}
	state.positions[c.Process] = positions
	isLockedByCall := func(node inode) bool { return int(node.writer) == c.Process+1 }
	if c.isIndeterminate && !slices.ContainsFunc(state.model.inodes, isLockedByCall) {
		successors = append(successors, transition{model: state.model})
	}
	return successors, false
}

func (p *progress) hasSameSteps(other progress) bool {
	return p.stepCount == other.stepCount && p.outcomes == other.outcomes
}

func (k *checker) hashState(state *searchState) uint64 {
	var hash maphash.Hash
	hash.SetSeed(k.hashSeed)
	for _, node := range state.model.inodes {
		maphash.WriteComparable(&hash, node)
	}
	for _, record := range state.model.locks {
		maphash.WriteComparable(&hash, record)
	}
	maphash.WriteComparable(&hash, state.model.processes)
	maphash.WriteComparable(&hash, state.finishedCounts)
	for _, positions := range state.positions {
		var sum uint64 // The order of the positions does not matter.
		for _, position := range positions {
			sum += maphash.Comparable(k.hashSeed, position)
		}
		maphash.WriteComparable(&hash, sum)
	}
	return hash.Sum64()
}

// search reports whether all calls can finish from state.
func (k *checker) search(state searchState) bool {
	var runnable []*checkedCall
	var transitions [processCount][]transition
	for isFinished := true; isFinished; {
		if runnable = k.listRunnableCalls(&state); len(runnable) == 0 {
			return true
		}
		for _, c := range runnable {
			if transitions[c.Process], isFinished = advanceCall(&state, c); isFinished {
				break
			}
		}
	}
	hash := k.hashState(&state)
	if k.visited[hash] || len(k.visited) >= maxSearchStateCount {
		return false
	}
	k.visited[hash] = true
	if k.failedCall == nil || runnable[0].Result.End > k.failedCall.Result.End {
		k.failedCall = runnable[0].call
	}
	for _, c := range runnable {
		for _, step := range transitions[c.Process] {
			successor := state
			successor.model, successor.positions[c.Process] = step.model, step.positions
			if step.positions == nil {
				successor.finishCall(c.Process)
			}
			if k.search(successor) {
				return true
			}
		}
	}
	return false
}
