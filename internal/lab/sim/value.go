package sim

import (
	"io"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// RunWithValues reads and writes value blocks while their groups and shards move and no daemon ends, so that none may be lost.
// A value block seldom outlives its writer in the other runs. Here the first client of each node keeps NL locks.
func RunWithValues(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, (*simulation).runWithValuesAndDemotions)
}

func (s *simulation) runWithValuesAndDemotions() { s.runWithValues(s.changeDemotion) }

// RunWithValuesAndRestarts is RunWithValues with restarts, which may lose only the value blocks that model.recordExit names.
func RunWithValuesAndRestarts(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, (*simulation).runWithValuesAndRestarts)
}

func (s *simulation) runWithValuesAndRestarts() {
	s.hasRestarts = true
	s.runWithValues(func() {
		if slices.ContainsFunc(s.nodes, awaitsSuccessor) || s.random.IntN(4) == 0 {
			s.advanceRestart()
		} else if s.random.IntN(4) == 0 {
			s.changeDemotion()
		}
	})
}

// runWithValues calls injectFault at random steps.
func (s *simulation) runWithValues(injectFault func()) {
	s.drawValueScenario()
	s.join(s.scenario.nodeCount)
	period, readPercent := drawElement(s.random, 30, 150), drawElement(s.random, 10, 60)
	for range s.scenario.stepCount {
		if s.takeStep(actionCount); s.random.IntN(period) == 0 {
			injectFault()
		}
		if target := pick(s.random, s.nodes, s.canTakeRequests); target != nil && s.random.IntN(4) == 0 {
			s.useValue(target, readPercent)
		}
	}
	s.scenario.weights[actionClient] = s.scenario.weights[actionDeliver]
	s.checkLiveness()
}

func (s *simulation) useValue(target *node, readPercent int) {
	s.enter(target)
	drawElement(s.random, target.clients...).useValue(readPercent)
	s.runEngine(target)
}

func (s *simulation) drawValueScenario() {
	scenario := &s.scenario
	for *scenario = drawScenario(s.random); scenario.workload != workloadMixed; {
		*scenario = drawScenario(s.random)
	}
	scenario.nodeCount = max(scenario.nodeCount, 3)
	scenario.weights[actionDeliver] += 4 * scenario.weights[actionClient]
	scenario.weights[actionApplyView] += scenario.weights[actionClient]
	for _, kind := range []action{actionMigrate, actionStallConnection, actionPauseNode, actionSuspendNode} {
		scenario.weights[kind] /= drawElement(s.random, 1, 4, 16)
	}
	for _, kind := range []action{actionClient, actionCrash, actionIsolate, actionDrain, actionCloseSession} {
		scenario.weights[kind] = 0
	}
}

// useValue takes one step of a client, readPercent of whose requests ask for the value block.
func (c *client) useValue(readPercent int) {
	s, name := c.simulation, c.simulation.drawName()
	switch {
	case len(c.requests) > 0, len(c.locks) > 0 && c.locks[0].byteRange != nil:
	case c == c.node.clients[0]:
		if !slices.ContainsFunc(c.locks, func(lock *heldLock) bool { return lock.key.name == name }) {
			c.lock(name, selectWrite(resource.NL), 0, 0)
		}
	case len(c.locks) == 0:
		flags := s.drawFlags(wire.FlagTry)
		if s.random.IntN(100) < readPercent {
			flags |= wire.FlagValue
		}
		c.lock(name, selectWrite(drawElement(s.random, resource.PR, resource.PW, resource.EX)), flags, 0)
	default:
		lock, options := c.locks[0], releaseOptions{flags: s.drawFlags(wire.FlagAcknowledge)}
		if lock.mode.CanWriteValue() {
			options.value = &resource.Value{byte(s.step), byte(s.step >> 8)}
		}
		if mode := s.drawMode(); lock.mode.Covers(mode) && s.random.IntN(3) == 0 {
			c.downgrade(lock, mode, options)
		} else {
			c.unlock(lock, options)
		}
	}
}
