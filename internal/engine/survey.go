package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A survey is how the directories learn who masters the groups of their
// incomplete shards, and who has records in the groups whose master died. Each
// view starts one on every member, and replaces an unfinished one. Members send
// only what they have to report (report.go), and the barrier (barrier.go) tells
// the directories (orphans.go) when they have every report.

// The steps of a survey. The barrier counts on through all surveys of a view.
const (
	stepStarted = iota
	// The directories have named their needs, and each holder has learned of every group that its master gave up.
	stepPrepared
	// The incomplete shards have their entries.
	stepShardsReported
	// The orphans of the other shards have their holders.
	stepRecordsReported
	stepsPerSurvey
)

const (
	// surveyRetryInterval is the least time between attempts to place what did not fit.
	surveyRetryInterval = 500 * time.Millisecond
	// surveyRetryCellTime is added for each cell of the node, since a survey visits them all.
	surveyRetryCellTime = 100 * time.Nanosecond
)

// surveyTask is the node's own work in a survey.
type surveyTask uint8

const (
	taskNone surveyTask = iota
	taskScanEntries
	taskReportShards
	taskReportRecords
	taskFinish
)

type surveyState struct {
	isRunning bool
	firstStep uint32
	task      surveyTask
	scope     surveyScope
	// The task has scanned up to cursor, or everything, and has yet to report candidates.
	// The cursor counts cells in taskReportRecords, and else buckets of the group index.
	cursor     int
	hasScanned bool
	candidates []arena.Cell
	// blockedOn is the directory on whose link the task last found no room.
	blockedOn *peer

	// orphans and discovered hold the directory's groups without a master, in complete and in incomplete shards.
	orphans, discovered []arena.Cell
	// unqueued holds those of both kinds whose holders have all reported.
	unqueued []arena.Cell
	holdings holdingQueue

	endedAt         time.Duration
	isNextRequested bool
}

func (s *surveyState) countBytes() int {
	return 4*(cap(s.candidates)+cap(s.orphans)+cap(s.discovered)+cap(s.unqueued)) + cap(s.holdings.messages)
}

func (e *Engine) startSurvey(firstStep uint32) {
	e.survey = surveyState{isRunning: true, firstStep: firstStep, task: taskScanEntries}
	for index, shard := range e.view.Shards {
		if state := &e.directory.shards[index]; shard.Owner == e.config.Self && !state.isComplete {
			state.hasOverflowed = false
			e.survey.scope.addShard(index)
		}
	}
}

func (e *Engine) canContinueSurvey() bool {
	return e.survey.task != taskNone && (e.survey.blockedOn == nil || e.hasBulkRoom(e.survey.blockedOn, reportWindowBytes))
}

// continueSurvey does one slice of the node's task.
func (e *Engine) continueSurvey() {
	switch survey := &e.survey; {
	case survey.task == taskScanEntries && e.scanEntries():
		survey.scope.hasOrphans = survey.scope.hasOrphans || len(survey.orphans) > 0
		e.finishTask(stepPrepared, taskNone)
	case survey.task == taskReportShards && (len(survey.scope.shards) == 0 || e.reportShards()):
		e.finishTask(stepShardsReported, taskReportRecords)
	case survey.task == taskReportRecords && (!survey.scope.hasOrphans || e.reportRecords()):
		e.finishTask(stepRecordsReported, taskNone)
	case survey.task == taskFinish && !e.canContinueGathering():
		if survey.unqueued, survey.orphans = append(survey.unqueued, survey.orphans...), nil; len(survey.unqueued) == 0 {
			*survey = surveyState{endedAt: e.now}
		}
	}
}

// scanGroups returns the groups of the task's next slice of buckets.
func (e *Engine) scanGroups() []arena.Cell {
	survey, bucketCount := &e.survey, (e.config.SliceLength+1)/2
	groups := e.listGroups(survey.cursor, bucketCount)
	survey.cursor += bucketCount
	survey.hasScanned = survey.cursor >= e.groups.CountBuckets()
	return groups
}

func (e *Engine) finishTask(step uint32, next surveyTask) {
	survey := &e.survey
	survey.task, survey.cursor, survey.hasScanned, survey.candidates, survey.blockedOn = next, 0, false, nil, nil
	e.finishStep(survey.firstStep + step)
}

// advanceSurvey acts on the news that all members have finished a step.
func (e *Engine) advanceSurvey(step uint32) {
	switch step % stepsPerSurvey {
	case stepStarted:
		e.startSurvey(step)
	case stepPrepared:
		e.survey.task = taskReportShards
	case stepShardsReported:
		e.completeShards()
		e.survey.unqueued, e.survey.discovered = e.survey.discovered, nil
	case stepRecordsReported:
		e.survey.task = taskFinish
	}
}

// retrySurvey asks for another survey, to complete shards and place groups that did not fit.
func (e *Engine) retrySurvey() {
	survey, interval := &e.survey, surveyRetryInterval+time.Duration(e.cells.Len())*surveyRetryCellTime
	if !survey.isRunning && !survey.isNextRequested && e.now-survey.endedAt >= interval &&
		e.directory.incompleteCount+e.directory.stateCounts[entryOrphaned] > 0 {
		survey.isNextRequested = true
		e.sendStep(e.getBarrierRoot(), wire.MessageSurveyRequest, e.barrier.reachedStep+1)
	}
}

// handleSurveyRequest starts a survey. The barrier ignores a second start of the same one.
func (e *Engine) handleSurveyRequest(sender view.MemberID, message *wire.Message) {
	message.Type = wire.MessageReached
	e.handleReached(sender, message)
}
