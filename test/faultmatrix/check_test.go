package faultmatrix

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// slowProbeThreshold is the wait from which a probe counts toward result.DegradedSeconds.
const slowProbeThreshold = 2 * time.Second

// expectation is what a fault may cost. The nodes of the record's eventDeath events must be fenced in addition.
type expectation struct {
	// faultyNode may be fenced, unless isHarmless. It is zero if there is none.
	faultyNode int
	isHarmless bool
	// linkPeer is the other end of a single broken link, which may be fenced instead of faultyNode.
	linkPeer int
	// secondNode has a fault of its own and may be fenced too. It is zero if there is none.
	secondNode int
	// waitLimit bounds a healthy node's wait for a free lock, and the
	// time from a death until the dead node's lock is granted.
	waitLimit time.Duration
	// demotionLimit, unless it is zero, bounds the time from the fault until faultyNode is demoted.
	demotionLimit time.Duration
}

// result is the outcome of one cell.
type result struct {
	Cell       string `json:"cell"`
	FaultyNode int    `json:"faulty_node"`
	LinkPeer   int    `json:"link_peer,omitempty"`
	DeadNodes  []int  `json:"dead_nodes"`
	// FencedNodes were removed after a fence, or powered off by the agent.
	FencedNodes []int `json:"fenced_nodes"`
	// LostHealthyNodes were fenced, or their daemons exited, although the expectation does not allow that.
	LostHealthyNodes []int `json:"lost_healthy_nodes"`
	// DemotedNodes has one entry for each demotion.
	DemotedNodes []int `json:"demoted_nodes"`
	// RemovalCount is the number of incarnations that were removed after a fence.
	RemovalCount int `json:"removal_count"`
	// WaitSeconds is the longest wait to which expectation.waitLimit applies.
	WaitSeconds  float64 `json:"wait_seconds"`
	LimitSeconds float64 `json:"limit_seconds"`
	// ContendedWaitSeconds is a healthy node's longest wait for a contended resource.
	ContendedWaitSeconds float64 `json:"contended_wait_seconds"`
	// DegradedSeconds is the total time for which any healthy node had a slow probe outstanding.
	DegradedSeconds float64  `json:"degraded_seconds"`
	GrantCount      int64    `json:"checked_grant_count"`
	Violations      []string `json:"violations"`
}

