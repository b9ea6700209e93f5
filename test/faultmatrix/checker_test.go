package faultmatrix

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// newCorrectRecord returns a record in which node 1 is faulty, node 2 dies at 10 s, and node 3 is served 8 s later.
func newCorrectRecord() record {
	return record{
		events: []history.Event{
			{Type: eventDeath, Node: 2, Time: 10 * time.Second},
			{Type: history.EventStopped, Node: 2, Time: 10 * time.Second},
			{Type: history.EventFenced, Node: 2, Time: 18 * time.Second},
		},
		requests: []request{
			{3, firstProbeResource, 10 * time.Second, 18 * time.Second, true},
			{3, firstContendedResource, 10 * time.Second, 18 * time.Second, true},
			{3, 2, 0, 18 * time.Second, true},
			{3, firstProbeResource + 1, 12 * time.Second, 19 * time.Second, true},
			{1, firstProbeResource + 2, 0, time.Minute, false},
		},
	}
}

func TestCheckRecordMeasuresWaits(t *testing.T) {
	outcome := checkRecord(newCorrectRecord(), expectation{faultyNode: 1, waitLimit: nodeFaultLimit})
	if len(outcome.Violations) > 0 || !slices.Equal(outcome.FencedNodes, []int{2}) ||
		outcome.WaitSeconds != 8 || outcome.DegradedSeconds != 9 {
		t.Errorf("got %v and %q, expected node 2 fenced, a wait of 8 s, 9 s degraded and no violation",
			outcome, outcome.Violations)
	}
}

func TestCheckRecordFindsViolations(t *testing.T) {
	type change func(*record, *expectation)
	addEvent := func(eventType history.EventType, node uint32) change {
		return func(r *record, _ *expectation) {
			r.events = append(r.events, history.Event{Type: eventType, Node: node})
		}
	}
	delayAnswer := func(index int) change {
		return func(r *record, _ *expectation) { r.requests[index].endTime = 41 * time.Second }
	}
	failRequest := func(index int) change {
		return func(r *record, _ *expectation) { r.requests[index].isGranted = false }
	}
	setLinkPeer := func(_ *record, expected *expectation) { expected.linkPeer = 4 }
	setHarmless := func(_ *record, expected *expectation) { expected.isHarmless = true }
	addOutage := func(r *record, _ *expectation) {
		r.events = append(r.events, history.Event{Type: history.EventOutage, End: 30 * time.Second})
	}
	for name, test := range map[string]struct {
		changes           []change
		expectedViolation string
	}{
		"FaultyNodeFenced":     {[]change{addEvent(history.EventFenced, 1)}, ""},
		"HealthyNodeFenced":    {[]change{addEvent(history.EventFenced, 4)}, "healthy nodes [4]"},
		"HealthyNodeOff":       {[]change{addEvent(eventAgentRan, 4)}, "healthy nodes [4]"},
		"HealthyDaemonExited":  {[]change{addEvent(history.EventStopped, 4)}, "healthy nodes [4]"},
		"HarmlessFaultFenced":  {[]change{setHarmless, addEvent(history.EventFenced, 1)}, "healthy nodes [1]"},
		"BothLinkEndsFenced":   {[]change{setLinkPeer, addEvent(eventAgentRan, 1), addEvent(eventAgentRan, 4)}, "healthy nodes [4]"},
		"SurvivingEndWaits":    {[]change{setLinkPeer, addEvent(eventAgentRan, 4)}, "node 1 waited 60.0 s"},
		"DeadNodeNotFenced":    {[]change{func(r *record, _ *expectation) { r.events = r.events[:2] }}, "dead node 2 was not fenced"},
		"LateProbe":            {[]change{delayAnswer(0)}, "31.0 s for a free lock"},
		"LateProbeAfterOutage": {[]change{delayAnswer(0), addOutage}, ""},
		"LateContendedLock":    {[]change{delayAnswer(1)}, "31.0 s for a contended lock"},
		"LateTakeover":         {[]change{delayAnswer(2)}, "granted after 31.0 s"},
		"FailedProbe":          {[]change{failRequest(0)}, "was not granted"},
		"NoTakeover":           {[]change{failRequest(2)}, "no healthy node got the lock"},
		"NoLoad":               {[]change{func(r *record, _ *expectation) { r.requests = nil }}, "no healthy node has requested"},
	} {
		t.Run(name, func(t *testing.T) {
			changed, expected := newCorrectRecord(), expectation{faultyNode: 1, waitLimit: nodeFaultLimit}
			for _, applyChange := range test.changes {
				applyChange(&changed, &expected)
			}
			violations := strings.Join(checkRecord(changed, expected).Violations, "; ")
			if (violations == "") != (test.expectedViolation == "") ||
				!strings.Contains(violations, test.expectedViolation) {
				t.Errorf("violations are %q, expected %q", violations, test.expectedViolation)
			}
		})
	}
}
