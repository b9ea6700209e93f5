package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

var (
	matrixSeedCount   = flag.Uint64("membership.matrix-seeds", 1, "number of seeds for each cell of TestFaultMatrix")
	matrixNodeCount   = flag.Int("membership.matrix-nodes", 0, "number of nodes in TestFaultMatrix; by default 5 or 9, by seed and cell")
	matrixLossPercent = flag.Int("membership.matrix-loss", 30, "highest packet loss of the second node in TestFaultPairs, in percent")
	matrixVoterCount  = flag.Int("membership.matrix-voters", 5, "number of voters that goes with -membership.matrix-nodes")
)

const (
	// faultDuration is how long a cell's fault lasts. It is well above every limit, so that its end hides no wait.
	faultDuration = 50 * time.Second
	// Service must resume within these times and one fence for each fenced node, and always within the promise.
	resumptionLimit         = 15 * time.Second
	linkResumptionLimit     = 20 * time.Second
	promisedResumptionLimit = 30 * time.Second
	agentDuration           = 3 * time.Second
)

// matrixCell is one run with one faulty host.
type matrixCell struct {
	*lockService
	faulty *simHost
	// dead is the host that also loses power, or nil. otherEnd may be fenced instead of faulty, if it is not nil.
	dead, otherEnd *simHost
	// second is the host that is also lossy or restarts in a loop, as secondFault says, or nil.
	second      *simHost
	secondFault string
	// healthy lists the other hosts in random order.
	healthy []*simHost
	endTime time.Duration
}

type matrixFault struct {
	name   string
	limit  time.Duration
	inject func(*matrixCell)
	// isHarmless is set if the faulty host must not be fenced either.
	isHarmless bool
	// isFatal is set if the faulty host's locks must be released within limit and one fence.
	isFatal bool
}

func (s *simulator) isVoterHost(host *simHost) bool {
	return replicated.FindVoterOfNode(s.checks.latest.Voters, host.node) != nil
}

// matchesDirection reports whether a packet goes between c.faulty and one of peers in the given direction.
func (c *matrixCell) matchesDirection(direction string, peers []*simHost, from, to *simHost) bool {
	return c.now < c.endTime && (direction != "in" && from == c.faulty && slices.Contains(peers, to) ||
		direction != "out" && to == c.faulty && slices.Contains(peers, from))
}

// setFilter applies action for activeDuration at the start of each period.
func (c *matrixCell) setFilter(action filterAction, direction string, peers []*simHost, activeDuration, period time.Duration) {
	startTime := c.now
	c.packets.getAction = func(from, to *simHost) filterAction {
		if (c.now-startTime)%period < activeDuration && c.matchesDirection(direction, peers, from, to) {
			return action
		}
		return filterAccept
	}
}

func (c *matrixCell) selectPeers(subset string) []*simHost {
	peers := slices.Clone(c.healthy)
	switch subset {
	case "all":
		return c.hosts
	case "voters":
		peers = slices.DeleteFunc(peers, func(host *simHost) bool { return !c.isVoterHost(host) })
	case "members":
		peers = slices.DeleteFunc(peers, c.isVoterHost)
	case "half":
		peers = peers[:(len(peers)+1)/2]
	case "one":
		peers = peers[:1]
	case "two-one-used":
		peers = peers[:min(2, len(peers))]
		c.isLinkUsed = func(from, to *simHost) bool { return from == peers[0] && to == c.faulty || to == c.dead }
	}
	if len(peers) == 1 {
		c.otherEnd = peers[0]
	}
	return peers
}

