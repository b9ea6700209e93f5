package engine

import (
	"slices"
	"strings"
	"testing"
)

// These are explicit-state models of the rules for workers. Each has one resource, and is explored completely.

// modelStep is one transition. It reports false if it is not enabled in the state.
type modelStep[S comparable] struct {
	name  string
	apply func(state *S) bool
}

// findCounterexample returns the shortest sequence of steps from the zero state to one that isViolation accepts, or "".
func findCounterexample[S comparable](steps []modelStep[S], isViolation func(S) bool) string {
	var first S
	paths := map[S][]string{first: nil}
	for queue := []S{first}; len(queue) > 0; queue = queue[1:] {
		if isViolation(queue[0]) {
			return strings.Join(paths[queue[0]], "; ")
		}
		for _, step := range steps {
			if next := queue[0]; step.apply(&next) {
				if _, isVisited := paths[next]; !isVisited {
					paths[next], queue = append(slices.Clone(paths[queue[0]]), step.name), append(queue, next)
				}
			}
		}
	}
	return ""
}

// setFlag sets flag if it is clear and condition holds, and reports whether it did.
func setFlag(flag *bool, condition bool) bool {
	isEnabled := condition && !*flag
	*flag = *flag || condition
	return isEnabled
}

func checkCounterexample(t *testing.T, rules any, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("with %+v the counterexample is %q, expected %q", rules, actual, expected)
	}
}

type tableRules struct{ appliesInLogOrder, waitsForVersion bool }

// tableState has a worker W, its group's first master and directory M, and the server T that gets the group.
type tableState struct {
	// The log has W's join, W's removal and the epoch without M. isJoinFirst says that the join precedes that epoch.
	isJoined, isRemoved, hasEpoch, isJoinFirst bool
	// The entries that M and T have applied.
	sourceHasJoin, targetHasJoin, targetHasRemoval, targetHasEpoch bool

	workerHolds, sourceListsWorker bool
	// The migration's frame carries M's version and its copy's holder.
	isTransferSent, transferHasJoin               bool
	isTargetActive, targetListsWorker, otherHolds bool
}

func listTableSteps(rules tableRules) []modelStep[tableState] {
	return []modelStep[tableState]{
		{"W joins", func(s *tableState) bool { s.isJoinFirst = !s.hasEpoch; return setFlag(&s.isJoined, true) }},
		{"W is fenced", func(s *tableState) bool { s.workerHolds = false; return setFlag(&s.isRemoved, s.isJoined) }},
		{"M is fenced", func(s *tableState) bool { return setFlag(&s.hasEpoch, true) }},
		{"M applies the join", func(s *tableState) bool { return setFlag(&s.sourceHasJoin, s.isJoined && !s.hasEpoch) }},
		{"T applies the join", func(s *tableState) bool { return setFlag(&s.targetHasJoin, s.isJoined) }},
		{"T applies the removal", func(s *tableState) bool { return setFlag(&s.targetHasRemoval, s.isRemoved && s.targetHasJoin) }},
		{"T applies the epoch", func(s *tableState) bool {
			return setFlag(&s.targetHasEpoch, s.hasEpoch && (s.targetHasJoin || !s.isJoinFirst || !rules.appliesInLogOrder))
		}},
		{"M grants EX to W", func(s *tableState) bool {
			s.workerHolds = true
			return setFlag(&s.sourceListsWorker, s.sourceHasJoin && !s.isRemoved && !s.hasEpoch && !s.isTransferSent)
		}},
		{"M migrates the group", func(s *tableState) bool {
			s.transferHasJoin = s.sourceHasJoin
			return setFlag(&s.isTransferSent, !s.hasEpoch)
		}},
		{"T imports it", func(s *tableState) bool {
			s.targetListsWorker = s.sourceListsWorker
			return setFlag(&s.isTargetActive, s.isTransferSent && (s.targetHasJoin || !s.transferHasJoin || !rules.waitsForVersion))
		}},
		{"T rebuilds it from the members that it knows", func(s *tableState) bool {
			s.targetListsWorker = s.targetHasJoin && s.workerHolds
			return setFlag(&s.isTargetActive, s.targetHasEpoch && (!s.targetHasJoin || !s.isRemoved || s.targetHasRemoval))
		}},
		{"T purges W", func(s *tableState) bool {
			isListed := s.targetListsWorker
			s.targetListsWorker = false
			return isListed && (!s.targetHasJoin || s.targetHasRemoval)
		}},
		{"T grants EX", func(s *tableState) bool { return setFlag(&s.otherHolds, s.isTargetActive && !s.targetListsWorker) }},
	}
}

func TestModelOfWorkerTable(t *testing.T) {
	const prefix = "W joins; M applies the join; M grants EX to W; "
	for rules, expected := range map[tableRules]string{
		{appliesInLogOrder: true, waitsForVersion: true}: "",
		{appliesInLogOrder: true}:                        prefix + "M migrates the group; T imports it; T purges W; T grants EX",
		{waitsForVersion: true}:                          prefix + "M is fenced; T applies the epoch; T rebuilds it from the members that it knows; T grants EX",
	} {
		actual := findCounterexample(listTableSteps(rules), func(s tableState) bool { return s.workerHolds && s.otherHolds })
		checkCounterexample(t, rules, actual, expected)
	}
}

