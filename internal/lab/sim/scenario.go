// Package sim runs real lock engines in one goroutine under a seeded schedule of
// delays, broken connections, pauses, crashes, joins, drains and migrations. It
// checks the promises after each step, from the clients' side and from inside.
// A seed replays exactly.
package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
)

// workload selects what the clients of a run do.
type workload uint8

const (
	// workloadMixed uses every operation and mode on a few resources.
	workloadMixed workload = iota
	// workloadMemoryConstrained is workloadMixed on nodes whose other buffers take nearly all of the cap at times.
	workloadMemoryConstrained
	// workloadPressure adds locks on many names, under a cap that they exceed.
	workloadPressure
	// workloadDeadlock has owners that block while they hold exclusive locks.
	workloadDeadlock
	// workloadMixedDeadlock has owners that also share, convert and cancel.
	workloadMixedDeadlock
)

func (w workload) hasOwners() bool { return w == workloadDeadlock || w == workloadMixedDeadlock }

func (w workload) lacksMemory() bool { return w == workloadMemoryConstrained || w == workloadPressure }

type action uint8

const (
	actionDeliver action = iota
	actionClient
	actionAdvanceTime
	actionApplyView
	actionFence
	// The actions from here on are faults, which the liveness phase leaves out.
	actionMigrate
	actionBreakConnection
	actionStallConnection
	actionPauseNode
	actionSuspendNode
	actionCrash
	actionIsolate
	actionJoin
	actionDrain
	actionCloseSession
	actionNewEpoch
	actionConstrainMemory
	actionDump
	actionCount
)

// scenario holds the parameters of a run. Each seed draws its own, and turns
// some actions off, so that the runs together cover very different schedules.
type scenario struct {
	hasEqualCaps bool

	workload     workload
	nodeCount    int
	shardCount   int
	capBytes     int64
	groupCount   int
	filesInGroup int
	stepCount    int
	// rackCount, unless it is zero, spreads the servers over that many racks.
	rackCount int
	// hasRemoteRack puts the first of them in another site.
	hasRemoteRack bool
	// The first protectedNodeCount nodes never fail, and only they fill the cluster, so that their locks outgrow the
	// survivors.
	protectedNodeCount int
	// The groups that fill the cluster have fillerFileCount files and fillerNameLength bytes of padding in their names.
	fillerFileCount, fillerNameLength int
	// hasHashCollision gives the first two groups the same hash.
	hasHashCollision bool
	// With a fragmentFileLimit, the odd groups are directories of leafCount names that form no sequence.
	fragmentFileLimit, leafCount int
	// readPercent of the requests are shared ones that allow delegation.
	readPercent int
	// Each of those is followed by up to maxBurstLength equal ones, which the node may combine.
	maxBurstLength int
	// rangePercent of the other requests are for ranges.
	rangePercent int
	// A group with a value block is never taken over, so most runs with demotions use none.
	allowsDemotion, omitsValues bool
	// The clients of the first passiveNodeCount nodes take no lock, so those nodes master groups without using them.
	passiveNodeCount int
	policy           placement.Options
	// With appliesViewsInOrder a node seldom skips a view. With combinesViewChanges the views of a restart make other changes too.
	appliesViewsInOrder, combinesViewChanges bool
	// A client starts its replay within maxReplayDelaySteps.
	maxReplayDelaySteps int
	// valuePermille of the steps of RunWithOverlappingFaults may use value blocks.
	valuePermille int
	// maxTimeStep bounds one advance of the clock.
	maxTimeStep time.Duration
	weights     [actionCount]int
}

func drawScenario(random *rand.Rand) scenario {
	s := scenario{
		workload: drawElement(random, workloadMixed, workloadMixed, workloadMixed, workloadMixed, workloadMixed,
			workloadMixed, workloadMixed, workloadMixed,
			workloadMemoryConstrained, workloadMemoryConstrained, workloadMemoryConstrained, workloadMemoryConstrained, workloadPressure, workloadDeadlock,
			workloadMixedDeadlock, workloadMixedDeadlock),
		hasHashCollision: random.IntN(3) == 0,
		policy: drawElement(random, placement.Options{}, placement.Options{},
			placement.Options{Variant: experiment.Variant{Baseline: experiment.Undamped}},
			placement.Options{Variant: experiment.Variant{ForcedMigrationRate: 5}}),
		nodeCount:    2 + random.IntN(5),
		shardCount:   4 << random.IntN(3),
		capBytes:     4 << 20,
		groupCount:   1 + random.IntN(4),
		filesInGroup: 1 + random.IntN(3),
		stepCount:    4000,
		maxTimeStep: drawElement(random, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond,
			3*time.Second),
	}
	maxWeights := [actionCount]int{
		actionDeliver: 6000, actionClient: 2000, actionAdvanceTime: 600, actionApplyView: 600, actionFence: 100,
		actionMigrate: 400, actionBreakConnection: 60, actionStallConnection: 100, actionPauseNode: 20,
		actionSuspendNode: 10, actionCrash: 30, actionIsolate: 10, actionJoin: 40, actionDrain: 5,
		actionCloseSession: 30, actionNewEpoch: 10,
		actionDump: 20,
	}
	for kind, maxWeight := range maxWeights {
		if maxWeight > 0 && (action(kind) < actionMigrate || random.IntN(4) != 0) {
			s.weights[kind] = maxWeight/8 + 1 + random.IntN(maxWeight)
		}
	}
	if s.workload == workloadMemoryConstrained {
		s.capBytes, s.weights[actionConstrainMemory] = 3*engine.MinCapBytes, 20+random.IntN(200)
	}
	if s.workload == workloadPressure {
		// The cluster fills first, and then loses more nodes than its reserve covers. Under
		// a smaller cap, the links' reserve would hide records that exceed their limit.
		s.capBytes, s.nodeCount = 3*engine.MinCapBytes, 3+random.IntN(6)
		s.protectedNodeCount, s.stepCount = random.IntN(4), 3000
		s.fillerFileCount, s.fillerNameLength = drawElement(random, 1, 4, 100, 100), drawElement(random, 1, 200, 3000)
		s.weights[actionDeliver] += 2 * s.weights[actionClient]
		s.weights[actionCrash] += 60
		s.weights[actionFence] += 100
		s.weights[actionJoin] = random.IntN(2)
		s.weights[actionCloseSession] /= 8
	}
	if s.workload.lacksMemory() && random.IntN(2) == 0 {
		s.capBytes = max(engine.MinCapBytes, placement.ComputeMinCap(s.nodeCount+1)) // the least that is allowed
	}
	s.readPercent = drawElement(random, 0, 0, 40, 75, 92)
	if random.IntN(2) == 0 {
		s.fragmentFileLimit, s.leafCount = 1+random.IntN(3), 2+random.IntN(6)
	}
	if s.workload != workloadDeadlock {
		s.rangePercent = drawElement(random, 0, 0, 0, 30, 90)
	}
	return s
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s scenario) String() string {
	return fmt.Sprintf("workload=%d nodes=%d shards=%d groups=%d files=%d maxTimeStep=%v weights=%v",
		s.workload, s.nodeCount, s.shardCount, s.groupCount, s.filesInGroup, s.maxTimeStep, s.weights)
}

// drawAction returns an action below limit, by weight.
func (s *scenario) drawAction(random *rand.Rand, limit action) action {
	total := 0
	for _, weight := range s.weights[:limit] {
		total += weight
	}
	draw := random.IntN(total)
	kind := action(0)
	for ; draw >= s.weights[kind]; kind++ {
		draw -= s.weights[kind]
	}
	return kind
}
