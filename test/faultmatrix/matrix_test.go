package faultmatrix

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	agentFencing = "agent"
	leaseFencing = "lease"

	coordinatorRole = "coordinator"
	voterRole       = "voter"
	memberRole      = "member"

	noSecondFault  = "alone"
	secondDies     = "death"
	secondIsLossy  = "lossy"
	secondRestarts = "restarts"

	// minNodeCount leaves four non-voters beside five voters: a faulty one, two of its peers, and one that dies.
	minNodeCount = 9
	// maxNodeCount fits the subnet of formatAddress.
	maxNodeCount = 250

	// leaseFenceDuration is the default failure_timeout.
	leaseFenceDuration = 6 * time.Second
	// Service must be back within these limits plus one fence.
	nodeFaultLimit = 15 * time.Second
	linkFaultLimit = 20 * time.Second

	// warmUpDuration is above failure_timeout, so that no rule for newly joined nodes applies to a fault.
	warmUpDuration = 7 * time.Second
	// maxDeathOffset spreads another node's death over the time in which the cluster reacts to the fault.
	maxDeathOffset = 8 * time.Second
	// observationMargin keeps a fault in force beyond its wait limit, so that its end rescues no late recovery.
	observationMargin = 10 * time.Second
)

// sampleCells run without -all.
var sampleCells = []string{
	"reset-outbound-all-brief/coordinator/alone/agent",
	"drop-both-members/coordinator/alone/agent",
	"crash-loop-joined/member/alone/lease",
	"stall/voter/alone/lease",
	"stall-1050-150/coordinator/death/lease",
	"reject-inbound-two-nodes/voter/alone/lease",
	"fence-ack-after-restart/coordinator/alone/agent",
	"power-loss/member/restarts/agent",
	"third-power-loss/coordinator/alone/agent",
}

// cell is one combination of a fault, the role of the node that has it, a second node's fault and a fence method.
type cell struct {
	fault       fault
	role        string
	secondFault string
	fenceMethod string
}

func (c cell) String() string {
	return fmt.Sprintf("%s/%s/%s/%s", c.fault.name, c.role, c.secondFault, c.fenceMethod)
}

func (c cell) hasDeath() bool { return c.secondFault == secondDies }

func (c cell) getNodeCount() int { return max(*defaultNodeCount, c.fault.minNodeCount) }

// getWaitLimit returns the limit of the resumption promise if more than one node fails.
func (c cell) getWaitLimit() time.Duration {
	if c.hasDeath() || c.fault.affectsSeveralNodes {
		return history.ResumptionLimit
	}
	limit := nodeFaultLimit
	if c.fault.breaksLinks {
		limit = linkFaultLimit
	}
	if c.fenceMethod == agentFencing {
		return limit + agentDuration
	}
	return limit + leaseFenceDuration
}

func listCells() (cells []cell) {
	for _, nextFault := range slices.Concat(listNetworkFaults(), listNodeFaults()) {
		for _, role := range []string{coordinatorRole, voterRole, memberRole} {
			for _, secondFault := range []string{noSecondFault, secondDies, secondIsLossy, secondRestarts} {
				for _, fenceMethod := range []string{agentFencing, leaseFencing} {
					cells = append(cells, cell{nextFault, role, secondFault, fenceMethod})
				}
			}
		}
	}
	return slices.DeleteFunc(cells, func(c cell) bool { return c.fault.appliesTo != nil && !c.fault.appliesTo(c) })
}

// TestMatrix does not use t.Parallel, whose default limit is the number of cores: a cell mostly waits.
func TestMatrix(t *testing.T) {
	skipWithoutNamespaces(t)
	if *defaultNodeCount < minNodeCount || *defaultNodeCount > maxNodeCount || *parallelCellCount < 1 {
		t.Fatalf("-nodes is %d and -cells is %d, expected %d to %d and at least 1",
			*defaultNodeCount, *parallelCellCount, minNodeCount, maxNodeCount)
	}
	cells := listCells()
	if !*runsAllCells {
		if clustertest.IsRaceEnabled() {
			t.Skip("the sample's daemons overload a small machine under the race detector; -all runs them anyway")
		}
		cells = slices.DeleteFunc(cells, func(c cell) bool { return !slices.Contains(sampleCells, c.String()) })
		if len(cells) != len(sampleCells) {
			t.Fatalf("sampleCells selects %v, expected %v", cells, sampleCells)
		}
	}
	// In random order, the first results of a long run cover every kind of fault.
	rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(cells), func(a, b int) { cells[a], cells[b] = cells[b], cells[a] })
	getBinaryPath(t)
	var group sync.WaitGroup
	semaphore := make(chan struct{}, *parallelCellCount)
	for _, testCell := range cells {
		semaphore <- struct{}{}
		group.Go(func() {
			t.Run(testCell.String(), func(t *testing.T) { runCell(t, testCell) })
			<-semaphore
		})
	}
	group.Wait()
}

// trial is one run of a cell.
type trial struct {
	*cluster
	cell   cell
	random *rand.Rand
	// voters omits the coordinator. It and members are in random order.
	coordinator     int
	voters, members []int
	// victim is the other node that dies, or zero.
	victim   int
	expected expectation
}

// startSemaphore spreads the clusters' starts, which take most of a cell's processor time.
var startSemaphore = make(chan struct{}, 3)

