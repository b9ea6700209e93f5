package fence

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// slotCount bounds the programs for servers, and separately those for workers.
	slotCount = 256
	// clusterLabsSlotCount slots go to a ClusterLabs agent, whose interpreter takes about 30 MB.
	clusterLabsSlotCount = 4
	// maxPromptJobCount jobs of workers may be submitted together without counting as a mass failure.
	maxPromptJobCount = 16
	// maxBisectionTime bounds the time for which the failed runs of a batch are repeated in halves.
	maxBisectionTime = 10 * time.Second
)

// Job is one attempt to run a dead member's fence agents or the post-fence command.
type Job struct {
	// IsPostFence selects the post-fence command instead of the agents.
	IsPostFence bool
	Config      Config
	Target      Target
	// IsWorker and IsRetry select the job's queue.
	IsWorker, IsRetry bool
}

// Run runs the job's programs, and kills them if ctx ends.
func (j Job) Run(ctx context.Context) error {
	if j.IsPostFence {
		return RunPostFenceCommand(ctx, j.Config, j.Target)
	}
	return RunAgents(ctx, j.Config, j.Target)
}

// canShareRun reports whether one run of the devices can do both j and other.
func (j *Job) canShareRun(other *Job) bool {
	return !j.IsPostFence && !other.IsPostFence && j.Config.BatchSize == other.Config.BatchSize &&
		reflect.DeepEqual(j.Config.Devices, other.Config.Devices)
}

// The queues of an Executor, in the order of their priority.
const (
	queueServers = iota
	queueWorkers
	queueMassFailure
	queueRetries
	queueCount
)

// slotLimits bounds the slots of each queue of workers together with those of the later queues.
// So programs that hang leave some slots to the jobs with a higher priority.
var slotLimits = [queueCount]int{queueWorkers: slotCount, queueMassFailure: slotCount * 7 / 8, queueRetries: slotCount / 2}

// batch is the jobs of one run.
type batch struct {
	jobs       []Job
	queueIndex int
	// failedTime is the duration of the earlier runs that have failed for these jobs.
	failedTime time.Duration
	// cancel is nil until the batch runs.
	cancel context.CancelFunc
}

func (b *batch) countSlots() int {
	if !b.jobs[0].IsPostFence && slices.ContainsFunc(b.jobs[0].Config.Devices, Device.isClusterLabsAgent) {
		return clusterLabsSlotCount
	}
	return 1
}

func (b *batch) hasFailedSlowly() bool {
	return b.failedTime >= maxBisectionTime ||
		slices.ContainsFunc(b.jobs[0].Config.Devices, func(device Device) bool { return b.failedTime >= device.getTimeout() })
}

// mergeJobs returns the job that does all of b.
func (b *batch) mergeJobs() Job {
	merged := b.jobs[0]
	if merged.Config.BatchSize > 1 && !merged.IsPostFence { // A program must not rely on a field that a longer batch lacks.
		machineIDs := make([]string, len(b.jobs))
		for index := range b.jobs {
			machineIDs[index] = b.jobs[index].Target.MachineID
		}
		merged.Target = Target{MachineID: strings.Join(machineIDs, ",")}
	}
	return merged
}

// Executor runs jobs, a bounded number at a time, and in batches where their Config allows it.
// A batch that fails is run again in halves, or for each machine if it fails slowly, so that one machine's failure
// delays the others by about one run. It is safe for concurrent use.
type Executor struct {
	ctx    context.Context
	run    func(context.Context, Job) error
	finish func(Job, error)
	tasks  sync.WaitGroup

	mutex      sync.Mutex
	queues     [queueCount][]*batch
	usedCounts [queueCount]int
	// batches and isCanceled are indexed by the incarnations of the unfinished jobs.
	batches    map[uint64]*batch
	isCanceled map[uint64]bool
}

// NewExecutor returns an Executor that calls finish once for each job, after its programs have ended, from a goroutine
// of its own. When ctx ends, it kills the running programs and drops the queued jobs.
func NewExecutor(ctx context.Context, finish func(Job, error)) *Executor {
	run := func(ctx context.Context, job Job) error { return job.Run(ctx) }
	return &Executor{ctx: ctx, run: run, finish: finish, batches: map[uint64]*batch{}, isCanceled: map[uint64]bool{}}
}

