package workload

import (
	"bytes"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file adds the path walks of Spec.LocksAncestors to the traffic.

// A directory above the sequences' directories is the File with its depth as the frame, in the sequence
// ancestorSequences plus the lowest shot below it. The root has depth zero.
const (
	ancestorSequences = 16 << sequenceRangeBits

	showDepth      = 4
	shotGroupDepth = 6
	shotDepth      = 7
	sequenceDepth  = 12
)

// pathWalk holds the tasks that start at the same time as the last one.
type pathWalk struct {
	tasks []Task
	// operationCount is the number of operations that the last walk has added.
	operationCount int
	name, prefix   []byte
}

func (f File) isAncestor() bool {
	sequence, _ := f.split()
	return sequence >= ancestorSequences
}

// getAncestor returns the directory at depth on the path to the directory of sequence.
func getAncestor(sequence uint64, depth int) File {
	shot := sequence / uint64(len(passes))
	lowestShot := shot
	switch {
	case depth == sequenceDepth:
		return makeFile(int(sequence), directoryFrame)
	case depth < showDepth:
		lowestShot = 0
	case depth < shotGroupDepth:
		for lowestShot = 0; getShow(lowestShot) != getShow(shot); {
			lowestShot++
		}
	case depth < shotDepth:
		lowestShot = getShotGroup(shot) * shotsPerGroup
		for getShow(lowestShot) != getShow(shot) || getShotGroup(lowestShot) != getShotGroup(shot) {
			lowestShot++
		}
	}
	return makeFile(ancestorSequences+int(lowestShot), depth)
}

func appendAncestorName(name []byte, ancestor File) []byte {
	sequence, depth := ancestor.split()
	shot, start := sequence-ancestorSequences, len(name)
	name = Frames.appendShotPath(name, makeFile(int(shot)*len(passes), directoryFrame))
	end := start
	for range depth {
		end += 1 + bytes.IndexByte(name[end+1:], '/')
	}
	return name[:max(end, start+1)]
}

// GenerateTask returns the task that starts when the traffic has run for elapsed.
func (g *Generator) GenerateTask(elapsed time.Duration) Task {
	if !g.LocksAncestors {
		return g.generateFileTask(elapsed)
	}
	if len(g.walk.tasks) == 0 {
		g.startWalk(g.generateFileTask(elapsed))
	}
	lastIndex := len(g.walk.tasks) - 1
	task := g.walk.tasks[lastIndex]
	g.walk.tasks = g.walk.tasks[:lastIndex]
	return task
}

// startWalk stacks task, and a lookup in each directory of its sequence's path that is an ancestor of its file.
func (g *Generator) startWalk(task Task) {
	walk := &g.walk
	walk.tasks, walk.name = append(walk.tasks, task), g.Names.AppendName(walk.name[:0], task.File)
	sequence, _ := task.File.split()
	walk.prefix = append(Frames.appendShotPath(walk.prefix[:0], makeFile(int(sequence), directoryFrame)), '/')
	directoryCount := 0
	for index := 0; index < min(len(walk.name), len(walk.prefix)) && walk.name[index] == walk.prefix[index]; index++ {
		if walk.name[index] == '/' {
			directoryCount++
		}
	}
	for depth := directoryCount - 1; depth >= 0; depth-- {
		walk.tasks = append(walk.tasks, Task{
			Activity: WalkPath, File: getAncestor(sequence, depth), Hold: g.generateHold(time.Millisecond),
			Modes: SelectKind(resource.Meta, resource.PR), NextMode: resource.NoMode,
		})
	}
	walk.operationCount = 2 * directoryCount
}

// GenerateIntervalAt is GenerateInterval at the rate that the scenario has after elapsed. The requests of a walk
// start together, and the next task is later by their share of Spec.Rate.
func (g *Generator) GenerateIntervalAt(elapsed time.Duration) time.Duration {
	if len(g.walk.tasks) > 0 {
		return 0
	}
	walkDuration := float64(g.walk.operationCount) * float64(time.Second) / (g.Rate * g.getWeight())
	return time.Duration(walkDuration) + g.generateFileInterval(elapsed)
}
