package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	workersPerNode = 2
	// The workers contend for sharedResourceCount resources. Each also keeps one
	// resource of its own locked, which the others try to take.
	sharedResourceCount = 12
	resourcesPerGroup   = 2
	// maxOperationDelay keeps the load light enough for several clusters on two cores.
	maxOperationDelay = 10 * time.Millisecond
	redialDelay       = 50 * time.Millisecond
	// progressGrantCount is the number of grants per node that counts as progress.
	progressGrantCount = 20
)

// load runs random operations on every node and records them in a history.
type load struct {
	cluster   *testCluster
	directory string
	seed      uint64
	clock     history.Clock
	events    *history.EventLog
	// grantCounts is indexed by node number.
	grantCounts []atomic.Int64
	isStopping  atomic.Bool
	// abort fails the requests in progress, after the test has failed.
	abort   context.CancelFunc
	workers sync.WaitGroup
}

// startLoad returns once every running node has made progress.
func (c *testCluster) startLoad() *load {
	c.t.Helper()
	l := &load{cluster: c, directory: c.t.TempDir(), seed: rand.Uint64(), grantCounts: make([]atomic.Int64, c.GetNodeCount()+1)}
	c.t.Logf("load seed %d", l.seed)
	var err error
	l.events, err = history.OpenLog[history.Event](filepath.Join(l.directory, "cluster"+history.EventSuffix))
	c.require(err)
	ctx, abort := context.WithCancel(c.t.Context())
	l.abort = abort
	c.t.Cleanup(func() {
		abort()
		l.isStopping.Store(true)
		l.workers.Wait()
	})
	for index := range c.GetNodeCount() * workersPerNode {
		w := &worker{load: l, index: index, node: index/workersPerNode + 1, random: rand.New(rand.NewPCG(l.seed, uint64(index)))}
		l.workers.Go(func() { w.run(ctx) })
	}
	l.waitForProgress()
	return l
}

// startMigrations moves random groups of the load to random nodes until the load stops.
func (l *load) startMigrations(node int) {
	client, ctx := l.cluster.dial(node), l.cluster.t.Context()
	random := rand.New(rand.NewPCG(l.seed, ^uint64(0)))
	l.workers.Go(func() {
		for ; !l.isStopping.Load(); time.Sleep(maxOperationDelay) {
			target := getLoadResource(random.Uint64N(l.getResourceCount()))
			// A move fails if the group is idle or the target is down.
			_ = client.MoveGroup(ctx, target, uint32(1+random.IntN(l.cluster.GetNodeCount())))
		}
	})
}

// waitForProgress waits until every running node has received further grants.
func (l *load) waitForProgress() {
	l.cluster.t.Helper()
	expectedCounts := make([]int64, len(l.grantCounts))
	for node := range expectedCounts {
		expectedCounts[node] = l.grantCounts[node].Load() + progressGrantCount
	}
	for _, node := range l.cluster.listNodes() {
		l.cluster.waitUntil(fmt.Sprintf("node %d grants locks", node), func() bool {
			return !l.cluster.IsRunning(node) || l.grantCounts[node].Load() >= expectedCounts[node]
		})
	}
}

// recordOutage runs fault, during which the resumption promise does not apply.
func (l *load) recordOutage(fault func()) {
	start := l.clock.Now()
	fault()
	l.events.Append(history.Event{Type: history.EventOutage, Time: start, End: l.clock.Now()})
}

// check waits for progress, stops the load and checks its history against the
// promises. Only clients of failedNodes may have lost their locks.
func (l *load) check(failedNodes ...int) {
	c := l.cluster
	c.t.Helper()
	l.waitForProgress()
	l.isStopping.Store(true)
	defer time.AfterFunc(clustertest.Timeout, l.abort).Stop()
	l.workers.Wait()
	for _, node := range failedNodes {
		l.events.Append(history.Event{Type: history.EventStopped, Time: l.clock.Now(), Node: uint32(node)})
	}
	for _, node := range c.listNodes(failedNodes...) {
		if !c.IsRunning(node) {
			c.t.Errorf("node %d has exited", node)
		} else if engine := c.getNodeStatus(node).Engine; engine != nil {
			l.events.Append(history.Event{Type: history.EventMemory, Time: l.clock.Now(), Node: uint32(node), PeakBytes: engine.PeakBytes, CapBytes: engine.CapBytes})
		}
	}
	c.require(l.events.Close())
	report, err := history.Check(c.newContext(), l.directory)
	c.require(err)
	if report.ViolationCount > 0 || report.GrantCount == 0 {
		var text strings.Builder
		c.require(report.WriteText(&text))
		c.t.Fatal(text.String())
	}
}

func (l *load) getResourceCount() uint64 {
	return sharedResourceCount + uint64(l.cluster.GetNodeCount()*workersPerNode)
}

func getLoadResource(number uint64) loftlock.Resource {
	return newResource(fmt.Sprintf("/load/shot%d/frame.%04d.exr", number/resourcesPerGroup, number%resourcesPerGroup))
}

// worker runs one session after another on one node.
type worker struct {
	*load
	index, node int
	random      *rand.Rand
}

func (w *worker) run(ctx context.Context) {
	for sessionIndex := 0; !w.isStopping.Load(); sessionIndex++ {
		client, err := loftlock.Dial(ctx, w.cluster.GetSocketPath(w.node))
		if err == nil {
			err = w.runSession(ctx, client, fmt.Sprintf("%d-%d%s", w.index, sessionIndex, history.SessionSuffix))
			if err = errors.Join(err, client.Close()); err != nil {
				w.cluster.t.Errorf("worker %d on node %d: %v", w.index, w.node, err)
				return
			}
		}
		time.Sleep(redialDelay)
	}
}

