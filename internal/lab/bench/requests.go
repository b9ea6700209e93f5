package bench

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

// The keys of Result.Latency that the code refers to.
const (
	classNonConflicting = "non_conflicting"
	classBeforeFailure  = "before_failure"
	classDuringFailure  = "during_failure"
	classJobRead        = "job_launch"
	classEcho           = "echo"
)

// missLatency is recorded for a request that was refused or never answered.
const missLatency = time.Hour

// frameDeadline is the duration of one frame at 24 frames a second.
const frameDeadline = 42 * time.Millisecond

// request is one request of a session, with its answer.
type request struct {
	// tag is the Request record's: an activity, or an echo's leg count.
	tag             uint8
	scheduled, sent time.Duration
	file            workload.File
	modes           workload.Modes
	// answer has no type if the session ended first.
	answer history.Record
}

func (r *request) getLatency() time.Duration {
	if r.answer.Type != history.Granted {
		return missLatency
	}
	return r.answer.Time - r.scheduled
}

// hasReportedConflict reports whether the request waited in a queue, or failed for another reason than a refusal.
func (r *request) hasReportedConflict() bool {
	if r.answer.Type == history.Granted {
		return loftlock.Path(r.answer.Tag)&loftlock.PathQueued != 0
	}
	return r.answer.Type == history.Failed && r.answer.Tag != history.FailureRefused && r.answer.Tag != history.FailureOther
}

// histograms holds one latency distribution for each class of request.
type histograms map[string]*hdrhistogram.Histogram

func (h histograms) get(class string) *hdrhistogram.Histogram {
	if h[class] == nil {
		h[class] = history.NewHistogram()
	}
	return h[class]
}

func (h histograms) record(class string, latency time.Duration) {
	history.RecordDuration(h.get(class), latency)
}

// recordByRole records latency in class, and in a cluster with workers also in that class of node's role.
func (a *analysis) recordByRole(target histograms, class string, node uint32, latency time.Duration) {
	switch target.record(class, latency); {
	case a.WorkerCount == 0:
	case a.IsWorker(int(node) - 1):
		target.record("worker_"+class, latency)
	default:
		target.record("server_"+class, latency)
	}
}

// sessionSummary is what one session file contributes to a Result.
type sessionSummary struct {
	*analysis
	path                           string
	session                        history.Session
	histograms                     histograms
	operationCount, refusedCount   int64
	grantCount, localCount         int64
	noNetworkCount, localReadCount int64
	frameCount, lateFrameCount     int64
	scanRefusedCount               int64
	lastRefusalTime                time.Duration
	preloadStart, preloadEnd       time.Duration
	firstFailureTime               time.Duration
	// backlogEnds holds, for each recovery, the last answer to a request that was sent before its fence and after the previous one.
	backlogEnds []time.Duration
	shotGrants  []shotGrant
	// exposedCount requests overlapped another node's silence, among them delayedRequests.
	exposedCount    int64
	delayedRequests []delayedRequest
}

// readSession calls handle for each request in the file at path, and counts the measured operations.
func (s *sessionSummary) readSession(path string, handle func(*sessionSummary, *request)) error {
	reader, err := history.Open(path)
	if err != nil {
		return err
	}
	s.path, s.session = path, reader.Session
	start, end := s.GetTime(0), s.GetTime(1)
	pending := make(map[uint64]request)
	// The records of one answer are consecutive, so current also describes those after the first.
	var current request
	// So are those of one request, of which only the first has a tag.
	var started request
	var firstLock uint64
	for reader.Next() {
		record, isOperation := &reader.Record, false
		switch record.Type {
		case history.Request:
			file, kind := workload.SplitResource(record.Resource)
			if record.Tag != 0 {
				firstLock, started = record.Lock, request{
					tag: record.Tag, scheduled: record.Time - time.Duration(record.Value), sent: record.Time,
					file: file, modes: workload.SelectKind(kind, record.Mode),
				}
			}
			if started.modes[kind] = record.Mode; started.tag != 0 && started.sent == record.Time {
				pending[firstLock] = started
			}
		case history.Granted, history.Failed:
			if answered, isFirst := pending[record.Lock]; isFirst {
				delete(pending, record.Lock)
				current = answered
				current.answer = *record
				handle(s, &current)
			}
			isOperation = workload.Activity(current.tag).IsTraffic() &&
				(record.Type == history.Granted ||
					record.Tag != history.FailureRefused && record.Tag != history.FailureOther)
		case history.Downgrade, history.Release:
			isOperation = workload.Activity(record.Tag).IsTraffic()
		}
		if isOperation && record.Time >= start && record.Time < end {
			s.operationCount++
		}
	}
	if s.session.Ending == history.Closed {
		for _, current = range pending {
			handle(s, &current)
		}
	}
	return reader.Close()
}

