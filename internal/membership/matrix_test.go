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
	matrixSeedCount  = flag.Uint64("membership.matrix-seeds", 1, "number of seeds for each cell of TestFaultMatrix")
	matrixNodeCount  = flag.Int("membership.matrix-nodes", 0, "number of nodes in TestFaultMatrix; by default 5 or 9, by seed and cell")
	matrixVoterCount = flag.Int("membership.matrix-voters", 5, "number of voters that goes with -membership.matrix-nodes")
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
				}
				if subset == "all" {
					fault.limit = resumptionLimit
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
		matrixFault{name: "stuck-loop", limit: resumptionLimit, inject: func(c *matrixCell) { c.faulty.process.stallTime = c.now }})
}

func newMatrixCell(t *testing.T, options simOptions, role string, hasDeath bool) *matrixCell {
	s := newSimulator(t, options)
	s.minJobDuration = agentDuration
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
	s.runFor(2*time.Second + s.drawDuration(time.Second))
	c := &matrixCell{endTime: s.now + faultDuration}
	coordinator := s.findCoordinator()
	for _, index := range s.random.Perm(len(s.hosts)) {
		host := s.hosts[index]
		hasRole := (host == coordinator) == (role == "coordinator") && s.isVoterHost(host) == (role != "member")
		// Three voters tolerate one fault among them.
		canDie := !s.isVoterHost(host) || options.voterCount == 5 || options.voterCount == 3 && role == "member"
		switch {
		case hasRole && c.faulty == nil:
			c.faulty = host
		case hasDeath && canDie && c.dead == nil:
			c.dead = host
		default:
			c.healthy = append(c.healthy, host)
		}
	}
	c.lockService = s.startLockService()
	c.isFaulty[c.faulty], c.staysOff[c.dead] = true, true
	return c
}

// runFault returns the number of the faulty host's incarnations that were fenced.
func (c *matrixCell) runFault(fault matrixFault) (fenceCount int) {
	c.tracef("faulty node %d", c.faulty.node)
	fault.inject(c)
	if c.dead != nil {
		c.schedule(c.drawDuration(10*time.Second), func() {
			c.powerOff(c.dead)
			c.faultTime = c.now
		})
	}
	c.runFor(faultDuration)
	fenced := slices.DeleteFunc(c.listDeadNodes(), func(node uint32) bool { return c.hosts[node-1] == c.dead })
	fenceCount = len(fenced)
	fenced = slices.Compact(fenced)
	isHealthy := func(node uint32) bool {
		return fault.isHarmless || c.hosts[node-1] != c.faulty && c.hosts[node-1] != c.otherEnd
	}
	if len(fenced) > 1 || slices.ContainsFunc(fenced, isHealthy) {
		c.failf("nodes %v were fenced for a fault of node %d", fenced, c.faulty.node)
	}
	limit := min(fault.limit+c.getFenceDuration(), promisedResumptionLimit)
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
func TestFaultMatrix(t *testing.T) {
	var cellIndex uint64
	for _, fault := range slices.Concat(listNetworkFaults(), listPeriodicFaults(), listProcessFaults()) {
		cellIndex++ // The next fault has the other cluster sizes.
		for _, role := range []string{"coordinator", "voter", "member"} {
			for _, company := range []string{"alone", "death"} {
				for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
					cellIndex++
					if cellIndex%matrixCellStride != 0 {
						continue
					}
					firstCellSeed := *firstSeed + 1001*cellIndex
					t.Run(fmt.Sprint(fault.name, ",", role, ",", company, ",", method), func(t *testing.T) {
						t.Parallel()
						var maxWait time.Duration
						maxFenceCount := 0
						for offset := range *matrixSeedCount {
							options := simOptions{seed: firstCellSeed + offset, method: method}
							options.nodeCount, options.voterCount = selectMatrixSize(options.seed)
							c := newMatrixCell(t, options, role, company == "death")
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
				c := newMatrixCell(t, simOptions{seed: *firstSeed, nodeCount: size[0], voterCount: size[1], method: method}, "coordinator", false)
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
