package sim

import (
	"flag"
	"fmt"
	"testing"
)

var explorationLevel = flag.Int("exploration-level", 0, "size of TestExplore's configurations, from 0 to 2")

func TestExplore(t *testing.T) {
	optionsByLevel := [][]Configuration{
		{{MayCrash: true}, {MayTimeOut: true}, {HasLateRequest: true}, {MayCancel: true}, {HasDelegate: true}, {HasDelegate: true, SkipsMove: true, MayCrash: true, MayCancel: true}},
		{{MayCrash: true, MayTimeOut: true}, {MayCrash: true, MayCancel: true}, {HasLateRequest: true, MayTimeOut: true}, {HasDelegate: true, MayTimeOut: true}},
		{{MayCrash: true, HasLateRequest: true}, {MayCrash: true, HasDelegate: true}},
	}
	// The directory is neither end of the migration, its source, and its target.
	roles := []Configuration{{Master: 1, Target: 2, Holder: 2, Waiter: 0}, {Master: 0, Target: 1, Holder: 1, Waiter: 2}, {Master: 1, Target: 0, Holder: 1, Waiter: 2}}
	for _, options := range optionsByLevel[*explorationLevel] {
		for _, role := range roles {
			configuration := options
			configuration.Master, configuration.Target, configuration.Holder, configuration.Waiter = role.Master, role.Target, role.Holder, role.Waiter
			if options.HasDelegate && role.Holder == role.Master { // a master is not its own delegate
				configuration.Holder, configuration.Waiter = role.Waiter, role.Holder
			}
			runExploration(t, configuration)
		}
	}
}

func TestExploreSealing(t *testing.T) {
	configurationsByLevel := [][]Configuration{
		{{Sealing: SealingAlone, MayCrash: true}, {Sealing: SealingWithExpiry}, {Sealing: SealingMovesChild}},
		{{Sealing: SealingWithWriter}, {Sealing: SealingWithExpiry, MayCrash: true}, {Sealing: SealingMovesChild, MayCrash: true}, {Sealing: SealingMovesParent, Target: 1}},
		{{Sealing: SealingWithWriter, MayCrash: true}, {Sealing: SealingMovesParent, Target: 1, MayCrash: true}, {Sealing: SealingMovesChild, Target: 2}},
	}
	for _, configuration := range configurationsByLevel[*explorationLevel] {
		runExploration(t, configuration)
	}
}

func runExploration(t *testing.T, configuration Configuration) {
	t.Helper()
	t.Run(fmt.Sprint(configuration), func(t *testing.T) {
		t.Parallel()
		result, err := Explore(configuration)
		if t.Logf("%+v", result); err != nil || result.FinalCount == 0 {
			t.Fatalf("search ended with %d final states: %v", result.FinalCount, err)
		}
	})
}

func TestExploreTakeover(t *testing.T) {
	optionsByLevel := [][]Configuration{{{}}, {{DelaysViews: true}, {MayPromote: true}}, {{MayCrash: true}}}
	for _, configuration := range optionsByLevel[*explorationLevel] {
		for configuration.Takeover = TakeoverOfMaster; configuration.Takeover < TakeoverOfCommit; configuration.Takeover++ {
			runExploration(t, configuration)
		}
	}
	if *explorationLevel == 1 {
		runExploration(t, Configuration{Takeover: TakeoverOfCommit})
	}
}