// Submit queues jobs, whose targets have no unfinished job.
func (e *Executor) Submit(jobs []Job) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var open []*batch
	for _, job := range jobs {
		queueIndex := selectQueue(&job, len(jobs))
		index := slices.IndexFunc(open, func(b *batch) bool { return b.queueIndex == queueIndex && b.jobs[0].canShareRun(&job) })
		if index < 0 {
			index, open = len(open), append(open, &batch{queueIndex: queueIndex})
			e.queues[queueIndex] = append(e.queues[queueIndex], open[index])
		}
		b := open[index]
		b.jobs, e.batches[job.Target.Incarnation] = append(b.jobs, job), b
		if job.IsPostFence || len(b.jobs) >= job.Config.BatchSize {
			open = slices.Delete(open, index, index+1)
		}
	}
	e.startBatches()
}

func selectQueue(job *Job, submittedCount int) int {
	switch {
	case !job.IsWorker:
		return queueServers
	case job.IsRetry:
		return queueRetries
	case submittedCount > maxPromptJobCount:
		return queueMassFailure
	}
	return queueWorkers
}

// Cancel ends the job against incarnation, if there is one. The other jobs of its batch run again.
func (e *Executor) Cancel(incarnation uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch b := e.batches[incarnation]; {
	case b == nil:
	case b.cancel != nil:
		e.isCanceled[incarnation] = true
		b.cancel()
	default:
		index := slices.IndexFunc(b.jobs, func(job Job) bool { return job.Target.Incarnation == incarnation })
		e.finishJob(b.jobs[index], context.Canceled)
		b.jobs = slices.Delete(b.jobs, index, index+1)
	}
}

// Wait returns once no program runs. The context must have ended.
func (e *Executor) Wait() { e.tasks.Wait() }

func (e *Executor) finishJob(job Job, err error) {
	delete(e.batches, job.Target.Incarnation)
	delete(e.isCanceled, job.Target.Incarnation)
	e.tasks.Go(func() { e.finish(job, err) })
}

func (e *Executor) hasSlots(b *batch) bool {
	if b.queueIndex == queueServers {
		return e.usedCounts[queueServers]+b.countSlots() <= slotCount
	}
	usedCount := b.countSlots()
	for index := queueCount - 1; index >= queueWorkers; index-- {
		if usedCount += e.usedCounts[index]; index <= b.queueIndex && usedCount > slotLimits[index] {
			return false
		}
	}
	return true
}

func (e *Executor) startBatches() {
	for index := range e.queues {
		for queue := &e.queues[index]; len(*queue) > 0 && e.ctx.Err() == nil; *queue = (*queue)[1:] {
			b := (*queue)[0]
			if len(b.jobs) == 0 { // All were canceled.
				continue
			} else if !e.hasSlots(b) {
				break
			}
			var ctx context.Context
			ctx, b.cancel = context.WithCancel(e.ctx)
			e.usedCounts[index] += b.countSlots()
			e.tasks.Go(func() {
				startTime := time.Now()
				err := e.run(ctx, b.mergeJobs())
				if ctx.Err() == nil {
					b.failedTime += time.Since(startTime)
				}
				e.finishBatch(b, err)
			})
		}
	}
}

func (e *Executor) finishBatch(b *batch, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	b.cancel()
	e.usedCounts[b.queueIndex] -= b.countSlots()
	var remaining []Job
	for _, job := range b.jobs {
		if err == nil || len(b.jobs) == 1 || e.isCanceled[job.Target.Incarnation] {
			e.finishJob(job, err)
		} else {
			remaining = append(remaining, job)
		}
	}
	partLength := max(1, (len(remaining)+1)/2)
	if b.hasFailedSlowly() {
		partLength = 1
	}
	for part := range slices.Chunk(remaining, partLength) {
		repeated := &batch{jobs: part, queueIndex: b.queueIndex, failedTime: b.failedTime}
		e.queues[b.queueIndex] = append(e.queues[b.queueIndex], repeated)
		for _, job := range part {
			e.batches[job.Target.Incarnation] = repeated
		}
	}
	e.startBatches()
}
