package independent

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// worker is the state of a client process.
type worker struct {
	clientSettings
	recorder
	client       *loftlock.Client
	requestCount atomic.Int64
	// stopped ends when the input or the connection does. Requests do not use it: they must be answered.
	stopped context.Context
	stop    context.CancelFunc
	group   sync.WaitGroup
	// loopMutexes are held during each loop's operation, so that an audit can wait for it.
	loopMutexes []sync.Locker
	// notifiedMutex is held for reading during each reaction to a notification, and is one of loopMutexes.
	notifiedMutex sync.RWMutex
	// reclaimableCount is the number of held locks that wait for a reclaim notification.
	reclaimableCount atomic.Int64
	ticketCount      atomic.Int64

	// runNextStage is set in a staged client. It closes each of stageStarts, among them contentionStart, when that stage starts.
	runNextStage    func()
	stageStarts     []chan struct{}
	contentionStart chan struct{}
}

func runClientRole(arguments []string) error {
	// Orphans stay below this process, where the fence agent finds them.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	return runWorker([]byte(arguments[0]), os.Stdin, os.Stdout, func(ctx context.Context) (*loftlock.Client, error) {
		return loftlock.Dial(ctx, "")
	})
}

// runWorker runs the client that settings describe in JSON, until its input or its connection ends.
func runWorker(settings []byte, input io.Reader, output io.Writer, connect func(context.Context) (*loftlock.Client, error)) error {
	w := &worker{}
	if err := json.Unmarshal(settings, &w.clientSettings); err != nil {
		return err
	}
	w.recorder = recorder{w.Directory, w.Name}
	w.stopped, w.stop = context.WithCancel(context.Background())
	switch w.Interface {
	case "run":
		w.startRunLoops()
	case "mount":
		unmount, err := w.startMountLoops()
		if err != nil {
			return err
		}
		defer unmount()
	case "go", "bulk", "burst", "pressure", "early", "late":
		if !w.connectToNode(connect) {
			return nil
		}
		defer w.client.Close()
		map[string]func(){
			"go": w.startGoLoops, "bulk": w.startBulkLoops, "burst": w.startBurstLoop, "pressure": w.startPressureLoop,
			"early": w.prepareStages, "late": w.prepareStages,
		}[w.Interface]()
	}
	go w.serveAudits(input, output)
	<-w.stopped.Done()
	w.group.Wait()
	return nil
}

// connectToNode returns false on an error. Unless the node does not listen, only its exit may account for that.
func (w *worker) connectToNode(connect func(context.Context) (*loftlock.Client, error)) bool {
	client, err := connect(context.Background())
	if err != nil {
		if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ECONNREFUSED) {
			w.recordLoss(err)
		}
		return false
	}
	w.client = client
	w.group.Go(func() {
		select {
		case <-client.Done():
			w.recordLoss(client.Err())
			w.stop()
		case <-w.stopped.Done():
		}
	})
	return true
}

func (w *worker) recordLoss(cause error) {
	w.recordEvent(event{Type: eventLost, Client: w.Name, Node: w.Node, Daemon: w.Daemon, Detail: cause.Error()})
}

func (w *worker) serveAudits(input io.Reader, output io.Writer) {
	defer w.stop()
	for scanner := bufio.NewScanner(input); scanner.Scan(); {
		if failedNode, _ := strconv.Atoi(scanner.Text()); failedNode != 0 && w.Interface == "go" {
			w.group.Add(1)
			if held := w.acquireLock(event{Resource: formatResidentResource("go", failedNode), Mode: "EX"}, 0); held != nil {
				w.releaseLock(held)
			}
			w.group.Done()
		}
		for _, mutex := range w.loopMutexes {
			mutex.Lock()
			mutex.Unlock() //nolint:staticcheck // The empty section waits for the operation in progress.
		}
		if w.Interface == "bulk" {
			w.probeAllLocks()
		}
		if w.runNextStage != nil {
			w.group.Add(1)
			w.runNextStage()
			w.group.Done()
		}
		fmt.Fprintln(output, "answered")
	}
}

// startLoop repeats operation, with a random delay of up to maximumDelay, until the worker stops.
func (w *worker) startLoop(maximumDelay time.Duration, operation func(*rand.Rand)) {
	mutex := &sync.Mutex{}
	w.loopMutexes = append(w.loopMutexes, mutex)
	random := rand.New(rand.NewPCG(w.Seed, uint64(len(w.loopMutexes))))
	w.group.Go(func() {
		for w.stopped.Err() == nil {
			mutex.Lock()
			operation(random)
			mutex.Unlock()
			select {
			case <-w.stopped.Done():
			case <-time.After(drawDuration(random, maximumDelay*time.Duration(w.DelayFactor))):
			}
		}
	})
}

// startResident runs hold once. An audit waits until hold calls onAnswered or returns.
func (w *worker) startResident(hold func(onAnswered func())) {
	mutex := &sync.Mutex{}
	mutex.Lock()
	w.loopMutexes = append(w.loopMutexes, mutex)
	onAnswered := sync.OnceFunc(mutex.Unlock)
	w.group.Go(func() {
		defer onAnswered()
		hold(onAnswered)
	})
}

// recordCall completes call, records it and returns it.
func (w *worker) recordCall(call event) event {
	call.Type, call.Client, call.Node, call.Interface = eventCall, w.Name, w.Node, w.Interface
	call.Daemon, call.Embedded = w.Daemon, w.IsEmbedded
	call.ID = fmt.Sprintf("%s.%d", w.Name, w.requestCount.Add(1))
	w.recordEvent(call)
	return call
}

func drawDuration(random *rand.Rand, maximum time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(maximum)))
}

func sleepRandomly(random *rand.Rand, maximum time.Duration) {
	time.Sleep(drawDuration(random, maximum))
}

func drawMode(random *rand.Rand) string {
	return []string{"NL", "CR", "CW", "PR", "PR", "PW", "EX", "EX"}[random.IntN(8)]
}