func listNetworkFaults() (faults []matrixFault) {
	for action, actionName := range []string{filterDrop: "drop", filterReject: "reject", filterReset: "reset"} {
		for _, direction := range []string{"in", "out", "both"} {
			if filterAction(action) == filterAccept {
				continue
			}
			for _, subset := range []string{"all", "voters", "members", "half", "one", "two-one-used"} {
				fault := matrixFault{name: fmt.Sprint(actionName, "-", direction, "-", subset), limit: linkResumptionLimit}
				fault.inject = func(c *matrixCell) {
					c.setFilter(filterAction(action), direction, c.selectPeers(subset), faultDuration, faultDuration)
					if direction == "in" && filterAction(action) != filterReset {
						c.otherEnd = nil // A half-open connection shows the faulty end.
					}
				}
				if subset == "all" {
					fault.limit, fault.isFatal = resumptionLimit, true
				}
				faults = append(faults, fault)
			}
			faults = append(faults, matrixFault{
				name: fmt.Sprint(actionName, "-", direction, "-brief"), limit: resumptionLimit,
				isHarmless: filterAction(action) != filterReject || direction == "out",
				inject: func(c *matrixCell) {
					c.setFilter(filterAction(action), direction, c.hosts, 700*time.Millisecond, faultDuration)
				},
			})
		}
	}
	for _, percent := range []int{5, 15, 30, 50} {
		for _, direction := range []string{"in", "out", "both"} {
			faults = append(faults, matrixFault{
				name: fmt.Sprint("loss-", direction, "-", percent), limit: linkResumptionLimit, isHarmless: percent == 5,
				inject: func(c *matrixCell) {
					c.packets.getLossRate = func(from, to *simHost) float64 {
						if c.matchesDirection(direction, c.hosts, from, to) {
							return float64(percent) / 100
						}
						return 0
					}
				},
			})
		}
	}
	return faults
}

func listPeriodicFaults() (faults []matrixFault) {
	for _, milliseconds := range [][2]int{
		{500, 100}, {1050, 150}, {1100, 200}, {1400, 100}, {1800, 200}, {2500, 100}, {2500, 2000}, {4000, 200}, {5000, 1000}, {5500, 100}, {7000, 500},
	} {
		down, up := time.Duration(milliseconds[0])*time.Millisecond, time.Duration(milliseconds[1])*time.Millisecond
		suffix, isHarmless := fmt.Sprint("-", down, "-", up), down <= DefaultFailureTimeout/2
		faults = append(faults,
			matrixFault{name: "stall" + suffix, limit: resumptionLimit, isHarmless: isHarmless, inject: func(c *matrixCell) {
				c.repeatAction(down+up, faultDuration, func() { c.pauseProcess(c.faulty, down) })
			}},
			matrixFault{name: "flap" + suffix, limit: linkResumptionLimit, inject: func(c *matrixCell) {
				c.setFilter(filterDrop, "both", c.hosts, down, down+up)
			}})
	}
	return faults
}

// startCrashLoop kills the faulty host's daemon, and each successor once hasReachedPhase has held for delay.
func (c *matrixCell) startCrashLoop(delay time.Duration, stopsClients bool, hasReachedPhase func(*simProcess) bool) {
	var last *simProcess
	c.repeatAction(10*time.Millisecond, faultDuration-delay, func() {
		p := c.faulty.process
		if p == nil || p == last || !hasReachedPhase(p) {
			return
		}
		last = p
		c.schedule(delay, func() {
			c.exitProcess(p)
			if stopsClients {
				c.stopClients(p.host)
			}
		})
	})
}

// startRestartLoop replaces the daemon of host at intervals of 0.1 to 0.6 s, unless the host is off.
func (c *matrixCell) startRestartLoop(host *simHost) {
	if c.now >= c.endTime {
		return
	}
	if !host.isOff {
		c.killProcess(host)
		c.stopClients(host)
		c.startProcess(host)
	}
	c.schedule(100*time.Millisecond+c.drawDuration(500*time.Millisecond), func() { c.startRestartLoop(host) })
}

// addLoss has host lose a multiple of 5% of its packets, in addition to the faulty host's losses.
func (c *matrixCell) addLoss(host *simHost) {
	getOtherRate, hostRate := c.packets.getLossRate, 0.05*float64(1+c.random.IntN(*matrixLossPercent/5))
	c.tracef("node %d has a loss rate of %.2f", host.node, hostRate)
	c.packets.getLossRate = func(from, to *simHost) (rate float64) {
		if getOtherRate != nil {
			rate = getOtherRate(from, to)
		}
		if c.now < c.endTime && (from == host || to == host) {
			return max(rate, hostRate)
		}
		return rate
	}
}

