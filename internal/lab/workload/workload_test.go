package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func makeSpec(scenario Scenario, nodeCount int) Spec {
	return Spec{Scenario: scenario, Names: Frames, NodeCount: nodeCount, ResourceCount: 300_000, Rate: 40_000, Seed: 5}
}

// listHolders returns the nodes that hold each file.
func listHolders(spec Spec) map[File][]int {
	holders := make(map[File][]int)
	for node := range spec.NodeCount {
		for _, files := range NewPopulation(spec, node).Held {
			for file := files.First; file < files.First+File(files.Count); file++ {
				holders[file] = append(holders[file], node)
			}
		}
	}
	return holders
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s = %g, expected %g within %g", name, actual, expected, tolerance)
	}
}

func TestNamesAreDistinctAndGroupByShape(t *testing.T) {
	for shape, expected := range map[Shape]struct{ length, filesPerGroup float64 }{Frames: {130, 73}, Inodes: {21, 73}, Flat: {130, 1}} {
		names, groups, totalLength, fileCount := make(map[string]bool), make(map[string]bool), 0, 0
		for sequence := range 200 {
			for frame := range 220 {
				name := shape.AppendName(nil, makeFile(sequence, frame))
				key, _ := resource.AppendGroupKey(nil, nil, name, resource.DefaultGroupDigits)
				names[string(name)], groups[string(key)] = true, true
				totalLength, fileCount = totalLength+len(name), fileCount+1
			}
			names[string(shape.AppendName(nil, makeFile(renderSequences+sequence, directoryFrame)))] = true
		}
		requireNear(t, string(shape)+" names", float64(len(names)), float64(fileCount+200), 0)
		requireNear(t, string(shape)+" length", float64(totalLength)/float64(fileCount), expected.length, 4)
		requireNear(t, string(shape)+" files per group", float64(fileCount)/float64(len(groups)), expected.filesPerGroup, expected.filesPerGroup/10)
	}
}

func TestStudioProportions(t *testing.T) {
	for _, nodeCount := range []int{3, 16, 96} {
		holders := listHolders(makeSpec(Studio, nodeCount))
		lockCount, universalCount := 0, 0
		for file, nodes := range holders {
			if lockCount += len(nodes); len(slices.Compact(nodes)) != len(nodes) {
				t.Fatalf("a node holds file %d twice", file)
			}
			if len(nodes) == nodeCount {
				universalCount++
			}
		}
		requireNear(t, "files", float64(len(holders)), 100_000, 0)
		requireNear(t, "holders per file", float64(lockCount)/100_000, 2, 0.01)
		if universalCount == 0 {
			t.Errorf("no file is held by all %d nodes", nodeCount)
		}
		for file := range NewPopulation(makeSpec(Studio, nodeCount), 1).ListAuditedFiles() {
			if len(holders[file]) == 0 {
				t.Fatalf("audited file %d has no holder", file)
			}
		}
	}
}

func TestPlacements(t *testing.T) {
	countPlacedFiles := func(spec Spec, isCounted func(holder, master int) bool) (count float64) {
		for node := range spec.NodeCount {
			for _, placement := range NewPopulation(spec, node).Placements {
				if isCounted(node, placement.Node) {
					count += float64(placement.Count)
				}
			}
		}
		return count
	}
	requireNear(t, "footprint's remote files", countPlacedFiles(makeSpec(Footprint, 8), func(holder, master int) bool { return holder != master }), 50_000, 500)
	requireNear(t, "heavy master's files", countPlacedFiles(makeSpec(HeavyMaster, 16), func(_, master int) bool { return master == 15 }), 4.8*100_000/16, 500)
}

func TestTrafficIsDeterministicAndReachesTheRate(t *testing.T) {
	spec := makeSpec(Studio, 16)
	holders := listHolders(spec)
	operationCount := 0
	for node := range spec.NodeCount {
		generator, twin := NewGenerator(NewPopulation(spec, node)), NewGenerator(NewPopulation(spec, node))
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += max(generator.GenerateInterval(), twin.GenerateInterval()) {
			task := generator.GenerateTask(elapsed)
			if other := twin.GenerateTask(elapsed); other != task {
				t.Fatalf("the same seed gives %+v and %+v", task, other)
			}
			for _, mode := range task.Modes {
				if mode != resource.NoMode {
					operationCount += 2
				}
			}
			switch {
			case task.IsTry:
				operationCount--
			case task.NextMode != resource.NoMode:
				operationCount++
			case task.Activity == Overwrite || task.Activity == Publish:
				operationCount += 2 * len(holders[task.File])
			}
		}
	}
	requireNear(t, "operations per second", float64(operationCount)/5, spec.Rate, spec.Rate*0.02)
}

func TestSmallestWorkloadsGenerateTasks(t *testing.T) {
	for _, scenario := range slices.DeleteFunc(slices.Clone(Scenarios), func(s Scenario) bool { return s == Footprint }) {
		for _, nodeCount := range []int{1, 2, 5, 200} {
			spec := Spec{Scenario: scenario, Names: Opaque, NodeCount: nodeCount, ResourceCount: minResourcesPerNode * int64(nodeCount), Rate: 1}
			if spec.Normalize() != nil {
				continue
			}
			generator := NewGenerator(NewPopulation(spec, nodeCount-1))
			for index := range 2000 {
				if task := generator.GenerateTask(time.Duration(index) * 20 * time.Millisecond); mixes[scenario][task.Activity] == 0 &&
					(scenario != JobLaunch || launchMix[task.Activity] == 0) && (scenario != WideJob || generator.shares.byActivity[task.Activity] == 0) {
					t.Fatalf("%s generated activity %d", scenario, task.Activity)
				}
			}
		}
	}
}

func TestEachHotShotHasOneUserAndMoves(t *testing.T) {
	spec := makeSpec(Studio, 7)
	for elapsed := time.Duration(0); elapsed < 3*ShotPeriod; elapsed += 700 * time.Millisecond {
		isUsed := make(map[int]bool)
		for node := range spec.NodeCount {
			schedule := spec.GetShotSchedule(node)
			isUsed[schedule.getShot(elapsed)] = true
			if _, end := schedule.GetTurn(elapsed); schedule.getShot(end-1) != schedule.getShot(elapsed) || schedule.getShot(end) == schedule.getShot(elapsed) {
				t.Fatalf("node %d does not change its shot at %v", node, end)
			}
		}
		requireNear(t, "shots in use", float64(len(isUsed)), 7, 0)
	}
}

func TestNormalizeNamesTheCause(t *testing.T) {
	for expected, changeSpec := range map[string]func(*Spec){
		`unknown scenario "farm"`:  func(s *Spec) { s.Scenario = "farm" },
		`unknown name shape "x"`:   func(s *Spec) { s.Names = "x" },
		"node count is 0":          func(s *Spec) { s.NodeCount = 0 },
		"heavy-master needs":       func(s *Spec) { s.Scenario = "Heavy-Master" },
		"the resource count is 10": func(s *Spec) { s.ResourceCount = 10 },
		"the rate is NaN":          func(s *Spec) { s.Rate = math.NaN() },
	} {
		spec := makeSpec(Studio, 3)
		changeSpec(&spec)
		if err := spec.Normalize(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Normalize = %v, expected %q", err, expected)
		}
	}
}
