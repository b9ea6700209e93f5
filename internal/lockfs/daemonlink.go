package lockfs

import (
	"container/list"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

const (
	// maxSessionCount is an eighth of the daemon's default limit of connections. Further processes share one session.
	maxSessionCount = 512
	// maxIdleSessionCount is the number of sessions that are kept for the next lock of their process.
	maxIdleSessionCount = 32
	// drainStatusInterval replaces mountlink.StatusInterval during a drain.
	drainStatusInterval = 20 * time.Millisecond
	// maxQueryCount keeps the concurrent queries below the daemon's limit for one connection.
	maxQueryCount = 16
	// queryRetryInterval follows a query that the daemon could not serve, for example during a recovery.
	queryRetryInterval = 20 * time.Millisecond
)

// daemonLink creates the mount's connections to the daemon.
type daemonLink struct {
	connector
	io atomic.Pointer[ioConnection]
	// resumed receives a value after the I/O session has resumed.
	resumed chan struct{}
	// drained is closed when the mount is to stop for a drain.
	drained chan struct{}
	// lost receives the error of the first connection that ends while it is in use.
	lost       chan error
	querySlots chan struct{}

	// mutex guards the fields below and the references of every session.
	mutex         sync.Mutex
	sessions      map[int32]*session // by process ID
	idleSessions  list.List          // of *session, the most recently used first
	lastSessionID uint64
}

// session is the connection for the advisory locks of one process, so that `loftlock locks` shows that process.
type session struct {
	mountlink.Session
	// client and err are set before connected is closed.
	client    *loftlock.Client
	err       error
	connected chan struct{}

	referenceCount int
	idleElement    *list.Element

	// The fields below are guarded by advisoryTable.mutex. link leads to the daemon that has been told of holders.
	link    *linkConnection
	holders map[*loftlock.Lock]mountlink.Holder
}

func newDaemonLink(socketPath string) *daemonLink {
	return &daemonLink{
		connector: connector{socketPath: socketPath, directives: make(chan mountlink.Directive)},
		drained:   make(chan struct{}), resumed: make(chan struct{}, 1), querySlots: make(chan struct{}, maxQueryCount),
		sessions: map[int32]*session{}, lost: make(chan error, 1),
	}
}

func newSession(description mountlink.Session) *session {
	return &session{Session: description, connected: make(chan struct{}), holders: map[*loftlock.Lock]mountlink.Holder{}}
}

// referenceSession returns the session of the process pid, which may not be connected yet.
func (d *daemonLink) referenceSession(
	lifetime context.Context, pid int32, onConnected func(*session, *linkConnection),
) *session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sessions[pid] == nil && len(d.sessions) >= maxSessionCount {
		pid = 0
	}
	found := d.sessions[pid]
	if found == nil || found.hasFailed() {
		d.lastSessionID++
		created := newSession(mountlink.Session{ID: d.lastSessionID, PID: pid})
		go func() {
			created.client, created.err = d.openClient(lifetime, created.Session,
				func(link *linkConnection) { onConnected(created, link) })
			close(created.connected)
			if created.err == nil {
				d.watchSession(created)
			}
		}()
		found, d.sessions[pid] = created, created
	}
	if found.idleElement != nil {
		d.idleSessions.Remove(found.idleElement)
		found.idleElement = nil
	}
	found.referenceCount++
	return found
}

func (d *daemonLink) watchSession(watched *session) {
	<-watched.client.Done()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if watched.referenceCount > 0 && len(d.lost) == 0 {
		d.lost <- watched.client.Err()
	}
}

func (s *session) hasFailed() bool {
	select {
	case <-s.connected:
		return s.err != nil || s.client.Err() != nil
	default:
		return false
	}
}

