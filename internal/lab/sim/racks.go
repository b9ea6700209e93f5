package sim

import (
	"fmt"
	"io"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
)

// RunWithRacks has servers in racks. In each cycle some of a rack fall silent together, and further faults and views
// follow before the rounds of the first have ended. Half of the seeds have workers.
func RunWithRacks(seed uint64, trace io.Writer) (Result, error) {
	const cycleCount = 5
	return simulate(seed, trace, func(s *simulation) {
		s.drawOverlapScenario()
		s.scenario.nodeCount, s.scenario.rackCount = 4+s.random.IntN(4), drawElement(s.random, 0, 2, 3, 3)
		s.scenario.hasRemoteRack = seed%3 == 0
		s.scenario.groupCount *= drawElement(s.random, 1, 3)
		if seed%2 == 0 {
			s.workers = workerScenario{count: 1 + s.random.IntN(3), faultPeriod: drawElement(s.random, 100, 400)}
		}
		s.join(s.scenario.nodeCount)
		phaseStepCount := drawElement(s.random, 100, 300, 600)
		for range cycleCount {
			s.takeOverlapSteps(2 * phaseStepCount)
			if s.random.IntN(4) != 0 {
				s.settle() // the backups are then complete
			}
			s.silenceRack()
			for range s.random.IntN(4) {
				s.takeOverlapSteps(phaseStepCount)
				s.injectFaultBesideRack()
			}
			s.takeOverlapSteps(phaseStepCount)
			s.endFaults()
			s.join(s.scenario.nodeCount - len(s.listServers()))
			s.takeOverlapSteps(phaseStepCount / 2)
			s.releaseBetweenCycles()
		}
		s.checkLiveness()
	})
}

// RunWithRackTakeovers keeps superseded and partial copies in service while they lack several users. In each cycle a
// master is silenced together with its rack, with workers, or both.
func RunWithRackTakeovers(seed uint64, trace io.Writer) (Result, error) {
	return runWithRackTakeovers(seed, trace, false)
}

// RunWithoutCredit is RunWithRackTakeovers with more groups and readers, and with links to the demoted nodes that mostly lack
// the credit for a collection. The partial copies are then compact.
func RunWithoutCredit(seed uint64, trace io.Writer) (Result, error) {
	return runWithRackTakeovers(seed, trace, true)
}

func (s *simulation) takeStepsWithoutCredit(stepCount int) {
	const stepsPerExhaustion = 2
	for ; stepCount > 0; stepCount -= stepsPerExhaustion {
		s.exhaustCreditOfDemoted()
		s.takeReadSteps(stepsPerExhaustion)
	}
}

func (s *simulation) exhaustCreditOfDemoted() {
	for _, server := range s.listServersInService() {
		for _, target := range s.nodes {
			if isDemoted(target) && s.isRunning(server) {
				s.enter(server)
				server.engine.ExhaustBulkCredit(target.member.ID)
				s.runEngine(server)
			}
		}
	}
}

func runWithRackTakeovers(seed uint64, trace io.Writer, lacksCredit bool) (Result, error) {
	const cycleCount, phaseStepCount = 6, 300
	return simulate(seed, trace, func(s *simulation) {
		s.drawTakeoverScenario()
		s.hasRestarts = true
		s.scenario.nodeCount, s.scenario.rackCount = 5+s.random.IntN(3), drawElement(s.random, 2, 3)
		if s.scenario.readPercent = drawElement(s.random, 10, 40, 75, 92, 100); seed%2 == 0 {
			s.workers = workerScenario{count: 1 + s.random.IntN(3), faultPeriod: drawElement(s.random, 100, 400)}
			s.scenario.rackCount = drawElement(s.random, 0, s.scenario.rackCount)
		}
		takeSteps := s.takeReadSteps
		if lacksCredit {
			takeSteps, s.scenario.readPercent = s.takeStepsWithoutCredit, drawElement(s.random, 92, 98, 100)
			s.scenario.groupCount *= drawElement(s.random, 1, 3, 6)
		}
		s.join(s.scenario.nodeCount)
		for range cycleCount {
			takeSteps(s.random.IntN(phaseStepCount))
			if s.random.IntN(2) == 0 {
				s.settle()
			}
			s.silenceRack()
			for range s.random.IntN(4) {
				if takeSteps(s.random.IntN(phaseStepCount)); s.random.IntN(2) == 0 {
					s.injectFaultBesideRack()
				}
			}
			s.promoteAll()
			takeSteps(s.random.IntN(phaseStepCount / 4))
			s.endFaults()
			if s.join(s.scenario.nodeCount - len(s.listServers())); s.random.IntN(4) != 0 {
				s.releaseWriteLocks()
				s.settle()
			}
		}
		s.checkLiveness()
	})
}

