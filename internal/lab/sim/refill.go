package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// twoDeathNodeCount is the cluster size from which the reserve covers two deaths.
const twoDeathNodeCount = 8

// RunDeathAfterRefill fills a cluster, and has some nodes lose their groups in restarts, drains or a death. Clients
// then lock until they are refused again, while the summaries of the load lag as a coordinator's do. The reserve
// must still be whole, and every group must get a master after the deaths that free the least memory.
// If trace is not nil, it receives the usage.
func RunDeathAfterRefill(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, nil, func(s *simulation) {
		s.loadReports = map[*node]view.LoadReport{}
		nodeCount := s.setTightScenario(drawElement[int64](s.random, 2, 4) * engine.MinCapBytes)
		s.scenario.hasEqualCaps = s.random.IntN(3) != 0
		s.join(nodeCount)
		run := &refill{simulation: s, usageTrace: trace, mode: drawElement(s.random, resource.EX, resource.EX, resource.PR)}
		userCount := max(len(s.nodes)-1-s.random.IntN(3), 2)
		run.fill(s.nodes[:userCount], 5*time.Second)
		for range 1 + s.random.IntN(2) {
			emptied := drawElement(s.random, run.restart, run.restart, run.drainAndCancel, run.rejoin)(run.listLightestUsers()[:1+s.random.IntN(2)])
			if s.random.IntN(4) == 0 {
				run.traceUsage("new coordinator")
				clear(s.loadReports)
			}
			run.wait(drawElement(s.random, 0, 0, time.Second, 3*time.Second))
			run.fill(drawElement(s.random, emptied, s.nodes), drawElement(s.random, 2*time.Second, 15*time.Second))
		}
		s.convertHeldLocks()
		run.wait(drawElement(s.random, 0, 15*time.Second))
		run.traceUsage("before the death")
		s.checkReserve()
		for range 1 + len(s.nodes)/twoDeathNodeCount {
			s.checkRecoveryFrom(run.listLightestUsers()[0])
		}
	})
}

// checkReserve requires the nodes' usage to be within the sum of their admission watermarks, and a margin for buffers.
func (s *simulation) checkReserve() {
	const capPerMargin = 40
	var excessBytes int64
	for _, member := range s.nodes {
		usage := member.engine.GetStatistics()
		excessBytes += usage.UsedBytes - usage.AdmissionBytes - usage.CapBytes/capPerMargin
	}
	if excessBytes > 0 {
		s.failf("reserve: admitted locks use %d bytes of it: %s", excessBytes, s.describeUsage())
	}
}

// refill is the state of RunDeathAfterRefill.
type refill struct {
	*simulation
	usageTrace io.Writer
	mode       resource.Mode
	groupCount int
}

func (r *refill) traceUsage(label string) {
	if r.usageTrace != nil {
		_, _ = fmt.Fprintf(r.usageTrace, "%v %s:%s\n", r.now, label, r.describeUsage())
	}
}

// listLightestUsers returns the nodes by the part of their cap that their own clients do not use, largest first.
func (r *refill) listLightestUsers() []*node {
	countUnusedBytes := func(member *node) int64 { return member.member.CapBytes - member.engine.GetStatistics().RequesterBytes }
	return slices.SortedStableFunc(slices.Values(r.nodes), func(first, second *node) int {
		return cmp.Compare(countUnusedBytes(second), countUnusedBytes(first))
	})
}

const refillTimeStep = 50 * time.Millisecond

// wait takes at least one time step. maxScriptedStepCount applies to each.
func (r *refill) wait(duration time.Duration) {
	for end := r.now + duration; r.now <= end; r.step = 0 {
		r.runFor(refillTimeStep)
	}
}

// fill has the clients of users lock new sequences for duration, and then until a step in which all of them are refused.
func (r *refill) fill(users []*node, duration time.Duration) {
	const fileCount, groupsPerStep = 20, 8
	r.wait(0)
	for end, isGrowing := r.now+duration, true; r.now < end || isGrowing; r.wait(0) {
		isGrowing = false
		for _, user := range users {
			for refusedCount, count := r.result.RefusedCount, 0; count < groupsPerStep && r.result.RefusedCount == refusedCount; count++ {
				r.groupCount++
				if r.lockFiles(user, 0, 1); r.result.RefusedCount == refusedCount {
					r.lockFiles(user, 1, fileCount)
				}
				isGrowing = isGrowing || r.result.RefusedCount == refusedCount
			}
		}
	}
	r.traceUsage(fmt.Sprintf("filled by %d nodes", len(users)))
}

func (r *refill) lockFiles(user *node, startIndex, endIndex int) {
	r.enter(user)
	for index := startIndex; index < endIndex; index++ {
		user.clients[0].lock(fmt.Sprintf("/shot/%d/a.%04d", r.groupCount, index), selectWrite(r.mode), 0, 0)
	}
	r.runEngine(user)
	r.settle()
}

// restart replaces the daemons of targets, together or in turn, and returns the successors.
func (r *refill) restart(targets []*node) (successors []*node) {
	isReplaying := func(member *node) bool { return member.predecessor != nil }
	areConcurrent := r.random.IntN(2) == 0
	for index, target := range targets {
		r.exitDaemon(target)
		r.wait(drawElement(r.random, 0, time.Second))
		r.startSuccessor(target)
		r.exchangeLoadReports()
		if successors = append(successors, r.nodes[len(r.nodes)-1]); areConcurrent && index < len(targets)-1 {
			continue
		}
		for deadline := r.now + resumptionTimeout; slices.ContainsFunc(successors, isReplaying); r.wait(0) {
			if r.now > deadline {
				r.failf("resumption: a replay has not ended after %v: %s", resumptionTimeout, r.describeUsage())
			}
		}
		r.traceUsage("restarted")
	}
	return successors
}

// drainAndCancel drains targets for some time, and returns them.
func (r *refill) drainAndCancel(targets []*node) []*node {
	for _, isDraining := range []bool{true, false} {
		for _, target := range targets {
			target.member.Draining = isDraining
		}
		if r.commitView(); isDraining {
			r.wait(drawElement(r.random, time.Second/4, 5*time.Second))
			r.traceUsage("drained")
			if r.random.IntN(4) == 0 {
				r.fill(targets, time.Second)
			}
		}
	}
	return targets
}

// rejoin has the first of targets die and join again, and returns the new member.
func (r *refill) rejoin(targets []*node) []*node {
	dead := targets[0]
	if r.random.IntN(2) == 0 {
		r.checkRecoveryFrom(dead)
		r.wait(drawElement(r.random, 0, 5*time.Second))
	} else {
		r.removeNode(dead)
	}
	r.lastMemberID++
	added := &node{member: view.Member{ID: r.lastMemberID, Node: dead.member.Node, CapBytes: dead.member.CapBytes}}
	r.addNode(added)
	r.commitView()
	r.startEngine(added, r.views[len(r.views)-1])
	r.exchangeLoadReports()
	r.traceUsage("rejoined")
	return []*node{added}
}
