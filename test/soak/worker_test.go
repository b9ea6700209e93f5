package soak

import (
	"context"
	"flag"
	"math/rand/v2"
	"os/signal"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

var (
	socketPath      = flag.String("socket", "", "TestWorker: the daemon's socket")
	nodeNumber      = flag.Int("node", 0, "TestWorker: the node's number")
	nodeCount       = flag.Int("node-count", defaultNodeCount, "number of nodes, which are numbered from 1")
	duration        = flag.Duration("duration", 0, "duration of the load; zero selects the short form of TestSoak")
	outputDirectory = flag.String("output-directory", "", "directory of the records")
	mountSource     = flag.String("mount-source", "", "TestWorker: a directory that all nodes share, to be mounted")
	binaryPath      = flag.String("binary", "loftlock", "TestWorker: the executable that serves the mount")
)

const (
	// defaultNodeCount gives a coordinator, two other voters and two plain members.
	defaultNodeCount = 5
	// answerTimeout is the time after the end of the load at which a request counts as lost.
	answerTimeout = 60 * time.Second
	pollInterval  = 100 * time.Millisecond
)

// A worker runs all clients of one node.
type worker struct {
	*recorder
	node      int
	startTime time.Time
	fileNames []string
	// loadContext ends with the load, and ctx answerTimeout later.
	loadContext, ctx context.Context
}

// TestWorker runs one node's clients for -duration or until SIGTERM.
func TestWorker(t *testing.T) {
	if *socketPath == "" {
		t.Skip("needs -socket, -node, -duration and -output-directory")
	}
	output, err := newRecorder(*outputDirectory, *nodeNumber)
	requireSuccess(t, err)
	defer output.file.Close()
	signalContext, stopSignals := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	defer stopSignals()
	loadContext, stopLoad := context.WithTimeout(signalContext, *duration)
	defer stopLoad()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	context.AfterFunc(loadContext, func() { time.AfterFunc(answerTimeout, cancel) })
	w := &worker{
		recorder: output, node: *nodeNumber, startTime: time.Now(), fileNames: listFileNames(),
		loadContext: loadContext, ctx: ctx,
	}
	var clients sync.WaitGroup
	for name, run := range workloads {
		clients.Go(func() { w.runSessions(name, run) })
	}
	if *mountSource != "" {
		clients.Go(func() { w.runSessions("mount", runMount) })
	}
	go func() {
		clients.Wait()
		cancel()
	}()
	for ctx.Err() == nil {
		time.Sleep(pollInterval)
		requireSuccess(t, output.flushBatch())
	}
	clients.Wait()
	requireSuccess(t, output.flushBatch())
}

// runSessions calls run with one connection after another until the load ends.
func (w *worker) runSessions(workload string, run func(*session)) {
	for ; w.loadContext.Err() == nil; time.Sleep(pollInterval) {
		client, err := loftlock.Dial(w.loadContext, *socketPath)
		if err != nil {
			continue
		}
		s := &session{worker: w, client: client, workload: workload, connectionID: rand.Uint32()}
		if client.WaitUntilActive(w.loadContext) == nil {
			run(s)
		}
		s.recordError("connection", client.Err())
		client.Close()
	}
}

// sleepFor reports whether the load and the connection have lasted for delay.
func (s *session) sleepFor(delay time.Duration) bool {
	select {
	case <-time.After(delay):
	case <-s.loadContext.Done():
	case <-s.client.Done():
	}
	return s.loadContext.Err() == nil && s.client.Err() == nil
}

// isIdle stops the load for 3 s in every 23, and for 30 s in every 5 minutes, so that idle state expires.
func (w *worker) isIdle() bool {
	elapsed := time.Since(w.startTime)
	return elapsed%(23*time.Second) > 20*time.Second || elapsed%(5*time.Minute) > 270*time.Second
}

// repeatStep calls step on goroutineCount goroutines, after random delays below maxDelay, until the session ends.
func (s *session) repeatStep(goroutineCount int, maxDelay time.Duration, step func()) {
	var goroutines sync.WaitGroup
	for range goroutineCount {
		goroutines.Go(func() {
			for s.sleepFor(rand.N(maxDelay)) {
				if !s.isIdle() {
					step()
				}
			}
		})
	}
	goroutines.Wait()
}

// scaleDelay keeps the total rate on a contended resource independent of the number of nodes.
func scaleDelay(delay time.Duration) time.Duration {
	return delay * time.Duration(*nodeCount) / defaultNodeCount
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
