package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// resumptionTimeout is the promised bound on the recovery from one failure.
const resumptionTimeout = 30 * time.Second

// RunSingleDeath fills a cluster under tight caps until it refuses locks, with sequences, fragments, delegation,
// queues and conversions, and may start a drain before, during or after that. It then removes one node, and
// requires every group to have a master again.
func RunSingleDeath(seed uint64) (Result, error) {
	return simulate(seed, nil, func(s *simulation) {
		s.join(s.setTightScenario(2 * engine.MinCapBytes))
		phases := []func(){s.fillDirectories, s.convertHeldLocks, s.waitForShedding}
		drainedPhase := s.random.IntN(2 * len(phases))
		for index, runPhase := range phases {
			if s.step = 0; index == drainedPhase { // maxScriptedStepCount applies to each phase
				s.injectNodeFault(actionDrain, drawElement(s.random, s.nodes...))
			}
			runPhase()
		}
		s.checkRecoveryFrom(drawElement(s.random, s.nodes...))
	})
}

func (s *simulation) setTightScenario(minCapBytes int64) (nodeCount int) {
	nodeCount = 3 + s.random.IntN(8)
	s.scenario, s.isScripted = newSmallScenario(), true
	s.scenario.workload, s.scenario.shardCount = workloadPressure, 64
	s.scenario.capBytes = max(minCapBytes, placement.ComputeMinCap(nodeCount))
	return nodeCount
}

// checkRecoveryFrom removes target, and requires every group to have a master again.
func (s *simulation) checkRecoveryFrom(target *node) {
	s.removeNode(target)
	for deadline := s.now + resumptionTimeout; slices.ContainsFunc(s.nodes, s.isRecovering); s.runFor(time.Second / 4) {
		if s.now > deadline {
			s.failf("resumption: a group has no master %v after the death of node %d: %s", resumptionTimeout, target.member.ID, s.describeUsage())
		}
	}
}

func (s *simulation) describeUsage() string {
	var text strings.Builder
	for _, member := range s.nodes {
		usage := member.engine.GetStatistics()
		fmt.Fprintf(&text, "\nnode %d: %d KiB used, %d mastered, admission at %d, cap %d, %d groups unmastered", member.member.ID,
			usage.UsedBytes>>10, usage.MasteredBytes>>10, usage.AdmissionBytes>>10, usage.CapBytes>>10, usage.UnmasteredCount)
	}
	return text.String()
}

func (s *simulation) runFor(duration time.Duration) {
	if s.advanceTime(duration); s.loadReports != nil {
		s.exchangeLoadReports()
	}
	s.settle()
}

// fillDirectories has random clients lock the files of random directories until many locks have been refused.
func (s *simulation) fillDirectories() {
	format := drawElement(s.random, "/filler/%d/a.%04d", "/filler/%d/t%dx", "/filler/%d/t%d"+strings.Repeat("x", 100))
	directoryCount, fileCount := drawElement(s.random, 1, 5, 60, 1000), drawElement(s.random, 3, 40, 200)
	flags, writePercent := drawElement(s.random, 0, wire.FlagAllowDelegation), drawElement(s.random, 0, 0, 5)
	for s.result.RefusedCount < 20*fileCount {
		c, directory := drawElement(s.random, s.listClients()...), s.random.IntN(directoryCount)
		mode := resource.PR
		if s.random.IntN(100) < writePercent {
			mode = resource.EX
		}
		// The first lock earns the delegation, and the next ones the files.
		lockCounts := []int{1, max(fileCount, 40)}
		if flags != 0 {
			lockCounts = append(lockCounts, lockCounts[1])
		}
		for _, lockCount := range lockCounts {
			s.enter(c.node)
			for index := range lockCount {
				c.lock(fmt.Sprintf(format, directory, index%fileCount), selectWrite(mode), flags, 0)
			}
			s.runEngine(c.node)
			s.runFor(time.Millisecond)
		}
	}
}

// convertHeldLocks asks for EX on none, some or all of the shared locks.
func (s *simulation) convertHeldLocks() {
	const batchLength = 50
	percent := drawElement(s.random, 0, 10, 100)
	for _, c := range s.listClients() {
		for batch := range slices.Chunk(slices.Clone(c.locks), batchLength) {
			s.enter(c.node)
			for _, lock := range batch {
				if lock.mode == resource.PR && s.random.IntN(100) < percent {
					c.convert(lock, resource.EX, 0)
				}
			}
			s.runEngine(c.node)
			s.runFor(time.Millisecond)
		}
	}
}

func (s *simulation) waitForShedding() {
	for range drawElement(s.random, 0, 45) {
		s.runFor(time.Second)
	}
}
