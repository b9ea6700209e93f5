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
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/recordedclient"
)

const (
	workersPerNode = 2
	// The workers contend for sharedResourceCount resources. Each also keeps one
	// resource of its own locked, which the others try to take.
	sharedResourceCount = 12
	resourcesPerGroup   = 2
	// They also contend for ranges within the first rangeByteCount bytes of one more resource.
	rangeByteCount = 12
	maxRangeLength = 5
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
	knownissue.Logf(c.t, "load seed %d", l.seed)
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
			target := getLoadResource(random.Uint64N(l.getResourceCount() + 1))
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
	s := &session{w, recordedclient.NewSession(client, writer, w.clock, getLoadResource)}
	var ownLock *recordedclient.Lock
	for !w.isStopping.Load() && client.Err() == nil {
		if ownLock == nil {
			ownLock = s.acquire(ctx, sharedResourceCount+uint64(w.index), loftlock.EX, loftlock.NoWait())
		}
		s.runOperation(ctx)
		s.runRangeOperation(ctx)
	}
	return s.Close()
}

// session is one connection of a worker.
type session struct {
	*worker
	*recordedclient.Session
}

func (s *session) runOperation(ctx context.Context) {
	number, mode := s.random.Uint64N(sharedResourceCount), s.chooseMode()
	var lock *recordedclient.Lock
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
	if lock.ResourceNumber < sharedResourceCount && s.random.IntN(2) == 0 {
		if s.Convert(ctx, lock, s.chooseMode()) {
			s.grantCounts[s.node].Add(1)
		}
		s.delay()
	}
	s.Release(lock)
}

func (s *session) runRangeOperation(ctx context.Context) {
	start := s.random.Uint64N(rangeByteCount)
	bytes := loftlock.Range{Start: start, Last: min(start+s.random.Uint64N(maxRangeLength), rangeByteCount-1)}
	var options []loftlock.Option
	if s.random.IntN(5) == 0 {
		options = append(options, loftlock.NoWait())
	}
	mode := []loftlock.Mode{loftlock.PR, loftlock.EX}[s.random.IntN(2)]
	lock := s.AcquireRange(ctx, s.getResourceCount(), bytes, mode, options...)
	s.delay()
	if lock == nil {
		return
	}
	if s.random.IntN(4) == 0 {
		s.Convert(ctx, lock, loftlock.PR)
		s.delay()
	}
	s.Release(lock)
}

func (s *session) chooseMode() loftlock.Mode {
	return min(loftlock.NL+loftlock.Mode(s.random.IntN(8)), loftlock.EX)
}

func (s *session) delay() {
	time.Sleep(time.Duration(s.random.Int64N(int64(maxOperationDelay))))
	s.MarkAlive()
}

// acquire returns nil if the request fails.
func (s *session) acquire(ctx context.Context, number uint64, mode loftlock.Mode, options ...loftlock.Option) *recordedclient.Lock {
	lock := s.Acquire(ctx, number, mode, options...)
	if lock != nil {
		s.grantCounts[s.node].Add(1)
	}
	return lock
}