func (s *sessionSummary) addEcho(current *request) {
	s.histograms.record(classEcho, current.getLatency())
	s.histograms.record([...]string{"echo_1_leg", "echo_2_legs", "echo_3_legs"}[min(current.tag, 3)-1],
		current.getLatency())
}

func (s *sessionSummary) addRequest(current *request) {
	answer, activity := &current.answer, workload.Activity(current.tag)
	isRefused := answer.Type == history.Failed && answer.Tag == history.FailureRefused
	if isRefused {
		s.refusedCount++
		if s.lastRefusalTime = answer.Time; answer.Time >= s.GetTime(0) &&
			answer.Time < s.GetTime(load.OverloadFillStart) {
			s.scanRefusedCount++
		}
	}
	if activity == workload.Preload && answer.Time < s.TrafficStart {
		s.preloadStart, s.preloadEnd = cmp.Or(s.preloadStart, current.sent), max(s.preloadEnd, answer.Time)
	}
	if index, _ := slices.BinarySearchFunc(s.recoveries, current.sent, func(recovered recovery, sent time.Duration) int {
		return cmp.Compare(recovered.fenceTime, sent)
	}); index < len(s.recoveries) {
		s.backlogEnds[index] = max(s.backlogEnds[index], answer.Time)
	}
	isMeasured := current.scheduled >= s.GetTime(0) && current.scheduled < s.GetTime(1) && activity.IsTraffic()
	if isMeasured {
		s.addDelay(current)
	}
	switch {
	case !isMeasured:
	case answer.Type == history.Granted:
		s.addGrant(current, activity, loftlock.Path(answer.Tag))
	case isRefused || answer.Type == 0:
		s.addAcquire(current, activity)
		s.addNonConflicting(current, activity)
	}
}

// addAcquire records a grant or a miss, whether or not it waited for a conflicting lock.
func (s *sessionSummary) addAcquire(current *request, activity workload.Activity) {
	latency := current.getLatency()
	s.histograms.record("all", latency)
	switch {
	case activity == workload.SearchDirectory || activity == workload.ReadJobAsset:
		s.histograms.record(classJobRead, latency)
		if current.answer.Type == history.Granted && loftlock.Path(current.answer.Tag)&(loftlock.PathRemote|loftlock.PathFirstUse) == 0 {
			s.localReadCount++
		}
	case activity == workload.CreateFile || activity == workload.AddEntry:
		s.histograms.record("job_creation", latency)
	case activity == workload.ListDirectory:
		s.histograms.record("job_listing", latency)
	case activity == workload.Playback && !s.silences.isStalled(s.session.Node, current.scheduled):
		s.frameCount++
		if latency > frameDeadline {
			s.lateFrameCount++
		}
	}
}

func (s *sessionSummary) addGrant(current *request, activity workload.Activity, path loftlock.Path) {
	latency, isLocal := current.getLatency(), path&loftlock.PathRemote == 0
	s.grantCount++
	if isLocal {
		s.localCount++
	}
	if path == 0 {
		s.noNetworkCount++
	}
	s.addAcquire(current, activity)
	s.histograms.record("send_delay", current.sent-current.scheduled)
	switch activity {
	case workload.EditShot:
		s.histograms.record("hot_shot", latency)
		s.shotGrants = append(s.shotGrants, shotGrant{current.scheduled - s.TrafficStart, isLocal})
	case workload.PublishJobAsset:
		s.histograms.record("job_publication", latency)
	case workload.Publish:
		s.histograms.record("reader_revocation", latency)
	}
	switch {
	case path&loftlock.PathQueued != 0:
		s.histograms.record("conflicting", latency)
		return
	case path&loftlock.PathFirstUse != 0:
		s.histograms.record("first_use", latency)
	case isLocal:
		s.histograms.record("local", latency)
	default:
		s.histograms.record("remote", latency)
	}
	s.addNonConflicting(current, activity)
}

