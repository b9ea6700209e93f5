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
	// workers holds the latest load process of each node, by index.
	workers  []*worker
	timeline load.Timeline
	events   *history.EventLog
	faultLog *history.Log[FaultRecord]
	random   *rand.Rand
	// unresponsiveNode, unless zero, is not asked for the cluster's status.
	unresponsiveNode int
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
	r := &runner{
		Options: options, random: rand.New(rand.NewPCG(options.Seed, ^uint64(0))),
		fenceTimes: make(map[int]time.Duration),
	}
	defer func() {
		hasFailed := err != nil || result.Err() != nil
		if hasFailed && ctx.Err() == nil && r.cluster != nil {
			options.Report("The history and the daemons' logs are in %s", options.Directory)
		} else if isTemporary {
			err = errors.Join(err, os.RemoveAll(options.Directory))
		}
	}()
	if err := r.runCluster(ctx, script); err != nil {
		return nil, err
	}
	options.Report("Checking the history")
	if result, err = Analyze(ctx, options.Directory, nil); err == nil {
		result.Settings, result.Variant = options.Cluster.Settings, options.Variant
		result.FenceTiming = options.Cluster.FenceTiming
	}
	return result, err
}

func createOutputDirectory(path string) error {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return fmt.Errorf("the output directory %s is not empty", path)
	}
	return os.MkdirAll(path, 0o755)
}

func (r *runner) runCluster(ctx context.Context, script func(*runner, context.Context) error) (err error) {
	if r.events, err = history.OpenLog[history.Event](filepath.Join(r.Directory,
		"cluster"+history.EventSuffix)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.events.Close()) }()
	if r.faultLog, err = history.OpenLog[FaultRecord](filepath.Join(r.Directory, "cluster"+faultSuffix)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.faultLog.Close()) }()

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
	startContext, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	if r.cluster, err = localcluster.Start(startContext, r.Cluster); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.killProcesses()) }()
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

// loadCluster starts the load processes and runs the phases before the traffic.
func (r *runner) loadCluster(ctx context.Context) error {
	for index := range r.NodeCount {
		worker, err := r.startWorker(index)
		if err != nil {
			return err
		}
		r.workers = append(r.workers, worker)
	}
	if err := r.waitForWorkers(ctx); err != nil {
		return err
	}
	r.Report("Taking the held locks on %d resources", r.ResourceCount)
	r.sendCommand(load.Command{Phase: load.Preload})
	if err := r.waitForWorkers(ctx); err != nil || !r.HasPlacements() {
		return err
	}
	r.Report("Moving groups to the scenario's masters")
	r.sendCommand(load.Command{Phase: load.Place})
	return r.waitForWorkers(ctx)
}

func (r *runner) startWorker(index int) (*worker, error) {
	options := load.Options{
		Plan: r.Plan, Index: index, SocketPath: r.cluster.GetSocketPath(index + 1), Directory: r.Directory,
	}
	return startWorker(r.loadBinary, options)
}

func (r *runner) sendCommand(command load.Command) {
	for _, worker := range r.workers {
		worker.send(command)
	}
}

// waitForWorkers waits for the end of the phase, and fails as soon as any load process does.
func (r *runner) waitForWorkers(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make(chan error)
	for _, worker := range r.workers {
		go func() { results <- worker.wait(ctx) }()
	}
	for range r.workers {
		if err := <-results; err != nil {
			cancel(err)
		}
	}
	return context.Cause(ctx)
}

// waitForSurvivors waits for the end of the phase, and drops the load processes
// that have ended. Analyze decides whether a fault accounts for them.
func (r *runner) waitForSurvivors(ctx context.Context) error {
	for _, worker := range r.workers {
		if err := worker.wait(ctx); err != nil && ctx.Err() == nil && r.cluster.IsRunning(worker.node) {
			r.Report("%v", err)
		}
	}
	r.workers = slices.DeleteFunc(r.workers, func(w *worker) bool { return !w.isRunning() })
	return context.Cause(ctx)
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
	for _, worker := range r.workers {
		_ = worker.input.Close() // It fails only if the process has exited.
	}
	for _, worker := range r.workers {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-worker.exited:
			if worker.exitErr != nil {
				r.Report("%v", worker.exitErr)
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
	for _, worker := range r.workers {
		// Each node has a loopback host of its own, on which a port that is free now stays free.
		host, _, _ := net.SplitHostPort(r.cluster.GetListenAddress(worker.node))
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return err
		}
		daemon.Addresses = append(daemon.Addresses, listener.Addr().String())
		if err := listener.Close(); err != nil {
			return err
		}
	}
	for index, worker := range r.workers {
		daemon.Index = index
		worker.send(load.Command{Phase: load.StartEcho, EchoDaemon: daemon})
	}
	if err := r.waitForWorkers(ctx); err != nil {
		return err
	}
	r.sendCommand(load.Command{Phase: load.Echo, Start: boottime.Now() + startDelay})
	return r.waitForWorkers(ctx)
}

// recordFences logs the fences that the local fence agent has confirmed since the last call.
func (r *runner) recordFences() {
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
	for _, worker := range r.workers {
		errs = append(errs, worker.sendSignal(syscall.SIGKILL))
	}
	for node := 1; node <= r.cluster.GetNodeCount(); node++ {
		errs = append(errs, r.cluster.PauseNode(node)) // so that none starts to fence the others
	}
	for node := 1; node <= r.cluster.GetNodeCount(); node++ {
		errs = append(errs, r.cluster.KillNode(node))
	}
	for _, worker := range r.workers {
		<-worker.exited
	}
	return errors.Join(append(errs, r.cluster.Close())...)
}

func sleepUntil(ctx context.Context, deadline time.Duration) error {
	return load.Sleep(ctx, deadline-boottime.Now())
}
