// Package daemon runs one node: it connects the lock engine to client sockets,
// peer connections and membership.
//
// One goroutine runs the event loop. The engine, the mesh and the clients are
// guarded by Daemon.mutex, which that goroutine holds except while it waits.
// Other goroutines reach them through Loop.Post, or take the mutex with runInline.
// Nothing that can block, such as a disk or membership's runner, is called under it.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/membership/runner"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/sys/logqueue"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ErrStopped reports a call on a daemon that has stopped.
var ErrStopped = errors.New("the daemon has stopped")

// Options holds what a Config does not say.
type Options struct {
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// IsRestartable lets the node's next daemon adopt the clients' locks. The cluster then waits for it after an exit.
	IsRestartable bool
	// Version is what the status reports. The default is the result of ReadModuleVersion.
	Version string
}

// Daemon is one running incarnation of a node.
type Daemon struct {
	// config is loadedConfig with this machine's own values. Use getNode for the node's number.
	config, loadedConfig *config.Config
	logger               *slog.Logger
	logs                 logqueue.Queue
	incarnation          uint64
	version              string
	startTime            time.Time
	access               accessPolicy
	isRestartable        bool
	// keyIDs is config.Keyring.FormatIDs.
	keyIDs string

	loop          *eventloop.Loop
	transport     *transport.Transport
	runner        *runner.Runner
	statusPool    statusPool
	lister        lister
	registry      *registry.Registry
	registryQueue registryQueue
	fencing       fencer
	demotion      demotionReporter

	// capBytes is memory_cap, which can change while the daemon runs.
	capBytes           atomic.Int64
	metricsConnections metricsConnections

	// ctx ends, with the reason for stopping as its cause, when the loop is to exit.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// cleanups releases what Start acquired, in reverse order.
	cleanups    []func()
	ready, done chan struct{}

	// busySince is the start of the loop's current iteration, or zero while it waits.
	busySince  atomic.Int64
	loadReport atomic.Pointer[view.LoadReport]
	// pendingLeaseCount is the number of lease deadlines that the loop has yet to apply.
	pendingLeaseCount atomic.Int32
	// pendingSaveCount is the number of calls of startSave whose file is not written yet.
	pendingSaveCount atomic.Int32

	leaseFile, memoryFile publicFile
	sealSave              sealSaveState

	mutex sync.Mutex
	loopState
}

// loopState is guarded by Daemon.mutex.
type loopState struct {
	// engine and view are nil until the node has joined.
	engine *engine.Engine
	view   *view.View
	mesh   *transport.Mesh

	now            time.Duration
	leaseDeadline  time.Duration
	waitDeadline   time.Duration
	isPolicyPaused bool
	isReady        bool
	isStopped      bool
	// expectsRestart says that the daemon is stopping, and that the clients which can are to connect to the next one.
	expectsRestart bool
	// leavesLocks says that the daemon exits for a successor.
	leavesLocks  bool
	terminator   terminator
	replay       replayState
	drain        drainer
	viewBarriers viewBarrierQueue
	jobs         jobCache
	memoryRecord memoryRecord
	mountState
	proxyState

	numberGate numberGate
	clients    map[*client]struct{}
	// sessions is indexed by engine.SessionID.
	sessions []*client
	// failedClients broke the protocol during an engine call, and are closed after it.
	failedClients []*client
	// idleClients may have become idle in this iteration.
	idleClients []*client
	scheduler   scheduler
	buffers     bufferAccount
	rings       ringTable
	waitTimes   waitTimes
	longWaits   longWaitReport
	addressFile publicFile

	eventLog        eventLog
	statusCollector statusCollector
	dumps           dumpQueue

	// These are reused for every message.
	requests       [engine.InputBatchLength]wire.Request
	requestLengths [engine.InputBatchLength]int
	frame          []byte
}

// Start starts a daemon and returns without waiting for it to join the cluster.
// The daemon keeps settings, which the caller must not change.
func Start(settings *config.Config, options Options) (*Daemon, error) {
	if err := CheckConfig(settings); err != nil {
		return nil, err
	}
	resolved, err := settings.ResolveHost(context.Background())
	if err != nil {
		return nil, err
	}
	d := &Daemon{
		config: resolved, loadedConfig: settings,
		// Programs that hold JSON numbers as doubles can represent it.
		incarnation:   1 + rand.Uint64N(1<<53-1),
		isRestartable: options.IsRestartable,
		version:       cmp.Or(options.Version, ReadModuleVersion()),
		startTime:     time.Now(),
		ready:         make(chan struct{}),
		done:          make(chan struct{}),
	}
	d.logger = d.logs.WrapLogger(cmp.Or(options.Logger, slog.Default()))
	if settings.IsNodeAutomatic {
		d.logger = d.logger.With("host", resolved.Name)
	} else {
		d.logger = d.logger.With("node", settings.Node)
	}
	d.addCleanup(d.flushLog)
	d.clients = make(map[*client]struct{})
	d.scheduler = newScheduler()
	d.connectComponents()
	d.loadReport.Store(&view.LoadReport{})
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	if err := d.openResources(); err != nil {
		d.stop(err)
		d.releaseResources()
		return nil, err
	}
	d.logger.Info("daemon started", "name", resolved.Name, "incarnation", d.incarnation, "address", resolved.Address,
		"socket", settings.Socket.Path, "memory_cap", bytesize.Size(d.capBytes.Load()).String())
	warnAboutDescriptorLimit(settings, d.logger)
	d.fencing.startTasks()
	if d.isRestartable {
		d.goroutines.Go(d.repairFiles)
	}
	context.AfterFunc(d.ctx, func() { d.loop.Post(func() { d.isStopped = true }) })
	go d.runLoop()
	return d, nil
}

