package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	// statusTimeout bounds the wait for a frozen daemon's status.
	statusTimeout = 5 * time.Second
)

// nodeLoad is the connection to one node, with its part of the workload and its files.
type nodeLoad struct {
	process    *process
	options    Options
	index      int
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

// startNodeLoad connects to the daemon of assignment and creates the node's files. The caller must call close.
func startNodeLoad(ctx context.Context, options Options, assignment Assignment, nodeNumbers []uint32) (_ *nodeLoad, err error) {
	n := &nodeLoad{options: options, index: assignment.Index, nodeNumbers: nodeNumbers, clock: options.makeClock()}
	if n.client, err = loftlock.Dial(ctx, assignment.SocketPath); err != nil {
		return nil, err
	}
	var cancel context.CancelCauseFunc
	n.ctx, cancel = context.WithCancelCause(ctx)
	go func() {
		<-n.client.Done()
		cancel(n.client.Err())
	}()
	if n.index < 0 {
		n.index = slices.Index(nodeNumbers, n.client.Node())
	}
	if n.index < 0 || n.index >= options.NodeCount {
		err = fmt.Errorf("the index is %d: expected 0 to %d", n.index, options.NodeCount-1)
	} else {
		err = n.startRecording(assignment == options.Nodes[0])
	}
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	return n, nil
}

// startRecording creates the files. isFirst is set for the first node of the process.
func (n *nodeLoad) startRecording(isFirst bool) (err error) {
	n.population = workload.NewPopulation(n.options.Spec, n.index)
	n.pathPrefix = filepath.Join(n.options.Directory, fmt.Sprintf("node-%d.%d", n.client.Node(), os.Getpid()))
	if n.options.ClockServer != "" {
		if err := n.followReferenceClock(); err != nil {
			return err
		}
	}
	if n.recorder, err = history.Create(n.pathPrefix+history.SessionSuffix, n.describeSession()); err != nil {
		return err
	}
	if n.events, err = history.OpenLog[history.Event](n.pathPrefix + history.EventSuffix); err != nil {
		return err
	}
	if n.samples, err = history.OpenLog[Sample](n.pathPrefix + SampleSuffix); err != nil {
		return err
	}
	if n.locations, err = history.OpenLog[Location](n.pathPrefix + LocationSuffix); err != nil {
		return err
	}
	generator := workload.NewGenerator(n.population)
	if n.driver, err = startDriver(n.clock, n.client, n.recorder, generator, n.options.AllowsDelegation); err != nil {
		return err
	}
	if isFirst { // The queries of all nodes would add to the overload of a large cluster that delays their requests.
		n.observers.Go(func() { n.recordLocations(n.ctx) })
	}
	// Otherwise the events of a fleet's loss would grow with the square of its size.
	if isFirst || !n.options.IsWorker(n.index) {
		changes, err := n.client.WatchMembership(n.ctx)
		if err != nil {
			return err
		}
		n.observers.Go(func() { n.recordFences(changes) })
	}
	suspensions, err := n.client.WatchSuspension(n.ctx)
	if err != nil {
		return err
	}
	n.observers.Go(func() { n.recordSuspensions(suspensions) })
	if n.pausesPolicy() {
		err = n.client.PauseRemastering(n.ctx)
	}
	n.recordSample(n.ctx, MarkIdle)
	n.observers.Go(func() {
		for Sleep(n.ctx, n.options.GetSampleInterval()) == nil {
			n.recordSample(n.ctx, "")
		}
	})
	return err
}

// pausesPolicy reports whether this process keeps the policy from undoing the scenario's placement.
func (n *nodeLoad) pausesPolicy() bool {
	return n.options.Scenario == workload.Footprint && n.index == 0
}

func (n *nodeLoad) describeSession() history.Session {
	return history.Session{
		Node: n.client.Node(), Start: n.clock.Now(),
		ClockUncertainty: n.options.ClockUncertainty, FenceStopsClients: n.options.FenceStopsClients,
	}
}

func (n *nodeLoad) recordFences(changes <-chan loftlock.MembershipEvent) {
	for change := range changes {
		if change.Type == string(history.EventFenced) {
			n.events.Append(history.Event{
				Type: history.EventFenced, Time: n.clock.Now(), Node: change.Node,
				Incarnation: change.Incarnation, Observer: n.client.Node(), Epoch: change.Epoch,
			})
		}
	}
}

func (n *nodeLoad) recordSuspensions(changes <-chan bool) {
	for isSuspended := range changes {
		if isSuspended && n.client.Err() == nil {
			n.events.Append(history.Event{Type: history.EventSuspended, Time: n.clock.Now(), Node: n.client.Node()})
		}
	}
}

// recordSample records the node's status, unless the daemon does not answer.
func (n *nodeLoad) recordSample(ctx context.Context, mark Mark) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := n.client.GetNodeStatus(ctx)
	if err != nil || status.Engine == nil || status.Process == nil {
		return
	}
	now := n.clock.Now()
	status.Engine.HotGroups = nil
	n.samples.Append(Sample{
		Time: now, Mark: mark, NodeStatus: status,
		LoadCPUSeconds: readCPUTime(os.Getpid()).Seconds() / float64(len(n.options.Nodes)),
	})
	n.events.Append(history.Event{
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

func (n *nodeLoad) runPhase(command Command) (err error) {
	switch command.Phase {
	case Preload:
		err = n.process.preloadNode(n)
	case Place:
		err = n.placeGroups(n.ctx)
	case Traffic:
		err = n.runTraffic(n.ctx, command.Start)
	case Audit:
		err = n.auditLocks(n.ctx)
	case StartEcho:
		n.echo, err = startEchoProcess(n.ctx, command.EchoDaemon, n.client.Node())
	case Echo:
		err = n.measureEcho(n.ctx, command.Start)
	default:
		err = errors.New("unknown phase")
	}
	if err != nil {
		return fmt.Errorf("node %d, phase %s: %w", n.client.Node(), command.Phase, err)
	}
	return nil
}

// close records the end of the session and closes the connection.
func (n *nodeLoad) close() error {
	var errs []error
	if n.echo != nil {
		n.echo.stop()
	}
	ending := history.Lost
	if n.driver != nil {
		// After an interruption, unanswered requests prove nothing.
		if n.recordSample(n.ctx, MarkFinal); n.ctx.Err() == nil {
			ending = history.Closed
		} else if n.client.Err() == nil {
			ending = history.Killed
		}
		if n.pausesPolicy() && n.client.Err() == nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(n.ctx), statusTimeout)
			errs = append(errs, n.client.ResumeRemastering(ctx))
			cancel()
		}
		errs = append(errs, n.driver.close())
		n.driver.Lock()
		n.driver.markAlive()
		errs = append(errs, n.recorder.Close(ending))
		n.driver.Unlock()
	} else if n.recorder != nil {
		errs = append(errs, n.recorder.Close(history.Killed))
	}
	errs = append(errs, n.client.Close())
	n.observers.Wait()
	if n.events != nil {
		errs = append(errs, n.events.Close())
	}
	if n.samples != nil {
		errs = append(errs, n.samples.Close())
	}
	if n.locations != nil {
		errs = append(errs, n.locations.Close())
	}
	if n.clockReference != nil {
		errs = append(errs, n.clockReference.Close())
	}
	if n.clockSamples != nil {
		errs = append(errs, n.clockSamples.Close())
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
