package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	sampleInterval = 500 * time.Millisecond
	// statusTimeout bounds the wait for a frozen daemon's status.
	statusTimeout = 5 * time.Second
	// garbageBytes may accumulate, beyond the size of the live heap, before a collection.
	garbageBytes = 64 << 20
	// minHeapBytes is the live heap that the runtime assumes for a smaller one.
	minHeapBytes = 4 << 20
)

// Process is a connected load process. A program runs at most one, because it
// tunes the Go runtime.
type Process struct {
	options    Options
	clock      history.Clock
	client     *loftlock.Client
	population *workload.Population
	// nodeNumbers holds the node number of each index of the workload.
	nodeNumbers []uint32
	pathPrefix  string

	recorder  *history.Writer
	driver    *driver
	events    *history.EventLog
	samples   *history.Log[Sample]
	locations *history.Log[Location]
	// clockReference and clockSamples are nil without Options.ClockServer.
	clockReference *clockReference
	clockSamples   *history.Log[history.ClockSample]
	// ctx ends with the connection, and observers holds the goroutines that use it.
	ctx       context.Context
	observers sync.WaitGroup

	measuredMessages messageMix
	echo             *echoProcess
}

// Start connects to the daemon and creates the process's files. The caller must call Close.
func Start(ctx context.Context, options Options) (_ *Process, err error) {
	// With a second processor, each wake-up would also wake a thread that looks for work.
	runtime.GOMAXPROCS(1)
	p := &Process{options: options, clock: options.makeClock()}
	if p.client, err = loftlock.Dial(ctx, options.SocketPath); err != nil {
		return nil, err
	}
	var cancel context.CancelCauseFunc
	p.ctx, cancel = context.WithCancelCause(ctx)
	go func() {
		<-p.client.Done()
		cancel(p.client.Err())
	}()
	if err := errors.Join(p.identifyNodes(), os.MkdirAll(options.Directory, 0o755)); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if err := p.startRecording(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// identifyNodes maps the indexes of the workload to the cluster's members.
func (p *Process) identifyNodes() error {
	// With an index the nodes are numbered from 1, because a status request from
	// every node costs the square of the node count in messages.
	if p.options.Index >= 0 && p.options.Index < p.options.NodeCount {
		for index := range p.options.NodeCount {
			p.nodeNumbers = append(p.nodeNumbers, uint32(index+1))
		}
		return nil
	}
	status, err := p.client.GetStatus(p.ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		p.nodeNumbers = append(p.nodeNumbers, node.Node)
	}
	if len(p.nodeNumbers) != p.options.NodeCount {
		return fmt.Errorf("the cluster has %d members, and the workload is for %d nodes",
			len(p.nodeNumbers), p.options.NodeCount)
	}
	if p.options.Index < 0 {
		p.options.Index = slices.Index(p.nodeNumbers, p.client.Node())
	}
	if p.options.Index < 0 || p.options.Index >= p.options.NodeCount {
		return fmt.Errorf("the index is %d: expected 0 to %d", p.options.Index, p.options.NodeCount-1)
	}
	return nil
}

func (p *Process) startRecording() (err error) {
	p.population = workload.NewPopulation(p.options.Spec, p.options.Index)
	p.pathPrefix = filepath.Join(p.options.Directory, fmt.Sprintf("node-%d.%d", p.client.Node(), os.Getpid()))
	if p.options.ClockServer != "" {
		if err := p.followReferenceClock(); err != nil {
			return err
		}
	}
	if p.recorder, err = history.Create(p.pathPrefix+history.SessionSuffix, p.describeSession()); err != nil {
		return err
	}
	if p.events, err = history.OpenLog[history.Event](p.pathPrefix + history.EventSuffix); err != nil {
		return err
	}
	if p.samples, err = history.OpenLog[Sample](p.pathPrefix + SampleSuffix); err != nil {
		return err
	}
	if p.locations, err = history.OpenLog[Location](p.pathPrefix + LocationSuffix); err != nil {
		return err
	}
	generator := workload.NewGenerator(p.population)
	if p.driver, err = startDriver(p.clock, p.client, p.recorder, generator, p.options.AllowsDelegation); err != nil {
		return err
	}
	p.observers.Go(func() { p.recordLocations(p.ctx) })
	changes, err := p.client.WatchMembership(p.ctx)
	if err != nil {
		return err
	}
	p.observers.Go(func() { p.recordFences(changes) })
	suspensions, err := p.client.WatchSuspension(p.ctx)
	if err != nil {
		return err
	}
	p.observers.Go(func() { p.recordSuspensions(suspensions) })
	if p.pausesPolicy() {
		err = p.client.PauseRemastering(p.ctx)
	}
	p.recordSample(p.ctx, MarkIdle)
	p.observers.Go(func() {
		for Sleep(p.ctx, sampleInterval) == nil {
			p.recordSample(p.ctx, "")
		}
	})
	return err
}

// pausesPolicy reports whether this process keeps the policy from undoing the scenario's placement.
func (p *Process) pausesPolicy() bool {
	return p.options.Scenario == workload.Footprint && p.options.Index == 0
}

func (p *Process) describeSession() history.Session {
	return history.Session{
		Node: p.client.Node(), Start: p.clock.Now(),
		ClockUncertainty: p.options.ClockUncertainty, FenceStopsClients: p.options.FenceStopsClients,
	}
}

func (p *Process) recordFences(changes <-chan loftlock.MembershipEvent) {
	for change := range changes {
		if change.Type == string(history.EventFenced) {
			p.events.Append(history.Event{
				Type: history.EventFenced, Time: p.clock.Now(), Node: change.Node,
				Incarnation: change.Incarnation, Observer: p.client.Node(), Epoch: change.Epoch,
			})
		}
	}
}

func (p *Process) recordSuspensions(changes <-chan bool) {
	for isSuspended := range changes {
		if isSuspended && p.client.Err() == nil {
			p.events.Append(history.Event{Type: history.EventSuspended, Time: p.clock.Now(), Node: p.client.Node()})
		}
	}
}

// recordSample records the node's status, unless the daemon does not answer.
func (p *Process) recordSample(ctx context.Context, mark Mark) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := p.client.GetNodeStatus(ctx)
	if err != nil || status.Engine == nil || status.Process == nil {
		return
	}
	now := p.clock.Now()
	status.Engine.HotGroups = nil
	p.samples.Append(Sample{
		Time: now, Mark: mark, NodeStatus: status, LoadCPUSeconds: readCPUTime(os.Getpid()).Seconds(),
	})
	p.events.Append(history.Event{
		Type: history.EventMemory, Time: now, Node: status.Node, PeakBytes: status.Engine.PeakBytes,
		CapBytes: status.Engine.CapBytes,
	})
}

// readCPUTime returns the CPU time of all threads of process pid, or zero if it is gone.
func readCPUTime(pid int) time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var reading unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

// RunPhase runs one phase.
func (p *Process) RunPhase(command Command) (err error) {
	switch command.Phase {
	case Preload:
		err = p.preloadLocks(p.ctx)
		deferCollections()
	case Place:
		err = p.placeGroups(p.ctx)
	case Traffic:
		err = p.runTraffic(p.ctx, command.Start)
	case Audit:
		err = p.auditLocks(p.ctx)
	case StartEcho:
		p.echo, err = startEchoProcess(p.ctx, command.EchoDaemon)
	case Echo:
		err = p.measureEcho(p.ctx, command.Start)
	default:
		err = errors.New("unknown phase")
	}
	if err != nil {
		return fmt.Errorf("node %d, phase %s: %w", p.client.Node(), command.Phase, err)
	}
	return nil
}

// deferCollections collects garbage now and rarely afterwards,
// because marking a million held locks would count as lock latency.
func deferCollections() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetGCPercent(100 + int(100*garbageBytes/max(statistics.HeapAlloc, minHeapBytes)))
}

