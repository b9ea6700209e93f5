package faultmatrix

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/recordedclient"
)

const (
	clientProgramName      = "matrix_client"
	connectionLostExitCode = 3

	// The load is light, so that many cells can share a machine.
	probeInterval      = 200 * time.Millisecond
	contentionInterval = 400 * time.Millisecond
	maxHoldDuration    = 100 * time.Millisecond
	redialInterval     = 50 * time.Millisecond
	// answerTimeout is how long a stopping client waits before it records its unanswered requests as lost.
	answerTimeout = history.ResumptionLimit
)

// The resource numbers of a history. Numbers below firstContendedResource are resident resources: the client of
// node K holds resource K in EX for its whole life, and all other clients wait for it.
const (
	// All clients lock the contended resources in random modes.
	firstContendedResource = 1000
	contendedResourceCount = 2
	// A probe locks a resource that nobody else uses, so all of its wait is the lock service's.
	firstProbeResource = 1 << 20
	// Every second probe repeats one of the session's first reusedProbeCount resources, whose master is known.
	reusedProbeCount = 16
)

var contendedModes = []loftlock.Mode{loftlock.CR, loftlock.CW, loftlock.PR, loftlock.PW, loftlock.EX, loftlock.EX}

// getResource gives each number a directory of its own, and so its own group, directory node and master.
func getResource(number uint64) loftlock.Resource {
	return loftlock.Resource{Name: fmt.Sprintf("/matrix/shot%d/beauty.1001.exr", number)}
}

// clientSettings is the argument of a client process.
type clientSettings struct {
	Node, NodeCount, SessionIndex int
	SocketPath, HistoryDirectory  string
	Seed                          uint64
	FenceStopsClients             bool
	// IsIdle leaves only the resident locks, which cause no traffic once their waiters are queued.
	IsIdle bool
	// ClockUncertainty is zero if all nodes share one kernel.
	ClockUncertainty time.Duration
}

// load is the state of a client process.
type load struct {
	clientSettings
	session *recordedclient.Session
	// running ends when the load stops. requests ends answerTimeout later.
	running, requests context.Context
}

// runClient locks through one connection until that ends or the process gets SIGTERM.
func runClient() (exitCode int, err error) {
	runtime.GOMAXPROCS(1)
	var settings clientSettings
	if err := json.Unmarshal([]byte(os.Args[1]), &settings); err != nil {
		return 0, err
	}
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	// The session starts before its connection, so that the exit of its daemon is always later.
	startTime := newClock(settings.ClockUncertainty).Now()
	client, err := loftlock.Dial(running, settings.SocketPath)
	for ; err != nil; client, err = loftlock.Dial(running, settings.SocketPath) {
		if !sleepFor(running, redialInterval) {
			return 0, nil
		}
	}
	defer client.Close()
	go func() {
		<-client.Done()
		stop()
	}()
	if err := runLoad(running, client, settings, startTime); err != nil || client.Err() == nil {
		return 0, err
	}
	return connectionLostExitCode, nil
}

func runLoad(running context.Context, client *loftlock.Client, settings clientSettings, startTime time.Duration) error {
	pathPrefix := filepath.Join(settings.HistoryDirectory, fmt.Sprintf("%d-%d", settings.Node, settings.SessionIndex))
	events, err := openRecorder(pathPrefix, settings.ClockUncertainty)
	if err != nil {
		return err
	}
	writer, err := history.Create(pathPrefix+history.SessionSuffix, history.Session{
		Node: uint32(settings.Node), Start: startTime,
		ClockUncertainty: settings.ClockUncertainty, FenceStopsClients: settings.FenceStopsClients,
	})
	if err != nil {
		return err
	}
	requests, cancelRequests := context.WithCancel(context.Background())
	defer cancelRequests()
	context.AfterFunc(running, func() { time.AfterFunc(answerTimeout, cancelRequests) })
	l := &load{settings, recordedclient.NewSession(client, writer, events.clock, getResource), running, requests}

	var loops sync.WaitGroup
	loops.Go(func() { recordFences(running, client, events) })
	loops.Go(l.holdResidentLock)
	loops.Go(func() {
		for sleepFor(running, probeInterval) {
			l.session.MarkAlive()
		}
	})
	if !settings.IsIdle {
		loops.Go(l.sendProbes)
		loops.Go(l.lockContendedResources)
	}
	for node := 1; node <= settings.NodeCount; node++ {
		if node != settings.Node {
			loops.Go(func() { l.waitForResidentLock(node) })
		}
	}
	loops.Wait()
	return errors.Join(l.session.Close(), events.log.Close())
}

func recordFences(ctx context.Context, client *loftlock.Client, events *recorder) {
	changes, err := client.WatchMembership(ctx)
	if err != nil {
		return // The connection or ctx has ended.
	}
	for change := range changes {
		if change.Type == "fenced" {
			events.log.Append(history.Event{
				Type: history.EventFenced, Time: events.clock.Now(), Node: change.Node,
				Incarnation: change.Incarnation, Observer: client.Node(), Epoch: change.Epoch,
			})
		}
	}
}

func (l *load) holdResidentLock() {
	if lock := l.session.Acquire(l.requests, uint64(l.Node), loftlock.EX); lock != nil {
		<-l.running.Done()
		l.session.Release(lock)
	}
}

// waitForResidentLock keeps a request queued behind the lock of node, which is granted once that node is removed.
func (l *load) waitForResidentLock(node int) {
	for sleepFor(l.running, time.Second) {
		l.lockAndRelease(uint64(node), loftlock.PR)
	}
}

func (l *load) lockAndRelease(number uint64, mode loftlock.Mode) {
	if lock := l.session.Acquire(l.requests, number, mode); lock != nil {
		l.session.Release(lock)
	}
}

// sendProbes is an open loop: an unanswered probe does not delay the next.
func (l *load) sendProbes() {
	var probes sync.WaitGroup
	firstNumber := firstProbeResource * uint64(l.SessionIndex*firstContendedResource+l.Node)
	for index := uint64(0); sleepFor(l.running, probeInterval); index++ {
		offset := index / 2
		if index%2 == 1 {
			offset %= reusedProbeCount
		}
		probes.Go(func() { l.lockAndRelease(firstNumber+offset, loftlock.PR) })
	}
	probes.Wait()
}

func (l *load) lockContendedResources() {
	random := rand.New(rand.NewPCG(l.Seed, uint64(l.Node)))
	for sleepFor(l.running, drawDuration(random, 2*contentionInterval)) {
		number := firstContendedResource + random.Uint64N(contendedResourceCount)
		lock := l.session.Acquire(l.requests, number, drawElement(random, contendedModes))
		if lock == nil {
			continue
		}
		if random.IntN(4) == 0 {
			l.session.Convert(l.requests, lock, drawElement(random, contendedModes))
		}
		sleepFor(l.running, drawDuration(random, maxHoldDuration))
		l.session.Release(lock)
	}
}

// sleepFor reports whether duration has passed before ctx has ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