// requireRelease fails unless the locks of the host's present daemon are released within limit and one fence.
func (c *matrixCell) requireRelease(host *simHost, limit time.Duration) {
	p := host.process
	c.schedule(limit+c.getFenceDuration(), func() {
		if !p.isReleased {
			c.failf("node %d keeps its locks %v and one fence after its failure", host.node, limit)
		}
	})
}

func listProcessFaults() (faults []matrixFault) {
	hasView := func(p *simProcess) bool { return p.view != nil }
	for _, phase := range []struct {
		name       string
		delay      time.Duration
		hasReached func(*simProcess) bool
	}{
		{"start", 0, func(*simProcess) bool { return true }},
		{"request", 0, func(p *simProcess) bool { return p.machine.member.hasContact }},
		{"join", 0, hasView},
		{"lease", 600 * time.Millisecond, hasView},
		{"service", 4 * time.Second, hasView},
	} {
		for _, suffix := range []string{"proof", "no-proof"} {
			faults = append(faults, matrixFault{name: "crash-" + phase.name + "-" + suffix, limit: resumptionLimit, inject: func(c *matrixCell) {
				c.startCrashLoop(phase.delay, suffix == "proof", phase.hasReached)
			}})
		}
	}
	for _, latency := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second, faultDuration} {
		faults = append(faults, matrixFault{name: fmt.Sprint("disk-", latency), limit: resumptionLimit, isHarmless: true, inject: func(c *matrixCell) {
			c.repeatAction(serviceTickInterval, faultDuration, func() { c.faulty.diskResumeTime = min(c.now+latency, c.endTime) })
		}})
	}
	return append(faults,
		matrixFault{name: "disk-full", limit: resumptionLimit, isHarmless: true, inject: func(c *matrixCell) {
			c.faulty.isDiskFull = true
			c.schedule(faultDuration, func() { c.faulty.isDiskFull = false })
		}},
		matrixFault{name: "stuck-loop", limit: resumptionLimit, inject: func(c *matrixCell) { c.faulty.process.stallTime = c.now }},
		matrixFault{name: "restart-loop", limit: resumptionLimit, inject: func(c *matrixCell) { c.startRestartLoop(c.faulty) }},
		matrixFault{name: "power-loss", limit: resumptionLimit, isFatal: true, inject: func(c *matrixCell) { c.powerOff(c.faulty) }})
}

func newMatrixCell(t *testing.T, options simOptions, role, secondFault string) *matrixCell {
	options.allowsSuccession = true
	s := newSimulator(t, options)
	s.minJobDuration = agentDuration
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2*time.Second + s.drawDuration(time.Second))
	c := &matrixCell{endTime: s.now + faultDuration, secondFault: secondFault}
	coordinator := s.findCoordinator()
	for _, index := range s.random.Perm(len(s.hosts)) {
		host := s.hosts[index]
		hasRole := (host == coordinator) == (role == "coordinator") && s.isVoterHost(host) == (role != "member")
		canDie := !s.isVoterHost(host) || s.canLoseFurtherVoter(role)
		switch {
		case hasRole && c.faulty == nil:
			c.faulty = host
		case secondFault == "death" && canDie && c.dead == nil:
			c.dead = host
		default:
			c.healthy = append(c.healthy, host)
		}
	}
	c.lockService = s.startLockService()
	if secondFault == "lossy" || secondFault == "restarts" {
		c.chooseSecondHost(role)
	}
	c.isFaulty[c.faulty], c.isFaulty[c.second], c.staysOff[c.dead] = true, true, true
	return c
}

// chooseSecondHost takes the coordinator in half of the cells that allow it.
func (c *matrixCell) chooseSecondHost(role string) {
	index := slices.IndexFunc(c.healthy, func(host *simHost) bool {
		return !c.isVoterHost(host) || c.canLoseFurtherVoter(role)
	})
	if role != "coordinator" && c.canLoseFurtherVoter(role) && c.drawChance(0.5) {
		index = slices.Index(c.healthy, c.findCoordinator())
	}
	c.second = c.healthy[index]
	c.healthy = slices.Delete(c.healthy, index, index+1)
}

