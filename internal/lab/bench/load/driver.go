package load

import (
	"context"
	"errors"
	"math"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// heartbeatInterval bounds the end of a killed process's history that cannot be checked.
	heartbeatInterval = 50 * time.Millisecond
	// A request's tag is the number of its job, or for a held lock cachedTag
	// plus four times its file plus its kind (allKinds if it has several).
	cachedTag = 1 << 63
	allKinds  = resource.KindCount
)

// job is a task in progress.
type job struct {
	workload.Task
	tag uint64
	// pendingModes holds the modes of the unanswered request.
	pendingModes workload.Modes
	// requestTime is when that request was sent, or zero. Its location has been asked for locationCount times.
	requestTime   time.Duration
	locationCount int
	locks         loftlock.FileLocks
	isConverted   bool
	// onFinish, if set, is called when the job ends.
	onFinish func(now time.Duration)
}

// driver runs tasks on one client and records them. Its state is guarded by the pacer's mutex.
type driver struct {
	*pacer
	client    *loftlock.Client
	recorder  *history.Writer
	generator *workload.Generator
	jobs      map[uint64]*job
	jobCount  uint64
	// serialJobCount counts the jobs whose activity is serial.
	serialJobCount   int
	name             []byte
	allowsDelegation bool

	// The callbacks are created once, so that a lock costs no closure.
	onAnswer             func(loftlock.Result)
	onQueued, onBlocking loftlock.Option

	// trafficEnd is the time after which revoked locks are not taken again, and
	// isSaturating is set while tasks skip their hold times.
	trafficEnd   time.Duration
	isSaturating bool
	scannedFiles []scannedFile
	// grantCount counts granted requests, and lastError is the last failure that was no conflict.
	grantCount int64
	lastError  error
	messages   messageMix
}

func startDriver(
	clock history.Clock, client *loftlock.Client, recorder *history.Writer, generator *workload.Generator,
	allowsDelegation bool,
) (*driver, error) {
	d := &driver{client: client, recorder: recorder, generator: generator, jobs: make(map[uint64]*job)}
	d.onAnswer, d.onQueued, d.onBlocking = d.handleAnswer, loftlock.OnQueued(d.handleTicket),
		loftlock.OnBlocking(d.handleBlocking)
	d.allowsDelegation = allowsDelegation
	var err error
	d.pacer, err = startPacer(clock, func(runActions func()) {
		client.BeginBatch()
		runActions()
		client.EndBatch()
	})
	if err != nil {
		return nil, err
	}
	d.Lock()
	defer d.Unlock()
	d.scheduleSeries(clock.Now(), math.MaxInt64, func(scheduled time.Duration) time.Duration {
		return d.markAlive() - scheduled + heartbeatInterval
	})
	return d, nil
}

// markAlive records the state of the connection and returns the current time.
func (d *driver) markAlive() time.Duration {
	now := d.clock.Now()
	if d.client.Err() == nil {
		d.recorder.MarkAlive(now, !d.client.Suspended())
	}
	return now
}

// record appends a record about the lock of kind that was requested with tag.
// A held lock is numbered by its resource, so it needs no state in this process.
func (d *driver) record(now time.Duration, tag uint64, file workload.File, kind resource.Kind, record history.Record) {
	record.Resource = file.GetResource(kind)
	record.Lock = (tag*resource.KindCount + uint64(kind)) << 1
	if tag&cachedTag != 0 {
		record.Lock = record.Resource<<1 | 1
	}
	d.recorder.Append(now, record)
}

func (d *driver) formatName(file workload.File) string {
	d.name = d.generator.Names.AppendName(d.name[:0], file)
	return string(d.name)
}

// startJob starts task, which was due at scheduled.
func (d *driver) startJob(task workload.Task, scheduled time.Duration, onFinish func(time.Duration)) {
	d.jobCount++
	current := &job{Task: task, tag: d.jobCount, onFinish: onFinish}
	switch task.Activity {
	case workload.Preload:
		current.tag = cachedTag | uint64(task.File)<<2 | allKinds
	case workload.Recache:
		current.tag = cachedTag | uint64(task.File)<<2 | uint64(getFirstKind(task.Modes))
	}
	if d.jobs[current.tag] = current; task.Activity.IsSerial() {
		d.serialJobCount++
	}
	d.sendLock(current, scheduled)
}

