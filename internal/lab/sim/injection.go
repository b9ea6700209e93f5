package sim

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Procedure is a multi-step protocol that an injection interrupts.
type Procedure uint8

// The procedures. Each concerns the same contended group.
const (
	ProcedureMigration Procedure = iota
	ProcedureMasterRecovery
	ProcedureDirectoryRecovery
	ProcedureCount
)

// injection is one fault on the node at nodeIndex before the given step of a procedure.
type injection struct {
	step      int
	fault     action
	nodeIndex int
}

const injectionNodeCount = 4

// InjectAtEveryStep runs procedure under the workload and delivery order of seed,
// once for each combination of a step, a fault and a node. A step is one delivery
// or one node's change of view. It returns the numbers of steps and of runs.
func InjectAtEveryStep(seed uint64, procedure Procedure) (stepCount, runCount int, err error) {
	if stepCount, err = runInjection(seed, procedure, injection{step: -1}); err != nil {
		return 0, 0, err
	}
	for step := range stepCount + 1 {
		injections := []injection{{step, actionJoin, 0}, {step, actionAdvanceTime, 0}}
		for nodeIndex := range injectionNodeCount {
			injections = append(injections, injection{step, actionCrash, nodeIndex},
				injection{step, actionDrain, nodeIndex})
		}
		for _, injected := range injections {
			if _, err = runInjection(seed, procedure, injected); err != nil {
				return stepCount, runCount, fmt.Errorf("procedure %d with %+v: %w", procedure, injected, err)
			}
			runCount++
		}
	}
	return stepCount, runCount, nil
}

func runInjection(seed uint64, procedure Procedure, injected injection) (stepCount int, err error) {
	_, err = simulate(seed, nil, func(s *simulation) {
		s.scenario, s.isScripted = newSmallScenario(), true
		s.startProcedure(procedure)
		for ; ; stepCount++ {
			if stepCount == injected.step {
				s.inject(injected)
			}
			steps := s.listEnabledSteps()
			if len(steps) == 0 {
				break
			}
			drawElement(s.random, steps...)()
			if s.checkEngines(); s.random.IntN(4) == 0 {
				s.actOnNode(actionClient, drawElement(s.random, s.nodes...))
			}
		}
		s.checkClientsFinish()
	})
	return stepCount, err
}

// newSmallScenario returns a scenario of one group with one file.
func newSmallScenario() scenario {
	return scenario{
		shardCount: 8, capBytes: 4 << 20, groupCount: 1, filesInGroup: 1, maxTimeStep: time.Millisecond,
		weights: [actionCount]int{actionClient: 16},
	}
}

// startProcedure builds a queue on a random master and starts the procedure.
func (s *simulation) startProcedure(procedure Procedure) {
	name := s.drawName()
	if procedure == ProcedureMigration {
		s.join(injectionNodeCount)
	} else {
		s.join(injectionNodeCount + 1)
	}
	s.settle()
	masterIndex := s.random.IntN(len(s.nodes))
	master := s.nodes[masterIndex]
	s.moveGroup(master, name, master)
	s.settle()
	for _, member := range s.nodes {
		s.enter(member)
		member.clients[0].lock(name, selectWrite(drawElement(s.random, resource.PR, resource.EX)),
			wire.FlagValue|wire.FlagNotify, 0)
		s.runEngine(member)
		s.settle()
	}
	switch procedure {
	case ProcedureMigration:
		s.moveGroup(master, name, s.nodes[(masterIndex+1)%len(s.nodes)])
	case ProcedureMasterRecovery:
		s.removeNode(master)
	default:
		s.removeNode(s.findNode(findDirectory(master.view, name)))
	}
}

func findDirectory(current *view.View, name string) view.MemberID {
	return current.Shards[int(hashName(name))%len(current.Shards)].Owner
}

func (s *simulation) moveGroup(operator *node, name string, destination *node) {
	s.enter(operator)
	operator.engine.Remaster(wire.RemasterMove, nil, []byte(name), destination.member.Node, func(error) {})
	s.runEngine(operator)
}

func (s *simulation) removeNode(target *node) {
	s.stopNode(target)
	s.commitView()
}

func (s *simulation) inject(injected injection) {
	switch target := s.nodes[injected.nodeIndex]; injected.fault {
	case actionJoin:
		s.join(1)
	case actionAdvanceTime:
		s.advanceTime(time.Second) // past the timeout of a migration's step
	case actionCrash:
		s.removeNode(target)
	default:
		s.injectNodeFault(injected.fault, target)
	}
}
