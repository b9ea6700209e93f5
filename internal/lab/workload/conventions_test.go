package workload

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"
)

func TestEveryShapeGivesDistinctCleanNames(t *testing.T) {
	for _, shape := range Shapes {
		files := map[string]File{}
		for index := range 120 {
			sequence := index%6<<sequenceRangeBits + index/6
			for frame := range directoryFrame + 1 {
				file := makeFile(sequence, frame)
				name := string(shape.AppendName(nil, file))
				if other, isUsed := files[name]; isUsed || path.Clean(name) != name {
					t.Fatalf("%s: the name %q of file %d is not clean, or is that of file %d", shape, name, file, other)
				}
				files[name] = file
			}
		}
	}
}

func TestDirectorySizes(t *testing.T) {
	const sequenceCount, frameCount = 1280, 48
	for shape, expected := range map[Shape]struct{ smallest, largest float64 }{
		SmallDirectories:  {3, 3},
		SourceTrees:       {3, 48},
		SharedDirectories: {64 * frameCount, 64 * frameCount},
		OneDirectory:      {sequenceCount * frameCount, sequenceCount * frameCount},
		Mixed:             {3, sequenceCount * frameCount / 20},
	} {
		fileCounts := map[string]float64{}
		for index := range sequenceCount * frameCount {
			fileCounts[path.Dir(string(shape.AppendName(nil, makeFile(index/frameCount, index%frameCount))))]++
		}
		sizes := slices.Collect(maps.Values(fileCounts))
		requireNear(t, string(shape)+" smallest directory", slices.Min(sizes), expected.smallest, 0)
		requireNear(t, string(shape)+" largest directory", slices.Max(sizes), expected.largest, expected.largest/4)
	}
}

func TestJobLaunchTriplesTheRateOnSharedFiles(t *testing.T) {
	spec := makeSpec(JobLaunch, 16)
	var launchCount, quietCount, rootCount, publishCount float64
	var generator *Generator
	for node := range spec.NodeCount {
		generator = NewGenerator(NewPopulation(spec, node))
		for elapsed := time.Duration(0); elapsed < 2*launchPeriod; elapsed += generator.GenerateIntervalAt(elapsed) {
			task, second := generator.GenerateTask(elapsed), elapsed%launchPeriod/time.Second
			if task.Activity == PublishJobAsset {
				publishCount++
			}
			switch second {
			case 3, 4: // every node has started, and none has finished
				launchCount++
				if task.File == makeFile(launchSequences, directoryFrame) {
					rootCount++
				}
			case 1, 6:
				quietCount++
			}
		}
	}
	requireNear(t, "rate during a launch", launchCount/4/generator.launchShares.total, 3*spec.Rate, 0.05*spec.Rate)
	requireNear(t, "rate between launches", quietCount/4/generator.shares.total, 0.1*spec.Rate, 0.01*spec.Rate)
	requireNear(t, "share of the first directory", rootCount/launchCount, 1.0/3, 0.01)
	requireNear(t, "publications", publishCount, 9, 8)
}
