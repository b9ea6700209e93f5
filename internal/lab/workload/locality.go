package workload

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file generates the traffic in which few moves repay their cost.

const (
	// stepInterval is the time between two requests of one file open.
	stepInterval = 4 * time.Millisecond
	// A scan reads 1 to maxScanLength consecutive files.
	maxScanLength = 6
	// A node writes batchLength files for batchPeriod, and the next node then reads them for as long.
	batchLength = 60
	batchPeriod = 2 * time.Second
)

// openSteps holds the requests of one file open on a mount: lookup, open, read and close.
var openSteps = [...]Modes{
	SelectKind(resource.Meta, resource.PR), SelectKind(resource.Open, resource.CR),
	SelectKind(resource.Write, resource.PR), SelectKind(resource.Meta, resource.PR),
}

// fillLowLocality completes a task of one of the activities from OpenFile on, and queues the tasks that follow it.
func (g *Generator) fillLowLocality(task *Task, elapsed time.Duration) {
	task.Hold = g.generateHold(time.Millisecond)
	batch := int(elapsed / batchPeriod)
	switch task.Activity {
	case OpenFile:
		task.File, task.Modes = g.chooseFrame(g.chooseRenderedSequence()), openSteps[0]
		for _, modes := range openSteps[1:] {
			g.queueStep(*task, task.File, modes)
		}
	case ScanFiles:
		g.fillScan(task)
	case WriteBatch:
		task.File, task.Modes = g.chooseBatchFile(g.node, batch+1), SelectKind(resource.Write, resource.EX)
	case ReadBatch:
		task.File = g.chooseBatchFile((g.node+1)%g.NodeCount, batch)
	case UseOwnFile:
		task.File, task.Modes = g.chooseShotFile((g.node+1)%g.NodeCount), SelectKind(resource.Write, resource.EX)
	default:
		task.File, task.Modes = g.chooseShotFile(g.random.IntN(g.NodeCount)), SelectKind(resource.Write, resource.PR)
	}
}

func (g *Generator) queueStep(task Task, file File, modes Modes) {
	task.File, task.Modes = file, modes
	g.steps = append(g.steps, task)
}

// fillScan makes task the lookup in the root directory, and queues that in a sequence's directory and the reads.
func (g *Generator) fillScan(task *Task) {
	sequence := g.chooseRenderedSequence()
	task.File, task.Modes = makeFile(launchSequences, directoryFrame), SelectKind(resource.Meta, resource.PR)
	g.queueStep(*task, makeFile(sequence, directoryFrame), task.Modes)
	first := g.chooseFrame(sequence)
	end := min(first+1+File(g.random.IntN(maxScanLength)), makeFile(sequence, int(g.lengths[sequence])))
	for file := first; file < end; file++ {
		g.queueStep(*task, file, ReadModes)
	}
}

func (g *Generator) chooseBatchFile(node, batch int) File {
	return makeFile(renderSequences+batch*g.NodeCount+node, g.random.IntN(batchLength))
}

// chooseShotFile returns a file of the hot shot that node holds.
func (g *Generator) chooseShotFile(node int) File {
	return g.chooseFrame(g.assetCount + node*hotPassCount + g.random.IntN(hotPassCount))
}