// segmentState has a name that a worker's seal keeps in a child fragment, and that then returns to the parent.
type segmentState struct {
	childClock, workerClock, parentClock, lastSequence int
	hasExited, isSealReleased, hasFallen               bool
}

func listSegmentSteps(startsSegment bool) []modelStep[segmentState] {
	const segmentLength = 3
	return []modelStep[segmentState]{
		{"the child grants to W", func(s *segmentState) bool {
			s.childClock++
			s.workerClock, s.lastSequence = s.childClock, s.childClock
			return s.childClock < segmentLength && !s.hasExited && !s.isSealReleased
		}},
		{"W releases the seal", func(s *segmentState) bool {
			s.parentClock = max(s.parentClock, s.workerClock)
			return setFlag(&s.isSealReleased, !s.hasExited)
		}},
		{"W is fenced", func(s *segmentState) bool { return setFlag(&s.hasExited, true) }},
		{"the parent purges the seal", func(s *segmentState) bool {
			if startsSegment {
				s.parentClock = max(s.parentClock, segmentLength)
			}
			return setFlag(&s.isSealReleased, s.hasExited)
		}},
		{"the parent grants", func(s *segmentState) bool {
			s.parentClock++
			s.hasFallen, s.lastSequence = s.parentClock <= s.lastSequence, s.parentClock
			return s.isSealReleased && s.parentClock < 2*segmentLength
		}},
	}
}

func TestModelOfClockSegments(t *testing.T) {
	for startsSegment, expected := range map[bool]string{
		true:  "",
		false: "the child grants to W; W is fenced; the parent purges the seal; the parent grants",
	} {
		actual := findCounterexample(listSegmentSteps(startsSegment), func(s segmentState) bool { return s.hasFallen })
		checkCounterexample(t, startsSegment, actual, expected)
	}
}

// takeoverRules selects who a takeover may omit. The engine omits no worker, and so needs neither of the other two rules.
type takeoverRules struct{ omitsDemotedWorker, stopsDemotedMaster, confirmsAfterPromotion bool }

// takeoverState has a master M whose group T takes over, and a user W that asks only for PR. Each runs throughout.
type takeoverState struct {
	isMasterDemoted, isMasterPromoted, isWorkerDemoted bool
	// M learns of the takeover from a message that may be lost with the directory, or by confirming its generation.
	isTakenOver, isSuperseded, isConfirmed bool
	isCollected, hasTargetGranted          bool
	// hasFallen is set by a grant of M's earlier epoch that was requested after a grant of T.
	hasFallen bool
}

func listTakeoverSteps(rules takeoverRules) []modelStep[takeoverState] {
	return []modelStep[takeoverState]{
		{"M is demoted", func(s *takeoverState) bool { return setFlag(&s.isMasterDemoted, true) }},
		{"W is demoted", func(s *takeoverState) bool { return setFlag(&s.isWorkerDemoted, true) }},
		{"T takes the group", func(s *takeoverState) bool { return setFlag(&s.isTakenOver, s.isMasterDemoted && !s.isMasterPromoted) }},
		{"M is promoted", func(s *takeoverState) bool { return setFlag(&s.isMasterPromoted, s.isMasterDemoted) }},
		{"M hears of the takeover", func(s *takeoverState) bool { return setFlag(&s.isSuperseded, s.isTakenOver) }},
		{"M confirms its generation", func(s *takeoverState) bool { return setFlag(&s.isConfirmed, s.isMasterPromoted && !s.isTakenOver) }},
		{"W answers T", func(s *takeoverState) bool { return setFlag(&s.isCollected, s.isTakenOver) }},
		{"T grants PR", func(s *takeoverState) bool {
			return setFlag(&s.hasTargetGranted, s.isTakenOver && (s.isCollected || s.isWorkerDemoted && rules.omitsDemotedWorker))
		}},
		{"M grants PR to W", func(s *takeoverState) bool {
			isStopped := s.isMasterDemoted && !s.isMasterPromoted && rules.stopsDemotedMaster
			isUnconfirmed := s.isMasterPromoted && !s.isConfirmed && rules.confirmsAfterPromotion
			s.hasFallen = s.hasTargetGranted
			return !isStopped && !isUnconfirmed && !s.isSuperseded && !s.isCollected
		}},
	}
}

func TestModelOfTakeoverBesideDemotedWorker(t *testing.T) {
	const prefix = "M is demoted; W is demoted; T takes the group; "
	for rules, expected := range map[takeoverRules]string{
		{}: "",
		{omitsDemotedWorker: true, stopsDemotedMaster: true, confirmsAfterPromotion: true}: "",
		{omitsDemotedWorker: true, confirmsAfterPromotion: true}:                           prefix + "T grants PR; M grants PR to W",
		{omitsDemotedWorker: true, stopsDemotedMaster: true}:                               prefix + "M is promoted; T grants PR; M grants PR to W",
	} {
		actual := findCounterexample(listTakeoverSteps(rules), func(s takeoverState) bool { return s.hasFallen })
		checkCounterexample(t, rules, actual, expected)
	}
}
