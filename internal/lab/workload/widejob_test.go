package workload

import (
	"path"
	"testing"
	"time"
)

func TestWideJobHasFixedWriteRatesAndDistinctNames(t *testing.T) {
	const duration = 100 * time.Second
	for _, nodeCount := range []int{3, 200} {
		spec := Spec{Scenario: WideJob, Names: Mixed, NodeCount: nodeCount, ResourceCount: 60_000, Rate: 4000, Seed: 1}
		files, counts, creationCounts := make(map[string]File), make(map[Activity]float64), make(map[string]float64)
		for node := range nodeCount {
			generator := NewGenerator(NewPopulation(spec, node))
			for elapsed := generator.GenerateIntervalAt(0); elapsed < duration; elapsed += generator.GenerateIntervalAt(elapsed) {
				task := generator.GenerateTask(elapsed)
				name := string(spec.Names.AppendName(nil, task.File))
				if other, isKnown := files[name]; isKnown && (other != task.File || task.Activity == CreateFile) {
					t.Fatalf("%s is created twice, or names the files %d and %d", name, other, task.File)
				}
				files[name] = task.File
				if counts[task.Activity] += 1 / duration.Seconds(); task.Activity == CreateFile {
					creationCounts[path.Base(path.Dir(name))] += 1 / duration.Seconds()
				}
			}
		}
		requireNear(t, "frames per second", creationCounts["frames"], 50, 3)
		requireNear(t, "logs per second", creationCounts["logs"], 50, 3)
		requireNear(t, "entries per second", counts[AddEntry], 100, 4)
		requireNear(t, "listings per second", counts[ListDirectory], 2*float64(min(nodeCount, listerCount)), 1)
		requireNear(t, "publications per second", counts[PublishJobAsset], 0.2, 0.15)
		requireNear(t, "read operations per second", 2*counts[SearchDirectory]+6*counts[ReadJobAsset], spec.Rate, spec.Rate*0.02)
	}
}
