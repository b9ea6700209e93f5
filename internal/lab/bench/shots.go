package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	// A shot is local from the first grant of a run of shotWindowLength grants of which shotLocalCount are local.
	shotWindowLength = 50
	shotLocalCount   = 45
)

// shotGrant is a grant on a node's hot shot, scheduled when the traffic had run for elapsed.
type shotGrant struct {
	elapsed time.Duration
	isLocal bool
}

// measureShotMoves returns, for each move that grants covers, the time until the
// shot's grants were 90% local. It counts the moves in the result.
func (a *analysis) measureShotMoves(schedule workload.ShotSchedule, grants []shotGrant) (delays []time.Duration) {
	slices.SortFunc(grants, func(a, b shotGrant) int { return cmp.Compare(a.elapsed, b.elapsed) })
	for isFirst := true; len(grants) > 0; isFirst = false {
		start, end := schedule.GetTurn(grants[0].elapsed)
		count, _ := slices.BinarySearchFunc(grants, end, func(grant shotGrant, end time.Duration) int {
			return cmp.Compare(grant.elapsed, end)
		})
		turn := grants[:count]
		grants = grants[count:]
		// The first turn began before the measurement. The last one was cut short, and
		// counts only if it had half its period, whatever its outcome.
		if isFirst || len(grants) == 0 && turn[count-1].elapsed < (start+end)/2 {
			continue
		}
		a.result.HotShots.MoveCount++
		if localTime, isLocal := findLocalTime(turn); isLocal {
			a.result.HotShots.LocalCount++
			end = localTime
		}
		delays = append(delays, end-start)
	}
	return delays
}

func findLocalTime(grants []shotGrant) (time.Duration, bool) {
	localCount := 0
	for index, grant := range grants {
		if grant.isLocal {
			localCount++
		}
		if first := index + 1 - shotWindowLength; first >= 0 && grants[first].isLocal {
			if localCount >= shotLocalCount {
				return grants[first].elapsed, true
			}
			localCount--
		}
	}
	return 0, false
}