func (s *session) waitUntilConnected(ctx context.Context) error {
	select {
	case <-s.connected:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitUntilActive waits until the session is connected and the node is not suspended.
func (s *session) waitUntilActive(ctx context.Context) error {
	if err := s.waitUntilConnected(ctx); err != nil {
		return err
	}
	return s.client.WaitUntilActive(ctx)
}

func (d *daemonLink) dropSession(used *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	used.referenceCount--
	if used.referenceCount > 0 {
		return
	}
	used.idleElement = d.idleSessions.PushFront(used)
	if d.idleSessions.Len() <= maxIdleSessionCount {
		return
	}
	oldest, _ := d.idleSessions.Remove(d.idleSessions.Back()).(*session)
	if d.sessions[oldest.PID] == oldest {
		delete(d.sessions, oldest.PID)
	}
	go func() {
		if <-oldest.connected; oldest.err == nil {
			_ = oldest.client.Close() // It always returns nil.
		}
	}()
}

// sleepContext returns the error of ctx if that ends within duration.
func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// retryAfterRefusal repeats operation while it is refused for lack of memory.
func retryAfterRefusal(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		refusal, isRefusal := errors.AsType[*loftlock.MemoryLimitError](err)
		if !isRefusal {
			return err
		}
		if err := sleepContext(ctx, refusal.RetryAfter); err != nil {
			return err
		}
	}
}

func lockWithRetry(
	ctx context.Context, client *loftlock.Client, target loftlock.Resource, mode loftlock.Mode,
	options ...loftlock.Option,
) (lock *loftlock.Lock, err error) {
	err = retryAfterRefusal(ctx, func() (err error) {
		lock, err = client.Lock(ctx, target, mode, options...)
		return err
	})
	return lock, err
}

// listHolders has no effect on target. It waits while a demoted node may have further holders.
func (fs *fileSystem) listHolders(ctx context.Context, target loftlock.Resource) ([]loftlock.LockEntry, error) {
	for {
		dump, err := fs.queryLocks(ctx, target)
		if err != nil || dump.DemotedNode == 0 {
			return dump.Granted, err
		}
		if err := sleepContext(ctx, queryRetryInterval); err != nil {
			return nil, err
		}
	}
}

// queryLocalLocks waits until the dump has the holders of this node with their processes.
func (fs *fileSystem) queryLocalLocks(ctx context.Context, target loftlock.Resource) (loftlock.LockDump, error) {
	return linksearch.WaitForLocalHolders(ctx, fs.client, func() (loftlock.LockDump, error) { return fs.queryLocks(ctx, target) })
}

// queryLocks returns a dump that can lack holders; see linksearch.HasAllHolders.
func (fs *fileSystem) queryLocks(ctx context.Context, target loftlock.Resource) (dump loftlock.LockDump, err error) {
	err = fs.runQuery(ctx, func() (err error) {
		dump, err = fs.client.GetLocks(ctx, target)
		return err
	})
	return dump, err
}

// runQuery repeats query until the daemon can serve it.
func (fs *fileSystem) runQuery(ctx context.Context, query func() error) error {
	select {
	case fs.daemon.querySlots <- struct{}{}:
		defer func() { <-fs.daemon.querySlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		fs.counters.queryCount.Add(1)
		if err := query(); !errors.Is(err, loftlock.ErrUnavailable) {
			return err
		}
		if err := sleepContext(ctx, queryRetryInterval); err != nil {
			return err
		}
	}
}

// counters are reported to the daemon.
type counters struct {
	requestCount, lockWaitCount, conflictCount atomic.Uint64
	// queryCount counts each batch of queries for the holders of locks once.
	queryCount atomic.Uint64
	// lockWaitTime and lastUseTime are in nanoseconds, the latter of boot time.
	lockWaitTime, lastUseTime atomic.Int64
	lastThreadID              atomic.Uint32
	jobs                      jobTracker
	byOpcode                  fusedev.RequestCounter
}

func (c *counters) countRequest(request fusedev.Request, isOwn bool) {
	c.requestCount.Add(1)
	c.byOpcode.Add(request.GetOpcode(), 1)
	// The kernel's own requests have no thread, and monitoring calls statfs on an idle mount.
	if threadID := request.GetCaller().Pid; threadID != 0 && !isOwn && request.GetOpcode() != fusedev.OpcodeStatFs {
		previousTime := time.Duration(c.lastUseTime.Swap(int64(boottime.Now())))
		if previousID := c.lastThreadID.Swap(threadID); previousID != threadID {
			c.jobs.addCall(previousID, previousTime)
		}
	}
}

// reportStatus sends heartbeats and follows the daemon's directives, for the life of the process.
func (fs *fileSystem) reportStatus() {
	signalDrained := sync.OnceFunc(func() { close(fs.daemon.drained) })
	for directive := (mountlink.Directive{}); ; {
		status, interval := fs.getStatus(directive.IsDraining), mountlink.StatusInterval
		_ = fs.daemon.current.Load().Send(mountlink.Message{Status: &status}) // It fails while no daemon runs.
		if directive.IsDraining {
			interval = drainStatusInterval
		}
		if directive.MustStop || directive.MayStop && status.IsIdle(directive.MinIdleTime) {
			signalDrained()
		}
		select {
		case directive = <-fs.daemon.directives:
			// The locks may end soon: the daemon has exited, or it stops within its timeouts.
			if directive.MinIdleTime == 0 {
				fs.startWriteback()
			}
		case <-time.After(interval):
		}
	}
}

// startWriteback starts to write the stores through all mappings.
func (fs *fileSystem) startWriteback() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, target := range fs.nodes.byID {
		if target.writableCount > 0 && target.cache.hasPages {
			go fs.gate.runTask(func() {
				// A page that waited for its lock would block further stores, possibly by a client that must replay.
				if fs.locks.getLock(lockKey{target, writeSlot}).Mode() == loftlock.EX {
					fs.pages.writeDirtyPages(target, allPages)
				}
			})
		}
	}
}

// getStatus takes the mutexes, so that a deadlock stops the heartbeats.
func (fs *fileSystem) getStatus(includeProcesses bool) mountlink.Status {
	status := mountlink.Status{
		IdleTime:           boottime.Now() - time.Duration(fs.counters.lastUseTime.Load()),
		ActiveRequestCount: int(fs.monitor.activeRequestCount.Load()),
		CachedLockCount:    fs.locks.cache.Len(),
		AdvisoryLockCount:  fs.advisory.getHeldCount(),
		RequestCount:       fs.counters.requestCount.Load(),
		LockWaitCount:      fs.counters.lockWaitCount.Load(),
		LockWaitTime:       time.Duration(fs.counters.lockWaitTime.Load()),
		ConflictCount:      fs.counters.conflictCount.Load(),
		AreJobsUnknown:     true,
	}
	// The first request follows the assignment of mountDevice.
	if fs.counters.jobs.expireJobs(includeProcesses); includeProcesses && status.RequestCount > 0 {
		pids, isComplete := fs.counters.jobs.listJobPIDs(fs.mountDevice, fs.counters.lastThreadID.Load())
		status.JobPIDs, status.AreJobsUnknown = pids, !isComplete && !status.IsIdle(mountlink.MinIdleTime)
	}
	if health := fs.monitor.health.Load(); health != nil {
		status.Health = *health
	}
	threadIDs := map[uint32]struct{}{}
	fs.mutex.Lock()
	status.OpenFileCount = len(fs.handles)
	if includeProcesses {
		for _, opened := range fs.handles {
			threadIDs[opened.threadID] = struct{}{}
		}
		if len(threadIDs) == 0 {
			threadIDs[fs.counters.lastThreadID.Load()] = struct{}{}
		}
	}
	fs.mutex.Unlock()
	status.ProcessIDs = listProcessesOfThreads(slices.Sorted(maps.Keys(threadIDs))[:min(len(threadIDs), mountlink.MaxReportedProcesses)])
	return status
}