// getDomain returns the rack and site of the server with the given node number.
func (s *scenario) getDomain(node uint32) (rack, site string) {
	if s.rackCount == 0 {
		return "", ""
	}
	if s.hasRemoteRack && int(node)%s.rackCount == 0 {
		site = "remote"
	}
	return fmt.Sprint("rack-", int(node)%s.rackCount), site
}

// silenceRack stalls links of most servers of one rack, which run on or crash, and demotes them in one view.
func (s *simulation) silenceRack() {
	serving := s.listServersInService()
	first := drawElement(s.random, serving...)
	targets := slices.DeleteFunc(slices.Clone(serving), func(candidate *node) bool {
		return !candidate.member.SharesRack(&first.member) || candidate.predecessor != nil || candidate != first && s.random.IntN(5) == 0
	})
	if len(targets) == 0 || len(serving)-len(targets) < 2 {
		return
	}
	for _, target := range targets {
		s.stallSomeLinks(target, drawElement(s.random, 40, 100, 100), s.now+livenessTimeout)
	}
	s.demoteTogether(targets)
	for _, target := range targets {
		if s.random.IntN(3) == 0 && !target.hasExited {
			s.injectNodeFault(drawElement(s.random, actionCrash, actionIsolate), target)
		}
	}
}

func (s *simulation) demoteTogether(targets []*node) {
	for _, target := range targets {
		s.tracef("node %d is demoted", target.member.ID)
		target.engine.SetServiceLease(0)
		target.member.DemotedEpoch = s.getNextVersion(target)
	}
	s.commitHandover(func(shard view.Shard) bool { return slices.Contains(targets, s.findNode(shard.Owner)) })
}

// injectFaultBesideRack also lets a silent server report late, while it is still demoted.
func (s *simulation) injectFaultBesideRack() {
	demoted := pick(s.random, s.listServers(), func(candidate *node) bool { return isDemoted(candidate) && !candidate.hasExited })
	switch draw := s.random.IntN(7); {
	case draw == 0:
		s.silenceRack()
	case draw == 1:
		s.join(min(1, s.scenario.nodeCount+1-len(s.listServers())))
	case draw == 2:
		s.fenceNode()
	case draw == 3 && demoted != nil:
		s.promote(demoted)
	case draw == 4 && demoted != nil:
		s.stallSomeLinks(demoted, 100, 0)
	case draw == 5:
		s.injectOverlappingFault()
	default:
		owner := drawElement(s.random, s.getLastView().Shards...).Owner
		s.commitHandover(func(shard view.Shard) bool { return shard.Owner == owner })
	}
}

// RunRackLoss fills a cluster with racks until it refuses locks, and removes a rack in one view.
// Every group must then get a master, and the cluster must admit as much as before.
func RunRackLoss(seed uint64) (Result, error) {
	return simulate(seed, nil, func(s *simulation) {
		nodeCount := max(s.setTightScenario(2*engine.MinCapBytes), 6)
		s.scenario.rackCount = 2 + s.random.IntN(2)
		s.join(nodeCount)
		s.fillDirectories()
		s.step = 0
		s.waitForShedding()
		admittedBytes, first := s.sumAdmissionBytes(), drawElement(s.random, s.nodes...)
		for _, lost := range s.nodes {
			if lost.member.SharesRack(&first.member) {
				if s.lostCapBytes += lost.member.CapBytes; lost != first {
					s.stopNode(lost)
				}
			}
		}
		if s.checkRecoveryFrom(first); s.sumAdmissionBytes() < admittedBytes*9/10 {
			s.failf("cap: the cluster admits %d bytes after the loss of a rack, and %d before", s.sumAdmissionBytes(), admittedBytes)
		}
	})
}

func (s *simulation) sumAdmissionBytes() (totalBytes int64) {
	for _, server := range s.nodes {
		totalBytes += server.engine.GetStatistics().AdmissionBytes
	}
	return totalBytes
}
