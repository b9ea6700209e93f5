package placement

import (
	"math"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// findMoveVisit makes a run of visitCount visits on a new group, and returns the first that repays a move, or zero.
func findMoveVisit(forecast *Forecast, visitCount int, pause time.Duration) (moveVisit int) {
	var usage Usage
	for visit := 1; visit <= visitCount; visit++ {
		if usage.RecordVisit(forecast, 2, true, pause); moveVisit == 0 && forecast.RepaysMove(usage.GetRunState()) {
			moveVisit = visit
		}
	}
	return moveVisit
}

func trainForecast(forecast *Forecast, makeRun func()) {
	for range time.Minute / updateInterval {
		for range 20 {
			makeRun()
		}
		forecast.Update()
	}
}

func TestForecastFollowsTheLengthOfRuns(t *testing.T) {
	for pause, expectedVisit := range map[time.Duration]int{0: 3, time.Second: 2} {
		forecast := NewForecast()
		if actual := findMoveVisit(forecast, 20, pause); actual != expectedVisit {
			t.Errorf("without samples, a run with pauses of %v moves at visit %d, expected %d", pause, actual, expectedVisit)
		}
		for _, test := range []struct{ visitCount, expectedVisit int }{{2, 0}, {8, 1}, {3, 0}, {30, 1}} {
			trainForecast(forecast, func() { findMoveVisit(forecast, test.visitCount, pause) })
			if actual := findMoveVisit(forecast, test.visitCount, pause); actual != test.expectedVisit {
				t.Errorf("%+v with pauses of %v: the move is at visit %d", test, pause, actual)
			}
			if findMoveVisit(forecast, longRunLength, pause) == 0 || forecast.RepaysMove(math.MaxUint8) {
				t.Errorf("%+v with pauses of %v: a long run stays, or an invalid state moves", test, pause)
			}
		}
	}
}

func TestTargetRejectsMovesThatSavedNothing(t *testing.T) {
	const capBytes, self = 1 << 30, 2
	source, target := NewForecast(), NewPolicy(Options{}, nil)
	node := Node{CapBytes: capBytes, Watermarks: ComputeWatermarks(capBytes, buildMembers(capBytes))}
	var usage Usage
	for !source.RepaysMove(usage.GetRunState()) {
		usage.RecordVisit(source, self, true, 0)
	}
	isAccepted := func() bool { return target.AcceptsMigration(node, TriggerAffinity, 1, int64(usage.GetRunState())) }
	wasAccepted := isAccepted()
	trainForecast(target.GetForecast(), func() {
		new(Usage).LoadMigrationState(target.GetForecast(), usage.EncodeMigrationState(source), 0)
	})
	if !wasAccepted || isAccepted() {
		t.Errorf("the offer is accepted: %v at first, and %v after the moves", wasAccepted, isAccepted())
	}
}

func TestGroupStaysWhileManyNodesUseIt(t *testing.T) {
	var usage Usage
	forecast := NewForecast()
	for index := range 1000 {
		usage.RecordVisit(forecast, view.MemberID(min(index+1, 20)), true, 0)
	}
	wasMovable := usage.CoversCost(1)
	usage.Age(historyTimeout)
	if usage.RecordVisit(forecast, 20, true, 0); wasMovable || !usage.CoversCost(1) {
		t.Errorf("the group may move: %v with 20 users, and %v once they have expired", wasMovable, usage.CoversCost(1))
	}
}

func TestDebtStopsAReturningGroup(t *testing.T) {
	for _, turn := range []time.Duration{time.Second / 4, time.Second, 3 * time.Second} {
		var usage Usage
		forecast, master, moveCount := NewForecast(), view.MemberID(1), 0
		for now := time.Duration(0); now < 10*time.Minute; now += time.Millisecond {
			user := view.MemberID(1 + now/turn%2)
			usage.Age(now)
			usage.RecordVisit(forecast, user, user != master, 0)
			if user != master && forecast.RepaysMove(usage.GetRunState()) && usage.CoversCost(1) {
				state := usage.EncodeMigrationState(forecast)
				usage, master, moveCount = Usage{}, user, moveCount+1
				usage.LoadMigrationState(forecast, state, now)
			}
		}
		if moveCount < 2 || moveCount > 10 {
			t.Errorf("a group that two nodes use in turns of %v moved %d times in 10 minutes", turn, moveCount)
		}
	}
}