func getFirstKind(modes workload.Modes) (kind resource.Kind) {
	for modes[kind] == resource.NoMode {
		kind++
	}
	return kind
}

func (d *driver) sendLock(current *job, scheduled time.Duration) {
	options := append(make([]loftlock.Option, 0, 5), loftlock.WithTag(current.tag), d.onQueued)
	if current.tag&cachedTag != 0 {
		options = append(options, d.onBlocking, loftlock.InlineNotifications())
	} else if current.IsTry {
		options = append(options, loftlock.NoWait())
	}
	if d.allowsDelegation {
		options = append(options, loftlock.AllowDelegation())
	}
	d.recordRequest(current, current.Modes, scheduled)
	request, err := d.client.LockFileAsync(loftlock.File{Path: d.formatName(current.File)}, toFileModes(current.Modes),
		d.onAnswer, options...)
	d.trackRequest(current, request, err)
}

// recordRequest tags the request's first record with its activity.
func (d *driver) recordRequest(current *job, modes workload.Modes, scheduled time.Duration) {
	now, activity := d.clock.Now(), current.Activity
	current.pendingModes, current.requestTime, current.locationCount = modes, now, 0
	for kind, mode := range modes {
		if mode != resource.NoMode {
			record := history.Record{
				Type: history.Request, Mode: mode, Tag: uint8(activity), Value: uint64(max(0, now-scheduled)),
			}
			record.AllowsDelegation = d.allowsDelegation
			d.record(now, current.tag, current.File, resource.Kind(kind), record)
			activity = 0
		}
	}
}

func (d *driver) trackRequest(current *job, request loftlock.Request, err error) {
	if err != nil {
		// Ending the job here would start the next one, without bound on a closed connection.
		d.schedule(d.clock.Now()+time.Millisecond, func(time.Duration) { d.applyFailure(current, err) })
	} else if current.CancelAfter > 0 {
		d.schedule(d.clock.Now()+current.CancelAfter, func(time.Duration) { request.Cancel() })
	}
}

func (d *driver) handleTicket(position loftlock.QueuePosition) {
	d.Lock()
	defer d.Unlock()
	if current := d.jobs[position.Tag]; current != nil {
		d.record(d.clock.Now(), current.tag, current.File, toResourceKind(position.Kind),
			history.Record{Type: history.Queued, Value: position.Ticket})
	}
}

func (d *driver) handleAnswer(result loftlock.Result) {
	d.Lock()
	defer d.Unlock()
	current := d.jobs[result.Tag]
	current.requestTime = 0
	if result.Err != nil {
		d.applyFailure(current, result.Err)
		return
	}
	if !current.isConverted {
		current.locks = result.Locks
	}
	now, path := d.clock.Now(), result.Lock.Path()
	for kind, mode := range current.pendingModes {
		if mode != resource.NoMode {
			record := history.Record{
				Type: history.Granted, Mode: mode, Tag: uint8(path), Value: current.locks[clientKinds[kind]].Sequence(),
			}
			d.record(now, current.tag, current.File, resource.Kind(kind), record)
		}
	}
	d.grantCount++
	d.messages.requests[GetLegCount(path)]++
	if path&loftlock.PathQueued != 0 {
		d.messages.countRelease(result.Lock) // for the ticket and its acknowledgement
	}
	switch {
	case current.tag&cachedTag != 0:
		d.finishJob(current, now)
	case current.Activity == workload.Scan:
		d.scannedFiles = append(d.scannedFiles, scannedFile{current.tag, current.File, current.locks})
		d.finishJob(current, now)
	case current.Hold == 0 || d.isSaturating:
		d.advanceJob(current, now)
	default:
		d.schedule(now+current.Hold, func(scheduled time.Duration) { d.advanceJob(current, scheduled) })
	}
}