// canLoseFurtherVoter reports whether the quorum survives the loss of a voter beside a faulty host in role.
func (s *simulator) canLoseFurtherVoter(role string) bool {
	return s.voterCount == 5 || s.voterCount == 3 && role == "member"
}

// injectSecondFault starts the fault of c.second, and lets up to 2 s pass.
func (c *matrixCell) injectSecondFault() {
	if c.secondFault == "lossy" {
		c.addLoss(c.second)
	} else {
		c.startRestartLoop(c.second)
	}
	c.runFor(c.drawDuration(2 * time.Second))
	c.faultTime, c.endTime = c.now, c.now+faultDuration
}

// runFault returns the number of the faulty host's incarnations that were fenced.
func (c *matrixCell) runFault(fault matrixFault) (fenceCount int) {
	if c.second != nil {
		c.injectSecondFault()
	}
	c.tracef("faulty node %d", c.faulty.node)
	if fault.isFatal && c.dead == nil {
		c.requireRelease(c.faulty, fault.limit)
	}
	fault.inject(c)
	if c.dead != nil {
		c.schedule(c.drawDuration(10*time.Second), func() {
			c.requireRelease(c.dead, resumptionLimit)
			c.powerOff(c.dead)
			c.faultTime = c.now
		})
	}
	c.runFor(faultDuration)
	fenced := slices.DeleteFunc(c.listDeadNodes(), func(node uint32) bool { return c.hosts[node-1] == c.dead })
	isSecondFenced := c.second != nil && slices.Contains(fenced, c.second.node)
	fenced = slices.DeleteFunc(fenced, func(node uint32) bool { return c.hosts[node-1] == c.second })
	fenceCount = len(fenced)
	fenced = slices.Compact(fenced)
	isHealthy := func(node uint32) bool {
		return fault.isHarmless || c.hosts[node-1] != c.faulty && c.hosts[node-1] != c.otherEnd
	}
	if len(fenced) > 1 || slices.ContainsFunc(fenced, isHealthy) {
		c.failf("nodes %v were fenced for a fault of node %d", fenced, c.faulty.node)
	}
	if longestWait := max(c.maxWait, c.maxTotalWait); longestWait > promisedResumptionLimit {
		c.failf("a healthy node waited beyond the promised %v: %v", promisedResumptionLimit, longestWait)
	}
	limit := min(fault.limit+c.getFenceDuration(), promisedResumptionLimit)
	if c.secondFault == "lossy" { // Requests also cross the lossy host's links.
		limit = min(linkResumptionLimit+c.getFenceDuration(), promisedResumptionLimit)
	}
	if isSecondFenced && fenceCount > 0 { // One recovery waits for both fences.
		limit = min(limit+c.getFenceDuration(), promisedResumptionLimit)
	}
	if c.maxWait > limit {
		c.failf("a healthy node waited %v after the last fault, expected at most %v", c.maxWait, limit)
	}
	if c.dead != nil && fenceCount > 0 { // The dead node's recovery waits for the faulty node's fence too.
		limit += c.getFenceDuration()
	}
	if limit = min(limit, promisedResumptionLimit); c.maxTotalWait > limit {
		c.failf("a healthy node waited %v for a fault of node %d, expected at most %v",
			c.maxTotalWait, c.faulty.node, limit)
	}
	c.waitUntil(80*time.Second, "the return of every node", func() bool {
		return c.isHealthy() && !slices.ContainsFunc(c.hosts, func(host *simHost) bool { return host.process == nil && host != c.dead })
	})
	return fenceCount
}

func (s *simulator) getFenceDuration() time.Duration {
	if s.method == fence.MethodLease {
		return DefaultFailureTimeout
	}
	return s.minJobDuration
}

