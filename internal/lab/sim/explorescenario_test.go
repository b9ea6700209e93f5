package sim

import (
	"maps"
	"slices"
	"testing"
)

func TestExploreRestart(t *testing.T) {
	names := slices.Sorted(maps.Keys(buildScenarios()))
	switch *explorationLevel {
	case 0:
		runScenarios(t, Configuration{RestartCount: 1, IsBounded: true}, 0, names...)
		runScenarios(t, Configuration{RestartCount: 2, IsBounded: true}, 0, "remote holder", "two waiters")
		runScenarios(t, Configuration{RestartCount: 1, IsBounded: true, MaxDelayCount: 1}, 2, "holder at master", "master at directory", "ranges")
		runScenarios(t, Configuration{RestartCount: 1, IsBounded: true, MayCrash: true}, 2, "remote holder", "holder at directory", "delegate")
	case 1:
		runScenarios(t, Configuration{RestartCount: 1, IsBounded: true, MaxDelayCount: 2}, 0, names...)
		runScenarios(t, Configuration{RestartCount: 1, IsBounded: true, MayCrash: true}, 2, names...)
		runScenarios(t, Configuration{RestartCount: 2, IsBounded: true}, 0, names...)
	default:
		runScenarios(t, Configuration{RestartCount: 1}, 0, names...)
	}
}

func TestExploreCombining(t *testing.T) {
	names := []string{"new carrier", "waiting carrier", "granted carrier", "converting member"}
	switch *explorationLevel {
	case 0:
		runScenarios(t, Configuration{MayCancel: true, Waiter: 2}, 0, "new carrier", "waiting carrier")
		runScenarios(t, Configuration{MayCrash: true}, 0, names...)
		runScenarios(t, Configuration{}, 2, "new carrier", "waiting carrier", "granted carrier")
	case 1:
		runScenarios(t, Configuration{}, 2, "converting member")
	default:
		runScenarios(t, Configuration{MayCrash: true}, 2, names...)
	}
}

func runScenarios(t *testing.T, options Configuration, moveTarget int, names ...string) {
	t.Helper()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configuration := options
			configuration.scenario = buildScenarios()[name]
			configuration.scenario.moveTarget = moveTarget
			result, err := Explore(configuration)
			if t.Logf("%+v", result); err != nil {
				t.Fatalf("search ended with %d final states: %v", result.FinalCount, err)
			}
			if options.RestartCount > 0 && result.ReplayCount == 0 || options.RestartCount == 0 && result.CombinedCount == 0 {
				t.Errorf("no final state had a replay or a carrier: %+v", result)
			}
		})
	}
}

// buildScenarios returns the scenarios of the searches for restarts and combining, by name. Node 0 is the directory.
func buildScenarios() map[string]*exploredScenario {
	type programs = [exploredNodeCount][]inputKind
	unlock, write := []inputKind{inputUnlock}, []inputKind{inputLock, inputUnlock}
	combine, convert := []inputKind{inputCombinedRead, inputUnlock}, []inputKind{inputConvert, inputUnlock}
	buildQueue := func(master int, writers ...int) *exploredScenario {
		built := &exploredScenario{setup: []exploredStep{newMoveStep(master)}}
		for _, index := range writers {
			built.setup, built.programs[index] = append(built.setup, newStep(index, inputLock)), unlock
		}
		return built
	}
	// Node 1 is the master, and node 2 has the carrier.
	buildCarrier := func(first programs, setup ...exploredStep) *exploredScenario {
		return &exploredScenario{setup: append([]exploredStep{newMoveStep(1)}, setup...), programs: first, secondPrograms: programs{2: unlock}}
	}
	scenarios := map[string]*exploredScenario{
		"remote holder":       buildQueue(1, 2, 0),
		"holder at master":    buildQueue(1, 1, 2),
		"holder at directory": buildQueue(1, 0, 2),
		"master at directory": buildQueue(0, 0),
		"two waiters":         buildQueue(1, 2, 1, 0),
		"values":              buildQueue(1, 2, 0, 1),
		"ranges":              buildQueue(1, 2, 0),
		"delegate": {
			setup:    []exploredStep{newMoveStep(1), newStep(2, inputRead), newStep(2, inputUnlock), newStep(2, inputRead)},
			programs: programs{0: write, 2: unlock},
		},
		"new carrier":       buildCarrier(programs{0: write, 2: combine}),
		"waiting carrier":   buildCarrier(programs{unlock, unlock, unlock}, newStep(0, inputLock), newStep(2, inputCombinedRead), newStep(1, inputLock)),
		"granted carrier":   buildCarrier(programs{0: unlock, 2: unlock}, newStep(2, inputCombinedRead), newStep(0, inputLock)),
		"converting member": buildCarrier(programs{0: write, 2: convert}, newStep(2, inputCombinedRead)),
	}
	scenarios["master at directory"].programs[2] = write
	scenarios["values"].usesValues = true
	scenarios["ranges"].usesRanges = true
	return scenarios
}
