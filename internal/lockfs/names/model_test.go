package names

import "testing"

// The model has three nodes that each make one call in a shared directory with two names. A file's lock covers its cached
// entries on all nodes, so a call must hold it to move or remove the file, and a creation must return the file that it has made.

const modelNodeCount, noName = 3, -1

// modelRules are the steps of the mount that replace the directory's lock in EX.
type modelRules struct {
	resolvesUnderLocks, failsForMissingName, usesNoReplace, usesDescriptor bool
}

// modelCall creates newName, unlinks oldName, or renames oldName to newName.
type modelCall struct{ oldName, newName int }

var modelCalls = []modelCall{{noName, 0}, {noName, 1}, {0, noName}, {0, 1}, {1, 0}}

// fileSet has one bit for each file. A missing name has the empty set.
type fileSet uint8

type modelStep uint8

const (
	stepResolve modelStep = iota
	stepLock
	stepChange
	stepReport
	stepDone
)

type modelNode struct {
	modelCall
	step                          modelStep
	oldFile, newFile, lockedFiles fileSet
}

type modelState struct {
	files [2]fileSet
	nodes [modelNodeCount]modelNode
}

func (s *modelState) getFile(name int) fileSet {
	if name == noName {
		return 0
	}
	return s.files[name]
}

// runStep advances the node at index, unless it waits for a lock.
func (s *modelState) runStep(index int, rules modelRules) (isSafe bool) {
	node := &s.nodes[index]
	switch {
	case node.step == stepDone:
	case node.oldName == noName:
		return s.runCreationStep(index, rules)
	case node.step == stepResolve:
		node.oldFile, node.newFile, node.step = s.getFile(node.oldName), s.getFile(node.newName), stepChange
		if (node.oldFile|node.newFile)&^node.lockedFiles != 0 {
			node.lockedFiles, node.step = 0, stepLock
		}
	case node.step == stepLock:
		for _, other := range s.nodes {
			if other.lockedFiles&(node.oldFile|node.newFile) != 0 {
				return true
			}
		}
		if node.lockedFiles, node.step = node.oldFile|node.newFile, stepChange; rules.resolvesUnderLocks {
			node.step = stepResolve
		}
	default:
		return s.changeSource(node, rules)
	}
	return true
}

func (s *modelState) runCreationStep(index int, rules modelRules) (isSafe bool) {
	node, created := &s.nodes[index], fileSet(1)<<(len(s.files)+index)
	if node.step == stepReport {
		node.step = stepDone
		return rules.usesDescriptor || s.files[node.newName] == created
	}
	if node.step = stepDone; s.files[node.newName] == 0 {
		s.files[node.newName], node.step = created, stepReport
	}
	return true
}

func (s *modelState) changeSource(node *modelNode, rules modelRules) (isSafe bool) {
	moved, replaced, lockedFiles := s.getFile(node.oldName), s.getFile(node.newName), node.lockedFiles
	node.lockedFiles, node.step = 0, stepDone
	if moved == 0 || rules.failsForMissingName && node.oldFile == 0 || rules.usesNoReplace && node.newFile == 0 && replaced != 0 {
		return true
	}
	if s.files[node.oldName] = 0; node.newName != noName {
		s.files[node.newName] = moved
	}
	return (moved|replaced)&^lockedFiles == 0
}

// checkModel visits every interleaving of every choice of calls.
func checkModel(rules modelRules) (isSafe bool) {
	pending := []modelState{{}, {files: [2]fileSet{1, 0}}, {files: [2]fileSet{1, 2}}}
	for index := range modelNodeCount {
		var extended []modelState
		for _, state := range pending {
			for _, state.nodes[index].modelCall = range modelCalls {
				extended = append(extended, state)
			}
		}
		pending = extended
	}
	for isVisited := map[modelState]bool{}; len(pending) > 0; pending = pending[1:] {
		for index := range modelNodeCount {
			next := pending[0]
			if !next.runStep(index, rules) {
				return false
			}
			if !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		}
	}
	return true
}

func TestSharedDirectoryModel(t *testing.T) {
	allRules := modelRules{true, true, true, true}
	if !checkModel(allRules) {
		t.Fatal("the model has a violation with all rules")
	}
	for _, rules := range []modelRules{{false, true, true, true}, {true, false, true, true}, {true, true, false, true}, {true, true, true, false}} {
		if checkModel(rules) {
			t.Errorf("the model has no violation with the rules %+v", rules)
		}
	}
}