func runCell(t *testing.T, testCell cell) {
	tr := &trial{cell: testCell}
	tr.random = rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(testCell.String())))))
	func() {
		startSemaphore <- struct{}{}
		defer func() { <-startSemaphore }()
		tr.cluster = startCluster(t, testCell)
		_, err := waitUntilAllActive(tr.machines[1], len(tr.machines))
		requireNoError(t, err)
	}()
	tr.recorder.recordOutage(0) // The first clients have waited for the other machines to start.
	time.Sleep(warmUpDuration + drawDuration(tr.random, time.Second))
	status, err := waitUntilAllActive(tr.machines[1], len(tr.machines))
	requireNoError(t, err)
	tr.chooseTargets(status)
	t.Logf("at %s: coordinator %d, other voters %v, faulty node %d",
		time.Now().Format("15:04:05.000"), tr.coordinator, tr.voters, tr.expected.faultyNode)

	tr.injectFaults()
	tr.runOnAllMachines((*machine).enableBoot)
	status, rejoinErr := waitUntilAllActive(tr.machines[tr.voters[len(tr.voters)-2]], len(tr.machines))
	tr.recorder.recordMemory(status)
	tr.runOnAllMachines((*machine).stopLoad)

	clustertest.CheckLogs(t, tr.getNodesDirectory())
	outcome, err := checkHistory(t.Context(), tr.getHistoryDirectory(), tr.expected)
	requireNoError(t, err)
	if rejoinErr != nil {
		outcome.addViolation("%v", rejoinErr)
	}
	outcome.Cell = testCell.String()
	reportResult(t, outcome)
}

func reportResult(t *testing.T, outcome *result) {
	t.Helper()
	if t.Failed() {
		outcome.addViolation("a process has crashed, or the fault was not injected")
	}
	t.Log(outcome)
	for _, violation := range outcome.Violations {
		t.Error(violation)
	}
	if *resultsPath != "" {
		results, err := history.OpenLog[*result](*resultsPath)
		requireNoError(t, err)
		results.Append(outcome)
		requireNoError(t, results.Close())
	}
}

// chooseTargets takes the faulty node from the front of its role's list, and the victim from the end of either list.
func (tr *trial) chooseTargets(status loftlock.ClusterStatus) {
	tr.coordinator = int(status.CoordinatorNode)
	for _, index := range tr.random.Perm(len(status.Nodes)) {
		switch node := status.Nodes[index]; {
		case !node.IsVoter:
			tr.members = append(tr.members, int(node.Node))
		case node.Node != status.CoordinatorNode:
			tr.voters = append(tr.voters, int(node.Node))
		}
	}
	if tr.cell.fault.hasOneBusyNode {
		// The busy node becomes the healthy member toward which the filters apply.
		index := slices.Index(tr.members, len(tr.machines))
		tr.members[1], tr.members[index] = tr.members[index], tr.members[1]
	}
	nodeByRole := map[string]int{coordinatorRole: tr.coordinator, voterRole: tr.voters[0], memberRole: tr.members[0]}
	tr.expected = expectation{
		faultyNode: nodeByRole[tr.cell.role], isHarmless: tr.cell.fault.isHarmless, waitLimit: tr.cell.getWaitLimit(),
		demotionLimit: tr.cell.getDemotionLimit(),
	}
	if tr.cell.hasDeath() {
		candidates := drawElement(tr.random, [][]int{tr.voters, tr.members})
		if !canLoseTwoVoters() {
			candidates = tr.members
		}
		tr.victim = candidates[len(candidates)-1]
	} else if tr.cell.secondFault != noSecondFault {
		tr.expected.secondNode = tr.chooseSecondNode()
	}
}

func canLoseTwoVoters() bool { return *voterCount == 5 }

func (tr *trial) getFaultyMachine() *machine { return tr.machines[tr.expected.faultyNode] }

// injectFaults returns once the fault has ended. A lasting fault precedes the
// death. A brief one follows it, and so falls into the death's detection or recovery.
func (tr *trial) injectFaults() {
	var faultDelay, deathDelay time.Duration
	if tr.cell.hasDeath() {
		deathDelay = drawDuration(tr.random, maxDeathOffset)
		if tr.cell.fault.isBrief {
			faultDelay, deathDelay = deathDelay, 0
		}
		tr.t.Logf("the fault starts after %.1f s, and node %d dies after %.1f s",
			faultDelay.Seconds(), tr.victim, deathDelay.Seconds())
	} else if tr.expected.secondNode != 0 {
		faultDelay = drawDuration(tr.random, maxSecondFaultLead)
	}
	ctx, cancel := context.WithTimeout(tr.t.Context(), faultDelay+deathDelay+tr.expected.waitLimit+observationMargin)
	defer cancel()
	var group sync.WaitGroup
	if tr.cell.hasDeath() {
		group.Go(func() {
			time.Sleep(deathDelay)
			tr.killMachine(tr.victim)
		})
	} else if secondNode := tr.expected.secondNode; secondNode != 0 {
		random := rand.New(rand.NewPCG(tr.random.Uint64(), 0))
		group.Go(func() { reportError(tr.t, tr.injectSecondFault(ctx, secondNode, random)) })
	}
	time.Sleep(faultDelay)
	tr.recorder.recordEvent(eventFault, tr.expected.faultyNode)
	reportError(tr.t, tr.cell.fault.inject(ctx, tr))
	<-ctx.Done()
	group.Wait()
}

// killMachine cuts the power of node until the fault ends.
func (tr *trial) killMachine(node int) {
	tr.recorder.recordEvent(eventDeath, node)
	tr.machines[node].powerOff()
}
