package workload

import (
	"path"
	"strings"
	"testing"
	"time"
)

func TestWalksLockEachAncestorUnderOneNumber(t *testing.T) {
	for shape, expectedMaxCount := range map[Shape]int{Mixed: 13, Opaque: 11, Flat: 0} {
		spec := makeSpec(Studio, 8)
		spec.Names, spec.LocksAncestors = shape, true
		generator, files := NewGenerator(NewPopulation(spec, 1)), make(map[string]File)
		parent, count, maxCount := "/", 0, 0
		for index := range 20_000 {
			task := generator.GenerateTask(time.Duration(index) * time.Millisecond)
			name := string(shape.AppendName(nil, task.File))
			if other, isKnown := files[name]; isKnown && other != task.File {
				t.Fatalf("files %d and %d are both named %s", other, task.File, name)
			}
			files[name] = task.File
			if task.Activity == WalkPath && path.Dir(name) != parent || count > 0 && !strings.HasPrefix(name, parent) {
				t.Fatalf("%s follows the lookup in %s", name, parent)
			}
			if parent, count = name, count+1; task.Activity != WalkPath {
				parent, count = "/", 0
			}
			maxCount = max(maxCount, count)
		}
		if maxCount != expectedMaxCount {
			t.Errorf("the longest walk of %s has %d directories, expected %d", shape, maxCount, expectedMaxCount)
		}
	}
}

func TestWalksKeepTheRate(t *testing.T) {
	const taskCount, operationsPerTask = 200_000, 2
	spec := makeSpec(OwnFiles, 8)
	spec.LocksAncestors = true
	generator, elapsed := NewGenerator(NewPopulation(spec, 1)), time.Duration(0)
	for range taskCount {
		generator.GenerateTask(elapsed)
		elapsed += generator.GenerateIntervalAt(elapsed)
	}
	requireNear(t, "the rate", taskCount*operationsPerTask/elapsed.Seconds()/generator.getWeight()/spec.Rate, 1, 0.02)
}