func (w *worker) runSession(ctx context.Context, client *loftlock.Client, fileName string) error {
	writer, err := history.Create(filepath.Join(w.directory, fileName), history.Session{Node: uint32(w.node), Start: w.clock.Now()})
	if err != nil {
		return err
	}
	s := &session{worker: w, client: client, writer: writer}
	var ownLock *recordedLock
	for !w.isStopping.Load() && client.Err() == nil {
		if ownLock == nil {
			ownLock = s.acquire(ctx, sharedResourceCount+uint64(w.index), loftlock.EX, loftlock.NoWait())
		}
		s.runOperation(ctx)
		s.delay()
	}
	s.markAlive()
	if client.Err() != nil {
		return writer.Close(history.Lost)
	}
	return writer.Close(history.Closed)
}

// session is one connection and its history.
type session struct {
	*worker
	client *loftlock.Client

	// mutex orders the worker's records and those of OnQueued callbacks.
	mutex     sync.Mutex
	writer    *history.Writer
	lockCount uint64
	// pendingLock is the lock with an unanswered request, if any.
	pendingLock *recordedLock
}

type recordedLock struct {
	*loftlock.Lock
	resourceNumber, lockNumber uint64
}

func (s *session) runOperation(ctx context.Context) {
	number, mode := s.random.Uint64N(sharedResourceCount), s.chooseMode()
	var lock *recordedLock
	switch s.random.IntN(5) {
	case 0:
		lock = s.acquire(ctx, s.random.Uint64N(s.getResourceCount()), mode, loftlock.NoWait())
	case 1:
		shortContext, cancel := context.WithTimeout(ctx, time.Duration(s.random.Int64N(int64(2*time.Millisecond))))
		lock = s.acquire(shortContext, number, mode)
		cancel()
	default:
		lock = s.acquire(ctx, number, mode)
	}
	if lock == nil {
		return
	}
	s.delay()
	if lock.resourceNumber < sharedResourceCount && s.random.IntN(2) == 0 {
		s.convert(ctx, lock, s.chooseMode())
		s.delay()
	}
	s.append(lock, history.Record{Type: history.Release})
	_ = lock.UnlockAsync() // It fails only with the connection.
}

func (s *session) chooseMode() loftlock.Mode {
	return min(loftlock.NL+loftlock.Mode(s.random.IntN(8)), loftlock.EX)
}

func (s *session) delay() {
	time.Sleep(time.Duration(s.random.Int64N(int64(maxOperationDelay))))
	s.markAlive()
}

// acquire returns nil if the request fails.
func (s *session) acquire(ctx context.Context, number uint64, mode loftlock.Mode, options ...loftlock.Option) *recordedLock {
	s.lockCount++
	lock := &recordedLock{resourceNumber: number, lockNumber: s.lockCount}
	s.recordRequest(lock, mode, func(onQueued loftlock.Option) (err error) {
		lock.Lock, err = s.client.Lock(ctx, getLoadResource(number), mode, append(options, onQueued)...)
		return err
	})
	if lock.Lock == nil {
		return nil
	}
	return lock
}

func (s *session) convert(ctx context.Context, lock *recordedLock, mode loftlock.Mode) {
	if lock.Mode().Covers(mode) {
		s.append(lock, history.Record{Type: history.Downgrade, Mode: history.ConvertMode(mode)})
		_ = lock.Convert(ctx, mode) // It fails only with the connection.
		return
	}
	s.recordRequest(lock, mode, func(onQueued loftlock.Option) error { return lock.Convert(ctx, mode, onQueued) })
}

// recordRequest records the request that send makes, its ticket and its answer.
func (s *session) recordRequest(lock *recordedLock, mode loftlock.Mode, send func(onQueued loftlock.Option) error) {
	s.append(lock, history.Record{Type: history.Request, Mode: history.ConvertMode(mode)})
	err := send(loftlock.OnQueued(func(position loftlock.QueuePosition) {
		s.append(lock, history.Record{Type: history.Queued, Value: position.Ticket})
	}))
	answer := history.Record{Type: history.Failed, Tag: history.FailureOther}
	switch {
	case err == nil:
		answer = history.Record{Type: history.Granted, Mode: history.ConvertMode(mode), Value: lock.Sequence()}
		s.grantCounts[s.node].Add(1)
	case errors.Is(err, loftlock.ErrWouldBlock):
		answer.Tag = history.FailureWouldBlock
	case errors.Is(err, loftlock.ErrDeadlock):
		answer.Tag = history.FailureDeadlock
	case errors.Is(err, context.DeadlineExceeded):
		answer.Tag = history.FailureCanceled
	}
	if refusal, ok := errors.AsType[*loftlock.MemoryLimitError](err); ok {
		answer.Tag, answer.Value = history.FailureRefused, uint64(refusal.RetryAfter)
	}
	s.append(lock, answer)
	s.markAlive()
}

func (s *session) append(lock *recordedLock, record history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case record.Type == history.Request:
		s.pendingLock = lock
	case record.Type != history.Queued:
		s.pendingLock = nil
	case s.pendingLock != lock:
		return // The ticket belongs to a request that has timed out.
	}
	record.Resource, record.Lock = lock.resourceNumber, lock.lockNumber
	s.writer.Append(s.clock.Now(), record)
}

func (s *session) markAlive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.clock.Now(); s.client.Err() == nil {
		s.writer.MarkAlive(now, !s.client.Suspended())
	}
}
