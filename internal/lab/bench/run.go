package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// startDelay lets every load process read a command before its phase starts.
	startDelay = 200 * time.Millisecond
	// clusterTimeout bounds the start of the cluster, and its return to health after a fault.
	clusterTimeout = 90 * time.Second
	// After a fence that is set to take longer than maxPromisedFenceDuration, the resumption promise counts from its end.
	maxPromisedFenceDuration = 20 * time.Second
	pollInterval             = 100 * time.Millisecond
	faultSuffix              = ".faults"
)

// runner supervises one run on a local cluster.
type runner struct {
	Options
	cluster *localcluster.Cluster
	// loadBinary is the executable of the load processes.
	loadBinary string
	// clock is the history's.
	clock    history.Clock
	losses   []loss
	joinLog  *history.Log[joinRecord]
	timeline load.Timeline
	events   *history.EventLog
	faultLog *history.Log[FaultRecord]
	random   *rand.Rand
	// unresponsiveNode, unless zero, is not asked for the cluster's status.
	unresponsiveNode int

	// mutex guards the rest while workers are replaced.
	mutex sync.Mutex
	// processes holds the load processes, and latestProcesses the latest one by node number.
	processes       []*loadProcess
	latestProcesses map[int]*loadProcess
	// fenceTimes holds the last fence of each node that is in the event log.
	fenceTimes map[int]time.Duration
}

// Run starts a local cluster, runs options on it, stops it and checks the
// history. A violation is part of the Result, not an error.
func Run(ctx context.Context, options Options) (*Result, error) {
	return runScript(ctx, options, (*runner).runScenario)
}

// runScript is Run with script in place of the scenario's own events. It is called when the traffic starts.
func runScript(
	ctx context.Context, options Options, script func(*runner, context.Context) error,
) (result *Result, err error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	isTemporary := options.Directory == ""
	if isTemporary {
		options.Directory, err = os.MkdirTemp("", "loftlock-bench-")
	} else {
		err = createOutputDirectory(options.Directory)
	}
	if err != nil {
		return nil, err
	}
	r := newRunner(options)
	defer func() {
		hasFailed := err != nil || result.Err() != nil
		if hasFailed && ctx.Err() == nil && r.cluster != nil {
			options.Report("The history and the daemons' logs are in %s", options.Directory)
		} else if isTemporary {
			err = errors.Join(err, os.RemoveAll(options.Directory))
		}
	}()
	if err := r.runCluster(ctx, func() error { return r.runPhases(ctx, script) }); err != nil {
		return nil, err
	}
	options.Report("Checking the history")
	if result, err = Analyze(ctx, options.Directory, nil); err == nil {
		result.Settings, result.Variant = options.Cluster.Settings, options.Variant
		result.FenceTiming = options.Cluster.FenceTiming
	}
	return result, err
}

func newRunner(options Options) *runner {
	return &runner{
		Options: options, random: rand.New(rand.NewPCG(options.Seed, ^uint64(0))), losses: options.planLosses(),
		latestProcesses: make(map[int]*loadProcess), fenceTimes: make(map[int]time.Duration),
	}
}

func createOutputDirectory(path string) error {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return fmt.Errorf("the output directory %s is not empty", path)
	}
	return os.MkdirAll(path, 0o755)
}

// runCluster starts the daemons, calls run, and ends all processes.
func (r *runner) runCluster(ctx context.Context, run func() error) (err error) {
	if r.events, err = history.OpenLog[history.Event](filepath.Join(r.Directory,
		"cluster"+history.EventSuffix)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.events.Close()) }()
	if r.faultLog, err = history.OpenLog[FaultRecord](filepath.Join(r.Directory, "cluster"+faultSuffix)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.faultLog.Close()) }()
	if r.joinLog, err = history.OpenLog[joinRecord](filepath.Join(r.Directory, "cluster"+joinSuffix)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.joinLog.Close()) }()
	r.Cluster.OnServing = func(node int, elapsed time.Duration) {
		now := r.clock.Now()
		r.joinLog.Append(joinRecord{Node: uint32(node), Start: now - elapsed, End: now})
	}

	if len(r.Cluster.NodeMemoryCaps) > 0 {
		r.Report("Starting %d nodes with unequal caps", r.NodeCount)
	} else {
		r.Report("Starting %d nodes with a cap of %s", r.NodeCount, bytesize.Format(r.Cluster.MemoryCap))
	}
	r.Cluster.Directory = filepath.Join(r.Directory, "cluster")
	r.loadBinary = r.Cluster.Binary
	if r.loadBinary == "" {
		r.loadBinary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if r.DaemonBinary != "" {
		r.Cluster.Binary, r.Cluster.IsOtherVersion = r.DaemonBinary, true
	}
	startTimeout := clusterTimeout
	if r.Schedule != nil {
		startTimeout = time.Duration(r.Schedule.Start.UnixNano()) - r.clock.Now()
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if r.cluster, err = localcluster.Start(startContext, r.Cluster); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.killProcesses()) }()
	for _, nodes := range r.groupNodes(slices.DeleteFunc(r.cluster.ListLocalNodes(), func(node int) bool { return node > r.NodeCount })) {
		if err := r.addLoadProcess(nodes, false); err != nil {
			return err
		}
	}
	return run()
}

// runPhases lets the load processes run each phase together, and calls script when the traffic starts.
func (r *runner) runPhases(ctx context.Context, script func(*runner, context.Context) error) error {
	if err := r.loadCluster(ctx); err != nil {
		return err
	}
	r.Report("Running %s traffic for %v", r.Scenario, r.Warmup+r.Duration)
	r.timeline = load.Timeline{Plan: r.Plan, TrafficStart: boottime.Now() + startDelay}
	r.sendCommand(load.Command{Phase: load.Traffic, Start: r.timeline.TrafficStart})
	if err := script(r, ctx); err != nil {
		return err
	}
	return r.finishRun(ctx)
}