func (s *sessionSummary) addNonConflicting(current *request, activity workload.Activity) {
	latency := current.getLatency()
	s.recordByRole(s.histograms, classNonConflicting, s.session.Node, latency)
	if s.Scenario == workload.Stalls && !s.silences.isStalled(s.session.Node, current.scheduled) {
		s.histograms.record("unstalled_nodes", latency)
	}
	if s.join != nil {
		s.histograms.record(s.join.classify(current.scheduled), latency)
		return
	}
	// A request that was sent just before a failure is delayed by it too.
	if isSteady := max(current.sent, current.answer.Time) < s.firstFailureTime; isSteady &&
		s.firstFailureTime != forever {
		s.recordByRole(s.histograms, classBeforeFailure, s.session.Node, latency)
		if activity == workload.Bystander {
			s.histograms.record("other_groups_before_failure", latency)
		}
	}
	for index := 0; activity == workload.Bystander && index < len(s.recoveries); index++ {
		if recovered := &s.recoveries[index]; current.scheduled >= recovered.fenceTime && current.scheduled <= recovered.endTime {
			s.histograms.record("other_groups_during_recovery", latency)
		}
	}
}

// readSessions summarizes the files in and below directory that end in suffix, in parallel. It moves their
// histograms to total, and leaves only those of classNonConflicting, to bound the memory of a large run.
func (a *analysis) readSessions(
	directory, suffix string, handle func(*sessionSummary, *request), total histograms,
) ([]*sessionSummary, error) {
	paths, err := history.ListFiles(directory, suffix)
	summaries, errs := make([]*sessionSummary, len(paths)), make([]error, len(paths))
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	var mutex sync.Mutex
	firstFailureTime := a.getFirstFailureTime()
	for index, path := range paths {
		summaries[index] = &sessionSummary{
			analysis: a, histograms: make(histograms), firstFailureTime: firstFailureTime,
			backlogEnds: make([]time.Duration, len(a.recoveries)),
		}
		semaphore <- struct{}{}
		group.Go(func() {
			errs[index] = summaries[index].readSession(path, handle)
			mutex.Lock()
			maps.DeleteFunc(summaries[index].histograms, func(class string, histogram *hdrhistogram.Histogram) bool {
				total.get(class).Merge(histogram)
				return class != classNonConflicting
			})
			mutex.Unlock()
			<-semaphore
		})
	}
	group.Wait()
	return summaries, errors.Join(err, errors.Join(errs...))
}

// summarizeRequests computes the figures that come from the sessions' records, and returns the sessions.
func (a *analysis) summarizeRequests(directory string) (sessions []history.Session, err error) {
	total := make(histograms)
	summaries, err := a.readSessions(directory, history.SessionSuffix, (*sessionSummary).addRequest, total)
	_, echoErr := a.readSessions(directory, load.EchoSuffix, (*sessionSummary).addEcho, total)
	if err := errors.Join(err, echoErr); err != nil {
		return nil, err
	}
	if err := a.summarizeDelays(directory, summaries, total); err != nil {
		return nil, err
	}
	for class, histogram := range total {
		a.addLatency(class, histogram)
	}
	result := a.result
	acquire, echo := result.Latency[classNonConflicting], result.Latency[classEcho]
	result.AcquireP50, result.AcquireP99, result.AcquireP999 = acquire.P50, acquire.P99, acquire.P999
	result.EchoP50, result.EchoP99, result.EchoP999 = echo.P50, echo.P99, echo.P999

	var operationCount, grantCount, localCount, noNetworkCount, frameCount, lateFrameCount int64
	for _, summary := range summaries {
		sessions = append(sessions, summary.session)
		operationCount, grantCount, localCount = operationCount+summary.operationCount, grantCount+summary.grantCount,
			localCount+summary.localCount
		noNetworkCount += summary.noNetworkCount
		frameCount += summary.frameCount
		lateFrameCount += summary.lateFrameCount
		result.LocalReadFraction += divide(summary.localReadCount, result.Latency[classJobRead].Count)
		result.RefusedCount += summary.refusedCount
		result.PreloadSeconds = max(result.PreloadSeconds, (summary.preloadEnd - summary.preloadStart).Seconds())
	}
	result.OpsPerSecond, result.LocalGrantFraction = divide(operationCount, a.Duration.Seconds()),
		divide(localCount, grantCount)
	result.NoNetworkFraction, result.LateFrameFraction = divide(noNetworkCount, result.Latency["all"].Count),
		divide(lateFrameCount, frameCount)
	result.OpsPerDaemonCPUSecond = divide(result.OpsPerSecond, result.DaemonCores)
	a.summarizeRequestsByNode(summaries)
	a.summarizeRecoveries(summaries)
	a.summarizePreload(summaries)
	return sessions, nil
}

