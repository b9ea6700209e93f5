package faultmatrix

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

const (
	demotionLimit = 3 * time.Second
	electionLimit = 2 * time.Second
	// maxSlowProbePercent allows for probes that a loaded machine delays.
	maxSlowProbePercent = 5
)

// getDemotionLimit returns zero unless the cell's only fault silences its node until the fence.
func (c cell) getDemotionLimit() time.Duration {
	switch {
	case c.secondFault != noSecondFault || c.fault.name != "stall" && c.fault.name != "power-loss":
		return 0
	case c.role == coordinatorRole:
		return demotionLimit + electionLimit
	}
	return demotionLimit
}

// recordDemotion records the demotion that a daemon reports in logLine, if any.
func (r *recorder) recordDemotion(logLine string) {
	var node int
	_, value, _ := strings.Cut(logLine, " demoted_node=")
	if _, err := fmt.Sscan(value, &node); err == nil {
		r.recordEvent(eventDemoted, node)
	}
}

func (r record) findEventTime(eventType history.EventType, node int) (eventTime time.Duration, isFound bool) {
	for _, event := range r.events {
		if event.Type == eventType && int(event.Node) == node && event.Time >= r.getFaultTime() {
			return event.Time, true
		}
	}
	return 0, false
}

func checkDemotions(r record, expected expectation, outcome *result) {
	faultyNodes := append([]int{expected.faultyNode, expected.linkPeer, expected.secondNode}, outcome.DeadNodes...)
	var healthyNodes []int
	for _, event := range r.events {
		if node := int(event.Node); event.Type == eventDemoted && event.Time >= r.getFaultTime() {
			outcome.DemotedNodes = append(outcome.DemotedNodes, node)
			if !slices.Contains(faultyNodes, node) && !slices.Contains(healthyNodes, node) {
				healthyNodes = append(healthyNodes, node)
			}
		}
	}
	if len(healthyNodes) > 1 {
		outcome.addViolation("healthy nodes %v were demoted", healthyNodes)
	}
	if expected.demotionLimit == 0 {
		return
	}
	demotionTime, isDemoted := r.findEventTime(eventDemoted, expected.faultyNode)
	if !isDemoted || demotionTime-r.getFaultTime() > expected.demotionLimit {
		outcome.addViolation("node %d was not demoted within %v", expected.faultyNode, expected.demotionLimit)
		return
	}
	fenceTime, _ := r.findEventTime(history.EventFenced, expected.faultyNode)
	var probeCount, slowCount int
	for _, sent := range r.requests {
		if sent.isProbe() && sent.startTime >= demotionTime && sent.startTime+slowProbeThreshold <= fenceTime {
			if probeCount++; sent.endTime-sent.startTime >= slowProbeThreshold {
				slowCount++
			}
		}
	}
	if probeCount == 0 || 100*slowCount > maxSlowProbePercent*probeCount {
		outcome.addViolation("%d of %d free locks waited for the demoted node", slowCount, probeCount)
	}
}

func TestCheckRecordChecksDemotions(t *testing.T) {
	const faultTime = 10 * time.Second
	for expectedViolation, test := range map[string]struct {
		demotedNodes     []uint32
		delay, probeWait time.Duration
	}{
		"":                                 {[]uint32{1, 4}, time.Second, time.Millisecond},
		"healthy nodes [4 5] were demoted": {[]uint32{1, 4, 5}, time.Second, time.Millisecond},
		"node 1 was not demoted within 3s": {[]uint32{1}, 4 * time.Second, time.Millisecond},
		"1 of 1 free locks waited for the demoted node": {[]uint32{1}, time.Second, 3 * time.Second},
	} {
		r := record{
			events:   []history.Event{{Type: eventFault, Node: 1, Time: faultTime}},
			requests: []request{{3, firstProbeResource, 15 * time.Second, 15*time.Second + test.probeWait, true}, {3, firstContendedResource, 0, 0, true}},
		}
		for _, node := range test.demotedNodes {
			r.events = append(r.events, history.Event{Type: eventDemoted, Node: node, Time: faultTime + test.delay})
		}
		r.events = append(r.events, history.Event{Type: history.EventFenced, Node: 1, Time: 18 * time.Second})
		outcome := checkRecord(r, expectation{faultyNode: 1, waitLimit: nodeFaultLimit, demotionLimit: demotionLimit})
		if violations := strings.Join(outcome.Violations, "; "); violations != expectedViolation {
			t.Errorf("violations are %q, expected %q", violations, expectedViolation)
		}
	}
}
