package detector

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

const (
	testTimeout = 6 * time.Second
	testRound   = testTimeout / roundsPerTimeout
)

func newTarget(node uint32) Target {
	return Target{ID: view.MemberID(node), Address: fmt.Sprint("host-", node), Incarnation: uint64(node)}
}

// runRounds probes one target for one round for each byte of rounds: 'a' is answered, 's' slowly, and '-' not at all.
func runRounds(rounds string) Result {
	prober, now := NewProber(testTimeout), time.Hour
	for _, round := range rounds + "-" {
		prober.SetTargets(now, []Target{newTarget(1)})
		prober.TakeDueTargets(now)
		switch round {
		case 'a':
			prober.RecordAnswer(now, 1)
		case 's':
			prober.RecordAnswer(now+slowAnswerDelay, 1)
		}
		now += testRound
	}
	return prober.ListResults()[0]
}

func TestResultSummarizesRounds(t *testing.T) {
	type summary struct {
		silentCount, lossCount int
		slowRounds             uint16
		isReached, isReliable  bool
	}
	for rounds, expected := range map[string]summary{
		"":                 {},
		"aaaaa":            {0, 0, 0, true, false},
		"--aaaaaa":         {0, 0, 0b11000000, true, true},
		"a-s--":            {2, 3, 0b01111, false, false},
		"a---------------": {12, 0, 0xFFF, false, false},
	} {
		result := runRounds(rounds)
		actual := summary{result.countSilentRounds(), result.countLosses(), result.SlowRounds, result.isReached(), result.IsReliable()}
		if actual != expected {
			t.Errorf("rounds %q: %+v, expected %+v", rounds, actual, expected)
		}
	}
}

func TestStalledProberCountsOneRound(t *testing.T) {
	prober := NewProber(testTimeout)
	prober.SetTargets(time.Hour, []Target{newTarget(1)})
	prober.TakeDueTargets(time.Hour)
	prober.TakeDueTargets(time.Hour + 5*time.Second)
	if count := prober.ListResults()[0].countSilentRounds(); count != 1 {
		t.Errorf("%d silent rounds, expected 1", count)
	}
	if targets, deadline := prober.TakeDueTargets(time.Hour + testTimeout); len(targets) > 0 || deadline != math.MaxInt64 {
		t.Errorf("targets %v and deadline %v after the request has expired", targets, deadline)
	}
}

func TestProberPacesNewTargets(t *testing.T) {
	var targets []Target
	for node := range uint32(100) {
		targets = append(targets, newTarget(node+1))
	}
	prober := NewProber(testTimeout)
	prober.SetTargets(time.Hour, targets)
	for index, expected := range []int{maxNewTargetCount, 2 * maxNewTargetCount, 100} {
		if due, _ := prober.TakeDueTargets(time.Hour + time.Duration(index)*testRound); len(due) != expected {
			t.Errorf("round %d has %d probes, expected %d", index, len(due), expected)
		}
	}
	if last := prober.ListResults()[99]; last.RoundCount != 0 {
		t.Errorf("a target that waited for its first probe has the result %+v", last)
	}
}

func TestRefusalMustBeRecent(t *testing.T) {
	prober := NewProber(testTimeout)
	prober.SetTargets(time.Hour, []Target{newTarget(1)})
	prober.TakeDueTargets(time.Hour)
	if prober.RecordRefusal("host-1", time.Hour-1) || prober.RecordRefusal("host-2", time.Hour) {
		t.Error("a refusal from before the first probe, or of another address, was recorded")
	}
	prober.RecordRefusal("host-1", time.Hour)
	for index, isExpected := range []bool{true, true, false} {
		prober.TakeDueTargets(time.Hour + time.Duration(index)*testRound)
		if isRefused := prober.ListResults()[0].IsRefused; isRefused != isExpected {
			t.Errorf("IsRefused = %t after %d rounds", isRefused, index)
		}
	}
}