func selectMatrixSize(index uint64) (nodeCount, voterCount int) {
	switch {
	case *matrixNodeCount != 0:
		return *matrixNodeCount, *matrixVoterCount
	case index%2 == 0:
		return 5, 3
	}
	return 9, 5
}

// TestFaultMatrix requires that one faulty node costs at most that node, and a bounded wait. With -v it logs each cell.
func TestFaultMatrix(t *testing.T) { runMatrix(t, matrixCellStride, "alone", "death") }

// TestFaultPairs requires the same while a second node is lossy or restarts in a loop.
// With one seed for each cell, it runs every seventh cell.
func TestFaultPairs(t *testing.T) {
	cellStride := uint64(matrixCellStride)
	if *matrixSeedCount == 1 {
		cellStride *= 7
	}
	runMatrix(t, cellStride, "lossy", "restarts")
}

func runMatrix(t *testing.T, cellStride uint64, secondFaults ...string) {
	var cellIndex uint64
	for _, fault := range slices.Concat(listNetworkFaults(), listPeriodicFaults(), listProcessFaults()) {
		cellIndex++ // The next fault has the other cluster sizes.
		for _, role := range []string{"coordinator", "voter", "member"} {
			for _, secondFault := range secondFaults {
				for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
					cellIndex++
					if cellIndex%cellStride != 0 {
						continue
					}
					firstCellSeed := *firstSeed + 1001*cellIndex
					t.Run(fmt.Sprint(fault.name, ",", role, ",", secondFault, ",", method), func(t *testing.T) {
						t.Parallel()
						var maxWait time.Duration
						maxFenceCount := 0
						for offset := range *matrixSeedCount {
							options := simOptions{seed: firstCellSeed + offset, method: method}
							options.nodeCount, options.voterCount = selectMatrixSize(options.seed)
							c := newMatrixCell(t, options, role, secondFault)
							maxFenceCount = max(maxFenceCount, c.runFault(fault))
							maxWait = max(maxWait, c.maxWait)
						}
						t.Logf("%s: at most %d fences of one node, longest wait %.1f s", t.Name(), maxFenceCount, maxWait.Seconds())
					})
				}
			}
		}
	}
}

func TestThirdOfTheMachinesIsFencedAtOnce(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{6, 3}, {12, 1}, {12, 5}, {96, 5}} {
		for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
			for _, stop := range []func(*simulator, *simHost){(*simulator).powerOff, (*simulator).killProcess} {
				c := newMatrixCell(t, simOptions{seed: *firstSeed, nodeCount: size[0], voterCount: size[1], method: method}, "coordinator", "alone")
				firstIndex := int(c.faulty.node-1) % 3 // The coordinator is among them, unless it is the only voter.
				if c.voterCount == 1 {
					firstIndex++
					clear(c.isFaulty)
				}
				var expected []uint32
				for index := firstIndex; index < len(c.hosts); index += 3 {
					stop(c.simulator, c.hosts[index])
					c.staysOff[c.hosts[index]], expected = true, append(expected, c.hosts[index].node)
				}
				c.runFor(25 * time.Second)
				if actual := c.listDeadNodes(); !slices.Equal(actual, expected) || !c.isHealthy() {
					c.failf("nodes %v were fenced, expected %v and a healthy cluster", actual, expected)
				}
				c.requireBetween("the longest wait", c.maxWait, 0, resumptionLimit)
				t.Logf("%d nodes, %d voters, %s: longest wait %.1f s", size[0], size[1], method, c.maxWait.Seconds())
			}
		}
	}
}

// In some of these seeds, one member has nothing to recover while the others wait for the stalling node.
func TestDemotionsDoNotRestartARecovery(t *testing.T) {
	faults := listPeriodicFaults()
	fault := faults[slices.IndexFunc(faults, func(f matrixFault) bool { return f.name == "stall-2.5s-100ms" })]
	for seed := range uint64(12) {
		options := simOptions{seed: 1115136 + seed, nodeCount: 5, voterCount: 3, method: fence.MethodLease}
		newMatrixCell(t, options, "voter", "restarts").runFault(fault)
	}
}