func (d *Daemon) connectComponents() {
	d.lister = newLister(d)
	d.fencing.daemon, d.drain.daemon, d.demotion.daemon, d.viewBarriers.daemon = d, d, d, d
	d.eventLog.daemon, d.statusCollector.daemon, d.dumps.daemon, d.terminator.daemon = d, d, d, d
}

// CheckConfig normalizes settings and checks them against the engine's limits.
func CheckConfig(settings *config.Config) error {
	if err := settings.Normalize(); err != nil {
		return err
	}
	if settings.MemoryCap < engine.MinCapBytes || settings.MemoryCap > engine.MaxCapBytes {
		return fmt.Errorf("memory_cap is %v: expected %v to %v",
			settings.MemoryCap, bytesize.Size(engine.MinCapBytes), bytesize.Size(engine.MaxCapBytes))
	}
	return nil
}

func (d *Daemon) openResources() (err error) {
	keys, err := config.ReadKeyring(d.config.KeyFile)
	if err != nil {
		return err
	}
	d.keyIDs = keys.FormatIDs()
	if d.access, err = newAccessPolicy(d.config.Socket); err != nil {
		return err
	}
	directoryLock, err := LockDataDirectory(d.config.DataDirectory)
	if err != nil {
		return err
	}
	d.addCleanup(func() { d.logCloseError(directoryLock.Close()) })
	d.addCleanup(d.removeAutomaticAddress)
	if err := store.DetectRename(d.config.DataDirectory); err != nil {
		return err
	}
	if err := errors.Join(d.killInheritedOrphans(), checkFenceMethod(d.config)); err != nil {
		return err
	}
	if d.registry, err = registry.Open(d.config.DataDirectory, d.incarnation); err != nil {
		return err
	}
	d.addCleanup(func() { d.logCloseError(d.registry.Close()) })
	if inherited := d.registry.ListInheritedClients(); len(inherited) > 0 {
		d.logger.Info("clients of the previous daemon still run; it must be fenced unless they replay their locks or exit",
			"processes", inherited)
	}
	if err := d.fencing.prepareConfig(); err != nil {
		return err
	}

	d.transport, err = transport.Listen(transport.Options{
		ClusterKey:       keys[0][:],
		OtherKeys:        keys.ListOtherKeys(),
		ListenAddress:    d.config.GetListenAddress(),
		AddressOverrides: d.config.AddressOverrides,
		HostCachePath:    d.config.Socket.Path + ".hosts",
		// Early enough to replace the connection before its peer is reported unreachable.
		AcknowledgeTimeout: max(d.config.FailureTimeout/3, time.Second),
		Logger:             d.logger,
	})
	if err != nil {
		return err
	}
	d.addCleanup(d.transport.Close)
	if host, port, _ := net.SplitHostPort(d.config.Address); port == "0" { // Only an automatic address can have it.
		_, port, _ = net.SplitHostPort(d.transport.Addr().String())
		d.config.Address = net.JoinHostPort(host, port)
	}
	d.statusPool.transport = d.transport
	d.addCleanup(d.statusPool.closeConnections)
	d.addCleanup(d.goroutines.Wait)

	if d.loop, err = eventloop.New(); err != nil {
		return err
	}
	d.mesh = transport.NewMesh(transport.MeshOptions{
		Transport: d.transport, Loop: d.loop, Logger: d.logger,
		ReportRefused: func(member view.Member) { d.goroutines.Go(func() { d.runner.ReportRefused(member.Node) }) },
	})
	d.addCleanup(d.closeLoop)
	d.setMemoryCap(int64(d.config.MemoryCap))
	if err := d.listenForClients(); err != nil {
		return err
	}
	if err := recordFenceMethod(d.config); err != nil {
		return err
	}
	if err := d.registry.OpenMirror(d.config.Socket.Path, d.markStateAsCopy); err != nil {
		return err
	}
	if err := d.checkExitedMounts(); err != nil && len(d.registry.ListReplaceableIncarnations()) == 0 {
		d.logger.Warn("the previous daemon's locks stay until it is fenced", "error", err)
	}
	d.loadInheritedSessions()
	d.numberGate = newNumberGate(d.config.IsNodeAutomatic, d.expectsResumptions())
	d.keepCapForReplay()
	d.drain.readRecord()
	serveMetrics, err := d.listenForMetrics(d.expectsResumptions())
	if err != nil && d.expectsResumptions() {
		d.logger.Error("starting without metrics, because clients wait to replay their locks", "error", err)
		serveMetrics = func() {}
	} else if err != nil {
		return err
	}
	// Last, because a node that joins and then fails to start has to be fenced.
	if err := d.startMembership(keys); err != nil {
		return err
	}
	d.transport.Serve(map[transport.Channel]transport.Handler{
		transport.ChannelLock:       d.mesh.HandleConnection,
		transport.ChannelMembership: d.runner.HandleConnection,
		transport.ChannelAdmin:      d.serveAdminQueries,
	})
	serveMetrics()
	return nil
}