// Close records the end of the session and closes the connection.
func (p *Process) Close() error {
	var errs []error
	if p.echo != nil {
		p.echo.stop()
	}
	ending := history.Lost
	if p.driver != nil {
		// After an interruption, unanswered requests prove nothing.
		if p.recordSample(p.ctx, MarkFinal); p.ctx.Err() == nil {
			ending = history.Closed
		} else if p.client.Err() == nil {
			ending = history.Killed
		}
		if p.pausesPolicy() && p.client.Err() == nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), statusTimeout)
			errs = append(errs, p.client.ResumeRemastering(ctx))
			cancel()
		}
		errs = append(errs, p.driver.close())
		p.driver.Lock()
		p.driver.markAlive()
		errs = append(errs, p.recorder.Close(ending))
		p.driver.Unlock()
	} else if p.recorder != nil {
		errs = append(errs, p.recorder.Close(history.Killed))
	}
	errs = append(errs, p.client.Close())
	p.observers.Wait()
	if p.events != nil {
		errs = append(errs, p.events.Close())
	}
	if p.samples != nil {
		errs = append(errs, p.samples.Close())
	}
	if p.locations != nil {
		errs = append(errs, p.locations.Close())
	}
	if p.clockReference != nil {
		errs = append(errs, p.clockReference.Close())
	}
	if p.clockSamples != nil {
		errs = append(errs, p.clockSamples.Close())
	}
	return errors.Join(errs...)
}

func writeLog[T any](path string, value T) error {
	log, err := history.OpenLog[T](path)
	if err != nil {
		return err
	}
	log.Append(value)
	return log.Close()
}
