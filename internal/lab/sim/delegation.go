package sim

import (
	"io"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// RunWithDelegation is RunWithWorkers with readers that return to their files. In the other runs few reads repeat
// between two writes, so a delegate seldom grants or gets a resource ahead of its request.
func RunWithDelegation(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, func(s *simulation) {
		s.readerPeriod = drawElement(s.random, 1, 2, 6)
		s.runWithWorkers(seed, s.random.IntN(7))
	})
}

// prepareDelegationScenario leaves room for the readers between the other clients' writes and the migrations.
func (s *simulation) prepareDelegationScenario() {
	scenario := &s.scenario
	if scenario.weights[actionClient] > 0 {
		scenario.weights[actionClient] = max(scenario.weights[actionClient]/drawElement(s.random, 2, 10, 40), 16)
	}
	scenario.weights[actionDeliver] *= 2
	scenario.weights[actionMigrate] /= drawElement(s.random, 1, 8, 64)
	scenario.filesInGroup *= drawElement(s.random, 1, 3)
}

// takeReaderStep has the last client of a node read a file, or release its shared locks.
func (s *simulation) takeReaderStep() {
	target := pick(s.random, s.nodes, s.canTakeRequests)
	if target == nil || s.scenario.workload.hasOwners() {
		return
	}
	s.enter(target)
	switch reader := target.clients[len(target.clients)-1]; {
	case reader.missesEvents:
	case len(reader.locks) > s.random.IntN(3) && s.random.IntN(2) == 0:
		reader.unlockWhere(func(lock *heldLock) bool {
			return lock.conversion == nil && !lock.isFiller && resource.PR.Covers(lock.mode)
		})
	case len(reader.requests) < 2 && !slices.ContainsFunc(reader.locks, func(lock *heldLock) bool { return lock.isBlocking }):
		modes := selectWrite(drawElement(s.random, resource.PR, resource.PR, resource.CR, resource.NL))
		modes[resource.Open] = drawElement(s.random, resource.NoMode, resource.NoMode, resource.CR)
		reader.lock(s.drawName(), modes, s.drawFlags(wire.FlagTry, wire.FlagNotify)|wire.FlagAllowDelegation, 0)
	}
	s.runEngine(target)
}