// flushLog does not let a blocked log use up the time that the next daemon has.
func (d *Daemon) flushLog() {
	const restartTimeoutDivisor = 20
	if d.expectsRestart {
		d.logs.FlushWithin(d.config.FailureTimeout / restartTimeoutDivisor)
	} else {
		d.logs.Flush()
	}
}

func (d *Daemon) addCleanup(cleanup func()) { d.cleanups = append(d.cleanups, cleanup) }

func (d *Daemon) releaseResources() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

func (d *Daemon) logCloseError(err error) {
	if err != nil {
		d.logger.Warn("cannot close a resource", "error", err)
	}
}

// Ready is closed once the node is a member, has its first lease, and has adopted the locks of its previous daemon.
func (d *Daemon) Ready() <-chan struct{} { return d.ready }

// Done is closed once the daemon has stopped and released its resources.
func (d *Daemon) Done() <-chan struct{} { return d.done }

// Wait waits for Done. It returns nil after Close, and after a drain or Shutdown
// that left no lock holder behind.
func (d *Daemon) Wait() error {
	<-d.done
	if cause := context.Cause(d.ctx); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return nil
}

// Close stops the daemon at once and waits for Done. The cluster treats that as
// the node's failure; Shutdown is the orderly way.
func (d *Daemon) Close() {
	d.stop(ErrStopped)
	<-d.done
}

func (d *Daemon) runLoop() {
	for deadline, isStopped := eventloop.NoDeadline, false; !isStopped; {
		now := d.loop.Wait(deadline)
		d.busySince.Store(int64(now))
		d.mutex.Lock()
		d.setEngineTime(now)
		d.loop.Dispatch()
		d.waitDeadline = d.runEngine()
		deadline, isStopped = d.waitDeadline, d.isStopped
		d.mutex.Unlock()
		d.busySince.Store(0)
	}
	d.saveAllClients()
	// Clients hear first, since the other steps may wait for a disk.
	d.mutex.Lock()
	d.disconnectClients()
	d.mutex.Unlock()
	if cause := context.Cause(d.ctx); errors.Is(cause, ErrStopped) {
		d.logger.Info("daemon stopped")
	} else {
		d.logger.Error("daemon stopped", "error", cause)
	}
	d.releaseResources()
	close(d.done)
}

// setEngineTime keeps the engine's clock monotonic: a reading may be older than
// that of a goroutine which got the mutex first.
func (d *Daemon) setEngineTime(now time.Duration) {
	if d.now = max(d.now, now); d.engine != nil {
		d.engine.SetTime(d.now)
	}
}

// runEngine finishes a batch of input, sends the output and returns the time of the next run.
func (d *Daemon) runEngine() (deadline time.Duration) {
	deadline = eventloop.NoDeadline
	d.scheduler.serveQueue()
	d.closeFailedClients()
	if d.engine != nil {
		if len(d.readyProxies) > 0 {
			d.advanceProxies()
		}
		if len(d.viewBarriers.barriers) > 0 {
			d.viewBarriers.finishBarriers()
		}
		if d.replay.phase == replayAwaitingClients {
			d.endClientReplays()
		}
		deadline = d.engine.Run()
		if d.replay.phase == replayAwaitingEngine {
			d.releasePredecessor()
		}
		d.dumps.startDumps()
		d.mesh.SendOutput()
		d.demotion.reportSuspects()
	}
	d.loop.Flush()
	d.markIdleSessions()
	deadline = min(deadline, d.scheduler.getDeadline(d.now))
	if len(d.failedClients)+len(d.readyProxies) > 0 {
		deadline = 0
	}
	if d.engine != nil {
		d.chargeBuffers()
	}
	return deadline
}

// runInline calls function as one iteration of the loop, on the calling
// goroutine. It returns ErrStopped instead once the loop has ended.
func (d *Daemon) runInline(function func()) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.runIteration(function)
}

// runIteration is runInline for a caller that holds the mutex.
func (d *Daemon) runIteration(function func()) error {
	if d.isStopped {
		return ErrStopped
	}
	d.setEngineTime(boottime.Now())
	function()
	if deadline := d.runEngine(); deadline < d.waitDeadline {
		d.waitDeadline = deadline
		d.loop.Post(func() {})
	}
	return nil
}

// post makes the loop call function, unless the daemon stops first.
func (d *Daemon) post(function func()) {
	d.loop.Post(func() {
		if !d.isStopped {
			function()
		}
	})
}

func (d *Daemon) closeLoop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
	d.mesh.Close()
	d.loop.Close()
	if d.engine != nil {
		d.engine.Close()
		d.engine = nil
	}
}