func (a *analysis) addLatency(class string, histogram *hdrhistogram.Histogram) {
	if histogram.TotalCount() > 0 {
		a.result.Latency[class] = summarizeLatency(histogram)
	}
}

func (a *analysis) summarizeRequestsByNode(summaries []*sessionSummary) {
	result := a.result
	var shotDelays []time.Duration
	for index := range result.Nodes {
		node, histogram := &result.Nodes[index], history.NewHistogram()
		for _, summary := range summaries {
			if summary.session.Node != node.Node {
				continue
			}
			histogram.Merge(summary.histograms.get(classNonConflicting))
			node.RefusedCount += summary.refusedCount
			shotDelays = append(shotDelays, a.measureShotMoves(a.GetShotSchedule(index), summary.shotGrants)...)
			if result.Overload != nil {
				result.Overload.addSession(summary, index == 0)
			}
		}
		latency := summarizeLatency(histogram)
		if node.AcquireP99 = latency.P99; latency.P99 > result.Latency["worst_node"].P99 {
			result.WorstNode, result.Latency["worst_node"] = node.Node, latency
		}
		result.WorstNodeP99, result.WorstNodeP999 = max(result.WorstNodeP99, latency.P99),
			max(result.WorstNodeP999, latency.P999)
	}
	if slices.Sort(shotDelays); len(shotDelays) > 0 {
		result.HotShots.MedianSeconds, result.HotShots.MaxSeconds = shotDelays[len(shotDelays)/2].Seconds(),
			slices.Max(shotDelays).Seconds()
	}
}

func (o *OverloadResult) addSession(summary *sessionSummary, isScanner bool) {
	if isScanner {
		o.ScannerRefusedCount += summary.scanRefusedCount
	} else {
		o.OtherRefusedCount += summary.scanRefusedCount
	}
	o.LastRefusalSeconds = max(o.LastRefusalSeconds,
		(summary.lastRefusalTime - summary.GetTime(load.OverloadReleaseStart)).Seconds())
}

// summarizeRecoveries ends each recovery when both the daemons and the waiting clients are done.
func (a *analysis) summarizeRecoveries(summaries []*sessionSummary) {
	endTimes := make([]time.Duration, len(a.recoveries))
	for _, summary := range summaries {
		node, backlogEnd := summary.session.Node, time.Duration(0)
		for index, current := range a.recoveries {
			backlogEnd = max(backlogEnd, summary.backlogEnds[index])
			// A survivor without a waiting request has recovered at the fence.
			if node != current.node && summary.session.AliveUntil > current.endTime {
				endTimes[index] = max(endTimes[index], backlogEnd)
				a.recoveryDurations[node] = max(a.recoveryDurations[node], max(backlogEnd, current.fenceTime)-current.failureTime)
			}
		}
	}
	for index, current := range a.recoveries {
		endTime := max(current.endTime, endTimes[index])
		a.result.RecoverySeconds = max(a.result.RecoverySeconds, (endTime - current.fenceTime).Seconds())
		a.result.OutageSeconds = max(a.result.OutageSeconds, (endTime - current.failureTime).Seconds())
	}
	var completions []completion
	for node, duration := range a.recoveryDurations {
		completions = append(completions, completion{node, duration})
	}
	a.addPhase(phaseRecovery, completions)
}