// loadCluster runs the phases before the traffic.
func (r *runner) loadCluster(ctx context.Context) error {
	if err := r.waitForLoadProcesses(ctx); err != nil {
		return err
	}
	r.Report("Taking the held locks on %d resources", r.ResourceCount)
	r.sendCommand(load.Command{Phase: load.Preload})
	if err := r.waitForLoadProcesses(ctx); err != nil || !r.HasPlacements() {
		return err
	}
	r.Report("Moving groups to the scenario's masters")
	r.sendCommand(load.Command{Phase: load.Place})
	return r.waitForLoadProcesses(ctx)
}

func (r *runner) sendCommand(command load.Command) {
	for _, process := range r.processes {
		process.send(command)
	}
}

// waitForLoadProcesses waits for the end of the phase, and fails as soon as any load process does.
func (r *runner) waitForLoadProcesses(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make(chan error)
	for _, process := range r.processes {
		go func() { results <- process.wait(ctx) }()
	}
	for range r.processes {
		if err := <-results; err != nil {
			cancel(err)
		}
	}
	return context.Cause(ctx)
}

// waitForSurvivors waits for the end of the phase, and drops the load processes
// that have ended. Analyze decides whether a fault accounts for them.
func (r *runner) waitForSurvivors(ctx context.Context) error {
	for _, process := range r.processes {
		if err := process.wait(ctx); err != nil && ctx.Err() == nil && r.isExpectedToRun(process) {
			r.Report("%v", err)
		}
	}
	r.processes = slices.DeleteFunc(r.processes, func(w *loadProcess) bool { return !w.isRunning() })
	return context.Cause(ctx)
}

// isExpectedToRun reports whether the runner has not killed process, and one of its daemons runs.
func (r *runner) isExpectedToRun(process *loadProcess) bool {
	return !process.isKilled.Load() && slices.ContainsFunc(process.nodes, r.cluster.IsRunning)
}

// finishRun runs the phases after the traffic, and lets the load processes close their sessions.
func (r *runner) finishRun(ctx context.Context) error {
	if err := r.waitForSurvivors(ctx); err != nil {
		return err
	}
	r.sendCommand(load.Command{Phase: load.Audit})
	if err := r.waitForSurvivors(ctx); err != nil {
		return err
	}
	if r.EchoDuration > 0 {
		if err := r.measureEcho(ctx); err != nil {
			return err
		}
	}
	r.recordFences()
	for _, process := range r.processes {
		_ = process.input.Close() // It fails only if the process has exited.
	}
	for _, process := range r.processes {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-process.exited:
			if process.exitErr != nil {
				r.Report("%v", process.exitErr)
			}
		}
	}
	return nil
}

func (r *runner) measureEcho(ctx context.Context) error {
	r.Report("Measuring the echo floor for %v", r.EchoDuration)
	daemon := load.EchoDaemon{
		KeyFile: filepath.Join(r.Cluster.Directory, "echo.key"), SocketDirectory: r.Cluster.Directory,
	}
	if err := config.NewKey().Write(daemon.KeyFile); err != nil {
		return err
	}
	for node := 1; node <= r.NodeCount; node++ {
		if !r.cluster.IsRunning(node) || !r.getLoadProcess(node).isRunning() {
			continue
		}
		// Each node has a loopback host of its own, on which a port that is free now stays free.
		host, _, _ := net.SplitHostPort(r.cluster.GetListenAddress(node))
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return err
		}
		daemon.Nodes = append(daemon.Nodes, uint32(node))
		daemon.Addresses = append(daemon.Addresses, listener.Addr().String())
		if err := listener.Close(); err != nil {
			return err
		}
	}
	r.sendCommand(load.Command{Phase: load.StartEcho, EchoDaemon: daemon})
	if err := r.waitForLoadProcesses(ctx); err != nil {
		return err
	}
	r.sendCommand(load.Command{Phase: load.Echo, Start: boottime.Now() + startDelay})
	return r.waitForLoadProcesses(ctx)
}

// recordFences logs the fences that the local fence agent has confirmed since the last call.
func (r *runner) recordFences() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for node := 1; node <= r.NodeCount; node++ {
		if fenceTime, isFenced := r.cluster.GetFenceTime(node); isFenced && fenceTime != r.fenceTimes[node] {
			r.fenceTimes[node] = fenceTime
			r.events.Append(history.Event{Type: history.EventFenced, Time: fenceTime, Node: uint32(node)})
			if r.getFenceDuration() > maxPromisedFenceDuration {
				r.events.Append(history.Event{Type: history.EventOutage, Time: fenceTime, End: fenceTime})
			}
		}
	}
}

// killProcesses ends the run's processes. A drain would only move groups that nobody needs.
func (r *runner) killProcesses() error {
	var errs []error
	for _, process := range r.processes {
		errs = append(errs, process.sendSignal(syscall.SIGKILL))
	}
	nodes := r.cluster.ListLocalNodes()
	// The pause keeps each from starting to fence the others.
	errs = append(errs, forEachNode(nodes, r.cluster.PauseNode), forEachNode(nodes, r.cluster.KillNode))
	for _, process := range r.processes {
		<-process.exited
	}
	return errors.Join(append(errs, r.cluster.Close())...)
}

func (r *runner) sleepUntil(ctx context.Context, deadline time.Duration) error {
	return load.Sleep(ctx, deadline-r.clock.Now())
}

// forEachNode calls function for all nodes concurrently.
func forEachNode(nodes []int, function func(node int) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = function(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}