func (d *driver) applyFailure(current *job, err error) {
	now, record := d.clock.Now(), history.Record{Type: history.Failed, Tag: history.FailureOther}
	refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err)
	switch {
	case isRefused:
		record.Tag, record.Value, d.lastError = history.FailureRefused, uint64(refusal.RetryAfter), err
	case errors.Is(err, loftlock.ErrWouldBlock):
		record.Tag = history.FailureWouldBlock
		d.messages.requests[2]++ // The path of a failure is unknown, and most masters are remote.
	case errors.Is(err, loftlock.ErrDeadlock):
		record.Tag = history.FailureDeadlock
	case errors.Is(err, context.Canceled):
		record.Tag = history.FailureCanceled
	default:
		d.lastError = err
	}
	for kind, mode := range current.pendingModes {
		if record.Mode = mode; mode != resource.NoMode {
			d.record(now, current.tag, current.File, resource.Kind(kind), record)
		}
	}
	switch {
	case isRefused && (current.Activity == workload.Preload ||
		current.Activity == workload.Recache && now+refusal.RetryAfter < d.trafficEnd):
		d.schedule(now+refusal.RetryAfter, func(scheduled time.Duration) { d.sendLock(current, scheduled) })
	case isRefused && current.onFinish != nil:
		d.schedule(now+refusal.RetryAfter, func(scheduled time.Duration) { d.releaseJob(current, scheduled) })
	default:
		d.releaseJob(current, now)
	}
}

// advanceJob runs the step that follows a hold time.
func (d *driver) advanceJob(current *job, scheduled time.Duration) {
	if current.isConverted || current.NextMode == resource.NoMode {
		d.releaseJob(current, scheduled)
		return
	}
	current.isConverted = true
	lock := current.locks[loftlock.Write]
	if !lock.Mode().Covers(toClientMode(current.NextMode)) {
		d.recordRequest(current, workload.SelectKind(resource.Write, current.NextMode), scheduled)
		request, err := lock.ConvertAsync(toClientMode(current.NextMode), d.onAnswer, d.onQueued)
		d.trackRequest(current, request, err)
		return
	}
	now := d.clock.Now()
	d.record(now, current.tag, current.File, resource.Write,
		history.Record{Type: history.Downgrade, Mode: current.NextMode})
	d.messages.countRelease(lock)
	if _, err := lock.ConvertAsync(toClientMode(current.NextMode), nil); err != nil || d.isSaturating {
		d.releaseJob(current, now)
		return
	}
	d.schedule(now+current.Hold, func(scheduled time.Duration) { d.releaseJob(current, scheduled) })
}

func (d *driver) releaseJob(current *job, now time.Duration) {
	if current.locks != (loftlock.FileLocks{}) {
		d.messages.countRelease(current.locks[clientKinds[getFirstKind(current.Modes)]])
		d.releaseLocks(current.tag, current.File, current.locks, current.Activity)
	}
	d.finishJob(current, now)
}

func (d *driver) releaseLocks(tag uint64, file workload.File, locks loftlock.FileLocks, activity workload.Activity) {
	now := d.clock.Now()
	for _, lock := range locks {
		if lock != nil {
			d.record(now, tag, file, toResourceKind(lock.Kind()),
				history.Record{Type: history.Release, Tag: uint8(activity)})
		}
	}
	if err := locks.UnlockAsync(); err != nil {
		d.lastError = err
	}
}

func (d *driver) finishJob(current *job, now time.Duration) {
	if delete(d.jobs, current.tag); current.Activity.IsSerial() {
		d.serialJobCount--
	}
	if current.onFinish != nil {
		current.onFinish(now)
	}
}

// handleBlocking gives up a held lock, and takes it again later, as a cache does.
func (d *driver) handleBlocking(lock *loftlock.Lock, _ loftlock.Mode) {
	d.Lock()
	defer d.Unlock()
	now, file := d.clock.Now(), workload.File(lock.Tag()&^cachedTag>>2)
	if lock.UnlockAsync() != nil {
		return // The notification is a repetition, or the connection has ended.
	}
	d.record(now, lock.Tag(), file, toResourceKind(lock.Kind()), history.Record{Type: history.Release})
	d.messages.countRelease(lock)
	d.messages.countRelease(lock) // for the blocking notification, which took the same path in reverse
	task := workload.Task{
		Activity: workload.Recache, File: file,
		Modes: workload.SelectKind(toResourceKind(lock.Kind()), history.ConvertMode(lock.Mode())),
	}
	if due := now + d.generator.GenerateRecacheDelay(); due < d.trafficEnd {
		d.schedule(due, func(scheduled time.Duration) { d.startJob(task, scheduled, nil) })
	}
}