func (r *result) addViolation(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

func (r *result) String() string {
	return fmt.Sprintf("faulty node %d, dead %v, demoted %v, fenced %v in %d removals; longest wait %.1f s (limit %.1f s), "+
		"%.1f s if contended; degraded for %.1f s; %d grants checked", r.FaultyNode, r.DeadNodes, r.DemotedNodes,
		r.FencedNodes, r.RemovalCount, r.WaitSeconds, r.LimitSeconds, r.ContendedWaitSeconds, r.DegradedSeconds, r.GrantCount)
}

// checkHistory checks the history in directory against expected and against the promises.
func checkHistory(ctx context.Context, directory string, expected expectation) (*result, error) {
	cellRecord, err := readRecord(directory)
	if err != nil {
		return nil, err
	}
	outcome := checkRecord(cellRecord, expected)
	report, err := history.Check(ctx, directory)
	if err != nil {
		return nil, err
	}
	outcome.GrantCount = report.GrantCount
	if report.TicketCount == 0 {
		outcome.addViolation("no request was queued, so the check of the order had no input")
	}
	for _, promise := range history.Promises {
		// checkRecord checks resumption more strictly, and not for the faulty node's own clients.
		if count := report.ViolationCounts[promise]; count > 0 && promise != history.Resumption {
			examples := slices.DeleteFunc(slices.Clone(report.Violations), func(violation history.Violation) bool {
				return violation.Promise != promise
			})
			outcome.addViolation("%d violations of %s: %+v", count, promise, examples[:min(len(examples), 2)])
		}
	}
	return outcome, nil
}

// checkRecord checks who was fenced and how long the clients of the other nodes waited.
func checkRecord(r record, expected expectation) *result {
	outcome := &result{
		FaultyNode:   expected.faultyNode,
		LinkPeer:     expected.linkPeer,
		LimitSeconds: expected.waitLimit.Seconds(),
	}
	exemptNodes := checkFences(r, expected, outcome)
	r.requests = slices.DeleteFunc(slices.Clone(r.requests), func(sent request) bool {
		return slices.Contains(exemptNodes, sent.node)
	})
	checkWaits(r, expected, outcome)
	checkTakeovers(r, expected, outcome)
	checkDemotions(r, expected, outcome)
	outcome.DegradedSeconds = computeDegradedTime(r.requests).Seconds()
	return outcome
}

// checkFences returns the nodes whose clients may wait without limit.
func checkFences(r record, expected expectation, outcome *result) (exemptNodes []int) {
	isFenced, isLost := map[int]bool{}, map[int]bool{}
	isRemoved := map[[2]uint64]bool{}
	for _, event := range r.events {
		switch node := int(event.Node); event.Type {
		case eventDeath:
			outcome.DeadNodes = append(outcome.DeadNodes, node)
		case history.EventFenced:
			isRemoved[[2]uint64{uint64(node), event.Incarnation}] = true
			isFenced[node], isLost[node] = true, true
		case eventAgentRan:
			isFenced[node], isLost[node] = true, true
		case history.EventStopped:
			isLost[node] = true
		}
	}
	outcome.FencedNodes, outcome.RemovalCount = slices.Sorted(maps.Keys(isFenced)), len(isRemoved)

	exemptNodes = append(slices.Clone(outcome.DeadNodes), expected.secondNode)
	switch {
	case expected.isHarmless:
	case expected.linkPeer == 0 || isLost[expected.faultyNode]:
		exemptNodes = append(exemptNodes, expected.faultyNode)
	case isLost[expected.linkPeer]:
		exemptNodes = append(exemptNodes, expected.linkPeer)
	}
	for _, node := range exemptNodes {
		delete(isLost, node)
	}
	outcome.LostHealthyNodes = slices.Sorted(maps.Keys(isLost))
	if len(isLost) > 0 {
		outcome.addViolation("healthy nodes %v were fenced or have exited", outcome.LostHealthyNodes)
	}
	for _, node := range outcome.DeadNodes {
		if !isFenced[node] {
			outcome.addViolation("dead node %d was not fenced", node)
		}
	}
	return exemptNodes
}

// computeWait returns the time from startTime, or from the end of an outage in between, to endTime.
func (r record) computeWait(startTime, endTime time.Duration) time.Duration {
	for _, event := range r.events {
		if event.Type == history.EventOutage && event.Time <= endTime {
			startTime = max(startTime, event.End)
		}
	}
	return max(0, endTime-startTime)
}

// getFaultTime returns the time of the first fault or death.
func (r record) getFaultTime() time.Duration {
	for _, event := range r.events {
		if event.Type == eventFault || event.Type == eventDeath {
			return event.Time
		}
	}
	return 0
}

func checkWaits(r record, expected expectation, outcome *result) {
	checkLongestWait := func(description string, limit time.Duration, isSelected func(request) bool) float64 {
		var longest request
		longestWait := time.Duration(-1)
		for _, sent := range r.requests {
			if wait := r.computeWait(sent.startTime, sent.endTime); isSelected(sent) && wait > longestWait {
				longest, longestWait = sent, wait
			}
		}
		if longestWait < 0 {
			outcome.addViolation("no healthy node has requested a %s lock", description)
		} else if longestWait > limit {
			startOffset := longest.startTime - r.getFaultTime()
			outcome.addViolation("node %d waited %.1f s for a %s lock, from %.1f s after the first fault; limit %v",
				longest.node, longestWait.Seconds(), description, startOffset.Seconds(), limit)
		}
		return longestWait.Seconds()
	}
	outcome.WaitSeconds = checkLongestWait("free", expected.waitLimit, request.isProbe)
	outcome.ContendedWaitSeconds = checkLongestWait("contended", history.ResumptionLimit, func(sent request) bool {
		return !sent.isProbe() && !sent.isResident()
	})
	for _, sent := range r.requests {
		if sent.isProbe() && !sent.isGranted && !slices.Contains(outcome.LostHealthyNodes, sent.node) {
			outcome.addViolation("node %d was not granted the free resource %d", sent.node, sent.resource)
			break
		}
	}
}

// checkTakeovers requires that a healthy node gets the resident lock of each dead node in time.
func checkTakeovers(r record, expected expectation, outcome *result) {
	for _, death := range r.events {
		if death.Type != eventDeath {
			continue
		}
		var waits []time.Duration
		for _, sent := range r.requests {
			if sent.resource == uint64(death.Node) && sent.isGranted && sent.endTime > death.Time {
				waits = append(waits, r.computeWait(death.Time, sent.endTime))
			}
		}
		if len(waits) == 0 {
			outcome.addViolation("no healthy node got the lock of dead node %d", death.Node)
			continue
		}
		wait := slices.Min(waits)
		outcome.WaitSeconds = max(outcome.WaitSeconds, wait.Seconds())
		if wait > expected.waitLimit {
			outcome.addViolation("the lock of dead node %d was granted after %.1f s; the limit is %v",
				death.Node, wait.Seconds(), expected.waitLimit)
		}
	}
}

func computeDegradedTime(requests []request) (total time.Duration) {
	slowProbes := slices.DeleteFunc(slices.Clone(requests), func(sent request) bool {
		return !sent.isProbe() || sent.endTime-sent.startTime < slowProbeThreshold
	})
	slices.SortFunc(slowProbes, func(a, b request) int { return cmp.Compare(a.startTime, b.startTime) })
	var countedUntil time.Duration
	for _, probe := range slowProbes {
		total += max(0, probe.endTime-max(probe.startTime, countedUntil))
		countedUntil = max(countedUntil, probe.endTime)
	}
	return total
}
